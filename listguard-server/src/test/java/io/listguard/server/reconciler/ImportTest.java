package io.listguard.server.reconciler;

import static io.listguard.server.reconciler.ReconcilerFixture.LAG;
import static org.assertj.core.api.Assertions.assertThat;

import io.listguard.protocol.wire.Explanation;
import io.listguard.protocol.wire.HiddenObject;
import io.listguard.protocol.wire.OverlayRequest;
import io.listguard.protocol.wire.ProtectedPath;
import io.listguard.s3api.S3Operation;
import io.listguard.simulator.SimulatorSettings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Imports of many batches. The store's pages are short, so few files make a large directory. */
class ImportTest {
  private static final int PAGE_SIZE = 3;
  private static final int SPLIT_THRESHOLD = 10;
  private static final int FILE_COUNT = 75;

  private final SortedMap<String, String> contents = new TreeMap<>();

  private ReconcilerFixture startCluster(int seed) {
    var fixture =
        new ReconcilerFixture(
            seed, SPLIT_THRESHOLD, Map.of(), bucket -> contents.forEach(bucket::putObject));
    fixture.bucket.setMaxPageSize(PAGE_SIZE);
    fixture.world.runFor(LAG.multipliedBy(3));
    return fixture;
  }

  private void assertListsContents(ReconcilerFixture fixture) {
    assertThat(fixture.listKeys())
        .filteredOn(key -> !key.endsWith("/"))
        .containsExactlyElementsOf(contents.keySet());
  }

  @Test
  void resumedImportListsEachKeyOnce() {
    int pageCount = 400;
    for (int i = 0; i < pageCount * PAGE_SIZE; i++) {
      contents.put("d/" + i + ".csv", "");
    }
    ReconcilerFixture fixture = startCluster(1);
    long initialCount = fixture.bucket.getRequestCount(S3Operation.LIST);
    fixture.sendOverlay(OverlayRequest.newBuilder().setStartImport("/d"));
    assertThat(fixture.awaitIdle("/d")).isEmpty();
    // Each batch of four pages also looks up its last name, which a directory may shadow.
    assertThat(fixture.bucket.getRequestCount(S3Operation.LIST) - initialCount)
        .isLessThan(pageCount * 3 / 2);
    assertListsContents(fixture);
  }

  @Test
  void lateCopyOfARequestImportsNoLaterDirectWrite() {
    contents.put("d/f", "");
    ReconcilerFixture fixture = startCluster(1);
    var request = OverlayRequest.newBuilder().setStartImport("/d").setImportToken(-7);
    fixture.sendOverlay(request);
    assertThat(fixture.awaitIdle("/d")).isEmpty();
    fixture.bucket.putObject("d/hidden", "");
    fixture.sendOverlay(request);
    fixture.awaitIdle("/d");

    assertListsContents(fixture);
  }

  @Test
  void snapshotTransferPausesImportsButNotHolds() {
    contents.putAll(Map.of("d/f", "", "old/f", ""));
    ReconcilerFixture fixture = startCluster(1);
    fixture.cluster.getGroups().forEach(group -> group.setSendingSnapshot(true));
    fixture.sendOverlay(OverlayRequest.newBuilder().setStartImport("/d"));
    fixture.deletePath("/old");
    assertThat(fixture.awaitIdle("/old")).isEmpty();
    assertThat(fixture.explainPath("/d/f").getIndexState())
        .isEqualTo(Explanation.IndexState.UNINDEXED);
    fixture.cluster.getGroups().forEach(group -> group.setSendingSnapshot(false));
    assertThat(fixture.awaitIdle("/d")).isEmpty();
    assertThat(fixture.explainPath("/d").getIndexState())
        .isEqualTo(Explanation.IndexState.AUTHORITATIVE_DIRECTORY);
  }

  /** A large batch is checked by its range of names, whose ends are inclusive. */
  @ParameterizedTest
  @CsvSource({"d/100,true", "d/399,true", "d/100,false", "d/399,false"})
  void largeBatchKeepsAnIndexedName(String key, boolean deleted) {
    for (int i = 100; i < 400; i++) {
      contents.put("d/" + i, "");
    }
    // The store keeps showing the old object during the import.
    var fixture =
        new ReconcilerFixture(
            1,
            contents.size(),
            Map.of("reconciler.delete-grace-percent", "1000"),
            bucket -> contents.forEach(bucket::putObject));
    if (deleted) {
      fixture.deletePath("/" + key);
      contents.remove(key);
    } else {
      fixture.putFile("/" + key, "new");
      contents.put(key, "new");
    }
    fixture.sendOverlay(OverlayRequest.newBuilder().setStartImport("/d"));
    while (fixture.getBacklog("/d").getImportCount() > 0) {
      fixture.world.runFor(LAG);
    }
    assertListsContents(fixture);
    fixture.assertConvergesTo(contents);
  }

