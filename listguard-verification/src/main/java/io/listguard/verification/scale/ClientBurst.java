package io.listguard.verification.scale;

import io.listguard.client.ClientBuilder;
import io.listguard.client.ListGuardClient;
import io.listguard.protocol.wire.NodeStatus;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;

/** New clients that each connect for one lookup, and stay connected. */
final class ClientBurst {
  /** Their own threads, so that their side of the handshakes delays no other client. */
  private static final int THREAD_COUNT = 16;

  private final ScenarioContext context;
  private final List<ListGuardClient> clients;
  private final long previousConnectionCount;
  private final AtomicInteger failureCount = new AtomicInteger();
  private long maxLatencyMicros;

  ClientBurst(ScenarioContext context, int clientCount) throws IOException {
    this.context = context;
    var loops = new ClientLoops(context.getEnvironment(), Duration.ZERO, THREAD_COUNT);
    context.registerResource(loops::close);
    clients =
        IntStream.range(0, clientCount)
            .mapToObj(
                index ->
                    loops
                        .bindClient(
                            context.createClientBuilder(), index, /* limitsConnections= */ false)
                        .timeout(ClientBuilder.DEFAULT_TIMEOUT)
                        .listingCacheSize(0)
                        .build())
            .toList();
    context.registerResource(() -> clients.forEach(ListGuardClient::close));
    previousConnectionCount = countConnections();
  }

  /** Starts the clients over {@code duration}, and waits for their calls. */
  void run(Duration duration) {
    var lastStart = new CompletableFuture<Void>();
    var calls =
        new OpenLoop(
            context,
            clients.size() * 1e9 / duration.toNanos(),
            Integer.MAX_VALUE,
            number -> {
              if (number >= clients.size()) {
                lastStart.complete(null);
                return lastStart;
              }
              return LightClients.countFailure(
                  clients.get(number).existsAsync("/").thenRun(() -> {}), failureCount);
            });
    lastStart.join();
    maxLatencyMicros = calls.stop().latencyMicros().getMaxValue();
  }

  void putFigures(String prefix) throws IOException {
    context.putFigure(prefix + "_job_failure_count", failureCount.get());
    context.putFigure(prefix + "_job_max_ms", maxLatencyMicros / 1e3);
    context.putFigure(
        prefix + "_connections_per_client",
        (double) (countConnections() - previousConnectionCount) / clients.size());
  }

  private long countConnections() throws IOException {
    return context.getInspector().getStatus().getNodesList().stream()
        .mapToLong(NodeStatus::getConnectionCount)
        .sum();
  }
}
