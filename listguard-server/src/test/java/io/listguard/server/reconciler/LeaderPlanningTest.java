package io.listguard.server.reconciler;

import static com.google.common.collect.MoreCollectors.onlyElement;
import static io.listguard.server.testing.NamespaceFixture.CONFLICT_TIMEOUT;
import static io.listguard.server.testing.NamespaceFixture.PRINCIPAL;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.listguard.common.Futures;
import io.listguard.protocol.NamespacePath;
import io.listguard.protocol.RequestException;
import io.listguard.protocol.wire.CreateFile;
import io.listguard.protocol.wire.Delete;
import io.listguard.protocol.wire.ErrorCode;
import io.listguard.protocol.wire.MutationRequest;
import io.listguard.protocol.wire.UploadLease;
import io.listguard.server.index.common.ConflictException;
import io.listguard.server.index.coordinator.Index;
import io.listguard.server.index.format.Layout;
import io.listguard.server.index.format.Table;
import io.listguard.server.index.proto.Conflict;
import io.listguard.server.index.proto.PartitionRequest;
import io.listguard.server.index.proto.SlotOperation;
import io.listguard.server.testing.SimulatedCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Creates and deletes of single files, which the leader of their partition plans. */
class LeaderPlanningTest {
  private static final int SPLIT_THRESHOLD = 8;
  private static final int FILE_COUNT = 30;

  private final ReconcilerFixture fixture =
      new ReconcilerFixture(
          1,
          SPLIT_THRESHOLD,
          Map.of(
              "reconciler.copy-delay-percent", "100000", "reconciler.upload-lease-percent", "1000"),
          bucket -> {});
  private final List<PartitionRequest> peerRequests = new ArrayList<>();

  @BeforeEach
  void createDirectory() {
    fixture.createDirectory("/d");
    fixture.cluster.setRequestFilter(
        request -> {
          if (request.hasPartition()) {
            peerRequests.add(request.getPartition());
          }
          return request;
        });
  }

  private void commitFile(UploadLease lease, String path, String content) {
    fixture.commitFile(path, fixture.stageObject(lease, content, NamespacePath.parse(path)));
  }

  private void deleteFile(Delete.Builder delete, String path) {
    fixture.applyMutation(
        MutationRequest.newBuilder().setDelete(delete.setTarget(fixture.resolveTarget(path))));
  }

  /** Returns once every node knows the layout of the split directory. */
  private void splitDirectory() {
    for (int i = 0; i < 4 * SPLIT_THRESHOLD; i++) {
      fixture.putFile("/d/filler-" + i, "");
    }
  }

  @Test
  void aCreateAnOverwriteAndADeleteReadNoSlot() {
    splitDirectory();
    UploadLease lease = fixture.requestLease(0);
    long directoryId = fixture.resolveTarget("/d/f").getParent().getDirectoryId();
    peerRequests.clear();

    for (int i = 0; i < FILE_COUNT; i++) {
      commitFile(lease, "/d/f" + i, "first");
      commitFile(lease, "/d/f" + i, "second");
      deleteFile(Delete.newBuilder(), "/d/f" + i);
    }

    assertThat(peerRequests)
        .noneMatch(request -> request.getReadShard().getDirectoryId() == directoryId);
    assertThat(peerRequests)
        .filteredOn(PartitionRequest::hasOperation)
        .map(request -> request.getOperation().getRequest().getRequestId())
        .hasSizeGreaterThan(FILE_COUNT)
        .doesNotHaveDuplicates();
    assertThat(fixture.listKeys()).allMatch(key -> key.equals("d/") || key.startsWith("d/filler-"));
  }

  @Test
  void aRefusalIsThatOfTheGeneralPlanner() {
    fixture.putFile("/d/file", "content");
    fixture.createDirectory("/d/directory");
    fixture.putFile("/d/directory/child", "");

    assertRefusal(ErrorCode.NOT_FOUND, () -> deleteFile(Delete.newBuilder(), "/d/absent"));
    assertRefusal(
        ErrorCode.DIRECTORY_NOT_EMPTY, () -> deleteFile(Delete.newBuilder(), "/d/directory"));
    assertRefusal(ErrorCode.IS_A_DIRECTORY, () -> fixture.putFile("/d/directory", "content"));
    assertRefusal(
        ErrorCode.PRECONDITION_FAILED,
        () -> deleteFile(Delete.newBuilder().setExpectedEtag("other"), "/d/file"));
    assertThat(fixture.listKeys())
        .containsExactly("d/", "d/directory/", "d/directory/child", "d/file");
  }

