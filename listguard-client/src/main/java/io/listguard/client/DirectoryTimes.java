package io.listguard.client;

/**
 * The index knows only when a client created a directory, and not even that for one from the store.
 * A tool that cleans up by age must not take that for the time of the newest child, so it is given
 * the current time, as by S3A (journal/983-directory-times.md).
 */
public final class DirectoryTimes {
  private DirectoryTimes() {}

  /** Returns the modification time to show for an entry whose stored time is {@code timeMillis}. */
  public static long getShownTimeMillis(boolean isDirectory, long timeMillis) {
    return isDirectory ? Math.max(timeMillis, System.currentTimeMillis()) : timeMillis;
  }
}
