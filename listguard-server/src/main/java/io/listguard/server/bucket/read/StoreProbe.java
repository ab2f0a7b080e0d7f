package io.listguard.server.bucket.read;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.base.Strings;
import com.google.common.base.Utf8;
import io.listguard.common.ConcurrencyLimiter;
import io.listguard.common.Futures;
import io.listguard.common.Scheduler;
import io.listguard.objectstore.ListPage;
import io.listguard.objectstore.ListPages;
import io.listguard.objectstore.ListRequest;
import io.listguard.objectstore.ObjectHead;
import io.listguard.objectstore.ObjectStore;
import io.listguard.objectstore.ObjectStoreException;
import io.listguard.objectstore.ObjectSummary;
import io.listguard.server.bucket.rows.ReconcilerKeys;
import io.listguard.server.index.format.Rows;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;

/** Checks many keys with few LIST requests, skipping the ranges between them. */
public record StoreProbe(
    Scheduler scheduler, ObjectStore store, ConcurrencyLimiter limiter, KeySightings sightings) {

  /** A page has this many keys for each target that the previous page covered. */
  private static final int KEYS_PER_TARGET = 32;

  /** After a page with so few targets, the others are listed in concurrent ranges. */
  private static final int MAX_SPARSE_TARGETS_PER_PAGE = 16;

  private static final int MAX_SEQUENTIAL_TARGETS = 64;

  /** The objects and common prefixes that the store showed. */
  public record Observation(Map<String, ObjectSummary> objects, Set<String> prefixes) {
    public boolean contains(String target) {
      return objects.containsKey(target) || prefixes.contains(target);
    }

    /** Returns the first of {@link ReconcilerKeys#getKeyForms} that the store showed. */
    public Optional<String> findShownForm(String key) {
      return ReconcilerKeys.getKeyForms(key).stream().filter(this::contains).findFirst();
    }
  }

  public static boolean isWithinKeyLimit(String key) {
    return Utf8.encodedLength(key) <= ObjectStore.MAX_KEY_BYTES;
  }

  /** Returns the greatest key or common prefix of {@code page}, or an empty string. */
  public static String getLastKey(ListPage page) {
    return page.streamKeys().max(Rows::compareText).orElse("");
  }

  /** The future completes on the scheduler. */
  public CompletableFuture<ListPage> listPage(ListRequest request) {
    return limiter.run(() -> store.listObjects(request)).thenApplyAsync(page -> page, scheduler);
  }

  /** SeaweedFS, and MinIO with versions, go on listing a common prefix that has no object. */
  public CompletableFuture<Boolean> hasObject(String prefix) {
    if (!isWithinKeyLimit(prefix)) {
      return completedFuture(false);
    }
    var found = new AtomicBoolean();
    return ListPages.visit(
            this::listPage,
            ListRequest.ofPrefix(prefix).withMaxKeys(1),
            page -> {
              found.set(!page.objects().isEmpty());
              return completedFuture(!found.get());
            })
        .thenApply(unused -> found.get());
  }

  /** Visits every object under {@code prefix}, until {@code visitor} returns false. */
  public CompletableFuture<Void> listObjects(
      String prefix, Function<List<ObjectSummary>, CompletableFuture<Boolean>> visitor) {
    return ListPages.visit(
        this::listPage, ListRequest.ofPrefix(prefix), page -> visitor.apply(page.objects()));
  }

  public CompletableFuture<Optional<ObjectHead>> findHead(String key) {
    return limiter
        .run(() -> store.headObject(key))
        .thenApply(Optional::of)
        .exceptionally(
            failure -> {
              if (ObjectStoreException.hasKind(failure, ObjectStoreException.Kind.NOT_FOUND)) {
                return Optional.empty();
              }
              throw new CompletionException(failure);
            });
  }

  public CompletableFuture<Optional<ObjectSummary>> findObject(String key) {
    return observeKeys(ReconcilerKeys.getParentPrefix(key), List.of(key))
        .thenApply(observation -> Optional.ofNullable(observation.objects().get(key)));
  }

  /**
   * Adds to {@code observation} those of {@code keys} that only HEAD finds. MinIO lists nothing
   * under {@code x/} while the object {@code x} exists.
   */
  public CompletableFuture<Observation> addUnlisted(Observation observation, List<String> keys) {
    return Futures.runAll(
            keys.stream()
                .filter(key -> isWithinKeyLimit(key) && !observation.objects().containsKey(key))
                .toList(),
            key ->
                findHead(key)
                    .thenAccept(
                        found ->
                            found.ifPresent(
                                head -> observation.objects().put(key, head.summary()))))
        .thenApplyAsync(unused -> observation, scheduler);
  }

  /** Looks for every form of each of {@code keys}, which are in the listing of {@code prefix}. */
  public CompletableFuture<Observation> observeNames(String prefix, List<String> keys) {
    return observeKeys(
        prefix, keys.stream().flatMap(key -> ReconcilerKeys.getKeyForms(key).stream()).toList());
  }

  /** Looks for {@code targets}: keys and common prefixes in the listing of {@code prefix}. */
  public CompletableFuture<Observation> observeKeys(String prefix, Collection<String> targets) {
    NavigableSet<String> remaining = new TreeSet<>(Rows::compareText);
    targets.stream().filter(StoreProbe::isWithinKeyLimit).forEach(remaining::add);
    var observation = new Observation(new ConcurrentHashMap<>(), ConcurrentHashMap.newKeySet());
    if (remaining.isEmpty()) {
      return completedFuture(observation);
    }
    String shared = Strings.commonPrefix(remaining.first(), remaining.last());
    boolean endsInChildPrefix = shared.length() > prefix.length() && shared.endsWith("/");
    ListRequest first =
        ListRequest.ofDirectory(endsInChildPrefix ? dropLastCharacter(shared) : shared);
    return observeRange(first.withMaxKeys(getPageSize(remaining.size())), remaining, observation)
        .thenApply(unused -> observation);
  }

  /** Adds to {@code observation} what the store shows of {@code remaining}, which it consumes. */
  private CompletableFuture<Void> observeRange(
      ListRequest first, NavigableSet<String> remaining, Observation observation) {
    List<CompletableFuture<Void>> forks = new ArrayList<>();
    Queue<ListRequest> next = new ArrayDeque<>();
    next.add(skipTo(first, remaining.first()));
    return Futures.repeatWhile(
            () ->
                listPage(next.remove())
                    .thenApply(
                        page -> {
                          page.objects().stream()
                              .filter(object -> remaining.contains(object.key()))
                              .forEach(object -> observation.objects().put(object.key(), object));
                          page.commonPrefixes().stream()
                              .filter(remaining::contains)
                              .forEach(observation.prefixes()::add);
                          page.streamKeys()
                              .filter(key -> !remaining.contains(key))
                              .forEach(sightings::addSibling);
                          String lastKey = getLastKey(page);
                          Set<String> covered = remaining.headSet(lastKey, true);
                          ListRequest request = first.withMaxKeys(getPageSize(covered.size()));
                          boolean sparse = covered.size() <= MAX_SPARSE_TARGETS_PER_PAGE;
                          covered.clear();
                          if (remaining.isEmpty() || page.nextContinuationToken() == null) {
                            return false;
                          }
                          while (sparse && remaining.size() > MAX_SEQUENTIAL_TARGETS) {
                            forks.add(
                                observeRange(request, removeLastTargets(remaining), observation));
                          }
                          ListRequest skipping = skipTo(request, remaining.first());
                          return next.add(
                              Rows.compareText(skipping.startAfter(), lastKey) > 0
                                      && !lastKey.isEmpty()
                                  ? skipping
                                  : request.withContinuationToken(page.nextContinuationToken()));
                        }))
        .thenCompose(unused -> Futures.runAll(forks, fork -> fork));
  }

  private static NavigableSet<String> removeLastTargets(NavigableSet<String> targets) {
    NavigableSet<String> removed = new TreeSet<>(Rows::compareText);
    while (removed.size() < MAX_SEQUENTIAL_TARGETS) {
      removed.add(targets.pollLast());
    }
    return removed;
  }

  private static int getPageSize(int targetCount) {
    return targetCount == 0
        ? ObjectStore.MAX_KEYS_PER_REQUEST
        : Math.min(targetCount * KEYS_PER_TARGET, ObjectStore.MAX_KEYS_PER_REQUEST);
  }

  private static ListRequest skipTo(ListRequest request, String target) {
    return request.withStartAfter(dropLastCharacter(target));
  }

  private static String dropLastCharacter(String text) {
    return text.substring(0, text.offsetByCodePoints(text.length(), -1));
  }
}
