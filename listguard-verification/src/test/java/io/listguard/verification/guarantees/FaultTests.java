package io.listguard.verification.guarantees;

import static org.assertj.core.api.Assertions.assertThat;

import io.listguard.client.ListGuardClient;
import io.listguard.launcher.ClusterProcess;
import io.listguard.launcher.ProcessRole;
import io.listguard.protocol.wire.Explanation.IndexState;
import io.listguard.protocol.wire.GroupStatus;
import io.listguard.s3api.S3Operation;
import io.listguard.simulator.LoggedRequest;
import io.listguard.simulator.SimulatorSettings;
import io.listguard.verification.history.Call;
import io.listguard.verification.history.ClientCalls;
import io.listguard.verification.history.Content;
import io.listguard.verification.history.Result;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.DisplayName;
import org.junit.jupiter.api.Test;

/** Tests that disturb or measure the whole cluster. Numbers are those of reported failures. */
abstract class FaultTests extends ClusterTestBase {
  @Test
  @DisplayName("G4, 1: HADOOP-15183")
  void survivorsServeAndFinishRenameAfterEachNodeIsKilled() throws IOException {
    List<String> names = generateNames("", 100);
    String source = "source";
    putFiles(generateNames(source + "/", 100));
    for (ClusterProcess node : cluster.getProcesses(ProcessRole.INDEX)) {
      cluster.start();
      CompletableFuture<Void> rename = client.renameAsync(toPath(source), toPath(node.getName()));
      node.kill();
      rename.join();
      source = node.getName();
      assertThat(listChildren("")).containsExactly(source + "/");
      assertThat(listChildren(source)).isEqualTo(names);
    }

    assertUntilConverged(() -> assertThat(listChildren("index-2")).isEqualTo(names));
    assertThat(listStoreKeys()).isEqualTo(generateNames("index-2/", 100));
    cluster.start();
    assertThat(inspector.checkReplicas()).isEmpty();
  }

  @Test
  @DisplayName("G7, D3, 19: Alluxio 14484")
  void killOfAllNodesKeepsAcknowledgedMutations() throws Exception {
    putExistingObjects("existing");
    putFiles("copying", "d/deleted", "d/kept", "source/f");
    runWithStoreSetting(
        SimulatorSettings.LATE_REQUEST_RATE,
        "0.3",
        () -> {
          awaitObject("copying");
          deletePath("copying");
          deletePath("existing");
          deletePath("d/deleted");
          renamePath("source", "moved");
          for (ClusterProcess node : cluster.getProcesses(ProcessRole.INDEX)) {
            node.kill();
          }
        });

    cluster.start();

    assertTreeUntilConverged("d/", "d/kept", "moved/", "moved/f");
    assertThat(readFile("moved/f")).isEqualTo("source/f");
  }

  @Test
  @DisplayName("G5, 11: HADOOP-16221")
  void callsFailWithinTenSecondsWithoutQuorum() throws IOException {
    putFiles("f");
    var put = new Call.Put(toPath("new"), new Content(0, 1), false);
    List<Call> calls =
        List.of(
            put,
            new Call.CreateDirectory(toPath("d")),
            new Call.Rename(toPath("f"), toPath("g"), false),
            new Call.Delete(toPath("f"), false),
            new Call.Lookup(toPath("f")),
            new Call.Read(toPath("f")),
            new Call.ListDirectory(toPath(""), false));
    try (ListGuardClient defaultClient =
        ListGuardClient.builder().environment(cluster.getEnvironment()).build()) {
      // Fills the client's caches, so that the upload of the next file succeeds before its commit.
      ClientCalls.executeCall(defaultClient, new Call.Put(toPath("f"), put.content(), true)).join();
      assertThat(defaultClient.list(toPath(""))).hasSize(1);
      cluster.getProcess("index-1").kill();
      cluster.getProcess("index-2").kill();
      CompletableFuture<?> lookup = defaultClient.lookupAsync(toPath("f"));

      List<CompletableFuture<Result>> results =
          calls.stream().map(call -> ClientCalls.executeCall(defaultClient, call)).toList();

      assertThat(CompletableFuture.allOf(results.toArray(CompletableFuture<?>[]::new)))
          .succeedsWithin(Duration.ofSeconds(10));
      assertThat(results).noneMatch(result -> result.join().isAnswer());
      assertThat(lookup)
          .failsWithin(Duration.ofSeconds(10))
          .withThrowableThat()
          .withMessageContainingAll("No quorum", "node 1 (unreachable", "node 2 (unreachable");
      cluster.start();
      if (results.get(0).join() instanceof Result.Refused) {
        assertThat(listTree()).doesNotContain("new");
      }
    }
  }

  @Test
  @DisplayName("G3, 2: HADOOP-13936")
  void tombstonesStayWhileStoreDeletesFail() throws Exception {
    putExistingObjects("d/1", "d/2", "f", "kept");
    runWithStoreSetting(
        SimulatorSettings.DELETE_FAILURE_RATE,
        "1",
        () -> {
          deletePath("d");
          deletePath("f");
          // Longer than the grace period and one claim.
          long endNanos = System.nanoTime() + SharedCluster.LAG.multipliedBy(10).toNanos();
          while (System.nanoTime() < endNanos) {
            assertThat(listTree()).containsExactly("kept");
            Thread.sleep(100);
          }
          assertThat(listStoreKeys()).containsExactly("d/1", "d/2", "f", "kept");
          assertThat(List.of(getIndexState("d"), getIndexState("f")))
              .containsOnly(IndexState.TOMBSTONE);
        });

    assertTreeUntilConverged("kept");
    assertThat(List.of(getIndexState("d"), getIndexState("f"))).containsOnly(IndexState.UNINDEXED);
  }

