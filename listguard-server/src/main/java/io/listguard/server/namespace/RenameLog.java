package io.listguard.server.namespace;

import static com.google.common.collect.ImmutableSet.toImmutableSet;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.base.CharMatcher;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.listguard.common.Futures;
import io.listguard.protocol.NamespacePath;
import io.listguard.protocol.RequestException;
import io.listguard.protocol.wire.ErrorCode;
import io.listguard.protocol.wire.PageEnd;
import io.listguard.server.index.coordinator.Index;
import io.listguard.server.index.coordinator.Transaction;
import io.listguard.server.index.format.KeyBuilder;
import io.listguard.server.index.format.RenameRows;
import io.listguard.server.index.format.RenameRows.Role;
import io.listguard.server.index.proto.RowQuery;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** The renames of the last {@link RenameRows#RETENTION_NANOS}, by the keys that they touched. */
record RenameLog(Index index) {
  private static final int MAX_LOGGED_KEYS = 1024;
  private static final int MAX_PERIODS_PER_READ = 16;

  /** Each ancestor of a last key is a query. Every key that the store accepts is within this. */
  private static final long MAX_LENGTH_TIMES_DEPTH =
      NamespacePath.MAX_KEY_BYTES * NamespacePath.MAX_KEY_BYTES / 2;

  /** A side of a page end. */
  enum Side {
    LISTED,
    UNLISTED
  }

  /** A rename had its source or destination on {@code side}. */
  record Operand(Role role, Side side) {}

  private record Query(RowQuery rows, List<Operand> operands) {}

  /**
   * Logs {@code keys}, or their ancestors if there are many. A directory's key ends with a slash.
   */
  static void recordKeys(
      Transaction transaction, int partition, Role role, Collection<String> keys) {
    Collection<String> logged = keys;
    while (logged.size() > MAX_LOGGED_KEYS) {
      int maxDepth = logged.stream().mapToInt(RenameLog::getDepth).max().orElseThrow();
      logged =
          logged.stream()
              .map(key -> getDepth(key) == maxDepth ? getParentPrefix(key) : key)
              .collect(toImmutableSet());
    }
    logged.forEach(key -> transaction.logRename(partition, role, key));
  }

  private static String getParentPrefix(String key) {
    return key.substring(0, key.lastIndexOf('/', key.length() - 2) + 1);
  }

  private static int getDepth(String key) {
    return CharMatcher.is('/').countIn(getParentPrefix(key));
  }

  /**
   * Returns where the renames after {@code since} touched the prefix of {@code end}, or fails with
   * {@code SNAPSHOT_EXPIRED}.
   */
  CompletableFuture<Set<Operand>> findOperands(PageEnd end, long since, long timestamp) {
    if (timestamp - since > RenameRows.RETENTION_NANOS) {
      throw new RequestException(
          ErrorCode.SNAPSHOT_EXPIRED,
          "The page that ended at '"
              + end.getLastKey()
              + "' is older than the log of renames; list again");
    }
    if ((long) end.getLastKey().length() * getDepth(end.getLastKey()) > MAX_LENGTH_TIMES_DEPTH) {
      throw new RequestException(
          ErrorCode.SNAPSHOT_EXPIRED,
          "The last key is too long to be checked for renames; list again with NextMarker or a continuation token");
    }
    List<Long> periods =
        LongStream.rangeClosed(RenameRows.getPeriod(since), RenameRows.getPeriod(timestamp))
            .boxed()
            .toList();
    Set<Operand> found = ConcurrentHashMap.newKeySet();
    CompletableFuture<Void> read = completedFuture(null);
    for (List<Long> group : Lists.partition(periods, MAX_PERIODS_PER_READ)) {
      read =
          read.thenCompose(
              unused -> runQueries(createQueries(end, group, since), timestamp, found));
    }
    return read.thenApply(unused -> found);
  }

  private CompletableFuture<Void> runQueries(
      List<Query> queries, long timestamp, Set<Operand> found) {
    return Futures.runAll(
        IntStream.range(0, index.getPartitionCount()).boxed().toList(),
        partition ->
            index
                .readRows(partition, Lists.transform(queries, Query::rows), timestamp)
                .thenAccept(
                    results -> {
                      for (int i = 0; i < queries.size(); i++) {
                        if (!results.get(i).isEmpty()) {
                          found.addAll(queries.get(i).operands());
                        }
                      }
                    }));
  }

  private static List<Query> createQueries(PageEnd end, List<Long> periods, long since) {
    List<Query> queries = new ArrayList<>();
    KeyBuilder pending = RenameRows.newPendingPrefix();
    queries.add(createQuery(pending.build(), pending.buildPrefixEnd(), since));
    String lastKey = end.getLastKey();
    for (long period : periods) {
      for (Role role : Role.values()) {
        var listed = new Operand(role, Side.LISTED);
        var unlisted = new Operand(role, Side.UNLISTED);
        KeyBuilder prefix = RenameRows.newKey(period, role, end.getPrefix());
        ByteString boundary = RenameRows.newKey(period, role, lastKey + '\0').build();
        queries.add(createQuery(prefix.build(), boundary, since, listed));
        queries.add(createQuery(boundary, prefix.buildPrefixEnd(), since, unlisted));
        for (int length = 0; length <= lastKey.length(); length++) {
          if (length == 0 || lastKey.charAt(length - 1) == '/') {
            KeyBuilder ancestor = RenameRows.newKey(period, role, lastKey.substring(0, length));
            queries.add(
                createQuery(ancestor.build(), ancestor.add("\0").build(), since, listed, unlisted));
          }
        }
      }
    }
    return queries;
  }

  private static Query createQuery(
      ByteString startKey, ByteString endKey, long since, Operand... operands) {
    var rows =
        RowQuery.newBuilder()
            .setStartKey(startKey)
            .setEndKey(endKey)
            .setMinValue(RenameRows.encodeValue(since + 1))
            .setLimit(1);
    return new Query(rows.build(), List.of(operands));
  }
}
