package io.listguard.server.replication;

import static io.listguard.server.replication.ReplicaCluster.AWAIT;
import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.entity.LocalStorageOutter.LocalSnapshotPbMeta;
import com.alipay.sofa.jraft.storage.io.ProtoBufFile;
import com.alipay.sofa.jraft.storage.snapshot.Snapshot;
import com.google.common.base.Stopwatch;
import com.google.common.collect.Iterables;
import com.google.common.util.concurrent.Uninterruptibles;
import io.listguard.common.Settings;
import io.listguard.server.storage.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The contract of {@link Leadership}, on real processes. */
final class ReplicationIT {
  private static final int GROUP_COUNT = 6;

  /** More writes per group than the log retains, so a node that misses them needs a snapshot. */
  private static final int LOG_OVERFLOW_WRITE_COUNT = 500;

  private static final Settings SHORT_REBUILD_DELAY =
      Settings.DEFAULTS.with(ReplicationSettings.REBUILD_DELAY, "3s");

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
  void stutteringNodeLosesItsLeadershipsUntilItHasRecovered() throws IOException {
    try (var cluster = new ReplicaCluster(directory, 3, GROUP_COUNT)) {
      AWAIT.until(() -> cluster.getRoles(0).contains("LEADER"));

      AWAIT.until(
          () -> {
            cluster.pauseNode(0);
            Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(200));
            cluster.resumeNode(0);
            Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(100));
            return cluster.sendRequest(0, "is-demoted").equals("true")
                && !cluster.getRoles(0).contains("LEADER");
          });
      assertThat(cluster.awaitReply("put 0 key value").nodeId()).isNotZero();

