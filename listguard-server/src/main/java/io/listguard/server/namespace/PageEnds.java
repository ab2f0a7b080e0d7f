package io.listguard.server.namespace;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Iterables;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import io.listguard.common.Futures;
import io.listguard.protocol.PageEndLimits;
import io.listguard.protocol.RequestException;
import io.listguard.protocol.wire.ErrorCode;
import io.listguard.protocol.wire.PageEnd;
import io.listguard.protocol.wire.PageEndUpdate;
import io.listguard.server.index.common.ConflictException;
import io.listguard.server.index.coordinator.Index;
import io.listguard.server.index.coordinator.Transaction;
import io.listguard.server.index.format.KeyBuilder;
import io.listguard.server.index.format.RenameRows;
import io.listguard.server.index.format.RenameRows.Role;
import io.listguard.server.index.format.Rows;
import io.listguard.server.index.proto.RowQuery;
import io.listguard.server.namespace.RenameLog.Operand;
import io.listguard.server.namespace.RenameLog.Side;
import io.listguard.server.storage.Row;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Protects one token's S3 listings that continue from a page's last key, which names no snapshot.
 *
 * <p>Such a request may continue any recent truncated page that ended at its key or, if there is
 * none, the last one that did. Older pages do not count, or a listing that starts again could never
 * pass. It may also follow a complete page, as in a loop that ends at an empty page.
 *
 * @param tokenId is empty for the shared key pair
 */
public record PageEnds(Index index, String tokenId) {
  public CompletableFuture<Void> updateEnds(PageEndUpdate update) {
    List<PageEnd> ends = new ArrayList<>(update.getAddedList());
    ends.addAll(update.getContinuedList());
    if (ends.size() > PageEndLimits.MAX_ENDS_PER_UPDATE
        || ends.stream().map(PageEnd::getPrefix).distinct().count() != 1) {
      throw new RequestException(
          ErrorCode.INVALID_ARGUMENT,
          "update_page_ends must have 1 to %d ends with one prefix"
              .formatted(PageEndLimits.MAX_ENDS_PER_UPDATE));
    }
    return index
        .takeTimestamp()
        .thenCompose(
            timestamp -> {
              var first = new PageEndRows(tokenId, ends.get(0), timestamp);
              int partition = first.getPartition(index.getPartitionCount());
              return Futures.mapAll(update.getContinuedList(), end -> findOwnRows(end, timestamp))
                  .thenCompose(
                      continued ->
                          commitUpdate(
                              partition,
                              update.getAddedList(),
                              continued.stream().flatMap(List::stream).toList(),
                              timestamp));
            });
  }

  /** Omits a last row that another listing has overwritten. */
  private CompletableFuture<List<Row>> findOwnRows(PageEnd end, long timestamp) {
    var rows = new PageEndRows(tokenId, end, timestamp);
    ByteString value = rows.encodeValue();
    return readRows(rows, Iterables.concat(rows.createRecentKeys(), rows.createLastKeys()))
        .thenApply(found -> found.stream().filter(row -> row.value().equals(value)).toList());
  }

