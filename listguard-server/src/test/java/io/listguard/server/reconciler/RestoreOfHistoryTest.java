package io.listguard.server.reconciler;

import static io.listguard.server.reconciler.ReconcilerFixture.LAG;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import io.listguard.objectstore.ObjectMetadata;
import io.listguard.protocol.NamespacePath;
import io.listguard.protocol.listing.ListingEntry;
import io.listguard.protocol.wire.HistoryRequest;
import io.listguard.protocol.wire.HistoryResponse;
import io.listguard.protocol.wire.ListRequest;
import io.listguard.protocol.wire.MutationRequest;
import io.listguard.protocol.wire.OverlayRequest;
import io.listguard.protocol.wire.RemovedItem;
import io.listguard.protocol.wire.SnapshotCreation;
import io.listguard.protocol.wire.Undelete;
import io.listguard.server.backup.BackupWriter;
import io.listguard.server.backup.Difference;
import io.listguard.server.backup.Restore;
import io.listguard.server.history.SnapshotService;
import io.listguard.server.index.format.Table;
import io.listguard.testing.KnownIssue;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Retention rules and removals across a restore. */
class RestoreOfHistoryTest {
  private static final String LOST_AND_FOUND = "/lost+found-2";

  @TempDir Path directory;
  private final ReconcilerFixture fixture =
      new ReconcilerFixture(1, 100, Map.of("reconciler.ownership-grace", "10s"), bucket -> {});
  private final FixtureBackupConnection connection = new FixtureBackupConnection(() -> fixture);
  private final List<Difference> differences = Collections.synchronizedList(new ArrayList<>());

  @BeforeEach
  void createRetainedTable() {
    fixture.world.runFor(LAG.multipliedBy(3));
    List.of("/w", "/w/t", "/w/t/empty").forEach(fixture::createDirectory);
    fixture.putFile("/w/t/a", "a");
    fixture.putFile("/w/t/b", "b");
    sendHistory("/w", HistoryRequest.newBuilder().setSetKeepSeconds(3600));
  }

  @CanIgnoreReturnValue
  private HistoryResponse sendHistory(String path, HistoryRequest.Builder request) {
    return fixture
        .sendOverlay(OverlayRequest.newBuilder().setHistory(request.setPath(path)))
        .getHistory();
  }

  private List<String> listRemovedPaths() {
    return Lists.transform(
        sendHistory("/", HistoryRequest.newBuilder().setListRemovals(ByteString.EMPTY))
            .getRemovalsList(),
        RemovedItem::getPath);
  }

  private void undelete(String path, String destination) {
    String topLevel = NamespacePath.parse(destination).getAncestor(1).toString();
    fixture.applyMutation(
        MutationRequest.newBuilder()
            .setUndelete(
                Undelete.newBuilder()
                    .setPath(path)
                    .setDestination(destination)
                    .setTopLevel(fixture.resolveTarget(topLevel))));
  }

  private void awaitSweep() {
    fixture.world.runFor(LAG.multipliedBy(3));
    assertThat(fixture.awaitIdle("/")).isEmpty();
  }

  private void writeBackup() throws IOException {
    BackupWriter.writeBackup(connection, directory.resolve("backup"));
  }

  private void restoreBackup() throws IOException {
    fixture.killCluster();
    fixture.world.runFor(LAG.multipliedBy(2));
    fixture.startEmptyCluster(2);
    Restore.restoreBackup(connection, directory.resolve("backup"), differences::add);
    awaitSweep();
  }

  @Test
  void removalsKeepTheirPathsAndOrder() throws IOException {
    fixture.putFile("/w/f", "first");
    fixture.deletePath("/w/f");
    fixture.putFile("/w/f", "second");
    fixture.deletePath("/w/f");
    fixture.deletePath("/w/t");
    awaitSweep();
    writeBackup();
    restoreBackup();

    assertThat(differences).isEmpty();
    assertThat(fixture.listKeys()).containsExactly("w/");
    fixture.putFile("/w/f", "third");
    fixture.deletePath("/w/f");
    List.of("/w/3", "/w/2", "/w/1").forEach(destination -> undelete("/w/f", destination));
    undelete("/w/t", "/w/t");
    fixture.assertConvergesTo(
        Map.of(
            "w/1",
            "first",
            "w/2",
            "second",
            "w/3",
            "third",
            "w/t/a",
            "a",
            "w/t/b",
            "b",
            "w/t/empty/",
            ""));
  }

