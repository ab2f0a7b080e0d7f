package io.listguard.verification.scale;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import io.listguard.client.ClientBuilder;
import io.listguard.objectstore.ObjectStore;
import io.listguard.objectstore.s3.S3Config;
import io.listguard.objectstore.s3.S3ObjectStore;
import io.listguard.protocol.rpc.EventLoops;
import io.listguard.protocol.rpc.NettyTransport;
import io.listguard.protocol.rpc.RpcTransport;
import io.listguard.protocol.rpc.Tls;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/**
 * The event loops of the simulated clients. All sockets of a client are on one loop, so a call that
 * starts on that loop involves no other thread.
 */
final class ClientLoops implements Executor, AutoCloseable {
  private final EventLoops eventLoops;
  private final List<EventLoop> loops;
  private final NettyTransport transport;
  private final ObjectStore store;

  /** {@code environment} has the variables of {@code cluster.env}. */
  ClientLoops(Map<String, String> environment, Duration pollInterval, int maxThreadCount)
      throws IOException {
    String certificate = environment.getOrDefault("LISTGUARD_CA_CERTIFICATE", "");
    eventLoops =
        new EventLoops(
            "client",
            Math.min(maxThreadCount, Runtime.getRuntime().availableProcessors()),
            pollInterval);
    loops = ImmutableList.copyOf(Iterables.filter(eventLoops.getGroup(), EventLoop.class));
    transport =
        new NettyTransport(
            eventLoops,
            environment.getOrDefault("LISTGUARD_TOKEN", ""),
            certificate.isEmpty() ? null : Tls.createClientContext(Path.of(certificate)),
            NettyTransport.DEFAULT_HEARTBEAT_TIMEOUT);
    store = new S3ObjectStore(S3Config.fromEnvironment(environment), eventLoops);
  }

  /** Returns an S3 client of the gateway that {@code environment} names. */
  ObjectStore connectGateway(Map<String, String> environment) throws IOException {
    String endpoint = environment.get(GatewayReader.ENDPOINT_VARIABLE);
    if (endpoint == null) {
      throw new IOException(GatewayReader.ENDPOINT_VARIABLE + " is not set");
    }
    Map<String, String> variables = new HashMap<>(environment);
    variables.put("LISTGUARD_STORE_ENDPOINT", endpoint);
    return new S3ObjectStore(S3Config.fromEnvironment(variables), eventLoops);
  }

  List<EventLoop> getLoops() {
    return loops;
  }

  /** Assigns the client to loop {@code clientIndex} modulo the number of loops. */
  ClientBuilder bindClient(ClientBuilder builder, int clientIndex, boolean limitsConnections) {
    EventLoop loop = loops.get(clientIndex % loops.size());
    RpcTransport bound = address -> transport.openChannel(address, loop);
    return builder
        .store(store)
        .transport(limitsConnections ? new TwoConnectionTransport(bound) : bound);
  }

  /** Returns the calling loop, or else any. */
  EventLoop chooseLoop() {
    return eventLoops.chooseLoop();
  }

  /** Returns the index of the calling loop, or -1 on another thread. */
  int findCurrentIndex() {
    return eventLoops.findCurrentIndex();
  }

  /** Runs {@code task} at once if the caller is a loop. */
  @Override
  public void execute(Runnable task) {
    if (findCurrentIndex() >= 0) {
      task.run();
    } else {
      eventLoops.getGroup().execute(task);
    }
  }

  CompletableFuture<Void> sleep(Duration delay) {
    return eventLoops.sleep(delay);
  }

  @Override
  public void close() {
    store.close();
    eventLoops.close();
  }
}
