package io.listguard.server.backup;

import com.google.common.collect.Sets;
import io.listguard.objectstore.ObjectStore;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Deletes the segments to which no backup in the bucket refers.
 *
 * <p>Invariant: a segment is deleted only if two passes, an hour apart, found it unreferenced and
 * older than {@link #MIN_AGE}. A backup that is not listed yet refers only to its own segments,
 * which are younger, and to those of its base, which existed at its end. So if the first pass
 * missed the base, the second sees the backup.
 */
final class SegmentCollector {
  private static final Duration MIN_AGE = BucketBackups.MAX_DURATION.multipliedBy(2);
  private static final Duration CONFIRMATION_DELAY = Duration.ofHours(1);
  private static final Duration PASS_INTERVAL = Duration.ofHours(6);

  private final BackupConnection connection;
  private Set<String> candidateKeys = Set.of();
  private @Nullable Instant nextPassTime;

  SegmentCollector(BackupConnection connection) {
    this.connection = connection;
  }

  /** Runs a pass if one is due. Deletes nothing unless it can read every listed backup. */
  void collectIfDue(Instant now) throws IOException {
    if (nextPassTime == null) {
      nextPassTime = now.plus(CONFIRMATION_DELAY);
    }
    if (now.isBefore(nextPassTime)) {
      return;
    }
    Set<String> earlierKeys = candidateKeys;
    candidateKeys = Set.of();
    nextPassTime = now.plus(PASS_INTERVAL);
    Set<String> keys = findUnreferencedKeys(now.minus(MIN_AGE));
    for (String key : Sets.intersection(keys, earlierKeys)) {
      new BucketBackups(connection).deleteObject(key);
    }
    candidateKeys = Set.copyOf(Sets.difference(keys, earlierKeys));
    if (!candidateKeys.isEmpty()) {
      nextPassTime = connection.callStore(ObjectStore::readClock).plus(CONFIRMATION_DELAY);
    }
  }

  private Set<String> findUnreferencedKeys(Instant latestDate) throws IOException {
    var backups = new BucketBackups(connection);
    Set<String> keys = new TreeSet<>();
    backups.listObjects(SegmentStore.PREFIX).stream()
        .filter(object -> object.lastModified().isBefore(latestDate))
        .forEach(object -> keys.add(object.key()));
    if (!keys.isEmpty()) {
      for (BucketBackups.StoredBackup backup : backups.listBackups()) {
        backups.readBackup(
            backup.name(),
            page ->
                SegmentStore.findSegment(page)
                    .ifPresent(segment -> keys.remove(segment.getObjectKey())));
      }
    }
    return keys;
  }
}
