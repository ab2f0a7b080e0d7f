package io.listguard.verification.guarantees;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.listguard.client.DeleteMode;
import io.listguard.client.ListGuardClient;
import io.listguard.client.NotAppliedException;
import io.listguard.client.listing.ListOptions;
import io.listguard.common.SystemScheduler;
import io.listguard.protocol.listing.ListingEntry;
import io.listguard.protocol.wire.ErrorCode;
import io.listguard.protocol.wire.Explanation.IndexState;
import io.listguard.protocol.wire.OverlayRequest;
import io.listguard.verification.history.Call;
import io.listguard.verification.history.ClientCalls;
import io.listguard.verification.history.Content;
import io.listguard.verification.history.ListedEntry;
import io.listguard.verification.history.Result;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.DisplayName;
import org.junit.jupiter.api.Test;

/**
 * Failures of S3Guard and similar layers, numbered as in docs/internals/reported-failures.md. Those
 * that need a fault are in {@link FaultTests}.
 */
abstract class ReportedFailureTests extends ClusterTestBase {
  @Test
  @DisplayName("D1")
  void listingsAndImportDoNotReplaceTombstones() throws Exception {
    List<String> names = generateNames("f", 30);
    putExistingObjects(names.toArray(String[]::new));
    inspector.sendOverlay(OverlayRequest.newBuilder().setStartImport(toPath("")));
    for (String name : names) {
      CompletableFuture<?> listing = client.listAsync(toPath(""));
      deletePath(name);
      listing.join();
      Thread.sleep(SharedCluster.LAG.toMillis() / 10);
    }
    assertTreeUntilConverged();
  }

  @Test
  @DisplayName("D2")
  void pruningKeepsRecreatedFiles() throws Exception {
    String[] names = generateNames("f", 30).toArray(String[]::new);
    putExistingObjects(names);
    for (String name : names) {
      deletePath(name);
    }
    // The creates span the grace period, the delete, its claim and the prune.
    for (String name : names) {
      putFile(name, "new");
      Thread.sleep(SharedCluster.LAG.toMillis() / 3);
    }
    assertTreeUntilConverged(names);
    for (String name : names) {
      assertThat(readFile(name)).isEqualTo("new");
    }
  }

  @Test
  @DisplayName("D4")
  void importWaitsOutTheLag() throws IOException {
    putExistingObjects("deleted", "kept");
    inspector.getStore().deleteObject(toPath("deleted").substring(1), null).join();
    inspector.putObject(toPath("new"), new byte[1]);
    listTree();

    importDirectory();

    assertThat(getIndexState("")).isEqualTo(IndexState.AUTHORITATIVE_DIRECTORY);
    assertThat(listTree()).containsExactly("kept", "new");
  }

  @Test
  @DisplayName("D5")
  void mergedListingShowsAttributesOfOverwrite() throws IOException {
    putExistingObjects("f");
    putFile("f", "longer");

    ListingEntry entry =
        client.list(toPath(""), ListOptions.CHILDREN.withEtags()).iterator().next();

    assertThat(entry.length()).isEqualTo(6);
    assertThat(entry.etag()).isEqualTo(Content.computeEtag("longer".getBytes(UTF_8)));
  }

  @Test
  @DisplayName("D6")
  void fastClientClockDoesNotExpireTombstones() throws IOException {
    putExistingObjects("deleted", "kept");
    try (var scheduler = new SystemScheduler("fast-clock", 1);
        ListGuardClient fastClient =
            ListGuardClient.builder()
                .environment(cluster.getEnvironment())
                .scheduler(new WrongClockScheduler(scheduler))
                .build()) {
      assertThat(fastClient.exists(toPath("deleted"))).isTrue();
      deletePath("deleted");
      assertThat(fastClient.list(toPath("")))
          .extracting(ListingEntry::name)
          .containsExactly("kept");
    }
    assertThat(getIndexState("deleted")).isEqualTo(IndexState.TOMBSTONE);
  }

  @Test
  @DisplayName("3: HADOOP-16430")
  void recursiveDeleteRemovesObjectThatIsNotListedYet() throws IOException {
    putFiles("d/f", "kept");
    awaitObject("d/f");
    deletePath("d");
    assertTreeUntilConverged("kept");
  }

