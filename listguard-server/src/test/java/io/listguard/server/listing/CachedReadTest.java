package io.listguard.server.listing;

import static io.listguard.server.testing.NamespaceFixture.decodeEntries;
import static org.assertj.core.api.Assertions.assertThat;

import io.listguard.protocol.NamespacePath;
import io.listguard.protocol.wire.ListRequest;
import io.listguard.server.index.proto.NamedSlot;
import io.listguard.server.namespace.Location;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Node 0 has no replica of partition 0, and the directory has a shard in every partition. */
class CachedReadTest {
  private static final int FILE_COUNT = 12;

  private final ListingFixture fixture = new ListingFixture(1, 4, 1 << 20, 1 << 20);
  private final ListingFixture.Services node = fixture.cluster.getNode(0).services();
  private int shardRequestCount;

  @BeforeEach
  void createFiles() {
    var leader = fixture.cluster.getNode(1);
    fixture
        .cluster
        .getGroups()
        .forEach(group -> group.elect(leader.process(), leader.transactions()));
    fixture.createDirectory("/d");
    fixture.createDirectory("/other");
    for (int i = 0; i < FILE_COUNT; i++) {
      fixture.createFile("/d/" + i, 1);
    }
    fixture.world.runFor(Duration.ofSeconds(2));
    fixture.cluster.setRequestFilter(
        request -> {
          shardRequestCount += request.getPartition().hasReadShard() ? 1 : 0;
          return request;
        });
  }

  private long takeTimestamp() {
    return fixture.world.await(node.index().takeTimestamp());
  }

  private CompletableFuture<Location> locatePath(String path, long timestamp) {
    return node.namespace().getPaths().locate(NamespacePath.parse(path), timestamp);
  }

  private boolean hasFile(String path, long timestamp) {
    return fixture.world.await(locatePath(path, timestamp)) instanceof Location.File;
  }

  private int countListedFiles() {
    var request = ListRequest.newBuilder().setPath("/d").build();
    return decodeEntries(fixture.world.await(node.listings().list(request))).size();
  }

  private void checkFiles() {
    assertThat(countListedFiles()).isEqualTo(FILE_COUNT);
    for (int i = 0; i < 2 * FILE_COUNT; i++) {
      assertThat(hasFile("/d/" + i, takeTimestamp())).isEqualTo(i < FILE_COUNT);
    }
  }

  @Test
  void repeatedReadsOfAnUnwrittenDirectorySendNoShardRequest() {
    checkFiles();
    fixture.createFile("/other/file", 1);
    shardRequestCount = 0;

    checkFiles();

    assertThat(shardRequestCount).isZero();
  }

  @Test
  void listingAfterAWriteAsksOnlyTheWrittenShard() {
    checkFiles();
    fixture.deletePath("/d/0");
    shardRequestCount = 0;

    assertThat(countListedFiles()).isEqualTo(FILE_COUNT - 1);
    assertThat(shardRequestCount).isEqualTo(1);
  }

  @Test
  void writesInvalidateCachedFilesAndAbsentNames() {
    checkFiles();

    fixture.renamePath("/d/0", "/d/" + FILE_COUNT);

    assertThat(hasFile("/d/0", takeTimestamp())).isFalse();
    assertThat(hasFile("/d/" + FILE_COUNT, takeTimestamp())).isTrue();
  }

  /** Reads enough absent names of /d to make the node load it. */
  private void loadDirectory() {
    for (int i = 0; i < FILE_COUNT; i++) {
      assertThat(hasFile("/d/absent-" + i, takeTimestamp())).isFalse();
    }
    fixture.world.runFor(Duration.ofSeconds(1));
  }

  @Test
  void loadedDirectoryAnswersForNamesThatWereNeverRead() {
    for (int i = FILE_COUNT; i < 8 * FILE_COUNT; i++) {
      fixture.createFile("/d/" + i, i);
    }
    fixture.deletePath("/d/0");
    fixture.world.runFor(Duration.ofSeconds(2));
    loadDirectory();
    long timestamp = takeTimestamp();
    long directoryId =
        ((Location.Directory) fixture.world.await(locatePath("/d", timestamp))).directory().getId();
    List<NamedSlot> expected =
        fixture
            .world
            .await(
                node.index().getDirectories().scanPage(directoryId, false, "", 10_000, timestamp))
            .slots();
    shardRequestCount = 0;

    assertThat(expected).hasSize(8 * FILE_COUNT - 1);
    for (NamedSlot named : expected) {
      var file =
          (Location.File) fixture.world.await(locatePath("/d/" + named.getName(), timestamp));
      assertThat(file.slot()).isEqualTo(named.getSlot());
    }
    assertThat(hasFile("/d/0", timestamp)).isFalse();
    assertThat(hasFile("/d/never-created", timestamp)).isFalse();
    assertThat(shardRequestCount).isZero();
  }

  @Test
  void writeInvalidatesALoadedDirectory() {
    loadDirectory();

    fixture.renamePath("/d/0", "/d/renamed");

    assertThat(hasFile("/d/0", takeTimestamp())).isFalse();
    assertThat(hasFile("/d/renamed", takeTimestamp())).isTrue();
  }

  @Test
  void loadedDirectoryIsNotUsedAtAnEarlierTimestamp() {
    long before = takeTimestamp();
    fixture.deletePath("/d/0");
    fixture.world.runFor(Duration.ofSeconds(2));
    loadDirectory();

    assertThat(hasFile("/d/0", before)).isTrue();
  }

  @Test
  void mergedDirectoryIsNotLoaded() {
    for (int i = 0; i < 4 * FILE_COUNT; i++) {
      assertThat(fixture.world.await(locatePath("/only-in-the-store-" + i, takeTimestamp())))
          .isInstanceOf(Location.Unindexed.class);
    }
  }

  @Test
  void renameOfAnAncestorInvalidatesACachedParentPath() {
    fixture.createDirectory("/other/child");
    fixture.createFile("/other/child/file", 1);
    assertThat(hasFile("/other/child/file", takeTimestamp())).isTrue();

    fixture.renamePath("/other", "/renamed");

    assertThat(hasFile("/other/child/file", takeTimestamp())).isFalse();
  }

  @Test
  void cachedParentPathIsNotUsedBeforeTheRenameThatCreatedIt() {
    fixture.createDirectory("/other/child");
    fixture.createFile("/other/child/file", 1);
    long before = takeTimestamp();
    fixture.renamePath("/other", "/renamed");

    assertThat(hasFile("/renamed/child/file", takeTimestamp())).isTrue();
    assertThat(hasFile("/renamed/child/file", before)).isFalse();
  }

  @Test
  void readAtAnEarlierTimestampIgnoresLaterCachedState() {
    long before = takeTimestamp();
    for (int i = 0; i < FILE_COUNT; i++) {
      fixture.deletePath("/d/" + i);
    }
    fixture.world.runFor(Duration.ofSeconds(2));

    for (int i = 0; i < FILE_COUNT; i++) {
      assertThat(hasFile("/d/" + i, takeTimestamp())).isFalse();
      assertThat(hasFile("/d/" + i, before)).isTrue();
    }
  }
}
