package io.listguard.hadoop.commit;

import static org.apache.hadoop.mapreduce.lib.output.FileOutputCommitter.PENDING_DIR_NAME;
import static org.apache.hadoop.mapreduce.lib.output.FileOutputCommitter.SUCCEEDED_FILE_NAME;

import io.listguard.client.Batch;
import io.listguard.client.DeleteMode;
import io.listguard.client.ListGuardClient;
import io.listguard.client.ListGuardException;
import io.listguard.client.NotAppliedException;
import io.listguard.client.listing.ListOptions;
import io.listguard.hadoop.ListGuardFileSystem;
import io.listguard.protocol.listing.ListingEntry;
import io.listguard.protocol.wire.ErrorCode;
import java.io.IOException;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import org.apache.hadoop.fs.Path;

/**
 * Keeps the old files of a directory while a job without the atomic committer overwrites it.
 *
 * <p>Invariant: the backup is inside the new directory, so whoever deletes, replaces or renames
 * that directory takes the backup along, and no failed job brings those files back.
 */
public final class DirectoryBackup {
  /** A delete may succeed where a rename gets one of these. */
  private static final Set<ErrorCode> UNSUPPORTED_RENAME_CODES =
      Set.of(
          ErrorCode.NOT_FOUND,
          ErrorCode.PERMISSION_DENIED,
          ErrorCode.LIMIT_EXCEEDED,
          ErrorCode.INVALID_ARGUMENT);

  private final ListGuardFileSystem fileSystem;
  private final ListGuardClient client;
  private final Path directory;
  private final String path;
  private final String jobId;
  private final String backupName;
  private final DirectorySnapshot snapshot;

  /** Changes nothing yet. {@code jobId} is part of the name of each file that the job writes. */
  public DirectoryBackup(ListGuardFileSystem fileSystem, Path directory, String jobId)
      throws IOException {
    this.fileSystem = fileSystem;
    this.directory = directory;
    this.jobId = jobId;
    client = fileSystem.getClient();
    path = fileSystem.toClientPath(directory);
    backupName = PENDING_DIR_NAME + "-replaced-" + jobId;
    snapshot = new DirectorySnapshot(client, path);
  }

  public String getBackupPath() {
    return path + "/" + backupName;
  }

  private String getSiblingPath() {
    return fileSystem.toClientPath(AtomicCommitter.getJobDirectory(directory, "replaced-" + jobId));
  }

  /**
   * Replaces the directory by one that contains only the backup. It renames the directory itself,
   * which a protection refuses and which covers the objects that the store does not list yet.
   */
  public void moveOldFiles() throws IOException {
    snapshot.checkNoNewFile();
    String replacement = getSiblingPath();
    try {
      client.createDirectory(replacement);
      try {
        client.rename(path, replacement + "/" + backupName);
      } catch (NotAppliedException e) {
        client.delete(replacement, DeleteMode.EMPTY_DIRECTORY);
        throw e;
      }
    } catch (NotAppliedException e) {
      if (!UNSUPPORTED_RENAME_CODES.contains(e.getCode())) {
        throw e;
      }
      fileSystem.delete(directory, /* recursive= */ true);
      return;
    }
    try {
      client.rename(replacement, path);
    } catch (IOException e) {
      throw new IOException(
          "Cannot overwrite %s. Its old files are in %s/%s or %s."
              .formatted(path, replacement, backupName, getBackupPath()),
          e);
    }
  }

  /** Deletes the old files, and the directory too if it is empty and not {@code jobOutput}. */
  public void deleteOldFiles(Path jobOutput) throws IOException {
    fileSystem.delete(new Path(directory, backupName), /* recursive= */ true);
    if (!path.equals(jobOutput.toUri().getPath())) {
      deleteIfEmpty(path);
    }
  }

  /**
   * Deletes the files of the aborted job, and moves the old files back at one instant. Throws if
   * another job has published files, because it may have replaced a partition.
   */
  public void restoreOldFiles() throws IOException {
    if (!client.exists(getBackupPath())) {
      return;
    }
    List<String> files = DirectorySnapshot.listFiles(client, path).map(ListingEntry::name).toList();
    for (String file : files) {
      if (!file.contains(jobId) && (file.equals(SUCCEEDED_FILE_NAME) || !isHidden(file))) {
        throw new IOException("%s/%s was not written by this job".formatted(path, file));
      }
    }
    for (String file : files) {
      if (file.contains(jobId)) {
        client.delete(path + "/" + file, DeleteMode.FILE);
      }
    }
    for (String name :
        client.list(path, ListOptions.RECURSIVE).stream()
            .filter(entry -> entry.isDirectory() && !isHidden(entry.name()))
            .map(ListingEntry::name)
            .sorted(Comparator.reverseOrder())
            .toList()) {
      deleteIfEmpty(path + "/" + name);
    }
    // A later job would publish the committed tasks in the stock committer's staging directory.
    fileSystem.delete(
        new Path(directory, backupName + "/" + PENDING_DIR_NAME), /* recursive= */ true);
    if (client.list(path).getEntryCount() == 1) {
      restoreDirectory();
    } else {
      restoreListedChildren();
    }
  }

  /** Covers unlisted objects. The batch fails if the output was deleted or written meanwhile. */
  private void restoreDirectory() throws IOException {
    String sibling = getSiblingPath();
    try {
      client.rename(getBackupPath(), sibling);
      client.apply(
          new Batch()
              .delete(path, DeleteMode.EMPTY_DIRECTORY)
              .rename(sibling, path, /* overwrite= */ false));
    } catch (IOException e) {
      throw new IOException("The old files of %s may be in %s".formatted(path, sibling), e);
    }
  }

  /** Keeps the backup's directory, which may contain objects that the store does not list yet. */
  private void restoreListedChildren() throws IOException {
    var root = new Move(getBackupPath(), path);
    var batch = new Batch();
    for (ListingEntry entry : client.list(root.source())) {
      Move child = root.resolveChild(entry.name());
      batch.rename(child.source(), child.destination(), /* overwrite= */ false);
    }
    if (batch.getOperationCount() > 0) {
      client.apply(batch);
    }
  }

  private static boolean isHidden(String relativePath) {
    return Arrays.stream(relativePath.split("/"))
        .anyMatch(name -> name.startsWith(".") || (name.startsWith("_") && !name.contains("=")));
  }

  private void deleteIfEmpty(String directoryPath) throws IOException {
    try {
      client.delete(directoryPath, DeleteMode.EMPTY_DIRECTORY);
    } catch (ListGuardException e) {
      AtomicCommitter.ignoreCodes(e, ErrorCode.NOT_FOUND, ErrorCode.DIRECTORY_NOT_EMPTY);
    }
  }
}