  private static void assertRefusal(ErrorCode expectedCode, ThrowingCallable call) {
    assertThatThrownBy(call)
        .cause()
        .isInstanceOfSatisfying(
            RequestException.class,
            refusal -> {
              assertThat(refusal.getCode()).isEqualTo(expectedCode);
              assertThat(refusal.getFailure().getLogged()).isTrue();
            });
  }

  @Test
  void aDeleteThatIsResentAfterASplitLeavesALaterFile() {
    List<MutationRequest> deletes = new ArrayList<>();
    for (int i = 0; i < SPLIT_THRESHOLD - 1; i++) {
      String path = "/d/f" + i;
      fixture.putFile(path, "");
      var request =
          MutationRequest.newBuilder()
              .setDelete(Delete.newBuilder().setTarget(fixture.resolveTarget(path)));
      fixture.applyMutation(request);
      deletes.add(request.build());
      fixture.putFile(path, "");
    }
    splitDirectory();
    List<String> expectedKeys = fixture.listKeys();

    for (MutationRequest delete : deletes) {
      fixture.awaitCall(
          node ->
              node.namespace()
                  .mutate(delete, PRINCIPAL, /* fromGateway= */ false, CONFLICT_TIMEOUT));
    }
    assertThat(fixture.listKeys()).isEqualTo(expectedKeys);
  }

  @Test
  void aCreateFromBeforeASplitIsStillAnOperation() {
    peerRequests.clear();

    ConcurrentCreates.createFiles(fixture, "/d/f", 40 * SPLIT_THRESHOLD, Duration.ofMillis(1));

    assertThat(peerRequests)
        .anyMatch(request -> request.getOperation().getEpoch() != 0)
        .noneMatch(request -> request.hasWrite() && !request.getBackground());
    assertThat(fixture.listKeys()).hasSize(1 + 40 * SPLIT_THRESHOLD);
  }

  @Test
  void aSplitShardReportsItsHeaderOnlyToAnOperationWithoutAResult() {
    SlotOperation applied = prepareCreate();
    assertThat(applyOperation(applied)).isEmpty();
    SlotOperation.Builder unapplied = applied.toBuilder();
    unapplied.getRequestBuilder().getRequestIdBuilder().setRandomHigh(2);
    splitDirectory();

    assertThat(sendToFirstShard(unapplied.build()).hasHeader()).isTrue();
    assertThat(sendToFirstShard(applied).hasHeader()).isFalse();
  }

  @Test
  void anOperationThatWaitedForASplitGetsItsHeaderOnlyWithoutAResult() {
    SlotOperation applied = prepareCreate();
    assertThat(applyOperation(applied)).isEmpty();
    SlotOperation.Builder unapplied = applied.toBuilder();
    unapplied.getRequestBuilder().getRequestIdBuilder().setRandomHigh(2);
    Index leader = getFirstShardLeader(applied.getDirectoryId());

    leader.getSplitter().requestSplit(applied.getDirectoryId(), /* slotCount= */ 2);
    List<Conflict> conflicts =
        fixture.world.await(
            Futures.mapAll(
                List.of(unapplied.build(), applied),
                operation -> sendToFirstShard(leader, operation)));

    assertThat(conflicts).map(Conflict::hasHeader).containsExactly(true, false);
  }

  private Index getFirstShardLeader(long directoryId) {
    int partition =
        Layout.createUnsplit(directoryId, SimulatedCluster.PARTITION_COUNT).getShardPartition(0);
    return SimulatedCluster.NODE_IDS.stream()
        .map(fixture.cluster::getNode)
        .filter(
            node -> node.process() == fixture.cluster.getGroups().get(partition + 1).getLeader())
        .collect(onlyElement())
        .services()
        .namespace()
        .getIndex();
  }

  private Conflict sendToFirstShard(SlotOperation operation) {
    return fixture.awaitCall(node -> sendToFirstShard(node.namespace().getIndex(), operation));
  }

  private static CompletableFuture<Conflict> sendToFirstShard(
      Index index, SlotOperation operation) {
    return Futures.recover(
        index
            .applyOperation(
                index.getLayout(operation.getDirectoryId()).getShardPartition(0), operation)
            .<Conflict>thenApply(
                response -> {
                  throw new AssertionError("The operation was applied");
                }),
        ConflictException.class,
        conflict -> completedFuture(conflict.getConflict()));
  }

