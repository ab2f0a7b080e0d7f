package io.listguard.server.namespace;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import io.listguard.common.Scheduler;
import io.listguard.common.SimulatedScheduler;
import io.listguard.objectstore.ListPage;
import io.listguard.objectstore.ListRequest;
import io.listguard.objectstore.ObjectStore;
import io.listguard.objectstore.ObjectStoreException;
import io.listguard.protocol.NamespacePath;
import io.listguard.protocol.wire.CreateFile;
import io.listguard.protocol.wire.DirectoryHandle;
import io.listguard.protocol.wire.Entry;
import io.listguard.protocol.wire.FileEntry;
import io.listguard.protocol.wire.MutationRequest;
import io.listguard.protocol.wire.MutationResponse;
import io.listguard.protocol.wire.Target;
import io.listguard.server.index.common.Periodic;
import io.listguard.server.index.coordinator.Index;
import io.listguard.server.index.coordinator.Reservation;
import io.listguard.server.index.coordinator.Transaction;
import io.listguard.server.index.format.SlotKey;
import io.listguard.server.testing.NamespaceFixture;
import io.listguard.server.testing.PassiveListener;
import io.listguard.server.testing.SimulatedCluster;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Node 0 leads every group. A batch takes {@code STEP_DURATION} to parse, and again to plan. */
class LargeBatchTest extends NamespaceFixture<LargeBatchTest.Services> implements PassiveListener {
  private static final int FILE_COUNT = 60;
  private static final Duration STEP_DURATION = Duration.ofSeconds(1);
  private static final Duration WRITE_INTERVAL = Duration.ofMillis(100);
  private static final Entry FILE =
      Entry.newBuilder().setFile(FileEntry.getDefaultInstance()).build();

  record Services(NamespaceService namespace) implements NamespaceProvider {}

  private final SimulatedCluster<Services> cluster =
      new SimulatedCluster<>(
          world,
          /* splitThreshold= */ 100,
          (scheduler, transactions) ->
              new Services(
                  new NamespaceService(
                      delayTasks(scheduler), transactions.getIndex(), createEmptyStore(), this)));
  private final Index index = cluster.getNode(0).services().namespace().getIndex();
  private final Map<String, DirectoryHandle> handles = new HashMap<>();
  private Duration stepDuration = STEP_DURATION;
  private int plannedMoveCount;

  LargeBatchTest() {
    super(1);
  }

  @BeforeEach
  void createFiles() {
    startNewTerms();
    for (String directory : List.of("/a", "/b", "/c")) {
      createDirectory(directory);
      handles.put(
          directory, awaitCall(node -> node.namespace().resolve(NamespacePath.parse(directory))));
    }
    Transaction transaction = index.beginTransaction();
    for (int number = 0; number <= FILE_COUNT; number++) {
      transaction.putEntry(getSourceSlot(number), FILE);
    }
    world.await(transaction.commit());
  }

  @Test
  void copyOnTheSameNodeJoinsTheRunningOne() {
    MutationRequest request = createBatch("/b").build();
    var first = send(1, request);
    world.runFor(STEP_DURATION.multipliedBy(3).dividedBy(2));
    var second = send(1, request);
    world.await(first);
    assertThat(second).isCompleted();
    assertMovedInOneAttempt();
  }

  @Test
  void copiesOnDifferentNodesArePlannedOnce() {
    MutationRequest request = createBatch("/b").build();
    SimulatedCluster.NODE_IDS.stream()
        .map(
            nodeId -> {
              world.runFor(WRITE_INTERVAL);
              return send(nodeId, request);
            })
        .toList()
        .forEach(world::await);
    assertMovedInOneAttempt();
  }

  @Test
  void youngerOverlappingBatchWaitsForTheOlderOne() {
    var older = startPlanning(createBatch("/b"));
    stepDuration = Duration.ZERO;
    var younger = send(2, createBatch("/c").build());
    assertThatThrownBy(() -> world.await(younger)).hasMessageContaining("/a/0");
    world.await(older);
    assertMovedInOneAttempt();
  }

  @Test
  void switchesDoNotAbortTheBatch() {
    var batch = send(1, createBatch("/b").build());
    Periodic.start(world, WRITE_INTERVAL, batch, () -> relocateFile(7));
    world.await(batch);
    assertMovedInOneAttempt();
  }

  @Test
  void overwritesDoNotAbortTheBatch() {
    var batch = send(1, createBatch("/b").build());
    Periodic.start(world, WRITE_INTERVAL, batch, () -> overwriteFile(7));
    world.await(batch);
    assertMovedInOneAttempt();
  }

