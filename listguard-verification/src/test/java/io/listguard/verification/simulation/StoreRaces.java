package io.listguard.verification.simulation;

import static io.listguard.verification.simulation.RaceDriver.EXPIRY_TIME;
import static io.listguard.verification.simulation.RaceDriver.STAGING_PREFIX;
import static io.listguard.verification.simulation.RaceDriver.TEMPORARY_PATH;

import com.google.common.base.Preconditions;
import io.listguard.common.Futures;
import io.listguard.objectstore.ObjectStore;
import io.listguard.server.index.proto.PartitionRequest;
import io.listguard.server.testing.SimulatedCluster;
import io.listguard.simulator.SimulatorControl;
import io.listguard.simulator.SimulatorSettings;
import io.listguard.verification.history.Call;
import io.listguard.verification.history.ClientCalls;
import io.listguard.verification.history.Content;
import io.listguard.verification.history.Result;
import io.listguard.verification.simulation.MessageGates.Gate;
import io.listguard.verification.simulation.MessageGates.Message;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** The races between the index, the reconciler and the store. */
final class StoreRaces {
  private final RaceDriver driver;
  private final String path;
  private final String key;
  private final String otherPath;
  private final String sparePath;

  StoreRaces(RaceDriver driver) {
    this.driver = driver;
    path = driver.paths.get(0);
    key = path.substring(1);
    otherPath = driver.paths.get(1);
    sparePath = driver.paths.get(2);
  }

  /**
   * LISTs arrive between the delete of a file's old object and the copy of its new one. Their
   * replies take {@code replyDelay}.
   */
  void observeDuringOverwrite(Duration replyDelay) {
    driver.addStoreFiles(path);
    driver.runCalls(new Call.CreateDirectory(otherPath));
    Message listing = Message.ofListing(key);
    Gate read = driver.suspendCalls(new Message("readObject", key, false), new Call.Read(path));
    // A first attempt logs no refusal. The split makes it conflict.
    Gate firstAttempt = driver.suspendCalls(listing, new Call.Rename(path, otherPath, false));
    driver.splitRoot();
    Gate observations = driver.gates.delayAll(listing::equals);
    firstAttempt.releaseMessages();
    driver.startCalls(new Call.Lookup(path), new Call.ListDirectory(path, false));
    driver.awaitMessages(observations);
    driver.runCalls(driver.generatePut(path));
    driver.waitUntil(() -> !driver.hasObject(key));
    if (driver.takeVariantBit()) {
      driver.waitUntil(() -> driver.hasObject(key));
    }
    driver.world.runFor(driver.lag);
    Gate replies = driver.gates.delayAll(listing.toReply()::equals);
    observations.releaseMessages();
    read.releaseMessages();
    driver.awaitMessages(replies);
    driver.world.runFor(replyDelay);
    replies.releaseMessages();
  }

  /** LISTs show a file, and their replies arrive {@code delay} after its tombstone was pruned. */
  void observeBeforePrune(Duration delay) {
    driver.addStoreFiles(driver.takeVariantBit() ? path : path + "/a");
    Gate replies =
        driver.suspendCalls(
            Message.ofListing(key).toReply(),
            new Call.Lookup(path),
            driver.takeVariantBit()
                ? new Call.Rename(path, otherPath, false)
                : new Call.CreateDirectory(path));
    driver.runCalls(new Call.Delete(path, true));
    driver.awaitPrunes();
    driver.world.runFor(delay);
    replies.releaseMessages();
  }

  /** A LIST under a deleted directory arrives after the index has dropped all rows about it. */
  void observePurgedDirectory() {
    driver.addStoreFiles(path + "/a/a");
    driver.runCalls(new Call.Rename(path, otherPath, false));
    Gate listing =
        driver.suspendCalls(
            Message.ofListing(key + "/a/"), new Call.ListDirectory(otherPath + "/a", false));
    driver.runCalls(
        new Call.Delete(otherPath, true),
        new Call.CreateDirectory(path),
        new Call.CreateDirectory(path + "/a"),
        driver.generatePut(path + "/a/a.b"));
    driver.waitUntil(() -> driver.hasObject(key + "/a/a.b"));
    driver.world.runFor(EXPIRY_TIME);
    listing.releaseMessages();
  }

