package io.listguard.server.bucket.queue;

import io.listguard.objectstore.ObjectStore;
import io.listguard.objectstore.ObjectStoreException;

/** Descriptions of work that cannot finish without an operator. */
public final class Problems {
  private Problems() {}

  public static String describeForeignObject(String key) {
    return "The store has an object at "
        + (key.endsWith("/") ? "or under '" : "'")
        + key
        + "' that ListGuard does not own. It stays hidden and untouched until it is removed from the bucket";
  }

  public static String describeMissingObject(String key) {
    return "The store does not show the object of '/"
        + key
        + "'. If it was deleted directly, delete the file or run 'listguard fsck --repair'";
  }

  public static String describeLongKey(String key) {
    return "The key of '/"
        + key
        + "' is longer than "
        + ObjectStore.MAX_KEY_BYTES
        + " bytes; rename it to a shorter path";
  }

  public static String describeRejectedRead(String key, ObjectStoreException rejection) {
    return "Cannot check the object at '" + key + "': " + rejection.getMessage();
  }

  public static String describeUnlistedCopy(String key) {
    return "The store has the copy at '"
        + key
        + "' but does not list it. On MinIO, remove every version of the object that has the name of a directory above it";
  }
}
