package io.listguard.client.merge;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.listguard.client.Batch;
import io.listguard.client.DeleteMode;
import io.listguard.client.ListGuardClient;
import io.listguard.client.listing.Listing;
import io.listguard.client.merge.CommitRules.ConflictAction;
import io.listguard.client.merge.CommitRules.MergeMode;
import io.listguard.common.Futures;
import io.listguard.protocol.listing.ListingEntry;
import java.nio.file.FileAlreadyExistsException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Plans the batch that moves everything under one directory into another. A directory that the
 * destination lacks moves as a whole; only directories that exist on both sides move file by file.
 *
 * <p>Invariant: the index refuses the batch if a path that it deletes has disappeared or a
 * destination has appeared since it was planned. So the rules hold at the instant of the commit.
 */
public record TreeMerge(ListGuardClient client, CommitRules rules) {
  private static final int MAX_CONCURRENT_DIRECTORIES = 128;

  /** A move, with the entries of its source if its destination exists. */
  private record Inspection(Move move, @Nullable Listing entries) {}

  /**
   * The source of {@code root} must not change until the batch is applied. Fails with {@link
   * FileAlreadyExistsException} for a path whose action is {@link ConflictAction#FAIL}.
   */
  public CompletableFuture<Batch> planBatch(Move root) {
    var batch = new Batch();
    List<String> replacedPaths =
        rules.actionsByPath().keySet().stream()
            .filter(path -> rules.actionsByPath().get(path) == ConflictAction.REPLACE)
            .toList();
    Queue<String> uncheckedPaths = new ArrayDeque<>(replacedPaths);
    Queue<Move> pending = new ArrayDeque<>(List.of(root));
    return Futures.repeatWhile(() -> planDeletes(uncheckedPaths, batch))
        .thenCompose(unused -> Futures.repeatWhile(() -> planMoves(pending, root, batch)))
        .thenApply(unused -> batch);
  }

  /** Plans the first of {@code paths}, and returns whether any remain. */
  private CompletableFuture<Boolean> planDeletes(Queue<String> paths, Batch batch) {
    return Futures.filterAll(removeGroup(paths), client::existsAsync)
        .thenApply(
            existing -> {
              existing.forEach(path -> batch.delete(path, DeleteMode.RECURSIVE));
              return !paths.isEmpty();
            });
  }

  /** Plans the first of {@code moves}, adds their children, and returns whether any remain. */
  private CompletableFuture<Boolean> planMoves(Queue<Move> moves, Move root, Batch batch) {
    return Futures.mapAll(removeGroup(moves), this::inspectMove)
        .thenApply(
            inspections -> {
              for (Inspection inspection : inspections) {
                boolean replaceable =
                    rules.mode() == MergeMode.REPLACE_PARTITIONS && !inspection.move().equals(root);
                moves.addAll(planMove(inspection, replaceable, batch));
              }
              return !moves.isEmpty();
            });
  }

  private static <T> List<T> removeGroup(Queue<T> queue) {
    return Stream.generate(queue::remove)
        .limit(Math.min(queue.size(), MAX_CONCURRENT_DIRECTORIES))
        .toList();
  }

  private @Nullable ConflictAction getAction(Move move) {
    return rules.actionsByPath().get(move.destination());
  }

  private CompletableFuture<Inspection> inspectMove(Move move) {
    var wholeMove = completedFuture(new Inspection(move, null));
    if (getAction(move) == ConflictAction.REPLACE) {
      return wholeMove;
    }
    // A destination with an action may stay unchanged, and so needs no handle.
    return (getAction(move) == null
            ? client.resolveIfExistsAsync(move.destination())
            : client.existsAsync(move.destination()))
        .thenCompose(
            exists ->
                exists
                    ? client.listAsync(move.source()).thenApply(all -> new Inspection(move, all))
                    : wholeMove);
  }

  /** Adds the operations of one move and returns the children that remain to be inspected. */
  private List<Move> planMove(Inspection inspection, boolean replaceable, Batch batch) {
    Move move = inspection.move();
    Listing entries = inspection.entries();
    ConflictAction action = getAction(move);
    if (entries == null || action == ConflictAction.REPLACE_IF_EMPTY) {
      batch.rename(move.source(), move.destination(), /* overwrite= */ entries != null);
    } else if (action == ConflictAction.FAIL) {
      throw new CompletionException(new FileAlreadyExistsException(move.destination()));
    } else if (replaceable && !entries.stream().allMatch(ListingEntry::isDirectory)) {
      batch
          .delete(move.destination(), DeleteMode.RECURSIVE)
          .rename(move.source(), move.destination(), /* overwrite= */ false);
    } else if (action != ConflictAction.SKIP) {
      return planEntries(move, entries, batch);
    }
    return List.of();
  }

  private List<Move> planEntries(Move directory, Listing entries, Batch batch) {
    List<Move> remaining = new ArrayList<>();
    for (ListingEntry entry : entries) {
      Move child = directory.resolveChild(entry.name());
      if (entry.isDirectory() || getAction(child) != null) {
        remaining.add(child);
      } else {
        boolean overwrite = rules.mode() == MergeMode.REPLACE_FILES || entry.name().startsWith("_");
        batch.rename(child.source(), child.destination(), overwrite);
      }
    }
    return remaining;
  }
}
