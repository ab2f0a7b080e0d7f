package io.listguard.hadoop;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import io.listguard.client.ListGuardClient;
import io.listguard.protocol.rpc.RpcChannel;
import io.listguard.protocol.rpc.RpcMessage;
import io.listguard.protocol.rpc.RpcService;
import io.listguard.protocol.wire.Request;
import io.listguard.protocol.wire.Response;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.Path;
import org.junit.jupiter.api.Test;

class BulkDeleteTest implements RpcChannel {
  private final List<String> deletedPaths = new CopyOnWriteArrayList<>();

  /** A second delete, for which the call does not wait, could remove a later file. */
  @Test
  void repeatedPathIsDeletedOnce() throws IOException {
    var builder = ListGuardClient.builder().endpoints("node:0").transport(address -> this);
    try (var fileSystem = new BulkDeleteFileSystem(settings -> builder.build())) {
      fileSystem.initialize(URI.create("listguard://bucket"), new Configuration(false));
      List<Path> paths = List.of(new Path("/a"), new Path("/b"), new Path("/a"));

      assertThat(fileSystem.createBulkDelete(new Path("/")).bulkDelete(paths)).isEmpty();
    }
    assertThat(deletedPaths).containsExactly("/a", "/b");
  }

  @Override
  @SuppressWarnings("unchecked") // The client service has one reply type.
  public <T extends MessageLite> CompletableFuture<RpcMessage<T>> call(
      RpcService service, RpcMessage<?> message, Parser<T> parser, Duration timeout) {
    if (message.message() instanceof Request request && request.hasMutation()) {
      deletedPaths.add(request.getMutation().getDelete().getTarget().getPath());
    }
    return CompletableFuture.completedFuture(RpcMessage.of((T) Response.getDefaultInstance()));
  }

  @Override
  public void close() {}
}
