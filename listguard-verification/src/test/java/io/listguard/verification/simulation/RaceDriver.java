package io.listguard.verification.simulation;

import io.listguard.client.ListGuardClient;
import io.listguard.common.Futures;
import io.listguard.common.SimulatedScheduler;
import io.listguard.objectstore.ObjectSummary;
import io.listguard.server.index.format.Table;
import io.listguard.server.testing.SimulatedCluster;
import io.listguard.verification.history.Call;
import io.listguard.verification.history.ClientCalls;
import io.listguard.verification.history.RandomCalls;
import io.listguard.verification.history.Result;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** The steps from which each {@link Race} is built. */
final class RaceDriver {
  /** Above the number of names in a race, so that only {@link #splitRoot} causes a split. */
  static final int SPLIT_THRESHOLD = 4;

  /** The only node that {@link #client} knows. */
  static final int CLIENT_NODE = 0;

  /** Files at or under this path stay at their old keys for ten lag bounds. */
  static final String TEMPORARY_PATH = "/_temporary";

  static final String STAGING_PREFIX = ".listguard/staging/";

  /** Old results and outcomes are deleted in steps, so this exceeds the retention by far. */
  static final Duration EXPIRY_TIME = Deployment.HISTORY_RETENTION.plusSeconds(50);

  private static final int CLIENT_ID = 1000;
  private static final Duration WAIT_TIMEOUT = Duration.ofMinutes(3);

  final Deployment deployment;
  final SimulatedScheduler world;
  final MessageGates gates;
  final Inspector inspector;
  final DirectProducer producer;
  final Duration lag;
  final ListGuardClient client;

  /** The top-level paths of {@link RandomCalls}, in a random order. */
  final List<String> paths = new ArrayList<>(List.of("/a", "/a.b", "/c"));

  private final RandomCalls calls;
  private final List<CompletableFuture<Void>> startedCalls = new ArrayList<>();
  private long variant;
  private boolean onSchedule = true;

  RaceDriver(
      Deployment deployment,
      Inspector inspector,
      DirectProducer producer,
      RandomCalls calls,
      Duration lag) {
    this.deployment = deployment;
    this.inspector = inspector;
    this.producer = producer;
    this.calls = calls;
    this.lag = lag;
    world = deployment.world;
    gates = deployment.gates;
    client = deployment.startClient(CLIENT_ID, List.of(CLIENT_NODE), Duration.ofMinutes(10)).api();
    Collections.shuffle(paths, new Random(world.getRandom().nextLong()));
    // The first content is empty, and so has no staging object.
    calls.generateContent(world.getRandom());
  }

  /** Returns whether every state that {@code race} waited for was reached. */
  boolean runRace(Race race, long seed) {
    variant = Race.selectVariant(seed);
    race.runScript(this);
    awaitCalls();
    inspector.readBack();
    return onSchedule;
  }

  /** Returns the next bit of the variant. */
  boolean takeVariantBit() {
    boolean bit = (variant & 1) != 0;
    variant >>= 1;
    return bit;
  }

  Call.Put generatePut(String path) {
    return new Call.Put(path, calls.generateContent(world.getRandom()), /* overwrite= */ true);
  }

  /** Writes files directly to the bucket, and waits until the store shows them. */
  void addStoreFiles(String... filePaths) {
    for (String path : filePaths) {
      producer.writeInitialObject(inspector.history(), path.substring(1));
    }
    world.runFor(lag);
  }

  void runCalls(Call... sequence) {
    for (Call call : sequence) {
      inspector.requireAnswer(call);
    }
  }

  void startCalls(Call... concurrentCalls) {
    for (Call call : concurrentCalls) {
      startCall(call, () -> ClientCalls.executeCall(client, call));
    }
  }

  void startCall(Call call, Supplier<CompletableFuture<Result>> action) {
    Consumer<Result> recordResult = inspector.history().startCall(CLIENT_ID, call);
    startedCalls.add(ClientCalls.recoverFailure(action.get()).thenAccept(recordResult));
  }

  /** Starts calls, and returns the gate at which they wait to send or receive {@code message}. */
  MessageGates.Gate suspendCalls(MessageGates.Message message, Call... concurrentCalls) {
    MessageGates.Gate gate = gates.delayAll(message::equals);
    startCalls(concurrentCalls);
    awaitMessages(gate);
    return gate;
  }

  void awaitMessages(MessageGates.Gate gate) {
    waitUntil(gate::hasMessages);
    awaitRoundTrips();
    gate.stopMatching();
  }

  /** Runs for long enough that undelayed requests end. */
  void awaitRoundTrips() {
    world.runFor(Duration.ofMillis(100));
  }

  void awaitCalls() {
    world.await(Futures.runAll(startedCalls, call -> call));
  }

  void waitUntil(BooleanSupplier condition) {
    long deadlineNanos = world.nanoTime() + WAIT_TIMEOUT.toNanos();
    while (!condition.getAsBoolean() && onSchedule) {
      world.runFor(Duration.ofMillis(50));
      onSchedule = world.nanoTime() < deadlineNanos;
    }
  }

  void awaitPrunes() {
    awaitRoundTrips();
    waitUntil(() -> deployment.cluster.countRows(Table.TOMBSTONE) == 0);
  }

  /** Returns the objects under {@code prefix}, without lag. */
  List<ObjectSummary> listObjects(String prefix) {
    return deployment.bucket.getControl().listTruth(prefix);
  }

  boolean hasObject(String key) {
    return listObjects(key).stream().anyMatch(object -> object.key().equals(key));
  }

  /** Lists the namespace twice per lag bound. */
  void watchNamespace(int lagBoundCount) {
    for (int i = 0; i < 2 * lagBoundCount; i++) {
      world.runFor(lag.dividedBy(2));
      runCalls(new Call.ListDirectory("/", /* recursive= */ true));
    }
  }

  void importRoot() {
    inspector.startImport();
    inspector.awaitConvergence();
  }

  void splitRoot() {
    for (int i = 0; i <= SPLIT_THRESHOLD; i++) {
      startCalls(new Call.CreateDirectory("/split" + i));
    }
    world.runFor(Duration.ofMillis(300));
  }

  void moveSequencer(int nodeId) {
    moveLeaders(0, 0, nodeId);
  }

  void movePartitions(int nodeId) {
    moveLeaders(1, SimulatedCluster.PARTITION_COUNT, nodeId);
  }

  private void moveLeaders(int firstGroupId, int lastGroupId, int nodeId) {
    for (int groupId = firstGroupId; groupId <= lastGroupId; groupId++) {
      deployment.electLeader(groupId, nodeId);
    }
    awaitRoundTrips();
  }

  /** Elects leaders, and waits until the deposed ones have stepped down. */
  void assignLeaders(int sequencerNodeId, int partitionNodeId) {
    moveSequencer(sequencerNodeId);
    movePartitions(partitionNodeId);
    world.runFor(Duration.ofSeconds(2));
  }
}