  @Test
  void partOfARemovalAndALaterOneAreInLostAndFoundForAWeek() throws IOException {
    fixture.putFile("/w/f", "f");
    fixture.deletePath("/w/t");
    awaitSweep();
    writeBackup();
    undelete("/w/t/a", "/w/a");
    fixture.deletePath("/w/f");
    awaitSweep();
    restoreBackup();
    sendHistory("/w", HistoryRequest.newBuilder().setSetKeepSeconds(0));
    awaitSweep();

    List<String> paths = listRemovedPaths();
    assertThat(paths)
        .hasSize(2)
        .allMatch(path -> path.startsWith(LOST_AND_FOUND))
        .endsWith(LOST_AND_FOUND + "/w/t");
    assertThat(differences)
        .filteredOn(found -> found.kind() == Difference.Kind.RETAINED)
        .hasSize(2);
    assertThat(fixture.listKeys()).containsExactly("w/", "w/a");
    undelete(paths.get(0), "/w/f");
    undelete(paths.get(1), "/w/t");
    fixture.assertConvergesTo(Map.of("w/a", "a", "w/f", "f", "w/t/b", "b", "w/t/empty/", ""));
  }

  @Test
  void undeletedFileKeepsItsRetainedObjectForItself() throws IOException {
    fixture.deletePath("/w/t/a");
    awaitSweep();
    undelete("/w/t/a", "/w/t/a");
    writeBackup();
    restoreBackup();

    assertThat(listRemovedPaths()).isEmpty();
    fixture.assertConvergesTo(Map.of("w/t/a", "a", "w/t/b", "b", "w/t/empty/", ""));
  }

  /** The backup has the removal of {@code path}, whose objects never leave their keys. */
  private void undeleteAfterBackupOfPendingRemoval(String path) throws IOException {
    awaitSweep();
    fixture.deletePath(path);
    writeBackup();
    undelete(path, path);
    awaitSweep();
  }

  @Test
  @KnownIssue(id = "restore-undoes-undelete", failure = "the keys after the restore")
  void fileThatIsUndeletedAfterABackupOfItsPendingRemovalIsRestored() throws IOException {
    undeleteAfterBackupOfPendingRemoval("/w/t/a");
    restoreBackup();

    assertThat(fixture.listKeys()).as("the keys after the restore").contains("w/t/a");
  }

  @Test
  void fileThatIsUndeletedAfterABackupOfItsPendingRemovalKeepsItsBytes() throws IOException {
    undeleteAfterBackupOfPendingRemoval("/w/t/a");
    restoreBackup();

    listRemovedPaths().forEach(path -> undelete(path, path));
    fixture.assertConvergesTo(Map.of("w/t/a", "a", "w/t/b", "b", "w/t/empty/", ""));
  }

  @Test
  void undeleteOfAPendingRemovalIsRestoredFromALaterBackup() throws IOException {
    undeleteAfterBackupOfPendingRemoval("/w/t/a");
    writeBackup();
    restoreBackup();

    assertThat(listRemovedPaths()).isEmpty();
    fixture.assertConvergesTo(Map.of("w/t/a", "a", "w/t/b", "b", "w/t/empty/", ""));
  }

  @Test
  void removalWithoutFilesIsRestoredAfterAnUndeleteThatFollowedTheBackup() throws IOException {
    awaitSweep();
    fixture.deletePath("/w/t/empty");
    writeBackup();
    undelete("/w/t/empty", "/w/undeleted");
    awaitSweep();
    restoreBackup();

    assertThat(fixture.listKeys()).containsExactly("w/", "w/t/", "w/t/a", "w/t/b", "w/undeleted/");
    assertThat(listRemovedPaths()).containsExactly("/w/t/empty");
  }

  private void createSnapshot(String name) {
    sendHistory(
        "/w/t",
        HistoryRequest.newBuilder().setCreateSnapshot(SnapshotCreation.newBuilder().setName(name)));
  }