  @Test
  void onlyTheNamesOfTheBatchWait() {
    var batch = startPlanning(createBatch("/b"));
    var reservedWrite = overwriteFile(0);
    world.await(relocateFile(FILE_COUNT));
    world.await(overwriteFile(FILE_COUNT));
    assertThat(reservedWrite).isNotDone();
    world.await(batch);
    world.runFor(WRITE_INTERVAL.multipliedBy(2));
    assertThat(reservedWrite).isCompleted();
  }

  @Test
  void consecutiveBatchesDoNotStarveAWrite() {
    var firstBatch = send(1, createBatch("/b").build());
    world.runFor(STEP_DURATION.dividedBy(2));
    // These reserve after the write has arrived, while the first batch plans.
    for (int count = 0; count < 50; count++) {
      Periodic.ignoreResult(send(2, createBatch("/c").build()));
    }
    world.runFor(STEP_DURATION.dividedBy(2).plus(WRITE_INTERVAL));
    var write = overwriteFile(0);

    world.await(firstBatch);
    world.runFor(WRITE_INTERVAL.multipliedBy(2));

    assertThat(write).isCompleted();
  }

  @Test
  void reservedWriteWaitsPastTheConflictTimeout() {
    stepDuration = Duration.ofSeconds(6);
    var batch = startPlanning(createBatch("/b"));

    world.await(overwriteFile(0));

    assertThat(batch).isCompleted();
  }

  @Test
  void sharedReservationStopsOnlyALaterBatch() {
    Reservation reservation =
        index.createReservation(
            Reservation.Mode.SHARED,
            List.of(getSourceSlot(0)),
            world.await(index.takeTimestamp()),
            Duration.ofMinutes(1));
    world.await(reservation.reserveSlots());
    var batch = send(1, createBatch("/b").build());

    world.await(overwriteFile(0));
    world.runFor(STEP_DURATION.multipliedBy(3));
    assertThat(plannedMoveCount).isZero();

    reservation.releaseSlots();
    world.await(batch);
    assertMovedInOneAttempt();
  }

  @Test
  void reservationOutlastsItsLeaseAndALeaderChange() {
    stepDuration = Duration.ofSeconds(15);
    var batch = startPlanning(createBatch("/b"));
    startNewTerms();
    world.runFor(Duration.ofSeconds(1));
    Periodic.start(world, WRITE_INTERVAL, batch, () -> relocateFile(7));
    world.await(batch);
    assertMovedInOneAttempt();
  }

  @Test
  void reservationFollowsASplit() {
    world.await(index.splitIfLarge(getSourceSlot(0).directoryId(), Integer.MAX_VALUE));
    var batch = send(1, createBatch("/b").build());
    Periodic.start(
        world, WRITE_INTERVAL, batch, () -> relocateFile(world.getRandom().nextInt(FILE_COUNT)));
    world.await(batch);
    // Node 1 learns of the split from the reads of its first attempt.
    assertThat(plannedMoveCount).isLessThanOrEqualTo(2 * FILE_COUNT);
  }

  @Test
  void reservationOfACrashedNodeExpires() {
    var batch = startPlanning(createBatch("/b"));
    cluster.restartNode(1);
    assertReservationEndsWithin(Duration.ofSeconds(11));
    assertThat(batch).isNotDone();
  }

  @Test
  void reservationOfAStalledBatchExpires() {
    stepDuration = Duration.ofSeconds(25);
    var batch = startPlanning(createBatch("/b"));
    assertReservationEndsWithin(Duration.ofSeconds(20));
    assertThat(batch).isNotDone();
  }

  @Test
  void batchCommitsWithLeadersThatPredateReservations() {
    cluster.setRequestFilter(
        request ->
            request.getPartition().hasReserve() || request.getPartition().hasReleaseReservation()
                ? request.toBuilder()
                    .setPartition(request.getPartition().toBuilder().clearBody())
                    .build()
                : request);
    world.await(send(1, createBatch("/b").build()));
    assertMovedInOneAttempt();
  }

  @Test
  void refusedBatchReleasesItsNames() {
    deletePath("/a/1");
    var batch = send(1, createBatch("/b").build());
    assertThatThrownBy(() -> world.await(batch)).hasMessageContaining("/a/1");
    world.runFor(WRITE_INTERVAL);
    assertThat(world.await(relocateFile(0))).isPositive();
  }

