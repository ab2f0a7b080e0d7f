package io.listguard.server.backup;

import io.listguard.protocol.wire.BackupPage;
import io.listguard.protocol.wire.BackupSlot;
import io.listguard.protocol.wire.Entry;
import io.listguard.server.index.format.DirectoryIds;
import io.listguard.server.namespace.IndexedDirectory;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The retained entries of a backup. Only the files whose copies were pending stay in memory, since
 * the bucket names the others. A backup of an earlier release has none.
 */
final class BackedUpRemovals {
  /** A retained directory, or the root of the retained entries. */
  static final class Directory {
    final IndexedDirectory backedUp;
    final Map<String, Entry> pendingFiles = new TreeMap<>();
    final Map<String, Directory> subdirectories = new TreeMap<>();
    private long ownByteCount;
    private long ownFileCount;

    private Directory(IndexedDirectory backedUp) {
      this.backedUp = backedUp;
    }

    boolean isEmpty() {
      return ownFileCount == 0 && subdirectories.isEmpty();
    }

    long countBytes() {
      return ownByteCount + subdirectories.values().stream().mapToLong(Directory::countBytes).sum();
    }

    long countFiles() {
      return ownFileCount + subdirectories.values().stream().mapToLong(Directory::countFiles).sum();
    }

    @Nullable Directory findSubdirectory(String name) {
      return subdirectories.get(name);
    }
  }

  private final Directory root = new Directory(IndexedDirectory.HISTORY);
  private final Map<Long, Directory> directoriesById =
      new HashMap<>(Map.of(DirectoryIds.HISTORY, root));

  Directory getRoot() {
    return root;
  }

  /** Requires that {@link #addPage} has had the pages before {@code page}. */
  boolean containsPage(BackupPage page) {
    return directoriesById.containsKey(page.getDirectoryId());
  }

  /** Ignores any other page. {@code sourceVisitor} gets the object key of each pending file. */
  void addPage(BackupPage page, Consumer<String> sourceVisitor) {
    Directory directory = directoriesById.get(page.getDirectoryId());
    if (directory == null) {
      return;
    }
    String prefix = directory.backedUp.path().toPrefix();
    for (BackupSlot slot : page.getSlotsList()) {
      Entry entry = slot.getEntry();
      if (entry.hasDirectory()) {
        var child = new Directory(directory.backedUp.resolveChild(slot.getName(), entry));
        directory.subdirectories.put(slot.getName(), child);
        directoriesById.put(entry.getDirectory().getDirectoryId(), child);
      } else if (entry.hasFile()) {
        directory.ownByteCount += entry.getFile().getLength();
        directory.ownFileCount++;
        if (!entry.getFile().getObjectKey().equals(prefix + slot.getName())) {
          directory.pendingFiles.put(slot.getName(), entry);
          sourceVisitor.accept(entry.getFile().getObjectKey());
        }
      }
    }
  }
}
