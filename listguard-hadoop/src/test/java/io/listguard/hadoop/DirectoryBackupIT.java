package io.listguard.hadoop;

import static org.apache.hadoop.fs.contract.ContractTestUtils.touch;
import static org.assertj.core.api.Assertions.assertThat;

import io.listguard.hadoop.commit.DirectoryBackup;
import java.io.IOException;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.Path;
import org.junit.jupiter.api.Test;

class DirectoryBackupIT {
  /** Only the directory itself covers a producer's objects that the store does not list yet. */
  @Test
  void rollbackRestoresTheOriginalDirectory() throws IOException {
    ListGuardFileSystem fileSystem = SharedCluster.getFileSystem();
    var table = new Path(SharedCluster.getUri() + SharedCluster.createUniquePath() + "/table");
    touch(fileSystem, new Path(table, "old"));
    long creationTimeMillis = getCreationTimeMillis(fileSystem, table);
    var backup = new DirectoryBackup(fileSystem, table, "job-id");
    backup.moveOldFiles();
    touch(fileSystem, new Path(table, "day=1/part-job-id"));

    backup.restoreOldFiles();

    assertThat(getCreationTimeMillis(fileSystem, table)).isEqualTo(creationTimeMillis);
    assertThat(fileSystem.listStatus(table))
        .extracting(FileStatus::getPath)
        .containsExactly(new Path(table, "old"));
  }

  private static long getCreationTimeMillis(ListGuardFileSystem fileSystem, Path directory)
      throws IOException {
    return fileSystem.getClient().lookup(directory.toUri().getPath()).modificationTimeMillis();
  }
}
