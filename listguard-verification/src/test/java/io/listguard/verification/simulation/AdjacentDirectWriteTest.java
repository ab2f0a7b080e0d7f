package io.listguard.verification.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Maps;
import io.listguard.client.Batch;
import io.listguard.client.CreateOptions;
import io.listguard.client.DeleteMode;
import io.listguard.client.ListGuardClient;
import io.listguard.client.listing.ListOptions;
import io.listguard.common.Futures;
import io.listguard.common.Settings;
import io.listguard.common.SimulatedScheduler;
import io.listguard.protocol.listing.ListingEntry;
import io.listguard.protocol.wire.Backlog;
import io.listguard.protocol.wire.OverlayRequest;
import io.listguard.server.testing.TestBucket;
import io.listguard.testing.KnownIssue;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.assertj.core.api.InstanceOfAssertFactories;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Direct writes just before a call starts, or just after it has returned. */
class AdjacentDirectWriteTest {
  private static final Duration LAG = Duration.ofSeconds(8);
  private static final Duration LONGEST_REQUEST = Duration.ofSeconds(1);

  private final SimulatedScheduler world = new SimulatedScheduler(0);
  private final TestBucket bucket = new TestBucket(world, LAG, LONGEST_REQUEST, request -> {});
  private final Deployment deployment =
      new Deployment(world, bucket, LAG, LONGEST_REQUEST, Settings.DEFAULTS);
  private final ListGuardClient client =
      deployment.startClient(0, /* singleNode= */ true, Duration.ofMinutes(1)).api();

  @BeforeEach
  void writeFirstJob() {
    bucket.getControl().configure(Map.of("simulator.lag-mode", "worst-case"));
    bucket.putObject("staging/first", "first job");
    world.runFor(LAG.multipliedBy(2));
  }

  @Test
  void renameLeavesALaterWrite() {
    world.await(client.renameAsync("/staging", "/output"));
    bucket.putObject("staging/second", "second job");

    assertThat(listFilesWhenIdle()).containsExactly("output/first", "staging/second");
  }

  @Test
  void recursiveDeleteLeavesALaterWrite() {
    world.await(client.deleteAsync("/staging", DeleteMode.RECURSIVE));
    bucket.putObject("staging/second", "second job");

    assertThat(listFilesWhenIdle()).containsExactly("staging/second");
  }

  @ParameterizedTest
  @ValueSource(strings = {"staging/first", "staging/absent"})
  void deleteOfAKeyHidesNoLaterWrite(String key) {
    world.await(client.deleteObjectAsync("/" + key));
    bucket.putObject(key, "second job");

    assertThat(listFilesWhenIdle()).contains(key);
  }

  @Test
  void deleteOfAClientsTopLevelDirectoryHidesNoLaterWrite() {
    world.await(client.createDirectoryAsync("/output"));
    world.await(client.deleteAsync("/output", DeleteMode.RECURSIVE));
    bucket.putObject("output/second", "second job");

    assertThat(listFilesWhenIdle()).as("the later write").contains("output/second");
  }

  @Test
  void newDirectoryHidesNoEarlierWrite() {
    bucket.putObject("staging/day/direct", "second job");
    bucket.putObject("staging/day/hour/minute/direct", "second job");
    world.await(client.createDirectoryAsync("/staging/day"));
    world.runFor(VersionModel.CONCURRENCY_WINDOW);
    bucket.putObject("staging/day/later", "third job");

    assertThat(listFilesWhenIdle())
        .containsExactly("staging/day/direct", "staging/day/hour/minute/direct", "staging/first");
  }

  @Test
  void renamedDirectoryHidesNoEarlierWriteAtItsDestination() {
    bucket.putObject("output/direct", "second job");
    world.await(client.renameAsync("/staging", "/output"));

    assertThat(listFilesWhenIdle()).containsExactly("output/direct", "output/first");
    world.await(client.renameAsync("/output", "/archive"));
    world.runFor(LAG.multipliedBy(30));
    assertThat(bucket.getContents())
        .containsKeys("archive/direct", "archive/first")
        .doesNotContainKey("output/direct");
  }

