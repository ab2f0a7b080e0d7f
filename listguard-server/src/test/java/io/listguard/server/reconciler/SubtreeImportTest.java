package io.listguard.server.reconciler;

import static io.listguard.server.reconciler.ReconcilerFixture.LAG;
import static org.assertj.core.api.Assertions.assertThat;

import io.listguard.objectstore.ListRequest;
import io.listguard.objectstore.ObjectStoreException;
import io.listguard.objectstore.ObjectSummary;
import io.listguard.protocol.NamespacePath;
import io.listguard.protocol.wire.Explanation.IndexState;
import io.listguard.protocol.wire.OverlayRequest;
import io.listguard.protocol.wire.UnlistedDelete;
import io.listguard.server.index.format.Table;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Imports of many small directories from flat listings. */
class SubtreeImportTest {
  private static final Duration LISTING_DELAY = Duration.ofMillis(500);

  private final SortedMap<String, String> contents = new TreeMap<>();
  private final List<ListRequest> listRequests = new ArrayList<>();
  private ReconcilerFixture fixture;

  private void addPartitions(String table, int count) {
    for (int i = 0; i < count; i++) {
      contents.put(table + "/p" + i + "/f", "");
      contents.put(table + "/p" + i + "/sub/g", "");
    }
  }

  private void startCluster() {
    fixture =
        new ReconcilerFixture(1, 2000, Map.of(), bucket -> contents.forEach(bucket::putObject));
    fixture.world.runFor(LAG.multipliedBy(3));
    fixture.bucket.setCallListener(
        (method, arguments) -> {
          if (method.getName().equals("listObjects")) {
            listRequests.add((ListRequest) arguments[0]);
          }
        });
  }

  private long countListRequests(String prefix) {
    return listRequests.stream().filter(request -> request.prefix().startsWith(prefix)).count();
  }

  private void startImport(String path) {
    fixture.sendOverlay(OverlayRequest.newBuilder().setStartImport(path));
  }

  /** Returns when the flat listing of the partitions has been requested. */
  private void importUntilFlatListing(String table) {
    startImport("/" + table);
    fixture.bucket.setCallListener(
        (method, arguments) -> {
          if (arguments != null
              && arguments[0] instanceof ListRequest request
              && request.prefix().equals(table + "/p")
              && request.delimiter().isEmpty()) {
            listRequests.add(request);
            fixture.bucket.delayNextListing(request.prefix(), LISTING_DELAY);
          }
        });
    listRequests.clear();
    assertThat(fixture.world.runUntil(() -> !listRequests.isEmpty(), LAG.multipliedBy(5))).isTrue();
  }

  private void listDirectory(String path, boolean recursive) {
    var request =
        io.listguard.protocol.wire.ListRequest.newBuilder()
            .setPath(path)
            .setRecursive(recursive)
            .build();
    fixture.awaitCall(node -> node.listings().list(request));
  }

  private void assertState(String path, IndexState expected) {
    assertThat(fixture.explainPath(path).getIndexState()).as(path).isEqualTo(expected);
  }

  private void assertListsContents() {
    assertThat(fixture.listKeys())
        .filteredOn(key -> !key.endsWith("/"))
        .containsExactlyElementsOf(contents.keySet());
  }

  @Test
  void importsPartitionsWithFewRequests() {
    addPartitions("t", 700);
    startCluster();
    startImport("/t");

    assertThat(fixture.awaitIdle("/t")).isEmpty();
    assertThat(countListRequests("t")).isLessThan(20);
    for (int i = 0; i < 700; i += 99) {
      assertState("/t/p" + i + "/sub", IndexState.AUTHORITATIVE_DIRECTORY);
    }
    assertListsContents();
  }

