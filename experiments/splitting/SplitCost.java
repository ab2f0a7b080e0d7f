package io.listguard.verification.scale;

import io.listguard.client.ListGuardClient;
import io.listguard.common.Units;
import io.listguard.server.NodeSettings;
import io.listguard.server.storage.DurableFiles;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.function.IntFunction;
import picocli.CommandLine;
import picocli.CommandLine.Option;

/**
 * Alternates split policies on one cluster, and prints the index nodes' CPU for each kind of call
 * and size of directory (journal/142-split-policy.md). Round 0 is the warm-up.
 */
public final class SplitCost extends ScenarioCommand {
  private static final int NODE_COUNT = 3;

  @Option(names = "--policies", split = ",", paramLabel = "THRESHOLD:FAN_OUT")
  private String[] policies = {"2048:18", "256:18", "16384:18", "2048:6", "2048:3"};

  @Option(names = "--sizes", split = ",")
  private int[] directorySizes = {1000, 10_000, 100_000};

  @Option(names = "--files", description = "The least number of files in each size class.")
  private int fileCount = 30_000;

  @Option(names = "--rounds")
  private int roundCount = 3;

  @Option(names = "--writers", description = "Creates in flight in a directory of 100,000 files.")
  private int writerCount = 4000;

  @Option(names = "--validations")
  private int validationCount = 3000;

  private final List<ListGuardClient> readers = new ArrayList<>();
  private final Map<File, Long> cpuNanosByThread = new HashMap<>();
  private ScenarioContext context;
  private ClientPool writers;

  public static void main(String[] arguments) {
    System.exit(
        new CommandLine(new SplitCost())
            .registerConverter(Duration.class, Units::parseDuration)
            .execute(arguments));
  }

  @Override
  Duration getDefaultLag() {
    return Duration.ofSeconds(90);
  }

  @Override
  void runScenario(ScenarioContext context) throws IOException, InterruptedException {
    this.context = context;
    writers = context.createClients(96);
    for (int node = 0; node < NODE_COUNT; node++) {
      var address = context.getIndexNode(node).getSettings().get(NodeSettings.CLIENT_ADDRESS);
      readers.add(context.createClientBuilder().fixedEndpoints(address.toString()).build());
    }
    for (int round = 0; round <= roundCount; round++) {
      for (String policy : policies) {
        DurableFiles.writeFile(
            Path.of(System.getenv("SPLIT_POLICY_FILE")), policy.replace(':', ' ').getBytes());
        Thread.sleep(500);
        for (int size : directorySizes) {
          System.out.printf("round %d policy %-8s size %6d", round, policy, size);
          // The reconciler copies files under _temporary only after 15 minutes.
          measureSize("/split/_temporary/" + round + "-" + policy + "-" + size + "-", size);
          System.out.println();
        }
      }
    }
  }

  private void measureSize(String pathPrefix, int size) throws IOException {
    int directoryCount = Math.max(1, fileCount / size);
    var files = JobFiles.withStyle(JobFiles.NameStyle.SPARK);
    long digest = 0;
    for (int index = 0; index < size; index++) {
      digest += ListingDigest.hashEntry(files.getName(index), 0);
    }
    long expectedDigest = digest;
    for (int directory = 0; directory < directoryCount; directory++) {
      context.getClient().createDirectories(pathPrefix + directory);
    }
    measureCalls(
        "create",
        directoryCount * size,
        (int) ((long) writerCount * directoryCount * size / 100_000),
        index ->
            writers.createFile(
                pathPrefix + index % directoryCount + "/" + files.getName(index / directoryCount),
                new byte[0]));
    IntFunction<CompletableFuture<Void>> listDirectory =
        index ->
            readers
                .get(index % NODE_COUNT)
                .listAsync(pathPrefix + index / NODE_COUNT % directoryCount)
                .thenAccept(
                    listing -> {
                      // Later listings reuse the blocks that the first one received.
                      ViolationException.checkAnswer("The entry count", (long) size, (long) listing.getEntryCount());
                      if (index < NODE_COUNT * directoryCount) {
                        ViolationException.checkAnswer(
                            "The digest", expectedDigest, ListingDigest.hashListing(listing));
                      }
                    });
    measureCalls("cold", NODE_COUNT * directoryCount, NODE_COUNT, listDirectory);
    measureCalls("validation", validationCount, 4 * NODE_COUNT, listDirectory);
  }

  private <T> void measureCalls(
      String name, int callCount, int concurrency, IntFunction<CompletableFuture<T>> call) {
    var maxNanos = new LongAccumulator(Math::max, 0);
    long startCpuNanos = readIndexCpuNanos();
    double rate =
        context.runCalls(
            callCount,
            concurrency,
            index -> {
              long startNanos = System.nanoTime();
              return call.apply(index)
                  .thenRun(() -> maxNanos.accumulate(System.nanoTime() - startNanos));
            });
    System.out.printf(
        " | %s %.0f us, %.0f /s, max %.0f ms",
        name, (readIndexCpuNanos() - startCpuNanos) / 1e3 / callCount, rate, maxNanos.get() / 1e6);
  }

  /** Leaves out the JIT compiler, the collector and RocksDB's threads, which run in bursts. */
  private long readIndexCpuNanos() {
    for (int node = 0; node < NODE_COUNT; node++) {
      long pid = context.getIndexNode(node).findHandle().orElseThrow().pid();
      for (File thread : new File("/proc/" + pid + "/task").listFiles()) {
        try {
          String name = Files.readString(thread.toPath().resolve("comm")).strip();
          if (!name.matches("(C[12] |G1 |GC |rocksdb).*")) {
            String statistics = Files.readString(thread.toPath().resolve("schedstat"));
            cpuNanosByThread.put(thread, Long.parseLong(statistics.split(" ")[0]));
          }
        } catch (IOException e) {
          // The thread has ended.
        }
      }
    }
    return cpuNanosByThread.values().stream().mapToLong(Long::longValue).sum();
  }
}
