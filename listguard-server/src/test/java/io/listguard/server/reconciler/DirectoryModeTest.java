package io.listguard.server.reconciler;

import static io.listguard.server.reconciler.ReconcilerFixture.LAG;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import io.listguard.objectstore.ObjectMetadata;
import io.listguard.protocol.wire.CallerWaits;
import io.listguard.protocol.wire.CreateFile;
import io.listguard.protocol.wire.Delete;
import io.listguard.protocol.wire.Explanation.IndexState;
import io.listguard.protocol.wire.Finding;
import io.listguard.protocol.wire.HiddenObject;
import io.listguard.protocol.wire.ListRequest;
import io.listguard.protocol.wire.ModeChange;
import io.listguard.protocol.wire.ModeRule;
import io.listguard.protocol.wire.MutationRequest;
import io.listguard.protocol.wire.MutationResponse;
import io.listguard.protocol.wire.NodeStatus;
import io.listguard.protocol.wire.OverlayRequest;
import io.listguard.protocol.wire.Rename;
import io.listguard.server.backup.BackupWriter;
import io.listguard.server.backup.Restore;
import io.listguard.server.index.format.Table;
import io.listguard.server.index.proto.PartitionRequest;
import io.listguard.server.testing.SimulatedCluster;
import io.listguard.server.testing.TestBucket;
import io.listguard.simulator.SimulatorSettings;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** {@code listguard adopt} and {@code release}. */
class DirectoryModeTest {
  private static final List<String> KEYS =
      List.of("other/f", "t/a/f", "t/a/g", "t/a/h", "t/b/f", "t/b/g");

  private final ReconcilerFixture fixture =
      new ReconcilerFixture(
          1, 200, Map.of(), store -> KEYS.forEach(key -> store.putObject(key, key)));
  private final TestBucket bucket = fixture.bucket;

  @BeforeEach
  void startReconciler() {
    bucket.getControl().configure(Map.of("simulator.lag-mode", "worst-case"));
    fixture.world.runFor(LAG.multipliedBy(3));
  }

  private MutationResponse deletePath(String path) {
    var delete = Delete.newBuilder().setTarget(fixture.resolveTarget(path)).setRecursive(true);
    return fixture.applyMutation(MutationRequest.newBuilder().setDelete(delete));
  }

  private MutationResponse deleteFile(String path) {
    var delete = Delete.newBuilder().setTarget(fixture.resolveTarget(path));
    return fixture.applyMutation(MutationRequest.newBuilder().setDelete(delete));
  }

  private MutationResponse renamePath(String source, String destination) {
    var rename =
        Rename.newBuilder()
            .setSource(fixture.resolveTarget(source))
            .setDestination(fixture.resolveTarget(destination));
    return fixture.applyMutation(MutationRequest.newBuilder().setRename(rename));
  }

  private static void assertExclusive(MutationResponse response) {
    assertThat(response.getSharedRemoval()).as("shared_removal").isFalse();
    assertThat(response.getReturnDelaySeconds()).as("return_delay_seconds").isZero();
  }

  private static void assertShared(MutationResponse response) {
    assertThat(response.getReturnDelaySeconds()).as("return_delay_seconds").isPositive();
  }

  private List<String> listFiles() {
    return fixture.listKeys().stream().filter(key -> !key.endsWith("/")).toList();
  }

  private void listDirectory(String path) {
    fixture.awaitCall(node -> node.listings().list(ListRequest.newBuilder().setPath(path).build()));
  }

  private IndexState getIndexState(String path) {
    return fixture.explainPath(path).getIndexState();
  }

  private List<String> listRules() {
    return fixture
        .sendOverlay(OverlayRequest.newBuilder().setListModeRules("/"))
        .getModeRules()
        .getRulesList()
        .stream()
        .map(DirectoryModeTest::describeRule)
        .toList();
  }

  private static String describeRule(ModeRule rule) {
    return rule.getPath() + (rule.getExclusive() ? " exclusive" : " shared");
  }