  @Test
  void repeatedImportGivesTasksOnlyToTheChangedPartitions() {
    addPartitions("t", 300);
    contents.put("t/p4/sub/replaced", "old");
    startCluster();
    startImport("/t");
    fixture.awaitIdle("/t");
    for (String key : List.of("t/p1/added", "t/p2/sub/added", "t/p3/new/added")) {
      fixture.bucket.putObject(key, "");
      contents.put(key, "");
    }
    fixture.bucket.putObject("t/p4/sub/replaced", "newer");
    fixture.bucket.deleteObject("t/p5/f");
    contents.remove("t/p5/f");
    fixture.bucket.putObject("t/p6/sub/", "");
    fixture.bucket.putObject("t/p7_$folder$", "");
    listRequests.clear();
    startImport("/t");
    fixture.awaitIdle("/t");

    assertThat(countListRequests("t")).isLessThan(100);
    assertListsContents();
    assertThat(fixture.lookUp(NamespacePath.parse("/t/p4/sub/replaced")).getFile().getLength())
        .isEqualTo("newer".length());
    assertThat(fixture.cluster.countRows(Table.MARKER)).isEqualTo(2);
  }

  /** An invalid name makes each partition need a task, and the slow store delays one of them. */
  @Test
  void backlogHasTheShareOfTheUnfinishedPartitions() {
    for (int i = 0; i < 4; i++) {
      contents.put("t/p" + i + "//f", "");
    }
    startCluster();
    fixture.bucket.delayNextListing("t/p3/", Duration.ofSeconds(20));
    startImport("/t");
    assertThat(fixture.getBacklog("/t").getRemainingImportShare()).isEqualTo(1);

    fixture.world.runFor(LAG.plusSeconds(12));
    assertThat(fixture.getBacklog("/t").getRemainingImportShare()).isEqualTo(0.25);
  }

  @Test
  void smallPartitionsTakeLittleOfTheShareOfOneThatNeedsATask() {
    for (int i = 0; i < 9; i++) {
      contents.put("t/p" + i + "/f", "");
    }
    contents.put("t/p9//f", "");
    startCluster();
    fixture.bucket.setCallListener(
        (method, arguments) -> {
          if (arguments != null
              && arguments[0] instanceof ListRequest request
              && request.equals(ListRequest.ofDirectory("t/p9/"))) {
            throw new ObjectStoreException(
                ObjectStoreException.Kind.REJECTED, "Refused by the test");
          }
        });
    startImport("/t");

    fixture.world.runFor(LAG.plusSeconds(12));
    assertThat(fixture.getBacklog("/t").getRemainingImportShare()).isBetween(0.99, 0.999);
  }

  @Test
  void deleteOfATreeRemovesItsFilesAndMarkers() {
    addPartitions("t", 40);
    List.of("t/p1/", "t/p2_$folder$", "t/p3/sub/", "t/p4/sub_$folder$", "t/p5/empty_$folder$")
        .forEach(marker -> contents.put(marker, ""));
    contents.put("keep", "");
    startCluster();
    fixture.deletePath("/t");

    fixture.assertConvergesTo(Map.of("keep", ""));
  }

  @Test
  void renameOfATreeLeavesALaterDirectWrite() {
    addPartitions("t", 3);
    startCluster();
    fixture.bucket.getControl().configure(Map.of("simulator.list-lag", "0s"));
    fixture.renamePath("/t", "/u");
    fixture.world.runFor(Duration.ofMillis(3500));
    fixture.bucket.putObject("t/p1/sub/later", "");

    fixture.awaitIdle("/");
    assertThat(fixture.listKeys()).contains("u/p1/sub/g").doesNotContain("u/p1/sub/later");
    assertThat(fixture.bucket.getContents()).containsKey("t/p1/sub/later");
  }

  @Test
  void reportsHiddenKeysOfASmallDirectory() {
    addPartitions("t", 3);
    contents.putAll(Map.of("t/p1/sub", "", "t/p2/sub//f", ""));
    startCluster();
    startImport("/t");
    fixture.awaitIdle("/t");

    assertThat(
            fixture
                .sendOverlay(OverlayRequest.newBuilder().setGetHiddenObjects("/"))
                .getHiddenObjects()
                .toString())
        .contains("\"t/p1/sub\"", "t/p2/sub//");
    assertState("/t/p2/sub", IndexState.AUTHORITATIVE_DIRECTORY);
  }

