package io.listguard.server.bucket.read;

import io.listguard.objectstore.ListPage;
import io.listguard.objectstore.ObjectSummary;
import io.listguard.protocol.NamespacePath;
import io.listguard.server.bucket.rows.ReconcilerKeys;
import io.listguard.server.namespace.StoreView;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The keys that this node's LIST requests have shown and that may be hidden. Thread-safe and
 * bounded.
 */
public final class ListedKeyBuffer {
  private static final int MAX_KEY_COUNT = 50_000;

  /**
   * True for a candidate that may be hidden in any directory, and false for a key that is hidden
   * only if its directory is authoritative.
   */
  private Map<String, Boolean> keys = new LinkedHashMap<>();

  final ListedSiblingBuffer siblings = new ListedSiblingBuffer();

  /** Returns whether every name in an object key or common prefix can be shown. */
  public static boolean isPath(String key) {
    return ReconcilerKeys.getDirectoryPrefixes(key).stream().allMatch(ListedKeyBuffer::hasShownName)
        && hasShownName(key);
  }

  private static boolean hasShownName(String key) {
    String prefix = ReconcilerKeys.getListingPrefix(key);
    return StoreView.isShownName(prefix, StoreView.getName(prefix, key));
  }

  /**
   * Returns the keys of a delimited {@code page} that have no valid name or that a directory
   * shadows.
   */
  public static List<String> findHiddenKeyCandidates(ListPage page) {
    Set<String> prefixes = new HashSet<>(page.commonPrefixes());
    return page.streamKeys()
        .filter(
            key ->
                !isReserved(key)
                    && (!hasShownName(key)
                        || (!prefixes.isEmpty() && prefixes.contains(key + "/"))))
        .toList();
  }

  private static boolean isReserved(String key) {
    return key.startsWith(NamespacePath.RESERVED_NAME + "/");
  }

  public void addHiddenKeyCandidate(String key) {
    addKey(key, true);
  }

  /** Adds a key that the store showed beside those that the reconciler was looking for. */
  void addSibling(String key) {
    addKey(key, false);
  }

  /** As {@link #addSibling(String)}, unless this version was recently found to be owned. */
  void addSibling(ObjectSummary object) {
    if (!isReserved(object.key())) {
      siblings.addObject(object);
    }
  }

  private synchronized void addKey(String key, boolean isCandidate) {
    if (keys.size() < MAX_KEY_COUNT && !isReserved(key)) {
      keys.merge(key, isCandidate, Boolean::logicalOr);
    }
  }

  /** Removes all keys, and returns whether each is a suspect. */
  synchronized Map<String, Boolean> drainKeys() {
    Map<String, Boolean> drained = keys;
    keys = new LinkedHashMap<>();
    return drained;
  }
}