  @Test
  void newDirectoryShowsNoObjectOfItsDeletedPredecessor() {
    bucket.putObject("staging/unlisted", "first job");
    world.await(client.deleteAsync("/staging", DeleteMode.RECURSIVE));
    bucket.putObject("staging/second", "second job");
    world.await(client.createDirectoryAsync("/staging"));

    assertThat(listFilesWhenIdle()).containsExactly("staging/second");
  }

  /** The delays surround the adoption, which follows the directory's creation by 11 to 13 s. */
  @ParameterizedTest
  @ValueSource(ints = {0, 10_000, 11_000, 12_000, 13_000, 14_000})
  void newDirectoryShowsNoEarlierWriteThatWasDeleted(int delayMillis) {
    Stream.of("kept", "file", "tree/file", "_temporary/task/file")
        .forEach(name -> bucket.putObject("staging/day/" + name, "second job"));
    world.await(client.createDirectoriesAsync("/staging/day/tree"));
    world.await(client.createDirectoriesAsync("/staging/day/_temporary/task"));
    world.runFor(Duration.ofMillis(delayMillis));
    world.await(client.deleteObjectAsync("/staging/day/file"));
    for (String path : List.of("/staging/day/tree", "/staging/day/_temporary/task")) {
      world.await(client.deleteAsync(path, DeleteMode.RECURSIVE));
      world.await(client.createDirectoryAsync(path));
    }

    assertThat(listFilesWhenIdle()).containsExactly("staging/day/kept", "staging/first");
  }

  @Test
  void newDirectoryShowsNoDeletedWriteWhoseNameWasReused() {
    Stream.of("a/file", "b/file", "c/file")
        .forEach(name -> bucket.putObject("staging/day/" + name, "second job"));
    world.await(client.createDirectoriesAsync("/staging/day/a"));
    world.await(client.putAsync("/staging/day/a/file", new byte[0], CreateOptions.EXCLUSIVE));
    world.await(client.deleteAsync("/staging/day/a/file", DeleteMode.FILE));
    world.await(client.createDirectoryAsync("/staging/day/a/file"));
    world.await(client.putAsync("/staging/day/b", new byte[0], CreateOptions.EXCLUSIVE));
    world.await(client.createDirectoriesAsync("/staging/day/c/file"));
    // A gateway acknowledges both deletes.
    assertThatThrownBy(() -> world.await(client.deleteObjectAsync("/staging/day/b/file")))
        .hasMessageContaining("Not a directory");
    assertThatThrownBy(() -> world.await(client.deleteObjectAsync("/staging/day/c/file")))
        .hasMessageContaining("Is a directory");
    for (String name : List.of("a/file", "a", "b", "c/file", "c")) {
      world.await(client.deleteAsync("/staging/day/" + name, DeleteMode.FILE_OR_EMPTY_DIRECTORY));
    }

    assertThat(listFilesWhenIdle()).containsExactly("staging/first");
  }

  @Test
  void newDirectoryKeepsNoEarlierWriteThatItsProducerDeleted() {
    bucket.putObject("staging/day/attempt", "second job");
    world.await(client.createDirectoryAsync("/staging/day"));
    world.runFor(LAG);
    bucket.deleteObject("staging/day/attempt");

    assertThat(listFilesWhenIdle()).containsExactly("staging/first");
  }

  @Test
  void newDirectoryHidesNoRewriteOfARenamedFile() {
    world.await(client.renameAsync("/staging", "/output"));
    bucket.putObject("staging/first", "second job");
    world.await(client.createDirectoryAsync("/staging"));

    assertThat(listFilesWhenIdle()).containsExactly("output/first", "staging/first");
  }

