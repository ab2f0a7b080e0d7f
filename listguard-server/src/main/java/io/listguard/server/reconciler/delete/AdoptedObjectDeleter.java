package io.listguard.server.reconciler.delete;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.listguard.common.Futures;
import io.listguard.common.Scheduler;
import io.listguard.protocol.NamespacePath;
import io.listguard.protocol.wire.Delete;
import io.listguard.protocol.wire.FileEntry;
import io.listguard.server.bucket.proto.Claim;
import io.listguard.server.bucket.queue.ReconcilerMonitor;
import io.listguard.server.bucket.queue.WorkRecorder;
import io.listguard.server.bucket.rows.ClaimRows;
import io.listguard.server.bucket.rows.ReconcilerKeys;
import io.listguard.server.bucket.rows.RowAddress;
import io.listguard.server.bucket.rows.RowFinder;
import io.listguard.server.bucket.rows.StoredRow;
import io.listguard.server.bucket.write.ClaimAttempt;
import io.listguard.server.bucket.write.ClaimSender;
import io.listguard.server.index.coordinator.Index;
import io.listguard.server.index.format.DirectoryIds;
import io.listguard.server.ownership.BucketOwnership;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Deletes another producer's object in a merged directory before the client's delete is answered.
 *
 * <p>A DELETE can destroy any write of the preceding lag bound. Before the reply, those writes are
 * earlier than the call or concurrent with it. Whatever is not done here is left to the scans.
 */
public record AdoptedObjectDeleter(
    WorkRecorder recorder,
    RowFinder rowFinder,
    BucketOwnership ownership,
    ReconcilerMonitor monitor,
    ClaimSender sender) {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  /** See {@link io.listguard.server.namespace.NamespaceListener#finishDeletes}. */
  public CompletableFuture<Void> deleteObjects(List<Delete> deletes, Duration timeout) {
    Map<Long, Set<String>> keysByDirectory = new LinkedHashMap<>();
    for (Delete delete : deletes) {
      long directoryId = delete.getTarget().getParent().getDirectoryId();
      if (DirectoryIds.isBacked(directoryId) && delete.getExpectedKind() != Delete.Kind.DIRECTORY) {
        NamespacePath path = NamespacePath.parse(delete.getTarget().getPath());
        if (recorder.config().exclusivePaths().stream().noneMatch(path::startsWith)) {
          keysByDirectory
              .computeIfAbsent(directoryId, unused -> new LinkedHashSet<>())
              .add(path.toKey());
        }
      }
    }
    if (keysByDirectory.isEmpty()
        || timeout.isNegative()
        || !ownership.isConfirmed()
        || !ownership.isRecentlyVerified()) {
      return completedFuture(null);
    }
    var reply = new CompletableFuture<Void>();
    Scheduler.Timer timer =
        recorder.scheduler().scheduleTimeout(timeout, () -> reply.complete(null));
    Futures.forward(
        Futures.runAll(
                keysByDirectory.entrySet(),
                siblings -> deleteSiblings(siblings.getKey(), siblings.getValue(), reply))
            .exceptionally(monitor::reportFailure)
            .thenRun(timer::cancel),
        reply);
    return reply;
  }

  private CompletableFuture<Void> deleteSiblings(
      long directoryId, Set<String> keys, CompletableFuture<Void> reply) {
    Index index = recorder.index();
    Function<String, RowAddress> locateRelease =
        key ->
            recorder
                .rowKeys()
                .locateRelease(
                    index.getLayout(directoryId).getPartition(ReconcilerKeys.getLastName(key)),
                    key);
    return index
        .takeTimestamp()
        .thenCompose(timestamp -> index.getDirectories().isMerged(directoryId, timestamp))
        .thenCompose(
            merged ->
                merged
                    ? rowFinder
                        .findRows(keys, locateRelease)
                        .thenCompose(releases -> deleteReleased(keys, releases, reply))
                    : completedFuture(null));
  }

  private CompletableFuture<Void> deleteReleased(
      Set<String> keys, Map<String, StoredRow> releases, CompletableFuture<Void> reply) {
    if (reply.isDone()) {
      return completedFuture(null);
    }
    Set<String> unsentKeys = new LinkedHashSet<>(keys);
    List<List<ClaimAttempt>> attempts = new ArrayList<>();
    releases.forEach(
        (key, row) -> {
          Map<String, Claim> claims = recorder.createDeleteClaims(row);
          Claim claim = claims.getOrDefault(key, Claim.getDefaultInstance());
          if (claims.size() == 1 && claim.getVersions().getAdopted()) {
            attempts.add(
                List.of(new ClaimAttempt(key, claim, FileEntry.getDefaultInstance(), row::delete)));
          } else {
            unsentKeys.remove(key);
          }
        });
    return sender
        .runAttempts(attempts)
        .thenCompose(
            sent -> {
              sent.forEach(attempt -> unsentKeys.remove(attempt.key()));
              return rowFinder.findOwned(unsentKeys);
            })
        .thenCompose(
            owned ->
                owned.isEmpty()
                    ? completedFuture(null)
                    : awaitAcknowledgements(owned.keySet(), reply));
  }

  /** An earlier attempt of the same request may still be deleting {@code keys}, on any node. */
  private CompletableFuture<Void> awaitAcknowledgements(
      Set<String> keys, CompletableFuture<Void> reply) {
    return Futures.repeatWhile(
        () ->
            ClaimRows.findClaims(rowFinder, keys)
                .thenCompose(
                    claims ->
                        !reply.isDone()
                                && claims.stream().anyMatch(AdoptedObjectDeleter::isInFlight)
                            ? recorder.scheduler().sleep(POLL_INTERVAL).thenApply(unused -> true)
                            : completedFuture(false)));
  }

  private static boolean isInFlight(Claim claim) {
    return claim.getVersions().getAdopted()
        && claim.getAttemptCount() == 1
        && !claim.getAcknowledged();
  }
}
