package io.listguard.server.reconciler;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.listguard.objectstore.ObjectMetadata;
import io.listguard.protocol.NamespacePath;
import io.listguard.protocol.RequestException;
import io.listguard.protocol.wire.Delete;
import io.listguard.protocol.wire.ErrorCode;
import io.listguard.protocol.wire.HiddenObject;
import io.listguard.protocol.wire.ModeChange;
import io.listguard.protocol.wire.MutationRequest;
import io.listguard.protocol.wire.NodeStatus;
import io.listguard.protocol.wire.OverlayRequest;
import io.listguard.protocol.wire.Rename;
import io.listguard.protocol.wire.UnlistedDelete;
import io.listguard.server.bucket.queue.Problems;
import io.listguard.server.testing.SimulatedCluster;
import io.listguard.server.testing.TestBucket;
import io.listguard.simulator.SimulatorSettings;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a direct writer that bypasses ListGuard can rely on. */
class DirectWriterTest {
  private static final Duration LAG = ReconcilerFixture.LAG;

  /** Longer than the time in which a direct write counts as concurrent with a call. */
  private static final Duration CONCURRENCY_WINDOW = Duration.ofSeconds(3);

  private final ReconcilerFixture fixture = new ReconcilerFixture(1, 200, Map.of(), store -> {});
  private final TestBucket bucket = fixture.bucket;

  @BeforeEach
  void delayEveryChangeForTheWholeBound() {
    bucket.getControl().configure(Map.of(SimulatorSettings.LAG_MODE.key(), "worst-case"));
  }

  private void addObjects(String... keys) {
    for (String key : keys) {
      bucket.putObject(key, key.endsWith("/") ? "" : key);
    }
    fixture.world.runFor(LAG.multipliedBy(2));
  }

  private void deleteEmptyDirectory(String path, Delete.MarkerPolicy policy) {
    fixture.applyMutation(
        MutationRequest.newBuilder()
            .setDelete(
                Delete.newBuilder()
                    .setTarget(fixture.resolveTarget(path))
                    .setExpectedKind(Delete.Kind.DIRECTORY)
                    .setMarkerPolicy(policy)));
  }

  private static void assertNotEmpty(Runnable call) {
    assertThatThrownBy(call::run)
        .rootCause()
        .isInstanceOfSatisfying(
            RequestException.class,
            refusal -> assertThat(refusal.getCode()).isEqualTo(ErrorCode.DIRECTORY_NOT_EMPTY));
  }

  private void assertListsFor(Duration duration, Predicate<String> filter, String... expectedKeys) {
    for (long step = 0; step < duration.toMillis() / 250; step++) {
      assertThat(fixture.listKeys()).filteredOn(filter).containsExactly(expectedKeys);
      fixture.world.runFor(Duration.ofMillis(250));
    }
  }

  private OverlayRequest.Builder createUnlistedDelete(String path) {
    long second =
        fixture
            .sendOverlay(OverlayRequest.newBuilder().setGetStoreTime(path))
            .getStoreEpochSecond();
    return OverlayRequest.newBuilder()
        .setDeleteUnlisted(UnlistedDelete.newBuilder().setPath(path).setEpochSecond(second));
  }

  private boolean deleteUnlisted(String path) {
    return fixture.sendOverlay(createUnlistedDelete(path)).getFoundUnlisted();
  }

  @Test
  void lateDeleteOfAMissingKeyHidesNoLaterWrite() {
    addObjects("d/keep");
    OverlayRequest.Builder delete = createUnlistedDelete("/d/new");
    fixture.world.runFor(LAG.multipliedBy(2));
    fixture.sendOverlay(delete);
    addObjects("d/new");

    assertThat(fixture.listKeys()).contains("d/new");
  }

  @ParameterizedTest
  @EnumSource(
      value = Delete.MarkerPolicy.class,
      names = "UNRECOGNIZED",
      mode = EnumSource.Mode.EXCLUDE)
  void deleteOfAnEmptyDirectoryKeepsUnlistedObjects(Delete.MarkerPolicy policy) {
    addObjects("team/migrated/old");
    bucket.putObject("team/legacy/before", "before");
    bucket.putObject("team/file", "file");
    fixture.deletePath("/team/migrated/old");
    deleteEmptyDirectory("/team/migrated", policy);
    deleteEmptyDirectory("/team", policy);
    assertThat(fixture.listKeys()).isEmpty();

    fixture.assertConvergesTo(Map.of("team/legacy/before", "before", "team/file", "file"));
    assertThat(fixture.listKeys())
        .containsExactly("team/", "team/file", "team/legacy/", "team/legacy/before");
  }

