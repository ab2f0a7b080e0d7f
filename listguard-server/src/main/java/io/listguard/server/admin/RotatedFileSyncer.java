package io.listguard.server.admin;

import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Syncs a file that a writer without a sync of its own appends to and rotates. Not thread-safe.
 *
 * <p>Invariant: if {@link #followRotation} follows each write, every unsynced byte is in the file
 * of {@code channel}.
 */
final class RotatedFileSyncer implements Closeable {
  private final Path path;
  private FileChannel channel;
  private @Nullable Object fileKey;

  RotatedFileSyncer(Path path) throws IOException {
    this.path = path;
    fileKey = readFileKey();
    channel = FileChannel.open(path);
  }

  private @Nullable Object readFileKey() throws IOException {
    return Files.readAttributes(path, BasicFileAttributes.class).fileKey();
  }

  /** If {@code path} now names another file, syncs the previous one and continues with that. */
  void followRotation() throws IOException {
    Object currentKey;
    try {
      currentKey = readFileKey();
    } catch (NoSuchFileException e) {
      return; // The writer still has the file that was moved away.
    }
    if (!Objects.equals(currentKey, fileKey)) {
      try (FileChannel previous = channel) {
        channel = FileChannel.open(path);
        fileKey = currentKey;
        previous.force(false);
      }
    }
  }

  void syncFile() throws IOException {
    channel.force(false);
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }
}