  /** LISTs of a renamed directory's backing prefix arrive after a new directory has taken it. */
  void observeReusedPrefix() {
    driver.addStoreFiles(path + "/a");
    Message listing = Message.ofListing(key + "/");
    Gate beforeRename = driver.suspendCalls(listing, new Call.ListDirectory(path, false));
    driver.runCalls(new Call.Rename(path, sparePath, false));
    Gate betweenRenames = driver.suspendCalls(listing, new Call.ListDirectory(sparePath, false));
    driver.runCalls(new Call.Rename(sparePath, otherPath, false));
    Gate afterRename = driver.suspendCalls(listing, new Call.ListDirectory(otherPath, false));
    Gate lookups =
        driver.suspendCalls(
            Message.ofListing(key + "/a.b"),
            new Call.Lookup(otherPath + "/a.b"),
            new Call.Delete(otherPath + "/a.b", false));
    driver.runCalls(new Call.CreateDirectory(path), driver.generatePut(path + "/a.b"));
    driver.waitUntil(() -> driver.hasObject(key + "/a.b"));
    // By then the renamed file has also switched to its copy.
    driver.world.runFor(driver.lag.plusSeconds(15));
    List.of(beforeRename, betweenRenames, afterRename, lookups).forEach(Gate::releaseMessages);
  }

  /** A client or a direct writer writes under a held prefix before the hold's scan. */
  void delayHoldScan() {
    driver.addStoreFiles(path + "/a");
    boolean renamed = driver.takeVariantBit();
    driver.runCalls(
        renamed ? new Call.Rename(path, otherPath, false) : new Call.Delete(path, true));
    Gate scan = driver.suspendCalls(Message.ofListing(key + "/"));
    Call.Mutation directory = new Call.CreateDirectory(path);
    Call.Put put = driver.generatePut(path + "/a.b");
    if (renamed) {
      driver.runCalls(directory, put);
    } else {
      driver.producer.writeForeignObject(key + "/a.b", put.content());
    }
    driver.watchNamespace(3);
    // The foreign object shows in the merged root once the directory's tombstone is pruned.
    List<Consumer<Result>> appearances =
        Stream.of(directory, put)
            .filter(call -> !renamed)
            .map(call -> driver.inspector.history().startCall(Inspector.CLIENT_ID, call))
            .toList();
    scan.releaseMessages();
    driver.watchNamespace(3);
    if (!renamed) {
      driver.awaitPrunes();
      appearances.forEach(recordResult -> recordResult.accept(new Result.Applied()));
      driver.producer.markVisible(key + "/a.b");
    }
  }

  /** A node that is about to claim a key resumes after its file has left and the name is pruned. */
  void delayClaim() {
    driver.assignLeaders(1, 1);
    boolean nested = driver.takeVariantBit();
    if (nested) {
      // In a fixed order, so that the id and the partition of the directory at path vary.
      driver.paths.stream().sorted().map(Call.CreateDirectory::new).forEach(driver::runCalls);
    }
    String fileKey = nested ? key + "/a" : key;
    driver.runCalls(driver.generatePut("/" + fileKey));
    Gate reply = driver.suspendCalls(Message.ofListing(fileKey).toReply());
    if (!nested) {
      // The file's task stays in the first shard, where the rename does not rewrite it.
      driver.splitRoot();
    }
    driver.runCalls(new Call.Rename(path, TEMPORARY_PATH, false));
    if (nested) {
      // A new leader would take over the file's task, on which the claim is conditional too.
      driver.watchNamespace(6);
    } else {
      driver.world.runFor(driver.lag);
      driver.movePartitions(2);
      driver.awaitPrunes();
    }
    reply.releaseMessages();
    driver.watchNamespace(2);
  }

  /** A file is overwritten after a node has decided to switch it to its copy. */
  void delaySwitch() {
    driver.assignLeaders(1, 1);
    driver.runCalls(driver.generatePut(path));
    driver.waitUntil(() -> driver.hasObject(key));
    Gate verification = driver.suspendCalls(Message.ofListing(key).toReply());
    // Gates delay only requests between nodes. The new leader must not resolve the claim first.
    Gate takeover = driver.gates.delayAll(Message::isListing);
    driver.movePartitions(2);
    Set<Message> updates =
        Set.of(
            Message.ofKind(PartitionRequest.BodyCase.WRITE),
            Message.ofKind(PartitionRequest.BodyCase.PREPARE));
    Gate commit = driver.gates.delayAll(updates::contains);
    verification.releaseMessages();
    driver.awaitMessages(commit);
    driver.runCalls(driver.generatePut(path));
    commit.releaseMessages();
    driver.awaitRoundTrips();
    takeover.releaseMessages();
  }

