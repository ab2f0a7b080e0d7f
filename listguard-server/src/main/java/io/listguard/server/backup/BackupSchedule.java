package io.listguard.server.backup;

import com.google.common.collect.Comparators;
import io.listguard.common.Setting;
import io.listguard.common.Settings;
import io.listguard.objectstore.ObjectStore;
import io.listguard.server.backup.BucketBackups.StoredBackup;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Writes a backup to the bucket when its newest one is older than the interval, and then deletes
 * the oldest scheduled ones. The bucket holds the state, so any node can continue the schedule.
 *
 * <p>Invariant: a backup is deleted only if the schedule wrote it, and the store lists as many
 * later ones as are to be retained. Only a node that has completed a backup deletes any.
 */
public final class BackupSchedule {
  public static final Setting<Boolean> ENABLED =
      Setting.ofBoolean(
          "backup.enabled", true, "Whether the cluster writes backups to the bucket.");
  public static final Setting<Duration> INTERVAL =
      Setting.ofDuration(
          "backup.interval", "24h", "The age of the bucket's newest backup at which one is due.");
  public static final Setting<Integer> RETAINED_COUNT =
      Setting.ofInt(
          "backup.retained-count", 7, 1, 10_000, "How many scheduled backups the bucket keeps.");
  public static final List<Setting<?>> SETTINGS = List.of(ENABLED, INTERVAL, RETAINED_COUNT);

  private static final String NAME_PREFIX = "scheduled-";

  /** Bounds the wait for a bucket's first backup, and for the next attempt after a failure. */
  private static final Duration MAX_ATTEMPT_DELAY = Duration.ofHours(1);

  private final BackupConnection connection;
  private final BucketBackups backups;
  private final SegmentCollector collector;
  private final Settings settings;
  private final Duration interval;

  // A listing can omit this node's last backup for a lag bound.
  private Instant lastWrittenDate = Instant.MIN;
  private @Nullable Instant firstPollTime;
  private Instant nextAttemptTime = Instant.MIN;
  private volatile @Nullable Instant newestDate;

  public BackupSchedule(BackupConnection connection, Settings settings) {
    this.connection = connection;
    this.backups = new BucketBackups(connection);
    this.collector = new SegmentCollector(connection);
    this.settings = settings;
    this.interval = settings.get(INTERVAL);
  }

  /**
   * Returns the date of the newest backup, {@link Instant#MIN} if the bucket has none, or null
   * before the first poll.
   */
  @Nullable Instant getNewestDate() {
    return newestDate;
  }

  /** Lists the backups, and writes one if it is due. Blocks. One thread calls it at a time. */
  public void pollBucket() throws IOException {
    Instant now = connection.callStore(ObjectStore::readClock);
    List<StoredBackup> stored = backups.listBackups();
    Instant newest =
        stored.stream().map(StoredBackup::date).reduce(lastWrittenDate, Comparators::max);
    newestDate = newest;
    if (firstPollTime == null) {
      firstPollTime = now;
    }
    Duration attemptDelay = Comparators.min(interval, MAX_ATTEMPT_DELAY);
    Instant dueTime =
        newest.equals(Instant.MIN) ? firstPollTime.plus(attemptDelay) : newest.plus(interval);
    if (settings.get(ENABLED) && !now.isBefore(Comparators.max(dueTime, nextAttemptTime))) {
      nextAttemptTime = now.plus(attemptDelay);
      writeBackup(now);
    }
    if (!lastWrittenDate.equals(Instant.MIN)) {
      deleteOldBackups(stored);
    }
    collector.collectIfDue(connection.callStore(ObjectStore::readClock));
  }

  private void writeBackup(Instant now) throws IOException {
    // A node that failed during a backup has left its upload.
    backups.abortUploads(NAME_PREFIX);
    String name = NAME_PREFIX + BucketBackups.formatName(now);
    long entryCount = backups.writeBackup(name);
    lastWrittenDate = now;
    newestDate = now;
    connection.reportProgress("Saved " + entryCount + " entries in " + BucketBackups.SCHEME + name);
  }

  /** Counts only listed backups, so that a restore always finds one. */
  private void deleteOldBackups(List<StoredBackup> stored) throws IOException {
    List<StoredBackup> scheduled =
        stored.stream().filter(backup -> backup.name().startsWith(NAME_PREFIX)).toList();
    int excessCount = Math.max(0, scheduled.size() - settings.get(RETAINED_COUNT));
    for (StoredBackup backup : scheduled.subList(0, excessCount)) {
      backups.deleteBackup(backup.name());
    }
  }
}