  @ParameterizedTest
  @MethodSource("io.listguard.server.reconciler.RandomWorkloadTestBase#getSeeds")
  void namesRemovedDuringAnImportDoNotReappear(int seed) {
    for (int i = 0; i < FILE_COUNT; i++) {
      contents.put((i % 3 == 0 ? "d/sub/" : "d/") + i, "content " + i);
    }
    ReconcilerFixture fixture = startCluster(seed);
    RandomGenerator random = fixture.world.getRandom();
    List<String> unchangedKeys = new ArrayList<>(contents.keySet());
    // A delayed LIST reply can arrive after a file was deleted and its tombstone pruned.
    fixture.bucket.setDelayRate(0.2);
    while (unchangedKeys.size() > FILE_COUNT * 2 / 3) {
      fixture.sendOverlay(OverlayRequest.newBuilder().setStartImport("/d"));
      String key = unchangedKeys.remove(random.nextInt(unchangedKeys.size()));
      String content = contents.remove(key);
      if (random.nextBoolean()) {
        fixture.deletePath("/" + key);
      } else {
        fixture.renamePath("/" + key, "/" + key + ".renamed");
        contents.put(key + ".renamed", content);
      }
      if (random.nextInt(10) == 0) {
        fixture.cluster.injectRandomFault(LAG);
      }
      fixture.world.runFor(Duration.ofMillis(random.nextInt(2000)));
    }
    fixture.bucket.setDelayRate(0);
    fixture.assertConvergesTo(contents);
    assertThat(fixture.explainPath("/d/sub").getIndexState())
        .isEqualTo(Explanation.IndexState.AUTHORITATIVE_DIRECTORY);
    assertListsContents(fixture);
  }

  private ReconcilerFixture startClusterWithWorstCaseLag() {
    // The long grace keeps tombstones and released objects past the scan of an import.
    var fixture =
        new ReconcilerFixture(
            1,
            SPLIT_THRESHOLD,
            Map.of("reconciler.delete-grace-percent", "2000"),
            bucket -> contents.forEach(bucket::putObject));
    fixture.bucket.getControl().configure(Map.of(SimulatorSettings.LAG_MODE.key(), "worst-case"));
    fixture.world.runFor(LAG.multipliedBy(3));
    return fixture;
  }

  private static void runImport(ReconcilerFixture fixture, String path) {
    fixture.sendOverlay(OverlayRequest.newBuilder().setStartImport(path));
    for (int i = 0; fixture.getBacklog(path).getImportCount() > 0; i++) {
      assertThat(i).as("seconds until the import ends").isLessThan(600);
      fixture.world.runFor(Duration.ofSeconds(1));
    }
  }

  @ParameterizedTest
  @CsvSource({"/t,/t", "/t,/t/day", "/t/day,/t"})
  void importSeesAWriteThatFollowsAPendingImport(String firstPath, String secondPath) {
    contents.put("t/day/old", "old");
    ReconcilerFixture fixture = startClusterWithWorstCaseLag();
    fixture.sendOverlay(OverlayRequest.newBuilder().setStartImport(firstPath));
    fixture.world.runFor(LAG.plusSeconds(1));
    fixture.bucket.putObject("t/day/new", "new");
    runImport(fixture, secondPath);

    assertThat(fixture.listKeys()).containsExactly("t/", "t/day/", "t/day/new", "t/day/old");
  }

  @ParameterizedTest
  @CsvSource({"/t/day,t/day/new", "/t/day,t/day/old", "/t/day/old,t/day/old", "/t,t/day/new"})
  void importSeesAWriteThatFollowsAPendingDelete(String deletedPath, String key) {
    contents.put("t/day/old", "old");
    ReconcilerFixture fixture = startClusterWithWorstCaseLag();
    fixture.deletePath(deletedPath);
    if (deletedPath.equals("/t")) {
      fixture.createDirectory("/t");
    }
    fixture.world.runFor(LAG);
    fixture.bucket.putObject(key, "new");
    runImport(fixture, "/t");

    assertThat(fixture.listKeys()).containsExactly("t/", "t/day/", key);
    fixture.assertConvergesTo(Map.of(key, "new"));
  }

  @Test
  void oneImportReplacesAFileByADirectory() {
    contents.put("t/k", "file");
    ReconcilerFixture fixture = startClusterWithWorstCaseLag();
    runImport(fixture, "/t");
    fixture.bucket.deleteObject("t/k");
    fixture.bucket.putObject("t/k/f", "nested");
    runImport(fixture, "/t");

    assertThat(fixture.listKeys()).containsExactly("t/", "t/k/", "t/k/f");
  }

  @ParameterizedTest
  @CsvSource({"/a,/_tmp.b", "/a/file,/_tmp.file"})
  void renameAfterARollbackTakesAnEarlierOverwrite(String path, String temporaryPath) {
    contents.put("a/file", "old");
    ReconcilerFixture fixture = startClusterWithWorstCaseLag();
    fixture.renamePath(path, temporaryPath);
    fixture.renamePath(temporaryPath, path);
    fixture.assertConvergesTo(contents);
    fixture.bucket.putObject("a/file", "new");
    fixture.world.runFor(LAG);
    fixture.renamePath("/a", "/c");

    fixture.assertConvergesTo(Map.of("c/file", "new"));
    assertThat(fixture.readFile("/c/file")).isEqualTo("new");
  }

