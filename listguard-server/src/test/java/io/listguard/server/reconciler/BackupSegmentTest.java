package io.listguard.server.reconciler;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import io.listguard.common.Settings;
import io.listguard.objectstore.ListRequest;
import io.listguard.objectstore.ObjectSummary;
import io.listguard.protocol.wire.BackupPageRequest;
import io.listguard.protocol.wire.BackupRequest;
import io.listguard.protocol.wire.BackupSegment;
import io.listguard.protocol.wire.OverlayRequest;
import io.listguard.protocol.wire.SubtreeBackup;
import io.listguard.server.backup.BackupSchedule;
import io.listguard.server.backup.BackupWriter;
import io.listguard.server.backup.BucketBackups;
import io.listguard.server.backup.Restore;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Backups that share segments, and restores on workers. */
class BackupSegmentTest {
  private static final String SEGMENT_PREFIX = ".listguard/backups/segments/";
  private static final Duration SETTLE_DELAY = ReconcilerFixture.LAG.multipliedBy(3);

  @TempDir Path directory;
  private ReconcilerFixture fixture;
  private final FixtureBackupConnection connection = new FixtureBackupConnection(() -> fixture);
  private final BucketBackups backups = new BucketBackups(connection);
  private final List<String> differences = new ArrayList<>();

  private void startCluster(int seed, int splitThreshold, List<String> existingKeys) {
    fixture =
        new ReconcilerFixture(
            seed,
            splitThreshold,
            Map.of(),
            bucket -> existingKeys.forEach(key -> bucket.putObject(key, key)));
  }

  /** Imports {@code tableCount} tables of 3 directories of 3 files. A segment holds one table. */
  private void importTables(int tableCount) {
    startCluster(
        1,
        100,
        IntStream.range(0, tableCount * 9)
            .mapToObj(i -> "t" + i / 9 + "/d" + i / 3 % 3 + "/f" + i % 3)
            .toList());
    connection.maxSegmentEntryCount = 20;
    fixture.sendOverlay(OverlayRequest.newBuilder().setStartImport("/"));
    settle();
  }

  private void settle() {
    assertThat(fixture.awaitIdle("/")).isEmpty();
    fixture.world.runFor(SETTLE_DELAY);
  }

  /** Returns the paths of the subtrees that the backup has written, and not shared. */
  private List<String> writeBackup(String name) throws IOException {
    List<String> writtenPaths = new ArrayList<>();
    connection.afterTask =
        (task, result) -> {
          SubtreeBackup work = task.getWriteSubtrees();
          List<Long> ids = result.getSegment().getSubtrees().getTopDirectoryIdsList();
          if (!result.getSegment().equals(work.getOptions().getBase())) {
            work.getTopDirectoriesList().stream()
                .filter(slot -> ids.contains(slot.getEntry().getDirectory().getDirectoryId()))
                .forEach(slot -> writtenPaths.add("/" + work.getPrefix() + slot.getName()));
          }
        };
    backups.writeBackup(name + ".backup");
    connection.afterTask = (task, result) -> {};
    fixture.world.runFor(SETTLE_DELAY);
    return writtenPaths;
  }

  private Path downloadBackup(String name) throws IOException {
    backups.downloadFile(name + ".backup", directory.resolve(name));
    return directory.resolve(name);
  }

  private void replaceCluster() {
    fixture.killCluster();
    fixture.startEmptyCluster(2);
    fixture.world.runFor(Duration.ofMinutes(1));
  }

  private void restoreBackup(Path file, boolean dryRun) throws IOException {
    differences.clear();
    Restore.restoreBackup(
        connection,
        file,
        dryRun,
        difference ->
            differences.add(
                difference.kind() + " " + difference.path().replace("found-0/", "found-2/")));
  }

  private Map<String, String> readNamespace() {
    return Maps.toMap(
        fixture.listKeys(), key -> key.endsWith("/") ? "" : fixture.readFile("/" + key));
  }

  private void checkExactRestore(String name) throws IOException {
    Map<String, String> expected = readNamespace();
    replaceCluster();
    restoreBackup(downloadBackup(name), /* dryRun= */ false);
    assertThat(differences).isEmpty();
    assertThat(readNamespace()).isEqualTo(expected);
    settle();
    assertThat(fixture.runFsck(/* repair= */ false).countRemainingFaults()).isZero();
  }

