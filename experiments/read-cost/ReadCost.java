import io.listguard.client.CreateOptions;
import io.listguard.client.ListGuardClient;
import io.listguard.launcher.ClusterProcess;
import io.listguard.launcher.LocalCluster;
import io.listguard.launcher.ProcessRole;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;

/**
 * Prints the index's CPU time, allocation and peer requests per read, under an open-loop mix of one
 * listing to two lookups. Every answer is checked. README.md has the command.
 */
public final class ReadCost {
  private static final int NODE_COUNT = Integer.getInteger("nodes", 3);
  private static final int READ_RATE = Integer.getInteger("rate", 6000);
  private static final int CLIENT_COUNT = 100;
  private static final int READS_PER_CREATE = 300;

  private record SizeClass(int fileCount, int directoryCount, double share) {
    String getPath(int index) {
      return "/warehouse/sales.db/table-%d/year=2027/job-%d".formatted(fileCount, index);
    }
  }

  private static final List<SizeClass> SIZE_CLASSES =
      List.of(
          new SizeClass(10, 300, 0.40),
          new SizeClass(100, 60, 0.35),
          new SizeClass(1000, 8, 0.18),
          new SizeClass(3000, 2, 0.07));

  private final LocalCluster cluster;
  private final List<ListGuardClient> clients = new ArrayList<>();
  private final Random random = new Random(1);
  private final Queue<Throwable> failures = new ConcurrentLinkedQueue<>();

  private ReadCost(LocalCluster cluster) {
    this.cluster = cluster;
    for (int i = 0; i < CLIENT_COUNT; i++) {
      clients.add(
          ListGuardClient.builder()
              .environment(cluster.getEnvironment())
              .timeout(Duration.ofSeconds(50))
              .build());
    }
  }

  public static void main(String[] arguments) throws Exception {
    try (LocalCluster cluster =
        LocalCluster.builder(Path.of(arguments[0]))
            .setBasePort(Integer.getInteger("base-port", 16000))
            .setIndexNodeCount(NODE_COUNT)
            .setStoreNodeCount(1)
            .setGatewayCount(0)
            .setTlsEnabled(true)
            .setMaxLag(Duration.ofSeconds(90))
            .set("reconciler.copy-delay-percent", "100000")
            .set("reconciler.ownership-grace", "1h")
            .set("replication.election-timeout", "3s")
            .set("storage.block-cache-size", "64MiB")
            .set("storage.write-buffer-size", "64MiB")
            .addJvmOptions(ProcessRole.INDEX, System.getProperty("jvm", "-Xmx600m").split(" "))
            .start()) {
      new ReadCost(cluster).measureReads();
    }
    System.exit(0);
  }

  private void measureReads() throws Exception {
    createFiles();
    runLoad(Integer.getInteger("warm-up-seconds", 40));
    for (int run = 0; run < Integer.getInteger("runs", 2); run++) {
      Map<String, Double> before = readTotals();
      long[] latencies = runLoad(10);
      var text = new StringBuilder();
      readTotals()
          .forEach(
              (name, total) -> {
                double perRead = (total - before.getOrDefault(name, 0.0)) / latencies.length;
                text.append(perRead < 0.0005 ? "" : " %s=%.3f".formatted(name, perRead));
              });
      System.out.printf(
          "p50_ms=%.2f p99_ms=%.2f; per read:%s%n",
          latencies[latencies.length / 2] / 1e6,
          latencies[latencies.length * 99 / 100] / 1e6,
          text);
    }
  }

  private static String formatName(int index) {
    return "/part-" + (100_000 + index) + "-5c1e8a52-9d7b-4c0e-8f3a-2b6d9e1f7a40.snappy.parquet";
  }

  private void createFiles() throws Exception {
    var permits = new Semaphore(256);
    clients.get(0).createDirectories("/written");
    for (SizeClass size : SIZE_CLASSES) {
      for (int directory = 0; directory < size.directoryCount(); directory++) {
        clients.get(0).createDirectories(size.getPath(directory));
        for (int file = 0; file < size.fileCount(); file++) {
          permits.acquire();
          trackCall(createFile(size.getPath(directory) + formatName(file)), permits::release);
        }
      }
    }
    permits.acquire(256);
  }

  private CompletableFuture<?> createFile(String path) {
    return clients.get(0).putAsync(path, new byte[0], CreateOptions.OVERWRITE);
  }

