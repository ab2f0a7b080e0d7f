package io.listguard.client;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Deletes and renames that take effect at one instant, or not at all. The deletes are applied
 * first. Every parent path refers to the namespace before the batch, and no destination may be
 * under a source or a deleted path. A batch is not thread-safe.
 */
public final class Batch {
  record Deletion(String path, DeleteMode mode, @Nullable String expectedEtag) {}

  record Move(String source, String destination, boolean overwrite) {}

  private final List<Deletion> deletions = new ArrayList<>();
  private final List<Move> moves = new ArrayList<>();

  public Batch delete(String path, DeleteMode mode) {
    deletions.add(new Deletion(path, mode, null));
    return this;
  }

  /** Adds the delete of a file, which fails with {@code PRECONDITION_FAILED} for another ETag. */
  public Batch deleteIfMatch(String path, String expectedEtag) {
    deletions.add(new Deletion(path, DeleteMode.FILE, expectedEtag));
    return this;
  }

  /** Adds a rename with the rules of {@link ListGuardClient#rename(String, String, boolean)}. */
  public Batch rename(String source, String destination, boolean overwrite) {
    moves.add(new Move(source, destination, overwrite));
    return this;
  }

  /** Returns the source of each rename, in order. */
  public List<String> getRenameSources() {
    return moves.stream().map(Move::source).toList();
  }

  public int getOperationCount() {
    return deletions.size() + moves.size();
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Batch batch
        && deletions.equals(batch.deletions)
        && moves.equals(batch.moves);
  }

  @Override
  public int hashCode() {
    return Objects.hash(deletions, moves);
  }

  List<Deletion> getDeletions() {
    return deletions;
  }

  List<Move> getMoves() {
    return moves;
  }
}