  @ParameterizedTest
  @ValueSource(strings = {"t/p1/f", "t/p1/sub/g"})
  void skipsOnlyThePartitionOfAFileThatIsDeletedDuringTheListing(String key) {
    addPartitions("t", 5);
    startCluster();
    importUntilFlatListing("t");
    fixture.deletePath("/" + key);
    contents.remove(key);
    fixture.world.runFor(LISTING_DELAY.multipliedBy(2));

    assertState("/t/p2/sub", IndexState.AUTHORITATIVE_DIRECTORY);
    assertListsContents();
    fixture.awaitIdle("/t");
    assertState("/t/p1/sub", IndexState.AUTHORITATIVE_DIRECTORY);
    assertListsContents();
  }

  /** Each table gets the delete at another offset from the filter of its listing. */
  @Test
  void addsNoFileWhoseDeleteFoundNoObject() {
    int tableCount = 30;
    for (int i = 0; i < tableCount; i++) {
      addPartitions("t" + i, 2);
    }
    startCluster();
    for (int i = 0; i < tableCount; i++) {
      String key = "t" + i + "/p1/sub/unlisted";
      fixture.bucket.setStaleObjects(List.of(new ObjectSummary(key, 0, "etag", Instant.EPOCH)));
      importUntilFlatListing("t" + i);
      fixture.world.runFor(LISTING_DELAY.minusMillis(tableCount - 2L * i));
      var delete = UnlistedDelete.newBuilder().setPath("/" + key).setEpochSecond(Long.MAX_VALUE);
      if (fixture
          .sendOverlay(OverlayRequest.newBuilder().setDeleteUnlisted(delete))
          .getFoundUnlisted()) {
        fixture.deletePath("/" + key);
      }
      fixture.world.runFor(LISTING_DELAY);

      assertThat(fixture.listKeys()).doesNotContain(key);
    }
  }

  @Test
  void flatListingAndImportOmitFilesThatRetainedTombstonesHide() {
    addPartitions("t", 60);
    startCluster();
    List<ObjectSummary> staleObjects = new ArrayList<>();
    for (String key : List.of("t/p0/a", "t/p31/sub/h", "t/p9/sub/z")) {
      var delete = UnlistedDelete.newBuilder().setPath("/" + key).setEpochSecond(Long.MAX_VALUE);
      fixture.sendOverlay(OverlayRequest.newBuilder().setDeleteUnlisted(delete));
      staleObjects.add(new ObjectSummary(key, 0, "etag", Instant.EPOCH));
    }
    fixture.bucket.setStaleObjects(staleObjects);

    assertListsContents();
    startImport("/t");
    fixture.awaitIdle("/t");
    assertListsContents();
  }

  @Test
  void recursiveListingImportsOnlyTheAdoptedTree() {
    addPartitions("t", 300);
    addPartitions("shared", 2);
    startCluster();
    fixture.adoptPath("/t");
    fixture.bucket.putObject("t/p7/sub/hidden", "");
    fixture.bucket.putObject("t/p7x/hidden", "");
    fixture.world.runFor(LAG.multipliedBy(2));

    assertListsContents();
    assertThat(countListRequests("t")).isLessThan(15);
    fixture.awaitIdle("/");
    assertState("/t/p299/sub", IndexState.AUTHORITATIVE_DIRECTORY);
    assertState("/shared/p1", IndexState.UNINDEXED);
    assertListsContents();
  }

  @Test
  void recursiveListingLeavesAReleasedSubdirectoryMerged() {
    addPartitions("t", 3);
    startCluster();
    fixture.adoptPath("/t");
    fixture.releasePath("/t/p1/sub");
    listDirectory("/t", /* recursive= */ true);
    fixture.awaitIdle("/");
    fixture.bucket.putObject("t/p1/sub/later", "");
    fixture.world.runFor(LAG.multipliedBy(2));

    assertThat(fixture.listKeys()).contains("t/p1/sub/later");
  }

  @Test
  void listingsOfSeveralPartitionsImportTheirSiblings() {
    addPartitions("t", 100);
    startCluster();
    fixture.adoptPath("/t");
    for (int i = 0; i < 15; i++) {
      listDirectory("/t/p" + i, /* recursive= */ false);
    }
    fixture.awaitIdle("/");

    assertState("/t/p99/sub", IndexState.AUTHORITATIVE_DIRECTORY);
    assertListsContents();
  }
}