  private void writeDirectly(String... keys) {
    List.of(keys).forEach(key -> bucket.putObject(key, "direct"));
    fixture.world.runFor(LAG.plusMillis(1));
  }

  @Test
  void renameOfAnUnusedDirectorySendsOneListRequestForEachName() {
    fixture.adoptPath("/t");
    List<String> prefixes = new ArrayList<>();
    bucket.setCallListener(
        (method, arguments) -> {
          if (method.getName().equals("listObjects")) {
            prefixes.add(((io.listguard.objectstore.ListRequest) arguments[0]).prefix());
          }
        });

    assertExclusive(renamePath("/t/b", "/t/c"));

    assertThat(prefixes)
        .filteredOn(prefix -> prefix.startsWith("t/"))
        .containsExactlyInAnyOrder("t/", "t/b", "t/c");
  }

  /** The keys of the siblings fill the first page of each lookup. */
  @Test
  void mutationsFindEachFormOfAnUnusedNameBehindItsSiblings() {
    for (String name : List.of("file", "directory", "legacy", "absent")) {
      for (int index = 0; index < 10; index++) {
        bucket.putObject("t/" + name + "-/" + index, "");
      }
    }
    writeDirectly("t/file", "t/directory", "t/directory/f", "t/legacy_$folder$", "t/only_$folder$");
    fixture.adoptPath("/t");

    for (String name : List.of("file", "directory", "legacy", "only")) {
      renamePath("/t/" + name, "/t/a/new-" + name);
    }
    renamePath("/t/b", "/t/absent");

    assertThat(fixture.listKeys())
        .contains(
            "t/a/new-file",
            "t/a/new-directory/f",
            "t/a/new-legacy/",
            "t/a/new-only/",
            "t/absent/f");
  }

  @Test
  void callsInAnAdoptedTreeNeitherWaitNorChangeTheBucketBeforeTheirReply() {
    fixture.adoptPath("/t");
    Map<String, String> before = bucket.getContents();

    assertExclusive(deletePath("/t/a/f"));
    assertExclusive(renamePath("/t/a/g", "/t/a/renamed"));
    assertExclusive(renamePath("/t/b", "/t/c"));

    assertThat(bucket.getContents()).isEqualTo(before);
    assertThat(fixture.cluster.countRows(Table.FALLBACK_COPY)).isZero();
    assertShared(deletePath("/other/f"));
    fixture.assertConvergesTo(
        Map.of(
            "other/",
            "",
            "t/a/h",
            "t/a/h",
            "t/a/renamed",
            "t/a/g",
            "t/c/f",
            "t/b/f",
            "t/c/g",
            "t/b/g"));
  }

  @Test
  void onlyTheDeleteOfASharedKeyFollowsAHead() {
    fixture.adoptPath("/t");
    fixture.sendOverlay(OverlayRequest.newBuilder().setStartImport("/"));
    fixture.awaitIdle("/");
    List<Object> checkedKeys = new ArrayList<>();
    bucket.setCallListener(
        (method, arguments) -> {
          if (method.getName().equals("headObject")) {
            checkedKeys.add(arguments[0]);
          }
        });

    deletePath("/t/a");
    deletePath("/other");

    fixture.assertConvergesTo(Map.of("t/b/f", "t/b/f", "t/b/g", "t/b/g"));
    assertThat(checkedKeys).contains("other/f").doesNotContain("t/a/f", "t/a/g", "t/a/h");
  }

