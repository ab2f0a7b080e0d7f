package io.listguard.verification.simulation;

import static io.listguard.verification.simulation.RaceDriver.CLIENT_NODE;
import static io.listguard.verification.simulation.RaceDriver.EXPIRY_TIME;
import static io.listguard.verification.simulation.RaceDriver.STAGING_PREFIX;
import static io.listguard.verification.simulation.RaceDriver.TEMPORARY_PATH;

import com.google.common.collect.Iterables;
import io.listguard.client.CreateOptions;
import io.listguard.client.StagedObject;
import io.listguard.protocol.wire.Request;
import io.listguard.server.index.proto.PartitionRequest;
import io.listguard.server.index.proto.SequencerRequest;
import io.listguard.server.testing.SimulatedCluster;
import io.listguard.server.testing.SimulatedGroup;
import io.listguard.verification.history.Call;
import io.listguard.verification.history.Content;
import io.listguard.verification.history.Result;
import io.listguard.verification.simulation.MessageGates.Gate;
import io.listguard.verification.simulation.MessageGates.Message;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The races between requests, transactions and leaders. */
record IndexRaces(RaceDriver driver) {
  private static final Message MUTATION = Message.ofKind(Request.BodyCase.MUTATION);
  private static final Message COMMIT = Message.ofKind(SequencerRequest.BodyCase.COMMIT);
  private static final Message REGISTER_TERM =
      Message.ofKind(SequencerRequest.BodyCase.REGISTER_TERM);
  private static final Message RESOLVE = Message.ofKind(PartitionRequest.BodyCase.RESOLVE);
  private static final Message READ_SHARD = Message.ofKind(PartitionRequest.BodyCase.READ_SHARD);
  private static final List<Message> OUTCOME_MESSAGES =
      List.of(
          RESOLVE,
          Message.ofKind(SequencerRequest.BodyCase.ABORT),
          Message.ofKind(SequencerRequest.BodyCase.GET_OUTCOME));

  /** Fixed by the disk format. */
  private static final int DEFERRED_PREPARE_CAPACITY = 8;

  /**
   * The directory of the races that need an unresolved rename. A rename in a directory from the
   * store, such as the root, reads its destination before its reply. That resolves its prepare, and
   * the resolution's append logs every deferred prepare.
   */
  private static final String PARENT = "/parent";

  /** A mutation's first attempt arrives after its retry was answered, and could apply. */
  void delayClientRequest() {
    String path = driver.paths.get(0);
    boolean split = driver.takeVariantBit();
    boolean refused = driver.takeVariantBit();
    if (refused) {
      driver.runCalls(createOnePartitionWrite(path));
    }
    Gate firstAttempt = driver.gates.delayNext(MUTATION);
    driver.runCalls(createOnePartitionWrite(path), new Call.Delete(path, false));
    driver.awaitMessages(firstAttempt);
    if (split) {
      driver.splitRoot();
    } else {
      driver.world.runFor(EXPIRY_TIME);
    }
    firstAttempt.releaseMessages();
    driver.awaitRoundTrips();
  }

  /** The partitions learn a committed transaction's outcome only after the history has expired. */
  void delayResolution() {
    driver.assignLeaders(CLIENT_NODE, 1);
    driver.runCalls(new Call.CreateDirectory(driver.paths.get(0)));
    driver.watchNamespace(1);
    Gate outcomes = driver.gates.delayAll(OUTCOME_MESSAGES::contains);
    driver.startCalls(new Call.Rename(driver.paths.get(0), driver.paths.get(1), false));
    driver.world.runFor(EXPIRY_TIME);
    driver.awaitMessages(outcomes);
    // The coordinator's delayed messages are lost with it.
    driver.deployment.cluster.restartNode(CLIENT_NODE);
    outcomes.releaseMessages();
  }

  /** A commit arrives after its transaction was aborted, and the record of that was deleted. */
  void delayCommit() {
    Gate commit = suspendRenameBeforeCommit("");
    driver.world.runFor(EXPIRY_TIME);
    commit.releaseMessages();
  }

  /** A split starts between a transaction's prepare and its commit. */
  void commitDuringSplit() {
    Gate commit = suspendRenameBeforeCommit("");
    driver.splitRoot();
    commit.releaseMessages();
  }

