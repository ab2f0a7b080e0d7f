package io.listguard.server.backup;

/**
 * One difference between a backup and the bucket.
 *
 * @param path ends in a slash for a directory
 * @param objectKey empty if no object is involved
 */
public record Difference(Kind kind, String path, String objectKey) {
  /** What the restore found, and what it did. */
  public enum Kind {
    /** The object was written after the backup, and is now a file. */
    ADDED,
    /** The file's object was overwritten after the backup, and the file follows it. */
    REPLACED,
    /** The bucket no longer has the file or directory, so it is not restored. */
    REMOVED,
    /** ListGuard wrote the object, no restored file refers to it, and it is now in lost+found. */
    ORPHANED,
    /** The backup hides a direct writer's object, which stays hidden at its key. */
    HIDDEN,
    /**
     * The backup does not account for a removal's retained objects, so its path is in lost+found.
     */
    RETAINED
  }
}