  @Test
  void leaderPlansTheCreatesAndDeletesOfAnImportedExclusiveDirectory() {
    fixture.adoptPath("/t");
    listDirectory("/t/a");
    fixture.awaitIdle("/");
    long directoryId = fixture.resolveTarget("/t/a/f").getParent().getDirectoryId();
    List<PartitionRequest> peerRequests = new ArrayList<>();
    fixture.cluster.setRequestFilter(
        request -> {
          peerRequests.add(request.getPartition());
          return request;
        });

    for (int i = 0; i < 10; i++) {
      fixture.putFile("/t/a/new", "new");
      assertExclusive(deleteFile("/t/a/new"));
    }

    assertThat(peerRequests)
        .anyMatch(PartitionRequest::hasOperation)
        .noneMatch(request -> request.getReadShard().getDirectoryId() == directoryId);
    fixture.releasePath("/t");
    assertThat(deleteFile("/t/a/f").getSharedRemoval()).isTrue();
  }

  @Test
  void exclusiveCreateFindsAFileThatHasNotBeenImported() {
    fixture.adoptPath("/t");
    var create = CreateFile.newBuilder().setTarget(fixture.resolveTarget("/t/a/f"));

    assertThatThrownBy(
            () -> fixture.applyMutation(MutationRequest.newBuilder().setCreateFile(create)))
        .hasMessageContaining("exists");
  }

  @Test
  void callsAreSharedUntilTheStoreShowsEveryEarlierWrite() {
    bucket.putObject("t/new/earlier", "direct");
    Duration delay = fixture.changeMode(ModeChange.newBuilder().setPath("/t").setExclusive(true));
    assertThat(delay).isBetween(LAG, LAG.plusSeconds(8));

    listDirectory("/t");
    fixture.createDirectory("/t/new");
    assertShared(deletePath("/t/a/f"));

    assertThat(fixture.awaitIdle("/")).isEmpty();
    assertThat(listFiles()).contains("t/new/earlier");
  }

  @Test
  void writeJustBeforeTheAdoptionIsListedAndImported() {
    bucket.putObject("t/a/earlier", "direct");
    fixture.adoptPath("/");

    assertThat(listFiles()).contains("t/a/earlier");
    fixture.awaitIdle("/");
    assertThat(getIndexState("/t/a")).isEqualTo(IndexState.AUTHORITATIVE_DIRECTORY);
    assertThat(listFiles()).contains("t/a/earlier");
  }

  @Test
  void onlyTheUsedDirectoriesOfAnAdoptedTreeAreImported() {
    fixture.adoptPath("/t");
    fixture.world.runFor(LAG.multipliedBy(3));
    assertThat(getIndexState("/t")).isEqualTo(IndexState.UNINDEXED);

    listDirectory("/t/a");
    listDirectory("/other");
    fixture.world.runFor(LAG);

    assertThat(getIndexState("/t/a")).isEqualTo(IndexState.AUTHORITATIVE_DIRECTORY);
    assertThat(getIndexState("/t/b/f")).isEqualTo(IndexState.UNINDEXED);
    assertThat(getIndexState("/other")).isEqualTo(IndexState.UNINDEXED);
  }

  @Test
  void directWriteIsHiddenAndReportedBeforeAndAfterTheFirstUse() {
    fixture.adoptPath("/t");
    writeDirectly("t/a/late", "t/new/late");

    assertThat(fixture.runFsck(/* repair= */ false).findings().keySet())
        .map(Finding::getPath)
        .anyMatch(path -> path.equals("/t/a/late"))
        .anyMatch(path -> path.startsWith("/t/new"));
    for (int i = 0; i < 2; i++) {
      assertThat(fixture.listKeys()).noneMatch(key -> key.matches(".*(late|new).*"));
      fixture.awaitIdle("/");
    }
    assertThat(getIndexState("/t/a")).isEqualTo(IndexState.AUTHORITATIVE_DIRECTORY);
    assertThat(
            fixture
                .sendOverlay(OverlayRequest.newBuilder().setGetHiddenObjects("/"))
                .getHiddenObjects()
                .getObjectsList())
        .map(HiddenObject::getKey)
        .contains("t/a/late", "t/new/late");
  }

