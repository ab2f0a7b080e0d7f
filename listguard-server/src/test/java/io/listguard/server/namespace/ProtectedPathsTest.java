package io.listguard.server.namespace;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.listguard.protocol.NamespacePath;
import io.listguard.protocol.wire.Delete;
import io.listguard.protocol.wire.FileEntry;
import io.listguard.protocol.wire.MutationBatch;
import io.listguard.protocol.wire.MutationRequest;
import io.listguard.protocol.wire.ProtectedPath;
import io.listguard.protocol.wire.Rename;
import io.listguard.server.namespace.LargeBatchTest.Services;
import io.listguard.server.testing.NamespaceFixture;
import io.listguard.server.testing.SimulatedCluster;
import io.listguard.testing.KnownIssue;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;

class ProtectedPathsTest {
  private static final class Cluster extends NamespaceFixture<Services> {
    private final SimulatedCluster<Services> nodes = LargeBatchTest.createPassiveCluster(world);

    Cluster(long seed) {
      super(seed);
      List.of("/a", "/a/table", "/a/table2", "/b").forEach(this::createDirectory);
    }

    @Override
    protected SimulatedCluster<Services> getCluster() {
      return nodes;
    }

    CompletableFuture<Void> protectPath(String path, boolean allowS3Deletes) {
      var request =
          ProtectedPath.newBuilder().setPath(path).setAllowS3Deletes(allowS3Deletes).build();
      return callWithRetries(
          node -> node.namespace().getProtectedPaths().protect(request, /* changeToken= */ 0));
    }

    Delete.Builder createDelete(String path) {
      return Delete.newBuilder().setTarget(resolveTarget(path)).setRecursive(true);
    }

    MutationRequest createRequest(Delete.Builder delete) {
      var request = MutationRequest.newBuilder().setDelete(delete);
      request
          .getRequestIdBuilder()
          .setTimestamp(delete.getTarget().getParent().getResolvedTimestamp())
          .setRandomLow(world.getRandom().nextLong());
      return request.build();
    }

    void deleteThroughGateway(String path) {
      MutationRequest request = createRequest(createDelete(path));
      awaitCall(
          node ->
              node.namespace()
                  .mutate(request, PRINCIPAL, /* fromGateway= */ true, CONFLICT_TIMEOUT));
    }
  }

  private static void assertProtected(ThrowingCallable call) {
    assertThatThrownBy(call).hasMessageContaining("/a/table is protected");
  }

  @Test
  void everyRemovalOfTheDirectoryOrAnAncestorIsRefusedUntilUnprotect() {
    var cluster = new Cluster(1);
    cluster.world.await(cluster.protectPath("/a/table/", false));
    var replacement =
        Rename.newBuilder()
            .setSource(cluster.resolveTarget("/b"))
            .setDestination(cluster.resolveTarget("/a/table"))
            .setOverwrite(true);
    var commit =
        MutationBatch.newBuilder()
            .addDeletes(cluster.createDelete("/a/table2"))
            .addDeletes(cluster.createDelete("/a/table"))
            .addRenames(replacement);

    for (String path : List.of("/a", "/a/table")) {
      assertProtected(() -> cluster.deletePath(path));
      assertProtected(() -> cluster.renamePath(path, "/c"));
    }
    assertProtected(
        () -> cluster.applyMutation(MutationRequest.newBuilder().setRename(replacement)));
    assertProtected(() -> cluster.applyMutation(MutationRequest.newBuilder().setBatch(commit)));

    cluster.createDirectory("/a/table/kept");
    cluster.renamePath("/a/table2", "/a/tab");
    cluster.renamePath("/a/tab", "/a/table/day");
    cluster.deletePath("/a/table/day");
    cluster.awaitCall(
        node ->
            node.namespace()
                .getProtectedPaths()
                .unprotect(NamespacePath.parse("/a/table"), /* changeToken= */ 0));
    cluster.deletePath("/a");
  }

  @Test
  void gatewayDeletesNoKeyInTheDirectoryUnlessAllowed() {
    var cluster = new Cluster(1);
    cluster.commitFile("/a/table/file", FileEntry.newBuilder());
    cluster.commitFile("/a/table2/file", FileEntry.newBuilder());
    cluster.world.await(cluster.protectPath("/a/table", false));

    assertProtected(() -> cluster.deleteThroughGateway("/a/table/file"));
    cluster.deleteThroughGateway("/a/table2/file");

    cluster.world.await(cluster.protectPath("/a/table", true));
    cluster.deleteThroughGateway("/a/table/file");
    assertProtected(() -> cluster.deleteThroughGateway("/a/table"));
  }

  @Test
  void lateCopyOfAnUnprotectKeepsALaterProtection() {
    var cluster = new Cluster(1);
    for (int i = 0; i < 2; i++) {
      cluster.world.await(cluster.protectPath("/a/table", false));
      cluster.awaitCall(
          node ->
              node.namespace()
                  .getProtectedPaths()
                  .unprotect(NamespacePath.parse("/a/table"), /* changeToken= */ 7));
    }

    assertProtected(() -> cluster.deletePath("/a/table"));
  }

  @Test
  @KnownIssue(id = "protected-children", failure = "the delete of the only child")
  void deleteOfEveryChildIsRefused() {
    var cluster = new Cluster(1);
    cluster.createDirectory("/a/table/day");
    cluster.world.await(cluster.protectPath("/a/table", false));

    assertThat(catchThrowable(() -> cluster.deletePath("/a/table/day")))
        .as("the delete of the only child")
        .hasMessageContaining("/a/table is protected");
  }

  @Test
  void onlyAnExistingDirectoryCanBeProtected() {
    var cluster = new Cluster(1);
    cluster.commitFile("/file", FileEntry.newBuilder());

    assertThatThrownBy(() -> cluster.world.await(cluster.protectPath("/file", false)))
        .hasMessageContaining("Not a directory");
    assertThatThrownBy(() -> cluster.world.await(cluster.protectPath("/missing", false)))
        .hasMessageContaining("No such file");
  }

  @Test
  void exactlyOneOfAConcurrentProtectAndDeleteSucceeds() {
    Set<Boolean> outcomes = new HashSet<>();
    for (int seed = 0; seed < 100; seed++) {
      var cluster = new Cluster(seed);
      cluster.deletePath("/b");
      MutationRequest request = cluster.createRequest(cluster.createDelete("/a"));
      CompletableFuture<Boolean> isProtected =
          cluster
              .sleepRandomly()
              .thenCompose(unused -> cluster.protectPath("/a/table", false))
              .handle((unused, failure) -> failure == null);
      CompletableFuture<Boolean> isDeleted =
          cluster
              .sleepRandomly()
              .thenCompose(
                  unused ->
                      cluster.callWithRetries(
                          node ->
                              node.namespace()
                                  .mutate(
                                      request,
                                      NamespaceFixture.PRINCIPAL,
                                      /* fromGateway= */ false,
                                      NamespaceFixture.CONFLICT_TIMEOUT)))
              .handle((unused, failure) -> failure == null);

      assertThat(cluster.world.await(isProtected))
          .as("seed %d", seed)
          .isNotEqualTo(cluster.world.await(isDeleted));
      outcomes.add(isDeleted.join());
    }
    assertThat(outcomes).containsExactlyInAnyOrder(true, false);
  }
}
