package io.listguard.server.reconciler;

import static io.listguard.server.reconciler.ReconcilerFixture.LAG;
import static org.assertj.core.api.Assertions.assertThat;

import io.listguard.objectstore.ObjectMetadata;
import io.listguard.protocol.wire.BackupHeader;
import io.listguard.protocol.wire.ModeChange;
import io.listguard.protocol.wire.OverlayRequest;
import io.listguard.server.backup.BackupWriter;
import io.listguard.server.backup.Difference;
import io.listguard.server.backup.Restore;
import io.listguard.server.bucket.rows.StagingKeys;
import io.listguard.server.index.format.Table;
import io.listguard.server.ownership.BucketOwnership;
import io.listguard.testing.KnownIssue;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RestoreOfPendingCopiesTest {
  @TempDir Path directory;
  private ReconcilerFixture fixture;
  private final FixtureBackupConnection connection = new FixtureBackupConnection(() -> fixture);
  private final List<Difference> differences = new ArrayList<>();

  /** The copies block each other, so the files move through staging keys after the backup. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void swappedDirectoriesFromTheStoreAreRestoredFromStagingKeys(boolean firstFormat)
      throws IOException {
    List<String> keys = List.of("a/f", "a/sub/f", "b/f", "b/sub/f");
    fixture =
        new ReconcilerFixture(
            1, 100, Map.of(), bucket -> keys.forEach(key -> bucket.putObject(key, key)));
    fixture.renamePath("/a", "/temporary");
    fixture.renamePath("/b", "/a");
    fixture.renamePath("/temporary", "/b");
    Path file = directory.resolve("backup");
    BackupWriter.writeBackup(connection, file);
    for (int i = 0; i < 1000 && fixture.bucket.getContents().keySet().containsAll(keys); i++) {
      fixture.world.runFor(Duration.ofMillis(100));
    }
    assertThat(fixture.bucket.getContents().keySet()).anyMatch(StagingKeys::isStagingKey);
    fixture.killCluster();
    fixture.startEmptyCluster(2);

    Restore.restoreBackup(connection, firstFormat ? convertHeader(file) : file, differences::add);

    assertThat(differences).allMatch(difference -> difference.kind() == Difference.Kind.ORPHANED);
    assertThat(keys)
        .map(key -> fixture.readFile("/" + key))
        .containsExactly("b/f", "b/sub/f", "a/f", "a/sub/f");
    assertThat(fixture.awaitIdle("/")).isEmpty();
    assertThat(fixture.bucket.getContents())
        .containsEntry("a/f", "b/f")
        .containsEntry("b/sub/f", "a/sub/f");
  }

  @Test
  void laterDirectWritesStayAtTheirKeysAndOutliveTheirTombstones() throws IOException {
    fixture =
        new ReconcilerFixture(
            1,
            100,
            Map.of("reconciler.delete-grace-percent", "1000"),
            bucket -> List.of("a/f", "g").forEach(key -> bucket.putObject(key, key)));
    fixture.world.runFor(LAG.multipliedBy(2));
    fixture.adoptPath("/");
    fixture.deletePath("/g");
    fixture.changeMode(ModeChange.newBuilder().setPath("/"));
    fixture.renamePath("/a", "/b");
    fixture.world.runFor(LAG);
    fixture.bucket.putObject("a/late", "late");
    fixture.bucket.putObject("g", "rewritten");
    Path file = directory.resolve("backup");
    BackupWriter.writeBackup(connection, file);
    fixture.world.runUntil(
        () -> !fixture.bucket.getControl().listTruth("b/f").isEmpty(), LAG.multipliedBy(5));
    fixture.killCluster();
    fixture.startEmptyCluster(2);

    Restore.restoreBackup(connection, file, differences::add);

    assertThat(fixture.listKeys()).contains("b/f").doesNotContain("a/f", "b/late");
    assertThat(differences)
        .filteredOn(difference -> difference.kind() == Difference.Kind.ORPHANED)
        .map(Difference::objectKey)
        .satisfiesExactly(
            fallbackKey -> assertThat(fallbackKey).matches(StagingKeys::isStagingKey),
            sourceKey -> assertThat(sourceKey).isEqualTo("a/f"));
    fixture.deletePath("/lost+found-2");
    fixture.assertConvergesTo(Map.of("a/late", "late", "b/f", "a/f", "g", "rewritten"));
    assertThat(fixture.listKeys()).containsExactly("a/", "a/late", "b/", "b/f", "g");
  }

  /** With {@code blocked}, the file leaves its fallback copy for a staging key after the backup. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void renamedFileIsRestoredFromTheCopyOfAnOverwriteThatItsEntryMisses(boolean blocked)
      throws IOException {
    importFirstJob();
    fixture.bucket.putObject("a/f", "second job");
    fixture.world.runFor(LAG.multipliedBy(2));
    fixture.renamePath("/a/f", "/a/g");
    fixture.world.runFor(Duration.ofSeconds(4));
    fixture.bucket.putObject("a/f", "third");
    if (blocked) {
      fixture.bucket.putObject("a/g", "blocker");
    }
    Path file = directory.resolve("backup");
    BackupWriter.writeBackup(connection, file);
    if (blocked) {
      fixture.world.runFor(LAG.multipliedBy(30));
    }
    fixture.killCluster();
    fixture.startEmptyCluster(2);

    Restore.restoreBackup(connection, file, differences::add);

    assertThat(fixture.listKeys()).contains("a/g");
    assertThat(fixture.readFile("/a/g")).isEqualTo("second job");
    fixture.awaitIdle("/a");
    assertThat(fixture.bucket.getContents())
        .containsEntry("a/f", "third")
        .containsEntry("a/g", blocked ? "blocker" : "second job");
  }

  private void importFirstJob() {
    fixture = new ReconcilerFixture(1, 100, Map.of(), bucket -> bucket.putObject("a/f", "first"));
    fixture.sendOverlay(OverlayRequest.newBuilder().setStartImport("/a"));
    fixture.world.runFor(LAG.multipliedBy(4));
  }

  private void backUpAndRestore() throws IOException {
    Path file = directory.resolve("backup");
    BackupWriter.writeBackup(connection, file);
    fixture.killCluster();
    fixture.startEmptyCluster(2);
    Restore.restoreBackup(connection, file, differences::add);
  }

  @Test
  void renamedFileIsRestoredWithAnOverwriteThatItsFallbackCopyMissed() throws IOException {
    importFirstJob();
    fixture.bucket.getControl().configure(Map.of("simulator.lag-mode", "worst-case"));
    fixture.bucket.putObject("a/f", "second job");
    fixture.renamePath("/a/f", "/a/g");
    assertThat(fixture.bucket.getContents()).containsValue("first");

    backUpAndRestore();

    assertThat(fixture.readFile("/a/g")).isEqualTo("second job");
  }

  @ParameterizedTest
  @CsvSource({"/a/f, /b", "/a, /b/f"})
  void renamedFileIsRestoredWithoutAWriteFromBeforeItsRollback(String path, String finalPath)
      throws IOException {
    importFirstJob();
    fixture.renamePath(path, "/_temporary");
    fixture.world.runFor(Duration.ofSeconds(4));
    fixture.bucket.putObject("a/f", "second job");
    fixture.renamePath("/_temporary", path);
    fixture.world.runFor(Duration.ofSeconds(4));
    fixture.renamePath(path, "/b");

    backUpAndRestore();

    assertThat(fixture.readFile(finalPath)).isEqualTo("first");
  }

  private void renameAwayAndBack(String path, Runnable meanwhile) {
    importFirstJob();
    fixture.renamePath(path, "/_temporary");
    fixture.world.runFor(Duration.ofSeconds(4));
    meanwhile.run();
    fixture.renamePath("/_temporary", path);
  }

  @ParameterizedTest
  @CsvSource({"/a/f", "/a"})
  void returnedFileIsRestoredWithItsOwnBytes(String path) throws IOException {
    renameAwayAndBack(path, () -> fixture.bucket.putObject("a/f", "second job"));

    backUpAndRestore();

    assertThat(fixture.readFile("/a/f")).isEqualTo("first");
    fixture.world.runFor(LAG.multipliedBy(30));
    assertThat(fixture.readFile("/a/f")).isEqualTo("first");
    assertThat(fixture.bucket.getContents()).containsEntry("a/f", "second job");
  }

  @Test
  @KnownIssue(id = "restore-omits-returned-file", failure = "keys after the restore")
  void returnedFileIsRestoredAfterADeleteOfItsKeyInBetween() throws IOException {
    renameAwayAndBack("/a/f", () -> fixture.bucket.deleteObject("a/f"));

    backUpAndRestore();

    assertThat(fixture.listKeys()).as("keys after the restore").contains("a/f");
  }

  @Test
  void aBackupEndsAlthoughAHoldCannotRun() throws IOException {
    fixture = new ReconcilerFixture(1, 100, Map.of(), bucket -> bucket.putObject("a/f", "f"));
    fixture.renamePath("/a", "/b");
    fixture.bucket.putObject(BucketOwnership.PREFIX + 3, "");
    Path file = directory.resolve("backup");

    BackupWriter.writeBackup(connection, file);

    assertThat(fixture.getCluster().countRows(Table.PREFIX_LOCK)).isOne();
    fixture.killCluster();
    fixture.startEmptyCluster(2);
    Restore.restoreBackup(connection, file, differences::add);
    fixture.assertConvergesTo(Map.of("b/f", "f"));
  }

  /** With a header of format version 1, a restore recognizes copies by their ETags. */
  private Path convertHeader(Path file) throws IOException {
    Path converted = directory.resolve("converted");
    try (var input = new GZIPInputStream(Files.newInputStream(file));
        var output = new GZIPOutputStream(Files.newOutputStream(converted))) {
      BackupHeader.parseDelimitedFrom(input).toBuilder()
          .setFormatVersion(1)
          .clearStartEpochSecond()
          .build()
          .writeDelimitedTo(output);
      input.transferTo(output);
    }
    return converted;
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theOldClustersUploadsEndAndAProducersUploadStays(boolean emptyOwnershipObject)
      throws IOException {
    fixture =
        new ReconcilerFixture(
            1, 100, Map.of("reconciler.copy-delay-percent", "100000"), bucket -> {});
    fixture.putFile("/pending", "content");
    fixture.world.runFor(LAG.multipliedBy(3));
    Path file = directory.resolve("backup");
    BackupWriter.writeBackup(connection, file);
    fixture.killCluster();
    long startNanos = fixture.world.nanoTime();
    for (String key : List.of("pending", StagingKeys.PREFIX + "upload", "producer")) {
      fixture.bucket.awaitRequest(store -> store.createUpload(key, ObjectMetadata.EMPTY, null));
    }
    if (emptyOwnershipObject) {
      fixture.bucket.putObject(BucketOwnership.PREFIX + ReconcilerFixture.INCARNATION, "");
      fixture.world.runFor(LAG);
    }
    fixture.startEmptyCluster(2);

    Restore.restoreBackup(connection, file, differences::add);

    assertThat(fixture.bucket.awaitRequest(store -> store.listUploads("", null)).uploads())
        .map(pending -> pending.upload().key())
        .containsExactly("producer");
    // That upload could be one whose completion the old cluster signed for an hour.
    assertThat(Duration.ofNanos(fixture.world.nanoTime() - startNanos).toHours())
        .isEqualTo(emptyOwnershipObject ? 1 : 0);
  }
}