  private String findObjectKey(String snapshotPath) {
    NamespacePath path = NamespacePath.parse(snapshotPath);
    return fixture
        .awaitCall(
            node ->
                new SnapshotService(node.namespace(), 0)
                    .lookUp(path, () -> node.namespace().lookUp(path)))
        .getFile()
        .getObjectKey();
  }

  /** Returns the bytes by listing key. Those of a directory are empty. */
  private Map<String, String> readSnapshot(String name) {
    String root = "/w/t/.snapshot/" + name;
    var request = ListRequest.newBuilder().setPath(root).setRecursive(true).build();
    Map<String, String> contents = new TreeMap<>();
    for (ListingEntry listed :
        ReconcilerFixture.decodeEntries(
            fixture.awaitCall(
                node ->
                    new SnapshotService(node.namespace(), 0)
                        .list(request, () -> node.listings().list(request))))) {
      String key = findObjectKey(root + "/" + listed.name());
      contents.put(listed.toKey(), key.isEmpty() ? "" : fixture.bucket.getContents().get(key));
    }
    return contents;
  }

  @Test
  void snapshotsOutlastARestoreAndTheRemovalsBeforeAndAfterIt() throws IOException {
    fixture.createDirectory("/w/t/d");
    fixture.putFile("/w/t/d/c", "c");
    fixture.putFile("/w/t/d/zero", "");
    createSnapshot("first");
    fixture.putFile("/w/t/a", "a2");
    createSnapshot("second");
    awaitSweep();
    Map<String, String> first =
        Map.of("a", "a", "b", "b", "d/", "", "d/c", "c", "d/zero", "", "empty/", "");
    Map<String, String> second = new TreeMap<>(first);
    second.put("a", "a2");
    writeBackup();
    fixture.deletePath("/w/t/d");
    fixture.putFile("/w/t/later", "later");
    awaitSweep();
    restoreBackup();

    assertThat(readSnapshot("first")).isEqualTo(first);
    assertThat(readSnapshot("second")).isEqualTo(second);
    createSnapshot("third");
    sendHistory("/w", HistoryRequest.newBuilder().setSetKeepSeconds(0));
    fixture.renamePath("/w/t/b", "/w/b");
    fixture.deletePath("/w");
    awaitSweep();
    awaitSweep();
    assertThat(readSnapshot("first")).isEqualTo(first);
    assertThat(readSnapshot("second")).isEqualTo(second);
    assertThat(readSnapshot("third"))
        .isEqualTo(Map.of("a", "a2", "b", "b", "empty/", "", "later", "later"));
    assertThat(
            sendHistory("/", HistoryRequest.newBuilder().setListRemovals(ByteString.EMPTY))
                .getRemovalsList())
        .allMatch(item -> item.getSnapshotGenerationsCount() > 0);
  }

  /** The backup follows {@code change} at once, and nothing changes after it. */
  private void assertSnapshotIsRestoredAfter(Runnable change) throws IOException {
    createSnapshot("s");
    awaitSweep();
    change.run();
    writeBackup();
    restoreBackup();

    assertThat(differences)
        .as("differences after the restore")
        .noneMatch(found -> found.kind() == Difference.Kind.REMOVED);
    assertThat(readSnapshot("s")).isEqualTo(Map.of("a", "a", "b", "b", "empty/", ""));
  }

  @Test
  void snapshotIsRestoredAfterARenameWhoseCopyWasPending() throws IOException {
    assertSnapshotIsRestoredAfter(() -> fixture.renamePath("/w/t/a", "/w/t/renamed"));
  }

  @Test
  void snapshotIsRestoredAfterADeleteWhoseCopyWasPending() throws IOException {
    assertSnapshotIsRestoredAfter(() -> fixture.deletePath("/w/t/a"));
  }

  @Test
  void snapshotIsRestoredAfterADirectoryRenameWhoseCopiesWerePending() throws IOException {
    assertSnapshotIsRestoredAfter(() -> fixture.renamePath("/w/t", "/moved"));
    assertThat(fixture.bucket.getContents())
        .containsAllEntriesOf(Map.of("moved/a", "a", "moved/b", "b"))
        .doesNotContainKeys("w/t/a", "w/t/b");
  }