  /** The {@code parent} is empty for the root. */
  private Gate suspendRenameBeforeCommit(String parent) {
    String source = parent + driver.paths.get(0);
    driver.assignLeaders(1, 1);
    createResolvedDirectory(source);
    return driver.suspendCalls(
        COMMIT, new Call.Rename(source, parent + driver.paths.get(1), false));
  }

  /** Pairs of directories are renamed into each other, and all commits arrive together. */
  void commitCrossedRenames() {
    driver.assignLeaders(1, 1);
    List<Call> renames = new ArrayList<>();
    for (String path : driver.paths) {
      driver.runCalls(
          new Call.CreateDirectory(path),
          new Call.CreateDirectory(path + "/a"),
          new Call.CreateDirectory(path + "/a.b"));
      renames.add(new Call.Rename(path + "/a", path + "/a.b/a", false));
      renames.add(new Call.Rename(path + "/a.b", path + "/a/a.b", false));
    }
    driver.suspendCalls(COMMIT, renames.toArray(Call[]::new)).releaseMessages();
  }

  /**
   * A read at an old timestamp meets a batch that is applied, but whose append has not returned.
   */
  void delayAppendReply() {
    String directory = driver.paths.get(0);
    driver.assignLeaders(CLIENT_NODE, 1);
    driver.runCalls(new Call.CreateDirectory(directory));
    driver.startCalls(new Call.Lookup(directory));
    driver.awaitCalls();
    Gate read =
        driver.suspendCalls(READ_SHARD, new Call.ListDirectory(directory, driver.takeVariantBit()));
    driver.runCalls(new Call.CreateDirectory(directory + "/a"));
    Iterable<SimulatedGroup> partitions = Iterables.skip(driver.deployment.cluster.getGroups(), 1);
    partitions.forEach(partition -> partition.setReplyDelay(Duration.ofMillis(500)));
    driver.startCalls(new Call.CreateDirectory(directory + "/a.b"));
    driver.awaitRoundTrips();
    partitions.forEach(partition -> partition.setReplyDelay(Duration.ZERO));
    read.releaseMessages();
  }

  /** A read waits for a resolution that a deposed leader cannot append. */
  void readDuringFailedResolution() {
    String source = PARENT + driver.paths.get(0);
    String destination = PARENT + driver.paths.get(1);
    createResolvedDirectory(PARENT);
    driver.assignLeaders(CLIENT_NODE, 1);
    createResolvedDirectory(source);
    Gate resolution = driver.suspendCalls(RESOLVE, new Call.Rename(source, destination, false));
    Gate registration = driver.gates.delayAll(REGISTER_TERM::equals);
    driver.movePartitions(2);
    resolution.releaseMessages();
    driver.startCalls(new Call.Lookup(source), new Call.Lookup(destination));
    driver.awaitMessages(registration);
    registration.releaseMessages();
  }

  /** A read for the new leader reaches the deposed one, as after a reuse of its address. */
  void misdeliverRead() {
    String path = driver.paths.get(0);
    driver.assignLeaders(CLIENT_NODE, 1);
    driver.movePartitions(2);
    driver.startCalls(new Call.CreateDirectory(path));
    driver.awaitCalls();
    driver.deployment.setPartitionRoute(nodeId -> 1);
    driver.startCalls(new Call.Lookup(path));
    driver.awaitRoundTrips();
    driver.deployment.setPartitionRoute(nodeId -> nodeId);
  }

  /**
   * A partition's leader crashes with as many unresolved commits as it may defer, or one more. An
   * earlier commit, whose prepare it has logged, reaches the sequencer after them.
   */
  void crashWithUnloggedCommits() {
    Call[] renames = prepareRenames(DEFERRED_PREPARE_CAPACITY + (driver.takeVariantBit() ? 1 : 0));
    Gate earlierCommit = suspendRenameBeforeCommit(PARENT);
    writeInOnePartition();
    Gate resolutions = driver.suspendCalls(RESOLVE, renames);
    Gate earlierResolution = driver.gates.delayAll(RESOLVE::equals);
    earlierCommit.releaseMessages();
    driver.awaitCalls();
    driver.deployment.cluster.restartNode(1);
    resolutions.releaseMessages();
    earlierResolution.releaseMessages();
  }

