package io.listguard.server.reconciler;

import static io.listguard.server.testing.NamespaceFixture.CONFLICT_TIMEOUT;
import static io.listguard.server.testing.NamespaceFixture.PRINCIPAL;
import static org.assertj.core.api.Assertions.assertThat;

import io.listguard.common.Futures;
import io.listguard.protocol.NamespacePath;
import io.listguard.protocol.wire.Delete;
import io.listguard.protocol.wire.MutationRequest;
import io.listguard.protocol.wire.MutationResponse;
import io.listguard.protocol.wire.RequestId;
import io.listguard.protocol.wire.Target;
import io.listguard.protocol.wire.UploadLease;
import io.listguard.server.index.format.Table;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Concurrent deletes of single files, whose releases share the rows of their batch. */
class MergedReleaseTest {
  private static final int FILE_COUNT = 240;
  private static final int DIRECTORY_COUNT = 60;

  @ParameterizedTest
  @CsvSource({"1, 8, true", "2, 1000, true", "3, 8, false", "4, 1000, false"})
  void concurrentDeletesShareRowsAndRemoveOnlyTheirObjects(
      int seed, int splitThreshold, boolean copied) {
    var fixture =
        new ReconcilerFixture(
            seed, splitThreshold, Map.of("reconciler.upload-lease-percent", "1000"), bucket -> {});
    List.of("/t", "/t/a", "/t/b").forEach(fixture::createDirectory);
    UploadLease lease = fixture.requestLease(0);
    Map<String, String> expectedContents = new TreeMap<>();
    List<Target> targets = new ArrayList<>();
    for (int i = 0; i < FILE_COUNT; i++) {
      String path = (i % 2 == 0 ? "/t/a/f" : "/t/b/f") + i;
      fixture.commitFile(
          path, fixture.stageObject(lease, "content " + i, NamespacePath.parse(path)));
      if (i % 3 == 0) {
        expectedContents.put(path.substring(1), "content " + i);
      } else {
        targets.add(fixture.resolveTarget(path));
      }
    }
    if (copied) {
      assertThat(fixture.awaitIdle("/")).isEmpty();
    }
    int earlierRowCount = fixture.cluster.countRows(Table.RELEASED_OBJECT);
    long timestamp = fixture.awaitCall(node -> node.namespace().getIndex().takeTimestamp());

    fixture.world.await(Futures.mapAll(targets, target -> deleteFile(fixture, target, timestamp)));

    assertThat(fixture.cluster.countRows(Table.RELEASED_OBJECT) - earlierRowCount)
        .isBetween(1, targets.size() / 4);
    fixture.assertConvergesTo(expectedContents);
  }

  @Test
  void deletesInManySiblingDirectoriesShareTheirRows() {
    var fixture = new ReconcilerFixture(1, 1000, Map.of(), bucket -> {});
    fixture.createDirectory("/t");
    Map<String, String> expectedContents = new TreeMap<>();
    List<Target> targets = new ArrayList<>();
    for (int i = 0; i < DIRECTORY_COUNT; i++) {
      fixture.createDirectory("/t/" + i);
      fixture.putFile("/t/" + i + "/deleted", "deleted " + i);
      targets.add(fixture.resolveTarget("/t/" + i + "/deleted"));
      if (i % 2 == 0) {
        fixture.putFile("/t/" + i + "/kept", "kept " + i);
        expectedContents.put("t/" + i + "/kept", "kept " + i);
      } else {
        expectedContents.put("t/" + i + "/", "");
      }
    }
    assertThat(fixture.awaitIdle("/")).isEmpty();
    long timestamp = fixture.awaitCall(node -> node.namespace().getIndex().takeTimestamp());

    fixture.world.await(Futures.mapAll(targets, target -> deleteFile(fixture, target, timestamp)));

    assertThat(fixture.cluster.countRows(Table.RELEASED_OBJECT)).isBetween(1, DIRECTORY_COUNT / 3);
    assertThat(fixture.getBacklog("/t/" + (DIRECTORY_COUNT - 1)).getConverged()).isFalse();
    fixture.assertConvergesTo(expectedContents);
  }

  private static CompletableFuture<MutationResponse> deleteFile(
      ReconcilerFixture fixture, Target target, long timestamp) {
    var request =
        MutationRequest.newBuilder()
            .setRequestId(
                RequestId.newBuilder()
                    .setTimestamp(timestamp)
                    .setRandomLow(fixture.world.getRandom().nextLong()))
            .setDelete(Delete.newBuilder().setTarget(target))
            .build();
    return fixture.callWithRetries(
        node ->
            node.namespace()
                .mutate(request, PRINCIPAL, /* fromGateway= */ false, CONFLICT_TIMEOUT));
  }
}
