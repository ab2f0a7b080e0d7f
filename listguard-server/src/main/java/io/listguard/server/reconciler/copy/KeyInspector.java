package io.listguard.server.reconciler.copy;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Lists;
import io.listguard.server.bucket.read.StoreProbe;
import io.listguard.server.bucket.rows.ReconcilerKeys;
import io.listguard.server.bucket.rows.RowFinder;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Makes the checks that precede a claim to write: for prefix locks, owned objects and objects in
 * the store. One check that finds a whole subtree free stands for those of all its keys.
 *
 * <p>Invariant: that check starts after the timestamp of the views whose keys it stands for.
 *
 * @param freeSinceNanos if present, when the store was asked about the free subtree
 */
record KeyInspector(RowFinder rowFinder, StoreProbe probe, OptionalLong freeSinceNanos) {
  KeyInspector(RowFinder rowFinder, StoreProbe probe) {
    this(rowFinder, probe, OptionalLong.empty());
  }

  /** Returns the inspector for the subtree of each of {@code names} under {@code prefix}. */
  CompletableFuture<Map<String, KeyInspector>> inspectSubtrees(String prefix, List<String> names) {
    Map<String, KeyInspector> inspectors = new HashMap<>();
    names.forEach(name -> inspectors.put(name, this));
    if (isFree() || names.size() < 2) {
      return completedFuture(inspectors);
    }
    List<String> keys =
        Lists.transform(names, prefix::concat).stream()
            .filter(key -> StoreProbe.isWithinKeyLimit(key + "/"))
            .toList();
    return isPrefixLocked(prefix)
        .thenCompose(locked -> rowFinder.findUnreferenced(locked ? List.of() : keys))
        .thenCompose(
            unreferenced -> {
              var free = new KeyInspector(rowFinder, probe, OptionalLong.of(getObservationNanos()));
              return probe
                  .observeNames(prefix, unreferenced)
                  .thenApply(
                      observation -> {
                        for (String key : unreferenced) {
                          if (observation.findShownForm(key).isEmpty()) {
                            inspectors.put(ReconcilerKeys.getLastName(key), free);
                          }
                        }
                        return inspectors;
                      });
            });
  }

  boolean isFree() {
    return freeSinceNanos.isPresent();
  }

  /** Returns the start of the request that {@link #observeKeys} would now rely on. */
  long getObservationNanos() {
    return freeSinceNanos.orElseGet(rowFinder.scheduler()::nanoTime);
  }

  CompletableFuture<Boolean> isPrefixLocked(String prefix) {
    return isFree() ? completedFuture(false) : rowFinder.isPrefixLocked(prefix);
  }

  /** Returns whether {@code key} is neither owned nor under a locked prefix. */
  CompletableFuture<Boolean> isAvailable(String key) {
    return isPrefixLocked(key)
        .thenCompose(
            locked ->
                locked || isFree()
                    ? completedFuture(!locked)
                    : rowFinder.findOwned(List.of(key)).thenApply(Map::isEmpty));
  }

  /** See {@link RowFinder#findUnreferencedInBackground}. */
  CompletableFuture<List<String>> findUnreferencedInBackground(List<String> keys) {
    return isFree() ? completedFuture(keys) : rowFinder.findUnreferencedInBackground(keys);
  }

  /** See {@link StoreProbe#observeKeys}. */
  CompletableFuture<StoreProbe.Observation> observeKeys(String prefix, Collection<String> keys) {
    return isFree()
        ? completedFuture(new StoreProbe.Observation(Map.of(), Set.of()))
        : probe.observeKeys(prefix, keys);
  }
}
