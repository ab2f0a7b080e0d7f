package io.listguard.verification.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.listguard.client.Batch;
import io.listguard.client.CreateOptions;
import io.listguard.client.DeleteMode;
import io.listguard.client.ListGuardClient;
import io.listguard.client.listing.ListOptions;
import io.listguard.common.Settings;
import io.listguard.common.SimulatedScheduler;
import io.listguard.objectstore.ObjectSummary;
import io.listguard.protocol.listing.ListingEntry;
import io.listguard.server.NodeSettings;
import io.listguard.server.index.proto.PartitionRequest;
import io.listguard.server.testing.SimulatedCluster;
import io.listguard.server.testing.TestBucket;
import io.listguard.verification.history.History;
import io.listguard.verification.simulation.MessageGates.Gate;
import io.listguard.verification.simulation.MessageGates.Message;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** The shortest scenario of each bug in journal/101-simulation-bugs.md. */
class RegressionTest {
  private static final Duration LAG = Duration.ofSeconds(2);
  private static final Duration LONGEST_REQUEST = Duration.ofSeconds(1);

  private final SimulatedScheduler world = new SimulatedScheduler(0);
  private final TestBucket bucket = new TestBucket(world, LAG, LONGEST_REQUEST, request -> {});
  private final Deployment deployment =
      new Deployment(
          world,
          bucket,
          LAG,
          LONGEST_REQUEST,
          Settings.DEFAULTS.with(NodeSettings.SPLIT_THRESHOLD, "1"));
  private final ListGuardClient client =
      deployment.startClient(0, /* singleNode= */ true, Duration.ofMinutes(1)).api();

  @Test
  void batchReplacesAnEmptyDirectoryThatAnEarlierStepMoved() {
    world.await(client.createDirectoryAsync("/empty"));
    world.await(client.createDirectoriesAsync("/full/child"));

    world.await(
        client.applyAsync(
            new Batch()
                .rename("/empty", "/via", false)
                .rename("/via", "/target", false)
                .rename("/full", "/target", true)));

    assertThat(listKeys(ListOptions.RECURSIVE)).containsExactly("target/", "target/child/");
  }

  @Test
  void laterPageDoesNotShowNewObjectsAtTheBackingPrefixOfARenamedDirectory() {
    bucket.putObject("old/file", "content");
    world.runFor(LAG);
    world.await(client.createDirectoryAsync("/first"));
    world.await(client.renameAsync("/old", "/renamed"));
    ListOptions options = ListOptions.RECURSIVE.withPageSize(1);
    String token = world.await(client.listPageAsync("/", options)).getContinuationToken();

    world.await(client.putAsync("/old/new", new byte[1], CreateOptions.EXCLUSIVE.withParents()));
    world.runFor(Duration.ofSeconds(30));

    assertThat(bucket.getControl().listTruth("old/new")).hasSize(1);
    assertThat(listKeys(options.withContinuationToken(token)))
        .containsExactly("renamed/", "renamed/file");
  }

  @Test
  void slowDeleteFindsAFileThatWasOverwrittenMeanwhile() {
    bucket.putObject("file", "content");
    world.runFor(LAG);
    bucket.delayNextListing("file", Duration.ofSeconds(1));
    CompletableFuture<Void> deletion = client.deleteAsync("/file", DeleteMode.FILE);
    world.runFor(Duration.ofMillis(500));
    // A split ends the first attempt, which never logs a refusal.
    // These calls return seconds after their commits.
    CompletableFuture<Void> creations =
        CompletableFuture.allOf(
            client.createDirectoryAsync("/a"), client.createDirectoryAsync("/b"));
    // This LIST arrives after the old object is deleted, and before the new one is copied.
    bucket.delayNextListing("file", Duration.ofSeconds(8));
    world.runFor(Duration.ofSeconds(1));

    world.await(client.putAsync("/file", new byte[1], CreateOptions.OVERWRITE));
    world.await(deletion);
    world.await(creations);

    assertThat(listKeys(ListOptions.RECURSIVE)).containsExactly("a/", "b/");
  }

