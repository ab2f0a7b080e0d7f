package io.listguard.server.bucket.rows;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import io.listguard.common.Futures;
import io.listguard.common.Scheduler;
import io.listguard.protocol.DirectoryMarkers;
import io.listguard.protocol.StagingKeySuffix;
import io.listguard.server.index.coordinator.Index;
import io.listguard.server.index.format.DirectoryIds;
import io.listguard.server.index.format.KeyBuilder;
import io.listguard.server.index.format.Layout;
import io.listguard.server.index.format.Rows;
import io.listguard.server.index.format.Table;
import io.listguard.server.index.proto.RowQuery;
import io.listguard.server.storage.Row;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;

/**
 * Reads the reconciler's rows. Each call reads at a timestamp that it takes itself, so it sees the
 * whole of every transaction of which an earlier call saw a part.
 */
public record RowFinder(Scheduler scheduler, Index index, ReconcilerKeys rowKeys) {
  private static final int PAGE_SIZE = 4096;
  private static final int MAX_SHARED_QUERY_COUNT = 64;

  /** More keys pay for their own requests, and their directory has more pages to check. */
  private static final int MAX_WAITING_KEY_COUNT = 1024;

  /** Fewer keys than this are read one by one, because their range may span many delete markers. */
  public static final int MIN_RANGE_CHECK_KEY_COUNT = 32;

  private static final ByteString ZERO_BYTE = ByteString.copyFrom(new byte[1]);

  public static RowQuery createRangeQuery(KeyBuilder prefix, int limit) {
    return createRangeQuery(prefix.build(), prefix.buildPrefixEnd(), limit);
  }

  public static RowQuery createRangeQuery(ByteString startKey, ByteString endKey, int limit) {
    return RowQuery.newBuilder().setStartKey(startKey).setEndKey(endKey).setLimit(limit).build();
  }

  public static ByteString getSuccessor(ByteString key) {
    return key.concat(ZERO_BYTE);
  }

  /** Runs {@code queries} in order. The future completes on the scheduler. */
  public CompletableFuture<List<List<StoredRow>>> runQueries(
      int partition, List<RowQuery> queries) {
    if (queries.size() <= MAX_SHARED_QUERY_COUNT
        && queries.stream().allMatch(query -> query.getLimit() <= 1)) {
      return runSmallQueries(partition, queries);
    }
    return index
        .takeTimestamp()
        .thenCompose(timestamp -> index.readRows(partition, queries, timestamp))
        .thenApplyAsync(results -> locateRows(partition, results), scheduler);
  }

  /** As {@link #runQueries}, for queries that find so few rows that callers can share a request. */
  public CompletableFuture<List<List<StoredRow>>> runSmallQueries(
      int partition, List<RowQuery> queries) {
    return index
        .readLatestRows(partition, queries)
        .thenApply(results -> locateRows(partition, results));
  }

  private static List<List<StoredRow>> locateRows(int partition, List<List<Row>> results) {
    Function<Row, StoredRow> locate =
        row -> new StoredRow(new RowAddress(partition, row.key()), row.value());
    return results.stream()
        .map(rows -> rows.isEmpty() ? List.<StoredRow>of() : rows.stream().map(locate).toList())
        .toList();
  }

  public CompletableFuture<List<StoredRow>> readRange(int partition, KeyBuilder prefix, int limit) {
    return runQueries(partition, List.of(createRangeQuery(prefix, limit)))
        .thenApply(results -> results.get(0));
  }

  public CompletableFuture<List<StoredRow>> readMarkers(long directoryId) {
    RowQuery query = createRangeQuery(Table.MARKER.newKey().add(directoryId), PAGE_SIZE);
    return runSmallQueries(DirectoryIds.getLinkPartition(directoryId), List.of(query))
        .thenApply(results -> results.get(0));
  }

  /** Returns the row of each of {@code items} that has one. */
  public <T> CompletableFuture<Map<T, StoredRow>> findRows(
      Collection<T> items, Function<T, RowAddress> locator) {
    Map<Integer, Map<T, RowQuery>> queries = new TreeMap<>();
    for (T item : items) {
      RowAddress address = locator.apply(item);
      queries
          .computeIfAbsent(address.partition(), unused -> new LinkedHashMap<>())
          .put(item, RowQuery.newBuilder().setStartKey(address.key()).build());
    }
    return Futures.mapAll(
            queries.entrySet(), group -> findFirstRows(group.getKey(), group.getValue()))
        .thenApply(RowFinder::mergeMaps);
  }

  public CompletableFuture<Map<String, StoredRow>> findOwned(Collection<String> keys) {
    return findSparseRows(keys, rowKeys::locateOwnershipRow);
  }

