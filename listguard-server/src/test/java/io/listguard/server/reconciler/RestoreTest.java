package io.listguard.server.reconciler;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Maps;
import com.google.common.collect.Multiset;
import io.listguard.objectstore.ObjectMetadata;
import io.listguard.objectstore.ObjectStoreException;
import io.listguard.protocol.NamespacePath;
import io.listguard.protocol.RequestException;
import io.listguard.protocol.wire.BackupHeader;
import io.listguard.protocol.wire.BackupPage;
import io.listguard.protocol.wire.BackupRequest;
import io.listguard.protocol.wire.CreateDirectory;
import io.listguard.protocol.wire.Delete;
import io.listguard.protocol.wire.DirectoryEntry;
import io.listguard.protocol.wire.MutationRequest;
import io.listguard.protocol.wire.OverlayRequest;
import io.listguard.protocol.wire.ProtectedPathList;
import io.listguard.protocol.wire.RestoredPage;
import io.listguard.protocol.wire.RestoredRows;
import io.listguard.protocol.wire.UploadLeaseRequest;
import io.listguard.s3api.S3Operation;
import io.listguard.server.backup.BackupWriter;
import io.listguard.server.backup.Difference;
import io.listguard.server.backup.Restore;
import io.listguard.server.bucket.rows.StagingKeys;
import io.listguard.server.index.common.ConflictException;
import io.listguard.server.index.coordinator.Transaction;
import io.listguard.server.index.format.DirectoryIds;
import io.listguard.server.index.format.Table;
import io.listguard.server.inspection.Fsck;
import io.listguard.server.ownership.BucketOwnership;
import io.listguard.server.testing.SimulatedCluster;
import io.listguard.testing.KnownIssue;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class RestoreTest extends RandomWorkloadTestBase {
  private static final String LOST_AND_FOUND = "lost+found-2/";
  private static final Duration LAST_REQUEST_DELAY = Duration.ofMinutes(1);

  /** An object that is copied sooner than this after a backup is restored to lost+found. */
  private static final Duration CUTOFF_MARGIN = Duration.ofSeconds(3);

  @TempDir Path directory;
  private final List<Difference> differences = new ArrayList<>();
  private final FixtureBackupConnection connection = new FixtureBackupConnection(() -> fixture);

  private Path writeBackup(String name) throws IOException {
    BackupWriter.writeBackup(connection, directory.resolve(name));
    return directory.resolve(name);
  }

  /** Returns the contents of the objects that the killed cluster leaves. */
  private Multiset<String> replaceCluster() {
    fixture.killCluster();
    fixture.startEmptyCluster(2);
    fixture.world.runFor(LAST_REQUEST_DELAY);
    return getStoredContents();
  }

  /** Markers and ownership objects come and go, so they and empty objects are not counted. */
  private Multiset<String> getStoredContents() {
    Multiset<String> contents =
        HashMultiset.create(
            Maps.filterKeys(
                    fixture.bucket.getContents(), key -> !key.startsWith(BucketOwnership.PREFIX))
                .values());
    contents.setCount("", 0);
    return contents;
  }

  private void restoreBackup(Path file) throws IOException {
    differences.clear();
    Restore.restoreBackup(connection, file, differences::add);
  }

  private List<String> describeDifferences() {
    return differences.stream()
        .map(difference -> difference.kind() + " " + difference.path())
        .toList();
  }

  private Map<String, String> readNamespace() {
    Map<String, String> contents = new TreeMap<>();
    for (String key : fixture.listKeys()) {
      contents.put(key, key.endsWith("/") ? "" : fixture.readFile("/" + key));
    }
    assertThat(contents).doesNotContainValue(null);
    return Maps.filterKeys(contents, key -> !key.startsWith(LOST_AND_FOUND));
  }

  /** Checks that every object survives, and that fsck is clean without the hidden ones. */
  private void checkConvergence(Multiset<String> expectedContents) {
    // A hidden object can block a copy, for which a _SUCCESS file then waits indefinitely.
    for (int i = 0; i < 100 && fixture.getBacklog("/").getPendingCount() > 0; i++) {
      fixture.world.runFor(ReconcilerFixture.LAG);
    }
    assertThat(getStoredContents()).isEqualTo(expectedContents);
    differences.stream()
        .filter(difference -> difference.kind() == Difference.Kind.HIDDEN)
        .forEach(difference -> fixture.bucket.deleteObject(difference.objectKey()));
    for (int i = 0; i < 30 && !fixture.awaitIdle("/").isEmpty(); i++) {
      fixture.world.runFor(ReconcilerFixture.LAG);
    }
    Fsck.Report report = fixture.runFsck(/* repair= */ false);
    assertThat(report.countRemainingFaults()).as("%s", report).isZero();
    assertThat(fixture.bucket.getContents().keySet()).noneMatch(StagingKeys::isStagingKey);
  }

  @ParameterizedTest
  @MethodSource("getSeeds")
  void withoutLaterMutationsTheNamespaceIsRestoredExactly(int seed) throws IOException {
    startCluster(seed);
    runWorkload(fixture.world::runFor);
    Path file = writeBackup("backup");
    fixture.world.runFor(Duration.ofMillis(random.nextInt(1 << random.nextInt(8, 17))));
    Multiset<String> stored = replaceCluster();

    restoreBackup(file);
    assertThat(readNamespace()).as("%s", differences).isEqualTo(model);
    checkConvergence(stored);
    assertThat(readNamespace()).isEqualTo(model);
  }

  @ParameterizedTest
  @MethodSource("getSeeds")
  void aStaleBackupLosesNoObject(int seed) throws IOException {
    startCluster(seed);
    runWorkload(fixture.world::runFor);
    Path file = writeBackup("backup");
    fixture.world.runFor(CUTOFF_MARGIN);
    runWorkload(fixture.world::runFor);
    boolean converged = random.nextBoolean() && fixture.awaitIdle("/").isEmpty();
    Multiset<String> stored = replaceCluster();

    restoreBackup(file);
    Map<String, String> restored = readNamespace();
    if (converged) {
      assertThat(restored.entrySet()).containsAll(model.entrySet());
      assertThat(Maps.difference(restored, model).entriesOnlyOnLeft().values())
          .allMatch(String::isEmpty);
    }
    checkConvergence(stored);
    assertThat(readNamespace()).isEqualTo(restored);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 5})
  void aDryRunChangesNothingAndReportsTheDifferencesOfTheRestore(int seed) throws IOException {
    startCluster(seed);
    runWorkload(fixture.world::runFor);
    Path file = writeBackup("backup");
    fixture.world.runFor(CUTOFF_MARGIN);
    runWorkload(fixture.world::runFor);
    replaceCluster();
    Map<String, String> objects = Map.copyOf(fixture.bucket.getContents());

    connection.remainingRequestCount = 0;
    Restore.restoreBackup(connection, file, /* dryRun= */ true, differences::add);
    List<String> predicted =
        describeDifferences().stream()
            .map(line -> line.replace("lost+found-0/", LOST_AND_FOUND))
            .toList();
    assertThat(fixture.bucket.getContents()).isEqualTo(objects);

    connection.remainingRequestCount = Integer.MAX_VALUE;
    restoreBackup(file);
    assertThat(predicted).isNotEmpty().containsExactlyInAnyOrderElementsOf(describeDifferences());
  }

  @Test
  void hiddenObjectOfARenamedDirectoryStaysHiddenUnderAnEmptiedParent() throws IOException {
    fixture = new ReconcilerFixture(1, 200, Map.of(), store -> {});
    fixture.createDirectory("/a");
    fixture.createDirectory("/a/c");
    // A client's creation returns only after the cutoff of the directory's earlier writes.
    fixture.world.runFor(CUTOFF_MARGIN.plusSeconds(1));
    fixture.bucket.putObject("a/c/hidden", "hidden");
    fixture.renamePath("/a/c", "/b");
    fixture.applyMutation(
        MutationRequest.newBuilder()
            .setDelete(Delete.newBuilder().setTarget(fixture.resolveTarget("/a"))));
    fixture.world.runFor(ReconcilerFixture.LAG.multipliedBy(15));
    assertThat(fixture.listKeys()).containsExactly("b/");
    Path file = writeBackup("backup");
    replaceCluster();

    restoreBackup(file);

    assertThat(readNamespace()).containsOnlyKeys("b/");
  }

  @Test
  void aMarkedDirectoryStaysMarked() throws IOException {
    createFiles();
    fixture.applyMutation(
        MutationRequest.newBuilder()
            .setCreateDirectory(
                CreateDirectory.newBuilder()
                    .setTarget(fixture.resolveTarget("/marked"))
                    .setMarked(true)));
    Path file = writeBackup("marked");
    replaceCluster();
    restoreBackup(file);
    assertThat(fixture.lookUp(NamespacePath.parse("/marked")).getDirectory().getMarkerState())
        .isEqualTo(DirectoryEntry.MarkerState.MARKED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aProducersMarkerStaysExplicitIfItsRenameWasPending(boolean imported) throws IOException {
    fixture =
        new ReconcilerFixture(
            1,
            100,
            Map.of(),
            bucket -> List.of("p/", "p/f").forEach(key -> bucket.putObject(key, "")));
    if (imported) {
      fixture.sendOverlay(OverlayRequest.newBuilder().setStartImport("/"));
      fixture.world.runFor(ReconcilerFixture.LAG.multipliedBy(10));
    }
    fixture.renamePath("/p", "/q");
    Path file = writeBackup("backup");
    replaceCluster();
    restoreBackup(file);

    assertThat(fixture.lookUp(NamespacePath.parse("/q")).getDirectory().getMarkerState())
        .isEqualTo(DirectoryEntry.MarkerState.MARKED);
  }

  private void deleteRecursively(String path) {
    fixture.applyMutation(
        MutationRequest.newBuilder()
            .setDelete(
                Delete.newBuilder().setTarget(fixture.resolveTarget(path)).setRecursive(true)));
  }

  private long countDeleteRequests() {
    return fixture.bucket.getRequestCount(S3Operation.DELETE)
        + fixture.bucket.getRequestCount(S3Operation.DELETE_OBJECTS);
  }

  private void putVisibleObject(String key) {
    fixture.bucket.putObject(key, key);
    fixture.world.runFor(ReconcilerFixture.LAG.multipliedBy(2));
  }

  private void createDirectoryAtReusedName() {
    fixture =
        new ReconcilerFixture(
            1,
            100,
            Map.of("reconciler.copy-delay-percent", "100000"),
            bucket -> bucket.putObject("landing/first", "first"));
    deleteRecursively("/landing");
    assertThat(fixture.awaitIdle("/")).isEmpty();
    putVisibleObject("landing/second");
  }

  @Test
  void aDirectoryThatIsRenamedDuringTheBackupHasOneName() throws IOException {
    createDirectoryAtReusedName();
    connection.afterSnapshot = () -> fixture.renamePath("/landing", "/batch");
    Path file = writeBackup("backup");
    replaceCluster();
    restoreBackup(file);

    assertThat(readNamespace().values()).containsOnlyOnce("landing/second");
  }

  @Test
  void aRemovalDuringTheBackupDoesNotUncoverWhatAnEarlierOneHid() throws IOException {
    fixture = new ReconcilerFixture(1, 100, Map.of(), bucket -> {});
    fixture.createDirectory("/a");
    fixture.createDirectory("/a/c");
    fixture.world.runFor(CUTOFF_MARGIN.plusSeconds(1));
    fixture.bucket.putObject("a/c/hidden", "hidden");
    fixture.renamePath("/a/c", "/b");
    fixture.applyMutation(
        MutationRequest.newBuilder()
            .setDelete(Delete.newBuilder().setTarget(fixture.resolveTarget("/a"))));
    fixture.world.runFor(ReconcilerFixture.LAG.multipliedBy(15));
    connection.afterSnapshot =
        () -> {
          List.of("/a", "/a/c").forEach(fixture::createDirectory);
          fixture.renamePath("/a/c", "/d");
        };
    Path file = writeBackup("backup");
    replaceCluster();
    restoreBackup(file);

    assertThat(readNamespace()).doesNotContainKey("a/c/hidden");
  }

  @Test
  void aDirectoryThatWasRenamedAwayAndBackKeepsItsFiles() throws IOException {
    createDirectoryAtReusedName();
    fixture.renamePath("/landing", "/batch");
    fixture.renamePath("/batch", "/landing");
    Path file = writeBackup("backup");
    replaceCluster();
    restoreBackup(file);

    assertThat(readNamespace()).containsOnlyKeys("landing/", "landing/second");
    fixture.sendOverlay(OverlayRequest.newBuilder().setStartImport("/"));
    fixture.world.runFor(ReconcilerFixture.LAG.multipliedBy(10));
    assertThat(readNamespace()).containsOnlyKeys("landing/", "landing/second");
  }

  @Test
  void aProducersDirectoryUnderATombstoneStaysMerged() throws IOException {
    fixture =
        new ReconcilerFixture(1, 100, Map.of(), bucket -> bucket.putObject("landing/renamed", "r"));
    fixture.renamePath("/landing", "/batch");
    fixture.world.runFor(Duration.ofSeconds(5));
    fixture.bucket.putObject("landing/before", "before");
    Path file = writeBackup("backup");
    fixture.world.runFor(CUTOFF_MARGIN);
    fixture.bucket.putObject("landing/after", "after");
    replaceCluster();
    restoreBackup(file);

    assertThat(fixture.listKeys()).doesNotContain("landing/renamed");
    putVisibleObject("landing/new");
    assertThat(fixture.awaitIdle("/")).isEmpty();
    assertThat(readNamespace())
        .containsOnlyKeys(
            "batch/",
            "batch/renamed",
            "landing/",
            "landing/before",
            "landing/after",
            "landing/new");
  }

  @Test
  void theBackupOfAnotherBucketIsRefusedBeforeTheTakeover() throws IOException {
    createFiles();
    Path file = writeBackup("backup");
    fixture =
        new ReconcilerFixture(
            2, 100, Map.of(), bucket -> bucket.putObject(BucketOwnership.PREFIX + 7, ""));

    assertThatThrownBy(() -> restoreBackup(file)).hasMessageContaining("not known to have guarded");
    assertThat(fixture.bucket.getContents()).containsOnlyKeys(BucketOwnership.PREFIX + 7);
  }

  @Test
  void theBackupOfAnEarlierOwnerIsAccepted() throws IOException {
    createFiles();
    Path file = writeBackup("backup");
    replaceCluster();
    restoreBackup(file);
    fixture.world.runFor(LAST_REQUEST_DELAY);
    fixture.killCluster();
    fixture.startEmptyCluster(3);
    restoreBackup(file);

    assertThat(readNamespace()).containsKey("d/kept");
  }

  @Test
  void aRepeatedRestoreFollowsTheChangesSinceTheFirstAttempt() throws IOException {
    createFiles();
    Path file = writeBackup("backup");
    replaceCluster();
    connection.beforeFinish = () -> connection.remainingRequestCount = 0;
    assertThatThrownBy(() -> restoreBackup(file)).hasMessage("interrupted");

    fixture.bucket.deleteObject("d/removed");
    String etag = fixture.bucket.putObject("d/replaced", "new");
    Restore.restoreBackup(new FixtureBackupConnection(() -> fixture), file, differences::add);

    assertThat(fixture.listKeys()).containsExactly("d/", "d/kept", "d/replaced", "foreign");
    assertThat(fixture.lookUp(NamespacePath.parse("/d/replaced")).getFile().getEtag())
        .isEqualTo(etag);
    assertThat(fixture.cluster.countRows(Table.OWNED_OBJECT)).isEqualTo(2);
  }

  @Test
  void anAttemptCannotFinishAfterALaterOneHasBegun() throws IOException {
    createFiles();
    Path file = writeBackup("backup");
    replaceCluster();
    var other = new FixtureBackupConnection(() -> fixture);
    other.remainingRequestCount = 2;
    connection.beforeFinish =
        () ->
            assertThatThrownBy(() -> Restore.restoreBackup(other, file, differences::add))
                .hasMessage("interrupted");

    assertThatThrownBy(() -> restoreBackup(file)).hasMessageContaining("Another command");
  }

  @Test
  void aLateCopyOfTheEraseRequestRemovesNoRestoredFile() throws IOException {
    createFiles();
    fixture.putFile("/d/staged", "staged");
    Path file = writeBackup("backup");
    replaceCluster();
    List<BackupRequest> requests = new ArrayList<>();
    connection.beforeRequest = requests::add;
    connection.beforeFinish =
        () -> {
          BackupRequest erase =
              requests.stream().filter(BackupRequest::hasErasePage).findFirst().orElseThrow();
          assertThatThrownBy(() -> connection.sendRequest(erase.toBuilder()))
              .hasMessageContaining("has left phase");
        };
    restoreBackup(file);

    assertThat(readNamespace()).containsEntry("d/staged", "staged");
  }

  @Test
  void anEraseRequestThatIsPausedAfterItsCheckRemovesNoRestoredFile() throws IOException {
    createFiles();
    fixture.putFile("/d/staged", "staged");
    Path file = writeBackup("backup");
    replaceCluster();
    BackupSupport support = fixture.cluster.getNode(0).services().reconciler().getBackupSupport();
    List<Consumer<Transaction>> preconditions = new ArrayList<>();
    connection.beforeRequest =
        request -> {
          if (request.hasErasePage()) {
            preconditions.add(
                fixture.world.await(
                    support.enterPhase(request.getAttemptTimestamp(), request.getPhase())));
          }
        };
    connection.beforeFinish =
        () ->
            assertThatThrownBy(() -> fixture.world.await(support.erasePage(preconditions.get(0))))
                .hasCauseInstanceOf(ConflictException.class);
    restoreBackup(file);

    assertThat(readNamespace()).containsEntry("d/staged", "staged");
  }

  /** No caller waits for the result of such a copy. */
  private void sendLateCopy(BackupRequest request) {
    var unused = catchThrowable(() -> connection.sendRequest(request.toBuilder()));
  }

  @Test
  void aLateCopyOfTheBeginRequestDoesNotFailTheRunningAttempt() throws IOException {
    createFiles();
    Path file = writeBackup("backup");
    replaceCluster();
    List<BackupRequest> requests = new ArrayList<>();
    connection.beforeRequest = requests::add;
    connection.remainingRequestCount = 1;
    assertThatThrownBy(() -> restoreBackup(file)).hasMessage("interrupted");
    connection.remainingRequestCount = Integer.MAX_VALUE;
    connection.beforeFinish =
        () ->
            List.copyOf(requests).stream()
                .filter(BackupRequest::hasBeginRestore)
                .forEach(this::sendLateCopy);

    assertThatCode(() -> restoreBackup(file)).doesNotThrowAnyException();
    assertThat(readNamespace()).containsKey("d/kept");
  }

  @Test
  void aLateCopyOfTheFirstRowsDoesNotOverwriteThoseThatFollowPrunes() throws IOException {
    createDirectoryAtReusedName();
    fixture.renamePath("/landing", "/batch");
    Path file = writeBackup("backup");
    replaceCluster();
    List<BackupRequest> rowRequests = new ArrayList<>();
    connection.beforeRequest =
        request -> {
          if (request.hasRestoreRows()) {
            rowRequests.add(request);
          }
        };
    connection.beforeFinish =
        () ->
            assertThatThrownBy(() -> connection.sendRequest(rowRequests.get(0).toBuilder()))
                .hasMessageContaining("has left phase");
    restoreBackup(file);

    assertThat(rowRequests).anyMatch(sent -> sent.getRestoreRows().getFollowsPrunes());
  }

  @ParameterizedTest
  @ValueSource(strings = {"write_page", "restore_rows", "finish_restore"})
  void aRequestThatIsPausedAfterItsCheckChangesNothingInALaterAttempt(String operation)
      throws IOException {
    createFiles();
    replaceCluster();
    BackupSupport support = fixture.cluster.getNode(0).services().reconciler().getBackupSupport();
    var begin = BackupRequest.newBuilder().setBeginRestore("backup");
    long attemptTimestamp = connection.sendRequest(begin).getTakeover().getAttemptTimestamp();
    Consumer<Transaction> precondition =
        fixture.world.await(support.enterPhase(attemptTimestamp, 0));
    connection.sendRequest(begin);

    var page = RestoredPage.newBuilder().setDirectoryId(DirectoryIds.ROOT);
    page.addSlotsBuilder().setName("deleted").getEntryBuilder().getFileBuilder();
    var rows = RestoredRows.newBuilder().setCutoffEpochSecond(1);
    rows.getPageBuilder().addOwnedKeys("deleted");
    CompletableFuture<?> result =
        switch (operation) {
          case "write_page" -> support.writePages(List.of(page.build()), precondition);
          case "restore_rows" -> support.writeRows(rows.build(), precondition);
          default -> support.finishRestore(() -> completedFuture(null), precondition);
        };
    assertThatThrownBy(() -> fixture.world.await(result))
        .hasCauseInstanceOf(ConflictException.class);
  }

  @Test
  void aRequestThatIsPausedAfterItsCheckChangesNoProtectionAfterTheRestore() throws IOException {
    createFiles();
    replaceCluster();
    ReconcilerFixture.Services node = fixture.cluster.getNode(0).services();
    var begin = BackupRequest.newBuilder().setBeginRestore("backup");
    long attemptTimestamp = connection.sendRequest(begin).getTakeover().getAttemptTimestamp();
    Consumer<Transaction> precondition =
        fixture.world.await(node.reconciler().getBackupSupport().enterPhase(attemptTimestamp, 0));
    connection.sendRequest(BackupRequest.newBuilder().setFinishRestore(true));

    var paths = ProtectedPathList.newBuilder();
    paths.addPathsBuilder().setPath("/d").setAllowS3Deletes(true);
    assertThatThrownBy(
            () ->
                fixture.world.await(
                    node.namespace().getProtectedPaths().restorePaths(paths.build(), precondition)))
        .hasCauseInstanceOf(ConflictException.class);
  }

  @Test
  void aSlowRequestOfTheOldClusterDeletesNothingAfterTheRestore() throws IOException {
    createFiles();
    fixture.putFile("/d/staged", "staged");
    Path file = writeBackup("backup");
    String oldKey = deleteWithSlowRequest("/d/staged");
    replaceCluster();
    restoreBackup(file);
    assertThat(fixture.readFile("/d/staged")).isEqualTo("staged");
    assertNoLossAfterLateDelete(oldKey);
  }

  @Test
  void aSlowRequestOfTheOldClusterDeletesNothingAfterTheRecovery() throws IOException {
    createFiles();
    fixture.putFile("/d/staged", "staged");
    String oldKey = deleteWithSlowRequest("/d/staged");
    replaceCluster();
    Restore.recoverFromBucket(connection, differences::add);

    assertThat(fixture.listKeys())
        .filteredOn(key -> key.startsWith(LOST_AND_FOUND) && !key.endsWith("/"))
        .map(key -> fixture.readFile("/" + key))
        .contains("staged");
    assertNoLossAfterLateDelete(oldKey);
  }

  /** Returns the staging key of the file, whose delete the store applies after 24 hours. */
  private String deleteWithSlowRequest(String path) {
    String stagingKey = getObjectKey(path);
    fixture
        .bucket
        .getControl()
        .configure(Map.of("simulator.slow-body-rate", "1", "simulator.slow-body-delay", "24h"));
    var earlierDeleteCount = new AtomicLong(Long.MAX_VALUE);
    fixture.isRejected =
        (methodName, argument) -> {
          if (methodName.equals("deleteObjects") && ((List<?>) argument).contains(stagingKey)) {
            earlierDeleteCount.set(countDeleteRequests());
          }
          return false;
        };
    fixture.deletePath(path);
    fixture.world.runUntil(
        () -> countDeleteRequests() > earlierDeleteCount.get(), LAST_REQUEST_DELAY);
    fixture.bucket.getControl().configure(Map.of("simulator.slow-body-rate", "0"));
    return stagingKey;
  }

  private String getObjectKey(String path) {
    return fixture.lookUp(NamespacePath.parse(path)).getFile().getObjectKey();
  }

  /** Checks that the late request removes {@code oldKey} alone, to which no file refers. */
  private void assertNoLossAfterLateDelete(String oldKey) {
    assertThat(fixture.listKeys())
        .map(key -> getObjectKey("/" + key.replaceAll("/$", "")))
        .doesNotContain(oldKey);
    fixture.killCluster();
    fixture.world.runFor(LAST_REQUEST_DELAY);
    Map<String, String> expected = new TreeMap<>(fixture.bucket.getContents());
    assertThat(expected.remove(oldKey)).isEqualTo("staged");

    fixture.world.runFor(Duration.ofHours(25));
    assertThat(fixture.bucket.getContents()).isEqualTo(expected).containsValue("staged");
  }

  @Test
  void aCommandThatCopiesNoStagingObjectIsRefusedBeforeTheTakeover() throws IOException {
    createFiles();
    connection.wireVersion = 4;
    Path file = writeBackup("backup");
    replaceCluster();

    assertThatThrownBy(() -> restoreBackup(file)).hasMessageContaining("Upgrade the command");
    assertThat(fixture.bucket.getContents()).doesNotContainKey(BucketOwnership.PREFIX + 2);
  }

  @Test
  void aStagingObjectThatIsDeletedBeforeItsCopyFailsOnlyThatAttempt() throws IOException {
    createFiles();
    fixture.createDirectory("/d/new");
    fixture.putFile("/d/new/staged", "staged");
    fixture.createDirectory("/d/new/child");
    fixture.putFile("/d/new/child/copied-first", "first");
    String stagingKey = getObjectKey("/d/new/staged");
    Path file = writeBackup("backup");
    replaceCluster();
    connection.beforeRequest =
        request -> {
          if (request.getWritePage().getReleasedKeysCount() > 0) {
            fixture.bucket.deleteObject(stagingKey);
            fixture.world.runFor(LAST_REQUEST_DELAY);
          }
        };

    assertThatThrownBy(() -> restoreBackup(file))
        .hasMessageContaining("Cannot copy the staging object '" + stagingKey);
    restoreBackup(file);
    assertThat(describeDifferences()).contains("REMOVED /d/new/staged");
    assertThat(readNamespace())
        .containsEntry("d/new/child/copied-first", "first")
        .doesNotContainKey("d/new/staged");
  }

  @Test
  void aRepeatedRestoreKeepsNoCopyOfTheInterruptedAttempt() throws IOException {
    createFiles();
    fixture.putFile("/d/staged", "staged");
    Path file = writeBackup("backup");
    fixture.putFile("/d/later", "later");
    Multiset<String> stored = replaceCluster();
    connection.beforeFinish = () -> connection.remainingRequestCount = 0;
    assertThatThrownBy(() -> restoreBackup(file)).hasMessage("interrupted");
    assertThat(getStoredContents().count("later")).isEqualTo(2);
    connection.beforeFinish = () -> {};
    connection.remainingRequestCount = Integer.MAX_VALUE;

    restoreBackup(file);
    assertThat(fixture.listKeys())
        .filteredOn(key -> !key.endsWith("/"))
        .map(key -> fixture.readFile("/" + key))
        .containsOnlyOnce("staged", "later");
    checkConvergence(stored);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aFileThatALaterDirectoryShadowsKeepsAName(boolean usesBackup) throws IOException {
    createFiles();
    Path file = writeBackup("backup");
    fixture.renamePath("/d", "/e");
    assertThat(fixture.awaitIdle("/")).isEmpty();
    fixture.renamePath("/e/kept", "/e/_tmp.kept");
    fixture.createDirectory("/e/kept");
    fixture.putFile("/e/kept/part", "part");
    fixture.world.runUntil(
        () -> !fixture.bucket.getControl().listTruth("e/kept/part").isEmpty(),
        Duration.ofMinutes(5));
    Multiset<String> stored = replaceCluster();
    if (usesBackup) {
      restoreBackup(file);
    } else {
      Restore.recoverFromBucket(connection, differences::add);
    }

    assertThat(fixture.listKeys())
        .map(key -> fixture.readFile("/" + key))
        .as("listed contents after the restore")
        .containsOnlyOnce("kept");
    checkConvergence(stored);
    assertThat(readNamespace()).containsEntry("e/kept/part", "part");
  }

  @Test
  void aShadowedObjectIsReportedIfItsDirectoryIsOnALaterPage() throws IOException {
    createFiles();
    Path file = writeBackup("backup");
    List.of("p/q/x", "p/q/x/y").forEach(key -> fixture.bucket.putObject(key, key));
    for (int i = 0; i < 1000; i++) {
      fixture.bucket.putObject("p/q/x-" + i, "");
    }
    replaceCluster();
    restoreBackup(file);

    assertThat(describeDifferences()).containsExactly("HIDDEN /p/q/x");
  }

  @Test
  @KnownIssue(id = "slow-restore-without-import", failure = "LIST requests of the restore")
  void aRestoreDoesNotWaitForAListingOfEveryUntouchedDirectory() throws IOException {
    createFiles();
    int directoryCount = 1000;
    for (int i = 0; i < directoryCount; i++) {
      fixture.bucket.putObject("untouched/" + i + "/file", "");
    }
    Path file = writeBackup("backup");
    replaceCluster();
    long initialCount = fixture.bucket.getRequestCount(S3Operation.LIST);
    restoreBackup(file);

    assertThat(fixture.bucket.getRequestCount(S3Operation.LIST) - initialCount)
        .as("LIST requests of the restore")
        .isLessThan(directoryCount);
  }

  @Test
  void anObjectThatHidesItsPrefixFromListingsRemovesNoFile() throws IOException {
    createFiles();
    fixture.createDirectory("/d/empty");
    fixture.createDirectory("/d/sub");
    fixture.putFile("/d/sub/part", "part");
    assertThat(fixture.awaitIdle("/")).isEmpty();
    fixture.renamePath("/d/removed", "/_tmp.renamed");
    Map<String, String> expected = readNamespace();
    Path file = writeBackup("backup");
    replaceCluster();
    fixture.bucket.setQuirks("object-hides-prefix");
    fixture.bucket.putObject("d", "");
    restoreBackup(file);

    assertThat(describeDifferences()).containsExactly("HIDDEN /d");
    assertThat(readNamespace()).isEqualTo(expected);
  }

  @Test
  void aBackupWaitsForAHoldThatStartsLate() throws IOException {
    fixture =
        new ReconcilerFixture(
            1,
            100,
            Map.of("reconciler.delete-grace-percent", "2000"),
            bucket -> bucket.putObject("table/part", "p"));
    fixture.replyDelays.put("putObject", Duration.ofSeconds(30));
    deleteRecursively("/table");
    Path file = writeBackup("backup");
    fixture.replyDelays.clear();
    replaceCluster();
    restoreBackup(file);

    assertThat(differences).map(Difference::kind).containsExactly(Difference.Kind.ORPHANED);
  }

  @Test
  void anOrphanWhoseMetadataHasNoRoomForTheStampKeepsItsBytes() throws IOException {
    fixture = new ReconcilerFixture(1, 200, Map.of(), store -> {});
    fixture.world.runFor(ReconcilerFixture.LAG.multipliedBy(3));
    Path file = writeBackup("backup");
    fixture.bucket.putObject(
        fixture.createStagingKey(fixture.requestLease(0), null),
        "bytes",
        new ObjectMetadata("", Map.of("large", "value"), Map.of()));
    fixture.bucket.setCallListener(
        (method, arguments) -> {
          if (arguments != null
              && Stream.of(arguments)
                  .anyMatch(
                      argument ->
                          argument instanceof ObjectMetadata metadata
                              && metadata.userMetadata().size() > 1)) {
            throw new ObjectStoreException(ObjectStoreException.Kind.REJECTED, "MetadataTooLarge");
          }
        });
    Multiset<String> stored = replaceCluster();

    restoreBackup(file);

    assertThat(differences).map(Difference::kind).containsExactly(Difference.Kind.ORPHANED);
    assertThat(fixture.readFile(differences.get(0).path())).isEqualTo("bytes");
    checkConvergence(stored);
  }

  @Test
  void aFileWithoutRowPagesRestoresNoDeletedFile() throws IOException {
    fixture =
        new ReconcilerFixture(
            1,
            100,
            Map.of("reconciler.delete-grace-percent", "2000"),
            bucket -> bucket.putObject("table/part", "p"));
    fixture.deletePath("/table/part");
    fixture.applyMutation(
        MutationRequest.newBuilder()
            .setDelete(Delete.newBuilder().setTarget(fixture.resolveTarget("/table"))));
    Path file = directory.resolve("without-rows");
    try (var input = new GZIPInputStream(Files.newInputStream(writeBackup("backup")));
        var output = new GZIPOutputStream(Files.newOutputStream(file))) {
      BackupHeader.parseDelimitedFrom(input).writeDelimitedTo(output);
      for (BackupPage page; (page = BackupPage.parseDelimitedFrom(input)) != null; ) {
        if (!page.hasRows()) {
          page.writeDelimitedTo(output);
        }
      }
    }
    replaceCluster();
    restoreBackup(file);
    fixture.world.runFor(Duration.ofMinutes(3));

    assertThat(readNamespace()).isEmpty();
  }

  @Test
  void anOverwriteWithTheSameBytesReplacesTheAttributes() throws IOException {
    createFiles();
    fixture.commitFile(
        "/d/part",
        fixture.stageObject(fixture.requestLease(0), "rows").setContentType("type/draft"));
    Path file = writeBackup("backup");
    fixture.putFile("/d/part", "rows");
    assertThat(fixture.awaitIdle("/")).isEmpty();
    replaceCluster();
    restoreBackup(file);

    assertThat(fixture.lookUp(NamespacePath.parse("/d/part")).getFile().getContentType())
        .isNotEqualTo("type/draft");
    assertThat(describeDifferences()).containsExactly("REPLACED /d/part");
  }

  @Test
  void aProducersCopyOfAFileStaysAtItsKey() throws IOException {
    createFiles();
    fixture.bucket.putObject(
        "d/copy",
        "kept",
        fixture.bucket.awaitRequest(store -> store.headObject("d/kept")).metadata());
    fixture.world.runFor(ReconcilerFixture.LAG);
    Path file = writeBackup("backup");
    replaceCluster();
    restoreBackup(file);

    assertThat(describeDifferences()).containsExactly("HIDDEN /d/copy");
  }

  @Test
  @KnownIssue(id = "restore-undoes-later-calls", failure = "keys after the restore")
  void aDeleteThatFollowsTheBackupSurvivesTheRestore() throws IOException {
    createFiles();
    Path file = writeBackup("backup");
    fixture.deletePath("/d/removed");
    replaceCluster();
    restoreBackup(file);

    assertThat(fixture.listKeys()).as("keys after the restore").doesNotContain("d/removed");
  }

  @Test
  void aRestoreListsTheEarlierWritesOfANewDirectoryExceptTheDeletedOnes() throws IOException {
    createFiles();
    fixture.bucket.getControl().configure(Map.of("simulator.lag-mode", "worst-case"));
    List.of("events/kept", "events/sub/kept", "events/deleted", "events/replaced")
        .forEach(key -> fixture.bucket.putObject(key, "producer"));
    fixture.createDirectory("/events");
    fixture.putFile("/events/deleted", "client");
    fixture.deletePath("/events/deleted");
    fixture.putFile("/events/replaced", "client");
    assertThat(fixture.listKeys()).doesNotContain("events/kept");
    Path file = writeBackup("backup");
    fixture.world.runFor(ReconcilerFixture.LAG.multipliedBy(10));
    Map<String, String> expected = readNamespace();
    replaceCluster();
    restoreBackup(file);

    assertThat(expected)
        .containsKeys("events/kept", "events/sub/kept")
        .containsEntry("events/replaced", "client")
        .doesNotContainKey("events/deleted");
    assertThat(readNamespace()).isEqualTo(expected);
  }

  @Test
  @KnownIssue(id = "restore-omits-earlier-write", failure = "keys after the restore")
  void aRestoreListsTheUncopiedEarlierWriteOfARenamedDirectory() throws IOException {
    createFiles();
    fixture.bucket.getControl().configure(Map.of("simulator.lag-mode", "worst-case"));
    fixture.isRejected = (methodName, argument) -> methodName.equals("copyObject");
    fixture.bucket.putObject("events/part", "producer");
    fixture.createDirectory("/events");
    fixture.renamePath("/events", "/output");
    Path file = writeBackup("backup");
    assertThat(fixture.listKeys()).contains("output/part");
    replaceCluster();
    fixture.isRejected = (methodName, argument) -> false;
    restoreBackup(file);

    assertThat(fixture.listKeys()).as("keys after the restore").contains("output/part");
  }

  @Test
  void aFileThatIsRenamedBackDuringTheBackupKeepsOnlyItsNameInTheBackup() throws IOException {
    createFiles();
    fixture.renamePath("/d", "/e");
    fixture.renamePath("/e", "/d");
    fixture.renamePath("/d/kept", "/d/renamed");
    connection.afterSnapshot = () -> fixture.renamePath("/d/renamed", "/d/kept");
    Path file = writeBackup("backup");
    replaceCluster();
    restoreBackup(file);

    assertThat(readNamespace()).containsEntry("d/renamed", "kept").doesNotContainKey("d/kept");
  }

  private void createFiles() {
    fixture = new ReconcilerFixture(1, 100, Map.of(), bucket -> bucket.putObject("foreign", "f"));
    fixture.createDirectory("/d");
    for (String name : List.of("kept", "replaced", "removed")) {
      fixture.putFile("/d/" + name, name);
    }
    assertThat(fixture.awaitIdle("/")).isEmpty();
  }

  @Test
  void reportsChangesAndStopsTheOldCluster() throws IOException {
    createFiles();
    fixture.createDirectory("/job");
    fixture.putFile("/job/part", "part");
    fixture.putFile("/job/_SUCCESS", "");
    Path file = writeBackup("backup");
    fixture.renamePath("/job", "/d/output");
    fixture.putFile("/d/replaced", "new");
    fixture.deletePath("/d/removed");
    assertThat(fixture.awaitIdle("/")).isEmpty();
    var oldCluster = fixture.cluster;
    assertThatThrownBy(() -> restoreBackup(file)).hasMessageContaining("has already served");
    fixture.startEmptyCluster(2);

    restoreBackup(file);
    assertThat(describeDifferences())
        .containsExactlyInAnyOrder(
            "REMOVED /job/",
            "REMOVED /job/part",
            "REMOVED /job/_SUCCESS",
            "ADDED /d/output/",
            "ADDED /d/output/part",
            "ADDED /d/output/_SUCCESS",
            "REPLACED /d/replaced",
            "REMOVED /d/removed");
    oldCluster.restartNode(0);
    fixture.assertConvergesTo(
        Map.of(
            "foreign",
            "f",
            "d/kept",
            "kept",
            "d/replaced",
            "new",
            "d/output/part",
            "part",
            "d/output/_SUCCESS",
            ""));
    for (int nodeId : SimulatedCluster.NODE_IDS) {
      assertThatThrownBy(() -> checkOwnership(oldCluster, nodeId))
          .hasMessageContaining("Another ListGuard cluster");
    }
  }

  @Test
  void anOldClusterThatMissedTheTakeoverDeletesNothingWhenItReachesTheStoreAgain()
      throws IOException {
    fixture = new ReconcilerFixture(1, 100, Map.of(), bucket -> {});
    fixture.world.runFor(ReconcilerFixture.LAG.multipliedBy(3));
    fixture.putFile("/file", "content");
    Path file = writeBackup("backup");
    fixture.disconnectedIncarnation = ReconcilerFixture.INCARNATION;
    fixture.deletePath("/file");
    fixture.startEmptyCluster(2);
    restoreBackup(file);

    fixture.disconnectedIncarnation = 0;
    fixture.world.runFor(LAST_REQUEST_DELAY);

    fixture.assertConvergesTo(Map.of("file", "content"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anOldClusterThatCannotReachTheStoreServesNothingAfterTheRestore(boolean restarted)
      throws IOException {
    createFiles();
    Path file = writeBackup("backup");
    var oldCluster = fixture.cluster;
    fixture.disconnectedIncarnation = ReconcilerFixture.INCARNATION;
    fixture.startEmptyCluster(2);

    restoreBackup(file);

    if (restarted) {
      oldCluster.restartNode(0);
      fixture.world.runFor(Duration.ofSeconds(5));
    }
    assertThatThrownBy(() -> checkOwnership(oldCluster, 0)).hasMessageContaining("ownership");
  }

  @Test
  void aStoreOutageStopsServiceOnlyAfterTheGracePeriod() {
    createFiles();
    fixture.disconnectedIncarnation = ReconcilerFixture.INCARNATION;

    fixture.world.runFor(Duration.ofSeconds(115));
    checkOwnership(fixture.cluster, 0);
    fixture.world.runFor(Duration.ofSeconds(15));
    assertThatThrownBy(() -> checkOwnership(fixture.cluster, 0))
        .hasMessageContaining("reconciler.ownership-grace");
    fixture.disconnectedIncarnation = 0;
    checkOwnership(fixture.cluster, 0);
  }

  @Test
  void aSlowRenameOfTheOldClusterStopsWritingBeforeTheRestoreReads() throws IOException {
    fixture =
        new ReconcilerFixture(1, 100, Map.of("reconciler.max-store-requests", "1"), bucket -> {});
    fixture.createDirectory("/job");
    for (int i = 0; i < 80; i++) {
      fixture.putFile("/job/part-" + i, "content");
    }
    assertThat(fixture.awaitIdle("/")).isEmpty();
    List<String> writes = new ArrayList<>();
    fixture.bucket.setCallListener(
        (method, arguments) -> {
          boolean isWrite = method.getName().matches("copyObject|deleteObjects?");
          fixture.bucket.setDelayRate(isWrite ? 1 : 0);
          if (isWrite) {
            writes.add(method.getName());
          }
        });
    fixture.renamePath("/job", "/output");
    fixture.startEmptyCluster(2);
    fixture.world.runFor(ReconcilerFixture.LAG.multipliedBy(3));
    assertThat(writes).isNotEmpty();

    var response = connection.sendRequest(BackupRequest.newBuilder().setBeginRestore("backup"));
    fixture.world.runFor(Duration.ofMillis(response.getTakeover().getDelayMillis()));
    writes.clear();
    fixture.world.runFor(Duration.ofMinutes(3));

    assertThat(writes).isEmpty();
  }

  private void checkOwnership(SimulatedCluster<ReconcilerFixture.Services> cluster, int nodeId) {
    fixture.world.await(cluster.getNode(nodeId).services().reconciler().checkBucketOwnership());
  }

  @Test
  void aBackupThatOutlastsTheHistoryRetentionIsOneSnapshot() throws IOException {
    fixture =
        new ReconcilerFixture(
            1, 2, Map.of("reconciler.copy-delay-percent", "100000"), bucket -> {});
    List.of("/a", "/b").forEach(fixture::createDirectory);
    List<String> paths = new ArrayList<>(List.of("/a/f", "/b/g", "/h", "/b/i", "/a/j"));
    fixture.putFile(paths.get(0), "f");
    connection.beforePage =
        () -> {
          fixture.renamePath(paths.get(0), paths.get(1));
          Collections.rotate(paths, -1);
          fixture.world.runFor(SimulatedCluster.HISTORY_RETENTION.dividedBy(2));
        };
    Path file = writeBackup("backup");
    replaceCluster();

    restoreBackup(file);
    assertThat(readNamespace()).isEqualTo(Map.of("a/", "", "a/f", "f", "b/", ""));
  }

  @Test
  void anInterruptedRestoreServesNothingAndResumes() throws IOException {
    createFiles();
    // The object of a file in an exclusive directory outlasts its delete.
    fixture.adoptPath("/");
    fixture.deletePath("/foreign");
    fixture.deletePath("/d/removed");
    Path file = writeBackup("first");
    Path otherFile = writeBackup("second");
    Multiset<String> stored = replaceCluster();

    for (int limit = 1; limit < 8; limit++) {
      connection.remainingRequestCount = limit;
      assertThatThrownBy(() -> restoreBackup(file)).hasMessage("interrupted");
      assertThatThrownBy(
              () ->
                  fixture.world.await(
                      fixture
                          .cluster
                          .getRandomNode()
                          .services()
                          .reconciler()
                          .checkBucketOwnership()))
          .hasCauseInstanceOf(RequestException.class);
    }
    connection.remainingRequestCount = Integer.MAX_VALUE;
    assertThatThrownBy(() -> restoreBackup(otherFile)).hasMessageContaining("another backup");
    restoreBackup(file);
    assertThat(differences)
        .map(difference -> difference.kind() + " " + difference.objectKey())
        .containsExactlyInAnyOrder("ORPHANED foreign", "ORPHANED d/removed");
    assertThat(readNamespace()).containsOnlyKeys("d/", "d/kept", "d/replaced");
    checkConvergence(stored);
  }

  @Test
  void aNodeThatRestartsDuringARestoreServesNothing() throws IOException {
    createFiles();
    Path file = writeBackup("backup");
    replaceCluster();
    connection.remainingRequestCount = 2;
    assertThatThrownBy(() -> restoreBackup(file)).hasMessage("interrupted");

    assertRefusedAfterRestart("A restore has not finished");
  }

  @Test
  void aRestartedNodeOfAnEmptyIndexServesNothing() {
    createFiles();
    replaceCluster();

    assertRefusedAfterRestart("Another ListGuard cluster");
  }

  /** The restarted node gets a request before its own first ownership check has ended. */
  private void assertRefusedAfterRestart(String expectedMessage) {
    SimulatedCluster.NODE_IDS.forEach(fixture.cluster::restartNode);
    fixture.bucket.delayNextListing(BucketOwnership.PREFIX, Duration.ofSeconds(30));
    var request =
        OverlayRequest.newBuilder().setUploadLease(UploadLeaseRequest.getDefaultInstance()).build();
    fixture.world.runFor(Duration.ofSeconds(5));
    for (int nodeId : SimulatedCluster.NODE_IDS) {
      Reconciler reconciler = fixture.cluster.getNode(nodeId).services().reconciler();
      assertThatThrownBy(
              () ->
                  fixture.world.await(
                      reconciler.handleRequest(request, ReconcilerFixture.PRINCIPAL)))
          .hasMessageContaining(expectedMessage);
    }
  }

  @Test
  void aDamagedFileIsRefusedBeforeAnyRequest() throws IOException {
    createFiles();
    byte[] bytes = Files.readAllBytes(writeBackup("backup"));
    connection.remainingRequestCount = 0;
    int gzipHeaderLength = 10;
    for (int offset = gzipHeaderLength; offset < bytes.length; offset++) {
      byte[] corrupted = bytes.clone();
      corrupted[offset] = (byte) ~bytes[offset];
      for (byte[] damaged : List.of(corrupted, Arrays.copyOf(bytes, offset))) {
        Path file = Files.write(directory.resolve("damaged"), damaged);
        assertThatThrownBy(() -> restoreBackup(file)).hasMessageContaining("is not a backup");
      }
    }
  }

  @Test
  void anEmptiedIndexChangesNothingUntilTheBucketIsRecovered() throws IOException {
    createFiles();
    fixture.putFile("/d/staged", "staged");
    fixture.killCluster();
    fixture.startEmptyCluster(ReconcilerFixture.INCARNATION);
    fixture.world.runFor(Duration.ofMinutes(5));
    assertThatThrownBy(() -> fixture.requestLease(0)).hasMessageContaining("The index is empty");
    assertThatThrownBy(() -> Restore.recoverFromBucket(connection, differences::add))
        .hasMessageContaining("cluster.incarnation");
    Multiset<String> stored = replaceCluster();

    Restore.recoverFromBucket(connection, differences::add);
    assertThat(differences)
        .map(difference -> fixture.readFile(difference.path()))
        .containsExactly("staged");
    assertThat(readNamespace())
        .containsOnlyKeys("foreign", "d/", "d/kept", "d/replaced", "d/removed");
    checkConvergence(stored);
  }
}