  /**
   * A replaced leader registers after the sequencer has dropped a deferred prepare that it lacks,
   * and then gets an old read.
   */
  void delayRegistration() {
    Call[] renames = prepareRenames(DEFERRED_PREPARE_CAPACITY);
    String source = PARENT + driver.paths.get(0);
    driver.assignLeaders(CLIENT_NODE, 1);
    createResolvedDirectory(source);
    Gate resolutions = driver.gates.delayAll(OUTCOME_MESSAGES::contains);
    driver.startCalls(new Call.Rename(source, PARENT + driver.paths.get(1), false));
    driver.awaitCalls();
    Gate read = driver.suspendCalls(READ_SHARD, new Call.Lookup(source));
    Gate registration = driver.gates.delayAll(REGISTER_TERM::equals);
    driver.movePartitions(1);
    driver.awaitMessages(registration);
    driver.movePartitions(2);
    writeInOnePartition();
    driver.startCalls(renames);
    driver.awaitRoundTrips();
    registration.releaseMessages();
    driver.awaitRoundTrips();
    read.releaseMessages();
    driver.awaitRoundTrips();
    resolutions.releaseMessages();
  }

  /** A creation in a merged directory is a two-phase commit, whose resolution follows its reply. */
  private void createResolvedDirectory(String path) {
    driver.runCalls(new Call.CreateDirectory(path));
    driver.awaitRoundTrips();
  }

  /** The name is no prefix of another, whose lookup would wait for a delayed resolution. */
  private void writeInOnePartition() {
    driver.runCalls(createOnePartitionWrite(PARENT + "/written"));
  }

  private static Call createOnePartitionWrite(String path) {
    return new Call.Put(path, new Content(0, 0), /* overwrite= */ false);
  }

