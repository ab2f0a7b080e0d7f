package io.listguard.server.reconciler.delete;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Comparators;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import com.google.common.math.LongMath;
import io.listguard.common.Futures;
import io.listguard.common.Scheduler;
import io.listguard.protocol.NamespacePath;
import io.listguard.protocol.wire.Delete;
import io.listguard.protocol.wire.FileEntry;
import io.listguard.server.bucket.proto.Claim;
import io.listguard.server.bucket.proto.ReleasedVersions;
import io.listguard.server.bucket.queue.ReconcilerMonitor;
import io.listguard.server.bucket.queue.WorkRecorder;
import io.listguard.server.bucket.read.StoreClock;
import io.listguard.server.bucket.rows.ClaimRows;
import io.listguard.server.bucket.rows.ReconcilerKeys;
import io.listguard.server.bucket.rows.RowFinder;
import io.listguard.server.bucket.rows.StoredRow;
import io.listguard.server.bucket.write.ClaimAttempt;
import io.listguard.server.bucket.write.ClaimSender;
import io.listguard.server.index.coordinator.Index;
import io.listguard.server.index.coordinator.Transaction;
import io.listguard.server.index.format.DirectoryIds;
import io.listguard.server.index.format.Layout;
import io.listguard.server.namespace.DeleteDeadline;
import io.listguard.server.ownership.BucketOwnership;
import java.math.RoundingMode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;

/**
 * Deletes the objects of a merged directory before the client's delete is answered.
 *
 * <p>A DELETE can destroy any write of the preceding lag bound. Before the reply, those writes are
 * earlier than the call or concurrent with it. Whatever is not done here is left to the scans.
 *
 * <p>Open readers continue from a fallback copy, for which the DELETE waits half of the remaining
 * time.
 *
 * <p>Invariant: the store rejects each of these DELETEs once the call has returned. It is signed
 * until the reply's timeout, and a client whose attempt has timed out or failed returns after that,
 * unless an {@link EarlyDeleteFence} shows that none is left.
 */
