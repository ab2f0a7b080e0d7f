package io.listguard.server.bucket.rows;

import io.listguard.server.index.proto.Removal;

/** What the tombstone of a {@link Removal} hides, by the store's dates. */
public final class Removals {
  private Removals() {}

  /** Returns the latest date of a hidden object at the tombstone's own key. */
  public static long getObjectSecond(Removal removal) {
    return isDated(removal) ? removal.getLatestEpochSecond() : Long.MAX_VALUE;
  }

  /** Returns the latest date of a hidden object under the key, or 0 if the removal covered none. */
  public static long getSubtreeSecond(Removal removal) {
    return removal.getKind() == Removal.Kind.FILE || isNonRecursive(removal)
        ? 0
        : getObjectSecond(removal);
  }

  public static boolean isDated(Removal removal) {
    return removal.getLatestEpochSecond() != 0;
  }

  /** Returns whether a directory was removed because it looked empty. */
  public static boolean isNonRecursive(Removal removal) {
    return removal.getKind() == Removal.Kind.EMPTY_DIRECTORY
        || removal.getKind() == Removal.Kind.EMPTIED_PARENT
        || removal.getKind() == Removal.Kind.NAMED_MARKER;
  }
}