  @Test
  void slowEmptinessCheckIgnoresNewObjectsAtTheBackingPrefix() {
    bucket.putObject("old/", "");
    world.runFor(LAG);
    world.await(client.renameAsync("/old", "/renamed"));
    bucket.delayNextListing("old/", Duration.ofSeconds(30));
    CompletableFuture<Void> deletion = client.deleteAsync("/renamed", DeleteMode.EMPTY_DIRECTORY);

    world.await(client.putAsync("/old/new", new byte[1], CreateOptions.EXCLUSIVE.withParents()));
    world.await(deletion);

    assertThat(listKeys(ListOptions.RECURSIVE)).containsExactly("old/", "old/new");
  }

  @Test
  void onlyAnImportAddsAnObjectWrittenUnderARecreatedDirectory() {
    var inspector = new Inspector(world, client, new History(world::nanoTime));
    bucket.putObject("old/deleted", "content");
    world.runFor(LAG);
    world.await(client.deleteAsync("/old", DeleteMode.RECURSIVE));
    world.await(client.createDirectoriesAsync("/old"));
    world.runFor(Duration.ofSeconds(10));
    bucket.putObject("old/foreign", "content");
    world.runFor(Duration.ofMinutes(1));
    assertThat(listKeys(ListOptions.RECURSIVE)).containsExactly("old/");

    inspector.startImport();
    inspector.awaitConvergence();

    assertThat(listKeys(ListOptions.RECURSIVE)).containsExactly("old/", "old/foreign");
    // The marker of the formerly empty directory is deleted.
    assertThat(bucket.getControl().listTruth("old/"))
        .extracting(ObjectSummary::key)
        .containsExactly("old/foreign");
  }

  @Test
  void emptiedDirectoryGetsItsMarkerDespiteALateCommitOfAnEarlierCheck() {
    // Partitions get different leaders, since a node's calls to itself pass no gate.
    for (int groupId = 1; groupId <= SimulatedCluster.PARTITION_COUNT; groupId++) {
      electLeader(groupId, 0);
    }
    world.runFor(LAG.multipliedBy(5));
    world.await(client.createDirectoryAsync("/emptied"));
    world.runFor(LAG.minusMillis(500));
    world.await(client.putAsync("/emptied/file", new byte[0], CreateOptions.EXCLUSIVE));
    // The marker task finds the file, and its own deletion is delayed.
    Gate taskDeletion =
        deployment.gates.delayAll(Message.ofKind(PartitionRequest.BodyCase.WRITE)::equals);
    world.runFor(Duration.ofMillis(1500));
    taskDeletion.stopMatching();
    world.await(client.deleteAsync("/emptied/file", DeleteMode.FILE));
    world.runFor(LAG.multipliedBy(2));
    // Another node runs that task together with the tombstone's, and its claim comes second.
    Gate markerProbe = deployment.gates.delayNext(Message.ofListing("emptied/"));
    for (int groupId = 1; !markerProbe.hasMessages(); groupId++) {
      electLeader(groupId, 1);
      if (!markerProbe.hasMessages()) {
        electLeader(groupId, 0);
      }
    }
    assertThat(taskDeletion.hasMessages()).isTrue();
    taskDeletion.releaseMessages();
    world.runFor(LAG);
    markerProbe.releaseMessages();

    world.runFor(Duration.ofMinutes(1));

    assertThat(bucket.getControl().listTruth("emptied/"))
        .extracting(ObjectSummary::key)
        .containsExactly("emptied/");
  }

  private void electLeader(int groupId, int nodeOffset) {
    deployment.electLeader(groupId, (groupId + nodeOffset) % SimulatedCluster.CLUSTER_SIZE);
    world.runFor(LAG);
  }

  private List<String> listKeys(ListOptions options) {
    return world.await(client.listAsync("/", options)).stream().map(ListingEntry::toKey).toList();
  }
}