  @Test
  void renameOntoAnEmptyDirectoryKeepsUnlistedObjects() {
    addObjects("out/");
    fixture.createDirectory("/job");
    fixture.putFile("/job/part", "rows");
    bucket.putObject("out/direct", "direct");
    fixture.applyMutation(
        MutationRequest.newBuilder()
            .setRename(
                Rename.newBuilder()
                    .setSource(fixture.resolveTarget("/job"))
                    .setDestination(fixture.resolveTarget("/out"))
                    .setOverwrite(true)));

    fixture.assertConvergesTo(Map.of("out/part", "rows", "out/direct", "direct"));
    assertThat(fixture.listKeys()).contains("out/direct", "out/part");
    assertThat(fixture.runFsck(/* repair= */ false).findings()).isEmpty();
  }

  @Test
  void deleteOfARenamedEmptyDirectoryKeepsUnlistedObjects() {
    addObjects("a/");
    bucket.putObject("a/direct", "direct");
    fixture.renamePath("/a", "/b");
    deleteEmptyDirectory("/b", Delete.MarkerPolicy.EMPTY_MARKER);

    assertThat(fixture.awaitIdle("/")).containsExactly(Problems.describeForeignObject("a/"));
    assertThat(bucket.getContents()).containsEntry("a/direct", "direct");
  }

