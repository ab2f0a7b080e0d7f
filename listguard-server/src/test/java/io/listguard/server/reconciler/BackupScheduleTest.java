package io.listguard.server.reconciler;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.listguard.common.Settings;
import io.listguard.objectstore.ObjectMetadata;
import io.listguard.server.backup.BackupSchedule;
import io.listguard.server.backup.BucketBackups;
import io.listguard.server.backup.Restore;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BackupScheduleTest {
  private static final String PREFIX = ".listguard/backups/";
  private static final Duration INTERVAL = ReconcilerFixture.LAG.multipliedBy(4);
  private static final Settings SETTINGS =
      Settings.DEFAULTS
          .with(BackupSchedule.INTERVAL, INTERVAL.toSeconds() + "s")
          .with(BackupSchedule.RETAINED_COUNT, "2");

  @TempDir Path directory;
  private final ReconcilerFixture fixture = new ReconcilerFixture(1, 200, Map.of(), store -> {});
  private final FixtureBackupConnection connection = new FixtureBackupConnection(() -> fixture);
  private final BucketBackups backups = new BucketBackups(connection);
  private final BackupSchedule schedule = new BackupSchedule(connection, SETTINGS);

  private List<String> listBackupKeys() {
    return fixture.bucket.getContents().keySet().stream()
        .filter(key -> key.startsWith(PREFIX) && !key.startsWith(PREFIX + "segments/"))
        .sorted()
        .toList();
  }

  private void pollAfterInterval() throws IOException {
    fixture.world.runFor(INTERVAL.plusSeconds(2));
    schedule.pollBucket();
  }

  @Test
  void aBackupIsWrittenOncePerIntervalByAnyNode() throws IOException {
    schedule.pollBucket();
    assertThat(listBackupKeys()).isEmpty();
    pollAfterInterval();
    schedule.pollBucket();
    fixture.world.runFor(ReconcilerFixture.LAG.multipliedBy(2));
    var otherNode = new BackupSchedule(connection, SETTINGS);
    otherNode.pollBucket();
    assertThat(listBackupKeys()).hasSize(1);

    fixture.world.runFor(INTERVAL);
    new BackupSchedule(connection, SETTINGS.with(BackupSchedule.ENABLED, "false")).pollBucket();
    assertThat(listBackupKeys()).hasSize(1);
    otherNode.pollBucket();
    assertThat(listBackupKeys()).hasSize(2);
  }

  @Test
  void onlyTheOldestScheduledBackupsAreDeletedAndTheLatestRestores() throws IOException {
    backups.uploadBackup("manual.backup", output -> 0);
    for (int i = 0; i < 5; i++) {
      fixture.createDirectory("/d" + i);
      pollAfterInterval();
    }
    fixture.world.runFor(ReconcilerFixture.LAG.multipliedBy(2));
    schedule.pollBucket();
    assertThat(listBackupKeys()).hasSize(3).contains(PREFIX + "manual.backup");

    Path file = directory.resolve("backup");
    backups.downloadFile(backups.findLatestName(), file);
    fixture.killCluster();
    fixture.startEmptyCluster(2);
    Restore.restoreBackup(connection, file, difference -> {});
    assertThat(fixture.listKeys()).containsExactly("d0/", "d1/", "d2/", "d3/", "d4/");
  }

  @Test
  void aFailedBackupLeavesNoObjectAndDeletesNone() throws IOException {
    schedule.pollBucket();
    pollAfterInterval();
    pollAfterInterval();
    List<String> keys = listBackupKeys();
    connection.callStore(
        store -> store.createUpload(PREFIX + "scheduled-killed", ObjectMetadata.EMPTY, null));

    connection.remainingRequestCount = 5;
    assertThatThrownBy(this::pollAfterInterval).hasMessage("interrupted");

    fixture.world.runFor(ReconcilerFixture.LAG.multipliedBy(2));
    assertThat(listBackupKeys()).hasSize(2).isEqualTo(keys);
    assertThat(connection.callStore(store -> store.listUploads(PREFIX, null)).uploads()).isEmpty();
  }

  @Test
  void theLatestBackupIsRestoredAlthoughTheStoreDidNotListItAtFirst() throws IOException {
    fixture.createDirectory("/deleted");
    backups.writeBackup("first.backup");
    fixture.bucket.getControl().configure(Map.of("simulator.lag-mode", "worst-case"));
    fixture.world.runFor(INTERVAL);
    fixture.deletePath("/deleted");
    fixture.createDirectory("/created");
    backups.writeBackup("second.backup");
    fixture.killCluster();
    fixture.startEmptyCluster(2);
    assertThat(backups.findLatestName()).isEqualTo("first.backup");

    Restore.restoreLatest(connection, difference -> {});

    assertThat(fixture.listKeys()).contains("created/").doesNotContain("deleted/");
  }

  @Test
  void aClusterThatRefusesEveryRequestChangesNoBackup() throws IOException {
    schedule.pollBucket();
    pollAfterInterval();
    for (int i = 0; i < 3; i++) {
      backups.uploadBackup("scheduled-successor-" + i + ".backup", output -> 0);
    }
    connection.callStore(
        store -> store.createUpload(PREFIX + "scheduled-successor", ObjectMetadata.EMPTY, null));
    List<String> keys = listBackupKeys();
    connection.remainingRequestCount = 0;
    fixture.world.runFor(ReconcilerFixture.LAG.multipliedBy(2));

    assertThatThrownBy(schedule::pollBucket).as("the retention").hasMessage("interrupted");
    assertThatThrownBy(this::pollAfterInterval).as("a due backup").hasMessage("interrupted");

    assertThat(listBackupKeys()).isEqualTo(keys);
    assertThat(connection.callStore(store -> store.listUploads(PREFIX, null)).uploads()).hasSize(1);
  }

  @Test
  void aBackupOfSeveralPartsKeepsItsBytes() throws IOException {
    var content = new byte[(64 << 20) + 3];
    new Random(1).nextBytes(content);
    backups.uploadBackup(
        "large.backup",
        output -> {
          output.write(content[0]);
          output.write(content, 1, content.length - 1);
          return 0;
        });
    fixture.world.runFor(ReconcilerFixture.LAG.multipliedBy(2));

    backups.downloadFile("large.backup", directory.resolve("large"));
    assertThat(directory.resolve("large")).hasBinaryContent(content);
  }
}
