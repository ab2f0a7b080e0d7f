package io.listguard.server.reconciler;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import com.google.protobuf.MessageLite;
import io.listguard.objectstore.ListRequest;
import io.listguard.objectstore.ObjectSummary;
import io.listguard.protocol.NamespacePath;
import io.listguard.protocol.wire.Backlog;
import io.listguard.protocol.wire.OverlayRequest;
import io.listguard.server.bucket.proto.Claim;
import io.listguard.server.bucket.proto.ImportTask;
import io.listguard.server.bucket.proto.ReleasedObject;
import io.listguard.server.bucket.proto.SlotTask;
import io.listguard.server.bucket.rows.DirectoryViewReader;
import io.listguard.server.bucket.rows.ReconcilerKeys;
import io.listguard.server.bucket.rows.RowFinder;
import io.listguard.server.bucket.rows.StagingKeys;
import io.listguard.server.index.coordinator.Transaction;
import io.listguard.server.index.format.DirectoryIds;
import io.listguard.server.index.format.KeyBuilder;
import io.listguard.server.index.format.Table;
import io.listguard.server.inspection.DisplacedObjectFinder;
import io.listguard.server.testing.SimulatedCluster;
import io.listguard.simulator.SimulatorSettings;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BacklogCountTest {
  private static final Claim CLAIM = Claim.newBuilder().setDueTimestamp(Long.MAX_VALUE).build();

  private final ReconcilerFixture fixture = new ReconcilerFixture(1, 100, Map.of(), bucket -> {});

  @Test
  void findsTheWorkOfAPathBehindUnrelatedWork() {
    releaseObjects(createKeys("table/a/"));
    releaseObjects(List.of("table/a0/file", "table/b"));

    assertThat(fixture.getBacklog("/table/a0").getReleasedObjectCount()).isEqualTo(1);
    assertThat(fixture.getBacklog("/table/b").getReleasedObjectCount()).isEqualTo(1);
    assertThat(fixture.getBacklog("/table/c").getConverged()).isTrue();
    Backlog large = fixture.getBacklog("/table/a");
    assertThat(large.getTruncated()).isTrue();
    assertThat(large.getPendingCount()).isBetween(4096L, 8999L);
  }

  @Test
  void findsTheClaimsOfAPathBehindUnrelatedClaims() {
    claimKeys(createKeys("table/a/"), CLAIM);
    claimKeys(List.of("table/a0"), CLAIM);

    assertThat(fixture.getBacklog("/table/a0").getClaimCount()).isEqualTo(1);
  }

  @Test
  void findsTheClaimOfAPathAmongStagingKeys() {
    claimKeys(createKeys(StagingKeys.PREFIX), CLAIM);
    var write = Claim.Write.newBuilder().setDirectoryId(DirectoryIds.ROOT).setName("file");
    claimKeys(List.of(StagingKeys.PREFIX + "f"), CLAIM.toBuilder().setWrite(write).build());

    assertThat(fixture.getBacklog("/file").getClaimCount()).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deletedStagingObjectIsPendingWhileItIsListedBesideAProblem(boolean slotOwned) {
    fixture.bucket.getControl().configure(Map.of(SimulatorSettings.LAG_MODE.key(), "worst-case"));
    fixture.createDirectory("/d");
    fixture.assertConvergesTo(Map.of("d/", ""));
    for (String path : List.of("/d/blocked", "/d/unblocked")) {
      if (slotOwned) {
        fixture.putFile(path, "client");
      } else {
        fixture.commitFile(
            path,
            fixture.stageObject(fixture.requestLease(0), "client", NamespacePath.parse(path)));
      }
      fixture.bucket.putObject(path.substring(1), "producer");
    }
    assertThat(fixture.awaitIdle("/")).hasSize(2);
    assertThat(listStagingKeys()).hasSize(2);

    // Without the direct writer's object, the file is copied to its key and its staging key is
    // released.
    fixture.bucket.deleteObject("d/unblocked");
    assertThat(
            fixture.world.runUntil(
                () -> fixture.bucket.getControl().listTruth(StagingKeys.PREFIX).size() == 1,
                Duration.ofMinutes(10)))
        .isTrue();
    fixture.world.runFor(ReconcilerFixture.LAG.dividedBy(2));

    assertThat(listStagingKeys()).hasSize(2);
    assertThat(fixture.getBacklog("/").getPendingCount()).isOne();
    assertThat(fixture.awaitIdle("/")).singleElement().asString().contains("d/blocked");
    assertThat(listStagingKeys())
        .containsExactly(
            fixture.lookUp(NamespacePath.parse("/d/blocked")).getFile().getObjectKey());
  }

  private List<String> listStagingKeys() {
    return Lists.transform(
        fixture
            .bucket
            .awaitRequest(store -> store.listObjects(ListRequest.ofPrefix(StagingKeys.PREFIX)))
            .objects(),
        ObjectSummary::key);
  }

  /** Returns more keys than two pages of a scan hold. */
  private static List<String> createKeys(String prefix) {
    return IntStream.range(0, 9000).mapToObj(number -> prefix + number).toList();
  }

  private void releaseObjects(List<String> objectKeys) {
    putRows(
        Lists.transform(objectKeys, key -> Table.RELEASED_OBJECT.newKey().add(0).add(key)),
        ReleasedObject.newBuilder().setDueTimestamp(Long.MAX_VALUE).build());
  }

  private void claimKeys(List<String> objectKeys, Claim claim) {
    putRows(Lists.transform(objectKeys, key -> Table.CLAIM.newKey().add(key)), claim);
  }

  /** Uses partition 0 for every parent prefix, because hashing would separate the key ranges. */
  private void putRows(List<KeyBuilder> keys, MessageLite value) {
    fixture.awaitCall(
        node -> {
          Transaction transaction = node.namespace().getIndex().beginTransaction();
          keys.forEach(key -> transaction.putRow(0, key.build(), value.toByteString()));
          return transaction.commit();
        });
  }

  /** Polls as {@code await-converged} does, and returns the bucket's keys under {@code /t}. */
  private List<String> awaitConvergenceOfTable() {
    Backlog backlog = Backlog.getDefaultInstance();
    for (int i = 0; !backlog.getConverged(); i++) {
      assertThat(i).as("seconds until convergence: %s", backlog).isLessThan(600);
      fixture.world.runFor(Duration.ofSeconds(1));
      var request = OverlayRequest.newBuilder().setSearchKey(backlog.getNextSearchKey());
      backlog = fixture.sendOverlay(request.setGetBacklog("/t")).getBacklog();
    }
    return fixture.bucket.getContents().keySet().stream()
        .filter(key -> key.startsWith("t"))
        .toList();
  }

  @ParameterizedTest
  @ValueSource(strings = {"t", "t/old", "t/a/b/old", "t/empty/", "t/empty_$folder$"})
  void convergenceWaitsForObjectsThatWereRenamedAway(String oldKey) {
    fixture.bucket.putObject(oldKey, "");
    fixture.sendOverlay(OverlayRequest.newBuilder().setStartImport("/"));
    assertThat(fixture.awaitIdle("/")).isEmpty();
    assertThat(awaitConvergenceOfTable()).containsExactly(oldKey);
    fixture.renamePath("/t", "/archive");
    fixture.renamePath("/archive", "/_tmp.archive");
    fixture.createDirectory("/t");
    fixture.putFile("/t/new", "new");

    assertThat(awaitConvergenceOfTable()).containsExactly("t/new");
  }

  @Test
  void searchForDisplacedObjectsContinuesAtItsKey() {
    IntStream.range(1000, 4000).forEach(number -> fixture.bucket.putObject("t/" + number, ""));
    fixture.sendOverlay(OverlayRequest.newBuilder().setStartImport("/"));
    assertThat(fixture.awaitIdle("/")).isEmpty();
    fixture.renamePath("/t/3999", "/_tmp.moved");

    Backlog backlog = searchTable("");
    assertThat(backlog.getPendingCount()).isZero();
    assertThat(backlog.getConverged()).isFalse();
    backlog = searchTable(backlog.getNextSearchKey());
    assertThat(backlog.getPendingCount()).isEqualTo(1);
    assertThat(backlog.getNextSearchKey()).isEqualTo("t/3999");
  }

  private Backlog searchTable(String startKey) {
    return fixture.awaitCall(
        node -> {
          var rows =
              new RowFinder(
                  fixture.world,
                  node.namespace().getIndex(),
                  new ReconcilerKeys(SimulatedCluster.PARTITION_COUNT));
          var views = new DirectoryViewReader(fixture.world, node.namespace());
          return new DisplacedObjectFinder(node.namespace().getPaths(), rows, views, 1)
              .completeBacklog(
                  Backlog.newBuilder().setConverged(true).build(),
                  NamespacePath.parse("/t"),
                  startKey);
        });
  }

  @Test
  void importShareIsOfAllTasksOrUnknown() {
    List<String> prefixes = createKeys("t/");
    // The tasks wait for the store's clock to reach their request.
    ImportTask task =
        ImportTask.newBuilder()
            .setDirectoryId(DirectoryIds.ROOT)
            .setPrefix("t/")
            .setRequestEpochSecond(Instant.parse("2100-01-01T00:00:00Z").getEpochSecond())
            .setRemainingShare(0.5f / (float) prefixes.size())
            .build();
    putRows(
        prefixes.stream()
            .map(prefix -> ReconcilerKeys.newImportKey(Table.IMPORT, prefix + "/").add(0))
            .toList(),
        task);

    var request = OverlayRequest.newBuilder().setGetBacklog("/t");
    assertThat(fixture.sendOverlay(request).getBacklog().getRemainingImportShare()).isZero();
    Backlog backlog = fixture.sendOverlay(request.setNeedsImportCount(true)).getBacklog();
    assertThat(backlog.getImportCount()).isEqualTo(prefixes.size());
    assertThat(backlog.getRemainingImportShare()).isBetween(0.499, 0.501);
  }

  @Test
  void findsTheSecondCheckOfAnImportBehindOtherTasks() {
    Function<String, KeyBuilder> getKey =
        name -> Table.SLOT_TASK.newKey().add(0).add(DirectoryIds.ROOT).add(name);
    SlotTask task = SlotTask.newBuilder().setDueTimestamp(Long.MAX_VALUE).build();
    putRows(createKeys("a").stream().map(getKey).toList(), task);
    putRows(List.of(getKey.apply("z")), task.toBuilder().setSuspectVersion(1).build());

    var request = OverlayRequest.newBuilder().setGetBacklog("/").setNeedsImportCount(true);
    assertThat(fixture.sendOverlay(request).getBacklog().getImportCount()).isEqualTo(1);
  }
}
