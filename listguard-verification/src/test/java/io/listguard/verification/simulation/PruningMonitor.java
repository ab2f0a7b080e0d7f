package io.listguard.verification.simulation;

import com.google.common.collect.Lists;
import io.listguard.common.SimulatedScheduler;
import io.listguard.protocol.wire.DirectoryEntry;
import io.listguard.protocol.wire.FileEntry;
import io.listguard.s3api.S3Operation;
import io.listguard.server.index.format.DirectoryIds;
import io.listguard.server.index.format.Rows;
import io.listguard.server.index.format.Table;
import io.listguard.server.index.proto.ShardHeader;
import io.listguard.server.storage.RowBatch;
import io.listguard.server.testing.SimulatedGroup;
import io.listguard.server.testing.SlotOracle;
import io.listguard.simulator.LoggedRequest;
import io.listguard.verification.history.PruningChecker;
import io.listguard.verification.history.Violation;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Checks G3 at the commit of each prune in the root or in a merged directory. The keys that such a
 * tombstone hides do not depend on concurrent renames. It also reports the failures of the {@link
 * SlotOracle} from which it learns of the prunes.
 */
final class PruningMonitor {
  private final Duration lag;
  private final List<LoggedRequest> requests;
  private final SimulatedScheduler world;
  private final Map<Long, String> backingPrefixes = new HashMap<>(Map.of(DirectoryIds.ROOT, ""));
  private final List<Violation> violations = new ArrayList<>();
  private final DirectProducer producer;
  private int pruneCount;

  /**
   * {@code requests} is the store's growing request log. A foreign object is deleted without a
   * claim, so nothing can wait out its lag.
   */
  PruningMonitor(
      Deployment deployment, Duration lag, List<LoggedRequest> requests, DirectProducer producer) {
    this.producer = producer;
    this.lag = lag;
    this.requests = requests;
    world = deployment.world;
    for (SimulatedGroup group : deployment.cluster.getGroups()) {
      group.addCommitListener(batch -> inspectBatch(batch.getLogicalBatch()));
      SlotOracle.attach(
          group,
          this::inspectChange,
          message -> violations.add(new Violation(Violation.Kind.STORED_SLOTS_DIFFER, message)));
    }
  }

  List<Violation> getViolations() {
    return violations;
  }

  int getPruneCount() {
    return pruneCount;
  }

  private void inspectBatch(RowBatch batch) {
    for (RowBatch.Write write : batch.getWrites()) {
      if (write instanceof RowBatch.Delete delete && Table.OWNED_OBJECT.contains(delete.key())) {
        checkSettled(Rows.getText(delete.key(), 0).replace("\0", ""));
      }
    }
  }

  /** An entry may name a copy only once every reader finds it. */
  private void checkSwitch(FileEntry oldFile, FileEntry newFile) {
    if (newFile.getCopyEpochSecond() == 0
        || !oldFile.getObjectKey().startsWith(RaceDriver.STAGING_PREFIX)
        || oldFile.getObjectKey().equals(newFile.getObjectKey())) {
      return;
    }
    streamUnsettledRequests(newFile.getObjectKey())
        .filter(
            request -> request.operation() == S3Operation.PUT && !producer.isForeign(request.key()))
        .forEach(
            request ->
                violations.add(
                    new Violation(
                        Violation.Kind.PRUNED_WITHOUT_VERIFICATION,
                        "An entry switched within the lag bound after " + request)));
  }

  private Stream<LoggedRequest> streamUnsettledRequests(String key) {
    long settledMillis = world.currentTimeMillis() - lag.toMillis();
    return Lists.reverse(requests).stream()
        .takeWhile(request -> request.timeMillis() > settledMillis)
        .filter(request -> request.key().equals(key));
  }

  private void inspectChange(SlotOracle.Change change) {
    checkSwitch(change.oldSlot().getEntry().getFile(), change.newSlot().getEntry().getFile());
    if (change.newSlot().hasEntry()) {
      DirectoryEntry directory = change.newSlot().getEntry().getDirectory();
      backingPrefixes.put(directory.getDirectoryId(), directory.getBackingPrefix());
    } else if (DirectoryIds.isBacked(change.directoryId()) && isCheckedPrune(change)) {
      String key = backingPrefixes.get(change.directoryId()) + change.name();
      checkPrune(key);
      if (change.newHeader().getImportTimestamp() == 0) {
        checkHeadRequest(key);
      }
    }
  }

  /** A tombstone also leaves its shard when a split moves it. */
  private static boolean isCheckedPrune(SlotOracle.Change change) {
    ShardHeader header = change.newHeader();
    return change.oldSlot().hasTombstone()
        && !change.newSlot().hasTombstone()
        && header.getSplitTimestamp() == change.oldHeader().getSplitTimestamp()
        && (change.directoryId() == DirectoryIds.ROOT || header.getImportTimestamp() == 0);
  }

  /** In a merged directory, a HEAD must also have missed the key since it was last written. */
  private void checkHeadRequest(String key) {
    boolean missed =
        Lists.reverse(requests).stream()
            .filter(request -> request.key().equals(key))
            .takeWhile(request -> request.operation() != S3Operation.PUT)
            .anyMatch(
                request -> request.operation() == S3Operation.HEAD && request.resultCount() == 0);
    if (!missed) {
      violations.add(
          new Violation(
              Violation.Kind.PRUNED_WITHOUT_VERIFICATION, key + " was pruned without a HEAD"));
    }
  }

  /**
   * The pruner trusts the store about a key that is not owned, so its last write must be visible.
   */
  private void checkSettled(String key) {
    if (key.startsWith(RaceDriver.STAGING_PREFIX) || producer.wasDeletedDirectly(key)) {
      return;
    }
    streamUnsettledRequests(key)
        .filter(request -> request.operation().isMutation())
        .forEach(
            request ->
                violations.add(
                    new Violation(
                        Violation.Kind.PRUNED_WITHOUT_VERIFICATION,
                        "A claim ended within the lag bound after " + request)));
  }

  /** No removal covers a foreign object, so a tombstone does not wait for its delete. */
  private void checkPrune(String key) {
    Instant now = Instant.ofEpochMilli(world.currentTimeMillis());
    List<PruningChecker.Prune> hiddenObjects =
        requests.stream()
            .filter(
                request ->
                    request.operation() == S3Operation.PUT
                        && (request.key() + "/").startsWith(key + "/"))
            .filter(request -> !producer.isForeign(request.key()))
            .map(request -> new PruningChecker.Prune(request.key(), now))
            .toList();
    var checker = new PruningChecker(hiddenObjects);
    requests.forEach(checker::addRequest);
    violations.addAll(checker.findViolations(lag));
    pruneCount++;
  }
}
