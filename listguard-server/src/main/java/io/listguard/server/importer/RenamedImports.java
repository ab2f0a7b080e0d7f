package io.listguard.server.importer;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.base.Strings;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.listguard.common.Futures;
import io.listguard.protocol.NamespacePath;
import io.listguard.protocol.wire.DirectoryEntry;
import io.listguard.protocol.wire.Entry;
import io.listguard.server.bucket.proto.ImportSource;
import io.listguard.server.bucket.proto.ImportTask;
import io.listguard.server.bucket.proto.RetainedTombstone;
import io.listguard.server.bucket.queue.WorkRecorder;
import io.listguard.server.bucket.read.StoreProbe;
import io.listguard.server.bucket.rows.EarlierWriteTasks;
import io.listguard.server.bucket.rows.ReconcilerKeys;
import io.listguard.server.bucket.rows.RetainedTombstones;
import io.listguard.server.bucket.rows.StoredRow;
import io.listguard.server.index.coordinator.Transaction;
import io.listguard.server.index.format.Table;
import io.listguard.server.namespace.IndexedDirectory;
import io.listguard.server.namespace.Location;
import io.listguard.server.namespace.NamespaceChange.Moved;
import io.listguard.server.namespace.PathResolver;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * Lets the pending imports of earlier writes follow the renames of one transaction. A rename at or
 * above an import's directory moves that import. A rename below it gets an import of its own, and
 * its retained tombstone keeps the first import out of the old path.
 *
 * <p>Invariant: an import lists every path that its directory has had, and adds nothing once that
 * directory has another path token. So a rename that misses an import only leaves objects hidden.
 */
public final class RenamedImports {
  /** Each rename of a subdirectory adds an import, so a loop of renames needs a bound. */
  private static final int MAX_PREFIX_COUNT = 9;

  /** A rename must not grow with its subtree, and conflicts with each import that it moves. */
  private static final int MAX_IMPORT_COUNT = 64;

  /** An import whose {@code directory} is at its prefix. */
  private record PendingImport(StoredRow row, ImportTask task, IndexedDirectory directory) {}

  /**
   * @param removedPrefixes those whose retained tombstones cover the objects of {@code task}. It
   *     cannot read them later, because the rename replaces some.
   */
  private record MovedImport(ImportTask task, List<String> removedPrefixes) {}

  private final WorkRecorder recorder;
  private final RetainedTombstones retained;
  private final PathResolver paths;
  private final NavigableMap<String, Moved> movesBySource = new TreeMap<>();

  /** See {@link io.listguard.server.namespace.NamespaceListener#moveImports}. */
  public RenamedImports(
      WorkRecorder recorder,
      RetainedTombstones retained,
      PathResolver paths,
      Collection<Moved> moves) {
    this.recorder = recorder;
    this.retained = retained;
    this.paths = paths;
    for (Moved moved : moves) {
      // No import adds an object in a subdirectory of a temporary directory.
      if (!Iterables.any(
          moved.source().parent().path().getNames(), WorkRecorder::isTemporaryName)) {
        movesBySource.put(moved.source().toPath().toPrefix(), moved);
      }
    }
  }

  public CompletableFuture<Void> moveImports(Transaction transaction) {
    if (movesBySource.isEmpty()) {
      return completedFuture(null);
    }
    String commonPrefix = Strings.commonPrefix(movesBySource.firstKey(), movesBySource.lastKey());
    return new EarlierWriteTasks(retained.rows())
        .findOverlapping(ReconcilerKeys.getParentPrefix(commonPrefix))
        .thenCompose(rows -> locateImports(selectImports(rows)))
        .thenCompose(
            imports -> {
              List<MovedImport> movedImports = new ArrayList<>();
              imports.forEach(pending -> planMoves(transaction, pending, movedImports));
              return queueImports(transaction, movedImports);
            });
  }

  /** Above the limit, only the first rename of an import's own directory is followed. */
  private List<StoredRow> selectImports(List<StoredRow> rows) {
    List<StoredRow> affected = rows.stream().filter(this::isAffected).toList();
    List<StoredRow> firstRenames = affected.stream().filter(this::isFirstRename).toList();
    return affected.size() - firstRenames.size() <= MAX_IMPORT_COUNT ? affected : firstRenames;
  }

  private boolean isFirstRename(StoredRow row) {
    ImportTask task = row.parse(ImportTask.parser());
    return !task.hasSource() && movesBySource.containsKey(task.getPrefix());
  }

  private boolean isAffected(StoredRow row) {
    ImportTask task = row.parse(ImportTask.parser());
    return task.getCutoffEpochSecond() != 0
        && StoreProbe.isWithinKeyLimit(task.getPrefix())
        && (findMoveAtOrAbove(task.getPrefix()).isPresent()
            || !findMovesBelow(task.getPrefix()).isEmpty());
  }

  /** A batch can rename a directory and its ancestor, of which the deeper one decides the path. */
  private Optional<Moved> findMoveAtOrAbove(String prefix) {
    return Lists.reverse(ReconcilerKeys.getDirectoryPrefixes(prefix)).stream()
        .filter(movesBySource::containsKey)
        .findFirst()
        .map(movesBySource::get);
  }