  @Test
  void nameThatNeedsAnOperatorBlocksNoOtherAndIsReported() {
    contents.putAll(Map.of("t/old/f", "lost", "t/other/f", "other"));
    ReconcilerFixture fixture = startClusterWithWorstCaseLag();
    runImport(fixture, "/t/old");
    fixture.bucket.deleteObject("t/old/f");
    fixture.world.runFor(LAG.multipliedBy(2));
    fixture.renamePath("/t/old", "/archive");
    fixture.world.runFor(LAG);
    fixture.bucket.putObject("t/old/new", "new");
    runImport(fixture, "/t");

    assertThat(fixture.explainPath("/t/other").getIndexState())
        .isEqualTo(Explanation.IndexState.AUTHORITATIVE_DIRECTORY);
    assertThat(fixture.getBacklog("/t").getProblemsList())
        .anyMatch(problem -> problem.startsWith("The import of /t/ lacks"));
    fixture.deletePath("/archive");
    fixture.world.runFor(LAG.multipliedBy(60));
    assertThat(fixture.listKeys()).contains("t/old/new");
  }

  @ParameterizedTest
  @ValueSource(strings = {"t/k/f", "t/k/a/b/f", "t/k/", "t/k_$folder$"})
  void oneImportReplacesADirectoryByAFile(String oldKey) {
    contents.put(oldKey, "");
    ReconcilerFixture fixture = startClusterWithWorstCaseLag();
    runImport(fixture, "/t");
    fixture.bucket.deleteObject(oldKey);
    fixture.bucket.putObject("t/k", "file");
    runImport(fixture, "/t");

    assertThat(fixture.listKeys()).containsExactly("t/", "t/k");
    fixture.assertConvergesTo(Map.of("t/k", "file"));
    assertThat(fixture.runFsck(/* repair= */ false).findings()).isEmpty();
  }

  /** Each change comes between the import's two listings. */
  @ParameterizedTest
  @ValueSource(strings = {"file", "directory", "direct write", "protection"})
  void importKeepsAReplacedDirectoryThatIsInUse(String change) {
    contents.put("t/k/a/f", "nested");
    ReconcilerFixture fixture = startClusterWithWorstCaseLag();
    runImport(fixture, "/t");
    fixture.bucket.deleteObject("t/k/a/f");
    fixture.bucket.putObject("t/k", "file");
    fixture.sendOverlay(OverlayRequest.newBuilder().setStartImport("/t"));
    for (int i = 0; !getHiddenKeys(fixture).contains("t/k"); i++) {
      assertThat(i).as("polls until the first listing").isLessThan(600);
      fixture.world.runFor(Duration.ofMillis(100));
    }
    switch (change) {
      case "file" -> fixture.putFile("/t/k/a/new", "new");
      case "directory" -> fixture.createDirectory("/t/k/a/new");
      case "direct write" -> fixture.bucket.putObject("t/k/a/new", "new");
      default ->
          fixture.awaitCall(
              node ->
                  node.namespace()
                      .getProtectedPaths()
                      .protect(ProtectedPath.newBuilder().setPath("/t/k/a").build(), 1)
                      .thenApply(unused -> true));
    }

    assertThat(fixture.awaitIdle("/")).isEmpty();
    assertThat(fixture.listKeys()).contains("t/k/a/");
    assertThat(fixture.bucket.getContents()).containsEntry("t/k", "file");
  }

  private static List<String> getHiddenKeys(ReconcilerFixture fixture) {
    var request = OverlayRequest.newBuilder().setGetHiddenObjects("/");
    return fixture.sendOverlay(request).getHiddenObjects().getObjectsList().stream()
        .filter(object -> !object.getImported())
        .map(HiddenObject::getKey)
        .toList();
  }

  @Test
  void importNamesEveryHiddenObject() {
    contents.putAll(Map.of("t/f", "file", "t//hidden", "hidden"));
    ReconcilerFixture fixture = startClusterWithWorstCaseLag();
    fixture.deletePath("/t");
    fixture.createDirectory("/u");
    fixture.createDirectory("/v");
    fixture.world.runFor(LAG);
    List.of("u/blocking", "u/file/nested", "v/a/unindexed")
        .forEach(key -> fixture.bucket.putObject(key, "direct"));
    fixture.world.runFor(LAG.multipliedBy(2));
    fixture.deletePath("/v");
    fixture.putFile("/u/blocking", "client");
    fixture.putFile("/u/file", "client");
    runImport(fixture, "/");

    assertThat(getHiddenKeys(fixture))
        .containsExactly("t//hidden", "u/blocking", "u/file/", "v/a/unindexed");
  }
}
