package io.listguard.hadoop;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import org.apache.hadoop.fs.FileContext;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.LocatedFileStatus;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.fs.RemoteIterator;

/**
 * Gives {@link FileContext.Util#listFiles} one snapshot. That method cannot be overridden. It lists
 * one directory at a time, does not tell whether it recurses, and returns only files.
 *
 * <p>This listing starts with its directories. If the caller lists one, it receives all files under
 * the root from one recursive listing instead, and this listing ends.
 */
final class FileContextListing implements RemoteIterator<LocatedFileStatus> {
  /** The iterator of {@code listFiles} is the only class in {@code Util} that lists a directory. */
  private static final String ITERATOR_CLASS_PREFIX = FileContext.Util.class.getName() + "$";

  private final FileSystem fileSystem;
  private final Path root;
  private final Deque<LocatedFileStatus> statuses = new ArrayDeque<>();

  @SuppressWarnings("serial") // It never leaves the iterator of listFiles.
  private final class Subdirectory extends Path {
    Subdirectory(Path path) {
      super(path.toUri());
    }

    RemoteIterator<LocatedFileStatus> listRootRecursively() throws IOException {
      RemoteIterator<LocatedFileStatus> files = fileSystem.listFiles(root, /* recursive= */ true);
      statuses.clear();
      return files;
    }
  }

  private FileContextListing(FileSystem fileSystem, Path root) throws IOException {
    this.fileSystem = fileSystem;
    this.root = root;
    for (var children = fileSystem.listLocatedStatus(root); children.hasNext(); ) {
      LocatedFileStatus child = children.next();
      if (child.isDirectory()) {
        child.setPath(new Subdirectory(child.getPath()));
        statuses.addFirst(child);
      } else {
        statuses.addLast(child);
      }
    }
  }

  /** Returns the children of {@code path}, unless the caller is {@code listFiles}. */
  static RemoteIterator<LocatedFileStatus> listLocatedStatus(FileSystem fileSystem, Path path)
      throws IOException {
    if (path instanceof Subdirectory subdirectory) {
      return subdirectory.listRootRecursively();
    }
    return CallStack.hasCaller(ITERATOR_CLASS_PREFIX)
        ? new FileContextListing(fileSystem, path)
        : fileSystem.listLocatedStatus(path);
  }

  @Override
  public boolean hasNext() {
    return !statuses.isEmpty();
  }

  @Override
  public LocatedFileStatus next() {
    return statuses.remove();
  }
}
