package io.listguard.verification.history;

import com.google.common.collect.Iterables;
import com.google.common.collect.MapDifference;
import com.google.common.collect.Maps;
import io.listguard.objectstore.ObjectSummary;
import io.listguard.protocol.listing.ListingEntry;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** Checks that the bucket has converged to the namespace (G8). Files must be single-part. */
public final class BucketChecker {
  private static final String OWNERSHIP_PREFIX = ".listguard/owners/";
  private static final String MARKER_ETAG = Content.computeEtag(new byte[0]);
  private static final int MAX_REPORTED_KEYS = 10;

  private BucketChecker() {}

  /**
   * Expects one object per file, one marker per empty directory, one ownership object per bucket,
   * and nothing else.
   *
   * @param prefix the key prefix of a directory, which is empty for the root
   * @param entries the recursive listing of that directory, with ETags
   * @param objects every object under {@code prefix}
   */
  public static Optional<Violation> checkObjects(
      String prefix, Iterable<ListingEntry> entries, List<ObjectSummary> objects) {
    Map<String, String> expected = new TreeMap<>(Map.of(prefix, MARKER_ETAG));
    for (ListingEntry entry : entries) {
      expected.remove(prefix + getParentKey(entry));
      expected.put(prefix + entry.toKey(), entry.isDirectory() ? MARKER_ETAG : entry.etag());
    }
    Map<String, String> actual = new TreeMap<>();
    objects.forEach(object -> actual.put(object.key(), object.etag()));
    if (prefix.isEmpty()) {
      expected.remove(prefix);
      String ownershipKey =
          Iterables.tryFind(actual.keySet(), key -> key.startsWith(OWNERSHIP_PREFIX))
              .or(OWNERSHIP_PREFIX);
      expected.put(ownershipKey, actual.getOrDefault(ownershipKey, ""));
    }
    MapDifference<String, String> difference = Maps.difference(expected, actual);
    if (difference.areEqual()) {
      return Optional.empty();
    }
    return Optional.of(
        new Violation(
            Violation.Kind.BUCKET_NOT_CONVERGED,
            "missing objects: %s, unexpected objects: %s, wrong bytes: %s"
                .formatted(
                    summarizeKeys(difference.entriesOnlyOnLeft()),
                    summarizeKeys(difference.entriesOnlyOnRight()),
                    summarizeKeys(difference.entriesDiffering()))));
  }

  /** Returns the key of the parent of {@code entry}, relative to the listed directory. */
  public static String getParentKey(ListingEntry entry) {
    return entry.name().substring(0, entry.name().lastIndexOf('/') + 1);
  }

  private static String summarizeKeys(Map<String, ?> objects) {
    return objects.size() + " " + Iterables.limit(objects.keySet(), MAX_REPORTED_KEYS);
  }
}
