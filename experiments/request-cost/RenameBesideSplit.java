import io.listguard.client.ListGuardClient;
import io.listguard.common.Futures;
import io.listguard.launcher.LocalCluster;
import io.listguard.launcher.ProcessRole;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;

/**
 * Renames directories out of parents that are being split, and looks each source up after the reply.
 * The exit status is 1 if any is found (journal/1220-renames-without-appends.md).
 */
public final class RenameBesideSplit {
  private static final int SPLIT_THRESHOLD = 24;
  private static final int CALLERS_PER_PARENT = 8;
  private static final int RENAMES_PER_CALLER = 4;
  private static final int CONCURRENT_PARENT_COUNT = 4;
  private static final Duration DURATION = Duration.ofSeconds(Integer.getInteger("seconds", 60));
  private static final List<ListGuardClient> CLIENTS = new ArrayList<>();
  private static final AtomicInteger PARENT_COUNT = new AtomicInteger();
  private static final AtomicInteger FOUND_COUNT = new AtomicInteger();

  public static void main(String[] arguments) throws Exception {
    try (LocalCluster cluster =
        LocalCluster.builder(Path.of(arguments[0]))
            .setBasePort(Integer.getInteger("base-port", 16000))
            .setStoreNodeCount(1)
            .setGatewayCount(0)
            .setMaxLag(Duration.ofSeconds(90))
            .set("index.split-threshold", Integer.toString(SPLIT_THRESHOLD))
            .addJvmOptions(ProcessRole.INDEX, "-Xmx1g", "-XX:TieredStopAtLevel=1")
            .start()) {
      while (CLIENTS.size() < CALLERS_PER_PARENT) {
        CLIENTS.add(ListGuardClient.builder().environment(cluster.getEnvironment()).build());
      }
      CLIENTS.get(0).createDirectories("/table/_temporary/job");
      long endNanos = System.nanoTime() + DURATION.toNanos();
      Futures.runAll(
              IntStream.range(0, CONCURRENT_PARENT_COUNT).boxed().toList(),
              unused ->
                  Futures.repeatWhile(
                      () -> fillParent().thenApply(filled -> System.nanoTime() < endNanos)))
          .join();
    }
    System.out.println(PARENT_COUNT + " parents, " + FOUND_COUNT + " renamed sources found");
    System.exit(FOUND_COUNT.get() == 0 ? 0 : 1);
  }

  private static CompletableFuture<Void> fillParent() {
    String parent = "/table/_temporary/parent-" + PARENT_COUNT.incrementAndGet();
    return CLIENTS
        .get(0)
        .createDirectoryAsync(parent)
        .thenCompose(unused -> Futures.runAll(CLIENTS, client -> runCaller(client, parent)));
  }

  private static CompletableFuture<Void> runCaller(ListGuardClient client, String parent) {
    var renameCount = new AtomicInteger();
    return Futures.repeatWhile(
        () -> {
          String source = parent + "/" + CLIENTS.indexOf(client) + "-" + renameCount;
          String destination = "/table/_temporary/job/" + source.replace('/', '.').substring(18);
          return client
              .createDirectoryAsync(source)
              .thenCompose(unused -> client.renameAsync(source, destination))
              .thenCompose(unused -> client.existsAsync(source))
              .thenApply(
                  exists -> {
                    FOUND_COUNT.addAndGet(exists ? 1 : 0);
                    return renameCount.incrementAndGet() < RENAMES_PER_CALLER;
                  });
        });
  }
}
