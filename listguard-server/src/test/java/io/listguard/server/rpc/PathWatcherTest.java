package io.listguard.server.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import io.listguard.common.Futures;
import io.listguard.common.SimulatedScheduler;
import io.listguard.protocol.NamespacePath;
import io.listguard.protocol.RequestException;
import io.listguard.protocol.rpc.RpcException;
import io.listguard.protocol.rpc.RpcMessage;
import io.listguard.protocol.wire.Entry;
import io.listguard.protocol.wire.ErrorCode;
import io.listguard.protocol.wire.Principal;
import io.listguard.protocol.wire.Request;
import io.listguard.protocol.wire.Response;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class PathWatcherTest {
  private static final RequestHandler ACCEPT_ALL =
      (principal, request) ->
          CompletableFuture.completedFuture(RpcMessage.of(Response.getDefaultInstance()));

  private final SimulatedScheduler scheduler = new SimulatedScheduler(1);
  private final List<PathWatcher> nodes = List.of(createWatcher(1), createWatcher(0));
  private CompletableFuture<Response> lastPeerCall;
  private int lookupCount;

  @Test
  void waitersShareOneLookupPerNodeAndRound() {
    var hints = Futures.mapAll(Collections.nCopies(2000, "/a"), this::watchPath);
    assertThat(scheduler.await(hints)).containsOnly(false);
    assertThat(lookupCount).isEqualTo(2);
    assertThat(watchPath("/a")).isNotDone();
    assertThat(lookupCount).isEqualTo(4);
  }

  @Test
  void renameOfAncestorOnAnyNodeAnswersAtOnce() {
    for (PathWatcher node : nodes) {
      CompletableFuture<Boolean> hint = watchPath("/table/day=10/_SUCCESS");
      applyRename(node, "/table/day=1");
      assertThat(hint).isNotDone();
      applyRename(node, "/table/day=10");
      assertThat(hint).isCompletedWithValue(true);
    }
  }

  @Test
  void onlyPeerThatFailsDuringRoundEndsIt() {
    CompletableFuture<Boolean> hint = watchPath("/a");
    lastPeerCall.completeExceptionally(RpcException.unanswered("closed"));
    assertThat(hint).isCompletedWithValue(true);

    hint = watchPath("/a");
    lastPeerCall.completeExceptionally(RpcException.neverSent("down"));
    assertThat(hint).isNotDone();
  }

  private PathWatcher createWatcher(int otherNodeId) {
    return new PathWatcher(
        scheduler,
        this::failLookup,
        (nodeId, request, timeout) -> callPeer(nodeId, request),
        () -> List.of(otherNodeId));
  }

  private CompletableFuture<Entry> failLookup(NamespacePath path) {
    lookupCount++;
    return CompletableFuture.failedFuture(
        new RequestException(ErrorCode.NOT_FOUND, path.toString()));
  }

  private CompletableFuture<Response> callPeer(int nodeId, Request request) {
    lastPeerCall = sendRequest(nodes.get(nodeId).createPeerHandler(ACCEPT_ALL), request);
    return lastPeerCall;
  }

  private CompletableFuture<Boolean> watchPath(String path) {
    return sendRequest(
            nodes.get(0).createClientHandler(ACCEPT_ALL),
            Request.newBuilder().setWatchPath(path).build())
        .thenApply(Response::getPathMayExist);
  }

  private static void applyRename(PathWatcher node, String destination) {
    Request.Builder request = Request.newBuilder();
    request.getMutationBuilder().getRenameBuilder().getSourceBuilder().setPath("/source");
    request.getMutationBuilder().getRenameBuilder().getDestinationBuilder().setPath(destination);
    assertThat(sendRequest(node.createClientHandler(ACCEPT_ALL), request.build())).isCompleted();
  }

  private static CompletableFuture<Response> sendRequest(RequestHandler handler, Request request) {
    return handler
        .handle(Principal.getDefaultInstance(), RpcMessage.of(request))
        .thenApply(RpcMessage::message);
  }
}
