package io.listguard.server.reconciler;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.listguard.common.Futures;
import io.listguard.objectstore.ObjectSummary;
import io.listguard.protocol.NamespacePath;
import io.listguard.protocol.listing.ListingEntry;
import io.listguard.protocol.wire.CreateFile;
import io.listguard.protocol.wire.Delete;
import io.listguard.protocol.wire.Explanation;
import io.listguard.protocol.wire.FileEntry;
import io.listguard.protocol.wire.ListRequest;
import io.listguard.protocol.wire.MutationRequest;
import io.listguard.protocol.wire.MutationResponse;
import io.listguard.protocol.wire.OverlayRequest;
import io.listguard.protocol.wire.Rename;
import io.listguard.protocol.wire.Target;
import io.listguard.protocol.wire.UnlistedDelete;
import io.listguard.protocol.wire.UploadLease;
import io.listguard.server.index.format.Table;
import io.listguard.server.namespace.NamespaceService;
import io.listguard.server.testing.NamespaceFixture;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Calls that rest on a handle, a timestamp or a snapshot from before another client's change. */
class StaleStateTest {
  private final ReconcilerFixture fixture =
      new ReconcilerFixture(
          1,
          4,
          Map.of(),
          bucket ->
              List.of("table/a/1", "table/a/2", "table/b/1", "table/b/2")
                  .forEach(key -> bucket.putObject(key, key)));

  @Test
  void handleOfADroppedDirectoryIsRefusedAsMoved() {
    fixture.createDirectory("/output");
    for (int i = 0; i < 20; i++) {
      fixture.putFile("/output/part-" + i, "");
    }
    var create = CreateFile.newBuilder().setTarget(fixture.resolveTarget("/output/new"));
    fixture.deletePath("/output");
    fixture.createDirectory("/output");
    fixture.world.runFor(Duration.ofSeconds(10));

    assertThat(fixture.cluster.countRows(Table.DROPPED_SHARD)).isPositive();
    assertThatThrownBy(
            () ->
                fixture.world.await(
                    sendOnce(0, MutationRequest.newBuilder().setCreateFile(create))))
        .hasMessageContaining("/output was renamed or deleted");
  }

  @Test
  void keysThatAreBoundToARenamedDirectoryAreCommittedWithoutConflicts() {
    fixture.createDirectory("/output");
    UploadLease lease = fixture.requestLease(0);
    Map<String, FileEntry.Builder> files = new LinkedHashMap<>();
    for (int i = 0; i < 100; i++) {
      String path = "/output/part-" + i;
      files.put(path, fixture.stageObject(lease, path, NamespacePath.parse(path)));
    }
    fixture.renamePath("/output", "/committed");
    fixture.createDirectory("/output");
    Target target = fixture.resolveTarget("/output/part-0");

    fixture.world.await(
        Futures.runAll(
            files.entrySet(),
            file ->
                sendOnce(
                    0,
                    MutationRequest.newBuilder()
                        .setCreateFile(
                            CreateFile.newBuilder()
                                .setTarget(target.toBuilder().setPath(file.getKey()))
                                .setFile(file.getValue())))));

    assertThat(
            fixture
                .cluster
                .getNode(0)
                .services()
                .namespace()
                .getIndex()
                .isUnmoved(lease.getLeaseId(), target.getParent().getResolvedTimestamp()))
        .as("whether the shared lease is unchanged")
        .isTrue();
    assertThat(fixture.awaitIdle("/")).isEmpty();
    files.keySet().forEach(path -> assertThat(fixture.readFile(path)).isEqualTo(path));
  }

  @Test
  void markerDeleteSeesTheAcknowledgedDeleteOfTheLastChild() {
    for (int round = 0; round < 30; round++) {
      String path = "/d" + round;
      fixture.createDirectory(path);
      fixture.putFile(path + "/file", "");
      var delete =
          Delete.newBuilder()
              .setTarget(fixture.resolveTarget(path))
              .setExpectedKind(Delete.Kind.DIRECTORY)
              .setMarkerPolicy(Delete.MarkerPolicy.ANY_MARKER);
      fixture.world.runFor(Duration.ofSeconds(1));
      fixture.deletePath(path + "/file");

      fixture.world.await(sendOnce(round % 3, MutationRequest.newBuilder().setDelete(delete)));

      assertThat(fixture.listKeys()).doesNotContain("d" + round + "/");
    }
  }

