package io.listguard.hadoop.commit;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Lists;
import io.listguard.client.Batch;
import io.listguard.client.DeleteMode;
import io.listguard.client.ListGuardClient;
import io.listguard.client.ListGuardException;
import io.listguard.client.OutcomeUnknownException;
import io.listguard.client.listing.Listing;
import io.listguard.common.Futures;
import io.listguard.hadoop.HadoopErrors;
import io.listguard.protocol.listing.ListingEntry;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Moves everything under one directory into another in one batch. A directory that the destination
 * lacks moves as a whole; only directories that exist on both sides move file by file.
 *
 * @param deletedPaths paths that the same batch deletes first, if they exist
 * @param replacePartitions whether a subdirectory that holds files replaces its counterpart
 */
record TreeMerge(ListGuardClient client, Set<String> deletedPaths, boolean replacePartitions) {
  private static final int MAX_UNKNOWN_OUTCOMES = 5;
  private static final int MAX_CONCURRENT_DIRECTORIES = 64;

  record Move(String source, String destination) {
    Move resolveChild(String name) {
      return new Move(
          source + "/" + name, (destination.equals("/") ? "" : destination) + "/" + name);
    }
  }

  /** A directory's move, with its entries if its destination exists. */
  private record Inspection(Move move, @Nullable Listing entries) {}

  /**
   * Merges {@code root}, whose source must not change meanwhile, unless the destination of {@code
   * marker} exists. The batch renames the marker too, so at most one batch is ever applied, and it
   * is safe to plan another after a conflict or an unknown outcome.
   */
  void mergeOnce(Move root, Move marker) throws IOException {
    Batch refusedBatch = null;
    int unknownOutcomeCount = 0;
    while (true) {
      Batch batch = null;
      try {
        batch = planBatch(root, marker);
        client.apply(batch);
        return;
      } catch (ListGuardException e) {
        if (isMarkerMoved(marker)) {
          return;
        }
        boolean retryable =
            switch (e.getCode()) {
              case OUTCOME_UNKNOWN -> ++unknownOutcomeCount < MAX_UNKNOWN_OUTCOMES;
              case ALREADY_EXISTS, NOT_FOUND -> batch != null && !batch.equals(refusedBatch);
              default -> false;
            };
        if (!retryable) {
          throw unknownOutcomeCount == 0
              ? e
              : new OutcomeUnknownException(root.destination() + " may have been committed", e);
        }
        refusedBatch = batch;
      }
    }
  }

  /** Returns false also if the index cannot answer. */
  private boolean isMarkerMoved(Move marker) throws IOException {
    return HadoopErrors.awaitResult(
        client.existsAsync(marker.destination()).exceptionally(unused -> false));
  }

  private Batch planBatch(Move root, Move marker) throws IOException {
    Batch batch = new Batch().rename(marker.source(), marker.destination(), /* overwrite= */ false);
    for (String path : deletedPaths) {
      if (client.exists(path)) {
        batch.delete(path, DeleteMode.RECURSIVE);
      }
    }
    List<Move> level = List.of(root);
    while (!level.isEmpty()) {
      List<Move> nextLevel = new ArrayList<>();
      for (List<Move> group : Lists.partition(level, MAX_CONCURRENT_DIRECTORIES)) {
        for (Inspection directory :
            HadoopErrors.awaitResult(Futures.mapAll(group, this::inspectMove))) {
          boolean replaceable = replacePartitions && !directory.move().equals(root);
          nextLevel.addAll(planDirectory(directory, replaceable, batch));
        }
      }
      level = nextLevel;
    }
    return batch;
  }

  private CompletableFuture<Inspection> inspectMove(Move move) {
    var wholeDirectory = completedFuture(new Inspection(move, null));
    if (deletedPaths.contains(move.destination())) {
      return wholeDirectory;
    }
    return client
        .existsAsync(move.destination())
        .thenCompose(
            exists ->
                exists
                    ? client.listAsync(move.source()).thenApply(all -> new Inspection(move, all))
                    : wholeDirectory);
  }

  /** Adds the operations of one directory and returns the subdirectories that remain. */
  private static List<Move> planDirectory(Inspection directory, boolean replaceable, Batch batch) {
    Move move = directory.move();
    Listing entries = directory.entries();
    List<Move> subdirectories = new ArrayList<>();
    if (entries == null) {
      batch.rename(move.source(), move.destination(), /* overwrite= */ false);
    } else if (replaceable && !entries.stream().allMatch(ListingEntry::isDirectory)) {
      batch
          .delete(move.destination(), DeleteMode.RECURSIVE)
          .rename(move.source(), move.destination(), /* overwrite= */ false);
    } else {
      for (ListingEntry entry : entries) {
        Move child = move.resolveChild(entry.name());
        if (entry.isDirectory()) {
          subdirectories.add(child);
        } else {
          // A file such as _SUCCESS is replaced, but a name clash must not destroy data.
          batch.rename(child.source(), child.destination(), entry.name().startsWith("_"));
        }
      }
    }
    return subdirectories;
  }
}