  private Set<String> listSegmentKeys() {
    return fixture.bucket.getControl().listTruth(SEGMENT_PREFIX).stream()
        .map(ObjectSummary::key)
        .collect(Collectors.toSet());
  }

  @Test
  void aLaterBackupWritesOnlyTheChangedSubtrees() throws IOException {
    importTables(4);
    assertThat(writeBackup("first")).containsExactlyInAnyOrder("/t0", "/t1", "/t2", "/t3");
    Set<String> segmentKeys = listSegmentKeys();
    assertThat(writeBackup("second")).isEmpty();
    assertThat(listSegmentKeys()).isEqualTo(segmentKeys);

    fixture.deletePath("/t0/d1/f1");
    fixture.putFile("/t1/d2/new", "new");
    fixture.renamePath("/t2", "/renamed");
    settle();

    assertThat(writeBackup("third")).containsExactlyInAnyOrder("/t0", "/t1", "/renamed");
    checkExactRestore("third");
  }

  @Test
  void aPendingRenameAboveAnEarlierSegmentIsRestored() throws IOException {
    importTables(1);
    connection.maxSegmentEntryCount = 4;
    assertThat(writeBackup("first")).hasSize(3);
    fixture.renamePath("/t0", "/renamed");

    writeBackup("second");
    Map<String, String> expected = readNamespace();
    replaceCluster();
    restoreBackup(downloadBackup("second"), /* dryRun= */ false);

    assertThat(readNamespace()).containsAllEntriesOf(expected);
  }

  @Test
  void aChangeInAnyShardIsNoticed() throws IOException {
    startCluster(1, 2, List.of());
    fixture.createDirectory("/split");
    IntStream.range(0, 12).forEach(i -> fixture.putFile("/split/" + i, "content " + i));
    settle();
    writeBackup("first");

    for (int i = 0; i < 6; i++) {
      fixture.deletePath("/split/" + i);
      assertThat(writeBackup("after-" + i)).containsExactly("/split");
    }
  }

  /** The moves of a file to its copies are no change of its directory's listing. */
  @Test
  void aSegmentIsNotSharedAfterItsFilesWereCopiedAwayAndBack() throws IOException {
    startCluster(1, 100, List.of());
    fixture.createDirectory("/d");
    fixture.putFile("/d/file", "content");
    settle();
    writeBackup("first");
    fixture.renamePath("/d", "/away");
    settle();
    fixture.renamePath("/away", "/d");
    settle();

    assertThat(writeBackup("second")).containsExactly("/d");
    checkExactRestore("second");
  }

  @Test
  void aDeleteBetweenThePrefillAndTheTimestampIsInTheBackup() throws IOException {
    importTables(2);
    connection.beforeRequest =
        request -> {
          if (request.hasBeginBackup()) {
            connection.beforeRequest = later -> {};
            fixture.deletePath("/t1/d0/f0");
            fixture.world.runFor(Duration.ofSeconds(3));
          }
        };
    List<Long> pinnedDirectoryIds = new ArrayList<>();
    connection.afterSnapshot =
        () ->
            connection.beforeRequest =
                request ->
                    request.getReadPages().getRequestsList().stream()
                        .map(BackupPageRequest::getDirectoryId)
                        .forEach(pinnedDirectoryIds::add);

    assertThat(writeBackup("backup")).containsExactlyInAnyOrder("/t0", "/t1", "/t1");
    assertThat(pinnedDirectoryIds).as("the directories of /t1").hasSize(4);
    replaceCluster();
    restoreBackup(downloadBackup("backup"), /* dryRun= */ false);
    assertThat(fixture.listKeys()).contains("t1/d0/f1").doesNotContain("t1/d0/f0");
  }

