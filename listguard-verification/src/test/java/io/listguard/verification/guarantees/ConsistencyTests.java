package io.listguard.verification.guarantees;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.listguard.client.CreateOptions;
import io.listguard.client.ListGuardClient;
import io.listguard.client.ListGuardOutputStream;
import io.listguard.client.listing.ListOptions;
import io.listguard.client.listing.Listing;
import io.listguard.common.SystemScheduler;
import io.listguard.launcher.ClusterProcess;
import io.listguard.launcher.ProcessRole;
import io.listguard.protocol.listing.ListingEntry;
import io.listguard.protocol.wire.ErrorCode;
import io.listguard.protocol.wire.Explanation.IndexState;
import io.listguard.protocol.wire.OverlayRequest;
import io.listguard.server.NodeSettings;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The guarantees on a lagging store, with no other fault. */
abstract class ConsistencyTests extends ClusterTestBase {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void g1EveryNodeReflectsAcknowledgedMutations(boolean storeOnly) throws IOException {
    createFiles(storeOnly, "deleted", "overwritten", "source");
    assertTreeUntilConverged("deleted", "overwritten", "source");

    putFiles("created");
    putFile("overwritten", "new");
    deletePath("deleted");
    renamePath("source", "renamed");

    for (ClusterProcess node : cluster.getProcesses(ProcessRole.INDEX)) {
      try (ListGuardClient reader =
          ListGuardClient.builder()
              .environment(cluster.getEnvironment())
              .fixedEndpoints(node.getSettings().get(NodeSettings.CLIENT_ADDRESS).toString())
              .build()) {
        assertThat(reader.list(toPath("")))
            .extracting(ListingEntry::name)
            .containsExactly("created", "overwritten", "renamed");
        assertThat(reader.exists(toPath("deleted"))).isFalse();
        assertThat(reader.get(toPath("overwritten"))).asString(UTF_8).isEqualTo("new");
        assertThat(reader.get(toPath("renamed"))).asString(UTF_8).isEqualTo("source");
      }
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void g2RemovedPathsStayAbsentThroughPruning(boolean storeOnly) throws IOException {
    createFiles(storeOnly, "directory/f", "file", "source/f");
    assertTreeUntilConverged("directory/", "directory/f", "file", "source/", "source/f");

    deletePath("file");
    deletePath("directory");
    renamePath("source", "moved");

    assertUntilConverged(
        () -> {
          assertThat(listTree()).containsExactly("moved/", "moved/f");
          for (String name : List.of("file", "directory", "directory/f", "source", "source/f")) {
            assertThat(client.exists(toPath(name))).as(name).isFalse();
          }
        });
    assertThat(getIndexState("file")).isNotEqualTo(IndexState.TOMBSTONE);
    assertThat(getIndexState("source")).isNotEqualTo(IndexState.TOMBSTONE);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void g4EachFileHasExactlyOneNameDuringRenames(boolean storeOnly) throws IOException {
    createFiles(storeOnly, "d0/a", "d0/b/c");
    CompletableFuture<Void> renames = CompletableFuture.completedFuture(null);
    for (int i = 0; i < 20; i++) {
      String source = toPath("d" + i);
      String destination = toPath("d" + (i + 1));
      renames = renames.thenCompose(unused -> client.renameAsync(source, destination));
    }

    do {
      List<String> tree = listTree();
      String top = tree.get(0);
      assertThat(tree).containsExactly(top, top + "a", top + "b/", top + "b/c");
    } while (!renames.isDone());

    renames.join();
    assertTreeUntilConverged("d20/", "d20/a", "d20/b/", "d20/b/c");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void g6LaterPagesKeepTheSnapshotOfTheFirst(boolean storeOnly) throws IOException {
    createFiles(storeOnly, "a", "b", "d/e", "d/f", "g");
    ListOptions options = ListOptions.RECURSIVE.withPageSize(2);
    Listing page = client.listPage(toPath(""), options);
    List<ListingEntry> entries = new ArrayList<>(page.stream().toList());

    renamePath("a", "z");
    deletePath(storeOnly ? "d/f" : "d");
    putFiles("h");
    while (page.getContinuationToken() != null) {
      page =
          client.listPage(toPath(""), options.withContinuationToken(page.getContinuationToken()));
      page.forEach(entries::add);
    }

    assertThat(entries)
        .extracting(ListingEntry::toKey)
        .containsExactly("a", "b", "d/", "d/e", "d/f", "g");
  }

  @Test
  void g6MergedListingKeepsItsSnapshotThroughARename() throws IOException {
    putExistingObjects("a", "b", "d/e", "d/f/g", "d/h");
    ListOptions options = ListOptions.RECURSIVE.withPageSize(2);
    String token = client.listPage(toPath(""), options).getContinuationToken();

    renamePath("d", "z");
    deletePath("z/e");
    putFiles("d/new", "z/f/new");

    assertThat(client.list(toPath(""), options.withContinuationToken(token)).stream())
        .extracting(ListingEntry::toKey)
        .containsExactly("d/", "d/e", "d/f/", "d/f/g", "d/h");
  }

  @Test
  void g6MergedListingKeepsItsSnapshotThroughADelete() throws IOException {
    putExistingObjects("a", "b", "d/e");
    ListOptions options = ListOptions.RECURSIVE.withPageSize(2);
    String token = client.listPage(toPath(""), options).getContinuationToken();

    deletePath("d");

    assertThat(client.list(toPath(""), options.withContinuationToken(token)).stream())
        .extracting(ListingEntry::toKey)
        .containsExactly("d/", "d/e");
  }

  @Test
  void g7FileIsInvisibleUntilClosed() throws IOException {
    putFiles("replaced");
    ListGuardOutputStream aborted = client.create(toPath("aborted"), CreateOptions.EXCLUSIVE);
    aborted.write(1);
    aborted.abort();
    try (ListGuardOutputStream stream =
        client.create(toPath("replaced"), CreateOptions.OVERWRITE)) {
      stream.write("new".getBytes(UTF_8));
      stream.flush();
      assertThat(readFile("replaced")).isEqualTo("replaced");
    }
    assertThat(readFile("replaced")).isEqualTo("new");
    assertTreeUntilConverged("replaced");
  }

  @Test
  void g7StragglerReachesNeitherCommittedNorRecreatedDirectory() throws IOException {
    putFiles("temporary/f");
    ListGuardOutputStream stream = client.create(toPath("temporary/g"), CreateOptions.EXCLUSIVE);
    stream.write(1);
    renamePath("temporary", "output");
    client.createDirectory(toPath("temporary"));

    assertNotApplied(ErrorCode.DIRECTORY_MOVED, stream::close);

    assertTreeUntilConverged("output/", "output/f", "temporary/");
  }

  @Test
  void putSucceedsAfterItsUploadLeaseHasExpired() throws IOException {
    putFiles("f");
    try (var scheduler = new SystemScheduler("stopped-clock", 1);
        ListGuardClient writer =
            ListGuardClient.builder()
                .environment(cluster.getEnvironment())
                .scheduler(new WrongClockScheduler(scheduler))
                .build()) {
      String firstPrefix = putAndGetLeasePrefix(writer);
      await().until(() -> !putAndGetLeasePrefix(writer).equals(firstPrefix));
    }
    assertThat(readFile("f")).isEqualTo("new");
  }

  /** A lease's prefix ends with the last hyphen of its staging keys. */
  private String putAndGetLeasePrefix(ListGuardClient writer) throws IOException {
    writer.put(toPath("f"), "new".getBytes(UTF_8), CreateOptions.OVERWRITE);
    var request = OverlayRequest.newBuilder().setExplain(toPath("f")).build();
    String key =
        client
            .sendOverlayAsync(request, Duration.ofMinutes(1))
            .join()
            .getExplanation()
            .getObjectKey();
    return key.substring(0, key.lastIndexOf('-') + 1);
  }

  @Test
  void g7OpenFileIsReadAfterItsObjectHasMoved() throws IOException {
    putFiles("f");
    try (InputStream stream = client.open(toPath("f"))) {
      assertTreeUntilConverged("f");
      assertThat(stream.readAllBytes()).asString(UTF_8).isEqualTo("f");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void g8BucketConvergesAfterDirectoriesAreSwapped(boolean storeOnly) throws IOException {
    createFiles(storeOnly, "a/f", "b/f");
    assertTreeUntilConverged("a/", "a/f", "b/", "b/f");

    renamePath("a", "swap");
    renamePath("b", "a");
    renamePath("swap", "b");
    client.createDirectory(toPath("empty"));
    putFile("_SUCCESS", "");

    assertUntilConverged(
        () -> assertThat(List.of(readFile("a/f"), readFile("b/f"))).containsExactly("b/f", "a/f"));
    assertThat(listStoreKeys()).containsExactly("_SUCCESS", "a/f", "b/f", "empty/");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsUnusualNamesExactly(boolean storeOnly) throws IOException {
    List<String> names =
        Stream.of(
                " a b ",
                "a+b",
                "a%20b",
                "%",
                "k=v",
                "<&\"'>",
                "]]>",
                "?#;:*",
                "\\",
                "...",
                "\t\r\n",
                "\u0001",
                "\u00e9",
                "e\u0301",
                "\uff21",
                "\uffff",
                "😀",
                ".listguard",
                "n".repeat(900))
            .sorted(Comparator.comparing(name -> name.getBytes(UTF_8), Arrays::compareUnsigned))
            .toList();
    createFiles(storeOnly, names.stream().map(name -> "s +%/" + name).toArray(String[]::new));
    assertThat(listChildren("s +%")).isEqualTo(names);

    renamePath("s +%", "d &=");

    assertUntilConverged(() -> assertThat(listChildren("d &=")).isEqualTo(names));
    for (String name : names) {
      assertThat(readFile("d &=/" + name)).isEqualTo("s +%/" + name);
    }
  }

  static List<String> getInvalidNames() {
    return List.of(".", "../x", "\0", "\ud800", "x_$folder$", "" + "n".repeat(1025));
  }

  @ParameterizedTest(name = "{index}")
  @MethodSource("getInvalidNames")
  void rejectsInvalidName(String name) throws IOException {
    assertNotApplied(
        ErrorCode.INVALID_ARGUMENT, () -> client.createDirectories(toPath("parent/" + name)));
    assertNotApplied(ErrorCode.INVALID_ARGUMENT, () -> putFile("parent/" + name, "content"));
    assertPathRejected(toPath(name));
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "relative", "/.listguard", "/.listguard/staging/x"})
  void rejectsRelativeOrReservedPath(String path) throws IOException {
    assertPathRejected(path);
    assertNotApplied(ErrorCode.INVALID_ARGUMENT, () -> client.list(path));
    assertThat(client.list("/")).extracting(ListingEntry::name).doesNotContain(".listguard");
  }

  private void assertPathRejected(String path) throws IOException {
    putFiles("f");
    assertNotApplied(
        ErrorCode.INVALID_ARGUMENT,
        () -> client.put(path, new byte[1], CreateOptions.OVERWRITE.withParents()));
    assertNotApplied(ErrorCode.INVALID_ARGUMENT, () -> client.createDirectories(path));
    assertNotApplied(ErrorCode.INVALID_ARGUMENT, () -> client.rename(toPath("f"), path));
    assertThat(listTree()).containsExactly("f");
  }

  @Test
  void readOfAnIndexedFileFollowsADirectOverwrite() throws IOException {
    putExistingObjects("f");
    importDirectory();
    inspector.putObject(toPath("f"), "new bytes".getBytes(UTF_8));

    await().untilAsserted(() -> assertThat(readFile("f")).isEqualTo("new bytes"));
    assertThat(client.lookup(toPath("f")).length()).isEqualTo("new bytes".length());
  }
}
