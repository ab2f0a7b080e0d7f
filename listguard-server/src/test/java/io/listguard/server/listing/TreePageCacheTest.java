package io.listguard.server.listing;

import static io.listguard.server.testing.NamespaceFixture.decodeEntries;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.listguard.protocol.NamespacePath;
import io.listguard.protocol.listing.ListingEntry;
import io.listguard.protocol.rpc.RpcMessage;
import io.listguard.protocol.wire.Entry;
import io.listguard.protocol.wire.FileEntry;
import io.listguard.protocol.wire.ListRequest;
import io.listguard.protocol.wire.ListResponse;
import io.listguard.server.index.format.SlotKey;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The tree has three pages, and the second ends with the last file of {@code /t/a}. */
class TreePageCacheTest {
  private static final int PAGE_SIZE = 1000;

  private final ListingFixture fixture = new ListingFixture(1, 10_000, 8 << 20, 1 << 20);
  private final ListRequest.Builder request =
      ListRequest.newBuilder().setPath("/t").setRecursive(true).setLimit(PAGE_SIZE);

  @BeforeEach
  void createTree() {
    var leader = fixture.cluster.getNode(1);
    fixture
        .cluster
        .getGroups()
        .forEach(group -> group.elect(leader.process(), leader.transactions()));
    List.of("/t", "/t/a", "/t/b", "/t/b/c").forEach(fixture::createDirectory);
    writeFiles("staged");
    fixture.createFile("/t/b/c/file", 1);
  }

  private void writeFiles(String objectKey) {
    long directoryId = fixture.lookUp(NamespacePath.parse("/t/a")).getDirectory().getDirectoryId();
    Entry entry =
        Entry.newBuilder().setFile(FileEntry.newBuilder().setObjectKey(objectKey)).build();
    fixture.awaitCall(
        node ->
            ListingFixture.commitWrites(
                node,
                transaction -> {
                  for (int i = 1; i < 2 * PAGE_SIZE; i++) {
                    var slot = new SlotKey(directoryId, "file-" + (1000 + i));
                    if (objectKey.equals("staged")) {
                      transaction.putEntry(slot, entry);
                    } else {
                      transaction.relocateEntry(slot, entry);
                    }
                  }
                }));
  }

  private RpcMessage<ListResponse> readPage(ByteString token) {
    ListingService listings = fixture.cluster.getNode(0).services().listings();
    return fixture.world.await(listings.list(request.setContinuationToken(token).build()));
  }

  private List<String> listKeysFrom(ByteString token) {
    List<String> keys = new ArrayList<>();
    do {
      RpcMessage<ListResponse> page = readPage(token);
      decodeEntries(page).stream().map(ListingEntry::name).forEach(keys::add);
      token = page.message().getContinuationToken();
    } while (!token.isEmpty());
    return keys;
  }

  private List<String> listKeys() {
    return listKeysFrom(ByteString.EMPTY);
  }

  @Test
  void unchangedTreeIsNotScannedAgain() {
    List<String> keys = listKeys();
    assertThat(keys).hasSize(2 * PAGE_SIZE + 3);
    long scanCount = fixture.cluster.getShardScanCount();
    fixture.createDirectory("/other");
    writeFiles("natural");

    assertThat(listKeys()).isEqualTo(keys);
    assertThat(fixture.cluster.getShardScanCount()).isPositive().isEqualTo(scanCount);
  }

  @Test
  void deleteInADeepDirectoryOfALaterPageIsSeen() {
    assertThat(listKeys()).contains("b/c/file");
    fixture.deletePath("/t/b/c/file");
    assertThat(listKeys()).hasSize(2 * PAGE_SIZE + 2).doesNotContain("b/c/file");
  }

  @Test
  void fileBetweenTwoPagesIsSeen() {
    listKeys();
    fixture.createFile("/t/a/last", 1);
    assertThat(listKeys()).contains("a/last");
  }

  @Test
  void earlierSnapshotIgnoresALaterPage() {
    ByteString token = readPage(ByteString.EMPTY).message().getContinuationToken();
    fixture.deletePath("/t/b/c/file");
    assertThat(listKeys()).doesNotContain("b/c/file");
    assertThat(listKeysFrom(token)).contains("b/c/file");
  }

  @Test
  void anotherDirectoryAtThePathHasItsOwnPages() {
    listKeys();
    fixture.renamePath("/t", "/moved");
    fixture.createDirectory("/t");
    assertThat(listKeys()).isEmpty();
  }

  @Test
  void pageWithAMergedDirectoryIsReadAgain() {
    fixture.bucket.put("old/first", 1L);
    fixture.renamePath("/old", "/t/b/old");
    assertThat(listKeys()).contains("b/old/first");
    fixture.bucket.remove("old/first");
    assertThat(listKeys()).doesNotContain("b/old/first");
  }
}
