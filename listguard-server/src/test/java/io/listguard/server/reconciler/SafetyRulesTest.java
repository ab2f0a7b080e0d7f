package io.listguard.server.reconciler;

import static io.listguard.server.reconciler.ReconcilerFixture.LAG;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.listguard.common.Settings;
import io.listguard.objectstore.ListRequest;
import io.listguard.protocol.NamespacePath;
import io.listguard.protocol.wire.MutationRequest;
import io.listguard.protocol.wire.OverlayRequest;
import io.listguard.protocol.wire.Rename;
import io.listguard.server.bucket.proto.SlotTask;
import io.listguard.server.bucket.rows.ReconcilerKeys;
import io.listguard.server.index.coordinator.Transaction;
import io.listguard.server.index.format.SlotKey;
import io.listguard.server.index.format.Table;
import io.listguard.server.namespace.NamespaceService;
import io.listguard.server.testing.TestBucket;
import io.listguard.simulator.SimulatorSettings;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Each test fails without the rule of {@code experiments/rule-removal} that its comment names. */
class SafetyRulesTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(5);

  private final ReconcilerFixture fixture =
      new ReconcilerFixture(1, 200, Map.of(), store -> store.putObject("d/f", "old"));
  private final TestBucket bucket = fixture.bucket;

  @BeforeEach
  void startCluster() {
    bucket.getControl().configure(Map.of(SimulatorSettings.LAG_MODE.key(), "worst-case"));
    fixture.world.runFor(LAG.multipliedBy(3));
  }

  /** {@code observation-refusal}. */
  @Test
  void renameIsNotRefusedForALateListingThatMissesAnOverwrittenFile() {
    var rename =
        Rename.newBuilder()
            .setSource(fixture.resolveTarget("/d/f"))
            .setDestination(fixture.resolveTarget("/d/g"));
    var request = MutationRequest.newBuilder().setRename(rename);
    NamespaceService namespace = fixture.cluster.getNode(0).services().namespace();
    request
        .getRequestIdBuilder()
        .setTimestamp(fixture.world.await(namespace.getIndex().takeTimestamp()));
    bucket.delayNextListing("d/f", Duration.ofSeconds(30));
    var result =
        namespace.mutate(
            request.build(), ReconcilerFixture.PRINCIPAL, /* fromGateway= */ false, TIMEOUT);
    fixture.world.runFor(Duration.ofSeconds(1));
    // The LIST arrives after the delete of the old object, and before the copy of the new one.
    fixture.isRejected = (methodName, argument) -> methodName.equals("copyObject");
    fixture.putFile("/d/f", "new");
    fixture.world.runFor(Duration.ofSeconds(20));
    assertThat(bucket.getContents()).doesNotContainKey("d/f");
    assertThat(result).isNotDone();

    fixture.world.await(result);
    assertThat(fixture.readFile("/d/g")).isEqualTo("new");
  }

  /** {@code claim-fresh-listing}. Only a merged directory has a HEAD before every copy. */
  @Test
  void copySparesAnObjectThatIsWrittenWhileItsListingIsInFlight() {
    fixture.createDirectory("/output");
    fixture.awaitIdle("/");
    fixture.putFile("/output/f", "client");
    var listingCount = new AtomicInteger();
    bucket.setCallListener(
        (method, arguments) -> {
          if (method.getName().equals("listObjects")
              && ((ListRequest) arguments[0]).prefix().startsWith("output/")
              && listingCount.incrementAndGet() == 1) {
            fixture.replyDelays.put("listObjects", LAG.multipliedBy(3));
          }
        });
    assertThat(fixture.world.runUntil(() -> listingCount.get() > 0, TIMEOUT)).isTrue();
    fixture.world.runFor(Duration.ofSeconds(1));
    fixture.replyDelays.clear();
    bucket.putObject("output/f", "producer");

    fixture.awaitIdle("/");
    assertThat(bucket.getContents()).containsEntry("output/f", "producer");
    assertThat(fixture.readFile("/output/f")).isEqualTo("client");
  }

  /** {@code import-two-checks}. */
  @Test
  void importRemovesAnEntryOnlyALagBoundAfterItsFirstCheck() {
    importDirectory();
    bucket.deleteObject("d/f");
    fixture.sendOverlay(OverlayRequest.newBuilder().setStartImport("/d"));
    assertThat(
            fixture.world.runUntil(() -> fixture.cluster.countRows(Table.SLOT_TASK) > 0, TIMEOUT))
        .as("whether the first check has missed the object")
        .isTrue();

    fixture.world.runFor(LAG);
    assertThat(fixture.listKeys()).contains("d/f");
    assertThat(fixture.awaitIdle("/")).isEmpty();
    assertThat(fixture.listKeys()).doesNotContain("d/f");
  }

  /** {@code import-follows-overwrite}. */
  @Test
  void importUpdatesTheEntryOfAnOverwrittenFile() {
    importDirectory();
    bucket.putObject("d/f", "longer");
    importDirectory();

    assertThat(fixture.listKeys()).contains("d/f");
    assertThat(fixture.lookUp(NamespacePath.parse("/d/f")).getFile().getLength()).isEqualTo(6);
  }

  /** {@code precise-clock}. */
  @Test
  void nodeWithOnlySlowClockReadingsDatesNoMutation() {
    fixture.replyDelays.put("readClock", Duration.ofSeconds(2));
    fixture.restartCluster(Settings.DEFAULTS);
    fixture.world.runFor(LAG.multipliedBy(3));
    Reconciler reconciler = fixture.cluster.getNode(0).services().reconciler();

    assertThatThrownBy(() -> fixture.world.await(reconciler.checkStoreClock()))
        .hasMessageContaining("too slowly");

    fixture.replyDelays.clear();
    fixture.awaitCall(node -> node.reconciler().checkStoreClock());
  }

  /** {@code switch-once}. */
  @Test
  void twoStagingCopiesThatSettleTogetherLeakNoObject() {
    importDirectory();
    bucket.putObject("d/g", "producer");
    fixture.world.runFor(LAG);
    fixture.renamePath("/d/f", "/d/g");
    var slot = new SlotKey(fixture.resolveTarget("/d/g").getParent().getDirectoryId(), "g");
    var copyCount = new AtomicInteger();
    bucket.setCallListener(
        (method, arguments) -> {
          if (method.getName().equals("copyObject")) {
            copyCount.incrementAndGet();
          }
        });
    assertThat(fixture.world.runUntil(() -> copyCount.get() == 1, TIMEOUT)).isTrue();
    // A second task, as a split can leave in another shard.
    fixture.awaitCall(
        node -> {
          Transaction transaction = node.namespace().getIndex().beginTransaction();
          ReconcilerKeys.locateSlotTask(transaction, slot)
              .put(transaction, SlotTask.getDefaultInstance());
          return transaction.commit();
        });
    assertThat(fixture.world.runUntil(() -> copyCount.get() == 2, TIMEOUT)).isTrue();
    // Both claims settle during a store outage, so one scan resolves them.
    fixture.world.runFor(Duration.ofMillis(500));
    fixture.disconnectedIncarnation = ReconcilerFixture.INCARNATION;
    fixture.world.runFor(Duration.ofSeconds(30));
    fixture.restartCluster(Settings.DEFAULTS);
    fixture.disconnectedIncarnation = 0;
    bucket.deleteObject("d/g");

    fixture.world.runFor(TIMEOUT);
    fixture.assertConvergesTo(Map.of("d/g", "old"));
  }

  private void importDirectory() {
    fixture.sendOverlay(OverlayRequest.newBuilder().setStartImport("/d"));
    assertThat(fixture.awaitIdle("/")).isEmpty();
  }
}