  @Test
  void snapshotIsRestoredAfterAPendingDeleteOfImportedFiles() throws IOException {
    awaitSweep();
    fixture.bucket.putObject("w/t/imported/f", "f");
    fixture.world.runFor(LAG.multipliedBy(3));
    fixture.sendOverlay(OverlayRequest.newBuilder().setStartImport("/"));
    fixture.world.runFor(LAG.multipliedBy(10));
    createSnapshot("s");
    awaitSweep();
    Map<String, String> expected = readSnapshot("s");
    assertThat(expected).containsEntry("imported/f", "f");
    fixture.deletePath("/w/t");
    writeBackup();
    restoreBackup();

    assertThat(differences).noneMatch(found -> found.kind() == Difference.Kind.REMOVED);
    assertThat(readSnapshot("s")).isEqualTo(expected);
    assertThat(fixture.listKeys()).noneMatch(key -> key.startsWith("w/t"));
  }

  @Test
  void pendingRemovalsStayUnlistedAndAreHeldByTheirSnapshot() throws IOException {
    assertSnapshotIsRestoredAfter(
        () -> {
          fixture.putFile("/w/t/a", "x");
          fixture.deletePath("/w/t/b");
        });

    assertThat(fixture.listKeys()).containsExactly("w/", "w/t/", "w/t/a", "w/t/empty/");
    assertThat(fixture.bucket.getContents()).containsEntry("w/t/a", "x").doesNotContainKey("w/t/b");
    assertThat(
            sendHistory("/", HistoryRequest.newBuilder().setListRemovals(ByteString.EMPTY))
                .getRemovalsList())
        .hasSize(2)
        .allMatch(item -> item.getSnapshotGenerationsCount() == 1);
    undelete("/w/t/b", "/w/b");
    awaitSweep();
    assertThat(fixture.bucket.getContents()).containsEntry("w/b", "b");
    assertThat(readSnapshot("s")).isEqualTo(Map.of("a", "a", "b", "b", "empty/", ""));
  }

  @Test
  void snapshotIsReportedIfAProducerReplacedTheObjectOfAPendingRemoval() throws IOException {
    createSnapshot("s");
    awaitSweep();
    fixture.deletePath("/w/t/a");
    writeBackup();
    fixture.bucket.putObject("w/t/a", "x");
    restoreBackup();

    assertThat(differences)
        .contains(new Difference(Difference.Kind.REMOVED, "/w/t/.snapshot/s/", ""));
    assertThat(listRemovedPaths()).isEmpty();
  }

