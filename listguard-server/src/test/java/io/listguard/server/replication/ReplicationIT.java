package io.listguard.server.replication;

import static io.listguard.server.replication.ReplicaCluster.AWAIT;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Collections;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** The contract of {@link Leadership}, on real processes. */
final class ReplicationIT {
  private static final int GROUP_COUNT = 6;

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  private Path directory;

  @Test
  void singleNodeKeepsItsRowsAcrossSnapshotsAndRestarts() throws IOException {
    try (var cluster = new ReplicaCluster(directory, 1, 2)) {
      cluster.awaitReply("put 1 idle kept");
      for (int i = 0; i < 40; i++) {
        cluster.awaitReply("fill 0 large 200000");
      }
      Path firstSegment = directory.resolve("data-0/log/" + "0".repeat(20) + ".log");
      AWAIT.untilAsserted(
          () ->
              assertThat(cluster.listLogSegments(0))
                  .doesNotContain(firstSegment)
                  .hasSizeLessThan(12));
      cluster.runRequest(0, "step-down 0");
      cluster.awaitReply("put 0 key value");

      cluster.killNodes(0);
      cluster.startNodes(0);
      assertThat(cluster.awaitReply("get 0 key").text()).isEqualTo("value");
      assertThat(cluster.stopNode(0)).isZero();
      cluster.startNodes(0);
      assertThat(cluster.awaitReply("get 1 idle").text()).isEqualTo("kept");
    }
  }

  @Test
  void noAcknowledgedWriteIsLostUnderFaults() throws IOException {
    try (var cluster = new ReplicaCluster(directory, 3, GROUP_COUNT)) {
      startLoad(cluster, 0, 1, 2);

      cluster.killNodes(0);
      awaitProgress(cluster);
      restartUnderLoad(cluster, 0);

      cluster.pauseNode(1);
      awaitProgress(cluster);
      cluster.resumeNode(1);

      cluster.killNodes(2);
      cluster.eraseDisk(2);
      awaitProgress(cluster);
      restartUnderLoad(cluster, 2);
      AWAIT.untilAsserted(() -> assertThat(cluster.getRoles(2)).doesNotContain("RECOVERING"));

      assertThat(cluster.stopNode(1)).isZero();
      awaitProgress(cluster);
      cluster.killNodes(0, 2);
      restartUnderLoad(cluster, 0, 1, 2);

      cluster.broadcastRequest("stop-load");
      for (int groupId = 0; groupId < GROUP_COUNT; groupId++) {
        cluster.assertReplicasEqual(groupId);
      }
      assertThat(cluster.readAcknowledgements()).doesNotHaveDuplicates();
      for (int nodeId : new int[] {0, 1, 2}) {
        AWAIT.until(
            () -> Collections.frequency(cluster.getRoles(nodeId), "LEADER") == GROUP_COUNT / 3);
      }
    }
  }

  @Test
  void deposedOrIsolatedLeaderNeitherConfirmsNorAppends() throws IOException {
    try (var cluster = new ReplicaCluster(directory, 4, 1)) {
      int deposedId = cluster.awaitReply("put 0 key old").nodeId();
      cluster.assertReplicasEqual(0);
      cluster.pauseNode(deposedId);
      int successorId = cluster.awaitReply("put 0 key new").nodeId();
      // Node 3 has no replica.
      AWAIT.until(() -> cluster.sendRequest(3, "leader 0").equals(String.valueOf(successorId)));

      cluster.writeRequest(deposedId, "get 0 key");
      cluster.writeRequest(deposedId, "put 0 key stale");
      cluster.resumeNode(deposedId);
      assertThat(cluster.readReply(deposedId)).startsWith("error");
      assertThat(cluster.readReply(deposedId)).startsWith("error");
      ReplicaCluster.Reply reply = cluster.awaitReply("get 0 key");
      assertThat(reply.text()).isEqualTo("new");

      cluster.pauseNode((reply.nodeId() + 1) % 3);
      cluster.pauseNode((reply.nodeId() + 2) % 3);
      assertThat(cluster.sendRequest(reply.nodeId(), "get 0 key")).contains("RequestException");
      assertThat(cluster.sendRequest(reply.nodeId(), "put 0 key alone")).contains("has ended");
    }
  }

  private static void restartUnderLoad(ReplicaCluster cluster, int... nodeIds) throws IOException {
    cluster.startNodes(nodeIds);
    startLoad(cluster, nodeIds);
  }

  private static void startLoad(ReplicaCluster cluster, int... nodeIds) throws IOException {
    for (int nodeId : nodeIds) {
      cluster.runRequest(nodeId, "start-load");
    }
    awaitProgress(cluster);
  }

  /** Waits for more writes than the log retains, so a stopped node will need a snapshot. */
  private static void awaitProgress(ReplicaCluster cluster) throws IOException {
    int earlierCount = cluster.readAcknowledgements().size();
    for (int groupId = 0; groupId < GROUP_COUNT; groupId++) {
      String prefix = "group " + groupId + " counter";
      AWAIT
          .alias(prefix)
          .until(
              () ->
                  cluster.readAcknowledgements().stream()
                          .skip(earlierCount)
                          .filter(line -> line.startsWith(prefix))
                          .count()
                      > 500);
    }
  }
}
