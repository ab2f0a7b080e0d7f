package io.listguard.server.reconciler.prune;

import com.google.common.collect.Maps;
import io.listguard.common.Futures;
import io.listguard.server.bucket.read.StoreFilter;
import io.listguard.server.bucket.read.StoreProbe;
import io.listguard.server.bucket.rows.ChangeBatch;
import io.listguard.server.bucket.rows.ReconcilerKeys;
import io.listguard.server.bucket.rows.RetainedTombstones;
import io.listguard.server.bucket.rows.StoredRow;
import io.listguard.server.index.format.Table;
import io.listguard.server.namespace.StoreRecords;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Prunes retained tombstones. A row is removed only after the retention, and only if the store then
 * shows nothing that it hides. Otherwise it stays until a later sweep.
 */
public record RetainedTombstoneSweeper(
    RetainedTombstones retained, StoreProbe probe, StoreFilter filter, Duration retention) {
  /** A page that fails does not keep the sweep from the next. */
  public CompletableFuture<Void> sweepPartition(int partition) {
    List<CompletableFuture<Void>> sweeps = new ArrayList<>();
    return retained
        .rows()
        .scanRows(
            List.of(partition),
            Table.RETAINED_TOMBSTONE.newKey(),
            page -> {
              CompletableFuture<Void> sweep = findCandidates(page).thenCompose(this::sweepPage);
              sweeps.add(sweep);
              return sweep.handle((unused, failure) -> true);
            })
        .thenCompose(unused -> Futures.runAll(sweeps, sweep -> sweep));
  }

  /**
   * Returns the rows that are older than the retention. MinIO lists nothing under an object's key,
   * so a row without a verified delete stays while a file has the name of one of its directories.
   */
  private CompletableFuture<List<StoredRow>> findCandidates(List<StoredRow> page) {
    long expiredTimestamp = retained.index().getLatestTimestamp() - retention.toNanos();
    List<StoredRow> expired =
        page.stream()
            .filter(row -> RetainedTombstones.parse(row).getCreatedTimestamp() <= expiredTimestamp)
            .toList();
    return retained
        .rows()
        .findOwned(
            expired.stream().flatMap(RetainedTombstoneSweeper::getBlockingKeys).distinct().toList())
        .thenApply(
            owned ->
                expired.stream()
                    .filter(row -> getBlockingKeys(row).noneMatch(owned::containsKey))
                    .toList());
  }

  private static Stream<String> getBlockingKeys(StoredRow row) {
    return RetainedTombstones.parse(row).getVerified()
        ? Stream.empty()
        : ReconcilerKeys.getAncestorKeys(ReconcilerKeys.getRetainedKey(row)).stream();
  }

  private CompletableFuture<Void> sweepPage(List<StoredRow> page) {
    long now = retained.index().getLatestTimestamp();
    Map<String, Map<String, StoredRow>> objectsByPrefix = new LinkedHashMap<>();
    List<StoredRow> prefixes = new ArrayList<>();
    for (StoredRow row : page) {

      String key = ReconcilerKeys.getRetainedKey(row);
      if (ReconcilerKeys.isRetainedPrefix(row)) {
        prefixes.add(row);
      } else {
        objectsByPrefix
            .computeIfAbsent(ReconcilerKeys.getParentPrefix(key), unused -> new LinkedHashMap<>())
            .put(key, row);
      }
    }
    var changes = new ChangeBatch(retained.index());
    return changes.commitAfter(
        CompletableFuture.allOf(
            Futures.runAll(
                objectsByPrefix.entrySet(),
                siblings ->
                    findAbsent(siblings.getKey(), siblings.getValue(), now)
                        .thenAccept(rows -> rows.forEach(changes::deleteRow))),
            Futures.runAll(
                prefixes,
                row ->
                    isPrefixNeeded(ReconcilerKeys.getRetainedKey(row))
                        .thenAccept(
                            found -> {
                              if (!found) {
                                changes.deleteRow(row);
                              }
                            }))));
  }

  /** A common prefix that is listed without an object would reappear as an empty directory. */
  private CompletableFuture<Boolean> isPrefixNeeded(String prefix) {
    return probe
        .hasObject(prefix)
        .thenCompose(
            occupied ->
                occupied
                    ? filter.hasHiddenObject(prefix)
                    : probe
                        .observeKeys(
                            ReconcilerKeys.getParentPrefix(
                                prefix.substring(0, prefix.length() - 1)),
                            List.of(prefix))
                        .thenApply(observation -> observation.contains(prefix)));
  }

  /** Returns those of {@code rowsByKey} that hide nothing. */
  private CompletableFuture<Collection<StoredRow>> findAbsent(
      String prefix, Map<String, StoredRow> rowsByKey, long since) {
    return probe
        .observeKeys(prefix, rowsByKey.keySet())
        .thenCompose(
            observation ->
                filter
                    .filterObjects(observation.objects().values(), StoreRecords.NO_CUTOFF, since)
                    .thenApply(
                        visible -> {
                          Set<String> hiddenKeys = new HashSet<>(observation.objects().keySet());
                          visible.forEach(object -> hiddenKeys.remove(object.key()));
                          return Maps.filterKeys(rowsByKey, key -> !hiddenKeys.contains(key))
                              .values();
                        }));
  }
}
