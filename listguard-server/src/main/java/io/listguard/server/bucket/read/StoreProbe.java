package io.listguard.server.bucket.read;

import static java.util.concurrent.CompletableFuture.completedFuture;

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
import io.listguard.server.namespace.SparseListing;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;

/** Checks many keys with few LIST requests, skipping the ranges between them. */
public record StoreProbe(
    Scheduler scheduler,
    ObjectStore store,
    ConcurrencyLimiter limiter,
    ListedKeyBuffer listedKeyBuffer) {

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
    var observation =
        new Observation(new ConcurrentHashMap<>(targets.size()), ConcurrentHashMap.newKeySet());
    Set<String> targetSet = new HashSet<>(targets);
    return new SparseListing(
            this::listPage,
            coveredCount ->
                coveredCount <= MAX_SPARSE_TARGETS_PER_PAGE
                    ? MAX_SEQUENTIAL_TARGETS
                    : Integer.MAX_VALUE,
            (page, remaining) -> recordPage(page, targetSet, observation))
        .visitTargets(prefix, targets)
        .thenApply(unused -> observation);
  }

  private void recordPage(ListPage page, Set<String> targets, Observation observation) {
    for (ObjectSummary object : page.objects()) {
      if (targets.contains(object.key())) {
        observation.objects().put(object.key(), object);
      } else {
        listedKeyBuffer.addSibling(object);
      }
    }
    for (String prefix : page.commonPrefixes()) {
      if (targets.contains(prefix)) {
        observation.prefixes().add(prefix);
      } else {
        listedKeyBuffer.addSibling(prefix);
      }
    }
  }
}
