package io.listguard.server.reconciler;

import io.listguard.objectstore.ObjectStore;

/** Descriptions of work that cannot finish without an operator. */
final class Problems {
  private Problems() {}

  static String describeForeignObject(String key) {
    return "The store has an object at '"
        + key
        + "' that ListGuard does not own. It stays hidden and untouched until it is removed from the bucket";
  }

  static String describeMissingObject(String key) {
    return "The store does not show the object of '/"
        + key
        + "'. If it was deleted directly, delete the file or run 'listguard fsck --repair'";
  }

  static String describeLongKey(String key) {
    return "The key of '/"
        + key
        + "' is longer than "
        + ObjectStore.MAX_KEY_BYTES
        + " bytes; rename it to a shorter path";
  }
}
