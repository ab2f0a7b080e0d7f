package io.listguard.server.reconciler;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.listguard.objectstore.ObjectMetadata;
import io.listguard.protocol.NamespacePath;
import io.listguard.protocol.RequestException;
import io.listguard.protocol.wire.DirectoryHandle;
import io.listguard.protocol.wire.ErrorCode;
import io.listguard.protocol.wire.Explanation;
import io.listguard.protocol.wire.FileEntry;
import io.listguard.protocol.wire.MutationBatch;
import io.listguard.protocol.wire.MutationRequest;
import io.listguard.protocol.wire.NodeStatus;
import io.listguard.protocol.wire.OverlayRequest;
import io.listguard.protocol.wire.UploadLease;
import io.listguard.protocol.wire.UploadLeaseRequest;
import io.listguard.s3api.S3Operation;
import io.listguard.server.bucket.queue.Problems;
import io.listguard.server.index.coordinator.DirectoryRead;
import io.listguard.server.index.coordinator.Index;
import io.listguard.server.index.format.Table;
import io.listguard.server.ownership.BucketOwnership;
import io.listguard.server.testing.SimulatedCluster;
import io.listguard.server.testing.TestBucket;
import io.listguard.simulator.SimulatorSettings;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ReconcilerTest {
  private static final Duration LAG = ReconcilerFixture.LAG;

  private final ReconcilerFixture fixture =
      new ReconcilerFixture(1, 200, Map.of("reconciler.max-single-copy-size", "5MiB"), store -> {});
  private final TestBucket bucket = fixture.bucket;

  /** Writes objects directly, each with its key as its content, and waits until they show. */
  private void addObjects(String... keys) {
    for (String key : keys) {
      bucket.putObject(key, key.endsWith("/") ? "" : key);
    }
    fixture.world.runFor(LAG.multipliedBy(2));
  }

  private void importPath(String path) {
    fixture.sendOverlay(OverlayRequest.newBuilder().setStartImport(path));
    assertThat(fixture.awaitIdle(path)).isEmpty();
  }

  private Explanation.IndexState getIndexState(String path) {
    return fixture.explainPath(path).getIndexState();
  }

  private static void assertRefused(ErrorCode expectedCode, Runnable call) {
    assertThatThrownBy(call::run)
        .rootCause()
        .isInstanceOfSatisfying(
            RequestException.class,
            refusal -> assertThat(refusal.getCode()).isEqualTo(expectedCode));
  }

  @Test
  void swappedDirectoriesConvergeAndKeepTheirMetadata() {
    var metadata = new ObjectMetadata("text/csv", Map.of("origin", "legacy"));
    bucket.putObject("a/f", "first", metadata);
    addObjects("b/f");
    fixture.renamePath("/a", "/c");
    fixture.renamePath("/b", "/a");
    fixture.renamePath("/c", "/b");
    fixture.assertConvergesTo(Map.of("a/f", "b/f", "b/f", "first"));
    ObjectMetadata copied = bucket.awaitRequest(store -> store.headObject("b/f")).metadata();
    assertThat(copied.contentType()).isEqualTo("text/csv");
    assertThat(copied.userMetadata()).containsEntry("origin", "legacy");
  }

  @Test
  void fileRenamedOutOfADeletedDirectorySurvives() {
    addObjects("old/kept", "old/sub/dropped");
    fixture.renamePath("/old/kept", "/_temporary");
    fixture.deletePath("/old");
    fixture.assertConvergesTo(Map.of("_temporary", "old/kept"));
  }

  @Test
  void newFilesDoNotShowInARenamedMergedDirectory() {
    var eager =
        new ReconcilerFixture(
            1,
            200,
            Map.of("reconciler.copy-delay-percent", "0"),
            store -> store.putObject("a/old", "old"));
    eager.world.runFor(LAG.multipliedBy(2));
    eager.renamePath("/a", "/b");
    eager.createDirectory("/a");
    for (String path : createKeys("/a/new-", 10)) {
      eager.putFile(path, "");
    }
    for (int i = 0; i < 20; i++) {
      eager.world.runFor(LAG.dividedBy(8));
      assertThat(eager.listKeys())
          .filteredOn(key -> key.startsWith("b/"))
          .containsExactly("b/", "b/old");
    }
  }

  @Test
  void renamedDirectoryIsCopiedAtTheConfiguredRate() {
    int fileCount = 4500;
    var paced =
        new ReconcilerFixture(
            1,
            200,
            Map.of("reconciler.max-directory-rate", "100"),
            store ->
                List.of(createKeys("a/", fileCount)).forEach(key -> store.putObject(key, "x")));
    LongSupplier copyCount = () -> paced.bucket.getControl().listTruth("b/").size();
    paced.world.runFor(LAG.multipliedBy(2));
    paced.renamePath("/a", "/b");
    assertThat(paced.bucket.getRequestCount(S3Operation.COPY)).isLessThan(fileCount);

    paced.world.runFor(Duration.ofSeconds(35));
    assertThat(copyCount.getAsLong()).isStrictlyBetween(0L, (long) fileCount);
    paced.world.runFor(Duration.ofSeconds(30));
    assertThat(copyCount.getAsLong()).isEqualTo(fileCount);
    // A file can also have a fallback copy.
    assertThat(paced.bucket.getRequestCount(S3Operation.COPY)).isLessThanOrEqualTo(2L * fileCount);
  }

  @Test
  void markersFollowTheirDirectories() {
    addObjects("moved/", "legacy_$folder$", "kept/", "kept/f", "emptied/f");
    fixture.renamePath("/moved", "/destination");
    fixture.deletePath("/legacy");
    fixture.deletePath("/emptied/f");
    importPath("/kept");
    fixture.assertConvergesTo(
        Map.of("destination/", "", "emptied/", "", "kept/", "", "kept/f", "kept/f"));
    fixture.putFile("/emptied/g", "g");
    fixture.deletePath("/kept");
    fixture.assertConvergesTo(Map.of("destination/", "", "emptied/g", "g"));
  }

  @Test
  void successFileIsCopiedLast() {
    fixture.createDirectory("/out");
    fixture.createDirectory("/out/day=1");
    addObjects("out/day=1/part");
    fixture.putFile("/out/day=1/part", "rows");
    fixture.putFile("/out/_SUCCESS", "");
    fixture.world.runFor(LAG.multipliedBy(20));
    assertThat(bucket.getContents())
        .doesNotContainKey("out/_SUCCESS")
        .containsEntry("out/day=1/part", "out/day=1/part");
    assertThat(fixture.getBacklog("/out").getProblemsList())
        .containsExactly(Problems.describeForeignObject("out/day=1/part"));
    bucket.deleteObject("out/day=1/part");
    fixture.assertConvergesTo(Map.of("out/_SUCCESS", "", "out/day=1/part", "rows"));
  }

  @Test
  void committedFileIsCopiedOnce() {
    fixture.createDirectory("/_temporary-job");
    fixture.putFile("/_temporary-job/part", "rows");
    fixture.world.runFor(LAG.multipliedBy(5));
    fixture.renamePath("/_temporary-job", "/out");
    fixture.assertConvergesTo(Map.of("out/part", "rows"));
    assertThat(bucket.getRequestCount(S3Operation.COPY)).isEqualTo(1);
  }

  @Test
  void finishedJobsLeaveNoDelayedWork() {
    for (String path :
        List.of(
            "/_temporary",
            "/_temporary/committed",
            "/_temporary/aborted",
            "/_temporary/aborted/attempt")) {
      fixture.createDirectory(path);
    }
    fixture.putFile("/_temporary/committed/part", "rows");
    fixture.putFile("/_temporary/aborted/attempt/part", "rows");
    fixture.renamePath("/_temporary/aborted/attempt", "/_temporary/aborted/task");
    fixture.renamePath("/_temporary/committed", "/out");
    fixture.deletePath("/_temporary/aborted");
    fixture.world.runFor(LAG.multipliedBy(7));
    assertThat(fixture.getBacklog("/").getConverged()).isTrue();
    fixture.assertConvergesTo(Map.of("_temporary/", "", "out/part", "rows"));
  }

  @Test
  void claimsOfOneRowEndIndependently() {
    fixture.createDirectory("/job");
    List.of("deleted", "kept", "overwritten", "renamed")
        .forEach(name -> fixture.putFile("/job/" + name, name));
    fixture.renamePath("/job", "/out");
    fixture.world.runFor(LAG.multipliedBy(2));
    assertThat(fixture.cluster.countRows(Table.CLAIM)).isEqualTo(1);
    assertThat(fixture.getBacklog("/out").getClaimCount()).isEqualTo(4);
    assertThat(fixture.getBacklog("/out/kept").getClaimCount()).isEqualTo(1);
    assertThat(fixture.explainPath("/out/kept").getNotesList())
        .singleElement()
        .asString()
        .startsWith("Attempt 1 to write 'out/kept'");

    fixture.deletePath("/out/deleted");
    fixture.putFile("/out/overwritten", "new");
    fixture.renamePath("/out/renamed", "/moved");
    fixture.assertConvergesTo(
        Map.of("out/kept", "kept", "out/overwritten", "new", "moved", "renamed"));
    assertThat(bucket.getRequestCount(S3Operation.COPY)).isEqualTo(6);
  }

  @Test
  void switchIsRecordedOnlyInADirectoryFromTheStore() {
    addObjects("merged/old");
    fixture.createDirectory("/authoritative");
    fixture.putFile("/authoritative/f", "rows");
    fixture.putFile("/merged/f", "rows");
    long since = fixture.awaitCall(node -> node.namespace().getIndex().takeTimestamp());
    fixture.world.runFor(LAG.multipliedBy(5));

    for (String name : List.of("authoritative", "merged")) {
      assertThat(fixture.explainPath("/" + name + "/f").getObjectKey()).isEqualTo(name + "/f");
      long id = fixture.lookUp(NamespacePath.parse("/" + name)).getDirectory().getDirectoryId();
      DirectoryRead read =
          fixture.awaitCall(
              node -> {
                Index index = node.namespace().getIndex();
                return index
                    .takeTimestamp()
                    .thenCompose(now -> index.getDirectories().getChanges(id, since, now));
              });
      assertThat(read.changes()).hasSize(name.equals("merged") ? 1 : 0);
    }
  }

  @Test
  void largeFileIsCopiedInParts() {
    String content = "0123456789a".repeat(1 << 20);
    fixture.putFile("/large", content);
    String publicEtag = fixture.lookUp(NamespacePath.parse("/large")).getFile().getEtag();
    fixture.assertConvergesTo(Map.of("large", content));
    assertThat(bucket.getRequestCount(S3Operation.COPY_PART)).isEqualTo(3);
    assertThat(fixture.lookUp(NamespacePath.parse("/large")).getFile().getEtag())
        .isEqualTo(publicEtag);
    fixture.deletePath("/large");
    fixture.assertConvergesTo(Map.of());
  }

  @Test
  void concurrentDirectWriteIsHiddenAndLaterOneIsShown() {
    addObjects("file", "directory/old");
    fixture.deletePath("/file");
    bucket.putObject("file", "foreign");
    fixture.deletePath("/directory");
    fixture.world.runFor(LAG);
    bucket.putObject("directory/new", "foreign");
    fixture.world.runFor(LAG.multipliedBy(20));
    assertThat(fixture.getBacklog("/").getProblemsList())
        .containsExactly(Problems.describeForeignObject("file"));
    assertThat(fixture.listKeys()).containsExactly("directory/", "directory/new");
    assertThat(bucket.getContents())
        .containsKeys("file", "directory/new")
        .doesNotContainKey("directory/old");
  }

  @Test
  void fileWithATooLongKeyStaysReadable() {
    String name = "n".repeat(600);
    addObjects("short/" + name);
    fixture.renamePath("/short", "/" + name);
    assertThat(fixture.awaitIdle("/")).containsExactly(Problems.describeLongKey(name + "/" + name));
    assertThat(fixture.readFile("/" + name + "/" + name)).isEqualTo("short/" + name);
    fixture.renamePath("/" + name, "/fixed");
    fixture.assertConvergesTo(Map.of("fixed/" + name, "short/" + name));
  }

  @Test
  void abandonedUploadsAreCollectedOnlyAfterRevocation() {
    UploadLease lease = fixture.requestLease(0);
    FileEntry.Builder abandoned = fixture.stageObject(lease, "abandoned");
    FileEntry.Builder slow = fixture.stageObject(lease, "slow");
    bucket.awaitRequest(
        store -> store.createUpload(abandoned.getObjectKey(), ObjectMetadata.EMPTY, null));
    for (int i = 0; i < 10; i++) {
      fixture.world.runFor(Duration.ofMillis(lease.getDurationMillis() / 2));
      assertThat(fixture.requestLease(lease.getLeaseId())).isEqualTo(lease);
    }
    fixture.commitFile("/_temporary", slow);
    fixture.assertConvergesTo(Map.of("_temporary", "slow"));
    assertThat(bucket.awaitRequest(store -> store.listUploads("", null)).uploads()).isEmpty();
    assertRefused(ErrorCode.LEASE_EXPIRED, () -> fixture.commitFile("/late", abandoned));
    assertRefused(ErrorCode.LEASE_EXPIRED, () -> fixture.requestLease(lease.getLeaseId()));
  }

  @Test
  void leaseThatExpiresWhileTheIndexRefusesClientsCanBeRenewedAfterwards() {
    fixture.world.runFor(LAG.multipliedBy(4));
    UploadLease lease = fixture.requestLease(0);
    FileEntry.Builder staged = fixture.stageObject(lease, "stream");
    Duration duration = Duration.ofMillis(lease.getDurationMillis());
    fixture.disconnectedIncarnation = ReconcilerFixture.INCARNATION;
    // The nodes serve for reconciler.ownership-grace, and then refuse every call.
    for (int i = 0; i < 23; i++) {
      fixture.world.runFor(Duration.ofSeconds(5));
      fixture.requestLease(lease.getLeaseId());
    }
    fixture.world.runFor(duration.multipliedBy(4));
    fixture.disconnectedIncarnation = 0;
    for (int nodeId : SimulatedCluster.NODE_IDS) {
      var reconciler = fixture.getCluster().getNode(nodeId).services().reconciler();
      fixture.world.await(reconciler.checkBucketOwnership());
    }
    fixture.world.runFor(duration.dividedBy(4));

    assertThat(fixture.requestLease(lease.getLeaseId())).isEqualTo(lease);
    fixture.commitFile("/file", staged);
    fixture.assertConvergesTo(Map.of("file", "stream"));
  }

  @Test
  void clientCannotCommitAnotherObject() {
    FileEntry.Builder staged = fixture.stageObject(fixture.requestLease(0), "once");
    fixture.commitFile("/f", staged);
    assertRefused(ErrorCode.PERMISSION_DENIED, () -> fixture.commitFile("/f", staged));
    assertRefused(
        ErrorCode.PERMISSION_DENIED,
        () -> fixture.commitFile("/g", FileEntry.newBuilder().setLength(1).setObjectKey("f")));
    var request =
        OverlayRequest.newBuilder().setUploadLease(UploadLeaseRequest.getDefaultInstance()).build();
    UploadLease foreignLease =
        fixture
            .awaitCall(node -> node.reconciler().handleRequest(request, "other"))
            .getUploadLease();
    assertRefused(
        ErrorCode.PERMISSION_DENIED,
        () -> fixture.commitFile("/g", fixture.stageObject(foreignLease, "secret")));
    fixture.assertConvergesTo(Map.of("f", "once"));
  }

  @Test
  void stagingKeyIsNotCommittedToASecondPathInAnyPartition() {
    UploadLease lease = fixture.requestLease(0);
    FileEntry.Builder unbound = fixture.stageObject(lease, "unbound");
    FileEntry.Builder bound = fixture.stageObject(lease, "bound", NamespacePath.parse("/bound"));
    fixture.commitFile("/unbound", unbound);
    fixture.commitFile("/bound", bound);
    // The last attempts follow the deletion of the staging objects and of their ownership rows.
    for (int i = 0; i < 12; i++) {
      fixture.createDirectory("/d");
      assertRefused(ErrorCode.PERMISSION_DENIED, () -> fixture.commitFile("/d/f", unbound));
      assertRefused(ErrorCode.PERMISSION_DENIED, () -> fixture.commitFile("/d/f", bound));
      fixture.deletePath("/d");
      assertThat(fixture.requestLease(lease.getLeaseId())).isEqualTo(lease);
      fixture.world.runFor(LAG);
    }
    fixture.assertConvergesTo(Map.of("bound", "bound", "unbound", "unbound"));
  }

  @Test
  void secondClusterChangesNothing() {
    String otherOwner = BucketOwnership.PREFIX + "2";
    var second = new ReconcilerFixture(1, 200, Map.of(), store -> store.putObject(otherOwner, ""));
    second.world.runFor(LAG.multipliedBy(5));
    assertRefused(ErrorCode.PRECONDITION_FAILED, () -> second.requestLease(0));
    assertThat(second.bucket.getContents()).containsOnlyKeys(otherOwner);
    second.bucket.deleteObject(otherOwner);
    second.world.runFor(LAG.multipliedBy(7));
    second.putFile("/f", "f");
    second.assertConvergesTo(Map.of("f", "f"));
  }

  @Test
  void lagViolationRaisesAnAlarm() {
    String[] keys = createKeys("d/", 20);
    addObjects(keys);
    bucket.setBoundViolated(true);
    fixture.deletePath("/d");
    fixture.world.runFor(LAG.multipliedBy(10));
    assertThat(fixture.getLagViolationCount()).isPositive();
    var status = NodeStatus.newBuilder();
    for (int nodeId = 0; nodeId < SimulatedCluster.CLUSTER_SIZE; nodeId++) {
      fixture.cluster.getNode(nodeId).services().reconciler().fillStatus(status);
    }
    assertThat(status.getWarningsList()).anyMatch(warning -> warning.startsWith("Lag violation"));
  }

  @Test
  void deletedFilesStayHiddenAfterALagViolation() {
    String[] keys = createKeys("d/", 60);
    addObjects(keys);
    bucket
        .getControl()
        .configure(
            Map.of(
                SimulatorSettings.LAG_MODE.key(),
                "worst-case",
                SimulatorSettings.DELETE_LAG.key(),
                "16s"));
    fixture.deletePath("/" + keys[0]);
    fixture.world.runFor(LAG);
    Arrays.stream(keys).skip(1).forEach(key -> fixture.deletePath("/" + key));
    for (int i = 0; i < 200 && fixture.getLagViolationCount() == 0; i++) {
      fixture.world.runFor(Duration.ofMillis(100));
    }
    // The later deletes are still past the bound, and now show in some answers.
    bucket
        .getControl()
        .configure(
            Map.of(
                SimulatorSettings.LAG_MODE.key(),
                "random",
                SimulatorSettings.DELETE_LAG.key(),
                "4s"));
    for (int i = 0; i < 80; i++) {
      fixture.world.runFor(Duration.ofMillis(250));
      assertThat(fixture.listKeys()).containsExactly("d/");
    }
  }

  @Test
  void massDeleteTakesUnderOneRequestPerHundredTombstones() {
    String[] keys = createKeys("d/part-", 3000);
    addObjects(keys);
    importPath("/d");
    long initialCount = countVerifyingRequests();
    DirectoryHandle parent =
        fixture.awaitCall(node -> node.namespace().resolve(NamespacePath.parse("/d")));
    var batch = MutationBatch.newBuilder();
    for (String key : keys) {
      batch.addDeletesBuilder().getTargetBuilder().setPath("/" + key).setParent(parent);
    }
    fixture.applyMutation(MutationRequest.newBuilder().setBatch(batch));
    fixture.assertConvergesTo(Map.of("d/", ""));
    assertThat(countVerifyingRequests() - initialCount).isLessThanOrEqualTo(keys.length / 100);
  }

  private long countVerifyingRequests() {
    return bucket.getRequestCount(S3Operation.LIST) + bucket.getRequestCount(S3Operation.HEAD);
  }

  private static String[] createKeys(String prefix, int count) {
    return IntStream.range(0, count).mapToObj(i -> prefix + i).toArray(String[]::new);
  }

  @Test
  void importPrefersADirectoryToAFileOnAnEarlierPage() {
    addObjects(createKeys("d/x-", 1100));
    addObjects("d/x", "d/x/child");
    importPath("/d");
    assertThat(getIndexState("/d/x")).isEqualTo(Explanation.IndexState.AUTHORITATIVE_DIRECTORY);
    fixture.deletePath("/d/x");
    assertThat(fixture.awaitIdle("/d")).containsExactly(Problems.describeForeignObject("d/x"));
    assertThat(bucket.getContents()).containsKey("d/x").doesNotContainKey("d/x/child");
  }

  @Test
  void repeatedImportPicksUpDirectChanges() {
    addObjects("d/removed", "d/replaced", "d/renamed");
    importPath("/d");
    bucket.deleteObject("d/removed");
    String etag = bucket.putObject("d/replaced", "new content");
    addObjects("d/added", "d/sub/added");
    assertThat(fixture.listKeys()).containsExactly("d/", "d/removed", "d/renamed", "d/replaced");
    fixture.renamePath("/d/renamed", "/_temporary");
    importPath("/d");
    assertThat(fixture.listKeys())
        .containsExactly("_temporary", "d/", "d/added", "d/replaced", "d/sub/", "d/sub/added");
    assertThat(fixture.lookUp(NamespacePath.parse("/d/replaced")).getFile().getEtag())
        .isEqualTo(etag);
    fixture.deletePath("/d");
    fixture.assertConvergesTo(Map.of("_temporary", "d/renamed"));
  }

  @Test
  void importKeepsAcknowledgedFilesWhenLagExceedsItsBound() {
    String[] keys = createKeys("d/", 60);
    addObjects(Arrays.copyOf(keys, 50));
    importPath("/d");
    bucket.setBoundViolated(true);
    for (var lag :
        List.of(
            SimulatorSettings.LIST_LAG,
            SimulatorSettings.DELETE_LAG,
            SimulatorSettings.OVERWRITE_LAG)) {
      bucket.getControl().configure(Map.of(lag.key(), "40s"));
    }
    for (String key : keys) {
      fixture.putFile("/" + key, "acknowledged");
    }
    String expectedEtag = fixture.lookUp(NamespacePath.parse("/" + keys[0])).getFile().getEtag();
    for (int i = 0; i < 25; i++) {
      fixture.sendOverlay(OverlayRequest.newBuilder().setStartImport("/d"));
      fixture.world.runFor(LAG.multipliedBy(2));
      for (String key : keys) {
        assertThat(fixture.lookUp(NamespacePath.parse("/" + key)).getFile().getEtag())
            .isEqualTo(expectedEtag);
      }
    }
  }

  @Test
  void importReportsAMissingCopyAndFsckRemovesItsEntry() {
    fixture.putFile("/f", "f");
    fixture.assertConvergesTo(Map.of("f", "f"));
    bucket.deleteObject("f");
    fixture.sendOverlay(OverlayRequest.newBuilder().setStartImport("/"));
    assertThat(fixture.awaitIdle("/")).singleElement().asString().contains("'/f'", "fsck --repair");
    assertThat(fixture.listKeys()).containsExactly("f");
    assertThat(fixture.runFsck(/* repair= */ true).findings()).hasSize(1).containsValue(true);
    fixture.assertConvergesTo(Map.of());
  }

  @Test
  void importRestoresAnEntryWhoseObjectShowsAgain() {
    addObjects("d/f", "d/other");
    importPath("/d");
    bucket.deleteObject("d/f");
    fixture.sendOverlay(OverlayRequest.newBuilder().setStartImport("/d"));
    for (int i = 0; i < 3000 && fixture.listKeys().contains("d/f"); i++) {
      fixture.world.runFor(Duration.ofMillis(10));
    }
    assertThat(fixture.listKeys()).doesNotContain("d/f");
    bucket.delayNextListing("d/f", LAG.multipliedBy(2));
    addObjects("d/f");
    importPath("/d");
    assertThat(fixture.listKeys()).contains("d/f");
  }
}
