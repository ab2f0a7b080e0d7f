import io.listguard.client.CreateOptions;
import io.listguard.client.DeleteMode;
import io.listguard.client.ListGuardClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;

/**
 * Creates and deletes empty files at a fixed rate on running local clusters, in alternating
 * windows, and prints the index nodes' CPU time and wake-ups per file (journal/942).
 *
 * <p>Usage: {@code java -cp 'RELEASE/lib/*' OperationLoad.java FILES_PER_SECOND WINDOW_SECONDS
 * ROUND_COUNT CLUSTER_DIRECTORY...}. Start the clusters with {@code --max-lag 10m}, so that the
 * reconciler stays idle.
 */
public final class OperationLoad {
  private static final int CLIENT_COUNT = 24;

  public static void main(String[] arguments) throws IOException {
    int filesPerSecond = Integer.parseInt(arguments[0]);
    int fileCount = filesPerSecond * Integer.parseInt(arguments[1]);
    Map<Path, List<ListGuardClient>> clientsByCluster = new TreeMap<>();
    for (String directory : Arrays.copyOfRange(arguments, 3, arguments.length)) {
      clientsByCluster.put(Path.of(directory), createClients(Path.of(directory)));
    }
    for (int round = 0; round < Integer.parseInt(arguments[2]); round++) {
      for (var cluster : clientsByCluster.entrySet()) {
        Map<String, Long> before = readCounters(cluster.getKey());
        long[] latencies = runWindow(cluster.getValue(), filesPerSecond, fileCount);
        var line = new StringBuilder(round + " " + cluster.getKey().getFileName());
        readCounters(cluster.getKey())
            .forEach(
                (name, value) ->
                    line.append(
                        " %s=%.2f".formatted(name, (value - before.getOrDefault(name, 0L)) / (double) fileCount)));
        System.out.printf(
            "%s create_p50_ms=%.1f create_p99_ms=%.1f%n",
            line, latencies[fileCount / 2] / 1e6, latencies[fileCount * 99 / 100] / 1e6);
      }
    }
    clientsByCluster.values().forEach(clients -> clients.forEach(ListGuardClient::close));
  }

  private static List<ListGuardClient> createClients(Path cluster) throws IOException {
    Map<String, String> environment = new HashMap<>();
    for (String line : Files.readAllLines(cluster.resolve("cluster.env"))) {
      if (line.startsWith("export ")) {
        String[] assignment = line.substring("export ".length()).split("=", 2);
        environment.put(assignment[0], assignment[1].replace("'", ""));
      }
    }
    return Stream.generate(() -> ListGuardClient.builder().environment(environment).build())
        .limit(CLIENT_COUNT)
        .toList();
  }

  /** Returns the sorted latencies of the creates, from their intended start times. */
  private static long[] runWindow(
      List<ListGuardClient> clients, int filesPerSecond, int fileCount) {
    String directory = "/_temporary/job/" + System.nanoTime();
    clients.get(0).createDirectoriesAsync(directory).join();
    long[] latencies = new long[fileCount];
    List<CompletableFuture<Void>> deletes = new ArrayList<>();
    long startNanos = System.nanoTime();
    for (int i = 0; i < fileCount; i++) {
      int fileIndex = i;
      long dueNanos = startNanos + i * 1_000_000_000L / filesPerSecond;
      LockSupport.parkNanos(dueNanos - System.nanoTime());
      ListGuardClient client = clients.get(i % CLIENT_COUNT);
      String path = directory + "/part-" + i;
      deletes.add(
          client
              .putAsync(path, new byte[0], CreateOptions.EXCLUSIVE)
              .thenCompose(
                  file -> {
                    latencies[fileIndex] = System.nanoTime() - dueNanos;
                    return client.deleteAsync(path, DeleteMode.FILE);
                  }));
    }
    deletes.forEach(CompletableFuture::join);
    Arrays.sort(latencies);
    return latencies;
  }

  /** Leaves out the threads of the JIT compiler. */
  private static Map<String, Long> readCounters(Path cluster) throws IOException {
    Map<String, Long> counters = new TreeMap<>();
    for (int node = 0; node < 3; node++) {
      Path process =
          Path.of("/proc", Files.readString(cluster.resolve("index-" + node + "/pid")).strip());
      counters.merge("writes", readField(process.resolve("io"), "syscw:"), Long::sum);
      try (Stream<Path> threads = Files.list(process.resolve("task"))) {
        for (Path thread : threads.toList()) {
          addThread(thread, counters);
        }
      }
    }
    return counters;
  }

  private static void addThread(Path thread, Map<String, Long> counters) throws IOException {
    try {
      String name = Files.readString(thread.resolve("comm"));
      if (!name.contains("Compiler")) {
        String pool =
            Stream.of("client", "peer", "batch", "audit", "JRaft")
                .filter(name::startsWith)
                .findFirst()
                .orElse("other");
        long micros =
            Long.parseLong(Files.readString(thread.resolve("schedstat")).split(" ")[0]) / 1000;
        counters.merge(pool + "_us", micros, Long::sum);
        counters.merge("total_us", micros, Long::sum);
        counters.merge(
            "wakeups", readField(thread.resolve("status"), "voluntary_ctxt_switches:"), Long::sum);
      }
    } catch (NoSuchFileException e) {
      // The thread has ended.
    }
  }

  private static long readField(Path file, String label) throws IOException {
    return Files.readAllLines(file).stream()
        .filter(line -> line.startsWith(label))
        .mapToLong(line -> Long.parseLong(line.substring(label.length()).strip()))
        .sum();
  }
}