      AWAIT.until(() -> cluster.getRoles(0).contains("LEADER"));
    }
  }

  @Test
  void noAcknowledgedWriteIsLostUnderFaults() throws IOException {
    try (var cluster = new ReplicaCluster(directory, 3, GROUP_COUNT)) {
      startLoad(cluster, 0, 1, 2);

      cluster.killNodes(0);
      awaitWrites(cluster, LOG_OVERFLOW_WRITE_COUNT);
      restartUnderLoad(cluster, 0);

      cluster.pauseNode(1);
      awaitWrites(cluster, LOG_OVERFLOW_WRITE_COUNT);
      cluster.resumeNode(1);

      cluster.killNodes(2);
      cluster.eraseDisk(2);
      awaitWrites(cluster, LOG_OVERFLOW_WRITE_COUNT);
      restartUnderLoad(cluster, 2);
      AWAIT.untilAsserted(() -> assertThat(cluster.getRoles(2)).doesNotContain("RECOVERING"));

      assertThat(cluster.stopNode(1)).isZero();
      awaitWrites(cluster, LOG_OVERFLOW_WRITE_COUNT);
      cluster.killNodes(0, 2);
      restartUnderLoad(cluster, 0, 1, 2);

      assertNothingLost(cluster);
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

      assertThat(cluster.sendRequest(3, "report 0")).startsWith("error");
      cluster.writeRequest(deposedId, "confirm 0 " + cluster.awaitReply("report 0").text());
      cluster.writeRequest(deposedId, "get 0 key");
      cluster.writeRequest(deposedId, "put 0 key stale");
      cluster.resumeNode(deposedId);
      assertThat(cluster.readReply(deposedId)).contains("RequestException");
      assertThat(cluster.readReply(deposedId)).startsWith("error");
      assertThat(cluster.readReply(deposedId)).startsWith("error");
      ReplicaCluster.Reply reply = cluster.awaitReply("get 0 key");
      assertThat(reply.text()).isEqualTo("new");

      cluster.pauseNode((reply.nodeId() + 1) % 3);
      cluster.pauseNode((reply.nodeId() + 2) % 3);
      String ownReport = cluster.sendRequest(reply.nodeId(), "report 0");
      assertThat(cluster.sendRequest(reply.nodeId(), "confirm 0 " + ownReport))
          .contains("RequestException");
      assertThat(cluster.sendRequest(reply.nodeId(), "get 0 key")).contains("RequestException");
      assertThat(cluster.sendRequest(reply.nodeId(), "put 0 key alone")).contains("has ended");
    }
  }

  @Test
  void nodesAreAddedRemovedAndReplacedUnderLoad() throws IOException {
    try (var cluster = new ReplicaCluster(directory, 3, GROUP_COUNT)) {
      startLoad(cluster, 0, 1, 2);
      awaitWrites(cluster, LOG_OVERFLOW_WRITE_COUNT);
      // By their own settings, the three new nodes are the founders of three groups.
      cluster.reservePorts(6);
      restartUnderLoad(cluster, 3, 4, 5);
      AWAIT.until(
          () -> {
            assertThat(cluster.getRoles(3)).isSubsetOf("RECOVERING", "");
            return cluster.sendRequest(3, "roles").isEmpty();
          });
      assertThat(cluster.sendRequest(1, "remove 2")).contains("each group needs 3 nodes");

      // The coordinator dies while replicas move.
      assertThat(cluster.sendRequest(1, "add 3 " + cluster.getAddress(3))).contains("incomplete");
      cluster.killNodes(0);
      restartUnderLoad(cluster, 0);
      cluster.awaitReply("add 4 " + cluster.getAddress(4));
      assertThat(cluster.getRoles(4)).hasSizeBetween(3, 4);

      cluster.killNodes(1);
      cluster.awaitReply("remove 1");
      cluster.awaitReply("remove 0");
      // Otherwise the locks and reservations of a removed coordinator would last until they expire.
      assertThat(cluster.sendRequest(2, "is-down 1")).isEqualTo("true");
      assertThat(cluster.sendRequest(2, "is-down 5")).isEqualTo("false");
      AWAIT.untilAsserted(
          () ->
              assertThat(cluster.getDataDirectory(0)).isDirectoryNotContaining("glob:**/group-*"));

      // A move to a node that has failed is undone.
      AWAIT.until(
          () -> cluster.sendRequest(2, "add 5 " + cluster.getAddress(5)).contains("incomplete"));
      AWAIT.until(() -> !cluster.sendRequest(5, "roles").isEmpty());
      cluster.killNodes(0, 5);
      cluster.awaitReply("remove 5");

      // With an empty disk, the node must also find out who the members are now.
      cluster.killNodes(3);
      cluster.eraseDisk(3);
      restartUnderLoad(cluster, 3);
      AWAIT.untilAsserted(
          () -> assertThat(cluster.getRoles(3)).hasSize(GROUP_COUNT).doesNotContain("RECOVERING"));
      assertNothingLost(cluster);
    }
  }

  @Test
  void nodesThatWaitToBeAddedFoundNoGroup() throws IOException {
    try (var cluster = new ReplicaCluster(directory, 0, GROUP_COUNT)) {
      cluster.reservePorts(6);
      cluster.startNodes(3, 4, 5);

      AWAIT
          .during(Duration.ofSeconds(1))
          .untilAsserted(() -> assertThat(cluster.getRoles(3)).containsOnly("RECOVERING"));
    }
  }

  @Test
  void replicasOfAFailedNodeAreRebuiltAndTheNodeRejoins() throws IOException {
    try (var cluster = new ReplicaCluster(directory, 4, GROUP_COUNT, SHORT_REBUILD_DELAY)) {
      startLoad(cluster, 0, 1, 2, 3);
      cluster.killNodes(0);
      for (int nodeId : new int[] {1, 2, 3}) {
        AWAIT.untilAsserted(() -> assertThat(cluster.getRoles(nodeId)).hasSize(GROUP_COUNT));
      }
      cluster.awaitReply("progress");
      cluster.killNodes(1);
      awaitWrites(cluster, 50);

      restartUnderLoad(cluster, 0, 1);
      cluster.awaitReply("progress");
      AWAIT.untilAsserted(
          () -> assertThat(cluster.getRoles(0)).hasSizeBetween(4, 5).contains("LEADER"));
      cluster.awaitReply("progress");
      assertNothingLost(cluster);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void rebuildWaitsForTheFailedNodeThatAloneHasAWrite(boolean removed) throws IOException {
    try (var cluster = new ReplicaCluster(directory, 5, 2, SHORT_REBUILD_DELAY)) {
      // Group 0 is on nodes 0, 1 and 2, and group 1 on nodes 3, 4 and 0.
      cluster.awaitReply("put 1 key old");
      cluster.assertReplicasEqual(0);
      cluster.assertReplicasEqual(1);
      // Without a quorum in group 0, node 0 is not replaced while it misses the write.
      cluster.killNodes(0, 1);
      cluster.awaitReply("put 1 key new");
      cluster.killNodes(3, 4);
      cluster.eraseDisk(4);
      cluster.startNodes(0, 1, 4);
      if (removed) {
        AWAIT.until(() -> cluster.sendRequest(2, "remove 3").contains("incomplete"));
      }
      AWAIT.until(
          () ->
              Stream.of(1, 2)
                  .anyMatch(id -> Files.exists(cluster.getDataDirectory(id).resolve("group-1"))));
      AWAIT
          .during(Duration.ofSeconds(2))
          .until(() -> cluster.broadcastRequest("get 1 key").isEmpty());

      cluster.startNodes(3);
      assertThat(cluster.awaitReply("get 1 key").text()).isEqualTo("new");
    }
  }

  @Test
  void groupServesIfAMemberFailsAsAMoveStarts() throws IOException {
    try (var cluster =
        new ReplicaCluster(
            directory, 5, 2, Settings.DEFAULTS.with(ReplicationSettings.ZONE, "a"))) {
      // Group 1 is on nodes 3, 4 and 0. The zone makes the planner commit a first topology.
      cluster.assertReplicasEqual(0);
      cluster.assertReplicasEqual(1);
      AWAIT.until(() -> cluster.isMarkedCurrent(1, 1) && cluster.isMarkedCurrent(2, 1));

      // The planner counts node 4 as reachable until its ping times out.
      cluster.pauseNode(4);
      AWAIT.until(() -> cluster.sendRequest(2, "remove 3").contains("incomplete"));
      cluster.broadcastRequest("step-down 1");
      cluster.awaitReply("put 1 key value");
      assertThat(cluster.awaitReply("get 1 key").text()).isEqualTo("value");
    }
  }

  @Test
  void groupElectsALeaderIfOneFailsAsAMoveEnds() throws IOException {
    try (var cluster = new ReplicaCluster(directory, 3, 1)) {
      cluster.assertReplicasEqual(0);
      cluster.reservePorts(4);
      cluster.startNodes(3);
      cluster.broadcastRequest("refuse-configuration 3");
      cluster.runRequest(2, "accept-configuration");
      AWAIT.until(() -> cluster.getRoles(0).contains("LEADER"));

      String request = "replace 2 3 " + cluster.getAddress(3);
      AWAIT.until(() -> cluster.sendRequest(0, request).contains("incomplete"));
      // The leader's retries leave node 2 the time to sync whatever it was sent.
      AWAIT.until(() -> Integer.parseInt(cluster.sendRequest(3, "refusal-count")) > 2);
      cluster.killNodes(0);
      cluster.broadcastRequest("accept-configuration");

      cluster.awaitReply("put 0 key value");
    }
  }

  @Test
  void groupThatLostAMajorityOfItsDisksDoesNotServe() throws IOException {
    try (var cluster = new ReplicaCluster(directory, 4, 2)) {
      // Group 0 is on nodes 0, 1 and 2, and group 1 on nodes 3, 0 and 1.
      cluster.awaitReply("put 0 key new");
      cluster.awaitReply("put 1 key old");
      cluster.assertReplicasEqual(1);
      AWAIT.until(() -> cluster.readTopology(3).getFoundedGroupIdsCount() == 2);
      cluster.killNodes(3);
      cluster.awaitReply("put 1 key new");

      cluster.killNodes(0, 1, 2);
      for (int nodeId : new int[] {0, 1, 2}) {
        cluster.eraseDisk(nodeId);
      }
      cluster.startNodes(0, 1, 2, 3);

      AWAIT.until(
          () -> {
            assertThat(cluster.broadcastRequest("get 0 key")).isEmpty();
            assertThat(cluster.broadcastRequest("get 1 key")).isEmpty();
            return cluster.sendRequest(0, "wait-reason 0").contains("lost their logs")
                && cluster.sendRequest(0, "wait-reason 1").contains("lost their logs");
          });
    }
  }

  @Test
  void followerCatchesUpIfTheLogIsTruncatedDuringItsProbe() throws IOException {
    try (var cluster = new ReplicaCluster(directory, 3, 1)) {
      restartFollowerWithoutCatchUp(cluster);
      cluster.overflowLog();
      cluster.runRequest(2, "release-rejections");
      cluster.assertReplicasEqual(0);
    }
  }

  @Test
  void comparisonIsRefusedIfASnapshotReplacesItsEntry() throws IOException {
    try (var cluster = new ReplicaCluster(directory, 3, 1)) {
      restartFollowerWithoutCatchUp(cluster);
      int leaderId = cluster.awaitReply("put 0 key last").nodeId();
      cluster.writeRequest(1 - leaderId, "compare 0");
      // The second pass truncates the log past the checksum entry.
      for (int pass = 0; pass < 2; pass++) {
        Path segment = Iterables.getLast(cluster.listLogSegments(leaderId));
        AWAIT.until(
            () -> {
              cluster.sendRequest(leaderId, "fill 0 large 200000");
              return !Files.exists(segment);
            });
      }
      cluster.runRequest(2, "release-rejections");
      assertThat(cluster.readReply(1 - leaderId)).contains("A snapshot replaced");
      cluster.assertReplicasEqual(0);
    }
  }

  private static void restartFollowerWithoutCatchUp(ReplicaCluster cluster) throws IOException {
    cluster.awaitReply("put 0 key old");
    cluster.assertReplicasEqual(0);
    cluster.killNodes(2);
    cluster.runRequest(cluster.awaitReply("put 0 key new").nodeId(), "step-down 0");
    cluster.awaitReply("put 0 key newest");

    // The follower rejects the new term's probe and heartbeat, but the replies are delayed.
    cluster.launchNode(2);
    cluster.runRequest(2, "hold-rejections");
    cluster.runRequest(2, "start");
    cluster.runRequest(2, "await-rejections");
  }

  @Test
  void snapshotTransferIsThrottled() throws IOException {
    Settings settings = Settings.DEFAULTS.with(ReplicationSettings.SNAPSHOT_RATE, "1MiB");
    try (var cluster = new ReplicaCluster(directory, 3, 1, settings)) {
      for (int i = 0; i < 6; i++) {
        cluster.awaitReply("fill 0 row" + i + " " + (1 << 20));
      }
      cluster.killNodes(2);
      cluster.eraseDisk(2);
      cluster.overflowLog();
      cluster.startNodes(2);
      var stopwatch = Stopwatch.createStarted();
      AWAIT.untilAsserted(() -> assertThat(cluster.getRoles(2)).doesNotContain("RECOVERING"));
      // The rate limiter allows a burst of one second, and does not delay the last chunk.
      assertThat(stopwatch.elapsed()).isGreaterThan(Duration.ofSeconds(4));
    }
  }

  @Test
  void corruptSnapshotIndexStopsItsNode() throws IOException {
    try (var cluster = new ReplicaCluster(directory, 1, 1)) {
      cluster.overflowLog();
      cluster.awaitReply("put 0 key value");
      assertThat(cluster.stopNode(0)).isZero();

      for (Path file : listSnapshotFiles(cluster, 0, Snapshot.JRAFT_SNAPSHOT_META_FILE)) {
        var metadataFile = new ProtoBufFile(file.toString());
        LocalSnapshotPbMeta.Builder metadata = metadataFile.<LocalSnapshotPbMeta>load().toBuilder();
        metadata.getMetaBuilder().setLastIncludedIndex(1 << 20);
        metadataFile.save(metadata.build(), false);
      }
      cluster.startNodes(0);

      AWAIT.untilAsserted(() -> assertThat(cluster.getRoles(0)).containsAnyOf("STOPPED", "LEADER"));
      assertThat(cluster.sendRequest(0, "get 0 key")).startsWith("error");
      assertThat(cluster.sendRequest(0, "wait-reason 0")).contains("is corrupt");
    }
  }

  @Test
  void corruptTableFileDoesNotReachAFollower() throws IOException {
    try (var cluster = new ReplicaCluster(directory, 3, 1)) {
      cluster.assertReplicasEqual(0);
      cluster.killNodes(2);
      cluster.overflowLog();
      int leaderId = cluster.awaitReply("put 0 key value").nodeId();

      // A running snapshot can delete files. New inodes leave the leader's own rows intact.
      AWAIT
          .ignoreExceptions()
          .untilAsserted(
              () -> {
                for (Path file : listSnapshotFiles(cluster, leaderId, ".sst")) {
                  byte[] contents = Files.readAllBytes(file);
                  contents[contents.length / 2]++;
                  DurableFiles.rename(Files.write(directory.resolve("corrupt"), contents), file);
                }
              });
      cluster.startNodes(2);
      AWAIT.ignoreExceptions().until(() -> !listSnapshotFiles(cluster, 2, ".sst").isEmpty());

      cluster.killNodes(leaderId);
      cluster.eraseDisk(leaderId);
      cluster.startNodes(leaderId);
      cluster.assertReplicasEqual(0);
    }
  }

  private static List<Path> listSnapshotFiles(ReplicaCluster cluster, int nodeId, String suffix)
      throws IOException {
    Path snapshots = cluster.getDataDirectory(nodeId).resolve("group-0/snapshots");
    try (Stream<Path> files = Files.walk(snapshots)) {
      return files
          .filter(file -> !file.startsWith(snapshots.resolve("temp")))
          .filter(file -> file.toString().endsWith(suffix))
          .toList();
    }
  }

  @Test
  void largeUncommittedEntryDoesNotBlockAnElection() throws IOException {
    try (var cluster = new ReplicaCluster(directory, 3, 1)) {
      cluster.assertReplicasEqual(0);
      int leaderId = cluster.awaitReply("put 0 key old").nodeId();
      cluster.killNodes((leaderId + 1) % 3, (leaderId + 2) % 3);
      assertThat(cluster.sendRequest(leaderId, "fill 0 large " + (17 << 20))).startsWith("error");

      cluster.startNodes((leaderId + 1) % 3, (leaderId + 2) % 3);
      cluster.awaitReply("put 0 key new");
      cluster.assertReplicasEqual(0);
    }
  }

  @Test
  void replacedNodeKeepsItsRowsUntilTheNewNodeHasThem() throws IOException {
    Settings settings = Settings.DEFAULTS.with(ReplicationSettings.SNAPSHOT_RATE, "1MiB");
    try (var cluster = new ReplicaCluster(directory, 3, 1, settings)) {
      for (int i = 0; i < 4; i++) {
        cluster.awaitReply("fill 0 row" + i + " " + (1 << 20));
      }
      cluster.overflowLog();
      cluster.reservePorts(4);
      cluster.startNodes(3);

      cluster.awaitReply("replace 2 3 " + cluster.getAddress(3));
      cluster.killNodes(3);
      assertThat(listSnapshotFiles(cluster, 3, ".sst")).isNotEmpty();
    }
  }

  private static void assertNothingLost(ReplicaCluster cluster) throws IOException {
    cluster.broadcastRequest("stop-load");
    for (int groupId = 0; groupId < GROUP_COUNT; groupId++) {
      cluster.assertReplicasEqual(groupId);
    }
    assertThat(cluster.readAcknowledgements()).doesNotHaveDuplicates();
  }

  private static void restartUnderLoad(ReplicaCluster cluster, int... nodeIds) throws IOException {
    cluster.startNodes(nodeIds);
    startLoad(cluster, nodeIds);
  }

  private static void startLoad(ReplicaCluster cluster, int... nodeIds) throws IOException {
    for (int nodeId : nodeIds) {
      cluster.runRequest(nodeId, "start-load");
    }
    awaitWrites(cluster, 50);
  }

  private static void awaitWrites(ReplicaCluster cluster, int countPerGroup) throws IOException {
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
                      > countPerGroup);
    }
  }
}
