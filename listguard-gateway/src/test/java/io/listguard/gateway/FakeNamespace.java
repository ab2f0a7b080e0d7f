package io.listguard.gateway;

import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import io.listguard.protocol.NamespacePath;
import io.listguard.protocol.RequestException;
import io.listguard.protocol.rpc.RpcChannel;
import io.listguard.protocol.rpc.RpcMessage;
import io.listguard.protocol.rpc.RpcService;
import io.listguard.protocol.wire.ErrorCode;
import io.listguard.protocol.wire.MutationRequest;
import io.listguard.protocol.wire.Request;
import io.listguard.protocol.wire.Response;
import io.listguard.protocol.wire.Target;
import java.time.Duration;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** An index node that holds a set of paths without types, and answers at once. */
final class FakeNamespace implements RpcChannel {
  final Set<String> paths = new TreeSet<>();
  private final Set<String> removedPaths = new TreeSet<>();

  /** Runs before each mutation, and refuses it by throwing a {@link RequestException}. */
  Consumer<MutationRequest> interceptor = mutation -> {};

  /** As {@link #interceptor}, for every request. */
  Consumer<Request> requestInterceptor = request -> {};

  long timestamp = 1;

  @Override
  @SuppressWarnings("unchecked") // The client service has one reply type.
  public <T extends MessageLite> CompletableFuture<RpcMessage<T>> call(
      RpcService service, RpcMessage<?> request, Parser<T> parser, Duration timeout) {
    var response = Response.newBuilder().setIncarnation(1).setTimestamp(timestamp);
    try {
      executeRequest((Request) request.message());
      if (((Request) request.message()).hasGateway()) {
        response.getGatewayBuilder().setCheckedTimestamp(timestamp);
      }
    } catch (RequestException e) {
      response.setFailure(e.getFailure());
    }
    return CompletableFuture.completedFuture(RpcMessage.of((T) response.build()));
  }

  private void executeRequest(Request request) {
    requestInterceptor.accept(request);
    if (request.hasOverlay() || request.hasGateway()) {
      return;
    }
    if (!request.hasMutation()) {
      checkExists(
          request.hasLookup() ? request.getLookup().getPath() : request.getResolve().getPath(),
          ErrorCode.NOT_FOUND);
      return;
    }
    MutationRequest mutation = request.getMutation();
    interceptor.accept(mutation);
    if (mutation.hasDelete()) {
      String path = resolveTarget(mutation.getDelete().getTarget());
      checkExists(path, ErrorCode.NOT_FOUND);
      var childNames = mutation.getDelete().getRemovedChildNamesList();
      if (!childNames.isEmpty()
          && childNames.stream().noneMatch(name -> removedPaths.contains(path + "/" + name))) {
        throw new RequestException(ErrorCode.PRECONDITION_FAILED, path);
      }
      removePath(path);
    } else if (mutation.hasRename()) {
      resolveTarget(mutation.getRename().getDestination());
      removePath(resolveTarget(mutation.getRename().getSource()));
      addTarget(mutation.getRename().getDestination());
    } else if (mutation.hasCreateFile()) {
      addTarget(mutation.getCreateFile().getTarget());
    } else {
      addTarget(mutation.getCreateDirectory().getTarget());
    }
  }

  private void addTarget(Target target) {
    NamespacePath path = NamespacePath.parse(resolveTarget(target));
    for (int height = 0; height <= target.getMissingParentCount(); height++) {
      paths.add(path.getAncestor(path.getNames().size() - height).toString());
    }
  }

  private String resolveTarget(Target target) {
    NamespacePath path = NamespacePath.parse(target.getPath());
    int existingDepth = path.getNames().size() - 1 - target.getMissingParentCount();
    checkExists(path.getAncestor(existingDepth).toString(), ErrorCode.DIRECTORY_MOVED);
    return target.getPath();
  }

  void removePath(String path) {
    checkExists(path, ErrorCode.NOT_FOUND);
    if (paths.stream().anyMatch(other -> other.startsWith(path + "/"))) {
      throw new RequestException(ErrorCode.DIRECTORY_NOT_EMPTY, path);
    }
    paths.remove(path);
    removedPaths.add(path);
  }

  private void checkExists(String path, ErrorCode code) {
    if (!path.equals("/") && !paths.contains(path)) {
      throw new RequestException(code, path);
    }
  }

  @Override
  public void close() {}
}
