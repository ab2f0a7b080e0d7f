package io.listguard.server.reconciler;

import static org.assertj.core.api.Assertions.assertThat;

import io.listguard.protocol.rpc.RpcMessage;
import io.listguard.protocol.wire.MutationResponse;
import io.listguard.protocol.wire.Principal;
import io.listguard.protocol.wire.Request;
import io.listguard.protocol.wire.Response;
import io.listguard.server.index.common.Caller;
import io.listguard.server.namespace.NamespaceService;
import io.listguard.server.rpc.RequestHandler;
import io.listguard.server.rpc.SharedRemovalHandler;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class SharedRemovalHandlerTest {
  @Test
  void earlyDeleteFollowsTheAdmittedStageAndPrecedesTheReply() {
    var fixture = new ReconcilerFixture(1, 200, Map.of(), store -> store.putObject("d/f", "old"));
    fixture.world.runFor(ReconcilerFixture.LAG.multipliedBy(3));
    var request = Request.newBuilder();
    request.getMutationBuilder().getDeleteBuilder().setTarget(fixture.resolveTarget("/d/f"));
    request
        .getMutationBuilder()
        .getRequestIdBuilder()
        .setTimestamp(fixture.awaitCall(node -> node.namespace().getIndex().takeTimestamp()));
    var storedAfterAdmittedStage = new AtomicBoolean();
    var node = fixture.cluster.getNode(0);
    NamespaceService namespace = node.services().namespace();

    RequestHandler admitted =
        (principal, message) ->
            namespace
                .commitMutation(
                    message.message().getMutation(),
                    ReconcilerFixture.PRINCIPAL,
                    /* fromGateway= */ false,
                    ReconcilerFixture.CONFLICT_TIMEOUT,
                    Caller.NONE)
                .thenApply(
                    response -> {
                      storedAfterAdmittedStage.set(
                          !fixture.bucket.getControl().listTruth("d/f").isEmpty());
                      return RpcMessage.of(Response.newBuilder().setMutation(response).build());
                    });
    var handler = new SharedRemovalHandler(node.process(), namespace, admitted);

    MutationResponse reply =
        fixture
            .world
            .await(handler.handle(Principal.getDefaultInstance(), RpcMessage.of(request.build())))
            .message()
            .getMutation();

    assertThat(storedAfterAdmittedStage).isTrue();
    assertThat(fixture.bucket.getContents()).doesNotContainKey("d/f");
    assertThat(reply.getReturnDelaySeconds()).isPositive();
  }
}
