package io.listguard.server.bucket.read;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.Multimap;
import com.google.common.collect.Sets;
import io.listguard.common.ConcurrencyLimiter;
import io.listguard.common.Futures;
import io.listguard.common.Scheduler;
import io.listguard.objectstore.ListPage;
import io.listguard.objectstore.ListPages;
import io.listguard.objectstore.ListRequest;
import io.listguard.objectstore.ObjectStore;
import io.listguard.objectstore.ObjectSummary;
import io.listguard.protocol.NamespacePath;
import io.listguard.server.bucket.proto.FallbackCopy;
import io.listguard.server.bucket.proto.RetainedTombstone;
import io.listguard.server.bucket.queue.ReconcilerMonitor;
import io.listguard.server.bucket.rows.FallbackCopies;
import io.listguard.server.bucket.rows.ReconcilerKeys;
import io.listguard.server.bucket.rows.RetainedTombstones;
import io.listguard.server.index.coordinator.Index;
import io.listguard.server.index.format.Rows;
import io.listguard.server.namespace.ModeCache;
import io.listguard.server.namespace.ModeTable;
import io.listguard.server.namespace.StoreRecords;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Removes from the store's answers what retained tombstones hide, and what was written after a
 * directory's cutoff. A common prefix has no date, so a doubtful one is listed until an object in
 * it passes the filter. An object from after the cutoff gives way to the version that it replaced,
 * if that has a fallback copy. {@link #withModes} also removes the direct writes that followed the
 * cutoff of an exclusive path.
 */
public final class StoreFilter {
  /** Hides no object, and still makes every common prefix doubtful. */
  public static final long LATEST_CUTOFF = Long.MAX_VALUE;

  private static final String RESERVED_PREFIX = NamespacePath.RESERVED_NAME + "/";
  private static final long NO_DIRECTORY = -1;
  private static final int FIRST_PROBE_KEY_COUNT = 8;
  private static final int MAX_CONCURRENT_PROBES = 128;
  private static final int MAX_CACHED_PREFIXES = 100_000;

  private record Subtree(String prefix, long cutoffSecond, long modeCutoffSecond) {}

  /** The retained tombstones that can affect one page. */
  private record Tombstones(
      Multimap<String, RetainedTombstone> objects, Multimap<String, RetainedTombstone> prefixes) {
    /**
     * A row that a directory's removal wrote would also hide its objects from a listing at an
     * earlier snapshot. So it counts only for an import, and once a prefix at or above it has been
     * pruned since, which no such listing outlasts. Until then a slot hides the prefix.
     */
    List<RetainedTombstone> findAbove(String key, long cutoffSecond) {
      if (prefixes.isEmpty()) {
        return List.of();
      }
      List<RetainedTombstone> found = new ArrayList<>();
      long prunedTimestamp = cutoffSecond == LATEST_CUTOFF ? Long.MAX_VALUE : 0;
      for (String prefix : ReconcilerKeys.getDirectoryPrefixes(key)) {
        for (RetainedTombstone tombstone : prefixes.get(prefix)) {
          if (!tombstone.getOnlyAtPath()) {
            prunedTimestamp = Math.max(prunedTimestamp, tombstone.getCreatedTimestamp());
            found.add(tombstone);
          } else if (tombstone.getCreatedTimestamp() < prunedTimestamp) {
            found.add(tombstone);
          }
        }
      }
      return found;
    }
  }

  private final ObjectStore store;
  private final Index index;
  private final RetainedTombstones retained;
  private final ReconcilerMonitor monitor;
  private final ListedKeyBuffer listedKeyBuffer;
  private final ConcurrencyLimiter probeLimiter;

  /**
   * ListGuard deletes nothing under a displaced prefix before the index has taken over from the
   * store. Any other prefix gets a retained tombstone when its directory is removed.
   */
  private final Cache<Subtree, Boolean> occupiedSubtrees;

  private final ModeCache modes;
  private final long snapshotTimestamp;
  private final boolean appliesModes;
  private final long presentDirectoryId;

  public StoreFilter(
      Scheduler scheduler,
      ObjectStore store,
      RetainedTombstones retained,
      ReconcilerMonitor monitor,
      ListedKeyBuffer listedKeyBuffer,
      ModeCache modes) {
    this.store = store;
    this.modes = modes;
    this.index = retained.index();
    this.retained = retained;
    this.monitor = monitor;
    this.listedKeyBuffer = listedKeyBuffer;
    probeLimiter = new ConcurrencyLimiter(scheduler, MAX_CONCURRENT_PROBES);
    occupiedSubtrees =
        Caffeine.newBuilder().maximumSize(MAX_CACHED_PREFIXES).executor(Runnable::run).build();
    snapshotTimestamp = StoreRecords.NO_SNAPSHOT;
    appliesModes = false;
    presentDirectoryId = NO_DIRECTORY;
  }

  private StoreFilter(
      StoreFilter origin, long snapshotTimestamp, boolean appliesModes, long presentDirectoryId) {
    this.presentDirectoryId = presentDirectoryId;
    modes = origin.modes;
    this.appliesModes = appliesModes;
    store = origin.store;
    index = origin.index;
    retained = origin.retained;
    monitor = origin.monitor;
    listedKeyBuffer = origin.listedKeyBuffer;
    probeLimiter = origin.probeLimiter;
    occupiedSubtrees = origin.occupiedSubtrees;
    this.snapshotTimestamp = snapshotTimestamp;
  }

  /**
   * Returns a filter that ignores what was added to objects' tombstones after {@code timestamp}.
   */
  public StoreFilter withSnapshot(long timestamp) {
    return new StoreFilter(this, timestamp, appliesModes, presentDirectoryId);
  }

  /** Returns a filter that ignores the removal of a directory that the snapshot still has. */
  public StoreFilter withPresentDirectory(long directoryId) {
    return new StoreFilter(this, snapshotTimestamp, appliesModes, directoryId);
  }

  /** Returns a filter that also hides the direct writes under exclusive paths. */
  public StoreFilter withModes() {
    return new StoreFilter(this, snapshotTimestamp, /* appliesModes= */ true, presentDirectoryId);
  }

  /** See {@link StoreRecords#filterPage}. */
  public CompletableFuture<ListPage> filterPage(ListPage page, long cutoffSecond, long since) {
    if (page.getKeyCount() == 0) {
      return completedFuture(page);
    }
    return (appliesModes ? modes.readTable() : completedFuture(ModeTable.EMPTY))
        .thenCompose(
            table ->
                removeExclusiveWrites(page, table, cutoffSecond)
                    .thenCompose(remaining -> filterPage(remaining, table, cutoffSecond, since)));
  }

  /** Returns {@code objects} without the direct writes that an exclusive path hides. */
  public CompletableFuture<List<ObjectSummary>> removeExclusiveWrites(List<ObjectSummary> objects) {
    if (objects.isEmpty()) {
      return completedFuture(objects);
    }
    var page = new ListPage(objects, List.of(), null);
    return modes
        .readTable()
        .thenCompose(table -> removeExclusiveWrites(page, table, StoreRecords.NO_CUTOFF))
        .thenApply(ListPage::objects);
  }

  /**
   * Removes the objects that follow the cutoff of their exclusive path. Those of ListGuard pass as
   * in a shared directory, so the search under a client's directory ends at its first file.
   */
  private CompletableFuture<ListPage> removeExclusiveWrites(
      ListPage page, ModeTable table, long cutoffSecond) {
    Set<String> lateKeys =
        table.isEmpty()
            ? Set.of()
            : page.objects().stream()
                .filter(object -> precedesCutoff(object, cutoffSecond))
                .filter(object -> !precedesCutoff(object, table.getCutoffSecond(object.key())))
                .map(ObjectSummary::key)
                .collect(Collectors.toCollection(LinkedHashSet::new));
    if (lateKeys.isEmpty()) {
      return completedFuture(page);
    }
    return retained
        .rows()
        .findOwned(lateKeys)
        .thenApply(
            owned -> {
              Set<String> hiddenKeys = Sets.difference(lateKeys, owned.keySet());
              hiddenKeys.forEach(listedKeyBuffer::addHiddenKeyCandidate);
              return new ListPage(
                  page.objects().stream()
                      .filter(object -> !hiddenKeys.contains(object.key()))
                      .toList(),
                  page.commonPrefixes(),
                  page.nextContinuationToken());
            });
  }

  private CompletableFuture<ListPage> filterPage(
      ListPage page, ModeTable table, long cutoffSecond, long since) {
    return new FallbackCopies(retained.rows())
        .findCopies(
            page.objects().stream()
                .filter(object -> !precedesCutoff(object, cutoffSecond))
                .map(ObjectSummary::key)
                .toList())
        .thenCompose(fallbacks -> filterPage(page, table, fallbacks, cutoffSecond, since));
  }

  private CompletableFuture<ListPage> filterPage(
      ListPage page,
      ModeTable table,
      ListMultimap<String, FallbackCopy> fallbacks,
      long cutoffSecond,
      long since) {
    return findTombstones(page)
        .thenCompose(
            tombstones -> {
              List<ObjectSummary> objects =
                  page.objects().stream()
                      .flatMap(
                          object ->
                              precedesCutoff(object, cutoffSecond)
                                  ? Stream.of(object)
                                      .filter(
                                          shown ->
                                              !isHidden(shown, tombstones, cutoffSecond, since))
                                  : findReplacedVersion(fallbacks.get(object.key()), cutoffSecond)
                                      .filter(
                                          replaced ->
                                              findHider(replaced, tombstones, cutoffSecond)
                                                  .isEmpty())
                                      .stream())
                      .toList();
              List<Subtree> doubtful =
                  page.commonPrefixes().stream()
                      .map(
                          prefix ->
                              new Subtree(
                                  prefix,
                                  cutoffSecond,
                                  prefix.equals(RESERVED_PREFIX)
                                      ? StoreRecords.NO_CUTOFF
                                      : table.getCutoffSecond(prefix)))
                      .filter(subtree -> isDoubtful(subtree, tombstones))
                      .toList();
              return findEmptyPrefixes(doubtful, tombstones, cutoffSecond)
                  .thenApply(
                      emptyPrefixes ->
                          new ListPage(
                              objects,
                              page.commonPrefixes().stream()
                                  .filter(prefix -> !emptyPrefixes.contains(prefix))
                                  .toList(),
                              page.nextContinuationToken()));
            });
  }

  public CompletableFuture<List<ObjectSummary>> filterObjects(
      Collection<ObjectSummary> objects, long cutoffSecond, long since) {
    return filterPage(new ListPage(List.copyOf(objects), List.of(), null), cutoffSecond, since)
        .thenApply(ListPage::objects);
  }

  private CompletableFuture<Tombstones> findTombstones(ListPage page) {
    Set<String> prefixes = new LinkedHashSet<>();
    page.streamKeys()
        .map(ReconcilerKeys::getParentPrefix)
        .distinct()
        .forEach(prefix -> prefixes.addAll(ReconcilerKeys.getDirectoryPrefixes(prefix)));
    return retained
        .findObjects(Lists.transform(page.objects(), ObjectSummary::key))
        .thenCombine(retained.findPrefixes(prefixes), Tombstones::new);
  }

  private static boolean precedesCutoff(ObjectSummary object, long cutoffSecond) {
    return cutoffSecond == StoreRecords.NO_CUTOFF
        || object.lastModified().getEpochSecond() <= cutoffSecond;
  }

  /** Returns the version that a key had at {@code cutoffSecond}, if a rename has preserved it. */
  private static Optional<ObjectSummary> findReplacedVersion(
      List<FallbackCopy> copies, long cutoffSecond) {
    return FallbackCopies.selectLatest(
            copies,
            copy ->
                copy.getSourceEpochSecond() <= cutoffSecond
                    && cutoffSecond <= copy.getCutoffEpochSecond())
        .map(FallbackCopies::toSourceSummary);
  }

  private Optional<RetainedTombstone> findHider(
      ObjectSummary object, Tombstones tombstones, long cutoffSecond) {
    if (tombstones.objects().isEmpty() && tombstones.prefixes().isEmpty()) {
      return Optional.empty();
    }
    return Stream.concat(
            tombstones.objects().get(object.key()).stream()
                .flatMap(row -> RetainedTombstones.streamVersions(row, snapshotTimestamp))
                .filter(version -> version.getRemovedDirectoryId() != presentDirectoryId),
            tombstones.findAbove(object.key(), cutoffSecond).stream())
        .filter(tombstone -> object.lastModified().getEpochSecond() <= tombstone.getEpochSecond())
        .filter(
            tombstone ->
                !tombstone.getOnlyAtPath()
                    || StoreRecords.appliesAtCutoff(tombstone.getEpochSecond(), cutoffSecond))
        .findFirst();
  }

  private boolean isHidden(
      ObjectSummary object, Tombstones tombstones, long cutoffSecond, long since) {
    Optional<RetainedTombstone> hider = findHider(object, tombstones, cutoffSecond);
    hider.ifPresent(
        tombstone -> {
          if (!tombstone.getVerified()) {
            listedKeyBuffer.addHiddenKeyCandidate(object.key());
          } else if (tombstone.getCreatedTimestamp() <= since) {
            monitor.reportLagViolation(
                "the store shows the deleted object '" + object.key() + "' again");
          }
        });
    return hider.isPresent();
  }

  private static boolean isUntouched(Subtree subtree, Tombstones tombstones) {
    return subtree.cutoffSecond() == StoreRecords.NO_CUTOFF
        && tombstones.findAbove(subtree.prefix(), subtree.cutoffSecond()).isEmpty();
  }

  private static boolean isCacheable(Subtree subtree, Tombstones tombstones) {
    long cutoffSecond = subtree.cutoffSecond();
    return isUntouched(subtree, tombstones)
        || (cutoffSecond != StoreRecords.NO_CUTOFF && cutoffSecond != LATEST_CUTOFF);
  }

  private boolean isDoubtful(Subtree subtree, Tombstones tombstones) {
    if (isUntouched(subtree, tombstones) && subtree.modeCutoffSecond() == StoreRecords.NO_CUTOFF) {
      return false;
    }
    return !isCacheable(subtree, tombstones) || occupiedSubtrees.getIfPresent(subtree) == null;
  }

  /** Flat pages settle most of a run of small directories. Each other one gets its own probe. */
  private CompletableFuture<Set<String>> findEmptyPrefixes(
      List<Subtree> doubtful, Tombstones tombstones, long cutoffSecond) {
    if (doubtful.isEmpty()) {
      return completedFuture(Set.of());
    }
    long since = index.getLatestTimestamp();
    Set<String> emptyPrefixes = ConcurrentHashMap.newKeySet();
    return new PrefixProbe(
            request ->
                probeLimiter
                    .run(() -> store.listObjects(request))
                    .thenApplyAsync(page -> page, index.getScheduler()),
            objects -> filterObjects(objects, cutoffSecond, since))
        .findOccupied(doubtful.stream().map(Subtree::prefix).sorted(Rows::compareText).toList())
        .thenCompose(
            found ->
                Futures.runAll(
                    doubtful,
                    subtree ->
                        (found.contains(subtree.prefix())
                                ? completedFuture(true)
                                : hasVisibleObject(subtree.prefix(), cutoffSecond, object -> true))
                            .thenAccept(
                                occupied -> {
                                  if (!occupied) {
                                    emptyPrefixes.add(subtree.prefix());
                                  } else if (isCacheable(subtree, tombstones)) {
                                    occupiedSubtrees.put(subtree, true);
                                  }
                                })))
        .thenApply(unused -> emptyPrefixes);
  }

  /** Returns whether an object under {@code prefix} passes the filter and {@code condition}. */
  public CompletableFuture<Boolean> hasVisibleObject(
      String prefix, long cutoffSecond, Predicate<ObjectSummary> condition) {
    return findPage(prefix, cutoffSecond, (shown, visible) -> visible.stream().anyMatch(condition));
  }

  /**
   * Returns whether the store shows an object under {@code prefix} that a retained tombstone hides.
   */
  public CompletableFuture<Boolean> hasHiddenObject(String prefix) {
    return findPage(prefix, LATEST_CUTOFF, (shown, visible) -> visible.size() < shown.size());
  }

  private CompletableFuture<Boolean> findPage(
      String prefix,
      long cutoffSecond,
      BiPredicate<List<ObjectSummary>, List<ObjectSummary>> condition) {
    if (!StoreProbe.isWithinKeyLimit(prefix)) {
      return completedFuture(false);
    }
    long since = index.getLatestTimestamp();
    var found = new AtomicBoolean();
    return ListPages.visit(
            request ->
                probeLimiter.run(
                    () ->
                        store.listObjects(
                            request.continuationToken() == null
                                ? request.withMaxKeys(FIRST_PROBE_KEY_COUNT)
                                : request)),
            ListRequest.ofPrefix(prefix),
            page ->
                filterObjects(page.objects(), cutoffSecond, since)
                    .thenApply(
                        visible -> {
                          found.set(condition.test(page.objects(), visible));
                          return !found.get();
                        }))
        .thenApply(unused -> found.get());
  }
}
