package io.listguard.server.reconciler;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.listguard.objectstore.ObjectSummary;
import io.listguard.protocol.NamespacePath;
import io.listguard.protocol.wire.Delete;
import io.listguard.protocol.wire.Finding;
import io.listguard.protocol.wire.MutationRequest;
import io.listguard.protocol.wire.OverlayRequest;
import io.listguard.server.index.format.Table;
import io.listguard.server.testing.TestBucket;
import io.listguard.simulator.SimulatorSettings;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A store whose listing replica returns long after it missed some deletes. */
class RetainedTombstoneTest {
  private static final Duration LAG = ReconcilerFixture.LAG;
  private static final Duration RETENTION = LAG.multipliedBy(240);

  private final ReconcilerFixture fixture =
      new ReconcilerFixture(
          1,
          200,
          Map.of(),
          store ->
              List.of("d/a", "d/b", "d/keep", "d/tree/f", "d/tree/sub/f")
                  .forEach(key -> store.putObject(key, key)));
  private final TestBucket bucket = fixture.bucket;
  private List<ObjectSummary> initialObjects = List.of();

  @BeforeEach
  void recordInitialObjects() {
    fixture.world.runFor(LAG.multipliedBy(2));
    initialObjects = bucket.getControl().listTruth("d/");
  }

  private void removeFiles() {
    fixture.deletePath("/d/a");
    fixture.renamePath("/d/b", "/d/b2");
    fixture.deletePath("/d/tree");
    fixture.assertConvergesTo(Map.of("d/b2", "d/b", "d/keep", "d/keep"));
  }

  private void importDirectory() {
    fixture.sendOverlay(OverlayRequest.newBuilder().setStartImport("/d"));
    fixture.awaitIdle("/d");
  }