  @Test
  void overwrittenObjectStaysHiddenWhenItsEmptiedDirectoryShowsAgain() {
    addObjects("d/");
    bucket.putObject("d/overwritten", "old");
    bucket.putObject("d/other", "other");
    fixture.putFile("/d/overwritten", "new");
    fixture.deletePath("/d/overwritten");
    deleteEmptyDirectory("/d", Delete.MarkerPolicy.EMPTY_MARKER);

    assertListsFor(LAG.multipliedBy(10), key -> key.equals("d/overwritten"));
    assertThat(fixture.listKeys()).containsExactly("d/", "d/other");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void markerIsDeletedOnlyAsItsPolicyAllows(boolean imported) {
    bucket.putObject("page/", "content");
    addObjects("empty/");
    if (imported) {
      fixture.sendOverlay(OverlayRequest.newBuilder().setStartImport("/"));
      fixture.awaitIdle("/");
    }

    assertNotEmpty(() -> deleteEmptyDirectory("/empty", Delete.MarkerPolicy.NO_MARKER));
    assertNotEmpty(() -> deleteEmptyDirectory("/page", Delete.MarkerPolicy.EMPTY_MARKER));
    deleteEmptyDirectory("/empty", Delete.MarkerPolicy.EMPTY_MARKER);
    deleteEmptyDirectory("/page", Delete.MarkerPolicy.ANY_MARKER);
    fixture.assertConvergesTo(Map.of());
  }

  @Test
  void markersWithContentOrMetadataFollowRenamesAndSwaps() {
    bucket.putObject("a/", "first");
    bucket.putObject("b/", "second");
    bucket.putObject("t/legacy_$folder$", "third");
    bucket.putObject("t/mode/", "", new ObjectMetadata("", Map.of("mode", "16877")));
    addObjects("a/f", "t/mode/f");
    fixture.renamePath("/a", "/c");
    fixture.renamePath("/b", "/a");
    fixture.renamePath("/c", "/b");
    fixture.renamePath("/t", "/u");

    fixture.assertConvergesTo(
        Map.of(
            "b/",
            "first",
            "b/f",
            "a/f",
            "a/",
            "second",
            "u/legacy_$folder$",
            "third",
            "u/mode/",
            "",
            "u/mode/f",
            "t/mode/f"));
    assertThat(bucket.awaitRequest(store -> store.headObject("u/mode/")).metadata().userMetadata())
        .containsEntry("mode", "16877");
  }

  @Test
  void identicalObjectThatFollowsADelayedDeleteSurvivesAndIsListed() {
    var exclusive =
        new ReconcilerFixture(
            1,
            200,
            Map.of(),
            store -> List.of("out/_SUCCESS", "out/part").forEach(key -> store.putObject(key, "")));
    exclusive.bucket.getControl().configure(Map.of(SimulatorSettings.LAG_MODE.key(), "worst-case"));
    exclusive.world.runFor(LAG.multipliedBy(2));
    // The DELETE of a call in an exclusive directory follows it by the delete grace.
    exclusive.adoptPath("/out");
    exclusive.deletePath("/out/_SUCCESS");
    exclusive.changeMode(ModeChange.newBuilder().setPath("/out"));
    while (exclusive.bucket.getContents().containsKey("out/_SUCCESS")) {
      exclusive.world.runFor(Duration.ofMillis(100));
    }
    exclusive.world.runFor(Duration.ofSeconds(1));
    exclusive.bucket.putObject("out/_SUCCESS", "");

    exclusive.assertConvergesTo(Map.of("out/_SUCCESS", "", "out/part", ""));
    assertThat(exclusive.listKeys()).contains("out/_SUCCESS");
    assertThat(exclusive.getLagViolationCount()).isZero();
  }

  @Test
  void identicalObjectThatFollowsTheDeleteSurvivesAndIsListed() {
    bucket.putObject("out/_SUCCESS", "");
    addObjects("out/part");
    fixture.deletePath("/out/_SUCCESS");
    while (bucket.getContents().containsKey("out/_SUCCESS")) {
      fixture.world.runFor(Duration.ofMillis(100));
    }
    fixture.world.runFor(CONCURRENCY_WINDOW);
    bucket.putObject("out/_SUCCESS", "");

    fixture.assertConvergesTo(Map.of("out/_SUCCESS", "", "out/part", "out/part"));
    assertThat(fixture.listKeys()).contains("out/_SUCCESS");
    assertThat(fixture.getLagViolationCount()).isZero();
  }

  @Test
  void deleteFindsAnObjectThatIsNotListedYet() {
    addObjects("d/keep");
    bucket.putObject("d/new", "new");
    bucket.putObject("other/sub/new", "new");
    fixture.deletePath("/d/new");
    assertThat(deleteUnlisted("/other/sub/new")).isTrue();
    fixture.deletePath("/other/sub/new");

    assertListsFor(LAG.multipliedBy(10), key -> key.endsWith("new"));
    fixture.assertConvergesTo(Map.of("d/keep", "d/keep", "other/sub/", ""));
  }

  @Test
  void deleteHidesAnObjectThatNoRequestShowsYet() {
    addObjects("d/keep");
    assertThat(deleteUnlisted("/d/new")).isFalse();
    fixture.world.runFor(Duration.ofMillis(100));
    // The store has cached the 404 of the first call.
    bucket.putObject("d/new", "new");
    assertThat(deleteUnlisted("/d/new")).isFalse();

    assertListsFor(LAG.multipliedBy(5), key -> key.endsWith("new"));
    assertThat(getHiddenKeys("/")).containsExactly("d/new");
    addObjects("d/new");
    assertThat(fixture.listKeys()).contains("d/new");
  }

  @ParameterizedTest
  @ValueSource(strings = {"/d/f", "/d"})
  void deleteRemovesAnOverwriteThatTheIndexHasNotSeen(String path) {
    addObjects("d/f", "d/g");
    fixture.sendOverlay(OverlayRequest.newBuilder().setStartImport("/d"));
    fixture.awaitIdle("/d");
    bucket.putObject("d/f", "newer");
    fixture.world.runFor(CONCURRENCY_WINDOW);
    fixture.deletePath(path);

    fixture.assertConvergesTo(path.equals("/d") ? Map.of() : Map.of("d/g", "d/g"));
  }

  @Test
  void fileThatIsRenamedBackFollowsAnEarlierOverwrite() {
    addObjects("f");
    bucket.putObject("f", "newer");
    fixture.renamePath("/f", "/g");
    fixture.renamePath("/g", "/f");

    fixture.assertConvergesTo(Map.of("f", "newer"));
    assertThat(fixture.readFile("/f")).isEqualTo("newer");
  }

  @Test
  void directoryThatIsRenamedBackFollowsAnEarlierOverwrite() {
    addObjects("d/f");
    fixture.sendOverlay(OverlayRequest.newBuilder().setStartImport("/d"));
    fixture.awaitIdle("/d");
    bucket.putObject("d/f", "newer");
    fixture.renamePath("/d", "/e");
    fixture.renamePath("/e", "/d");

    fixture.assertConvergesTo(Map.of("d/f", "newer"));
    assertThat(fixture.readFile("/d/f")).isEqualTo("newer");
  }

  @Test
  void renameTakesAnIdenticalRewriteOfAClientsFile() {
    fixture.putFile("/f", "bytes");
    fixture.awaitIdle("/");
    bucket.putObject("f", "bytes", new ObjectMetadata("", Map.of("producer", "direct")));
    fixture.renamePath("/f", "/g");

    fixture.assertConvergesTo(Map.of("g", "bytes"));
    assertThat(bucket.awaitRequest(store -> store.headObject("g")).metadata().userMetadata())
        .containsEntry("producer", "direct");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void fileThatIsRenamedBackFollowsNoDeletedObject(boolean hasFallbackCopy) {
    addObjects("d/f", "d/g");
    String original = bucket.getContents().get("d/f");
    fixture.isRejected =
        (methodName, argument) -> !hasFallbackCopy && methodName.equals("copyObject");
    fixture.sendOverlay(OverlayRequest.newBuilder().setStartImport("/d"));
    fixture.awaitIdle("/d");
    fixture.renamePath("/d", "/e");
    fixture.world.runFor(CONCURRENCY_WINDOW);
    bucket.putObject("d/f", "deleted");
    assertThat(deleteUnlisted("/d/f")).isFalse();
    fixture.renamePath("/e", "/d");
    fixture.awaitIdle("/");

    if (hasFallbackCopy) {
      assertThat(fixture.listKeys()).containsExactly("d/", "d/f", "d/g");
      assertThat(fixture.readFile("/d/f")).isEqualTo(original);
    } else {
      assertThat(fixture.listKeys()).containsExactly("d/", "d/g");
    }
    assertThat(bucket.getContents()).containsEntry("d/f", "deleted");
  }

  @Test
  void tombstoneOfARenamedDirectoryHidesNothingAtItsNewPath() {
    addObjects("a/f");
    fixture.createDirectory("/c");
    fixture.putFile("/c/f", "deleted");
    fixture.world.runFor(LAG.multipliedBy(5));
    fixture.deletePath("/c/f");
    fixture.world.runFor(LAG.multipliedBy(2));
    fixture.renamePath("/a", "/b");
    fixture.renamePath("/c", "/a");
    fixture.applyMutation(
        MutationRequest.newBuilder()
            .setDelete(Delete.newBuilder().setTarget(fixture.resolveTarget("/a"))));

    fixture.assertConvergesTo(Map.of("b/f", "a/f"));
  }

  @Test
  void importAddsNoHiddenObjectOfADeletedDirectoryBesideALaterWrite() {
    fixture.createDirectory("/t");
    addObjects("t/c/e/hidden");
    fixture.deletePath("/t");
    fixture.createDirectory("/t");
    fixture.world.runFor(LAG.multipliedBy(5));
    addObjects("t/c/later");
    fixture.sendOverlay(OverlayRequest.newBuilder().setStartImport("/t"));

    assertListsFor(LAG.multipliedBy(10), key -> key.contains("/e/"));
    assertThat(fixture.listKeys()).containsExactly("t/", "t/c/", "t/c/later");
  }

  @Test
  void overwriteInTheDeletedObjectsSecondHidesNoLaterWrite() {
    bucket.putObject("d/f", "old");
    bucket.putObject("d/f", "concurrent");
    assertThat(deleteUnlisted("/d/f")).isTrue();
    fixture.deletePath("/d/f");
    deleteEmptyDirectory("/d", Delete.MarkerPolicy.NO_MARKER);
    fixture.world.runFor(LAG.multipliedBy(10));
    addObjects("d/g");
    fixture.world.runFor(LAG.multipliedBy(5));

    assertThat(fixture.listKeys()).containsExactly("d/", "d/g");
    assertThat(bucket.getContents()).containsEntry("d/f", "concurrent");
  }

  @Test
  void overwriteReplacesAnObjectThatIsNotListedYet() {
    addObjects("d/keep");
    bucket.putObject("d/f", "old");
    fixture.putFile("/d/f", "new");

    fixture.assertConvergesTo(Map.of("d/keep", "d/keep", "d/f", "new"));
  }

  @Test
  void markerInARenamedDirectoryProtectsItsDirectory() {
    bucket.putObject("t/d/", "content");
    addObjects("t/d/f");
    fixture.renamePath("/t", "/u");
    fixture.deletePath("/u/d/f");

    assertNotEmpty(() -> deleteEmptyDirectory("/u/d", Delete.MarkerPolicy.NO_MARKER));
    fixture.assertConvergesTo(Map.of("u/d/", "content"));
  }

  @ParameterizedTest
  @ValueSource(strings = {ObjectMetadata.TAGGING, "cache-control"})
  void emptyMarkerWithAnAttributeFollowsARename(String header) {
    bucket.putObject("t/", "", ObjectMetadata.EMPTY.withHeaders(Map.of(header, "a=b")));
    addObjects("t/f");
    fixture.renamePath("/t", "/u");

    fixture.assertConvergesTo(Map.of("u/", "", "u/f", "t/f"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void hiddenObjectOfADeletedDirectoryStaysHiddenAfterItsNameIsReused(boolean asFile) {
    fixture.createDirectory("/d");
    addObjects("d/hidden");
    fixture.deletePath("/d");
    if (asFile) {
      fixture.putFile("/d", "file");
      fixture.deletePath("/d");
    } else {
      fixture.createDirectory("/d");
      deleteEmptyDirectory("/d", Delete.MarkerPolicy.EMPTY_MARKER);
    }

    assertListsFor(LAG.multipliedBy(15), key -> true);
    assertThat(bucket.getContents()).containsEntry("d/hidden", "d/hidden");
  }

  @Test
  void markerThatAnImportedMarkerBlocksIsReported() {
    bucket.putObject("a/", "first");
    addObjects("a/f");
    fixture.renamePath("/a", "/c");
    bucket.putObject("c/", "foreign");
    assertThat(fixture.awaitIdle("/")).containsExactly(Problems.describeForeignObject("c/"));
    fixture.sendOverlay(OverlayRequest.newBuilder().setStartImport("/c"));

    assertThat(fixture.awaitIdle("/")).containsExactly(Problems.describeForeignObject("c/"));
    assertThat(bucket.getContents()).containsValues("first", "foreign");
  }

  @Test
  void renamedFileFollowsAnEarlierOverwrite() {
    addObjects("f", "d/f");
    fixture.sendOverlay(OverlayRequest.newBuilder().setStartImport("/d"));
    fixture.awaitIdle("/d");
    bucket.putObject("f", "newer");
    bucket.putObject("d/f", "newest");
    fixture.renamePath("/f", "/g");
    fixture.renamePath("/d", "/e");

    fixture.assertConvergesTo(Map.of("g", "newer", "e/f", "newest"));
    assertThat(fixture.readFile("/g")).isEqualTo("newer");
  }

  @Test
  void renamedFilesOutlastTheirDirectlyDestroyedSources() {
    addObjects("replaced", "deleted");
    Map<String, String> original = bucket.getContents();
    fixture.renamePath("/replaced", "/a");
    fixture.renamePath("/deleted", "/b");
    fixture.world.runFor(CONCURRENCY_WINDOW);
    bucket.putObject("replaced", "later");
    bucket.deleteObject("deleted");

    fixture.assertConvergesTo(
        Map.of("a", original.get("replaced"), "b", original.get("deleted"), "replaced", "later"));
  }

  @Test
  void fsckRemovesARenamedFileWhoseSourceWasDestroyedDirectly() {
    var slow =
        new ReconcilerFixture(
            1,
            200,
            Map.of("reconciler.copy-delay-percent", "400"),
            store -> List.of("replaced", "deleted").forEach(key -> store.putObject(key, "old")));
    slow.world.runFor(LAG.multipliedBy(2));
    // A rename under an exclusive path makes no fallback copy.
    slow.adoptPath("/");
    slow.renamePath("/replaced", "/a");
    slow.renamePath("/deleted", "/b");
    slow.changeMode(ModeChange.newBuilder().setPath("/"));
    slow.world.runFor(CONCURRENCY_WINDOW);
    slow.bucket.putObject("replaced", "later");
    slow.bucket.deleteObject("deleted");
    slow.world.runFor(LAG.multipliedBy(20));

    assertThat(slow.getBacklog("/").getProblemCount()).isEqualTo(2);
    assertThat(slow.runFsck(/* repair= */ true).findings()).hasSize(2).doesNotContainValue(false);
    slow.assertConvergesTo(Map.of("replaced", "later"));
    assertThat(slow.listKeys()).containsExactly("replaced");
  }

  @Test
  void deleteOfAMissingKeyCoversADirectWriteUnderATombstoneButNoRenamedFile() {
    addObjects("a/kept");
    fixture.renamePath("/a", "/b");
    assertThat(deleteUnlisted("/a/kept")).isFalse();
    fixture.world.runFor(CONCURRENCY_WINDOW);
    List.of("a/deleted", "a/late").forEach(key -> bucket.putObject(key, "late"));
    assertThat(deleteUnlisted("/a/deleted")).isFalse();

    assertListsFor(LAG.multipliedBy(15), key -> key.matches(".*(kept|deleted)"), "b/kept");
    assertThat(fixture.listKeys()).contains("a/late");
  }

  @Test
  void copyWaitsUntilItCannotReadAReplacedSource() {
    var eager =
        new ReconcilerFixture(
            1,
            200,
            Map.of("reconciler.copy-delay-percent", "0"),
            store -> store.putObject("f", "old"));
    eager.bucket.getControl().configure(Map.of(SimulatorSettings.LAG_MODE.key(), "worst-case"));
    eager.world.runFor(LAG.multipliedBy(2));
    eager.bucket.putObject("f", "newer");
    eager.renamePath("/f", "/g");

    eager.assertConvergesTo(Map.of("g", "newer"));
  }

  @Test
  void secondRenameDoesNotCoverAWriteThatFollowedTheFirst() {
    addObjects("a/f");
    fixture.createDirectory("/b");
    fixture.renamePath("/a", "/b/_temporary");
    fixture.world.runFor(LAG.multipliedBy(3));
    bucket.putObject("a/f", "later");
    fixture.renamePath("/b", "/c");
    fixture.renamePath("/c/_temporary", "/d");
    fixture.world.runFor(LAG.multipliedBy(20));

    fixture.assertConvergesTo(Map.of("a/f", "later", "c/", "", "d/f", "a/f"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"/e/f", "/e"})
  void deleteOfARenamedFileRemovesTheOverwriteThatTheRenameCovered(String path) {
    addObjects("d/f");
    fixture.sendOverlay(OverlayRequest.newBuilder().setStartImport("/d"));
    fixture.awaitIdle("/d");
    bucket.putObject("d/f", "newer");
    fixture.renamePath("/d", "/e");
    fixture.deletePath(path);

    fixture.assertConvergesTo(path.equals("/e") ? Map.of() : Map.of("e/", ""));
  }

  @Test
  void concurrentVersionStaysHiddenAfterItsTombstoneIsReplaced() {
    addObjects("a/f", "a/g");
    fixture.sendOverlay(OverlayRequest.newBuilder().setStartImport("/a"));
    fixture.awaitIdle("/a");
    bucket.putObject("a/f", "newer");
    fixture.deletePath("/a/f");
    fixture.renamePath("/a", "/b");
    fixture.createDirectory("/a");
    fixture.awaitIdle("/");
    fixture.sendOverlay(OverlayRequest.newBuilder().setStartImport("/"));
    fixture.awaitIdle("/");

    assertThat(fixture.listKeys()).containsExactly("a/", "b/", "b/g");
    assertThat(bucket.getContents()).containsEntry("a/f", "newer");
  }

  @Test
  void refusedMutationLeavesAnObjectToItsProducer() {
    addObjects("f");
    assertThatThrownBy(() -> fixture.createDirectory("/f")).hasMessageContaining("exists");
    bucket.deleteObject("f");
    fixture.world.runFor(LAG.multipliedBy(2));

    assertThat(fixture.listKeys()).isEmpty();
  }

  @Test
  void lateWritesStayOutOfARenamedDirectory() {
    addObjects("tmp/part", "tmp/sub/part");
    bucket.getControl().configure(Map.of(SimulatorSettings.LIST_LAG.key(), "0s"));
    fixture.renamePath("/tmp", "/final");
    fixture.world.runFor(CONCURRENCY_WINDOW);
    List.of("tmp/late", "tmp/sub/late", "tmp/new/late")
        .forEach(key -> bucket.putObject(key, "late"));

    assertThatThrownBy(() -> fixture.lookUp(NamespacePath.parse("/final/new")))
        .hasMessageContaining("/final/new");
    assertListsFor(
        LAG.multipliedBy(5),
        key -> key.startsWith("final/"),
        "final/",
        "final/part",
        "final/sub/",
        "final/sub/part");
    fixture.assertConvergesTo(
        Map.of(
            "final/part",
            "tmp/part",
            "final/sub/part",
            "tmp/sub/part",
            "tmp/late",
            "late",
            "tmp/sub/late",
            "late",
            "tmp/new/late",
            "late"));
    assertThat(fixture.listKeys())
        .contains("tmp/late", "tmp/sub/late", "tmp/new/late")
        .doesNotContain("tmp/part", "tmp/sub/part");
  }

  private List<String> getHiddenKeys(String path) {
    return fixture
        .sendOverlay(OverlayRequest.newBuilder().setGetHiddenObjects(path))
        .getHiddenObjects()
        .getObjectsList()
        .stream()
        .map(HiddenObject::getKey)
        .toList();
  }

  private long countHiddenInStatus() {
    fixture.world.runFor(LAG.multipliedBy(2));
    long count = 0;
    for (int nodeId : SimulatedCluster.NODE_IDS) {
      var status = NodeStatus.newBuilder();
      fixture.cluster.getNode(nodeId).services().reconciler().fillStatus(status);
      count += status.getReconciler().getHiddenObjectCount();
    }
    return count;
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keysThatNoListingShowsAreNamed(boolean imported) {
    List<String> hiddenKeys = List.of("t/.", "t/../c", "t/./b", "t//a", "t/d//e", "t/x");
    hiddenKeys.forEach(key -> bucket.putObject(key, "hidden"));
    addObjects("t/ok", "t/x/child");
    if (imported) {
      fixture.sendOverlay(OverlayRequest.newBuilder().setStartImport("/t"));
      fixture.awaitIdle("/t");
      assertThat(getHiddenKeys("/t")).isEqualTo(hiddenKeys);
    } else {
      fixture.listKeys();
    }

    assertThat(countHiddenInStatus()).isEqualTo(hiddenKeys.size());
    assertThat(fixture.runFsck(/* repair= */ false).findings().keySet())
        .map(finding -> finding.getPath().substring(1))
        .containsExactlyInAnyOrderElementsOf(hiddenKeys);
    hiddenKeys.forEach(bucket::deleteObject);
    assertThat(countHiddenInStatus()).isZero();
  }

  @Test
  void objectInAnAuthoritativeDirectoryIsCountedAndThenImported() {
    fixture.createDirectory("/d");
    // An object of the next seconds may have preceded the directory.
    fixture.world.runFor(Duration.ofSeconds(4));
    addObjects("d/part-2");
    fixture.putFile("/d/part-1", "1");
    fixture.putFile("/d/part-3", "3");
    fixture.awaitIdle("/d");
    assertThat(countHiddenInStatus()).isOne();

    fixture.sendOverlay(OverlayRequest.newBuilder().setStartImport("/d"));
    fixture.awaitIdle("/d");
    assertThat(getHiddenKeys("/d")).containsExactly("d/part-2");
    assertThat(fixture.listKeys()).contains("d/part-2");
    assertThat(getHiddenKeys("/d")).isEmpty();
    assertThat(countHiddenInStatus()).isZero();
  }
}