  @Test
  void handleOfAnotherDirectoryReservesNothingInIt() {
    var operand =
        new MutationInputs.Operand(NamespacePath.parse("/c/0"), getHandle("/a"), false, false);
    assertThat(
            this.<List<SlotKey>>awaitCall(
                node ->
                    node.namespace()
                        .getIndex()
                        .takeTimestamp()
                        .thenCompose(
                            timestamp ->
                                MutationInputs.locateSlots(
                                    node.namespace().getPaths(), List.of(operand), timestamp))))
        .containsExactly(new SlotKey(getHandle("/c").getDirectoryId(), "0"));
  }

  private void assertMovedInOneAttempt() {
    assertThat(plannedMoveCount).isEqualTo(FILE_COUNT);
    assertThat(lookUp(NamespacePath.parse("/b/0")).hasFile()).isTrue();
  }

  private void assertReservationEndsWithin(Duration duration) {
    assertThatThrownBy(() -> world.await(relocateFile(0))).hasMessageContaining("reserved");
    world.runFor(duration);
    assertThat(world.await(relocateFile(0))).isPositive();
  }

  private void startNewTerms() {
    SimulatedCluster.Node<Services> node = cluster.getNode(0);
    cluster.getGroups().forEach(group -> group.elect(node.process(), node.transactions()));
    world.runFor(Duration.ofMillis(600));
  }

  /** Sends a batch to node 1, and returns between its reads and its prepares. */
  private CompletableFuture<MutationResponse> startPlanning(MutationRequest.Builder request) {
    var result = send(1, request.build());
    world.runFor(stepDuration.plus(WRITE_INTERVAL));
    return result;
  }

  private CompletableFuture<MutationResponse> send(int nodeId, MutationRequest request) {
    return cluster
        .getNode(nodeId)
        .services()
        .namespace()
        .mutate(request, PRINCIPAL, /* fromGateway= */ false, CONFLICT_TIMEOUT);
  }

  /** Moves all files of /a but the last. */
  private MutationRequest.Builder createBatch(String destination) {
    MutationRequest.Builder request = createRequest();
    for (int number = 0; number < FILE_COUNT; number++) {
      request
          .getBatchBuilder()
          .addRenamesBuilder()
          .setSource(createTarget("/a", number))
          .setDestination(createTarget(destination, number));
    }
    return request;
  }

  private CompletableFuture<MutationResponse> overwriteFile(int number) {
    var create = CreateFile.newBuilder().setTarget(createTarget("/a", number)).setOverwrite(true);
    return send(0, createRequest().setCreateFile(create).build());
  }

  private CompletableFuture<Long> relocateFile(int number) {
    Transaction transaction = index.beginBackgroundTransaction();
    transaction.relocateEntry(getSourceSlot(number), FILE);
    return transaction.commit();
  }

  private MutationRequest.Builder createRequest() {
    var request = MutationRequest.newBuilder();
    request
        .getRequestIdBuilder()
        .setTimestamp(index.getLatestTimestamp())
        .setRandomLow(world.getRandom().nextLong());
    return request;
  }

  private Target createTarget(String directory, int number) {
    return Target.newBuilder()
        .setPath(directory + "/" + number)
        .setParent(getHandle(directory))
        .build();
  }

  private SlotKey getSourceSlot(int number) {
    return new SlotKey(getHandle("/a").getDirectoryId(), Integer.toString(number));
  }

  private DirectoryHandle getHandle(String directory) {
    return Objects.requireNonNull(handles.get(directory));
  }

  private Scheduler delayTasks(Scheduler scheduler) {
    return Reflection.newProxy(
        Scheduler.class,
        (proxy, method, arguments) ->
            method.getName().equals("execute")
                ? scheduler.schedule(stepDuration, (Runnable) arguments[0])
                : method.invoke(scheduler, arguments));
  }

  static ObjectStore createEmptyStore() {
    return Reflection.newProxy(
        ObjectStore.class,
        (proxy, method, arguments) ->
            arguments[0] instanceof ListRequest
                ? CompletableFuture.completedFuture(new ListPage(List.of(), List.of(), null))
                : CompletableFuture.failedFuture(
                    new ObjectStoreException(ObjectStoreException.Kind.NOT_FOUND, "empty store")));
  }

  @Override
  protected SimulatedCluster<Services> getCluster() {
    return cluster;
  }

  @Override
  public void recordChange(Transaction transaction, NamespaceChange change) {
    plannedMoveCount += change instanceof NamespaceChange.Moved ? 1 : 0;
  }

  static SimulatedCluster<Services> createPassiveCluster(SimulatedScheduler world) {
    NamespaceListener listener = new PassiveListener() {};
    return new SimulatedCluster<>(
        world,
        /* splitThreshold= */ 100,
        (scheduler, transactions) ->
            new Services(
                new NamespaceService(
                    scheduler, transactions.getIndex(), createEmptyStore(), listener)));
  }
}
