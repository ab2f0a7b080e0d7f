package io.listguard.server.index.format;

import io.listguard.server.index.coordinator.Index;

/**
 * The structure of a directory id: a number that is never reused, one bit that says whether the
 * directory was found in the store, and the partition that holds its parent link. With both facts
 * in the id, creating a directory writes to one partition only.
 */
public final class DirectoryIds {
  public static final int MAX_PARTITION_COUNT = 1 << 10;
  private static final long BACKED_BIT = MAX_PARTITION_COUNT;

  public static final long ROOT = BACKED_BIT;

  /** No directory has this id. A move of it announces a change of the protected paths. */
  public static final long PROTECTED_PATHS = 1;

  /** No directory has this id. A move of it announces the end of a restore's attempt or phase. */
  public static final long RESTORE_PHASE = 2;

  /** No directory has this id. A move of it announces a change of the directory modes. */
  public static final long MODE_RULES = 110;

  /** No directory has this id. A move of it announces a change of a retention or a snapshot. */
  public static final long HISTORY_RULES = 150;

  /** The directory of the retained entries. It has no entry, so no listing reaches it. */
  public static final long HISTORY = create(1L << 50, /* backed= */ false, /* linkPartition= */ 0);

  /** Stands for the parent of {@link #HISTORY} in paths. It has no slots. */
  public static final long HISTORY_PARENT = HISTORY + 2 * BACKED_BIT;

  /**
   * No directory has an id from this one to {@link #MAX_PARTITION_COUNT}. The history of those ids
   * holds the puts and deletes that may have changed no entry.
   */
  public static final int FIRST_KEY_CHANGE_LOG = MAX_PARTITION_COUNT - 64;

  private DirectoryIds() {}

  /**
   * Returns a unique key for hash maps, in which ids collide because their low bits take few
   * values.
   */
  public static long toHashKey(long directoryId) {
    return directoryId ^ (directoryId >>> 11);
  }

  /** Builds an id from a {@code number} that {@link Index#allocateNumbers} returned. */
  public static long create(long number, boolean backed, int linkPartition) {
    return number * 2 * BACKED_BIT | (backed ? BACKED_BIT : 0) | linkPartition;
  }

  /** Returns whether the directory has a backing prefix, and so is merged until it is imported. */
  public static boolean isBacked(long directoryId) {
    return (directoryId & BACKED_BIT) != 0;
  }

  public static int getLinkPartition(long directoryId) {
    return (int) (directoryId & (MAX_PARTITION_COUNT - 1));
  }
}
