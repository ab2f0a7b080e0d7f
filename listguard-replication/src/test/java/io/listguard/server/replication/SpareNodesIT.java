package io.listguard.server.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** The leaders of real processes follow the spares of the topology. */
final class SpareNodesIT {
  private static final int NODE_COUNT = 6;
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  private Path directory;

  @Test
  void sparesLeadOnlyWhileAServingNodeIsFull() throws IOException {
    try (var cluster = new ReplicaCluster(directory, NODE_COUNT, /* groupCount= */ NODE_COUNT)) {
      for (int nodeId = 0; nodeId < NODE_COUNT; nodeId++) {
        cluster.runRequest(nodeId, "report-cpu-percent 10");
      }
      cluster.awaitReply("put 5 key first");
      waitForLeaderCounts(cluster, List.of(2, 1, 0, 3, 0, 0));
      assertThat(cluster.readTopology(0).getSpareIdsList()).containsExactly(2, 4, 5);
      assertThat(cluster.awaitReply("get 5 key").text()).isEqualTo("first");
      cluster.awaitReply("put 5 key second");

      cluster.runRequest(3, "report-cpu-percent 100");
      waitForLeaderCounts(cluster, Collections.nCopies(NODE_COUNT, 1));
      assertThat(cluster.awaitReply("get 5 key").text()).isEqualTo("second");
    }
  }

  private static void waitForLeaderCounts(ReplicaCluster cluster, List<Integer> expectedCounts) {
    await()
        .atMost(TIMEOUT)
        .untilAsserted(
            () -> {
              List<Integer> counts = new ArrayList<>();
              for (int nodeId = 0; nodeId < NODE_COUNT; nodeId++) {
                counts.add(Collections.frequency(cluster.getRoles(nodeId), "LEADER"));
              }
              assertThat(counts).isEqualTo(expectedCounts);
            });
  }
}
