package io.listguard.server.reconciler;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Maps;
import io.listguard.common.Futures;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;

/**
 * Removes tombstones that hide nothing any more.
 *
 * <p>Invariant: a tombstone is removed only after this sequence. Nothing at or under its key is
 * owned, claimed or held, so the store's answer is current; LIST shows nothing there, and in a
 * merged directory HEAD agrees; still nothing is owned, claimed or held; and at the commit the
 * tombstone has the same version and its directory the same path.
 */
record Pruner(ReconcilerContext context) {
  CompletableFuture<Void> pruneTombstones(
      DirectoryView view, List<PendingSlot> tombstones, ChangeBatch changes) {
    String prefix = view.getHiddenPrefix();
    Map<String, PendingSlot> byKey =
        Maps.uniqueIndex(tombstones, tombstone -> prefix + tombstone.name());
    BiConsumer<String, String> reportOccupant =
        (key, shownKey) ->
            requireNonNull(byKey.get(key))
                .reportProblem(context, changes, Problems.describeForeignObject(shownKey));
    return context
        .rows()
        .findUnreferenced(List.copyOf(byKey.keySet()))
        .thenCompose(keys -> findUnlisted(prefix, keys, reportOccupant))
        .thenCompose(keys -> view.merged() ? findUnreadable(keys) : completedFuture(keys))
        .thenCompose(context.rows()::findUnreferenced)
        .thenAccept(
            keys ->
                keys.forEach(
                    key -> removeTombstone(view, requireNonNull(byKey.get(key)), changes)));
  }

  private CompletableFuture<List<String>> findUnlisted(
      String prefix, List<String> keys, BiConsumer<String, String> reportOccupant) {

    return context
        .probe()
        .observeNames(prefix, keys)
        .thenApply(
            observation -> {
              List<String> unlisted = new ArrayList<>();
              for (String key : keys) {
                observation
                    .findShownForm(key)
                    .ifPresentOrElse(
                        shownKey -> reportOccupant.accept(key, shownKey), () -> unlisted.add(key));
              }
              return unlisted;
            });
  }

  private CompletableFuture<List<String>> findUnreadable(List<String> keys) {
    return Futures.mapAll(
            keys,
            key ->
                StoreProbe.isWithinKeyLimit(key)
                    ? context.probe().findHead(key).thenApply(Optional::isEmpty)
                    : completedFuture(true))
        .thenApply(
            absent ->
                IntStream.range(0, keys.size()).filter(absent::get).mapToObj(keys::get).toList());
  }

  private void removeTombstone(DirectoryView view, PendingSlot tombstone, ChangeBatch changes) {
    changes.add(
        tombstone.row().address().partition(),
        transaction -> {
          view.requireUnchanged(transaction, tombstone.name());
          transaction.clearSlot(view.getSlotKey(tombstone.name()));
          tombstone.row().delete(transaction);
        },
        () -> context.monitor().countEvent(ReconcilerMonitor.Event.PRUNED_TOMBSTONE));
  }
}