  @Test
  @DisplayName("4: HADOOP-16380")
  void tombstoneOnFirstKeyDoesNotMakeDirectoryEmpty() throws IOException {
    putExistingObjects("d/0", "d/z");
    deletePath("d/0");
    assertNotApplied(
        ErrorCode.DIRECTORY_NOT_EMPTY,
        () -> client.delete(toPath("d"), DeleteMode.EMPTY_DIRECTORY));
    assertTreeUntilConverged("d/", "d/z");
  }

  @Test
  @DisplayName("5: HADOOP-17244")
  void recreatedDirectoryIsEmptyAndLeaksNoObject() throws IOException {
    putExistingObjects("a/", "a/b/");
    putExistingObjects(generateNames("a/b/", 1100).toArray(String[]::new));
    deletePath("a");
    client.createDirectories(toPath("a/b"));
    assertTreeUntilConverged("a/", "a/b/");
  }

  @Test
  @DisplayName("6: HADOOP-16384")
  void cyclicRenamesLeaveNothingBehind() throws IOException {
    putExistingObjects("kept", "p/empty-a/", "p/full-a/f");
    for (String prefix : List.of("p/empty-", "p/full-")) {
      renamePath(prefix + "a", prefix + "b");
      renamePath(prefix + "b", prefix + "c");
      renamePath(prefix + "c", prefix + "a");
    }
    assertThat(listTree()).containsExactly("kept", "p/", "p/empty-a/", "p/full-a/", "p/full-a/f");
    deletePath("p");
    assertTreeUntilConverged("kept");
  }

  @Test
  @DisplayName("9: HADOOP-16490")
  void cachedNotFoundDoesNotBreakRename() throws IOException {
    putExistingObjects("other");
    assertThat(client.exists(toPath("f")) || client.exists(toPath("g"))).isFalse();
    putFiles("f");
    renamePath("f", "g");
    assertUntilConverged(() -> assertThat(readFile("g")).isEqualTo("f"));
  }

  @Test
  @DisplayName("10: HADOOP-16085")
  void overwriteOfEqualLengthIsNeverStale() throws IOException {
    putExistingObjects("v1");
    putFile("v1", "v2");
    assertUntilConverged(() -> assertThat(readFile("v1")).isEqualTo("v2"));
    renamePath("v1", "moved");
    assertThat(readFile("moved")).isEqualTo("v2");
  }

  @Test
  @DisplayName("12: HADOOP-15999")
  void importAdoptsADirectOverwrite() throws IOException {
    putExistingObjects("f");
    importDirectory();
    inspector.putObject(toPath("f"), "longer".getBytes(UTF_8));

    importDirectory();

    // A read would update the entry by itself.
    assertThat(client.lookup(toPath("f")).length()).isEqualTo("longer".length());
    assertThat(readFile("f")).isEqualTo("longer");
  }

  @Test
  @DisplayName("13: HADOOP-16186")
  void listingDuringDeleteIsCompleteOrNotFound() {
    List<String> directories = generateNames("d", 20);
    putExistingObjects(directories.stream().map(name -> name + "/f").toArray(String[]::new));
    for (String name : directories) {
      CompletableFuture<Void> delete = client.deleteAsync(toPath(name), DeleteMode.RECURSIVE);
      do {
        assertThat(
                ClientCalls.executeCall(client, new Call.ListDirectory(toPath(name), false)).join())
            .isIn(
                new Result.Listed(List.of(new ListedEntry("f", (name + "/f").length()))),
                new Result.Rejected(ErrorCode.NOT_FOUND));
      } while (!delete.isDone());
      delete.join();
    }
  }

  @Test
  @DisplayName("16: HADOOP-15430")
  void trailingSlashNamesTheDirectory() throws IOException {
    client.createDirectories(toPath("a/b/"));
    assertThat(client.lookup(toPath("a/b")).isDirectory()).isTrue();
    assertTreeUntilConverged("a/", "a/b/");
  }

