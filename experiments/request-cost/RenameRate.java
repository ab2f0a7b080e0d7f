import io.listguard.client.ListGuardClient;
import io.listguard.common.Futures;
import io.listguard.launcher.LocalCluster;
import io.listguard.launcher.ProcessRole;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * Prints the rate of callers that wait for each reply, and move directories between two parents.
 * README.md has the command.
 */
public final class RenameRate {
  private static final int CLIENT_COUNT = 16;
  private static final int WARM_UP_SECONDS = Integer.getInteger("warm-up-seconds", 10);
  private static final List<ListGuardClient> CLIENTS = new ArrayList<>();

  public static void main(String[] arguments) throws Exception {
    try (LocalCluster cluster =
        LocalCluster.builder(Path.of(arguments[0]))
            .setBasePort(Integer.getInteger("base-port", 16000))
            .setStoreNodeCount(1)
            .setGatewayCount(0)
            .setMaxLag(Duration.ofSeconds(90))
            .addJvmOptions(ProcessRole.INDEX, "-Xms1g", "-Xmx1g")
            .start()) {
      while (CLIENTS.size() < CLIENT_COUNT) {
        CLIENTS.add(ListGuardClient.builder().environment(cluster.getEnvironment()).build());
      }
      CLIENTS.get(0).createDirectories("/table/a");
      CLIENTS.get(0).createDirectories("/table/b");
      Queue<String> paths = new ConcurrentLinkedQueue<>();
      var number = new AtomicInteger();
      while (number.get() < 10_000) {
        measureRate(
            256,
            /* seconds= */ 1,
            client -> {
              String path = "/table/a/" + number.incrementAndGet();
              return client.createDirectoryAsync(path).thenRun(() -> paths.add(path));
            });
      }
      Function<ListGuardClient, CompletableFuture<Void>> rename =
          client -> {
            String source = paths.remove();
            String destination =
                source.contains("/a/") ? source.replace("/a/", "/b/") : source.replace("/b/", "/a/");
            return client.renameAsync(source, destination).thenRun(() -> paths.add(destination));
          };
      measureRate(256, WARM_UP_SECONDS, rename);
      for (int callerCount : List.of(1, 16, 64, 1024)) {
        System.out.printf("%d callers %.0f/s; ", callerCount, measureRate(callerCount, 2, rename));
      }
      System.out.println();
    }
    System.exit(0);
  }

  private static double measureRate(
      int callerCount, int seconds, Function<ListGuardClient, CompletableFuture<Void>> call) {
    long startNanos = System.nanoTime();
    var callCount = new AtomicInteger();
    Futures.runAll(
            IntStream.range(0, callerCount).boxed().toList(),
            caller ->
                Futures.repeatWhile(
                    () ->
                        call.apply(CLIENTS.get(callCount.getAndIncrement() % CLIENT_COUNT))
                            .thenApply(unused -> System.nanoTime() - startNanos < seconds * 1e9)))
        .join();
    return callCount.get() * 1e9 / (System.nanoTime() - startNanos);
  }
}