public record AdoptedObjectDeleter(
    WorkRecorder recorder,
    RowFinder rowFinder,
    BucketOwnership ownership,
    ReconcilerMonitor monitor,
    StoreClock clock,
    DeletedSubtreeScanner subtrees,
    DeletedFileCopier copier,
    ClaimSender sender) {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  /** A poll reads all claims of the directory. */
  private static final Duration MAX_POLL_INTERVAL = Duration.ofSeconds(1);

  private static final Duration INITIAL_RETRY_DELAY = Duration.ofMillis(10);

  /** A deadline is rounded down to a second. */
  private static final Duration DEADLINE_MARGIN = Duration.ofSeconds(1);

  /** A fence waits for the DELETEs in flight for this fraction of the timeout beyond it. */
  private static final int DRAIN_DIVISOR = 12;

  /** See {@link io.listguard.server.namespace.NamespaceListener#finishDeletes}. */
  public CompletableFuture<DeleteDeadline> deleteObjects(
      List<Delete> deletes, long cutoffSecond, Duration timeout) {
    Map<Long, Set<String>> keysByDirectory = new LinkedHashMap<>();
    List<String> prefixes = new ArrayList<>();
    for (Delete delete : deletes) {
      long directoryId = delete.getTarget().getParent().getDirectoryId();
      if (!DirectoryIds.isBacked(directoryId)) {
        continue;
      }
      NamespacePath path = NamespacePath.parse(delete.getTarget().getPath());

      if (delete.getExpectedKind() != Delete.Kind.DIRECTORY) {
        keysByDirectory
            .computeIfAbsent(directoryId, unused -> new LinkedHashSet<>())
            .add(path.toKey());
      }
      if (delete.getRecursive() && cutoffSecond != 0) {
        prefixes.add(path.toPrefix());
      }
    }
    if ((keysByDirectory.isEmpty() && prefixes.isEmpty())
        || !ownership.isConfirmed()
        || !ownership.isRecentlyVerified()) {
      return completedFuture(DeleteDeadline.NONE);
    }
    return timeout.isNegative()
        ? completedFuture(getAttemptDeadline(Duration.ZERO))
        : new Deletion(timeout).run(keysByDirectory, prefixes, cutoffSecond);
  }

  private DeleteDeadline getAttemptDeadline(Duration remainingTime) {
    return new DeleteDeadline(
        clock.estimateTime().latestSecond()
            + LongMath.divide(
                remainingTime.plus(DEADLINE_MARGIN).toMillis(), 1000, RoundingMode.CEILING),
        /* coversAllAttempts= */ false);
  }

  /** Completes {@code result} normally when {@code work} has ended, or after {@code timeout}. */
  private void completeWithin(
      Duration timeout, CompletableFuture<Void> work, CompletableFuture<Void> result) {
    Scheduler.Timer timer =
        recorder.scheduler().scheduleTimeout(timeout, () -> result.complete(null));
    Futures.forward(work.exceptionally(monitor::reportFailure).thenRun(timer::cancel), result);
  }

  /** The early deletes of one request. */
  private final class Deletion {
    /** Completes when no further claim may start. */
    private final CompletableFuture<Void> ended = new CompletableFuture<>();

    private final Set<EarlyDeleteFence> unfinishedSubtrees = ConcurrentHashMap.newKeySet();
    private final Duration timeout;
    private final long deadlineNanos;

    Deletion(Duration timeout) {
      this.timeout = timeout;
      deadlineNanos = recorder.scheduler().nanoTime() + timeout.toNanos();
    }

    CompletableFuture<DeleteDeadline> run(
        Map<Long, Set<String>> keysByDirectory, List<String> prefixes, long cutoffSecond) {
      CompletableFuture<Void> files =
          Futures.runAll(
              keysByDirectory.entrySet(),
              siblings -> deleteSiblings(siblings.getKey(), siblings.getValue()));
      List<CompletableFuture<List<DeletedSubtreeScanner.Subtree>>> located =
          prefixes.stream().map(prefix -> findSubtrees(prefix, cutoffSecond)).toList();
      CompletableFuture<Boolean> onlySubtreesRemain =
          files.thenCombine(
              Futures.runAll(located, found -> found), (unused, found) -> !ended.isDone());
      CompletableFuture<Void> work =
          CompletableFuture.allOf(
              onlySubtreesRemain,
              Futures.runAll(
                  located,
                  found -> found.thenCompose(all -> Futures.runAll(all, this::deleteSubtree))));
      completeWithin(timeout, work, ended);
      // After a failure, another attempt of the request may send DELETEs until its timeout.
      return ended.thenCompose(
          unused ->
              !work.isCompletedExceptionally()
                      && onlySubtreesRemain.exceptionally(failure -> false).getNow(false)
                  ? endSubtrees(List.copyOf(unfinishedSubtrees))
                  : completedFuture(getAttemptDeadline(getRemainingTime())));
    }

    private CompletableFuture<List<DeletedSubtreeScanner.Subtree>> findSubtrees(
        String prefix, long cutoffSecond) {
      return subtrees
          .findSubtrees(prefix, cutoffSecond)
          .thenApply(
              found -> {
                found.forEach(subtree -> unfinishedSubtrees.add(subtree.fence()));
                return found;
              });
    }

    private CompletableFuture<Void> deleteSubtree(DeletedSubtreeScanner.Subtree subtree) {
      return subtrees
          .scanSubtree(subtree, timeout, ended::isDone, this::deletePage)
          .thenAccept(
              complete -> {
                if (complete) {
                  unfinishedSubtrees.remove(subtree.fence());
                }
              });
    }

    private CompletableFuture<DeleteDeadline> endSubtrees(List<EarlyDeleteFence> fences) {
      if (fences.isEmpty()) {
        return completedFuture(DeleteDeadline.NONE);
      }
      Duration drainTime = timeout.dividedBy(DRAIN_DIVISOR);
      long drainEndNanos = deadlineNanos + drainTime.toNanos();
      CompletableFuture<List<Long>> seconds =
          Futures.mapAll(
              fences,
              fence ->
                  fence.endDeletes(() -> recorder.scheduler().nanoTime() - drainEndNanos >= 0));
      var reply = new CompletableFuture<Void>();
      completeWithin(
          getRemainingTime().plus(drainTime.multipliedBy(2)), seconds.thenRun(() -> {}), reply);
      return reply.thenApply(
          unused ->
              seconds.isDone() && !seconds.isCompletedExceptionally()
                  ? new DeleteDeadline(
                      Collections.max(seconds.join()), /* coversAllAttempts= */ true)
                  : getAttemptDeadline(getRemainingTime()));
    }

    private Duration getRemainingTime() {
      return Duration.ofNanos(Math.max(0, deadlineNanos - recorder.scheduler().nanoTime()));
    }

    /** Concurrent attempts of a request can abort each other's claims, so each tries again. */
    private CompletableFuture<Void> deleteSiblings(long directoryId, Set<String> keys) {
      var conflictCount = new AtomicInteger();
      return Futures.repeatWhile(
          () ->
              tryDeleteSiblings(directoryId, keys)
                  .thenCompose(
                      complete ->
                          complete || ended.isDone()
                              ? completedFuture(false)
                              : Futures.backOff(
                                      recorder.scheduler(),
                                      conflictCount.getAndIncrement(),
                                      INITIAL_RETRY_DELAY,
                                      POLL_INTERVAL)
                                  .thenApply(unused -> true)));
    }

    /** Returns false if a claim has conflicted. */
    private CompletableFuture<Boolean> tryDeleteSiblings(long directoryId, Set<String> keys) {
      Index index = recorder.index();
      return index
          .takeTimestamp()
          .thenCompose(timestamp -> index.getDirectories().isMerged(directoryId, timestamp))
          .thenCompose(
              merged ->
                  merged
                      ? findReleases(index.getLayout(directoryId), keys)
                          .thenCompose(releases -> deleteReleased(keys, releases))
                      : completedFuture(true));
    }

    private CompletableFuture<Boolean> deleteReleased(
        Set<String> keys, Map<String, StoredRow> releases) {
      Set<String> awaitedKeys = new LinkedHashSet<>(keys);
      List<ClaimAttempt> attempts = new ArrayList<>();
      releases.forEach(
          (key, row) -> {
            Map<String, Claim> claims = recorder.createDeleteClaims(row);
            Claim claim = claims.getOrDefault(key, Claim.getDefaultInstance());
            if (claims.size() == 1 && mayHaveDirectWriter(claim.getVersions())) {
              attempts.add(
                  new ClaimAttempt(key, claim, FileEntry.getDefaultInstance(), row::delete));
            } else {
              awaitedKeys.remove(key);
            }
          });
      return copyAndDelete(attempts, awaitedKeys, transaction -> {});
    }

    private CompletableFuture<Boolean> deletePage(DeletedSubtreeScanner.Page page) {
      return copyAndDelete(page.attempts(), page.keys(), page.precondition());
    }

    /**
     * Sends {@code attempts} even if their objects cannot be copied, because a later DELETE can
     * lose a write, and a missing copy only fails a read. Then waits for the other sibling {@code
     * keys}. Returns false, without that wait, unless every attempt was sent.
     */
    private CompletableFuture<Boolean> copyAndDelete(
        List<ClaimAttempt> attempts, Set<String> keys, Consumer<Transaction> precondition) {
      var copied = new CompletableFuture<Void>();
      Duration copyTimeout = getRemainingTime().dividedBy(2);
      completeWithin(copyTimeout, copier.copyObjects(attempts, copyTimeout), copied);
      Set<String> unsentKeys = new LinkedHashSet<>(keys);
      return copied
          .thenCompose(
              unused ->
                  sender.runAttempts(
                      ended.isDone() ? List.of() : Lists.transform(attempts, List::of),
                      precondition,
                      window -> Comparators.min(window, getRemainingTime().plus(DEADLINE_MARGIN))))
          .thenCompose(
              sent -> {
                if (sent.size() < attempts.size()) {
                  return completedFuture(false);
                }
                sent.forEach(attempt -> unsentKeys.remove(attempt.key()));
                return rowFinder
                    .findOwned(unsentKeys)
                    .thenCompose(
                        owned ->
                            owned.isEmpty()
                                ? completedFuture(null)
                                : awaitAcknowledgements(owned.keySet()))
                    .thenApply(unused -> true);
              });
    }

    /** An earlier attempt of the same request may still be deleting {@code keys}, on any node. */
    private CompletableFuture<Void> awaitAcknowledgements(Set<String> keys) {
      var pollCount = new AtomicInteger();
      return Futures.repeatWhile(
          () ->
              ClaimRows.findClaims(rowFinder, keys)
                  .thenCompose(
                      claims ->
                          !ended.isDone() && claims.stream().anyMatch(EarlyDeleteFence::isInFlight)
                              ? Futures.backOff(
                                      recorder.scheduler(),
                                      pollCount.getAndIncrement(),
                                      POLL_INTERVAL,
                                      MAX_POLL_INTERVAL)
                                  .thenApply(unused -> true)
                              : completedFuture(false)));
    }
  }

  /** A split that follows a delete leaves its release in the directory's first shard. */
  private CompletableFuture<Map<String, StoredRow>> findReleases(Layout layout, Set<String> keys) {
    return rowFinder
        .findRows(
            keys,
            key ->
                recorder
                    .rowKeys()
                    .locateRelease(layout.getPartition(ReconcilerKeys.getLastName(key)), key))
        .thenCompose(
            found ->
                layout.epoch() == 0 || found.size() == keys.size()
                    ? completedFuture(found)
                    : findReleases(layout.rewindTo(0), Sets.difference(keys, found.keySet()))
                        .thenApply(
                            earlier ->
                                ImmutableMap.<String, StoredRow>builder()
                                    .putAll(found)
                                    .putAll(earlier)
                                    .buildOrThrow()));
  }

  /** The root is merged in every cluster, so there only an object of a direct writer counts. */
  private static boolean mayHaveDirectWriter(ReleasedVersions versions) {
    long directoryId = versions.getBackedDirectoryId();
    return versions.getAdopted() || (directoryId != 0 && directoryId != DirectoryIds.ROOT);
  }
}