  @Test
  void importShowsTheHiddenWrites() {
    fixture.adoptPath("/t");
    writeDirectly("t/a/late", "t/new/late");

    fixture.sendOverlay(OverlayRequest.newBuilder().setStartImport("/t"));
    fixture.awaitIdle("/");

    assertThat(listFiles()).contains("t/a/late", "t/new/late");
  }

  @Test
  void hiddenWriteStaysAtItsKeyWhenItsDirectoryIsRenamedOrDeleted() {
    fixture.adoptPath("/t");
    writeDirectly("t/a/late", "t/b/late");

    renamePath("/t/a", "/moved");
    deletePath("/t/b");

    for (int i = 0; i < 2; i++) {
      assertThat(listFiles()).containsExactly("moved/f", "moved/g", "moved/h", "other/f");
      fixture.awaitIdle("/");
    }
    assertThat(bucket.getContents()).containsKeys("t/a/late", "t/b/late");
  }

  @Test
  void directoryThatIsRenamedIntoAnAdoptedTreeKeepsItsNewerObjects() {
    fixture.adoptPath("/t");
    writeDirectly("other/newer");

    assertShared(renamePath("/other", "/t/other"));

    for (int i = 0; i < 2; i++) {
      assertThat(listFiles()).contains("t/other/f", "t/other/newer");
      fixture.awaitIdle("/");
    }
  }

  @Test
  void adoptionFollowsRenamesAndEndsAtTheNewPathWithItsDirectory() {
    fixture.adoptPath("/t");

    assertExclusive(renamePath("/t", "/u"));
    assertExclusive(renamePath("/u", "/v"));
    assertExclusive(deletePath("/v/a/f"));
    assertThat(listRules()).containsExactly("/t exclusive", "/v exclusive");

    assertExclusive(deletePath("/v"));
    assertThat(listRules()).containsExactly("/t exclusive");
  }

  @Test
  void adoptionOutlastsAnOverwriteOfItsDirectoryAndARestart() {
    fixture.adoptPath("/t");
    assertExclusive(deletePath("/t"));
    fixture.createDirectory("/t");
    SimulatedCluster.NODE_IDS.forEach(fixture.cluster::restartNode);
    fixture.world.runFor(LAG);

    assertExclusive(deletePath("/t"));
  }

  @Test
  void releasedSubtreeIsSharedInAnAdoptedBucket() {
    fixture.adoptPath("/");
    listDirectory("/t");
    fixture.awaitIdle("/");
    assertThat(getIndexState("/t")).isEqualTo(IndexState.AUTHORITATIVE_DIRECTORY);

    fixture.releasePath("/t/a");
    writeDirectly("t/a/late", "t/b/late");

    assertThat(listRules()).containsExactly("/ exclusive", "/t/a shared");
    assertThat(listFiles()).contains("t/a/late").doesNotContain("t/b/late");
    fixture.awaitIdle("/");
    assertThat(getIndexState("/t/a")).isEqualTo(IndexState.MERGED_DIRECTORY);
    assertShared(deletePath("/t/a/f"));
    assertExclusive(deletePath("/t/b/f"));
    assertShared(renamePath("/t", "/u"));
  }

  @Test
  void releaseEndsTheAdoptionsUnderItsPath() {
    fixture.adoptPath("/t/a");
    fixture.releasePath("/t");

    assertThat(listRules()).isEmpty();
    assertShared(deletePath("/t/a/f"));
  }

  @Test
  void secondAdoptionKeepsItsCutoffExceptInAReleasedSubtree() {
    fixture.adoptPath("/t");
    fixture.releasePath("/t/a");
    writeDirectly("t/a/late", "t/b/late");

    fixture.adoptPath("/t");

    assertThat(listFiles()).contains("t/a/late").doesNotContain("t/b/late");
    assertExclusive(deletePath("/t/a/f"));
  }

  @Test
  void lateCopyOfAnAdoptionDoesNotUndoARelease() {
    var adoption = ModeChange.newBuilder().setPath("/t").setExclusive(true).setChangeToken(7);
    fixture.changeMode(adoption);
    fixture.releasePath("/t");

    fixture.changeMode(adoption);

    assertThat(listRules()).isEmpty();
  }

