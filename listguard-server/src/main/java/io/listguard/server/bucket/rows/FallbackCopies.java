package io.listguard.server.bucket.rows;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import io.listguard.common.Futures;
import io.listguard.objectstore.ObjectSummary;
import io.listguard.protocol.wire.Entry;
import io.listguard.protocol.wire.FileEntry;
import io.listguard.server.bucket.proto.FallbackCopy;
import io.listguard.server.namespace.KeyAbsence;
import io.listguard.server.namespace.StoreView;
import java.time.Instant;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/**
 * Reads the rows of fallback copies: staging objects that preserve a version of a natural key.
 *
 * <p>Invariant: a row is written with its copy's claim, and is pending until the acknowledgement.
 * It is deleted when the request fails, the version's own claim ends, or the copy's claim turns
 * into a delete.
 */
public record FallbackCopies(RowFinder rows) {
  /** A key has several rows only after concurrent attempts of a request, or repeated renames. */
  private static final int MAX_ROWS_PER_KEY = 32;

  /** Returns the acknowledged copies of {@code sourceKeys}, by source key. */
  public CompletableFuture<ListMultimap<String, FallbackCopy>> findCopies(
      Collection<String> sourceKeys) {
    return findRows(sourceKeys)
        .thenApply(
            found ->
                Multimaps.index(
                    found.values().stream().filter(copy -> !isPending(copy)).toList(),
                    FallbackCopy::getSourceKey));
  }

  public static boolean isPending(FallbackCopy copy) {
    return copy.getStagingEtag().isEmpty();
  }

  /**
   * Deletes the rows of the renamed versions of each key up to its date, to which no file refers
   * any more. Fails with a conflict if a row remains.
   */
  public CompletableFuture<Void> deleteRows(Map<String, Long> secondsByKey) {
    return findCopies(secondsByKey.keySet())
        .thenCompose(
            copies -> {
              var changes = new ChangeBatch(rows.index());
              secondsByKey.forEach(
                  (key, second) ->
                      copies.get(key).stream()
                          .filter(
                              copy ->
                                  copy.getCutoffEpochSecond() != 0
                                      && copy.getSourceEpochSecond() <= second)
                          .map(rows.rowKeys()::locateFallback)
                          .forEach(address -> changes.add(address.partition(), address::delete)));
              return changes.commitAll("The row of a fallback copy");
            });
  }

  /** As {@link #findCopies}, but includes the pending ones. */
  public CompletableFuture<ListMultimap<String, FallbackCopy>> findRows(
      Collection<String> sourceKeys) {
    if (sourceKeys.isEmpty()) {
      return completedFuture(ArrayListMultimap.create());
    }
    return Futures.mapAll(
            Multimaps.index(sourceKeys, rows.rowKeys()::getPartition).asMap().entrySet(),
            group ->
                rows.runQueries(
                    group.getKey(),
                    group.getValue().stream()
                        .map(ReconcilerKeys::newFallbackKey)
                        .map(prefix -> RowFinder.createRangeQuery(prefix, MAX_ROWS_PER_KEY))
                        .toList()))
        .thenApply(
            partitions ->
                Multimaps.index(
                    partitions.stream()
                        .flatMap(List::stream)
                        .flatMap(List::stream)
                        .map(row -> row.parse(FallbackCopy.parser()))
                        .toList(),
                    FallbackCopy::getSourceKey));
  }

  /** Returns the copy of the latest version among those of {@code copies} that match. */
  public static Optional<FallbackCopy> selectLatest(
      List<FallbackCopy> copies, Predicate<FallbackCopy> condition) {
    return copies.stream()
        .filter(condition)
        .max(Comparator.comparingLong(FallbackCopy::getSourceEpochSecond));
  }

  /**
   * Returns the copy of the latest version that the rename of {@code file} at {@code renameSecond}
   * covers. That may be a direct overwrite which the entry does not have yet.
   */
  public static Optional<FallbackCopy> selectForFile(
      List<FallbackCopy> copies, Entry file, long renameSecond, KeyAbsence absence) {
    long firstRenameSecond = absence.startSecond() == 0 ? renameSecond : absence.startSecond();
    Predicate<FallbackCopy> matchesEntry =
        copy -> copy.getSourceEtag().equals(StoreView.getObjectEtag(file.getFile()));
    return copies.stream()
        .filter(copy -> copy.getSourceEpochSecond() <= renameSecond)
        .filter(
            matchesEntry.or(
                copy ->
                    copy.getSourceEpochSecond() >= StoreView.getObjectSecond(file)
                        && copy.getCutoffEpochSecond() >= firstRenameSecond
                        && !absence.contains(copy.getSourceEpochSecond())
                        && !StoreView.isConcurrentWrite(
                            file.getFile(), copy.getSourceEtag(), copy.getSourceEpochSecond())))
        .max(
            Comparator.comparingLong(FallbackCopy::getSourceEpochSecond)
                .thenComparing(matchesEntry::test)
                // A later rename's copy may have read a write of the same bytes from the absence.
                .thenComparing(
                    copy ->
                        absence.startSecond() != 0
                            && copy.getCutoffEpochSecond() == absence.startSecond()));
  }

  /** Returns the preserved version as a listing of its natural key showed it. */
  public static ObjectSummary toSourceSummary(FallbackCopy copy) {
    return new ObjectSummary(
        copy.getSourceKey(),
        copy.getLength(),
        copy.getSourceEtag(),
        Instant.ofEpochSecond(copy.getSourceEpochSecond()));
  }

  /** Returns {@code file} with {@code copy} as its object. */
  public static FileEntry redirectToCopy(FileEntry file, FallbackCopy copy) {
    return file.toBuilder()
        .setObjectKey(copy.getStagingKey())
        .setObjectEtag(copy.getStagingEtag())
        .build();
  }
}
