package io.listguard.server.reconciler;

import static org.assertj.core.api.Assertions.assertThat;

import io.listguard.objectstore.ListPage;
import io.listguard.objectstore.ListPages;
import io.listguard.objectstore.ListRequest;
import io.listguard.protocol.wire.Finding;
import io.listguard.protocol.wire.OverlayRequest;
import io.listguard.testing.KnownIssue;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * A store that lists nothing under an object's key, and rejects a prefix that ends in a dot name.
 */
class MinioListingTest {
  private static final Duration LAG = ReconcilerFixture.LAG;

  private static ReconcilerFixture startCluster(String... keys) {
    var fixture =
        new ReconcilerFixture(
            1, 200, Map.of(), bucket -> List.of(keys).forEach(key -> bucket.putObject(key, key)));
    fixture.bucket.setQuirks("object-hides-prefix,rejected-dot-components");
    fixture.world.runFor(LAG.multipliedBy(3));
    return fixture;
  }

  @Test
  void fileAtTheOldNameOfARenamedDirectoryLeavesItsFiles() {
    ReconcilerFixture fixture = startCluster("report/a", "report/day/b");
    fixture.renamePath("/report", "/archive");
    fixture.putFile("/report", "file");
    fixture.awaitIdle("/");
    assertThat(fixture.listKeys())
        .containsExactly("archive/", "archive/a", "archive/day/", "archive/day/b", "report");
    fixture.assertConvergesTo(
        Map.of("archive/a", "report/a", "archive/day/b", "report/day/b", "report", "file"));
  }

  @Test
  void fileAtTheNameOfADeletedDirectoryLeaksNoObject() {
    ReconcilerFixture fixture = startCluster("d/a", "d/sub/b");
    fixture.deletePath("/d");
    fixture.putFile("/d", "file");
    fixture.assertConvergesTo(Map.of("d", "file"));
  }

  @Test
  void retainedTombstoneOutlivesAFileThatHidesItsObjects() {
    ReconcilerFixture fixture = startCluster();
    fixture.createDirectory("/d");
    fixture.bucket.putObject("d/unindexed", "unindexed");
    fixture.deletePath("/d");
    fixture.putFile("/d", "file");
    fixture.world.runFor(LAG.multipliedBy(300));
    fixture.deletePath("/d");
    fixture.awaitIdle("/");
    assertThat(fixture.listKeys()).isEmpty();
  }

  @Test
  void dotfilesAreCopiedAndDeleted() {
    ReconcilerFixture fixture = startCluster("d/.a", "d/.b", "e/..a", "e/..b");
    List.of("/d/.a", "/d/.b", "/e/..a", "/e/..b").forEach(fixture::deletePath);
    fixture.putFile("/d/.c", "c");
    fixture.putFile("/d/.d", "d");
    fixture.assertConvergesTo(Map.of("d/.c", "c", "d/.d", "d", "e/", ""));
  }

  @ParameterizedTest
  @CsvSource({
    "d/., '', d/.-~ d/..a d/.b/",
    "d/.., '', d/..a",
    "d/, d/., d/.-~ d/..a d/.b/ d/a",
    "d/, d/.., d/..a d/.b/ d/a",
    "d/., d/..a, d/.b/",
    "d/., c, d/.-~ d/..a d/.b/"
  })
  void listingWithADotComponentReturnsExactlyItsKeys(
      String prefix, String startAfter, String expectedKeys) {
    ReconcilerFixture fixture = startCluster("d/-~~", "d/.-~", "d/..a", "d/.b/f", "d/a");
    List<ListPage> pages = new ArrayList<>();
    fixture.bucket.awaitRequest(
        store ->
            ListPages.visit(
                store::listObjects,
                ListRequest.ofDirectory(prefix).withStartAfter(startAfter).withMaxKeys(1),
                page -> CompletableFuture.completedFuture(pages.add(page))));
    assertThat(String.join(" ", pages.stream().flatMap(ListPage::streamKeys).toList()))
        .isEqualTo(expectedKeys);
  }

  @Test
  void fileThatIsMovedUnderItsOwnNameConverges() {
    ReconcilerFixture fixture = startCluster("report");
    fixture.renamePath("/report", "/_tmp.report");
    fixture.createDirectory("/report");
    fixture.renamePath("/_tmp.report", "/report/part");
    fixture.assertConvergesTo(Map.of("report/part", "report"));
    assertThat(fixture.getLagViolationCount()).isZero();
  }

  @Test
  void copyThatIsNeverListedIsReported() {
    ReconcilerFixture fixture = startCluster();
    fixture.createDirectory("/d");
    fixture.bucket.putObject("d", "direct");
    fixture.putFile("/d/f", "content");
    assertThat(fixture.awaitIdle("/d"))
        .singleElement()
        .asString()
        .contains("does not list", "'d/f'");
    fixture.bucket.deleteObject("d");
    fixture.world.runFor(LAG.multipliedBy(5));
    fixture.assertConvergesTo(Map.of("d/f", "content"));
  }

  /** The object stands for the old versions of a deleted file, which have the same effect. */
  @Test
  @KnownIssue(id = "blocked-copy", failure = "the problems that stop convergence")
  void fileUnderAnObjectThatStaysConverges() {
    ReconcilerFixture fixture = startCluster();
    fixture.createDirectory("/d");
    fixture.bucket.putObject("d", "direct");
    fixture.putFile("/d/f", "content");
    List<String> problems = fixture.awaitIdle("/d");
    assertThat(fixture.bucket.getContents()).containsValue("direct");
    assertThat(problems).as("the problems that stop convergence").isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"d/f,true", "d/f,false", "d/sub/f,false", "d/sub/,false"})
  void objectAtTheNameOfADirectoryRemovesNoFile(String key, boolean repair) {
    ReconcilerFixture fixture = startCluster(key);
    fixture.sendOverlay(OverlayRequest.newBuilder().setStartImport("/"));
    assertThat(fixture.awaitIdle("/")).isEmpty();
    fixture.bucket.putObject("d", "direct");
    fixture.world.runFor(LAG);
    if (repair) {
      assertThat(fixture.runFsck(/* repair= */ true).findings().keySet())
          .map(Finding::getPath)
          .containsExactly("/d");
    } else {
      fixture.sendOverlay(OverlayRequest.newBuilder().setStartImport("/"));
    }

    assertThat(fixture.awaitIdle("/")).isEmpty();
    assertThat(fixture.listKeys()).contains(key);
  }
}