  @Test
  void commonPrefixWithoutObjectsNeitherStopsConvergenceNorReturns() {
    bucket.setQuirks("empty-prefixes");
    removeFiles();
    fixture.world.runFor(RETENTION.multipliedBy(2));
    assertThat(fixture.listKeys()).containsExactly("d/", "d/b2", "d/keep");
    assertThat(fixture.getLagViolationCount()).isZero();
    fixture.assertConvergesTo(Map.of("d/b2", "d/b", "d/keep", "d/keep"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void fsckReportsARemovedDirectoryOnlyIfItsPrefixHasAnObject(boolean imported) {
    bucket.setQuirks("empty-prefixes");
    if (imported) {
      importDirectory();
    }
    removeFiles();

    assertThat(fixture.runFsck(false).findings()).isEmpty();
    importDirectory();
    assertThat(fixture.listKeys()).containsExactly("d/", "d/b2", "d/keep");
    assertThat(
            fixture
                .sendOverlay(OverlayRequest.newBuilder().setGetHiddenObjects("/"))
                .getHiddenObjects()
                .getObjectsList())
        .isEmpty();

    bucket.putObject("d/tree/sub/direct", "direct");
    fixture.world.runFor(LAG);
    assertThat(fixture.runFsck(false).findings().keySet())
        .extracting(Finding::getPath)
        .containsExactly("/d/tree");
  }

  @Test
  void staleListingShowsNoDeletedFileAndRaisesTheAlarm() {
    removeFiles();
    fixture.world.runFor(RETENTION.multipliedBy(9).dividedBy(10));
    assertThat(fixture.getLagViolationCount()).isZero();
    bucket.setStaleObjects(initialObjects);

    assertThat(fixture.listKeys()).containsExactly("d/", "d/b2", "d/keep");
    for (String path : List.of("/d/a", "/d/b", "/d/tree", "/d/tree/sub", "/d/tree/sub/f")) {
      assertThatThrownBy(() -> fixture.lookUp(NamespacePath.parse(path)))
          .hasMessageContaining(path);
    }
    assertThat(fixture.getLagViolationCount()).isPositive();
    assertThat(fixture.getBacklog("/").getConverged()).isTrue();
  }

  @Test
  void newerDirectWritesAreShownBesideStaleObjects() {
    removeFiles();
    bucket.putObject("d/a", "d/a");
    bucket.putObject("d/tree/new", "new");
    fixture.world.runFor(LAG);
    bucket.setStaleObjects(
        initialObjects.stream().filter(object -> !object.key().equals("d/a")).toList());

    assertThat(fixture.listKeys())
        .containsExactly("d/", "d/a", "d/b2", "d/keep", "d/tree/", "d/tree/new");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void importAddsNoDeletedName(boolean repeated) {
    if (repeated) {
      importDirectory();
    }
    removeFiles();
    bucket.setStaleObjects(initialObjects);
    importDirectory();

    assertThat(fixture.listKeys()).containsExactly("d/", "d/b2", "d/keep");
  }

  @Test
  void importOfARecreatedDirectoryAddsNoDeletedName() {
    fixture.deletePath("/d");
    fixture.createDirectory("/d");
    fixture.assertConvergesTo(Map.of("d/", ""));
    bucket.setStaleObjects(initialObjects);
    importDirectory();

    assertThat(fixture.listKeys()).containsExactly("d/");
  }

  @Test
  void tombstoneIsPrunedOnlyAfterASecondVerification() {
    removeFiles();
    bucket.setStaleObjects(initialObjects);
    fixture.world.runFor(RETENTION.multipliedBy(2));
    assertThat(fixture.getLagViolationCount()).isPositive();
    assertThat(fixture.listKeys()).containsExactly("d/", "d/b2", "d/keep");

    bucket.setStaleObjects(List.of());
    fixture.world.runFor(RETENTION.dividedBy(4));
    assertThat(fixture.cluster.countRows(Table.RETAINED_TOMBSTONE)).isZero();
  }

  @ParameterizedTest
  @ValueSource(strings = {"d/a", "other bytes"})
  void overwrittenFileStaysDeletedIfAStaleListingShowsItsFirstVersion(String content) {
    overwriteAndAwaitCopy(content);
    List<ObjectSummary> copy = bucket.getControl().listTruth("d/a");
    fixture.deletePath("/d/a");
    bucket.setListedVersion(initialObjects.get(0));
    fixture.world.runFor(LAG.multipliedBy(30));
    bucket.setListedVersion(null);
    fixture.world.runFor(LAG.multipliedBy(10));
    bucket.setStaleObjects(copy);
    assertThat(fixture.listKeys()).doesNotContain("d/a");
    assertThat(bucket.getContents()).doesNotContainKey("d/a");
  }

  @Test
  void copyThatADirectWriteReplacedStaysHidden() {
    overwriteAndAwaitCopy("second");
    List<ObjectSummary> copy = bucket.getControl().listTruth("d/a");
    fixture.deletePath("/d/a");
    fixture.world.runFor(LAG);
    bucket.putObject("d/a", "direct");
    fixture.world.runUntil(() -> fixture.cluster.countRows(Table.CLAIM) == 0, RETENTION);
    bucket.getControl().configure(Map.of(SimulatorSettings.DELETE_LAG.key(), "0s"));
    bucket.deleteObject("d/a");
    fixture.awaitIdle("/d");
    bucket.setStaleObjects(copy);
    assertThat(fixture.listKeys()).doesNotContain("d/a");
  }

  private void overwriteAndAwaitCopy(String content) {
    fixture.putFile("/d/a", content);
    fixture.world.runUntil(() -> bucket.getControl().listTruth("d/a").isEmpty(), RETENTION);
    fixture.world.runUntil(() -> !bucket.getControl().listTruth("d/a").isEmpty(), RETENTION);
  }

  @ParameterizedTest
  @CsvSource({"d, false", "_temporary, false", "_temporary, true"})
  void deletedDirectoryStaysHiddenAfterAFileUsedItsName(String parent, boolean recursive) {
    bucket.setQuirks("empty-prefixes");
    bucket.putObject(parent + "/old/file", "content");
    fixture.world.runFor(LAG);
    String path = "/" + parent + "/old";
    fixture.deletePath(path + "/file");
    fixture.applyMutation(
        MutationRequest.newBuilder()
            .setDelete(
                Delete.newBuilder()
                    .setTarget(fixture.resolveTarget(path))
                    .setRecursive(recursive)));
    fixture.putFile(path, "file");
    fixture.deletePath(path);
    assertThat(fixture.awaitIdle("/")).isEmpty();
    assertThat(fixture.listKeys()).doesNotContain(parent + "/old/");
  }

  @Test
  void directoryWhoseMarkerWasWrittenTwiceStaysDeleted() {
    bucket
        .getControl()
        .configure(
            Map.of(
                SimulatorSettings.LAG_MODE.key(),
                "worst-case",
                SimulatorSettings.LIST_LAG.key(),
                "15s"));
    fixture.createDirectory("/d/new");
    fixture.awaitIdle("/d/new");
    fixture.applyMutation(
        MutationRequest.newBuilder()
            .setDelete(Delete.newBuilder().setTarget(fixture.resolveTarget("/d/new"))));
    fixture.awaitIdle("/d");
    assertThat(fixture.listKeys()).doesNotContain("d/new/");
    assertThat(bucket.getContents()).doesNotContainKey("d/new/");
  }

  /** The sender cannot verify the copy's attributes, so its claim records no ETag. */
  @Test
  void deletedFileStaysHiddenIfHeadDoesNotShowItsListedCopy() {
    bucket
        .getControl()
        .configure(
            Map.of(
                SimulatorSettings.LAG_MODE.key(),
                "worst-case",
                SimulatorSettings.OVERWRITE_LAG.key(),
                "1m"));
    fixture.commitFile(
        "/d/new",
        fixture.stageObject(fixture.requestLease(0), "content").setContentType("text/csv"));
    fixture.world.runUntil(() -> !bucket.getControl().listTruth("d/new").isEmpty(), RETENTION);
    fixture.deletePath("/d/new");
    fixture.world.runFor(LAG.multipliedBy(40));
    assertThat(fixture.listKeys()).doesNotContain("d/new");
    assertThat(bucket.getContents()).doesNotContainKey("d/new");
  }
}