  /** ListGuard has no claim on the foreign object, so only the pruner's own LIST can find it. */
  @Test
  void tombstoneStaysWhileStoreListsForeignObjectUnderIt() throws Exception {
    putExistingObjects("kept");
    client.createDirectory(toPath("f"));
    putExistingObjects("f/foreign");
    deletePath("f");
    await()
        .until(
            () -> {
              assertThat(listTree()).containsExactly("kept");
              return inspector.getBacklog("/").getProblemsList().stream()
                  .anyMatch(problem -> problem.contains(toPath("f/").substring(1)));
            });
    assertThat(getIndexState("f")).isEqualTo(IndexState.TOMBSTONE);

    inspector.getStore().deleteObject(toPath("f/foreign").substring(1), null).join();
    await().until(() -> getIndexState("f") == IndexState.UNINDEXED);
  }

  @Test
  @DisplayName("7: HADOOP-16746, 8: HADOOP-16697")
  void authoritativeDirectoriesAreListedDuringStoreOutage() throws Exception {
    putExistingObjects("p/existing");
    client.createDirectory(toPath("p/c"));
    assertThat(listChildren("p")).containsExactly("c/", "existing");
    putFiles("s/nested/f");
    renamePath("s", "d");

    runWithStoreSetting(
        SimulatorSettings.ERROR_RATE,
        "1",
        () -> {
          assertThat(listChildren("p/c")).isEmpty();
          assertThat(listChildren("d")).containsExactly("nested/");
          assertThat(listChildren("d/nested")).containsExactly("f");
        });
  }

  @Test
  @DisplayName("14: HADOOP-16823")
  void throttledMassDeleteFinishesWithoutARetryStorm() throws Exception {
    int fileCount = 2500;
    putExistingObjects(generateNames("d/", fileCount).toArray(String[]::new));
    long initialRequestCount = countDeleteRequests();
    long initialPrefixRequestCount = countDeleteRequestsInTestPrefix();
    int initialKeyCount = countDeletedKeys();

    runWithStoreSetting(
        SimulatorSettings.THROTTLE_RATE,
        "0.3",
        () -> {
          deletePath("d");
          await().until(() -> simulator.listTruth(toPath("d/").substring(1)).isEmpty());
        });

    // Each key has its own DELETE, which takes 1 / 0.7 = 1.43 attempts on average.
    assertThat(countDeleteRequestsInTestPrefix() - initialPrefixRequestCount)
        .isBetween((long) fileCount, fileCount * 8L / 5);
    // The same ratio holds with the staging objects: the delete's fallback copies, and earlier
    // tests' files.
    long deletedKeyCount = (long) countDeletedKeys() - initialKeyCount;
    assertThat(countDeleteRequests() - initialRequestCount)
        .isBetween((long) fileCount, deletedKeyCount * 8 / 5);
  }

  @Test
  @DisplayName("15: HADOOP-15604")
  void createsInDeepDirectoryDoNotWriteAncestors() throws IOException {
    int fileCount = 300;
    client.createDirectories(toPath("1/2/3/4/5/6/7"));
    long initialWriteCount = countIndexWrites();

    putFiles(generateNames("1/2/3/4/5/6/7/", fileCount));

    assertThat(countIndexWrites() - initialWriteCount)
        .isBetween((long) fileCount, 2L * fileCount - 1);
  }

  private int countDeletedKeys() throws IOException {
    Set<String> keys = new HashSet<>();
    for (ClusterProcess store : cluster.getProcesses(ProcessRole.STORE)) {
      String log = Files.readString(store.getDataDirectory().resolve(LoggedRequest.FILE_NAME));
      // The last line may be incomplete.
      log.substring(0, log.lastIndexOf('\n') + 1)
          .lines()
          .map(LoggedRequest::parse)
          .filter(request -> request.operation() == S3Operation.DELETE)
          .forEach(request -> keys.add(request.key()));
    }
    return keys.size();
  }

  /** Includes every DeleteObjects request, because the store does not count those by prefix. */
  private long countDeleteRequestsInTestPrefix() {
    String prefix = toPath("").substring(1);
    return simulator.getRequestCounts(prefix).getOrDefault(S3Operation.DELETE.name(), 0L)
        + simulator.getRequestCounts().getOrDefault(S3Operation.DELETE_OBJECTS.name(), 0L);
  }

  private long countDeleteRequests() {
    return simulator.getRequestCounts().entrySet().stream()
        .filter(entry -> entry.getKey().startsWith("DELETE"))
        .mapToLong(entry -> entry.getValue())
        .sum();
  }

  private long countIndexWrites() throws IOException {
    return inspector.getStatus().getNodesList().stream()
        .flatMap(node -> node.getGroupsList().stream())
        .mapToLong(GroupStatus::getWriteCount)
        .sum();
  }
}