  private CompletableFuture<Void> commitUpdate(
      int partition, List<PageEnd> added, List<Row> removed, long timestamp) {
    if (added.isEmpty() && removed.isEmpty()) {
      return completedFuture(null);
    }
    Transaction transaction = index.beginTransaction();
    for (Row row : removed) {
      transaction.requireRow(partition, row.key(), row.value());
      transaction.deleteRow(partition, row.key());
    }
    for (PageEnd end : added) {
      if (end.getSnapshotTimestamp() <= 0 || end.getSnapshotTimestamp() > timestamp) {
        throw new RequestException(
            ErrorCode.INVALID_ARGUMENT,
            "snapshot_timestamp " + end.getSnapshotTimestamp() + " has not been issued");
      }
      var rows = new PageEndRows(tokenId, end, timestamp);
      List<KeyBuilder> keys =
          end.getComplete()
              ? List.of(rows.createCompleteKey())
              : List.of(rows.createRecentKeys().get(0), rows.createLastKeys().get(0));
      keys.forEach(key -> transaction.putRow(partition, key.build(), rows.encodeValue()));
    }
    CompletableFuture<Void> committed = transaction.commit().thenRun(() -> {});
    // A row that stays can cause a refusal, but no wrong answer.
    return Futures.recover(
        committed,
        ConflictException.class,
        conflict ->
            removed.isEmpty() ? committed : commitUpdate(partition, added, List.of(), timestamp));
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
            timestamp -> {
              var rows = new PageEndRows(tokenId, end, timestamp);
              // An empty page repeats no file, and a complete one has omitted none.
              CompletableFuture<List<PageEnd>> completePages =
                  end.getNextPageEmpty()
                      ? completedFuture(List.of())
                      : readPages(rows, rows.createCompletePrefixes());
              return findTruncatedPages(rows)
                  .thenCompose(
                      truncated ->
                          checkTruncatedPages(rows, truncated)
                              .thenCombine(
                                  completePages.thenCompose(
                                      complete -> checkCompletePages(rows, complete, truncated)),
                                  Boolean::logicalOr));
            });
  }

  private CompletableFuture<Boolean> checkTruncatedPages(PageEndRows rows, List<PageEnd> pages) {
    if (pages.isEmpty()) {
      return completedFuture(false);
    }
    return new RenameLog(index)
        .findOperands(rows.end(), getOldestSnapshot(pages), rows.timestamp())
        .thenApply(
            operands -> {
              if (operands.stream().map(Operand::side).distinct().count() > 1) {
                throw createRefusal(rows.end());
              }
              return checkListedFiles(rows.end(), pages, operands);
            });
  }

  /**
   * A listing that starts again and ends a truncated page here passes renames that are not recent.
   */
  private CompletableFuture<Boolean> checkCompletePages(
      PageEndRows rows, List<PageEnd> pages, List<PageEnd> truncatedPages) {
    if (pages.isEmpty()) {
      return completedFuture(false);
    }
    long since =
        Longs.max(
            getOldestSnapshot(pages),
            rows.timestamp() - RenameRows.RETENTION_NANOS,
            truncatedPages.isEmpty()
                ? 0
                : getOldestSnapshot(truncatedPages) - PageEndRows.RECENT_NANOS);
    return new RenameLog(index)
        .findOperands(rows.end(), since, rows.timestamp())
        .thenApply(operands -> checkListedFiles(rows.end(), pages, operands));
  }

  /** Fails if a listed file may now be after {@code end}, and returns whether one was renamed. */
  private static boolean checkListedFiles(PageEnd end, List<PageEnd> pages, Set<Operand> operands) {
    // A listed file may leave the prefix, and return after any later page.
    boolean listedKeyRenamed =
        pages.stream().anyMatch(PageEnd::getListedKeyRenamed)
            || operands.contains(new Operand(Role.SOURCE, Side.LISTED));
    if (listedKeyRenamed && operands.contains(new Operand(Role.DESTINATION, Side.UNLISTED))) {
      throw createRefusal(end);
    }
    return listedKeyRenamed;
  }

  private static long getOldestSnapshot(List<PageEnd> pages) {
    return pages.stream().mapToLong(PageEnd::getSnapshotTimestamp).min().orElseThrow();
  }

  private static RequestException createRefusal(PageEnd end) {
    return new RequestException(
        ErrorCode.SNAPSHOT_EXPIRED,
        "Keys were renamed across '"
            + end.getLastKey()
            + "' after a page of this key pair ended there; list again with NextMarker or a"
            + " continuation token, or use a token that was created with --bookmarks");
  }

  /** Returns the oldest recent page of each period and kind, or else the last page. */
  private CompletableFuture<List<PageEnd>> findTruncatedPages(PageEndRows rows) {
    long oldestSnapshot = rows.timestamp() - RenameRows.RETENTION_NANOS;
    return readPages(rows, rows.createRecentPrefixes())
        .thenCompose(
            recent ->
                recent.isEmpty()
                    ? readPages(rows, rows.createLastKeys())
                        .thenApply(
                            pages ->
                                pages.stream()
                                    .limit(1)
                                    .filter(page -> page.getSnapshotTimestamp() >= oldestSnapshot)
                                    .toList())
                    : completedFuture(recent));
  }

  private CompletableFuture<List<PageEnd>> readPages(PageEndRows rows, List<KeyBuilder> prefixes) {
    return readRows(rows, prefixes)
        .thenApply(
            found -> found.stream().map(row -> Rows.parse(PageEnd.parser(), row.value())).toList());
  }

  /** Reads the first row under each of {@code prefixes}. */
  private CompletableFuture<List<Row>> readRows(PageEndRows rows, Iterable<KeyBuilder> prefixes) {
    List<RowQuery> queries = new ArrayList<>();
    for (KeyBuilder prefix : prefixes) {
      queries.add(
          RowQuery.newBuilder()
              .setStartKey(prefix.build())
              .setEndKey(prefix.buildPrefixEnd())
              .setLimit(1)
              .build());
    }
    return index
        .readRows(rows.getPartition(index.getPartitionCount()), queries, rows.timestamp())
        .thenApply(results -> results.stream().flatMap(List::stream).toList());
  }
}
