import com.google.common.io.MoreFiles;
import com.sun.management.OperatingSystemMXBean;
import io.listguard.client.CreateOptions;
import io.listguard.client.ListGuardClient;
import io.listguard.client.listing.ListOptions;
import io.listguard.client.listing.Listing;
import io.listguard.launcher.LocalCluster;
import io.listguard.launcher.ProcessRole;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.stream.Stream;

/**
 * Measures the CPU time per listing of one size class, in a closed loop against a running local
 * cluster. See journal/063-listing-cost.md.
 *
 * <pre>
 * java -cp CLASS_PATH ListingLoad.java CLUSTER_DIRECTORY SECONDS MODE:FILES:DIRECTORIES...
 * </pre>
 *
 * MODE is create, cold (each directory once per node), first, repeat, recursive, single (one caller;
 * with a tiny listing.cache-size each call is a load) or merged (generated objects, 100,000 files).
 */
public final class ListingLoad {
  private static volatile long checksum;

  public static void main(String[] arguments) throws Exception {
    LocalCluster cluster = LocalCluster.open(Path.of(arguments[0]));
    for (String step : List.of(arguments).subList(2, arguments.length)) {
      String[] fields = step.split(":");
      List<ListGuardClient> clients =
          Stream.of(cluster.getEnvironment().get("LISTGUARD_ENDPOINTS").split(","))
              .map(node -> ListGuardClient.builder().environment(cluster.getEnvironment()).fixedEndpoints(node))
              .map(builder -> builder.timeout(Duration.ofMinutes(1)))
              .map(builder -> builder.listingCacheSize(fields[0].equals("repeat") ? 1 << 28 : 0).build())
              .toList();
      for (ListGuardClient client : clients) {
        client.createDirectories("/load/_temporary/size-" + fields[1]);
      }
      long start = System.nanoTime();
      long end = start + Long.parseLong(arguments[1]) * 1_000_000_000;
      long serverNanos = readServerCpuNanos(cluster);
      long clientNanos = readClientCpuNanos();
      int count = runStep(clients, fields[0], Integer.parseInt(fields[1]), Integer.parseInt(fields[2]), end);
      System.out.printf(
          "%-22s %9.1f/s  server %9.1f us  client %9.1f us%n",
          step,
          count * 1e9 / (System.nanoTime() - start),
          (readServerCpuNanos(cluster) - serverNanos) / 1e3 / count,
          (readClientCpuNanos() - clientNanos) / 1e3 / count);
      clients.forEach(ListGuardClient::close);
    }
  }

  private static int runStep(
      List<ListGuardClient> clients, String mode, int fileCount, int directoryCount, long endNanos) {
    IntFunction<String> directory =
        i -> mode.equals("merged")
            ? "/warehouse/table-%05d/day=000".formatted(i % directoryCount)
            : "/load/_temporary/size-" + fileCount + "/job-" + i % directoryCount;
    IntFunction<ListGuardClient> client = i -> clients.get(i % clients.size());
    if (mode.equals("create")) {
      return runCalls(
          512,
          i -> i < fileCount * directoryCount,
          i -> client.apply(i).putAsync(
              directory.apply(i) + "/" + formatName(i % directoryCount, i / directoryCount),
              new byte[0],
              CreateOptions.OVERWRITE.withParents()));
    }
    ListOptions options = mode.equals("recursive") ? ListOptions.RECURSIVE : ListOptions.CHILDREN;
    boolean cold = mode.equals("cold");
    return runCalls(
        mode.equals("first") || mode.equals("repeat") ? 96 : 1,
        i -> cold ? i < directoryCount * clients.size() : System.nanoTime() < endNanos,
        i -> client.apply(i).listAsync(directory.apply(i / clients.size()), options)
            .thenAccept(listing -> readEntries(listing, fileCount)));
  }

  private static String formatName(int directory, int file) {
    return directory % 2 == 0
        ? "part-%05d-%s-c000.snappy.parquet".formatted(file, new UUID(directory, 1))
        : "20270108_031500_00042_abcde_" + UUID.nameUUIDFromBytes(("" + file).getBytes());
  }

  private static void readEntries(Listing listing, int expectedCount) {
    long sum = 0;
    int count = 0;
    for (var cursor = listing.openCursor(); cursor.advance(); count++) {
      sum += cursor.getLength() + cursor.getNameBytes()[cursor.getNameLength() - 1];
    }
    if (count != expectedCount) {
      throw new AssertionError("The listing has " + count + " entries, not " + expectedCount);
    }
    checksum = sum;
  }

  private static int runCalls(int concurrency, IntPredicate proceed, IntFunction<CompletableFuture<?>> call) {
    var permits = new Semaphore(concurrency);
    int count = 0;
    for (; proceed.test(count); count++) {
      permits.acquireUninterruptibly();
      call.apply(count)
          .whenComplete(
              (value, failure) -> {
                if (failure != null) {
                  failure.printStackTrace();
                  System.exit(1);
                }
                permits.release();
              });
    }
    permits.acquireUninterruptibly(concurrency);
    return count;
  }

  /** Leaves out the compiler threads, which need minutes to finish on a busy machine. */
  private static long readServerCpuNanos(LocalCluster cluster) throws IOException {
    long nanos = 0;
    for (var node : cluster.getProcesses(ProcessRole.INDEX)) {
      for (Path thread : MoreFiles.listFiles(Path.of("/proc/" + node.findHandle().orElseThrow().pid(), "task"))) {
        if (!Files.readString(thread.resolve("comm")).contains("Compiler")) {
          nanos += Long.parseLong(Files.readString(thread.resolve("schedstat")).split(" ")[0]);
        }
      }
    }
    return nanos;
  }

  private static long readClientCpuNanos() {
    return ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getProcessCpuTime();
  }
}