  /** The import follows the write by 11 to 13 s, and the store shows the delete after 8 s. */
  @ParameterizedTest
  @ValueSource(ints = {5, 6, 8, 10, 12})
  void newDirectoryNeverListsAnEarlierWriteAfterItsProducerDeletedIt(int delaySeconds) {
    bucket.putObject("staging/day/attempt", "second job");
    CompletableFuture<Void> created = client.createDirectoryAsync("/staging/day");
    world.runFor(Duration.ofSeconds(delaySeconds));
    world.await(created);
    bucket.deleteObject("staging/day/attempt");
    world.runFor(LAG.plusSeconds(2));

    assertThat(world.await(client.listAsync("/staging/day", ListOptions.RECURSIVE)))
        .as("files after the producer's delete")
        .isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"directory", "directories", "marker", "put", "stream", "checked stream", "rename"})
  void newDirectoryHidesAWriteThatFollowsTheWindowOfItsCreation(String call) {
    world.await(client.createDirectoriesAsync("/job/attempt"));
    String file = "/staging/day/hour/file";
    CreateOptions options = CreateOptions.EXCLUSIVE.withParents();
    CompletableFuture<?> created =
        switch (call) {
          case "directory" -> client.createDirectoryAsync("/staging/day");
          case "directories" -> client.createDirectoriesAsync("/staging/day/hour/minute");
          case "marker" -> client.createMarkerAsync("/staging/day", /* exclusive= */ true);
          case "put" -> client.putAsync(file, new byte[0], options);
          case "stream" -> client.createAsync(file, options);
          case "checked stream" -> client.createCheckedAsync(file, options);
          default -> client.renameAsync("/job/attempt", "/staging/day");
        };
    world.await(created);
    world.runFor(VersionModel.CONCURRENCY_WINDOW);
    bucket.putObject("staging/day/late", "second job");

    assertThat(listFilesWhenIdle())
        .as("files after the later write")
        .containsExactlyElementsOf(
            call.equals("put")
                ? List.of(file.substring(1), "staging/first")
                : List.of("staging/first"));
  }

  @Test
  void newDirectoryInAnAuthoritativeOneHidesAWriteThatFollowsAtOnce() {
    world.await(client.createDirectoryAsync("/job"));
    world.runFor(VersionModel.CONCURRENCY_WINDOW);
    world.await(client.createDirectoryAsync("/job/attempt"));
    bucket.putObject("job/attempt/late", "second job");

    assertThat(listFilesWhenIdle()).containsExactly("staging/first");
  }

  @Test
  void writeThatIsConcurrentWithANewDirectoryKeepsItsBytesAndDoesNotOutlastADelete() {
    world.await(client.createDirectoryAsync("/staging/day"));
    bucket.putObject("staging/day/kept", "second job");
    bucket.putObject("staging/day/deleted", "second job");
    world.await(client.deleteObjectAsync("/staging/day/deleted"));

    assertThat(listFilesWhenIdle()).isSubsetOf("staging/first", "staging/day/kept");
    assertThat(bucket.getContents()).containsEntry("staging/day/kept", "second job");
  }

  @Test
  void earlierWriteFollowsTheRenameOfANewDirectory() {
    bucket.putObject("staging/day/direct", "second job");
    world.await(client.createDirectoryAsync("/staging/day"));
    world.await(client.renameAsync("/staging/day", "/output"));

    assertThat(listFilesWhenIdle()).as("the earlier write").contains("output/direct");
    assertThat(bucket.getContents())
        .containsEntry("output/direct", "second job")
        .doesNotContainKey("staging/day/direct");
  }

  @Test
  void earlierWriteFollowsTwoRenamesOfANewDirectory() {
    bucket.putObject("staging/day/direct", "second job");
    world.await(client.createDirectoryAsync("/staging/day"));
    world.await(client.renameAsync("/staging/day", "/output"));
    world.await(client.renameAsync("/output", "/archive"));

    assertThat(listFilesWhenIdle()).as("the earlier write").contains("archive/direct");
  }

  /** Each argument has a list of renames, and then the directory that gets the write. */
  @ParameterizedTest
  @CsvSource({
    "staging>output, output/day/hour",
    "staging/day/hour>output, output",
    "staging/day/hour>staging/day/night, staging/day/night",
    "staging/day>output output>staging/day, staging/day/hour",
    "staging/day>staging/night staging>output, output/night/hour",
    "staging/day>output output/hour>archive archive>result, result",
    "staging/day/hour>staging/day/night staging/day>output, output/night"
  })
  void earlierWriteFollowsEveryRenameAboveIt(String renames, String directory) {
    bucket.putObject("staging/day/hour/direct", "second job");
    world.await(client.createDirectoriesAsync("/staging/day/hour"));
    for (String rename : renames.split(" ", -1)) {
      String[] paths = rename.split(">", -1);
      world.await(client.renameAsync("/" + paths[0], "/" + paths[1]));
    }

    assertEarlierWriteIsOnlyAt(directory + "/direct");
  }

  @Test
  void earlierWriteFollowsTheRenamesOfABatch() {
    bucket.putObject("staging/day/hour/direct", "second job");
    world.await(client.createDirectoriesAsync("/staging/day/hour"));
    world.await(
        client.applyAsync(
            new Batch()
                .rename("/staging", "/output", /* overwrite= */ false)
                .rename("/staging/day/hour", "/archive", /* overwrite= */ false)
                .rename("/archive", "/result", /* overwrite= */ false)));

    assertEarlierWriteIsOnlyAt("result/direct");
  }

  private void assertEarlierWriteIsOnlyAt(String key) {
    assertThat(listFilesWhenIdle())
        .as("the earlier write")
        .filteredOn(listed -> listed.endsWith("/direct"))
        .containsExactly(key);
    assertThat(Maps.filterValues(bucket.getContents(), "second job"::equals)).containsOnlyKeys(key);
  }

  /** The tombstone of the file is due before the import, or is purged with its directory. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void renamedNewDirectoryShowsNoEarlierWriteAtTheKeyOfADeletedFile(boolean deletesParent) {
    bucket.putObject("staging/day/hour/file", "second job");
    world.await(client.createDirectoriesAsync("/staging/day/hour"));
    world.await(client.putAsync("/staging/day/hour/file", new byte[1], CreateOptions.EXCLUSIVE));
    world.await(client.deleteAsync("/staging/day/hour/file", DeleteMode.FILE));
    world.runFor(Duration.ofSeconds(5));
    world.await(client.renameAsync("/staging/day", "/output"));
    if (deletesParent) {
      world.await(client.deleteAsync("/output/hour", DeleteMode.FILE_OR_EMPTY_DIRECTORY));
    }

    assertThat(listFilesWhenIdle()).as("files after the delete").containsExactly("staging/first");
  }

  @Test
  void earlierWriteThatWasDeletedAtAnIntermediatePathStaysDeleted() {
    Stream.of("kept", "file", "file-tree/file")
        .forEach(name -> bucket.putObject("staging/day/hour/" + name, "second job"));
    world.await(client.createDirectoriesAsync("/staging/day/hour"));
    world.await(client.renameAsync("/staging/day/hour", "/staging/day/night"));
    deleteUnlisted("/staging/day/night/file");
    world.await(client.renameAsync("/staging/day/night", "/output"));

    assertThat(listFilesWhenIdle()).containsExactly("output/kept", "staging/first");
  }

  @Test
  void renameOfARecreatedSubdirectoryShowsNoEarlierWrite() {
    bucket.putObject("staging/day/hour/file", "second job");
    world.await(client.createDirectoriesAsync("/staging/day/hour"));
    world.await(client.deleteAsync("/staging/day/hour", DeleteMode.RECURSIVE));
    world.await(client.renameAsync("/staging/day", "/output"));
    world.await(client.createDirectoryAsync("/output/hour"));
    world.await(client.renameAsync("/output/hour", "/archive"));

    assertThat(listFilesWhenIdle()).containsExactly("staging/first");
  }

  @Test
  @KnownIssue(id = "hidden-earlier-write", failure = "the earlier write")
  void earlierWriteFollowsTenRenames() {
    bucket.putObject("staging/day/0/direct", "second job");
    world.await(client.createDirectoriesAsync("/staging/day/0"));
    for (int i = 0; i < 10; i++) {
      world.await(client.renameAsync("/staging/day/" + i, "/staging/day/" + (i + 1)));
    }

    assertEarlierWriteIsOnlyAt("staging/day/10/direct");
  }

  @Test
  @KnownIssue(id = "hidden-earlier-write", failure = "the earlier write")
  void earlierWriteInASubdirectoryOfATemporaryDirectoryIsListed() {
    bucket.putObject("staging/day/_temporary/task/direct", "second job");
    world.await(client.createDirectoryAsync("/staging/day"));

    assertEarlierWriteIsOnlyAt("staging/day/_temporary/task/direct");
  }

  @Test
  @KnownIssue(id = "hidden-earlier-write", failure = "the earlier marker")
  void newDirectoryHidesNoEarlierMarker() {
    bucket.putObject("staging/day/hour/", "");
    world.await(client.createDirectoryAsync("/staging/day"));
    world.runFor(LAG.multipliedBy(30));

    assertThat(world.await(client.listAsync("/staging/day", ListOptions.RECURSIVE)))
        .as("the earlier marker")
        .map(ListingEntry::toKey)
        .containsExactly("hour/");
  }

  @Test
  void renameMovesABoundedNumberOfImports() {
    renameAboveManyImports();

    var request = OverlayRequest.newBuilder().setGetBacklog("/archive").setNeedsImportCount(true);
    assertThat(world.await(client.sendOverlayAsync(request.build(), LAG)).getBacklog())
        .extracting(Backlog::getImportCount, InstanceOfAssertFactories.LONG)
        .as("the imports under the new path")
        .isLessThan(64);
  }

  @Test
  @KnownIssue(id = "hidden-earlier-write", failure = "the earlier write")
  void earlierWriteFollowsARenameAboveManyImports() {
    bucket.putObject("new/0/direct", "second job");
    renameAboveManyImports();

    assertEarlierWriteIsOnlyAt("archive/0/direct");
  }

  /** The batch adds an import for each of its subdirectories. */
  private void renameAboveManyImports() {
    world.await(client.createDirectoryAsync("/table"));
    world.await(client.createDirectoryAsync("/new"));
    var batch = new Batch();
    List<Integer> numbers = IntStream.range(0, 70).boxed().toList();
    world.await(Futures.runAll(numbers, number -> client.createDirectoryAsync("/new/" + number)));
    numbers.forEach(
        number -> batch.rename("/new/" + number, "/table/" + number, /* overwrite= */ false));
    world.await(client.applyAsync(batch));
    world.await(client.renameAsync("/table", "/archive"));
  }

  @Test
  @KnownIssue(id = "hidden-earlier-write", failure = "the earlier write")
  void deleteInAnotherDirectoryOfItsLaterPathHidesNoEarlierWrite() {
    world.await(client.createDirectoriesAsync("/output/hour"));
    bucket.putObject("new/hour/direct", "second job");
    world.await(client.createDirectoryAsync("/new"));
    world.await(client.deleteAsync("/output/hour", DeleteMode.RECURSIVE));
    world.await(client.deleteAsync("/output", DeleteMode.RECURSIVE));
    world.await(client.renameAsync("/new", "/output"));

    assertEarlierWriteIsOnlyAt("output/hour/direct");
  }

  @Test
  @KnownIssue(id = "overwritten-earlier-write", failure = "the overwritten earlier write")
  void earlierWriteThatIsOverwrittenBeforeItsImportIsListed() {
    bucket.putObject("staging/day/direct", "second job");
    world.await(client.createDirectoryAsync("/staging/day"));
    world.runFor(VersionModel.CONCURRENCY_WINDOW);
    bucket.getControl().configure(Map.of("simulator.list-lag", "0s"));
    bucket.putObject("staging/day/direct", "third job");

    assertThat(listFilesWhenIdle())
        .as("the overwritten earlier write")
        .contains("staging/day/direct");
  }

  @Test
  void importedEarlierWriteFollowsADirectOverwrite() {
    bucket.putObject("staging/day/direct", "second job");
    world.await(client.createDirectoryAsync("/staging/day"));
    world.runFor(LAG);
    bucket.putObject("staging/day/direct", "third job");
    world.runFor(LAG.multipliedBy(30));

    assertThat(world.await(client.listAsync("/staging/day", ListOptions.RECURSIVE)))
        .map(ListingEntry::length)
        .containsExactly((long) "third job".length());
  }

  /** The last delays surround the adoption, which follows the rename by about 11 s. */
  @ParameterizedTest
  @ValueSource(ints = {0, 7, 8, 9, 10})
  void renamedNewDirectoryShowsNoEarlierWriteThatWasDeleted(int delaySeconds) {
    bucket.putObject("staging/day/predecessor", "first job");
    world.await(client.createDirectoryAsync("/staging/day"));
    world.await(client.deleteAsync("/staging/day", DeleteMode.RECURSIVE));
    Stream.of("kept/file", "direct", "before", "before-tree/file", "after", "after-tree/file")
        .forEach(name -> bucket.putObject("staging/day/" + name, "second job"));
    world.await(client.createDirectoryAsync("/staging/day"));
    deleteUnlisted("/staging/day/before");
    world.await(client.renameAsync("/staging/day", "/output"));
    bucket.deleteObject("staging/day/direct");
    world.runFor(Duration.ofSeconds(delaySeconds));
    deleteUnlisted("/output/after");

    assertThat(listFilesWhenIdle()).containsExactly("output/kept/file", "staging/first");
  }

  private void deleteUnlisted(String path) {
    world.await(client.deleteObjectAsync(path));
    world.await(client.createDirectoriesAsync(path + "-tree"));
    world.await(client.deleteAsync(path + "-tree", DeleteMode.RECURSIVE));
  }

  @Test
  void newDirectoryThatReturnsToItsSecondPathShowsNoEarlierWriteThatWasDeleted() {
    bucket.putObject("staging/day/direct", "second job");
    world.await(client.createDirectoriesAsync("/tables/archive"));
    world.await(client.createDirectoryAsync("/staging/day"));
    world.await(client.renameAsync("/staging/day", "/tables/output"));
    world.await(client.renameAsync("/tables/output", "/tables/archive/day"));
    world.await(client.deleteObjectAsync("/tables/archive/day/direct"));
    world.await(client.renameAsync("/tables/archive/day", "/tables/output"));

    assertThat(listFilesWhenIdle()).containsExactly("staging/first");
  }

  @Test
  void creationAndCommitInAMergedDirectoryHaveNoReturnDelay() {
    long startNanos = world.nanoTime();
    world.await(client.createDirectoriesAsync("/staging/job/attempt"));
    world.await(client.renameAsync("/staging/job/attempt", "/staging/day"));

    assertThat(Duration.ofNanos(world.nanoTime() - startNanos))
        .as("simulated time of the calls; a return delay is a whole number of seconds")
        .isLessThan(Duration.ofSeconds(1));
  }

  @Test
  @KnownIssue(id = "deleted-earlier-write", failure = "files one lag bound after the delete")
  void earlierWriteLeavesTheListingsWithTheStoresLag() {
    bucket.putObject("staging/day/attempt", "second job");
    world.await(client.createDirectoryAsync("/staging/day"));
    world.runFor(Duration.ofSeconds(5));
    bucket.deleteObject("staging/day/attempt");
    world.runFor(LAG);

    assertThat(world.await(client.listAsync("/staging/day", ListOptions.RECURSIVE)))
        .as("files one lag bound after the delete")
        .isEmpty();
  }

  @Test
  void fileOfARenamedDirectorySurvivesTheReuseOfItsOldKey() {
    world.await(client.renameAsync("/staging", "/output"));
    bucket.putObject("staging/first", "second job");
    world.runFor(LAG.multipliedBy(30));

    assertThat(bucket.getContents())
        .as("the renamed file")
        .containsEntry("output/first", "first job");
  }

  @Test
  void renamedFileSurvivesTheReuseOfItsOldKey() {
    world.await(client.renameAsync("/staging/first", "/result"));
    bucket.putObject("staging/first", "second job");
    world.runFor(LAG.multipliedBy(30));

    assertThat(bucket.getContents()).as("the renamed file").containsEntry("result", "first job");
  }

  @Test
  void deleteOfAMarkerCoversNoLaterWrite() {
    world.await(client.deleteObjectAsync("/staging/"));
    bucket.putObject("staging/", "second job");
    world.await(client.renameAsync("/staging", "/output"));
    world.runFor(LAG.multipliedBy(30));

    assertThat(bucket.getContents()).containsEntry("output/", "second job");
  }

  private List<String> listFilesWhenIdle() {
    world.runFor(LAG.multipliedBy(30));
    return world.await(client.listAsync("/", ListOptions.RECURSIVE)).stream()
        .filter(entry -> !entry.isDirectory())
        .map(ListingEntry::toKey)
        .toList();
  }
}
