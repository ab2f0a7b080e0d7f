package io.listguard.server.replication;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import io.listguard.server.storage.DurableFiles;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.IntStream;

/** Keeps a data directory to one process, one node, one cluster and one format version. */
public final class DataDirectory {
  private static final String IDENTITY_FILE_NAME = "identity";

  /** Partition leaders convert the rows of earlier formats, whose builds would misread these. */
  private static final int FORMAT_VERSION = 6;

  private DataDirectory() {}

  /** Returns whether a node has ever started in {@code directory}. */
  public static boolean isInitialized(Path directory) {
    return Files.exists(directory.resolve(IDENTITY_FILE_NAME));
  }

  /** Creates and locks the directory. Closing the result releases the lock. */
  static Closeable acquireLock(Path directory) throws IOException {
    DurableFiles.createDirectories(directory);
    var lockFile = FileChannel.open(directory.resolve("replication.lock"), CREATE, WRITE);
    if (lockFile.tryLock() == null) {
      lockFile.close();
      throw new IOException(directory + " is in use by another process");
    }
    return lockFile;
  }

  private static String formatIdentity(int formatVersion, ReplicationConfig config) {
    return "format=%s node=%s %s"
        .formatted(formatVersion, config.nodeId(), config.describeCluster());
  }

  /**
   * Writes the identity file of a new directory, or checks and upgrades that of an existing one.
   */
  static void checkIdentity(ReplicationConfig config) throws IOException {
    String expected = formatIdentity(FORMAT_VERSION, config);
    Path file = config.directory().resolve(IDENTITY_FILE_NAME);
    if (!Files.exists(file)
        || IntStream.range(1, FORMAT_VERSION)
            .mapToObj(version -> formatIdentity(version, config))
            .anyMatch(Files.readString(file).strip()::equals)) {
      DurableFiles.writeFile(file, (expected + "\n").getBytes(UTF_8));
    }
    String actual = Files.readString(file).strip();
    if (!actual.equals(expected)) {
      throw new IOException(
          "%s has \"%s\", but this version and configuration need \"%s\""
              .formatted(file, actual, expected));
    }
  }
}