  @Test
  void aMissingSegmentStopsTheRestoreBeforeTheTakeoverAndIsWrittenAgain() throws IOException {
    importTables(2);
    writeBackup("first");
    listSegmentKeys().forEach(fixture.bucket::deleteObject);
    fixture.world.runFor(SETTLE_DELAY);
    assertThat(writeBackup("second")).containsExactlyInAnyOrder("/t0", "/t1");

    connection.beforeRequest = request -> assertThat(request.hasBeginRestore()).isFalse();
    assertThatThrownBy(() -> restoreBackup(downloadBackup("first"), /* dryRun= */ false))
        .hasMessageContaining(SEGMENT_PREFIX);
    connection.beforeRequest = request -> {};
    checkExactRestore("second");
  }

  @Test
  void aDamagedSegmentStopsTheRestoreBeforeTheTakeover() throws IOException {
    importTables(1);
    writeBackup("backup");
    for (ObjectSummary segment : fixture.bucket.getControl().listTruth(SEGMENT_PREFIX)) {
      fixture.bucket.putObject(segment.key(), "x".repeat((int) segment.size()));
    }
    replaceCluster();

    connection.beforeRequest = request -> assertThat(request.hasBeginRestore()).isFalse();
    assertThatThrownBy(() -> restoreBackup(downloadBackup("backup"), /* dryRun= */ false))
        .hasMessageContaining("is damaged");
  }

  @Test
  void aBackupFailsIfItsBaseIsDeletedMeanwhile() throws IOException {
    importTables(1);
    writeBackup("first");
    connection.afterSnapshot =
        () -> {
          fixture.bucket.deleteObject(".listguard/backups/first.backup");
          fixture.world.runFor(SETTLE_DELAY);
        };

    assertThatThrownBy(() -> writeBackup("second")).hasMessageContaining("was deleted");
    assertThat(backups.listBackups()).isEmpty();
  }

  @Test
  void aRestoredClusterSharesNoSegmentWithItsPredecessor() throws IOException {
    importTables(2);
    writeBackup("first");
    checkExactRestore("first");
    connection.incarnation = 2;
    List<BackupSegment> bases = new ArrayList<>();
    connection.beforeRequest =
        request -> bases.add(request.getRunTask().getWriteOwnedKeys().getOptions().getBase());

    assertThat(writeBackup("second")).containsExactlyInAnyOrder("/t0", "/t1");
    assertThat(bases).containsOnly(BackupSegment.getDefaultInstance());
  }

  @Test
  void onlyOldUnreferencedSegmentsAreCollected() throws IOException {
    importTables(2);
    writeBackup("first");
    fixture.deletePath("/t0/d0/f0");
    settle();
    writeBackup("second");
    Map<String, String> expected = readNamespace();
    Set<String> keys = listSegmentKeys();
    fixture.killCluster();
    fixture.bucket.deleteObject(".listguard/backups/first.backup");
    var schedule =
        new BackupSchedule(connection, Settings.DEFAULTS.with(BackupSchedule.ENABLED, "false"));

    for (int hour = 0; hour <= 26; hour++) {
      if (hour == 26) {
        // A delete needs a cluster that answers. One that ran all day would slow the test.
        fixture.startEmptyCluster(3);
      }
      schedule.pollBucket();
      // The pass of hour 25 finds the segments, and the next confirms them.
      assertThat(listSegmentKeys().equals(keys)).as("hour %d", hour).isEqualTo(hour < 26);
      fixture.world.runFor(Duration.ofMinutes(hour < 26 ? 61 : 1));
    }

    restoreBackup(downloadBackup("second"), /* dryRun= */ false);
    assertThat(readNamespace()).isEqualTo(expected);
  }

  @Test
  void smallDirectoriesShareTheirListingsAndTransactions() throws IOException {
    importTables(60);
    connection.maxSegmentEntryCount = 1000;
    writeBackup("backup");
    replaceCluster();
    List<ListRequest> listings = new ArrayList<>();
    fixture.bucket.setCallListener(
        (method, arguments) -> {
          if (arguments != null
              && arguments[0] instanceof ListRequest request
              && !request.prefix().startsWith(".listguard/")) {
            listings.add(request);
          }
        });
    List<BackupRequest> requests = new ArrayList<>();
    connection.beforeRequest = requests::add;

    restoreBackup(downloadBackup("backup"), /* dryRun= */ false);

    assertThat(listings).isNotEmpty().hasSizeLessThan(10);
    assertThat(requests).hasSizeLessThan(60);
    assertThat(fixture.listKeys()).hasSize(60 * 13);
  }

