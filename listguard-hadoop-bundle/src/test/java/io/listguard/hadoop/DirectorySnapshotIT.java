package io.listguard.hadoop;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.listguard.client.ListGuardClient;
import io.listguard.hadoop.merge.DirectorySnapshot;
import io.listguard.objectstore.ObjectMetadata;
import io.listguard.objectstore.ObjectStore;
import io.listguard.objectstore.s3.S3Config;
import io.listguard.objectstore.s3.S3ObjectStore;
import io.listguard.testing.KnownIssue;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class DirectorySnapshotIT {
  private static final int FILE_COUNT = 100;

  @Test
  @KnownIssue(id = "overwrite-after-direct-write", failure = "was written during the overwrite")
  void earlierWritesThatTheStoreListsLateFailNoOverwrite() throws Exception {
    String directory = UUID.randomUUID().toString();
    try (ObjectStore store =
        new S3ObjectStore(S3Config.fromEnvironment(SharedCluster.CLUSTER.getEnvironment()))) {
      for (int index = 0; index < FILE_COUNT; index++) {
        store
            .putObject(directory + "/" + index, UTF_8.encode("row"), ObjectMetadata.EMPTY, null)
            .join();
      }
    }
    ListGuardClient client = SharedCluster.getFileSystem().getClient();
    var snapshot = new DirectorySnapshot(client, "/" + directory);

    long listedCount;
    do {
      Thread.sleep(100);
      listedCount = DirectorySnapshot.listFiles(client, "/" + directory).count();
      assertThatCode(snapshot::checkNoNewFile).doesNotThrowAnyException();
    } while (listedCount < FILE_COUNT);
  }
}
