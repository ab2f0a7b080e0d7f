import io.listguard.client.CreateOptions;
import io.listguard.client.DeleteMode;
import io.listguard.client.ListGuardClient;
import io.listguard.launcher.ClusterProcess;
import io.listguard.launcher.LocalCluster;
import io.listguard.launcher.ProcessRole;
import io.listguard.objectstore.s3.S3Config;
import io.listguard.objectstore.s3.S3ObjectStore;
import io.listguard.protocol.rpc.EventLoops;
import io.listguard.protocol.rpc.NettyTransport;
import io.listguard.protocol.rpc.Tls;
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
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Sends the calls of the `production` profile without its store traffic: files are empty and the
 * reconciler waits. So one node's share of that load fits four cores. Prints the CPU time of each
 * thread pool, the allocation and the peer requests per call. README.md has the command.
 */
public final class CallMix {
  private static final int NODE_COUNT = Integer.getInteger("nodes", 1);
  private static final int ENTRY_NODE_COUNT = Integer.getInteger("entry-nodes", NODE_COUNT);
  private static final int CALL_RATE = Integer.getInteger("rate", 9000);
  private static final int CLIENT_COUNT = Integer.getInteger("clients", 2700);
  private static final int FILE_DIVISOR = Integer.getInteger("file-divisor", 1);
  private static final boolean WRITES = !Boolean.getBoolean("reads-only");
  private static final boolean LISTINGS_ONLY = Boolean.getBoolean("listings-only");
  private static final int MAX_RUNNING_CALL_COUNT = Integer.getInteger("running", 1000);

  private record SizeClass(int fileCount, int directoryCount, double share) {
    String getPath(int index) {
      return "/warehouse/sales.db/table-%d/year=2027/job-%d".formatted(fileCount, index);
    }
  }

  private static final List<SizeClass> SIZE_CLASSES =
      List.of(
          new SizeClass(10, 1000 / FILE_DIVISOR, 0.40),
          new SizeClass(100, 400 / FILE_DIVISOR, 0.35),
          new SizeClass(1000, 60 / FILE_DIVISOR, 0.18),
          new SizeClass(10_000 / FILE_DIVISOR, 6, 0.05),
          new SizeClass(50_000 / FILE_DIVISOR, 2, 0.02));

  private record Repeat(long dueNanos, ListGuardClient client, String path, int fileCount) {}

  private final LocalCluster cluster;
  private final List<ListGuardClient> clients = new ArrayList<>();
  private final Random random = new Random(1);
  private final Queue<Throwable> failures = new ConcurrentLinkedQueue<>();
  private final Queue<Repeat> repeats = new ConcurrentLinkedQueue<>();
  private final Queue<String> writtenFiles = new ConcurrentLinkedQueue<>();
  private final List<List<String>> pathsByClass = new ArrayList<>();
  private final String runName = Long.toString(System.currentTimeMillis(), 36);

  private CallMix(LocalCluster cluster) throws IOException {
    this.cluster = cluster;
    Map<String, String> environment = cluster.getEnvironment();
    var loops = new EventLoops("generator", Integer.getInteger("loops", 1), Duration.ofMillis(1));
    var transport =
        new NettyTransport(
            loops,
            environment.get("LISTGUARD_TOKEN"),
            Tls.createClientContext(Path.of(environment.get("LISTGUARD_CA_CERTIFICATE"))),
            Duration.ofSeconds(20));
    var store = new S3ObjectStore(S3Config.fromEnvironment(environment), loops);
    String[] endpoints = environment.get("LISTGUARD_ENDPOINTS").split(",");
    for (int i = 0; i < CLIENT_COUNT; i++) {
      clients.add(
          ListGuardClient.builder()
              .environment(environment)
              .fixedEndpoints(endpoints[endpoints.length - 1 - i % ENTRY_NODE_COUNT])
              .transport(transport)
              .store(store)
              .timeout(Duration.ofSeconds(50))
              .build());
    }
    for (SizeClass size : SIZE_CLASSES) {
      pathsByClass.add(
          Stream.iterate(0, i -> i + 1).limit(size.directoryCount()).map(size::getPath).toList());
    }
  }

  /** The first run creates the files, and later runs in the same directory reuse them. */
  public static void main(String[] arguments) throws Exception {
    Path directory = Path.of(arguments[0]);
    boolean isNew = !LocalCluster.exists(directory);
    try (LocalCluster cluster = isNew ? createCluster(directory) : LocalCluster.open(directory)) {
      cluster.start();
      var mix = new CallMix(cluster);
      if (isNew) {
        mix.createFiles();
      }
      mix.measureCalls(directory);
    }
    System.exit(0);
  }

