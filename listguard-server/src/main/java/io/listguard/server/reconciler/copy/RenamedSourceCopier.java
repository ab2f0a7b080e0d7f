package io.listguard.server.reconciler.copy;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Comparators;
import com.google.common.collect.Maps;
import com.google.common.collect.Multimaps;
import io.listguard.common.ConcurrencyLimiter;
import io.listguard.common.Futures;
import io.listguard.common.Scheduler;
import io.listguard.objectstore.ListPages;
import io.listguard.objectstore.ListRequest;
import io.listguard.objectstore.ObjectMetadata;
import io.listguard.protocol.DirectoryMarkers;
import io.listguard.protocol.NamespacePath;
import io.listguard.protocol.RequestException;
import io.listguard.protocol.wire.Entry;
import io.listguard.protocol.wire.ErrorCode;
import io.listguard.protocol.wire.Rename;
import io.listguard.server.bucket.queue.ReconcilerMonitor;
import io.listguard.server.bucket.queue.WorkRecorder;
import io.listguard.server.bucket.read.ListedKeyBuffer;
import io.listguard.server.bucket.rows.DirectoryView;
import io.listguard.server.bucket.rows.DirectoryViewReader;
import io.listguard.server.bucket.rows.StagingKeys;
import io.listguard.server.index.format.DirectoryIds;
import io.listguard.server.index.proto.Slot;
import io.listguard.server.namespace.IndexedDirectory;
import io.listguard.server.namespace.NamespaceService;
import io.listguard.server.namespace.StoreView;
import io.listguard.server.ownership.BucketOwnership;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Makes the fallback copies of renamed files before the rename is answered. The copy to the new key
 * comes a lag bound later, and a direct writer may have reused the old key by then.
 *
 * <p>It covers the files and directories that came from the store, and the files in those
 * directories. What remains at the timeout is copied after the reply, and so is everything in an
 * outage of the store. Failed reads and copies are repeated.
 */
