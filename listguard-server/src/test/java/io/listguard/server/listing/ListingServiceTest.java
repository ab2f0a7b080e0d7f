package io.listguard.server.listing;

import static io.listguard.server.listing.ListingFixture.decodeEntries;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.listguard.common.Futures;
import io.listguard.protocol.NamespacePath;
import io.listguard.protocol.RequestException;
import io.listguard.protocol.listing.ListingEntry;
import io.listguard.protocol.rpc.RpcMessage;
import io.listguard.protocol.wire.Entry;
import io.listguard.protocol.wire.ErrorCode;
import io.listguard.protocol.wire.FileEntry;
import io.listguard.protocol.wire.ListContinuation;
import io.listguard.protocol.wire.ListRequest;
import io.listguard.protocol.wire.ListResponse;
import io.listguard.server.index.common.MemoryBudget;
import io.listguard.server.index.coordinator.Transaction;
import io.listguard.server.index.format.DirectoryIds;
import io.listguard.server.index.format.SlotKey;
import io.listguard.server.index.format.Table;
import io.listguard.server.testing.SimulatedCluster;
import io.listguard.server.testing.SimulatedGroup;
import io.listguard.testing.KnownIssue;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ListingServiceTest {
  private static final int PAGE_BYTES = 64 << 10;

  private final ListingFixture fixture = new ListingFixture(1, 100, 1 << 20, PAGE_BYTES);
  private final ListRequest.Builder request = ListRequest.newBuilder().setPath("/d");
  private long directoryId;

  @BeforeEach
  void createDirectory() {
    fixture.createDirectory("/d");
    directoryId = fixture.lookUp(NamespacePath.parse("/d")).getDirectory().getDirectoryId();
    fixture.storeRequestCount = 0;
  }

  @Test
  void sendsOnlyChangedBlocksFromAnyNode() {
    writeFiles(0, 10_000, "staged");
    request.setCachedDigests(listOnNode(0).message().getBlockDigests());
    writeFiles(0, 10_000, "natural");
    for (int nodeId = 0; nodeId < 2; nodeId++) {
      RpcMessage<ListResponse> reply = listOnNode(nodeId);
      assertThat(reply.message().getNotModified()).isTrue();
      assertThat(reply.attachments()).isEmpty();
    }

    fixture.createFile("/d/" + formatName(5000), 77_777);

    for (int nodeId = 0; nodeId < 3; nodeId++) {
      RpcMessage<ListResponse> reply = listOnNode(nodeId);
      assertThat(reply.message().getBlockSourcesList()).hasSizeGreaterThan(10).containsOnlyOnce(-1);
      assertThat(reply.attachments()).hasSize(1);
      assertThat(decodeEntries(reply)).map(ListingEntry::length).contains(77_777L);
    }
    assertThat(fixture.storeRequestCount).isZero();
  }

  @Test
  void concurrentReadersShareOneLoad() {
    writeFiles(0, 5000, "staged");
    List<RpcMessage<ListResponse>> replies = listConcurrently(2000);
    assertThat(decodeEntries(replies.get(0))).hasSize(5000);
    assertThat(replies)
        .allSatisfy(
            reply -> assertThat(reply.attachments()).isSameAs(replies.get(0).attachments()));
  }

  @Test
  void concurrentReadersShareStoreListings() {
    fixture.bucket.put("old/file", 1L);
    request.setPath("/old");
    assertThat(listConcurrently(2000))
        .allSatisfy(reply -> assertThat(decodeEntries(reply)).hasSize(1));
    assertThat(fixture.storeRequestCount).isBetween(1, 2);
  }

  @Test
  void completesWhileDirectoryKeepsChanging() {
    writeFiles(0, 5000, "staged");
    var reply = fixture.sendList(request.build());
    int end = 5000;
    for (; !reply.isDone(); end += 100) {
      assertThat(end).isLessThan(8000);
      writeFiles(end, end + 100, "staged");
    }
    assertThat(decodeEntries(reply.join()).size()).isBetween(5000, end).matches(n -> n % 100 == 0);
  }

  @Test
  void neverListsLaterContentsUnderOldPath() {
    var groups = fixture.cluster.getGroups();
    electLeader(groups.subList(0, 1), 0);
    electLeader(groups.subList(1, groups.size()), 1);
    assertThat(decodeEntries(listOnNode(0))).isEmpty();
    // The cached listing needs a validation round only after a write.
    fixture.createFile("/d/early", 1);
    fixture.deletePath("/d/early");
    // The first request's validation round is lost, and the second request waits for the next one.
    fixture.cluster.getNode(1).process().pause(Duration.ofSeconds(1));
    var first = getService(0).list(request.build());
    fixture.world.runFor(Duration.ofMillis(10));
    var second = getService(0).list(request.build());
    fixture.cluster.restartNode(1);
    electLeader(groups.subList(1, groups.size()), 0);

    fixture.renamePath("/d", "/e");
    fixture.createFile("/e/late", 1);

    assertThat(second).isNotDone();
    assertThat(decodeEntries(fixture.world.await(first))).isEmpty();
    assertThatThrownBy(() -> fixture.world.await(second)).hasMessageContaining("No such file");
  }

  private void electLeader(List<SimulatedGroup> groups, int nodeId) {
    var node = fixture.cluster.getNode(nodeId);
    groups.forEach(group -> group.elect(node.process(), node.transactions()));
    fixture.world.runFor(Duration.ofMillis(300));
  }

  @Test
  void sortsDirectoriesAcrossScanBatches() {
    Entry directory = fixture.lookUp(NamespacePath.parse("/d"));
    commitWrites(
        transaction -> {
          for (int i = 0; i < 5000; i++) {
            String name = formatName(i / 50) + "-".repeat(i % 50);
            transaction.putEntry(new SlotKey(directoryId, name), directory);
          }
        });
    assertThat(decodeEntries(listOnNode(0))).map(ListingEntry::toKey).hasSize(5000).isSorted();
  }

  @Test
  void reloadsWhenChangesHaveExpired() {
    writeFiles(0, 3, "staged");
    assertThat(decodeEntries(listOnNode(0))).hasSize(3);
    fixture.deletePath("/d/" + formatName(1));
    fixture.world.runFor(SimulatedCluster.HISTORY_RETENTION.multipliedBy(2));
    assertThat(decodeEntries(listOnNode(0))).map(ListingEntry::length).containsExactly(0L, 2L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void boundedPagesKeepSnapshotPastRetention(boolean recursive) {
    writeFiles(0, 40_000, "staged");
    request.setRecursive(recursive).setIncludeEtags(true);
    List<String> names = new ArrayList<>();
    int pageCount = 0;
    do {
      RpcMessage<ListResponse> reply = fixture.awaitList(request);
      assertThat(reply.attachments().stream().mapToInt(ByteBuffer::remaining).sum())
          .isLessThan(2 * PAGE_BYTES);
      decodeEntries(reply).forEach(entry -> names.add(entry.name()));
      request.setContinuationToken(reply.message().getContinuationToken());
      fixture.deletePath("/d/" + formatName(39_999 - pageCount++));
      fixture.world.runFor(SimulatedCluster.HISTORY_RETENTION.multipliedBy(45).dividedBy(100));
    } while (!request.getContinuationToken().isEmpty());
    assertThat(pageCount).isGreaterThan(4);
    assertThat(names)
        .isEqualTo(IntStream.range(0, 40_000).mapToObj(ListingServiceTest::formatName).toList());
  }

  @Test
  void laterPagesOfAScanAreReadAheadAndMayBeRepeated() {
    writeFiles(0, 5000, "staged");
    electLeader(fixture.cluster.getGroups(), 1);
    request.setRecursive(true).setLimit(100);
    List<String> names = new ArrayList<>();
    int scanningPageCount = 0;
    for (int page = 0; page < 50; page++) {
      long scanCount = fixture.cluster.getShardScanCount();
      RpcMessage<ListResponse> reply = listOnNode(0);
      scanningPageCount += fixture.cluster.getShardScanCount() > scanCount ? 1 : 0;
      if (page == 48) {
        assertThat(decodeEntries(listOnNode(0))).isEqualTo(decodeEntries(reply));
      }
      decodeEntries(reply).forEach(entry -> names.add(entry.name()));
      request.setContinuationToken(reply.message().getContinuationToken());
      fixture.deletePath("/d/" + formatName(4999 - 100 * page));
    }

    assertThat(request.getContinuationToken()).isEmpty();
    assertThat(names)
        .isEqualTo(IntStream.range(0, 5000).mapToObj(ListingServiceTest::formatName).toList());
    assertThat(scanningPageCount).isBetween(1, 10);
  }

  @Test
  void hugeDirectoryIsLoadedInTheBackground() {
    int fileCount = ListingFixture.MAX_AWAITED_SLOT_COUNT + 1000;
    for (int start = 0; start < fileCount; start += 1000) {
      writeFiles(start, start + 1000, "staged");
    }
    electLeader(fixture.cluster.getGroups(), 1);
    request.setLimit(1000);
    assertThat(decodeEntries(listOnNode(0))).hasSize(1000);
    fixture.world.runFor(Duration.ofSeconds(1));
    fixture.deletePath("/d/" + formatName(0));
    long scanCount = fixture.cluster.getShardScanCount();

    assertThat(decodeEntries(listOnNode(0)).get(0).name()).isEqualTo(formatName(1));
    assertThat(fixture.cluster.getShardScanCount()).isPositive().isEqualTo(scanCount);
  }

  @Test
  void laterPagesNeedNoScanAfterAChangeHasReplacedTheSnapshot() {
    writeFiles(0, 1500, "staged");
    electLeader(fixture.cluster.getGroups(), 1);
    request.setLimit(1000);
    ByteString token = listOnNode(0).message().getContinuationToken();
    fixture.deletePath("/d/" + formatName(1499));
    listOnNode(0);
    long scanCount = fixture.cluster.getShardScanCount();

    request.setContinuationToken(token);
    assertThat(decodeEntries(listOnNode(0))).hasSize(500);
    assertThat(fixture.cluster.getShardScanCount()).isPositive().isEqualTo(scanCount);
  }

  /** Read one directory at a time, these trees exceed the duration of one page. */
  @ParameterizedTest
  @ValueSource(strings = {"2,2,2,2,2,2,2,2", "50,1,1,1,1,1,1,1,1,1,1,1"})
  void readsSmallDirectoriesConcurrentlyAndOnce(String fanOuts) {
    List<String> keys = new ArrayList<>();
    List<String> level = List.of("");
    for (String fanOut : fanOuts.split(",", -1)) {
      level =
          level.stream()
              .flatMap(
                  key -> IntStream.range(0, Integer.parseInt(fanOut)).mapToObj(i -> key + i + "/"))
              .toList();
      keys.addAll(level);
    }
    keys.forEach(key -> fixture.createDirectory("/d/" + key));
    electLeader(fixture.cluster.getGroups(), 1);
    request.setRecursive(true);
    long scanCount = fixture.cluster.getShardScanCount();

    assertThat(decodeEntries(listOnNode(0)))
        .map(ListingEntry::toKey)
        .isEqualTo(keys.stream().sorted().toList());
    assertThat(fixture.cluster.getShardScanCount() - scanCount).isEqualTo(keys.size() + 1);
  }

  @Test
  void mergedSnapshotOutlastsMoreChangesThanOneQueryReturns() {
    List.of("old/a", "old/b").forEach(key -> fixture.bucket.put(key, 1L));
    directoryId = fixture.resolveTarget("/old/a").getParent().getDirectoryId();
    fixture.awaitCall(node -> node.index().splitIfLarge(directoryId, Integer.MAX_VALUE));
    request.setPath("/old").setLimit(1);
    request.setContinuationToken(listOnNode(0).message().getContinuationToken()).clearLimit();
    for (int start = 0; start < 36_000; start += 12_000) {
      writeFiles(start, start + 12_000, "staged");
      fixture.world.runFor(Duration.ofSeconds(1));
    }

    assertThat(decodeEntries(listOnNode(1))).map(ListingEntry::name).containsExactly("b");
  }

  @Test
  @KnownIssue(id = "unlistable-keys", failure = "the listed objects")
  void listsKeysThatAreNotPaths() {
    List.of("old/x", "old/x/y", "old//z").forEach(key -> fixture.bucket.put(key, 1L));

    assertThat(decodeEntries(fixture.awaitList(request.setPath("/old").setRecursive(true))))
        .filteredOn(entry -> !entry.isDirectory())
        .as("the listed objects")
        .hasSize(3);
  }

  @Test
  void pagedListingRetainsOnlyItsOwnHistory() {
    fixture.createDirectory("/other");
    writeFiles(0, 20, "staged");
    request.setContinuationToken(
        fixture.awaitList(request.setLimit(1)).message().getContinuationToken());
    IntStream.range(0, 50).forEach(i -> fixture.createFile("/other/file", i));
    for (int page = 0; page < 10; page++) {
      fixture.world.runFor(Duration.ofSeconds(25));
      request.setContinuationToken(fixture.awaitList(request).message().getContinuationToken());
    }

    assertThat(fixture.cluster.countRows(Table.HISTORY))
        .as("the history of other directories")
        .isLessThan(50);
  }

  @Test
  void abandonedTokenExpires() {
    writeFiles(0, 3, "staged");
    request.setContinuationToken(
        fixture.awaitList(request.setLimit(1)).message().getContinuationToken());
    fixture.deletePath("/d/" + formatName(2));
    fixture.world.runFor(SimulatedCluster.HISTORY_RETENTION.multipliedBy(2));
    assertRefusal(request, ErrorCode.SNAPSHOT_EXPIRED, "horizon");
  }

  @Test
  void listsOneSnapshotOfAMergedDirectoryAboveTheKeyLimit() {
    List<String> names =
        IntStream.range(0, 2 * ListingFixture.MAX_MERGED_KEYS)
            .mapToObj(ListingServiceTest::formatName)
            .toList();
    names.forEach(name -> fixture.bucket.put("old/" + name, 1L));
    fixture.deletePath("/old/" + names.get(0));
    request.setPath("/old").setLimit(700);

    // Each page may reach another node, whose full read must return its share of the memory limit.
    List<String> listedNames = new ArrayList<>();
    int deletedIndex = names.size();
    do {
      var page = fixture.awaitList(request);
      decodeEntries(page).forEach(entry -> listedNames.add(entry.name()));
      request.setContinuationToken(page.message().getContinuationToken());
      fixture.deletePath("/old/" + names.get(--deletedIndex));
    } while (!request.getContinuationToken().isEmpty());

    assertThat(listedNames).isEqualTo(names.subList(1, names.size()));
  }

  @Test
  void fullReadsAboveTheKeyLimitReleaseTheirMemory() {
    int keyCount = ListingFixture.MAX_MERGED_KEYS + 1;
    IntStream.range(0, keyCount).forEach(i -> fixture.bucket.put("old/" + formatName(i), 1L));
    request.setPath("/old");

    // The node admits the keys of two such reads, and listOnNode does not retry OVERLOADED.
    for (int i = 0; i < 10; i++) {
      assertThat(decodeEntries(listOnNode(0))).isNotEmpty();
    }
    request.setNamePrefix("part-0001");
    assertThat(decodeEntries(listOnNode(0))).hasSize(10);
  }

  @Test
  void largeMergedDirectoryHidesDeletedFiles() {
    IntStream.range(0, 2500).forEach(i -> fixture.bucket.put("old/" + formatName(i), 1L));
    IntStream.range(0, 125).forEach(i -> fixture.deletePath("/old/" + formatName(i * 20)));
    assertThat(decodeEntries(fixture.awaitList(request.setPath("/old"))))
        .map(ListingEntry::name)
        .isEqualTo(
            IntStream.range(0, 2500)
                .filter(i -> i % 20 != 0)
                .mapToObj(ListingServiceTest::formatName)
                .toList());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void pagingByKeyReadsOnlyEachPagesPartOfTheStore(boolean recursive) {
    List<String> names = IntStream.range(0, 800).mapToObj(ListingServiceTest::formatName).toList();
    names.forEach(name -> fixture.bucket.put("old/" + name, 1L));
    request.setPath("/old").setRecursive(recursive).setLimit(40);

    assertThat(listByKey()).isEqualTo(names);
    // The directory is 200 pages of the store, and 20 of the listing.
    assertThat(fixture.storeRequestCount).isLessThan(4 * 200);
  }

  @Test
  void keysOutsideAWindowDecideItsEntries() {
    for (String name : List.of("a", "b", "c", "d", "e")) {
      for (int i = 0; i < 9; i++) {
        fixture.bucket.put("old/" + name + "-" + i, 1L);
        fixture.bucket.put("old/" + name + i, 1L);
      }
    }
    for (String key : List.of("a_$folder$", "b", "b_$folder$", "c", "c/file", "d", "e/file")) {
      fixture.bucket.put("old/" + key, 1L);
    }
    fixture.deletePath("/old/d");
    fixture.createDirectory("/old/d");
    fixture.deletePath("/old/e");
    fixture.createFile("/old/e", 1);
    for (int i = 0; i < 70; i++) {
      fixture.createFile("/old/b5-indexed-" + i, 1);
      fixture.bucket.put("old/c5-deleted-" + i, 1L);
      fixture.deletePath("/old/c5-deleted-" + i);
    }
    request.setPath("/old");
    List<String> expected = listByKey();
    assertThat(expected).hasSize(165).contains("a/", "b/", "c/", "d/", "e");

    for (int limit : new int[] {1, 2, 7, 40}) {
      request.setLimit(limit).clearStartAfter();
      assertThat(listByKey()).as("limit %d", limit).isEqualTo(expected);
    }
  }

  private List<String> listByKey() {
    List<String> keys = new ArrayList<>();
    RpcMessage<ListResponse> reply;
    do {
      reply = listOnNode(0);
      decodeEntries(reply).forEach(entry -> keys.add(entry.toKey()));
      request.setStartAfter(keys.get(keys.size() - 1));
    } while (!reply.message().getContinuationToken().isEmpty());
    return keys;
  }

  /** Together, the three large directories exceed a node's limit for store keys in memory. */
  @Test
  void largeMergedDirectoriesAreNotReadAhead() {
    for (String name : List.of("a", "b", "c", "large-0", "large-1", "large-2")) {
      IntStream.range(0, name.length() == 1 ? 1 : 2900)
          .forEach(i -> fixture.bucket.put("old/" + name + "/" + formatName(i), 1L));
    }
    request.setPath("/old").setRecursive(true);
    List<String> keys = new ArrayList<>();
    do {
      RpcMessage<ListResponse> reply = listOnNode(0);
      decodeEntries(reply).stream()
          .filter(entry -> !entry.isDirectory())
          .forEach(entry -> keys.add("old/" + entry.toKey()));
      request.setContinuationToken(reply.message().getContinuationToken());
    } while (!request.getContinuationToken().isEmpty());
    assertThat(keys).isEqualTo(List.copyOf(fixture.bucket.keySet()));
  }

  @Test
  void readersWithEqualTokensShareStoreListing() {
    IntStream.range(0, 20).forEach(i -> fixture.bucket.put("old/" + formatName(i), 1L));
    request.setPath("/old").setLimit(10);
    request.setContinuationToken(listOnNode(0).message().getContinuationToken());
    fixture.storeRequestCount = 0;
    for (int i = 0; i < 2; i++) {
      assertThat(decodeEntries(listOnNode(0))).hasSize(10);
    }
    assertThat(fixture.storeRequestCount).isZero();
  }

  @Test
  void importedDirectoryIgnoresStore() {
    commitWrites(transaction -> transaction.markImported(DirectoryIds.ROOT));
    fixture.bucket.put("direct", 1L);
    assertThat(decodeEntries(fixture.awaitList(request.setPath("/"))))
        .map(ListingEntry::toKey)
        .containsExactly("d/");
    assertThat(fixture.storeRequestCount).isZero();
  }

  @Test
  void refusesInvalidRequests() throws Exception {
    writeFiles(0, 3, "staged");
    ByteString token = fixture.awaitList(request.setLimit(1)).message().getContinuationToken();
    ListContinuation content = ListContinuation.parseFrom(token);
    ByteString future = content.toBuilder().setTimestamp(Long.MAX_VALUE).build().toByteString();
    ByteString foreign = content.toBuilder().setIncarnation(2).build().toByteString();
    ErrorCode invalid = ErrorCode.INVALID_ARGUMENT;

    assertRefusal(request.clone().setPath("/.listguard"), invalid, "reserved");
    assertRefusal(request.clone().setLimit(-1), invalid, "limit");
    assertRefusal(request.clone().setNamePrefix("a/b"), invalid, "name_prefix");
    assertRefusal(request.clone().setStartAfter("a".repeat(70_000)), invalid, "start_after");
    assertRefusal(request.clone().setCachedDigests(token.substring(0, 3)), invalid, "digests");
    assertRefusal(request.clone().setContinuationToken(token.substring(0, 3)), invalid, "token");
    assertRefusal(request.clone().setContinuationToken(token).setPath("/"), invalid, "token");
    assertRefusal(request.clone().setContinuationToken(future), invalid, "token");
    assertRefusal(request.setContinuationToken(foreign), ErrorCode.SNAPSHOT_EXPIRED, "incarnation");
  }

  private void assertRefusal(ListRequest.Builder refused, ErrorCode code, String text) {
    assertThatThrownBy(() -> fixture.awaitList(refused))
        .cause()
        .hasMessageContaining(text)
        .isInstanceOfSatisfying(
            RequestException.class, failure -> assertThat(failure.getCode()).isEqualTo(code));
  }

  private RpcMessage<ListResponse> listOnNode(int nodeId) {
    return fixture.world.await(getService(nodeId).list(request.build()));
  }

  private List<RpcMessage<ListResponse>> listConcurrently(int readerCount) {
    return fixture.world.await(
        Futures.mapAll(Collections.nCopies(readerCount, request.build()), getService(0)::list));
  }

  private ListingService getService(int nodeId) {
    return fixture.cluster.getNode(nodeId).services().listings();
  }

  private static String formatName(int number) {
    return "part-%05d".formatted(number);
  }

  private void writeFiles(int start, int end, String objectKey) {
    commitWrites(
        transaction -> {
          for (int i = start; i < end; i++) {
            String etag = Long.toHexString(i * 0x9e3779b97f4a7c15L);
            var file = FileEntry.newBuilder().setLength(i).setEtag(etag).setObjectKey(objectKey);
            transaction.putEntry(
                new SlotKey(directoryId, formatName(i)), Entry.newBuilder().setFile(file).build());
          }
        });
  }

  private void commitWrites(Consumer<Transaction> writes) {
    fixture.awaitCall(node -> ListingFixture.commitWrites(node, writes));
  }

  @Test
  void largeMergedListingIsRefusedWhileBatchesHoldTheMemory() {
    for (int i = 0; i < 1500; i++) {
      fixture.bucket.put("old/" + formatName(i), 1L);
    }
    request.setPath("/old");
    List<MemoryBudget.Account> accounts = new ArrayList<>();
    accounts.add(
        fixture.world.await(
            fixture.budget.awaitAdmission(1 << 29, /* jobId= */ 0, Duration.ofMinutes(1))));
    for (MemoryBudget.Account small; (small = fixture.budget.admitIfSmall(100_000)) != null; ) {
      accounts.add(small);
    }

    assertThatThrownBy(() -> listOnNode(0)).hasMessageContaining("memory budget");
    accounts.forEach(MemoryBudget.Account::close);
    assertThat(decodeEntries(listOnNode(0))).hasSize(1500);
    assertThat(fixture.budget.getUsedBytes()).isZero();
  }
}