  /** Creates {@link #PARENT} and {@code count} directories in it, and returns a rename of each. */
  private Call[] prepareRenames(int count) {
    createResolvedDirectory(PARENT);
    List<Call> renames = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      driver.runCalls(new Call.CreateDirectory(PARENT + "/source" + i));
      renames.add(new Call.Rename(PARENT + "/source" + i, PARENT + "/destination" + i, false));
    }
    return renames.toArray(Call[]::new);
  }

  void readFromNewSequencer() {
    readAfterMissedWrite();
    if (driver.takeVariantBit()) {
      readAfterMissedMoves();
    } else {
      readDuringFirstSequencerAppend();
    }
  }

  /** A node misses a delete in a cached directory, which only the previous sequencer knew of. */
  private void readAfterMissedWrite() {
    String path = PARENT + "/written";
    Call[] reads = {new Call.ListDirectory(PARENT, /* recursive= */ false), new Call.Lookup(path)};
    driver.assignLeaders(1, 1);
    createResolvedDirectory(PARENT);
    writeInOnePartition();
    driver.awaitRoundTrips();
    driver.startCalls(reads);
    driver.awaitCalls();
    Duration isolationTime = Duration.ofSeconds(15);
    driver.deployment.cluster.getNode(CLIENT_NODE).process().isolate(isolationTime);
    driver.runCalls(new Call.Delete(path, false));
    driver.moveSequencer(2);
    driver.world.runFor(isolationTime);
    driver.startCalls(reads);
    driver.awaitCalls();
  }

  /** A node misses the move of a cached directory, and more moves than a new sequencer knows. */
  private void readAfterMissedMoves() {
    String path = driver.paths.get(0);
    driver.assignLeaders(1, 1);
    driver.runCalls(new Call.CreateDirectory(path), new Call.CreateDirectory("/moved0"));
    driver.startCalls(new Call.Lookup(path));
    driver.awaitCalls();
    Duration isolationTime = Duration.ofSeconds(15);
    driver.deployment.cluster.getNode(CLIENT_NODE).process().isolate(isolationTime);
    driver.runCalls(new Call.Rename(path, driver.paths.get(1), false));
    for (int i = 0; i < 40; i++) {
      driver.runCalls(new Call.Rename("/moved" + i, "/moved" + (i + 1), false));
    }
    driver.moveSequencer(2);
    driver.world.runFor(isolationTime);
    driver.startCalls(new Call.Lookup(path));
  }

  /** A new sequencer leader has confirmed its leadership, but its first append has not returned. */
  private void readDuringFirstSequencerAppend() {
    String path = driver.paths.get(0);
    driver.assignLeaders(CLIENT_NODE, 1);
    // The election opens a range, and the lookups move the write's timestamp far from its start.
    driver.moveSequencer(CLIENT_NODE);
    for (int i = 0; i < 30; i++) {
      driver.runCalls(new Call.Lookup("/"));
    }
    driver.runCalls(createOnePartitionWrite(path));
    SimulatedGroup sequencer = driver.deployment.cluster.getGroups().get(0);
    sequencer.setReplyDelay(Duration.ofMillis(500));
    driver.moveSequencer(CLIENT_NODE);
    sequencer.setReplyDelay(Duration.ZERO);
    driver.startCalls(new Call.Lookup(path));
  }

  /** A read meets a lock on a node that still takes itself for the sequencer's leader. */
  void askDeposedSequencer() {
    String source = driver.paths.get(0);
    String destination = driver.paths.get(1);
    driver.assignLeaders(1, 1);
    createResolvedDirectory(source);
    // An isolation between two election rounds leaves the node its partitions.
    Duration interval = SimulatedCluster.ELECTION_INTERVAL;
    driver.world.runFor(interval.minusNanos(driver.world.nanoTime() % interval.toNanos() - 1));
    driver.deployment.cluster.getNode(1).process().isolate(interval.minusMillis(1));
    driver.moveSequencer(CLIENT_NODE);
    Gate resolution = driver.suspendCalls(RESOLVE, new Call.Rename(source, destination, false));
    driver.startCalls(new Call.Lookup(destination));
    driver.awaitRoundTrips();
    resolution.releaseMessages();
  }

  /** A write reaches a node that leads again, while the registry still names its predecessor. */
  void writeToUnregisteredLeader() {
    String directory = driver.paths.get(0);
    driver.assignLeaders(CLIENT_NODE, 1);
    driver.startCalls(new Call.CreateDirectory(directory));
    driver.awaitCalls();
    Gate write =
        driver.suspendCalls(
            Message.ofKind(PartitionRequest.BodyCase.WRITE),
            new Call.CreateDirectory(directory + "/a"));
    driver.movePartitions(2);
    Gate registration = driver.gates.delayAll(REGISTER_TERM::equals);
    driver.movePartitions(1);
    write.releaseMessages();
    driver.awaitMessages(registration);
    driver.startCalls(new Call.Lookup(directory + "/a"));
    driver.awaitRoundTrips();
    registration.releaseMessages();
  }

  /** Every listed file is read while an upload has not reached the store. */
  void delayUpload() {
    Gate upload = driver.gates.delayAll(message -> message.kind().equals("putObject"));
    driver.startCalls(driver.generatePut(driver.paths.get(0)));
    driver.awaitMessages(upload);
    driver.inspector.readBack();
    upload.releaseMessages();
  }

  /** A file's commit arrives after its staging object was collected. */
  void delayUploadCommit() {
    Gate commit = driver.suspendCalls(MUTATION, driver.generatePut(driver.paths.get(0)));
    driver.waitUntil(() -> driver.listObjects(STAGING_PREFIX).isEmpty());
    commit.releaseMessages();
  }

  /** A caller commits a staging key, which may be bound to its path, to a second path. */
  void repeatUploadCommit() {
    Call.Put first = driver.generatePut(driver.paths.get(0));
    if (driver.takeVariantBit()) {
      driver.runCalls(first);
    } else {
      String key =
          driver.world.await(
              driver
                  .client
                  .getGatewayClient()
                  .allocateStagingKeyAsync(CompletableFuture.completedFuture(null)));
      driver.producer.writeObject(key, first.content());
      startStagedCommit(first);
      driver.awaitCalls();
    }
    driver.runCalls(new Call.CreateDirectory(TEMPORARY_PATH));
    // Several directories, so that one is in another partition.
    for (String path : driver.paths) {
      driver.runCalls(new Call.CreateDirectory(TEMPORARY_PATH + path));
      startStagedCommit(new Call.Put(TEMPORARY_PATH + path + "/a", first.content(), true));
    }
  }

  private void startStagedCommit(Call.Put put) {
    var object = driver.listObjects(STAGING_PREFIX).get(0);
    var staged = new StagedObject(object.key(), object.size(), object.etag());
    driver.startCall(
        put,
        () ->
            driver
                .client
                .getGatewayClient()
                .commitStagedAsync(put.path(), staged, CreateOptions.OVERWRITE)
                .thenApply(unused -> new Result.Applied()));
  }
}