  @Test
  void hiddenWriteUnderABlockedRenameListsNoDirectoryAtTheOldPath() {
    bucket.getControl().configure(Map.of(SimulatorSettings.ARCHIVE_CLASSES.key(), "GLACIER"));
    bucket.putObject(
        "t/a/archived",
        "content",
        ObjectMetadata.EMPTY.withHeaders(Map.of(ObjectMetadata.STORAGE_CLASS, "GLACIER")));
    fixture.adoptPath("/t");
    fixture.renamePath("/t", "/renamed");
    fixture.world.runFor(LAG.multipliedBy(2));

    writeDirectly("t/a/later");
    fixture.world.runFor(LAG.multipliedBy(30));

    assertThat(fixture.listKeys()).noneMatch(key -> key.startsWith("t/"));
    assertThat(bucket.getContents()).containsKey("t/a/later");
  }

  @Test
  void newDirectoryShowsNoEarlierWriteUnderAnAdoptedPath() {
    fixture.adoptPath("/t/a");
    fixture.renamePath("/t", "/renamed");
    fixture.world.runFor(LAG.multipliedBy(30));
    bucket.putObject("t/a/later", "direct");
    bucket.putObject("t/b/later", "direct");

    fixture.putFile("/other/g", "content");
    fixture.renamePath("/other", "/t");
    fixture.world.runFor(LAG.multipliedBy(30));

    assertThat(listFiles()).contains("t/b/later").doesNotContain("t/a/later");
    assertThat(bucket.getContents()).containsKey("t/a/later");
  }

  @Test
  void onlyADirectoryCanBeAdoptedOrReleased() {
    assertThatThrownBy(() -> fixture.adoptPath("/absent")).hasMessageContaining("/absent");
    assertThatThrownBy(() -> fixture.releasePath("/absent")).hasMessageContaining("/absent");
    assertThatThrownBy(() -> fixture.adoptPath("/other/f"))
        .hasMessageContaining("is not a directory");
    assertThat(listRules()).isEmpty();
  }

  @Test
  void restoreKeepsTheAdoptionAndTheFilesThatFollowedTheBackup(@TempDir Path directory)
      throws IOException {
    var connection = new FixtureBackupConnection(() -> fixture);
    fixture.adoptPath("/t");
    BackupWriter.writeBackup(connection, directory.resolve("backup"));
    fixture.putFile("/t/a/later", "later");
    fixture.awaitIdle("/");
    fixture.killCluster();
    fixture.startEmptyCluster(2);

    Restore.restoreBackup(connection, directory.resolve("backup"), difference -> {});

    assertThat(listRules()).containsExactly("/t exclusive");
    assertThat(listFiles()).containsAll(KEYS).contains("t/a/later");
    assertExclusive(deletePath("/t/b/f"));
  }

  @Test
  void statusNamesTheTreesWhereCallersWaitUntilTheyAreAdopted() {
    deletePath("/t/a/f");
    assertThat(listWaits())
        .map(CallerWaits::getPath, CallerWaits::getCallCount)
        .containsExactly(tuple("/t/a", 1L));
    assertThat(listWaits().get(0).getTotalMillis()).isGreaterThanOrEqualTo(1000);

    fixture.adoptPath("/t");

    assertThat(listWaits()).isEmpty();
  }

  private List<CallerWaits> listWaits() {
    return SimulatedCluster.NODE_IDS.stream()
        .flatMap(
            nodeId -> {
              var status = NodeStatus.newBuilder();
              fixture.cluster.getNode(nodeId).services().reconciler().fillStatus(status);
              fixture.world.runFor(Duration.ofSeconds(1));
              fixture.cluster.getNode(nodeId).services().reconciler().fillStatus(status.clear());
              return status.getReconciler().getCallerWaitsList().stream();
            })
        .toList();
  }
}
