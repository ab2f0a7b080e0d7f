package io.listguard.server.namespace;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import io.listguard.protocol.RequestException;
import io.listguard.protocol.wire.ErrorCode;
import io.listguard.protocol.wire.PageEnd;
import io.listguard.server.index.coordinator.Index;
import io.listguard.server.index.coordinator.Transaction;
import io.listguard.server.index.format.KeyBuilder;
import io.listguard.server.index.format.Rows;
import io.listguard.server.index.format.Table;
import io.listguard.server.index.proto.RowQuery;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Protects S3 listings that continue from a page's last key, which names no snapshot.
 *
 * <p>A page end is logged like a request id, under the start of its period, so its row expires with
 * the history horizon.
 */
public record PageEnds(Index index) {
  private static final long PERIOD_NANOS = Duration.ofSeconds(30).toNanos();

  /** Covers the 90 s for which a continuation token stays valid by default. */
  private static final int PERIOD_COUNT = 4;

  public CompletableFuture<Void> recordEnd(PageEnd end) {
    return index
        .takeTimestamp()
        .thenCompose(
            timestamp -> {
              Transaction transaction = index.beginTransaction();
              transaction.putRowIfAbsent(
                  getPartition(end),
                  createKey(end, timestamp).add(end.getSnapshotTimestamp()).build(),
                  ByteString.EMPTY);
              return transaction.commit().thenRun(() -> {});
            });
  }

  /** Fails if a recent page ended at {@code end}, and later renames touched both sides of it. */
  public CompletableFuture<Void> checkEnd(PageEnd end) {
    return index
        .takeTimestamp()
        .thenCompose(
            timestamp ->
                findOldestSnapshot(end, timestamp)
                    .thenCompose(
                        snapshot ->
                            snapshot.isEmpty()
                                ? CompletableFuture.completedFuture(null)
                                : new RenameLog(index)
                                    .findRenamedKeys(snapshot.getAsLong(), timestamp)
                                    .thenAccept(
                                        keys -> {
                                          if (keys.stream()
                                                  .flatMap(key -> findSides(end, key))
                                                  .distinct()
                                                  .count()
                                              > 1) {
                                            throw new RequestException(
                                                ErrorCode.SNAPSHOT_EXPIRED,
                                                "Keys were renamed across '"
                                                    + end.getLastKey()
                                                    + "' after a page ended there; list again with NextMarker or a continuation token");
                                          }
                                        })));
  }

  private CompletableFuture<OptionalLong> findOldestSnapshot(PageEnd end, long timestamp) {
    List<RowQuery> queries =
        LongStream.range(0, PERIOD_COUNT)
            .mapToObj(age -> createKey(end, Math.max(0, timestamp - age * PERIOD_NANOS)))
            .map(
                key ->
                    RowQuery.newBuilder()
                        .setStartKey(key.build())
                        .setEndKey(key.buildPrefixEnd())
                        .setLimit(1)
                        .build())
            .toList();
    return index
        .readRows(getPartition(end), queries, timestamp)
        .thenApply(
            results ->
                results.stream()
                    .flatMap(List::stream)
                    .mapToLong(row -> Rows.getNumber(row.key(), 2))
                    .min());
  }

  /**
   * Returns whether the listed keys at and under {@code key} are after the end, before it, or both.
   */
  private static Stream<Boolean> findSides(PageEnd end, String key) {
    if (key.isEmpty() || end.getLastKey().startsWith(key + "/")) {
      return Stream.of(false, true);
    }
    return Stream.of(key, key + "/")
        .filter(listed -> listed.startsWith(end.getPrefix()))
        .map(listed -> Rows.compareText(listed, end.getLastKey()) > 0);
  }

  private int getPartition(PageEnd end) {
    return Math.floorMod(hashEnd(end), index.getPartitionCount());
  }

  private static KeyBuilder createKey(PageEnd end, long timestamp) {
    return Table.REQUEST.newKey().add(timestamp - timestamp % PERIOD_NANOS).add(hashEnd(end));
  }

  private static long hashEnd(PageEnd end) {
    return Hashing.sha256().hashString(end.getPrefix() + '\0' + end.getLastKey(), UTF_8).asLong();
  }
}