  @Test
  void refusedRenameOfADeletedFileAdoptsNoDestination() {
    fixture.createDirectory("/output");
    for (int round = 0; round < 30; round++) {
      fixture.putFile("/output/file", "");
      var rename =
          Rename.newBuilder()
              .setSource(fixture.resolveTarget("/output/file"))
              .setDestination(fixture.resolveTarget("/table/a/1"))
              .setOverwrite(true);
      fixture.world.runFor(Duration.ofSeconds(1));
      fixture.deletePath("/output/file");

      var result = sendOnce(round % 3, MutationRequest.newBuilder().setRename(rename));
      assertThatThrownBy(() -> fixture.world.await(result)).hasMessageContaining("No such file");
    }

    assertThat(
            fixture
                .sendOverlay(OverlayRequest.newBuilder().setExplain("/table/a/1"))
                .getExplanation()
                .getIndexState())
        .isEqualTo(Explanation.IndexState.UNINDEXED);
  }

  @Test
  void laterPageIgnoresADeleteAtThePathThatItsDirectoryHasLeft() {
    var request = ListRequest.newBuilder().setPath("/table").setRecursive(true).setLimit(2);
    var first = fixture.awaitCall(node -> node.listings().list(request.build()));
    fixture.renamePath("/table", "/archive");
    deleteUnlisted("/table/b/1");

    request.clearLimit().setContinuationToken(first.message().getContinuationToken());
    var rest = fixture.awaitCall(node -> node.listings().list(request.build()));

    assertThat(NamespaceFixture.decodeEntries(rest))
        .extracting(ListingEntry::toKey)
        .containsExactly("a/2", "b/", "b/1", "b/2");
  }

  @Test
  void laterPageKeepsAnEarlierDeleteOfAKeyThatIsDeletedAgain() {
    fixture.bucket.putObject("table/b/0", "deleted");
    List<ObjectSummary> deleted = fixture.bucket.getControl().listTruth("table/b/0");
    fixture.bucket.deleteObject("table/b/0");
    fixture.world.runFor(ReconcilerFixture.LAG);
    deleteUnlisted("/table/b/0");
    fixture.bucket.setStaleObjects(deleted);
    var request = ListRequest.newBuilder().setPath("/table").setRecursive(true).setLimit(2);
    var first = fixture.awaitCall(node -> node.listings().list(request.build()));
    request.clearLimit().setContinuationToken(first.message().getContinuationToken());

    for (int i = 0; i < 12; i++) {
      fixture.world.runFor(Duration.ofSeconds(1));
      deleteUnlisted("/table/b/0");
      var rest = fixture.awaitCall(node -> node.listings().list(request.build()));

      assertThat(NamespaceFixture.decodeEntries(rest))
          .extracting(ListingEntry::toKey)
          .containsExactly("a/2", "b/", "b/1", "b/2");
    }
  }

  private void deleteUnlisted(String path) {
    var delete = UnlistedDelete.newBuilder().setPath(path).setEpochSecond(Long.MAX_VALUE);
    assertThat(
            fixture
                .sendOverlay(OverlayRequest.newBuilder().setDeleteUnlisted(delete))
                .getFoundUnlisted())
        .isFalse();
  }

  private CompletableFuture<MutationResponse> sendOnce(
      int nodeId, MutationRequest.Builder request) {
    NamespaceService namespace = fixture.cluster.getNode(nodeId).services().namespace();
    request
        .getRequestIdBuilder()
        .setTimestamp(namespace.getIndex().getLatestTimestamp())
        .setRandomLow(fixture.world.getRandom().nextLong());
    return namespace.mutate(
        request.build(),
        NamespaceFixture.PRINCIPAL,
        /* fromGateway= */ false,
        NamespaceFixture.CONFLICT_TIMEOUT);
  }
}