  private void trackCall(CompletableFuture<?> call, Runnable onEnd) {
    call.whenComplete(
        (value, failure) -> {
          if (failure != null) {
            failures.add(failure);
          }
          onEnd.run();
        });
  }

  /** Returns the sorted latencies. The limit of calls in flight matters only in a cold JVM. */
  private long[] runLoad(int seconds) throws InterruptedException {
    Queue<Long> latencies = new ConcurrentLinkedQueue<>();
    var permits = new Semaphore(2000);
    long endNanos = System.nanoTime() + seconds * 1_000_000_000L;
    long dueNanos = System.nanoTime();
    for (int number = 0; System.nanoTime() < endNanos; number++) {
      dueNanos += (long) (random.nextExponential() * 1e9 / READ_RATE);
      if (dueNanos > System.nanoTime()) {
        LockSupport.parkNanos(1_000_000);
      }
      long startNanos = Math.min(dueNanos, System.nanoTime());
      permits.acquire();
      trackCall(
          startRead(number),
          () -> {
            latencies.add(System.nanoTime() - startNanos);
            permits.release();
          });
      if (number % READS_PER_CREATE == 0) {
        trackCall(createFile("/written/" + dueNanos), () -> {});
      }
    }
    permits.acquire(2000);
    if (!failures.isEmpty()) {
      throw new IllegalStateException(failures.size() + " calls failed", failures.peek());
    }
    return latencies.stream().mapToLong(Long::longValue).sorted().toArray();
  }

  private CompletableFuture<?> startRead(int number) {
    int classIndex = 0;
    for (double share = random.nextDouble();
        classIndex < SIZE_CLASSES.size() - 1 && share > SIZE_CLASSES.get(classIndex).share(); ) {
      share -= SIZE_CLASSES.get(classIndex++).share();
    }
    SizeClass size = SIZE_CLASSES.get(classIndex);
    // The popularity of directories is close to Zipf's distribution with exponent 1.
    String path = size.getPath((int) Math.pow(size.directoryCount() + 1, random.nextDouble()) - 1);
    ListGuardClient client = clients.get(random.nextInt(CLIENT_COUNT));
    if (number % 3 == 0) {
      return client
          .listAsync(path)
          .thenAccept(listing -> checkAnswer(path, listing.getEntryCount() == size.fileCount()));
    }
    boolean isPresent = number % 20 != 1;
    String file = path + formatName(random.nextInt(size.fileCount())) + (isPresent ? "" : ".crc");
    return client.existsAsync(file).thenAccept(exists -> checkAnswer(file, exists == isPresent));
  }

  private static void checkAnswer(String path, boolean isCorrect) {
    if (!isCorrect) {
      throw new AssertionError("Wrong answer for " + path);
    }
  }

  private Map<String, Double> readTotals() throws IOException {
    Map<String, Double> totals = new TreeMap<>();
    for (ClusterProcess node : cluster.getProcesses(ProcessRole.INDEX)) {
      addThreadTimes(node.findHandle().orElseThrow().pid(), totals);
      for (String line :
          node.readMetrics(cluster.getEnvironment().get("LISTGUARD_TOKEN")).split("\n")) {
        String name = null;
        if (line.matches("listguard_peer_requests_total.*(read_|timestamp|get_term).*")) {
          name = line.split("\"")[1];
        } else if (line.matches("jvm_gc_memory_allocated_bytes.*|jvm_memory_used.*Eden.*")) {
          name = "allocated_bytes";
        }
        if (name != null) {
          totals.merge(name, Double.valueOf(line.substring(line.lastIndexOf(' '))), Double::sum);
        }
      }
    }
    return totals;
  }

  /** Leaves out the compiler threads, which take minutes to finish on a few cores. */
  private static void addThreadTimes(long processId, Map<String, Double> totals)
      throws IOException {
    try (Stream<Path> threads = Files.list(Path.of("/proc/" + processId + "/task"))) {
      for (Path thread : threads.toList()) {
        try {
          String name = Files.readString(thread.resolve("comm"));
          String[] fields = Files.readString(thread.resolve("schedstat")).trim().split(" ");
          if (!name.matches("(?s)C[12] Compiler.*")) {
            double micros = Long.parseLong(fields[0]) / 1e3;
            totals.merge("cpu_us", micros, Double::sum);
            totals.merge("cpu_us.client", name.startsWith("client") ? micros : 0, Double::sum);
            totals.merge("context_switches", Double.valueOf(fields[2]), Double::sum);
          }
        } catch (NoSuchFileException ended) {
          // Only idle threads end.
        }
      }
    }
  }
}