  /** Contents repeat, and each change follows the last by up to one lag bound. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6, 7})
  void snapshotIsRestoredAfterRandomChangesThatHaveNotConverged(int seed) throws IOException {
    var random = new Random(seed);
    Map<String, String> expected = new TreeMap<>(Map.of("a", "a", "b", "b", "empty/", ""));
    List<String> paths = new ArrayList<>();
    for (int i = 0; i < 6; i++) {
      String content = "content " + random.nextInt(6);
      fixture.createDirectory("/w/t/d" + i);
      fixture.putFile("/w/t/d" + i + "/f", content);
      expected.putAll(Map.of("d" + i + "/", "", "d" + i + "/f", content));
      paths.add("/w/t/d" + i + (random.nextBoolean() ? "/f" : ""));
      fixture.world.runFor(LAG.multipliedBy(random.nextInt(3)));
    }
    createSnapshot("s");
    for (int i = 0; i < 6; i++) {
      fixture.world.runFor(LAG.dividedBy(4).multipliedBy(random.nextInt(5)));
      String path = paths.remove(random.nextInt(paths.size()));
      switch (random.nextInt(3)) {
        case 0 -> fixture.deletePath(path);
        case 1 -> fixture.putFile(path.endsWith("/f") ? path : path + "/f", "version " + i);
        default -> {
          String parent = (random.nextBoolean() ? "/w/t/r" : "/r") + i;
          fixture.createDirectory(parent);
          String destination = parent + (path.endsWith("/f") ? "/f" : "/d");
          fixture.renamePath(path, destination);
          paths.add(destination);
        }
      }
    }
    List<String> expectedKeys = fixture.listKeys();
    writeBackup();
    fixture.world.runFor(LAG.multipliedBy(random.nextInt(3)));
    restoreBackup();

    assertThat(differences).noneMatch(found -> found.kind() == Difference.Kind.REMOVED);
    assertThat(readSnapshot("s")).isEqualTo(expected);
    assertThat(fixture.listKeys())
        .filteredOn(key -> !key.startsWith(LOST_AND_FOUND.substring(1)))
        .isEqualTo(expectedKeys);
  }

  @ParameterizedTest
  @ValueSource(strings = {"/w/t/a", "/w/t"})
  void removalWhoseCopyWasPendingKeepsItsPath(String path) throws IOException {
    awaitSweep();
    fixture.putFile("/w/t/staged", "staged");
    fixture.putFile("/w/t/zero", "");
    fixture.deletePath(path);
    List<String> keys = fixture.listKeys();
    writeBackup();
    restoreBackup();

    // As after a pending rename, the marker at the old key is an orphan.
    assertThat(differences).allMatch(found -> found.objectKey().equals("w/t/empty/"));
    assertThat(fixture.listKeys())
        .filteredOn(key -> !key.startsWith(LOST_AND_FOUND.substring(1)))
        .isEqualTo(keys);
    assertThat(listRemovedPaths()).containsExactly(path);
    assertThat(fixture.bucket.getContents()).doesNotContainKey("w/t/a");
    undelete(path, path);
    if (!differences.isEmpty()) {
      fixture.deletePath(LOST_AND_FOUND);
    }
    fixture.assertConvergesTo(
        Map.of(
            "w/t/a", "a", "w/t/b", "b", "w/t/staged", "staged", "w/t/zero", "", "w/t/empty/", ""));
  }

  @Test
  void pendingRemovalOfAMergedDirectoryKeepsItsPath() throws IOException {
    fixture.bucket.putObject("shared/t/d/f", "f");
    fixture.bucket.putObject("shared/other", "other");
    awaitSweep();
    sendHistory("/shared", HistoryRequest.newBuilder().setSetKeepSeconds(3600));
    fixture.deletePath("/shared/t");
    writeBackup();
    restoreBackup();

    assertThat(fixture.listKeys()).noneMatch(key -> key.startsWith("shared/t"));
    undelete("/shared/t", "/shared/u");
    awaitSweep();
    assertThat(fixture.bucket.getContents())
        .containsEntry("shared/u/d/f", "f")
        .doesNotContainKey("shared/t/d/f");
  }

  /** The last destination is in the merged root, so the restore gives its files no entries. */
  @ParameterizedTest
  @ValueSource(strings = {"/w/t/d", "/w/moved", "/moved"})
  void snapshotIsRestoredAfterARenameThatFollowedTheBackup(String destination) throws IOException {
    createSnapshot("s");
    awaitSweep();
    writeBackup();
    fixture.createDirectory(destination);
    fixture.renamePath("/w/t/a", destination + "/renamed");
    awaitSweep();
    restoreBackup();

    assertThat(fixture.listKeys())
        .contains(destination.substring(1) + "/renamed")
        .doesNotContain("w/t/a");
    fixture.deletePath(destination);
    awaitSweep();
    assertThat(readSnapshot("s")).isEqualTo(Map.of("a", "a", "b", "b", "empty/", ""));
  }

  /** Swapped files move through staging keys, and the cluster stops at each stage of that. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11})
  void snapshotIsRestoredAfterASwapThatFollowedTheBackup(int stage) throws IOException {
    createSnapshot("s");
    awaitSweep();
    writeBackup();
    fixture.renamePath("/w/t/a", "/w/t/c");
    fixture.renamePath("/w/t/b", "/w/t/a");
    fixture.renamePath("/w/t/c", "/w/t/b");
    fixture.world.runFor(LAG.multipliedBy(stage * 3L).dividedBy(2));
    restoreBackup();

    assertThat(readSnapshot("s")).isEqualTo(Map.of("a", "a", "b", "b", "empty/", ""));
  }

  @Test
  void snapshotIsRestoredAfterARenameAndADeleteThatHaveConverged() throws IOException {
    assertSnapshotIsRestoredAfter(
        () -> {
          fixture.renamePath("/w/t/a", "/w/t/renamed");
          fixture.deletePath("/w/t/b");
          awaitSweep();
        });
  }

  /** Takes the snapshot "s" and a backup, after an import of what {@code directWrites} stores. */
  private void backUpImportedSnapshot(Runnable directWrites) throws IOException {
    awaitSweep();
    directWrites.run();
    fixture.world.runFor(LAG.multipliedBy(3));
    fixture.sendOverlay(OverlayRequest.newBuilder().setStartImport("/"));
    fixture.world.runFor(LAG.multipliedBy(10));
    createSnapshot("s");
    writeBackup();
  }