  /** Returns a create with a new name, key and request id, which another node prepared. */
  private SlotOperation prepareCreate() {
    UploadLease lease = fixture.requestLease(0);
    do {
      commitFile(lease, "/d/f", "content");
    } while (peerRequests.stream().noneMatch(PartitionRequest::hasOperation));
    SlotOperation.Builder operation =
        peerRequests.stream()
            .filter(PartitionRequest::hasOperation)
            .findFirst()
            .orElseThrow()
            .getOperation()
            .toBuilder();
    operation.setName("late").getRequestBuilder().getRequestIdBuilder().setRandomHigh(1);
    CreateFile.Builder create = operation.getRequestBuilder().getCreateFileBuilder();
    create.getTargetBuilder().setPath("/d/late");
    create.setFile(fixture.stageObject(lease, "late", NamespacePath.parse("/d/late")));
    return operation.build();
  }

  /** Returns the reason of the conflict, or nothing if {@code operation} was applied. */
  private Optional<String> applyOperation(SlotOperation operation) {
    return fixture.awaitCall(
        node -> {
          Index index = node.namespace().getIndex();
          int partition =
              index.getLayout(operation.getDirectoryId()).getPartition(operation.getName());
          return Futures.recover(
              index
                  .applyOperation(partition, operation)
                  .thenApply(response -> Optional.<String>empty()),
              ConflictException.class,
              conflict -> completedFuture(Optional.of(conflict.getMessage())));
        });
  }

  @Test
  void aDelayedCreateIsAppliedOnce() {
    SlotOperation operation = prepareCreate();
    fixture.world.runFor(ReconcilerFixture.LAG);

    assertThat(applyOperation(operation)).isEmpty();
    assertThat(fixture.readFile("/d/late")).isEqualTo("late");
    assertThat(applyOperation(operation)).isPresent();
  }

  @Test
  void aDelayedCreateConflictsWithTheRenameOfItsDirectory() {
    SlotOperation operation = prepareCreate();
    fixture.renamePath("/d", "/e");

    assertThat(applyOperation(operation)).isPresent();
    assertThat(fixture.listKeys()).containsExactly("e/", "e/f");
  }

  @Test
  void aDelayedCreateConflictsWithTheRevocationOfItsLease() {
    SlotOperation.Builder operation = prepareCreate().toBuilder();
    fixture.world.runUntil(
        () -> fixture.cluster.countRows(Table.UPLOAD_LEASE) == 0, Duration.ofMinutes(5));
    operation
        .getRequestBuilder()
        .getRequestIdBuilder()
        .setTimestamp(fixture.awaitCall(node -> node.namespace().getIndex().takeTimestamp()));

    assertThat(applyOperation(operation.build())).isPresent();
    assertThat(fixture.listKeys()).containsExactly("d/", "d/f");
  }

  @Test
  void aDeleteThatConflictsReleasesNothing() {
    SlotOperation.Builder operation = prepareCreate().toBuilder().setName("f").clearLeaseId();
    operation.getRequestBuilder().getDeleteBuilder().setTarget(fixture.resolveTarget("/d/f"));
    fixture.renamePath("/d", "/e");
    fixture.world.runFor(ReconcilerFixture.LAG.multipliedBy(20));

    assertThat(applyOperation(operation.build()).orElseThrow()).contains("moved");
    assertThat(fixture.cluster.countRows(Table.RELEASED_OBJECT)).isZero();
  }

  @Test
  void aLeaderWithoutTheStoreTimePlansNoDelete() {
    SlotOperation.Builder operation = prepareCreate().toBuilder().setName("f").clearLeaseId();
    operation.getRequestBuilder().getDeleteBuilder().setTarget(fixture.resolveTarget("/d/f"));
    fixture.disconnectedIncarnation = ReconcilerFixture.INCARNATION;
    SimulatedCluster.NODE_IDS.forEach(fixture.cluster::restartNode);

    assertThat(applyOperation(operation.build()).orElseThrow()).contains("cannot date a removal");
  }

  @Test
  void aMalformedOperationIsAConflict() {
    SlotOperation operation = prepareCreate();

    assertThat(applyOperation(operation.toBuilder().clearPathEntries().build())).isPresent();
    assertThat(applyOperation(operation)).isEmpty();
  }
}
