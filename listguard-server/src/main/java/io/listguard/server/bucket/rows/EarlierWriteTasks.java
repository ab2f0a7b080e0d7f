package io.listguard.server.bucket.rows;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.listguard.server.bucket.proto.ImportTask;
import io.listguard.server.index.format.Table;
import io.listguard.server.index.proto.RowQuery;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Reads the pending imports of writes that preceded their directory.
 *
 * <p>Invariant: while such an import has a source, no tombstone under it is dropped without being
 * retained. The object that a tombstone hides is then at another key than the tombstone's.
 */
public record EarlierWriteTasks(RowFinder rows) {
  private static final int MAX_ROW_COUNT = 4096;

  /** Returns each path that the directory of {@code task} has had. The first has the objects. */
  public static List<String> getPrefixes(ImportTask task) {
    return task.hasSource()
        ? Stream.of(
                List.of(task.getSource().getPrefix()),
                task.getSource().getIntermediatePrefixesList(),
                List.of(task.getPrefix()))
            .flatMap(List::stream)
            .distinct()
            .toList()
        : List.of(task.getPrefix());
  }

  /** Returns the rows of the imports at, above and below {@code prefix}. */
  public CompletableFuture<List<StoredRow>> findOverlapping(String prefix) {
    // Each rename of a directory calls this, and nearly always finds nothing. So it first asks in a
    // request that concurrent renames share.
    RowQuery probe = RowFinder.createRangeQuery(Table.IMPORT.newKey().add(prefix), /* limit= */ 1);
    return rows.runSmallQueries(ReconcilerKeys.GLOBAL_PARTITION, List.of(probe))
        .thenCompose(
            found -> found.get(0).isEmpty() ? completedFuture(List.of()) : scanAtOrBelow(prefix))
        .thenCombine(
            findAtOrAbove(ReconcilerKeys.getListingPrefix(prefix)),
            (below, above) -> Stream.concat(above.stream(), below.stream()).toList());
  }

  private CompletableFuture<List<StoredRow>> scanAtOrBelow(String prefix) {
    List<StoredRow> below = new ArrayList<>();
    return rows.scanRows(
            List.of(ReconcilerKeys.GLOBAL_PARTITION),
            Table.IMPORT.newKey().add(prefix),
            page -> {
              page.stream().filter(EarlierWriteTasks::isEarlierWriteTask).forEach(below::add);
              return completedFuture(true);
            })
        .thenApply(unused -> below);
  }

  /** Returns whether an import has followed a rename to {@code prefix} or to an ancestor. */
  public CompletableFuture<Boolean> hasRenamedImport(String prefix) {
    return findAtOrAbove(prefix)
        .thenApply(found -> found.stream().anyMatch(row -> parse(row).hasSource()));
  }

  /**
   * As {@link #hasRenamedImport}, also if the import has left that path since. It is one read,
   * because a rename moves the row, so it returns true if the table is too large.
   */
  public CompletableFuture<Boolean> mayHaveRenamedImport(String prefix) {
    return rows.readRange(ReconcilerKeys.GLOBAL_PARTITION, Table.IMPORT.newKey(), MAX_ROW_COUNT)
        .thenApply(
            found ->
                found.size() == MAX_ROW_COUNT
                    || found.stream()
                        .map(EarlierWriteTasks::parse)
                        .filter(ImportTask::hasSource)
                        .flatMap(task -> getPrefixes(task).stream())
                        .anyMatch(prefix::startsWith));
  }

  private CompletableFuture<List<StoredRow>> findAtOrAbove(String prefix) {
    if (prefix.isEmpty()) {
      return completedFuture(List.of());
    }
    return rows.runSmallQueries(
            ReconcilerKeys.GLOBAL_PARTITION,
            ReconcilerKeys.getDirectoryPrefixes(prefix).stream()
                .map(ancestor -> ReconcilerKeys.newImportKey(Table.IMPORT, ancestor))
                .map(range -> RowFinder.createRangeQuery(range, MAX_ROW_COUNT))
                .toList())
        .thenApply(
            results ->
                results.stream()
                    .flatMap(List::stream)
                    .filter(EarlierWriteTasks::isEarlierWriteTask)
                    .toList());
  }

  private static boolean isEarlierWriteTask(StoredRow row) {
    return parse(row).getOnlyEarlierWrites();
  }

  private static ImportTask parse(StoredRow row) {
    return row.parse(ImportTask.parser());
  }
}
