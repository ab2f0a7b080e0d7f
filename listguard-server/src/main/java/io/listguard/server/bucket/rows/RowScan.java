package io.listguard.server.bucket.rows;

import static io.listguard.server.index.format.Rows.KEY_ORDER;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.listguard.common.Futures;
import io.listguard.server.index.proto.RowQuery;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Merges one key range of several partitions into sorted pages, and reads each row once. */
final class RowScan {
  private static final int PAGE_ROW_COUNT = 4096;

  /** About 16,000 claims or releases, which their rows store compressed. */
  private static final int PAGE_BYTE_COUNT = 512 << 10;

  private static final int MIN_QUERY_ROW_COUNT = 256;

  /** That of 18 partitions. With more, a request would otherwise return only a few rows. */
  private static final int MIN_QUERY_BYTE_COUNT = PAGE_BYTE_COUNT / 18;

  private final class Cursor {
    final int partition;
    final Queue<StoredRow> buffer = new ArrayDeque<>();

    /** The partition has been read up to this key, exclusive. */
    ByteString nextKey;

    Cursor(int partition, ByteString startKey) {
      this.partition = partition;
      nextKey = startKey;
    }

    CompletableFuture<Void> fillBuffer() {
      if (nextKey.equals(endKey) || reachesLimit(buffer, queryRowCount / 2, queryByteCount / 2)) {
        return completedFuture(null);
      }
      RowQuery query =
          RowFinder.createRangeQuery(nextKey, endKey, queryRowCount).toBuilder()
              .setValueByteLimit(queryByteCount)
              .build();
      return finder
          .runQueries(partition, List.of(query))
          .thenAccept(
              results -> {
                List<StoredRow> rows = results.get(0);
                buffer.addAll(rows);
                nextKey =
                    reachesLimit(rows, queryRowCount, queryByteCount)
                        ? RowFinder.getSuccessor(rows.get(rows.size() - 1).address().key())
                        : endKey;
              });
    }
  }

  private final RowFinder finder;
  private final ByteString endKey;
  private final int queryRowCount;
  private final int queryByteCount;
  private final List<Cursor> cursors;
  private final List<StoredRow> page = new ArrayList<>();

  RowScan(RowFinder finder, List<Integer> partitions, ByteString startKey, ByteString endKey) {
    this.finder = finder;
    this.endKey = endKey;
    queryRowCount = Math.max(MIN_QUERY_ROW_COUNT, PAGE_ROW_COUNT / partitions.size());
    queryByteCount = Math.max(MIN_QUERY_BYTE_COUNT, PAGE_BYTE_COUNT / partitions.size());
    cursors = partitions.stream().map(partition -> new Cursor(partition, startKey)).toList();
  }

  private static boolean reachesLimit(Collection<StoredRow> rows, int rowCount, int byteCount) {
    return rows.size() >= rowCount
        || rows.stream().mapToInt(row -> row.value().size()).sum() >= byteCount;
  }

  /** Visits pages until {@code visitor} returns false. Only the last page can be empty. */
  CompletableFuture<Void> run(Function<List<StoredRow>, CompletableFuture<Boolean>> visitor) {
    return Futures.repeatWhile(
        () ->
            Futures.runAll(cursors, Cursor::fillBuffer)
                .thenCompose(
                    unused -> {
                      boolean finished = drainBuffers().equals(endKey);
                      return finished || reachesLimit(page, PAGE_ROW_COUNT / 2, PAGE_BYTE_COUNT / 2)
                          ? visitor.apply(takePage()).thenApply(more -> more && !finished)
                          : completedFuture(true);
                    }));
  }

  /**
   * Adds to the page the rows below the key that every cursor has reached, and returns that key.
   */
  private ByteString drainBuffers() {
    ByteString limit =
        Collections.min(Lists.transform(cursors, cursor -> cursor.nextKey), KEY_ORDER);
    for (Cursor cursor : cursors) {
      while (!cursor.buffer.isEmpty()
          && KEY_ORDER.compare(cursor.buffer.element().address().key(), limit) < 0) {
        page.add(cursor.buffer.remove());
      }
    }
    return limit;
  }

  private List<StoredRow> takePage() {
    List<StoredRow> sorted =
        page.stream().sorted(Comparator.comparing(row -> row.address().key(), KEY_ORDER)).toList();
    page.clear();
    return sorted;
  }
}
