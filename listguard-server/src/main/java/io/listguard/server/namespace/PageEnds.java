package io.listguard.server.namespace;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import io.listguard.protocol.RequestException;
import io.listguard.protocol.wire.ErrorCode;
import io.listguard.protocol.wire.PageEnd;
import io.listguard.server.index.coordinator.Index;
import io.listguard.server.index.coordinator.Transaction;
import io.listguard.server.index.format.KeyBuilder;
import io.listguard.server.index.format.RenameRows;
import io.listguard.server.index.format.RenameRows.Role;
import io.listguard.server.index.format.Rows;
import io.listguard.server.index.format.Table;
import io.listguard.server.index.proto.RowQuery;
import io.listguard.server.namespace.RenameLog.Operand;
import io.listguard.server.namespace.RenameLog.Side;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Protects S3 listings that continue from a page's last key, which names no snapshot.
 *
 * <p>Such a request may continue any recent page that ended at its key or, if there is none, the
 * last one that did. Older pages do not count, or a listing that starts again could never pass.
 *
 * <p>A page end is logged twice like a request id, so its rows expire with the history horizon: as
 * a recent page under the start of its period, and as the last page under a later timestamp.
 */
public record PageEnds(Index index) {
  private static final long PERIOD_NANOS = Duration.ofSeconds(30).toNanos();

  /** Covers the 90 s for which a continuation token stays valid by default. */
  private static final int PERIOD_COUNT = 4;

  public CompletableFuture<Void> recordEnd(PageEnd end) {
    ByteString value = end.toBuilder().clearPrefix().clearLastKey().build().toByteString();
    return index
        .takeTimestamp()
        .thenCompose(
            timestamp -> {
              if (end.getSnapshotTimestamp() <= 0 || end.getSnapshotTimestamp() > timestamp) {
                throw new RequestException(
                    ErrorCode.INVALID_ARGUMENT,
                    "snapshot_timestamp " + end.getSnapshotTimestamp() + " has not been issued");
              }
              Transaction transaction = index.beginTransaction();
              transaction.putRowIfAbsent(
                  getPartition(end),
                  createKey(end, timestamp, end.getListedKeyRenamed())
                      .add(end.getSnapshotTimestamp())
                      .build(),
                  value);
              transaction.putRow(
                  getPartition(end),
                  createLastPageKey(end, timestamp, /* age= */ 0).build(),
                  value);
              return transaction.commit().thenRun(() -> {});
            });
  }

  /**
   * Fails if a page ended at {@code end}, and later renames may have moved a file across it.
   * Returns {@code listed_key_renamed} for the end of the next page.
   */
  public CompletableFuture<Boolean> checkEnd(PageEnd end) {
    if (!end.getLastKey().startsWith(end.getPrefix())) {
      return completedFuture(false);
    }
    return index
        .takeTimestamp()
        .thenCompose(
            timestamp ->
                findPages(end, timestamp).thenCompose(pages -> checkPages(end, pages, timestamp)));
  }

  private CompletableFuture<Boolean> checkPages(PageEnd end, List<PageEnd> pages, long timestamp) {
    if (pages.isEmpty()) {
      return completedFuture(false);
    }
    long since = pages.stream().mapToLong(PageEnd::getSnapshotTimestamp).min().orElseThrow();
    return new RenameLog(index)
        .findOperands(end, since, timestamp)
        .thenApply(
            operands -> {
              // A listed file may leave the prefix, and return after any later page.
              boolean listedKeyRenamed =
                  pages.stream().anyMatch(PageEnd::getListedKeyRenamed)
                      || operands.contains(new Operand(Role.SOURCE, Side.LISTED));
              if (operands.stream().map(Operand::side).distinct().count() > 1
                  || (listedKeyRenamed
                      && operands.contains(new Operand(Role.DESTINATION, Side.UNLISTED)))) {
                throw new RequestException(
                    ErrorCode.SNAPSHOT_EXPIRED,
                    "Keys were renamed across '"
                        + end.getLastKey()
                        + "' after a page ended there; list again with NextMarker or a continuation token");
              }
              return listedKeyRenamed;
            });
  }

  /** Returns the oldest recent page of each period and kind, or else the last page. */
  private CompletableFuture<List<PageEnd>> findPages(PageEnd end, long timestamp) {
    List<KeyBuilder> recentKeys = new ArrayList<>();
    for (int age = 0; age < PERIOD_COUNT; age++) {
      for (boolean listedKeyRenamed : List.of(false, true)) {
        recentKeys.add(
            createKey(end, Math.max(0, timestamp - age * PERIOD_NANOS), listedKeyRenamed));
      }
    }
    List<KeyBuilder> lastKeys =
        List.of(
            createLastPageKey(end, timestamp, /* age= */ 0),
            createLastPageKey(end, timestamp, /* age= */ 1));
    return readPages(end, recentKeys, timestamp)
        .thenCompose(
            recent ->
                recent.isEmpty()
                    ? readPages(end, lastKeys, timestamp)
                        .thenApply(
                            pages ->
                                pages.stream()
                                    .limit(1)
                                    .filter(
                                        page ->
                                            timestamp - page.getSnapshotTimestamp()
                                                <= RenameRows.RETENTION_NANOS)
                                    .toList())
                    : completedFuture(recent));
  }

  /** Reads the first row under each of {@code keys}. */
  private CompletableFuture<List<PageEnd>> readPages(
      PageEnd end, List<KeyBuilder> keys, long timestamp) {
    List<RowQuery> queries =
        keys.stream()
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
                    .map(row -> Rows.parse(PageEnd.parser(), row.value()))
                    .toList());
  }

  private int getPartition(PageEnd end) {
    return Math.floorMod(hashEnd(end), index.getPartitionCount());
  }

  private static KeyBuilder createKey(PageEnd end, long timestamp, boolean listedKeyRenamed) {
    return Table.REQUEST
        .newKey()
        .add(timestamp - timestamp % PERIOD_NANOS)
        .add(hashEnd(end))
        .add(listedKeyRenamed ? "renamed" : "unchanged");
  }

  /** The row expires one to two retentions after {@code timestamp}, less {@code age} retentions. */
  private static KeyBuilder createLastPageKey(PageEnd end, long timestamp, int age) {
    long expiry = (timestamp / RenameRows.RETENTION_NANOS + 2 - age) * RenameRows.RETENTION_NANOS;
    return Table.REQUEST.newKey().add(expiry).add(hashEnd(end)).add("last");
  }

  private static long hashEnd(PageEnd end) {
    return Hashing.sha256().hashString(end.getPrefix() + '\0' + end.getLastKey(), UTF_8).asLong();
  }
}