public record RenamedSourceCopier(
    WorkRecorder recorder,
    NamespaceService namespace,
    DirectoryViewReader views,
    BucketOwnership ownership,
    ReconcilerMonitor monitor,
    FallbackCopier copier) {
  private static final int MAX_CONCURRENT_SUBDIRECTORIES = 16;

  /** By then, a store that has recovered has answered the first copy's reading of its clock. */
  private static final Duration OUTAGE_CHECK_DELAY = Duration.ofMillis(500);

  /** See {@link io.listguard.server.namespace.NamespaceListener#finishRenames}. */
  public CompletableFuture<Long> copySources(List<Rename> renames, Duration timeout) {
    List<Rename> sharedRenames = selectSharedDirectoryRenames(renames);
    if (sharedRenames.isEmpty() || !ownership.isConfirmed() || !ownership.isRecentlyVerified()) {
      return completedFuture(0L);
    }
    Duration replyTimeout = Comparators.max(Duration.ZERO, timeout);
    var walk = new SourceWalk(replyTimeout.dividedBy(2));
    var reply = new CompletableFuture<Void>();
    Scheduler.Timer timer =
        recorder.scheduler().scheduleTimeout(replyTimeout, () -> reply.complete(null));
    Scheduler.Timer outageTimer =
        recorder
            .scheduler()
            .scheduleTimeout(
                OUTAGE_CHECK_DELAY,
                () -> {
                  if (walk.latestCutoffSecond.get() != 0 && copier.clock().isFailing()) {
                    reply.complete(null);
                  }
                });
    Futures.forward(
        Futures.runAll(
                Multimaps.index(
                        sharedRenames,
                        rename -> rename.getDestination().getParent().getDirectoryId())
                    .asMap()
                    .entrySet(),
                siblings ->
                    walk.repeatAfterFailure(
                        () -> walk.visitDestinations(siblings.getKey(), siblings.getValue())))
            .thenCompose(unused -> Futures.runAll(walk.lastRounds, lastRound -> lastRound))
            .thenRun(timer::cancel)
            .thenRun(outageTimer::cancel),
        reply);
    return reply.thenApply(unused -> walk.latestCutoffSecond.get());
  }

  /** A batch can rename an entry again from a directory that has no direct writers. */
  private List<Rename> selectSharedDirectoryRenames(List<Rename> renames) {
    List<Rename> sharedRenames = new ArrayList<>();
    Set<String> destinations = new HashSet<>();
    for (Rename rename : renames) {
      if (DirectoryIds.isBacked(rename.getSource().getParent().getDirectoryId())
          || destinations.contains(rename.getSource().getPath())) {
        sharedRenames.add(rename);
        destinations.add(rename.getDestination().getPath());
      }
    }
    return sharedRenames;
  }

  /** Finds the objects that one request has renamed. */
  private final class SourceWalk {
    final AtomicLong latestCutoffSecond = new AtomicLong();

    /** A page does not wait for the repeated copies of its predecessor. */
    final Queue<CompletableFuture<Void>> lastRounds = new ConcurrentLinkedQueue<>();

    private final Duration takeoverDelay;

    /** Outlasts a cached 404, and the store outages through which a node serves. */
    private final Duration retryDuration =
        recorder.config().getVisibilityDelay().plus(recorder.config().ownershipGrace());

    /** When the copies so far end at {@code reconciler.max-directory-rate}. */
    private long nextStartNanos = recorder.scheduler().nanoTime();

    SourceWalk(Duration takeoverDelay) {
      this.takeoverDelay = takeoverDelay;
    }

    /** Runs {@code visit} until it succeeds or {@code retryDuration} has passed. Never fails. */
    CompletableFuture<Void> repeatAfterFailure(Supplier<CompletableFuture<Void>> visit) {
      long deadlineNanos = recorder.scheduler().nanoTime() + retryDuration.toNanos();
      var failureCount = new AtomicInteger();
      return Futures.repeatWhile(
          () ->
              Futures.call(visit)
                  .thenApply(unused -> false)
                  .exceptionallyCompose(
                      failure -> {
                        monitor.reportFailure(failure);
                        return copier
                            .backOff(failureCount.getAndIncrement())
                            .thenApply(
                                unused -> recorder.scheduler().nanoTime() - deadlineNanos < 0);
                      }));
    }

    private CompletableFuture<Void> copyPaced(List<FallbackCopier.Source> sources) {
      return sources.isEmpty()
          ? completedFuture(null)
          : recorder
              .scheduler()
              .sleep(reserveRate(sources.size()))
              .thenCompose(
                  unused -> {
                    FallbackCopier.Progress progress =
                        copier.copyObjects(sources, takeoverDelay, retryDuration);
                    lastRounds.add(progress.lastRound());
                    return progress.firstRound();
                  });
    }

    /** Returns the delay until {@code objectCount} more copies may start. */
    private synchronized Duration reserveRate(int objectCount) {
      long nowNanos = recorder.scheduler().nanoTime();
      Duration delay = Duration.ofNanos(Math.max(0, nextStartNanos - nowNanos));
      Duration interval =
          Duration.ofSeconds(objectCount).dividedBy(recorder.config().maxDirectoryRate());
      nextStartNanos = nowNanos + delay.plus(interval).toNanos();
      return delay;
    }

    CompletableFuture<Void> visitDestinations(long directoryId, Collection<Rename> renames) {
      List<String> names =
          renames.stream()
              .map(
                  rename ->
                      NamespacePath.parseInternal(rename.getDestination().getPath()).getName())
              .toList();
      return views
          .readDirectory(directoryId, names)
          .thenComposeAsync(
              view ->
                  view.map(
                          live ->
                              CompletableFuture.allOf(
                                  visitSlots(live, /* listedPrefix= */ null),
                                  visitRemovedEntries(live)))
                      .orElse(completedFuture(null)),
              recorder.scheduler());
    }

    /**
     * Visits what each tombstone of {@code view} has replaced. Another call may have renamed it on
     * since this one's commit, and makes no copy if that directory has no direct writers.
     */
    private CompletableFuture<Void> visitRemovedEntries(DirectoryView view) {
      return Futures.runAll(
          Multimaps.index(
                  Maps.filterValues(view.slots(), Slot::hasTombstone).keySet(),
                  name -> view.getSlot(name).getVersion())
              .asMap()
              .entrySet(),
          removed ->
              Futures.recover(
                      views.readSlots(view.directory(), removed.getValue(), removed.getKey() - 1),
                      RequestException.class,
                      failure -> {
                        if (failure.getCode() != ErrorCode.SNAPSHOT_EXPIRED) {
                          throw failure;
                        }
                        return completedFuture(Optional.<DirectoryView>empty());
                      })
                  .thenComposeAsync(
                      earlier ->
                          earlier
                              .map(found -> visitSlots(found, /* listedPrefix= */ null))
                              .orElse(completedFuture(null)),
                      recorder.scheduler()));
    }

    /** {@code listedPrefix} is a prefix whose objects an ancestor's listing has covered. */
    private CompletableFuture<Void> visitSlots(DirectoryView view, @Nullable String listedPrefix) {
      List<FallbackCopier.Source> sources = new ArrayList<>();
      List<Long> subdirectoryIds = new ArrayList<>();
      view.slots()
          .forEach(
              (name, slot) -> {
                Entry entry = slot.getEntry();
                if (DirectoryView.needsCopy(entry, view.prefix() + name) && isExposed(entry)) {
                  long second = view.directory().getRenameSecond(entry);
                  latestCutoffSecond.accumulateAndGet(second, Math::max);
                  sources.add(new FallbackCopier.Source(entry, second));
                } else if (entry.hasFile()
                    && isExposed(entry)
                    && view.directory().getRenameSecond(entry) != 0) {
                  // It needs no copy at its key, but its return covers the writes up to that date.
                  latestCutoffSecond.accumulateAndGet(
                      view.directory().getRenameDates().findLastRename(entry), Math::max);
                } else if (DirectoryIds.isBacked(entry.getDirectory().getDirectoryId())) {
                  subdirectoryIds.add(entry.getDirectory().getDirectoryId());
                }
              });
      var limiter = new ConcurrencyLimiter(recorder.scheduler(), MAX_CONCURRENT_SUBDIRECTORIES);
      return CompletableFuture.allOf(
          copyPaced(sources),
          Futures.runAll(
              subdirectoryIds,
              id -> limiter.run(() -> repeatAfterFailure(() -> visitDirectory(id, listedPrefix)))));
    }

    /** The root is merged in every cluster, so there only an object of a direct writer counts. */
    private boolean isExposed(Entry file) {
      String key = file.getFile().getObjectKey();
      return StagingKeys.isNaturalKey(key)
          && (file.getFile().getCopyEpochSecond() == 0 || key.contains("/"));
    }

    private CompletableFuture<Void> visitDirectory(long id, @Nullable String listedPrefix) {
      return views
          .readDirectory(id, List.of())
          .thenCompose(
              found -> {
                if (found.isEmpty()) {
                  return completedFuture(null);
                }
                DirectoryView view = found.get();
                String prefix = view.directory().getBackingPrefix();
                boolean needsListing =
                    view.merged()
                        && !prefix.equals(view.prefix())
                        && (listedPrefix == null || !prefix.startsWith(listedPrefix));
                return (needsListing
                        ? visitObjects(view.directory())
                        : CompletableFuture.<Void>completedFuture(null))
                    .thenCompose(
                        unused ->
                            views.scanSlots(
                                id,
                                /* tombstones= */ false,
                                page ->
                                    visitSlots(
                                            view.withSlots(page),
                                            needsListing ? prefix : listedPrefix)
                                        .thenApply(visited -> true)))
                    .thenRun(() -> {});
              });
    }

    /** The objects get no entries yet, because the store may still show some that were deleted. */
    private CompletableFuture<Void> visitObjects(IndexedDirectory directory) {
      return ListPages.visit(
          namespace.getStoreView().forDirectory(directory)::listPage,
          ListRequest.ofPrefix(directory.getBackingPrefix()),
          page ->
              copyPaced(
                      page.objects().stream()
                          .filter(object -> isFileKey(object.key()))
                          .map(
                              object ->
                                  new FallbackCopier.Source(
                                      StoreView.toFile(object, ObjectMetadata.EMPTY),
                                      Math.max(
                                          directory.getCutoffSecond(),
                                          directory.getDepartureSecond())))
                          .toList())
                  .thenApply(unused -> true));
    }
  }

  private static boolean isFileKey(String key) {
    return ListedKeyBuffer.isPath(key)
        && !key.endsWith("/")
        && !key.endsWith(DirectoryMarkers.LEGACY_SUFFIX);
  }
}