  private Collection<Moved> findMovesBelow(String prefix) {
    String endPrefix = prefix.substring(0, prefix.length() - 1) + (char) ('/' + 1);
    return movesBySource.subMap(prefix, false, endPrefix, false).values();
  }

  private CompletableFuture<List<PendingImport>> locateImports(List<StoredRow> rows) {
    if (rows.isEmpty()) {
      return completedFuture(List.of());
    }
    return recorder
        .index()
        .takeTimestamp()
        .thenCompose(timestamp -> Futures.mapAll(rows, row -> locateImport(row, timestamp)))
        .thenApply(found -> found.stream().flatMap(Optional::stream).toList());
  }

  private CompletableFuture<Optional<PendingImport>> locateImport(StoredRow row, long timestamp) {
    ImportTask task = row.parse(ImportTask.parser());
    return paths
        .locate(NamespacePath.parseInternal("/" + task.getPrefix()), timestamp)
        .thenApply(
            location ->
                location instanceof Location.Directory found
                        && found.directory().getId() == task.getDirectoryId()
                        && (!task.hasSource()
                            || found.directory().pathToken() == task.getSource().getPathToken())
                    ? Optional.of(new PendingImport(row, task, found.directory()))
                    : Optional.empty());
  }

  private void planMoves(
      Transaction transaction, PendingImport pending, List<MovedImport> movedImports) {
    ImportTask task = pending.task();
    if (task.hasSource()) {
      // Once it has ended, the tombstones that hide its objects may be pruned.
      pending.row().requireUnchanged(transaction);
    }
    Optional<Moved> above = findMoveAtOrAbove(task.getPrefix());
    if (above.isPresent()) {
      List<DirectoryEntry> entries = pending.directory().pathEntries();
      List<String> names = pending.directory().path().getNames();
      IndexedDirectory directory = resolveDestination(above.get());
      for (int i = above.get().source().parent().pathIds().size() + 1; i < names.size(); i++) {
        directory =
            directory.resolveChild(
                names.get(i), Entry.newBuilder().setDirectory(entries.get(i)).build());
      }
      pending.row().address().delete(transaction);
      movedImports.add(createImport(task, /* suffix= */ "", above.get(), directory));
    }
    for (Moved below : findMovesBelow(task.getPrefix())) {
      String suffix = below.source().toPath().toPrefix().substring(task.getPrefix().length());
      movedImports.add(createImport(task, suffix, below, resolveDestination(below)));
    }
  }

  private static IndexedDirectory resolveDestination(Moved moved) {
    return moved.destination().parent().resolveChild(moved.destination().name(), moved.entry());
  }

  /** Returns the part of {@code task} under {@code suffix}, which is now in {@code directory}. */
  private static MovedImport createImport(
      ImportTask task, String suffix, Moved moved, IndexedDirectory directory) {
    List<String> prefixes = EarlierWriteTasks.getPrefixes(task);
    ImportTask.Builder next =
        task.toBuilder().setDirectoryId(directory.getId()).setPrefix(directory.path().toPrefix());
    ImportSource.Builder source =
        next.getSourceBuilder()
            .setPrefix(prefixes.get(0) + suffix)
            .setPathToken(directory.pathToken())
            .clearIntermediatePrefixes();
    prefixes.stream().skip(1).forEach(prefix -> source.addIntermediatePrefixes(prefix + suffix));
    if (task.hasSource()) {
      return new MovedImport(
          next.build(),
          prefixes.stream()
              .flatMap(
                  prefix ->
                      ReconcilerKeys.getDirectoryPrefixes(suffix).stream().map(prefix::concat))
              .toList());
    }
    source.setRenameEpochSecond(moved.removal().getLatestEpochSecond());
    return new MovedImport(
        next.clearRequestEpochSecond().build(),
        ReconcilerKeys.getDirectoryPrefixes(source.getPrefix()));
  }

  private CompletableFuture<Void> queueImports(Transaction transaction, List<MovedImport> imports) {
    return retained
        .findPrefixes(
            imports.stream().flatMap(moved -> moved.removedPrefixes().stream()).distinct().toList())
        .thenAccept(
            tombstones -> {
              for (MovedImport moved : imports) {
                long removedSecond =
                    moved.removedPrefixes().stream()
                        .flatMap(prefix -> tombstones.get(prefix).stream())
                        .mapToLong(RetainedTombstone::getEpochSecond)
                        .reduce(moved.task().getSource().getRemovedEpochSecond(), Math::max);
                if (removedSecond < moved.task().getCutoffEpochSecond()
                    && EarlierWriteTasks.getPrefixes(moved.task()).size() <= MAX_PREFIX_COUNT) {
                  ImportTask.Builder task = moved.task().toBuilder();
                  task.getSourceBuilder().setRemovedEpochSecond(removedSecond);
                  ReconcilerKeys.locateImport(
                          Table.IMPORT, task.getPrefix(), recorder.createToken())
                      .put(transaction, task.build());
                }
              }
            });
  }
}
