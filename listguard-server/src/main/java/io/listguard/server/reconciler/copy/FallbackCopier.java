package io.listguard.server.reconciler.copy;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import io.listguard.common.Futures;
import io.listguard.common.Scheduler;
import io.listguard.objectstore.ObjectMetadata;
import io.listguard.objectstore.ObjectStoreException;
import io.listguard.objectstore.ObjectSummary;
import io.listguard.protocol.wire.Entry;
import io.listguard.server.bucket.ReconcilerConfig;
import io.listguard.server.bucket.proto.FallbackCopy;
import io.listguard.server.bucket.queue.ReconcilerMonitor;
import io.listguard.server.bucket.read.StoreClock;
import io.listguard.server.bucket.read.StoreProbe;
import io.listguard.server.bucket.rows.FallbackCopies;
import io.listguard.server.bucket.write.ClaimAttempt;
import io.listguard.server.bucket.write.ClaimSender;
import io.listguard.server.namespace.StoreView;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Copies objects to staging keys, before a direct writer or an early DELETE can destroy them. */
public record FallbackCopier(
    Scheduler scheduler,
    ReconcilerConfig config,
    FallbackCopies fallbacks,
    StoreProbe probe,
    StoreClock clock,
    ReconcilerMonitor monitor,
    ClaimSender sender) {
  private static final Duration INITIAL_RETRY_DELAY = Duration.ofMillis(200);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);
  private static final int MAX_WINDOW_DOUBLINGS = 3;

  /** A file at a natural key, and the {@code FallbackCopy.cutoff_epoch_second} of its copy. */
  public record Source(Entry file, long cutoffSecond) {
    private String getKey() {
      return file.getFile().getObjectKey();
    }

    /** LIST and HEAD may round one date differently. */
    private boolean isPreservedBy(FallbackCopy copy) {
      return copy.getSourceEtag().equals(StoreView.getObjectEtag(file.getFile()))
          && copy.getSourceEpochSecond() + 1 >= StoreView.getObjectSecond(file)
          && copy.getCutoffEpochSecond() >= cutoffSecond;
    }
  }

  /**
   * The copies of some sources. Neither future fails.
   *
   * @param firstRound completes when the first request for each source has ended
   * @param lastRound completes when each source has a copy, or no attempt is left for it
   */
  public record Progress(CompletableFuture<Void> firstRound, CompletableFuture<Void> lastRound) {}

  /**
   * Copies each of {@code sources} that has no copy, and repeats the copies that may still succeed.
   *
   * @param takeoverDelay how long to wait for a pending copy of another attempt, whose node may
   *     have failed
   * @param retryDuration no round starts after it
   */
  public Progress copyObjects(
      List<Source> sources, Duration takeoverDelay, Duration retryDuration) {
    var rounds = new CopyRounds(sources, takeoverDelay, retryDuration);
    return new Progress(rounds.firstRound, Futures.repeatWhile(rounds::runRound));
  }

  /** Waits before the attempt that follows {@code failureCount} earlier retries. */
  CompletableFuture<Void> backOff(int failureCount) {
    return Futures.backOff(scheduler, failureCount, INITIAL_RETRY_DELAY, config.getScanInterval());
  }

  /** The attempts of one call of {@link #copyObjects}. Its rounds do not overlap. */
  private final class CopyRounds {
    final CompletableFuture<Void> firstRound = new CompletableFuture<>();
    private final long startNanos = scheduler.nanoTime();
    private final Duration takeoverDelay;
    private final Duration retryDuration;
    private List<Source> remaining;
    private int failureCount;
    private int expiryCount;

    CopyRounds(List<Source> sources, Duration takeoverDelay, Duration retryDuration) {
      this.remaining = List.copyOf(sources);
      this.takeoverDelay = takeoverDelay;
      this.retryDuration = retryDuration;
    }

    private boolean hasElapsed(Duration duration) {
      return scheduler.nanoTime() - startNanos >= duration.toNanos();
    }

    /** Returns whether another round follows. */
    CompletableFuture<Boolean> runRound() {
      return Futures.call(this::removePreserved)
          .thenCompose(this::copyUnclaimed)
          .exceptionally(
              failure -> {
                monitor.reportFailure(failure);
                return true;
              })
          .thenComposeAsync(
              attempted -> {
                firstRound.complete(null);
                if (remaining.isEmpty()) {
                  return completedFuture(false);
                }
                return (attempted ? backOff(failureCount++) : scheduler.sleep(POLL_INTERVAL))
                    .thenApply(unused -> !hasElapsed(retryDuration));
              },
              scheduler);
    }

    /** Returns the rows of the keys of {@code remaining}. */
    private CompletableFuture<ListMultimap<String, FallbackCopy>> removePreserved() {
      return fallbacks
          .findRows(Lists.transform(remaining, Source::getKey))
          .thenApply(
              rows -> {
                remaining =
                    remaining.stream()
                        .filter(
                            source ->
                                rows.get(source.getKey()).stream()
                                    .filter(source::isPreservedBy)
                                    .allMatch(FallbackCopies::isPending))
                        .toList();
                return rows;
              });
    }

    /** Returns false if other attempts have claimed every copy. */
    private CompletableFuture<Boolean> copyUnclaimed(ListMultimap<String, FallbackCopy> rows) {
      Map<Source, String> stagingKeys = new HashMap<>();
      List<List<ClaimAttempt>> attempts = new ArrayList<>();
      for (Source source : remaining) {
        if (hasElapsed(takeoverDelay)
            || rows.get(source.getKey()).stream().noneMatch(source::isPreservedBy)) {
          ClaimAttempt attempt = sender.createFallback(source.file(), source.cutoffSecond());
          stagingKeys.put(source, attempt.key());
          attempts.add(List.of(attempt));
        }
      }
      if (attempts.isEmpty()) {
        return completedFuture(false);
      }
      long windowFactor = 1L << Math.min(expiryCount, MAX_WINDOW_DOUBLINGS);
      return sender
          .runAttempts(attempts, transaction -> {}, window -> window.multipliedBy(windowFactor))
          .thenCompose(
              results -> {
                Map<String, Throwable> failures = collectFailures(results);
                return Futures.mapAll(
                    remaining,
                    source -> findNextSource(source, failures.get(stagingKeys.get(source))));
              })
          .thenCompose(
              next -> {
                remaining = next.stream().flatMap(Optional::stream).toList();
                // An acknowledged copy counts only once its row is committed.
                return removePreserved();
              })
          .thenApply(unused -> true);
    }

    private Map<String, Throwable> collectFailures(List<ClaimAttempt> results) {
      Map<String, Throwable> failures = new HashMap<>();
      for (ClaimAttempt result : results) {
        if (result.failure() != null) {
          failures.put(result.key(), result.failure());
        }
      }
      if (failures.values().stream()
          .anyMatch(
              failure ->
                  ObjectStoreException.hasKind(failure, ObjectStoreException.Kind.EXPIRED))) {
        expiryCount++;
      }
      return failures;
    }
  }

  /** Returns what is left to copy after a request for {@code source} has ended. */
  private CompletableFuture<Optional<Source>> findNextSource(
      Source source, @Nullable Throwable failure) {
    Optional<Source> same = Optional.of(source);
    if (!(failure instanceof ObjectStoreException refusal)
        || refusal.isTransient()
        || refusal.getKind() == ObjectStoreException.Kind.EXPIRED) {
      return completedFuture(same);
    }
    return switch (refusal.getKind()) {
      // A 404 from before the write can be cached for a lag bound.
      case NOT_FOUND ->
          completedFuture(
              same.filter(unused -> !clock.isSettled(StoreView.getObjectSecond(source.file()))));
      case PRECONDITION_FAILED ->
          probe
              .findObject(source.getKey())
              .thenApply(
                  listed ->
                      listed.filter(
                          object ->
                              object.lastModified().getEpochSecond() <= source.cutoffSecond()))
              .thenApply(covered -> covered.flatMap(object -> followOverwrite(source, object)));
      default -> completedFuture(Optional.empty());
    };
  }

  /**
   * The copy has read another version than that of {@code source}. Either {@code listed} has
   * replaced it before the rename, or one of the two answers is stale.
   */
  private Optional<Source> followOverwrite(Source source, ObjectSummary listed) {
    long listedSecond = listed.lastModified().getEpochSecond();
    long sourceSecond = StoreView.getObjectSecond(source.file());
    if (!listed.etag().equals(StoreView.getObjectEtag(source.file().getFile()))
        && (listedSecond > sourceSecond
            || (listedSecond == sourceSecond && clock.isSettled(sourceSecond)))) {
      return Optional.of(
          new Source(StoreView.toFile(listed, ObjectMetadata.EMPTY), source.cutoffSecond()));
    }
    return Optional.of(source).filter(unused -> !clock.isSettled(source.cutoffSecond()));
  }
}