  /** The store applies a DELETE's failed attempts after it has acknowledged a later one. */
  void applyDeleteLate() {
    driver.addStoreFiles(path);
    Gate deleteBeforeReply = delayDeletes();
    var delete = new Call.Delete(path, false);
    var result = new CompletableFuture<Result>();
    driver.startCall(
        delete,
        () -> {
          Futures.forward(ClientCalls.executeCall(driver.client, delete), result);
          return result;
        });
    releaseAsLateRequests(deleteBeforeReply);
    Result answer = driver.world.await(result);
    Preconditions.checkState(answer instanceof Result.Applied, "%s gets %s", delete, answer);

    // A client's file has the delete grace, so its DELETE follows the reply.
    driver.runCalls(driver.generatePut(otherPath));
    driver.waitUntil(() -> driver.listObjects(STAGING_PREFIX).isEmpty());
    driver.runCalls(new Call.Delete(otherPath, false));
    releaseAsLateRequests(delayDeletes());
  }

  private Gate delayDeletes() {
    return driver.gates.delayAll(message -> message.kind().startsWith("deleteObject"));
  }

  private void releaseAsLateRequests(Gate delete) {
    driver.awaitMessages(delete);
    SimulatorControl store = driver.deployment.bucket.getControl();
    store.configure(Map.of(SimulatorSettings.LATE_REQUEST_RATE.key(), "1"));
    delete.releaseMessages();
    driver.world.runFor(Duration.ofMillis(500));
    store.configure(Map.of(SimulatorSettings.LATE_REQUEST_RATE.key(), "0"));
    driver.awaitPrunes();
  }

  /** A file is copied in parts, which gives the copy another ETag than its source has. */
  void copyInParts() {
    var content = new Content(driver.world.getRandom().nextLong(), ObjectStore.MIN_PART_BYTES + 1);
    driver.runCalls(new Call.Put(path, content, false));
    driver.waitUntil(() -> driver.listObjects(STAGING_PREFIX).isEmpty());
    driver.runCalls(new Call.Read(path), new Call.Delete(path, false));
  }

  /** Each of two files occupies the other's natural key. */
  void swapPaths() {
    String suffix = driver.takeVariantBit() ? "" : "/a";
    driver.addStoreFiles(path + suffix, otherPath + suffix);
    driver.runCalls(
        new Call.AtomicBatch(
            List.of(
                new Call.Rename(path, sparePath, false),
                new Call.Rename(otherPath, path, false),
                new Call.Rename(sparePath, otherPath, false))));
  }

  /** A blocked file has a task in two shards, and both of its staging copies settle together. */
  void copyFileTwice() {
    List<Call.Mutation> renames = new ArrayList<>();
    List<Call.Mutation> reverseRenames = new ArrayList<>();
    for (String destination : driver.paths) {
      renames.add(new Call.Rename(destination + "-old", destination, false));
      reverseRenames.add(new Call.Rename(destination, destination + "-old", false));
    }
    driver.addStoreFiles(renames.stream().map(Call::path).toArray(String[]::new));
    driver.importRoot();
    driver.paths.forEach(
        destination -> driver.producer.writeForeignObject(destination.substring(1)));
    driver.world.runFor(driver.lag);
    Gate listings = driver.gates.delayAll(Message::isListing);
    driver.runCalls(new Call.AtomicBatch(renames));
    driver.splitRoot();
    driver.runCalls(new Call.AtomicBatch(reverseRenames), new Call.AtomicBatch(renames));
    listings.releaseMessages();
    driver.waitUntil(() -> !driver.listObjects(STAGING_PREFIX).isEmpty());
    driver.world.runFor(driver.lag);
    Gate verifications = driver.gates.delayAll(Message::isListing);
    driver.world.runFor(Duration.ofSeconds(30));
    SimulatedCluster.NODE_IDS.forEach(driver.deployment.cluster::restartNode);
    verifications.releaseMessages();
  }
}