  private void assertMultipartFileIsRestoredAfter(Runnable change) throws IOException {
    backUpImportedSnapshot(
        () -> fixture.bucket.putObjectInParts("w/t/large", "large", ObjectMetadata.EMPTY));
    change.run();
    awaitSweep();
    restoreBackup();

    assertThat(differences)
        .as("the snapshot's outcome")
        .doesNotContain(new Difference(Difference.Kind.REMOVED, "/w/t/.snapshot/s/", ""));
    assertThat(readSnapshot("s")).containsEntry("large", "large");
  }

  @Test
  void snapshotIsRestoredFromARetainedCopyWithAnotherEtag() throws IOException {
    assertMultipartFileIsRestoredAfter(() -> fixture.deletePath("/w/t/large"));
  }

  @Test
  @KnownIssue(id = "restore-after-two-moves", failure = "the snapshot's outcome")
  void snapshotIsRestoredAfterTwoMovesOfAFileThatChangedItsEtag() throws IOException {
    assertMultipartFileIsRestoredAfter(
        () -> {
          fixture.renamePath("/w/t/large", "/w/t/renamed");
          awaitSweep();
          fixture.deletePath("/w/t/renamed");
        });
  }

  @Test
  @KnownIssue(id = "restored-snapshot-attributes", failure = "the objects that have the attributes")
  void removedFilesWithTheSameBytesKeepTheirOwnObjectsInARestoredSnapshot() throws IOException {
    List<String> names = List.of("x", "y");
    backUpImportedSnapshot(
        () -> names.forEach(name -> fixture.bucket.putObject("w/t/" + name, "same")));
    names.forEach(name -> fixture.deletePath("/w/t/" + name));
    awaitSweep();
    restoreBackup();

    assertThat(names.stream().map(name -> findObjectKey("/w/t/.snapshot/s/" + name)))
        .as("the objects that have the attributes")
        .doesNotHaveDuplicates();
  }

  @Test
  void restoredSnapshotKeepsTheObjectsThatHaveTheAttributesOfImportedFiles() throws IOException {
    backUpImportedSnapshot(
        () -> {
          fixture.bucket.putObject("w/t/zero", "");
          fixture.bucket.putObject("w/t/updated", "rows");
        });
    fixture.putFile("/w/t/updated", "rows");
    awaitSweep();
    restoreBackup();

    assertThat(findObjectKey("/w/t/.snapshot/s/zero")).isEqualTo("w/t/zero");
    assertThat(findObjectKey("/w/t/.snapshot/s/updated"))
        .startsWith(NamespacePath.HISTORY.toPrefix());
  }

  @Test
  void snapshotThatLacksAFileIsReportedAndLeavesNoRow() throws IOException {
    createSnapshot("s");
    fixture.putFile("/w/t/f", "f");
    awaitSweep();
    assertThat(fixture.lookUp(NamespacePath.parse("/w/t/f")).getFile().hasLineage()).isTrue();
    writeBackup();
    fixture.bucket.deleteObject("w/t/b");
    restoreBackup();

    assertThat(differences)
        .contains(new Difference(Difference.Kind.REMOVED, "/w/t/.snapshot/s/", ""));
    assertThat(sendHistory("/", HistoryRequest.newBuilder().setListRules(true)).getSnapshotsList())
        .isEmpty();
    assertThat(fixture.cluster.countRows(Table.DEPARTED_ENTRY)).isZero();
    assertThat(fixture.lookUp(NamespacePath.parse("/w/t/f")).getFile().hasLineage()).isFalse();
  }
}