  /**
   * As {@link #findRows}, with one query for each partition if the range of its items has no row.
   */
  public <T> CompletableFuture<Map<T, StoredRow>> findSparseRows(
      Collection<T> items, Function<T, RowAddress> locator) {
    if (items.size() < MIN_RANGE_CHECK_KEY_COUNT) {
      return findRows(items, locator);
    }
    Map<Integer, Map<T, RowAddress>> groups = new TreeMap<>();
    for (T item : items) {
      RowAddress address = locator.apply(item);
      groups
          .computeIfAbsent(address.partition(), unused -> new LinkedHashMap<>())
          .put(item, address);
    }
    return Futures.mapAll(
            groups.entrySet(),
            group -> {
              Collection<RowAddress> addresses = group.getValue().values();
              Comparator<RowAddress> order = Comparator.comparing(RowAddress::key, Rows.KEY_ORDER);
              return isRangeEmpty(
                      Collections.min(addresses, order), Collections.max(addresses, order))
                  .thenCompose(
                      empty ->
                          empty
                              ? completedFuture(Map.<T, StoredRow>of())
                              : findRows(group.getValue().keySet(), locator));
            })
        .thenApply(RowFinder::mergeMaps);
  }

  /** Returns whether no row exists from {@code first} through {@code last}, in their partition. */
  public CompletableFuture<Boolean> isRangeEmpty(RowAddress first, RowAddress last) {
    RowQuery span = createRangeQuery(first.key(), getSuccessor(last.key()), 1);
    return runQueries(first.partition(), List.of(span))
        .thenApply(results -> results.get(0).isEmpty());
  }

  /**
   * Finds the ownership row of each item's object: in its likely partition, in a shard to which its
   * key is bound, or else in any.
   */
  public <T> CompletableFuture<Map<T, StoredRow>> findOwnershipRows(
      List<T> items, Function<T, String> objectKeyGetter, ToIntFunction<T> likelyPartition) {
    Map<T, StoredRow> found = Collections.synchronizedMap(new LinkedHashMap<>());
    Function<ToIntFunction<T>, CompletableFuture<Void>> findRemaining =
        partitioner ->
            found.size() == items.size()
                ? completedFuture(null)
                : findRows(
                        items.stream().filter(item -> !found.containsKey(item)).toList(),
                        item ->
                            new RowAddress(
                                partitioner.applyAsInt(item),
                                ReconcilerKeys.getOwnedKey(objectKeyGetter.apply(item))))
                    .thenAccept(found::putAll);
    return findRemaining
        .apply(likelyPartition)
        .thenCompose(
            unused ->
                findRemaining.apply(
                    item -> getBoundPartition(objectKeyGetter.apply(item), /* timestamp= */ 0)))
        .thenCompose(
            unused ->
                findRemaining.apply(
                    item -> getBoundPartition(objectKeyGetter.apply(item), Long.MAX_VALUE)))
        .thenCompose(
            unused ->
                Futures.runAll(
                    rowKeys.getPartitions(), partition -> findRemaining.apply(item -> partition)))
        .thenApply(unused -> found);
  }

  /** Returns where a commit of {@code objectKey} at {@code timestamp} probably wrote its row. */
  private int getBoundPartition(String objectKey, long timestamp) {
    return Optional.of(objectKey)
        .filter(StagingKeys::isWellFormed)
        .flatMap(StagingKeySuffix::parseBinding)
        .map(
            binding -> {
              Layout layout = index.getLayout(binding.directoryId()).rewindTo(timestamp);
              return layout.getShardPartition(
                  Math.floorMod(binding.nameHash(), layout.shardCount()));
            })
        .orElseGet(() -> rowKeys.getPartition(objectKey));
  }

  private static <T> Map<T, StoredRow> mergeMaps(List<Map<T, StoredRow>> maps) {
    Map<T, StoredRow> merged = new LinkedHashMap<>();
    maps.forEach(merged::putAll);
    return merged;
  }

  /** Returns the row of each item whose query, for one row at most, finds one. */
  public <T> CompletableFuture<Map<T, StoredRow>> findFirstRows(
      int partition, Map<T, RowQuery> queries) {
    return runQueries(partition, List.copyOf(queries.values()))
        .thenApply(
            results -> {
              Map<T, StoredRow> found = new LinkedHashMap<>();
              Iterator<List<StoredRow>> rows = results.iterator();
              for (T item : queries.keySet()) {
                rows.next().forEach(row -> found.put(item, row));
              }
              return found;
            });
  }

  /**
   * Returns whether a prefix lock covers {@code prefix}. A prefix lock passes to subdirectories
   * before it ends, so the ancestors are read from the top down.
   */
  public CompletableFuture<Boolean> isPrefixLocked(String prefix) {
    List<RowQuery> queries =
        ReconcilerKeys.getDirectoryPrefixes(prefix).stream()
            .map(
                ancestor ->
                    createRangeQuery(ReconcilerKeys.newImportKey(Table.PREFIX_LOCK, ancestor), 1))
            .toList();
    return queries.isEmpty()
        ? completedFuture(false)
        : runQueries(ReconcilerKeys.GLOBAL_PARTITION, queries)
            .thenApply(results -> !results.stream().allMatch(List::isEmpty));
  }

