package io.listguard.server.bucket.read;

import io.listguard.objectstore.ObjectSummary;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * The objects that the reconciler's LIST requests have shown beside their targets. Nearly all are
 * owned, and a large directory shows the same ones at every scan. So a version that was found owned
 * is left out for some minutes. Thread-safe and bounded.
 */
final class ListedSiblingBuffer {
  private static final int MAX_OBJECT_COUNT = 50_000;
  private static final int OWNED_TABLE_SIZE = 1 << 18;

  /** Fewer owned objects are cheaper to check again than the table is to keep. */
  private static final int MIN_REMEMBERED_COUNT = 256;

  /** The objects are drained about once a second. */
  private static final int DRAINS_PER_RESET = 256;

  /** The fingerprint of each object's version, by key. */
  private Map<String, Long> objects = new LinkedHashMap<>();

  /** A direct-mapped table, or empty. */
  private long[] ownedFingerprints = {};

  private int drainCount;

  synchronized void addObject(ObjectSummary object) {
    long fingerprint =
        (long) (object.etag().hashCode() ^ object.lastModified().hashCode()) << Integer.SIZE
            | Integer.toUnsignedLong(object.key().hashCode());
    boolean wasOwned =
        ownedFingerprints.length > 0 && ownedFingerprints[getIndex(fingerprint)] == fingerprint;
    if (!wasOwned && objects.size() < MAX_OBJECT_COUNT) {
      objects.put(object.key(), fingerprint);
    }
  }

  /** Removes all objects, and returns their fingerprints by key. */
  synchronized Map<String, Long> drainObjects() {
    if (++drainCount % DRAINS_PER_RESET == 0) {
      ownedFingerprints = new long[0];
    }
    Map<String, Long> drained = objects;
    objects = new LinkedHashMap<>();
    return drained;
  }

  synchronized void markOwned(Collection<Long> fingerprints) {
    if (fingerprints.size() >= MIN_REMEMBERED_COUNT) {
      if (ownedFingerprints.length == 0) {
        ownedFingerprints = new long[OWNED_TABLE_SIZE];
      }
      fingerprints.forEach(fingerprint -> ownedFingerprints[getIndex(fingerprint)] = fingerprint);
    }
  }

  private static int getIndex(long fingerprint) {
    return Long.hashCode(fingerprint) & (OWNED_TABLE_SIZE - 1);
  }
}
