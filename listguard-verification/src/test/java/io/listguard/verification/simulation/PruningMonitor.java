package io.listguard.verification.simulation;

import com.google.common.collect.Lists;
import io.listguard.common.SimulatedScheduler;
import io.listguard.protocol.wire.DirectoryEntry;
import io.listguard.s3api.S3Operation;
import io.listguard.server.index.format.DirectoryIds;
import io.listguard.server.index.format.Rows;
import io.listguard.server.index.format.Table;
import io.listguard.server.index.proto.ShardHeader;
import io.listguard.server.index.proto.Slot;
import io.listguard.server.storage.RowBatch;
import io.listguard.server.testing.MemoryRows;
import io.listguard.server.testing.SimulatedGroup;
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
 * tombstone hides do not depend on concurrent renames.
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
      group.addCommitListener(
          batch -> inspectBatch(group.getCommittedRows(), batch.getLogicalBatch()));
    }
  }

  List<Violation> getViolations() {
    return violations;
  }

  int getPruneCount() {
    return pruneCount;
  }

  private void inspectBatch(MemoryRows before, RowBatch batch) {
    for (RowBatch.Write write : batch.getWrites()) {
      if (write instanceof RowBatch.Put put && Table.ENTRY.contains(put.key())) {
        DirectoryEntry directory = Rows.parse(Slot.parser(), put.value()).getEntry().getDirectory();
        backingPrefixes.put(directory.getDirectoryId(), directory.getBackingPrefix());
      } else if (write instanceof RowBatch.Delete delete
          && Table.OWNED_OBJECT.contains(delete.key())) {
        checkSettled(Rows.getText(delete.key(), 0).replace("\0", ""));
      } else if (write instanceof RowBatch.Delete delete
          && Table.TOMBSTONE.contains(delete.key())) {
        long directoryId = Rows.getNumber(delete.key(), 0);
        String name = Rows.getText(delete.key(), 1);
        var written = new MemoryRows();
        written.apply(batch);
        if (DirectoryIds.isBacked(directoryId)
            && isCheckedPrune(before, written, directoryId, name)) {
          String key = backingPrefixes.get(directoryId) + name;
          checkPrune(key);
          if (readHeader(written, directoryId).getImportTimestamp() == 0) {
            checkHeadRequest(key);
          }
        }
      }
    }
  }

  /** A tombstone's row is also deleted when an entry replaces it, and when a split moves it. */
  private static boolean isCheckedPrune(
      MemoryRows before, MemoryRows written, long directoryId, String name) {
    ShardHeader header = readHeader(written, directoryId);
    return Stream.of(Table.ENTRY, Table.TOMBSTONE)
            .allMatch(
                table -> written.get(table.newKey().add(directoryId).add(name).build()) == null)
        && header.getSplitTimestamp() == readHeader(before, directoryId).getSplitTimestamp()
        && (directoryId == DirectoryIds.ROOT || header.getImportTimestamp() == 0);
  }

  private static ShardHeader readHeader(MemoryRows rows, long directoryId) {
    return Rows.parse(
        ShardHeader.parser(), rows.get(Table.SHARD_HEADER.newKey().add(directoryId).build()));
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
    long settledMillis = world.currentTimeMillis() - lag.toMillis();
    Lists.reverse(requests).stream()
        .takeWhile(request -> request.timeMillis() > settledMillis)
        .filter(request -> request.operation().isMutation() && request.key().equals(key))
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
