package io.listguard.server.importer;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Lists;
import io.listguard.common.Futures;
import io.listguard.objectstore.ObjectSummary;
import io.listguard.protocol.DirectoryMarkers;
import io.listguard.server.bucket.read.StoreFilter;
import io.listguard.server.bucket.read.StoreProbe;
import io.listguard.server.bucket.rows.DirectoryView;
import io.listguard.server.bucket.rows.DirectoryViewReader;
import io.listguard.server.bucket.rows.Removals;
import io.listguard.server.index.proto.NamedSlot;
import io.listguard.server.index.proto.Removal;
import io.listguard.server.namespace.StoreRecords;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Finds the tombstones for whose prune an import must wait. A scan skips every name that has a
 * slot, so it would miss a direct write that the name's removal did not cover.
 */
record TombstoneCheck(DirectoryViewReader views, StoreProbe probe, StoreFilter filter) {
  /**
   * Returns whether a tombstone of {@code view} hides an object that its removal did not cover, and
   * that is dated up to {@code requestSecond}.
   */
  CompletableFuture<Boolean> blocksImport(DirectoryView view, long requestSecond) {
    return views
        .scanSlots(
            view.directory().getId(),
            /* tombstones= */ true,
            page ->
                findHiding(view.getHiddenPrefix(), page, requestSecond).thenApply(List::isEmpty))
        .thenApply(complete -> !complete);
  }

  private CompletableFuture<List<NamedSlot>> findHiding(
      String prefix, List<NamedSlot> tombstones, long requestSecond) {
    return probe
        .observeNames(prefix, Lists.transform(tombstones, named -> prefix + named.getName()))
        .thenCompose(
            observation ->
                Futures.filterAll(
                    tombstones,
                    named ->
                        hidesUncoveredObject(
                            prefix + named.getName(),
                            named.getSlot().getRemoval(),
                            observation,
                            requestSecond)));
  }

  private CompletableFuture<Boolean> hidesUncoveredObject(
      String key, Removal removal, StoreProbe.Observation observation, long requestSecond) {
    Predicate<ObjectSummary> isUncovered =
        object -> {
          long second = object.lastModified().getEpochSecond();
          return second <= requestSecond
              && second
                  > (object.key().equals(key)
                      ? Removals.getObjectSecond(removal)
                      : Removals.getSubtreeSecond(removal));
        };
    if (Stream.of(key, key + DirectoryMarkers.LEGACY_SUFFIX)
        .flatMap(form -> Stream.ofNullable(observation.objects().get(form)))
        .anyMatch(isUncovered)) {
      return completedFuture(true);
    }
    return observation.contains(key + "/")
        ? filter.hasVisibleObject(key + "/", StoreRecords.NO_CUTOFF, isUncovered)
        : completedFuture(false);
  }
}