  /**
   * Returns whether a prefix lock covers a subdirectory of {@code prefix} and not {@code prefix}
   * itself.
   */
  public CompletableFuture<Boolean> hasPrefixLockBelow(String prefix) {
    RowQuery query =
        createRangeQuery(
            ReconcilerKeys.newImportKey(Table.PREFIX_LOCK, prefix).buildPrefixEnd(),
            Table.PREFIX_LOCK.newKey().add(prefix).buildPrefixEnd(),
            1);
    return runQueries(ReconcilerKeys.GLOBAL_PARTITION, List.of(query))
        .thenApply(results -> !results.get(0).isEmpty());
  }

  /**
   * Returns those of the sibling {@code keys} that have no prefix lock and no owned object, and so
   * no claim, at or under them. A prefix lock turns into owned objects, so it is read first.
   */
  public CompletableFuture<List<String>> findUnreferenced(List<String> keys) {
    return findUnreferenced(keys, /* mayWait= */ false);
  }

  /** As {@link #findUnreferenced}, but few keys may wait to share the requests of other callers. */
  public CompletableFuture<List<String>> findUnreferencedInBackground(List<String> keys) {
    return findUnreferenced(keys, /* mayWait= */ keys.size() <= MAX_WAITING_KEY_COUNT);
  }

  private CompletableFuture<List<String>> findUnreferenced(List<String> keys, boolean mayWait) {
    if (keys.isEmpty()) {
      return completedFuture(keys);
    }
    List<String> prefixes = keys.stream().map(key -> key + "/").sorted(Rows::compareText).toList();
    Set<String> referenced = ConcurrentHashMap.newKeySet();
    Consumer<Map<String, StoredRow>> collect = found -> referenced.addAll(found.keySet());
    return findReferencesUnder(prefixes, mayWait, collect)
        .thenCompose(
            unused ->
                findOwned(
                    keys.stream()
                        .flatMap(key -> Stream.of(key, key + DirectoryMarkers.LEGACY_SUFFIX))
                        .toList()))
        .thenAccept(collect)
        .thenApply(
            unused ->
                keys.stream()
                    .filter(
                        key -> Collections.disjoint(referenced, ReconcilerKeys.getKeyForms(key)))
                    .toList());
  }

  /** Returns whether a prefix lock overlaps {@code prefix}, or an object under it is owned. */
  public CompletableFuture<Boolean> isReferencedUnder(String prefix) {
    Set<String> referenced = ConcurrentHashMap.newKeySet();
    return isPrefixLocked(prefix)
        .thenCompose(
            locked ->
                locked
                    ? completedFuture(true)
                    : findReferencesUnder(
                            List.of(prefix),
                            /* mayWait= */ false,
                            found -> referenced.addAll(found.keySet()))
                        .thenApply(unused -> !referenced.isEmpty()));
  }

  private CompletableFuture<Void> findReferencesUnder(
      List<String> prefixes, boolean mayWait, Consumer<Map<String, StoredRow>> collect) {
    return findUnder(Table.PREFIX_LOCK, ReconcilerKeys.GLOBAL_PARTITION, prefixes)
        .thenAccept(collect)
        .thenCompose(unused -> mayWait ? index.awaitSharedFanOut() : completedFuture(null))
        .thenCompose(
            unused ->
                Futures.runAll(
                    rowKeys.getPartitions(),
                    partition ->
                        findUnder(Table.OWNED_OBJECT, partition, prefixes).thenAccept(collect)));
  }

  /** Finds a row under each of the sorted {@code prefixes}, with one query if there is none. */
  private CompletableFuture<Map<String, StoredRow>> findUnder(
      Table table, int partition, List<String> prefixes) {
    RowQuery span =
        createRangeQuery(
            table.newKey().add(prefixes.get(0)).build(),
            table.newKey().add(prefixes.get(prefixes.size() - 1)).buildPrefixEnd(),
            1);
    return runQueries(partition, List.of(span))
        .thenCompose(
            results ->
                results.get(0).isEmpty()
                    ? completedFuture(Map.of())
                    : findFirstRows(
                        partition,
                        Maps.toMap(
                            prefixes, prefix -> createRangeQuery(table.newKey().add(prefix), 1))));
  }

  public CompletableFuture<Void> scanRows(
      List<Integer> partitions,
      KeyBuilder prefix,
      Function<List<StoredRow>, CompletableFuture<Boolean>> visitor) {
    return scanRows(partitions, prefix.build(), prefix.buildPrefixEnd(), visitor);
  }

  /** Visits a key range of several partitions in sorted pages, until {@code visitor} is false. */
  public CompletableFuture<Void> scanRows(
      List<Integer> partitions,
      ByteString startKey,
      ByteString endKey,
      Function<List<StoredRow>, CompletableFuture<Boolean>> visitor) {
    return new RowScan(this, partitions, startKey, endKey).run(visitor);
  }
}