  private static LocalCluster createCluster(Path directory) throws IOException {
    return LocalCluster.builder(directory)
        .setBasePort(Integer.getInteger("base-port", 16000))
        .setIndexNodeCount(NODE_COUNT)
        .setStoreNodeCount(1)
        .setGatewayCount(0)
        .setTlsEnabled(true)
        .setMaxLag(Duration.ofSeconds(90))
        .set("cluster.partitions", System.getProperty("partitions", "18"))
        .set("reconciler.copy-delay-percent", "100000")
        .set("reconciler.ownership-grace", "1h")
        .set("replication.election-timeout", "3s")
        .addJvmOptions(ProcessRole.STORE, "-Xmx300m", "-XX:TieredStopAtLevel=1")
        .addJvmOptions(ProcessRole.INDEX, System.getProperty("jvm", "-Xms3g -Xmx3g").split(" "))
        .create();
  }

  private void measureCalls(Path directory) throws Exception {
    var permits = new Semaphore(32);
    for (ListGuardClient client : clients) {
      permits.acquire();
      trackCall(client.existsAsync("/"), permits::release);
    }
    clients.get(0).createDirectories("/written/" + runName);
    runLoad(Integer.getInteger("warm-up-seconds", 50));
    for (String step : System.getProperty("steps", "plain,plain,plain").split(",")) {
      boolean profiled = !step.equals("plain");
      if (profiled) {
        runProfiler("start,threads," + (step.equals("cpu") ? "event=cpu,interval=500us" : "alloc=64k"));
      }
      Map<String, Double> before = readTotals();
      long[] latencies = runLoad(10);
      var text = new StringBuilder();
      readTotals()
          .forEach(
              (name, total) -> {
                double perCall = (total - before.getOrDefault(name, 0.0)) / latencies.length;
                double minimum = name.startsWith("us.") ? 0.8 : 0.002;
                text.append(perCall < minimum ? "" : " %s=%.3g".formatted(name, perCall));
              });
      System.out.printf(
          "%s calls=%d p50_ms=%.2f p99_ms=%.1f; per call:%s%n",
          step,
          latencies.length,
          latencies[latencies.length / 2] / 1e6,
          latencies[latencies.length * 99 / 100] / 1e6,
          text);
      if (profiled) {
        runProfiler("stop,collapsed,threads,file=" + directory.resolveSibling(step + ".collapsed"));
      }
    }
  }

  /** Profiles the last node with the library that the variable PROFILER names. */
  private void runProfiler(String command) throws Exception {
    ClusterProcess node = cluster.getProcesses(ProcessRole.INDEX).get(NODE_COUNT - 1);
    String processId = Long.toString(node.findHandle().orElseThrow().pid());
    new ProcessBuilder(
            "jcmd", processId, "JVMTI.agent_load", System.getenv("PROFILER"), '"' + command + '"')
        .start()
        .waitFor();
  }

  private static String formatName(int index) {
    return "/part-" + (100_000 + index) + "-5c1e8a52-9d7b-4c0e-8f3a-2b6d9e1f7a40.snappy.parquet";
  }

  private void createFiles() throws Exception {
    var permits = new Semaphore(MAX_RUNNING_CALL_COUNT);
    for (SizeClass size : SIZE_CLASSES) {
      for (int directory = 0; directory < size.directoryCount(); directory++) {
        String path = size.getPath(directory);
        clients.get(0).createDirectories(path);
        for (int file = 0; file < size.fileCount(); file++) {
          permits.acquire();
          trackCall(createFile(clients.get(file % 30), path + formatName(file)), permits::release);
        }
      }
    }
    permits.acquire(MAX_RUNNING_CALL_COUNT);
  }