  @Test
  void aRepeatedTaskWritesNothingTwice() throws IOException {
    importTables(2);
    writeBackup("backup");
    connection.repeatsTasks = true;

    checkExactRestore("backup");
  }

  @Test
  void aLateTaskRestoresNoFileThatWasDeletedAfterTheRestore() throws IOException {
    importTables(1);
    List<ObjectSummary> objects = fixture.bucket.getControl().listTruth("t0/");
    writeBackup("backup");
    List<BackupRequest> tasks = new ArrayList<>();
    connection.beforeRequest =
        request -> {
          if (request.getRunTask().hasRestoreSubtrees()) {
            tasks.add(request);
          }
        };
    checkExactRestore("backup");
    connection.beforeRequest = request -> {};
    fixture.deletePath("/t0/d0");
    settle();
    fixture.bucket.setStaleObjects(objects);

    assertThatThrownBy(() -> connection.sendRequest(Iterables.getOnlyElement(tasks).toBuilder()))
        .hasMessageContaining("has left phase");
    assertThat(fixture.listKeys()).contains("t0/d1/").doesNotContain("t0/d0/");
  }

  @Test
  void aLaterBackupReadsNoDirectoryOfAnUnchangedSegment() throws IOException {
    importTables(2);
    connection.maxSegmentEntryCount = 8;
    writeBackup("first");
    List<BackupPageRequest> workerReads = new ArrayList<>();
    connection.beforeRequest =
        request -> workerReads.addAll(request.getReadPages().getRequestsList());

    assertThat(writeBackup("second")).isEmpty();
    assertThat(workerReads).isEmpty();
  }

  /** The delete follows the timestamp, so the segment has the file and the rows its tombstone. */
  @Test
  void aStaleListingRestoresNoFileThatWasDeletedDuringTheBackup() throws IOException {
    importTables(1);
    List<ObjectSummary> deleted = fixture.bucket.getControl().listTruth("t0/d0/f0");
    connection.afterSnapshot =
        () -> {
          fixture.deletePath("/t0/d0/f0");
          settle();
        };
    writeBackup("backup");
    replaceCluster();
    fixture.bucket.setStaleObjects(deleted);

    restoreBackup(downloadBackup("backup"), /* dryRun= */ false);

    assertThat(differences).containsExactly("REMOVED /t0/d0/f0");
    assertThat(fixture.listKeys()).doesNotContain("t0/d0/f0");
  }

  /** The reference is a backup without subtree segments, which the command compares alone. */
  @ParameterizedTest
  @MethodSource("io.listguard.server.reconciler.RandomWorkloadTestBase#getSeeds")
  void aChainOfBackupsRestoresAsOneWithoutSegments(int seed) throws IOException {
    var random = new SplittableRandom(seed);
    startCluster(seed, seed % 2 == 0 ? 2 : 100, List.of());
    var workload = new RestoreWorkload(fixture, random);
    fixture.sendOverlay(OverlayRequest.newBuilder().setStartImport("/"));
    connection.maxSegmentEntryCount = List.of(3, 6, 100).get(seed % 3);
    for (int round = 0; round < 3; round++) {
      IntStream.range(0, 12 - 5 * round).forEach(step -> workload.runStep());
      fixture.world.runFor(Duration.ofMinutes(3));
      writeBackup("backup-" + round);
    }
    connection.maxSegmentEntryCount = 0;
    Path reference = directory.resolve("reference");
    BackupWriter.writeBackup(connection, reference);
    fixture.world.runFor(SETTLE_DELAY);
    workload.runSteps(random.nextInt(8));
    fixture.world.runFor(Duration.ofSeconds(random.nextInt(60)));
    replaceCluster();
    restoreBackup(reference, /* dryRun= */ true);
    List<String> expected = List.copyOf(differences);

    restoreBackup(downloadBackup("backup-2"), /* dryRun= */ false);

    assertThat(differences).as("%s", workload.log).containsExactlyInAnyOrderElementsOf(expected);
    assertThat(readNamespace()).doesNotContainValue(null);
  }
}
