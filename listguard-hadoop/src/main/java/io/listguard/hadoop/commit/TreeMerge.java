package io.listguard.hadoop.commit;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Lists;
import io.listguard.client.Batch;
import io.listguard.client.DeleteMode;
import io.listguard.client.ListGuardClient;
import io.listguard.client.NotAppliedException;
import io.listguard.client.listing.Listing;
import io.listguard.common.Futures;
import io.listguard.hadoop.HadoopErrors;
import io.listguard.protocol.listing.ListingEntry;
import io.listguard.protocol.wire.ErrorCode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Moves everything under one directory into another in one batch. A directory that the destination
 * lacks moves as a whole; only directories that exist on both sides move file by file.
 *
 * @param deletedPaths paths that the same batch deletes first, if they exist
 * @param replacePartitions whether a subdirectory that holds files replaces its counterpart
 */
record TreeMerge(ListGuardClient client, Set<String> deletedPaths, boolean replacePartitions) {
  private static final int MAX_CONCURRENT_DIRECTORIES = 64;

  private record Move(String source, String destination) {
    Move resolveChild(String name) {
      return new Move(
          source + "/" + name, (destination.equals("/") ? "" : destination) + "/" + name);
    }
  }

  /** A directory's move, with its entries if its destination exists. */
  private record Inspection(Move move, @Nullable Listing entries) {}

  /**
   * Merges {@code source}, which must not change meanwhile, together with the operations of {@code
   * initialBatch}. Plans again while concurrent writers invalidate the plan.
   */
  void mergeInto(String source, String destination, Supplier<Batch> initialBatch)
      throws IOException {
    var root = new Move(source, destination);
    Batch batch = planBatch(root, initialBatch.get());
    while (true) {
      try {
        client.apply(batch);
        return;
      } catch (NotAppliedException e) {
        if (e.getCode() != ErrorCode.ALREADY_EXISTS && e.getCode() != ErrorCode.NOT_FOUND) {
          throw e;
        }
        Batch refused = batch;
        batch = planBatch(root, initialBatch.get());
        if (batch.equals(refused)) {
          throw e;
        }
      }
    }
  }

  private Batch planBatch(Move root, Batch batch) throws IOException {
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
