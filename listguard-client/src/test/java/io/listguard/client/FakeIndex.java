package io.listguard.client;

import com.google.common.net.HostAndPort;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import io.listguard.common.Futures;
import io.listguard.common.SimulatedScheduler;
import io.listguard.protocol.rpc.RpcChannel;
import io.listguard.protocol.rpc.RpcException;
import io.listguard.protocol.rpc.RpcMessage;
import io.listguard.protocol.rpc.RpcService;
import io.listguard.protocol.rpc.RpcTransport;
import io.listguard.protocol.wire.DirectoryHandle;
import io.listguard.protocol.wire.Endpoints;
import io.listguard.protocol.wire.Entry;
import io.listguard.protocol.wire.ErrorCode;
import io.listguard.protocol.wire.Failure;
import io.listguard.protocol.wire.FileEntry;
import io.listguard.protocol.wire.MutationRequest;
import io.listguard.protocol.wire.Request;
import io.listguard.protocol.wire.RequestId;
import io.listguard.protocol.wire.Response;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.IntFunction;

/** Three nodes on simulated time that hold one directory and count the files created in it. */
final class FakeIndex implements RpcTransport {
  /** What happens to one attempt. */
  enum Fault {
    NONE,
    CONNECTION_REFUSED,
    NO_QUORUM,
    OVERLOADED,
    PERMISSION_DENIED,
    REQUEST_LOST,
    REPLY_LOST,
    DELAYED
  }

  final SimulatedScheduler scheduler;
  IntFunction<Fault> faultOfNode = node -> Fault.NONE;

  /** Decides a request that the model does not cover. The future may never complete. */
  Function<Request, Optional<CompletableFuture<Response>>> replyOverride =
      request -> Optional.empty();

  FileEntry file = FileEntry.getDefaultInstance();
  Endpoints endpoints = Endpoints.getDefaultInstance();
  long directoryId = 1;
  long incarnation = 1;
  final Set<String> missingDirectories = new HashSet<>();
  int createdFileCount;
  int attemptCount;

  private final Map<RequestId, Response> loggedResults = new HashMap<>();

  FakeIndex(long seed) {
    scheduler = new SimulatedScheduler(seed);
  }

  ClientBuilder configureClient() {
    return ListGuardClient.builder()
        .endpoints("node:0,node:1,node:2")
        .scheduler(scheduler)
        .transport(this);
  }

  @Override
  public RpcChannel openChannel(HostAndPort address) {
    return new RpcChannel() {
      @Override
      @SuppressWarnings("unchecked") // The client service has one reply type.
      public <T extends MessageLite> CompletableFuture<RpcMessage<T>> call(
          RpcService service, RpcMessage<?> request, Parser<T> parser, Duration timeout) {
        return runAttempt(address.getPort(), (Request) request.message(), timeout)
            .thenApply(
                response ->
                    RpcMessage.of((T) addClusterState((Request) request.message(), response)));
      }

      @Override
      public void close() {}
    };
  }

  private Response addClusterState(Request request, Response response) {
    Response.Builder builder =
        response.toBuilder().setIncarnation(incarnation).setTimestamp(scheduler.nanoTime() + 1);
    if (request.hasEndpointsVersion() && request.getEndpointsVersion() != endpoints.getVersion()) {
      builder.setEndpoints(endpoints);
    }
    return builder.build();
  }

  private CompletableFuture<Response> runAttempt(int node, Request request, Duration timeout) {
    attemptCount++;
    var reply = new CompletableFuture<Response>();
    scheduler.schedule(
        timeout, () -> reply.completeExceptionally(RpcException.unanswered("timeout")));
    Runnable answer =
        () ->
            Futures.forward(
                replyOverride
                    .apply(request)
                    .orElseGet(() -> CompletableFuture.completedFuture(execute(request))),
                reply);
    switch (faultOfNode.apply(node)) {
      case NONE -> scheduler.schedule(Duration.ofMillis(1), answer);
      case DELAYED ->
          scheduler.schedule(Duration.ofMillis(scheduler.getRandom().nextInt(20_000)), answer);
      case CONNECTION_REFUSED -> reply.completeExceptionally(RpcException.neverSent("refused"));
      case NO_QUORUM ->
          scheduler.schedule(
              Duration.ofSeconds(2),
              () -> reply.complete(createFailure(ErrorCode.UNAVAILABLE, false)));
      case OVERLOADED -> reply.complete(createFailure(ErrorCode.OVERLOADED, false));
      case PERMISSION_DENIED -> reply.complete(createFailure(ErrorCode.PERMISSION_DENIED, false));
      case REPLY_LOST -> execute(request);
      case REQUEST_LOST -> {}
    }
    return reply;
  }

  private Response execute(Request request) {
    if (request.hasLookup()) {
      return Response.newBuilder().setLookup(Entry.newBuilder().setFile(file)).build();
    }
    if (request.hasResolve()) {
      if (missingDirectories.contains(request.getResolve().getPath())) {
        return createFailure(ErrorCode.NOT_FOUND, false);
      }
      return Response.newBuilder()
          .setResolve(DirectoryHandle.newBuilder().setDirectoryId(directoryId))
          .build();
    }
    MutationRequest mutation = request.getMutation();
    if (request.getIncarnation() != incarnation) {
      return createFailure(ErrorCode.WRONG_INCARNATION, false);
    }
    long ageNanos = scheduler.nanoTime() - mutation.getRequestId().getTimestamp();
    if (ageNanos > Duration.ofMinutes(1).toNanos()) {
      return createFailure(ErrorCode.REQUEST_EXPIRED, false);
    }
    return loggedResults.computeIfAbsent(
        mutation.getRequestId(),
        unused -> mutation.hasCreateDirectory() ? createDirectory(mutation) : createFile(mutation));
  }

  private Response createDirectory(MutationRequest mutation) {
    if (!missingDirectories.remove(mutation.getCreateDirectory().getTarget().getPath())) {
      return createFailure(ErrorCode.ALREADY_EXISTS, true);
    }
    var response = Response.newBuilder();
    response.getMutationBuilder().getCreatedDirectoryBuilder().setDirectoryId(directoryId);
    return response.build();
  }

  private Response createFile(MutationRequest mutation) {
    if (mutation.getCreateFile().getTarget().getParent().getDirectoryId() != directoryId) {
      return createFailure(ErrorCode.DIRECTORY_MOVED, true);
    }
    if (mutation.hasGuard()) {
      return createFailure(ErrorCode.CONCURRENT_CHANGE, true);
    }
    createdFileCount++;
    return Response.getDefaultInstance();
  }

  static Response createFailure(ErrorCode code, boolean logged) {
    return Response.newBuilder()
        .setFailure(Failure.newBuilder().setCode(code).setLogged(logged))
        .build();
  }
}