  private static CompletableFuture<?> createFile(ListGuardClient client, String path) {
    return client.putAsync(path, new byte[0], CreateOptions.EXCLUSIVE);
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

  /** Returns the sorted latencies of all calls, with 0 for a write. */
  private long[] runLoad(int seconds) throws InterruptedException {
    Queue<Long> latencies = new ConcurrentLinkedQueue<>();
    var permits = new Semaphore(MAX_RUNNING_CALL_COUNT);
    long endNanos = System.nanoTime() + seconds * 1_000_000_000L;
    long dueNanos = System.nanoTime();
    while (System.nanoTime() < endNanos) {
      dueNanos += (long) (random.nextExponential() * 1e9 / CALL_RATE);
      if (dueNanos > System.nanoTime()) {
        LockSupport.parkNanos(Math.max(500_000, dueNanos - System.nanoTime()));
      }
      long startNanos = System.nanoTime();
      // The limit matters only in a cold JVM.
      if (!permits.tryAcquire()) {
        permits.acquire();
        dueNanos = System.nanoTime();
      }
      // Of 11 calls, 2 are listings, 6 lookups, 2 creates and 1 a delete.
      int kind = random.nextInt(LISTINGS_ONLY ? 2 : WRITES ? 11 : 8);
      trackCall(
          kind < 2 ? startListing() : kind < 8 ? startLookup() : startWrite(kind < 10),
          () -> {
            latencies.add(kind < 8 ? System.nanoTime() - startNanos : 0);
            permits.release();
          });
    }
    permits.acquire(MAX_RUNNING_CALL_COUNT);
    if (!failures.isEmpty()) {
      throw new IllegalStateException(failures.size() + " calls failed", failures.peek());
    }
    return latencies.stream().mapToLong(Long::longValue).sorted().toArray();
  }

  private ListGuardClient chooseClient(boolean writes) {
    int readerCount = Math.max(NODE_COUNT, CLIENT_COUNT / 4);
    return clients.get(
        writes ? random.nextInt(readerCount, CLIENT_COUNT) : random.nextInt(readerCount));
  }

  private int chooseClassIndex() {
    int index = 0;
    for (double share = random.nextDouble();
        index < SIZE_CLASSES.size() - 1 && share > SIZE_CLASSES.get(index).share(); ) {
      share -= SIZE_CLASSES.get(index++).share();
    }
    return index;
  }

  /** The popularity of directories is close to Zipf's distribution with exponent 1. */
  private String chooseDirectory(int classIndex) {
    List<String> paths = pathsByClass.get(classIndex);
    return paths.get((int) Math.pow(paths.size() + 1, random.nextDouble()) - 1);
  }

  private CompletableFuture<?> startListing() {
    Repeat repeat = repeats.peek();
    if (repeat != null && repeat.dueNanos() < System.nanoTime()) {
      repeats.remove();
      return checkListing(repeat).thenRun(() -> repeat.client().clearListingCache(repeat.path()));
    }
    int classIndex = chooseClassIndex();
    var first =
        new Repeat(
            System.nanoTime() + 1_000_000_000L,
            chooseClient(false),
            chooseDirectory(classIndex),
            SIZE_CLASSES.get(classIndex).fileCount());
    repeats.add(first);
    return checkListing(first);
  }

  private static CompletableFuture<?> checkListing(Repeat call) {
    return call.client()
        .listAsync(call.path())
        .thenAccept(
            listing -> checkAnswer(call.path(), listing.getEntryCount() == call.fileCount()));
  }

  private CompletableFuture<?> startLookup() {
    int classIndex = chooseClassIndex();
    boolean isPresent = random.nextInt(30) != 0;
    String file =
        chooseDirectory(classIndex)
            + formatName(random.nextInt(SIZE_CLASSES.get(classIndex).fileCount()))
            + (isPresent ? "" : ".crc");
    return chooseClient(false)
        .existsAsync(file)
        .thenAccept(exists -> checkAnswer(file, exists == isPresent));
  }

  private CompletableFuture<?> startWrite(boolean creates) {
    String deleted = creates ? null : writtenFiles.poll();
    if (deleted != null) {
      return chooseClient(true).deleteAsync(deleted, DeleteMode.FILE);
    }
    String path = "/written/" + runName + "/part-" + System.nanoTime() + ".snappy.parquet";
    return createFile(chooseClient(true), path).thenRun(() -> writtenFiles.add(path));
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
        double scale = 1;
        if (line.startsWith("listguard_peer_requests_total")) {
          name = "peer." + line.split("\"")[1];
        } else if (line.matches("jvm_gc_memory_allocated_bytes.*|jvm_memory_used.*Eden.*")) {
          name = "allocated_kb";
          scale = 1e-3;
        }
        if (name != null) {
          totals.merge(
              name, scale * Double.valueOf(line.substring(line.lastIndexOf(' '))), Double::sum);
        }
      }
    }
    addSentSegments(totals);
    return totals;
  }

  /** Adds the TCP segments that the nodes have sent on their open connections. */
  private void addSentSegments(Map<String, Double> totals) throws IOException {
    List<String> owners = new ArrayList<>();
    for (ClusterProcess node : cluster.getProcesses(ProcessRole.INDEX)) {
      owners.add("pid=" + node.findHandle().orElseThrow().pid() + ",");
    }
    Process sockets = new ProcessBuilder("ss", "-tinpOH").start();
    for (String line : new String(sockets.getInputStream().readAllBytes()).split("\n")) {
      Matcher count = Pattern.compile(" segs_out:(\\d+)").matcher(line);
      if (owners.stream().anyMatch(line::contains) && count.find()) {
        totals.merge("segments", Double.valueOf(count.group(1)), Double::sum);
      }
    }
  }

  /** The sum leaves out the compiler threads, which take minutes to finish on a few cores. */
  private static void addThreadTimes(long processId, Map<String, Double> totals)
      throws IOException {
    try (Stream<Path> threads = Files.list(Path.of("/proc/" + processId + "/task"))) {
      for (Path thread : threads.toList()) {
        try {
          String pool = Files.readString(thread.resolve("comm")).split("[- #:\n]")[0];
          String[] fields = Files.readString(thread.resolve("schedstat")).trim().split(" ");
          double micros = Long.parseLong(fields[0]) / 1e3;
          totals.merge("us." + pool, micros, Double::sum);
          if (!pool.matches("C[12]")) {
            totals.merge("us", micros, Double::sum);
            totals.merge("wake_ups", Double.valueOf(fields[2]), Double::sum);
          }
        } catch (NoSuchFileException ended) {
          // Only idle threads end.
        }
      }
    }
  }
}