  @Test
  @DisplayName("17: EMRFS")
  void directDeleteFailsOnlyReadsUntilImport() throws IOException {
    putExistingObjects("f", "g");
    importDirectory();
    inspector.getStore().deleteObject(toPath("f").substring(1), null).join();
    awaitReadFailure("f");
    assertThat(listTree()).containsExactly("f", "g");

    importDirectory();

    assertThat(listTree()).containsExactly("g");
  }

  @Test
  @DisplayName("18: s3mper")
  void listingReflectsCreateAndDeleteAtOnce() throws IOException {
    putExistingObjects("g");
    putFiles("f");
    deletePath("g");
    assertThat(listTree()).containsExactly("f");
  }

  @Test
  @DisplayName("20: Alluxio 18667")
  void pendingCopyDoesNotRecreateRenamedDirectory() throws IOException {
    putExistingObjects("other");
    putFiles("A/B/1");
    awaitObject("A/B/1");
    renamePath("A", "C");
    assertTreeUntilConverged("C/", "C/B/", "C/B/1", "other");
  }

  @Test
  @DisplayName("21: Alluxio 10034")
  void fileIsReadableThroughChainedRenames() throws IOException {
    putFiles("t1/f");
    renamePath("t1", "t2");
    assertThat(readFile("t2/f")).isEqualTo("t1/f");
    renamePath("t2", "out");
    assertUntilConverged(() -> assertThat(readFile("out/f")).isEqualTo("t1/f"));
    assertThat(listStoreKeys()).containsExactly("out/f");
  }

  @Test
  @DisplayName("22: Alluxio 8426")
  void renameSucceedsBeforeStoreShowsSource() throws IOException {
    putFiles("_temporary/1", "_temporary/2");
    assertThat(listStoreKeys()).doesNotContain("_temporary/1", "_temporary/2");
    renamePath("_temporary", "out");
    assertTreeUntilConverged("out/", "out/1", "out/2");
  }

  @Test
  @DisplayName("23: SPARK-29037")
  void rerunCommitsNoFileOfKilledJob() throws IOException {
    putExistingObjects("tmp/first-run");
    deletePath("tmp");
    putFiles("tmp/second-run");
    renamePath("tmp", "out");
    assertTreeUntilConverged("out/", "out/second-run");
  }

  @Test
  @DisplayName("24: HIVE-28822")
  void oneOfTwoRenamesToOneNameSucceeds() throws IOException {
    for (String name : generateNames("d", 10)) {
      putFiles(name + "/a", name + "/b");
      CompletableFuture<Result> first = startRename(name + "/a", name + "/x");
      CompletableFuture<Result> second = startRename(name + "/b", name + "/x");

      assertThat(List.of(first.join(), second.join()))
          .containsExactlyInAnyOrder(
              new Result.Applied(), new Result.Rejected(ErrorCode.ALREADY_EXISTS));
      boolean firstApplied = first.join() instanceof Result.Applied;
      assertThat(listChildren(name)).containsExactly(firstApplied ? "b" : "a", "x");
      assertThat(readFile(name + "/x")).endsWith(firstApplied ? "a" : "b");
    }
  }

  @Test
  @DisplayName("25: HADOOP-16721")
  void parentOutlivesItsLastChild() throws IOException {
    putExistingObjects("dest/1", "stage/2");
    CompletableFuture<Result> rename = startRename("stage/2", "dest/2");
    deletePath("dest/1");
    assertThat(rename.join()).isEqualTo(new Result.Applied());
    assertTreeUntilConverged("dest/", "dest/2", "stage/");
  }

  private CompletableFuture<Result> startRename(String source, String destination) {
    return ClientCalls.executeCall(
        client, new Call.Rename(toPath(source), toPath(destination), false));
  }

  /** Until the store shows a direct change, reads return the indexed version. Then they fail. */
  private void awaitReadFailure(String name) {
    try (ListGuardClient reader =
        ListGuardClient.builder()
            .environment(cluster.getEnvironment())
            .storeTimeout(SharedCluster.LAG.multipliedBy(2))
            .build()) {
      assertThatThrownBy(
              () -> await().until(() -> !new String(reader.get(toPath(name)), UTF_8).equals(name)))
          .isInstanceOf(NotAppliedException.class)
          .hasMessageContaining(toPath(name).substring(1));
    }
  }
}
