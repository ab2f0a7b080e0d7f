package io.listguard.hadoop.bench;

import static io.listguard.hadoop.bench.Figures.getMedianMillis;
import static io.listguard.hadoop.bench.Figures.printFigure;
import static io.listguard.hadoop.bench.FileNames.checkEqual;

import com.sun.management.OperatingSystemMXBean;
import io.listguard.client.Batch;
import io.listguard.client.CreateOptions;
import io.listguard.client.ListGuardClient;
import io.listguard.client.listing.Listing;
import io.listguard.common.Futures;
import io.listguard.hadoop.ListGuardFileSystem;
import io.listguard.protocol.listing.ListingEntry;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.FutureTask;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.IntFunction;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;

/**
 * Measures the latency and the CPU time of one Hadoop client JVM. benchmarks/hadoop-client runs it.
 */
public final class ClientCostBench {
  private static final int[] SIZES = {10, 100, 1000, 10_000, 100_000};
  private static final int[] DIRECTORY_COUNTS = {200, 100, 30, 10, 3};

  /** 935 entries a listing, on average. */
  private static final double[] CUMULATIVE_SHARES = {0.43, 0.8, 0.975, 0.9945, 1};

  private static final int PARTITION_COUNT = 10_000;
  private static final int READER_COUNT = 256;
  private static final int COLD_FILES_PER_WRITER = 5;
  private static final int SAMPLE_COUNT = 21;
  private static final byte[] CONTENT = new byte[256];

  private record Directory(Path path, int fileCount, long expectedHash) {}

  private final BenchOptions options;
  private final List<FileSystem> fileSystems;
  private final ListGuardClient client;
  private final List<List<Directory>> sizeClasses = new ArrayList<>();
  private final LongAdder entryCount = new LongAdder();

  private ClientCostBench(BenchOptions options) throws Exception {
    this.options = options;
    fileSystems = options.openFileSystems();
    client = ((ListGuardFileSystem) fileSystems.get(0)).getClient();
  }

  private void createSizeClasses(int count) throws Exception {
    for (int sizeClass = sizeClasses.size(); sizeClass < count; sizeClass++) {
      sizeClasses.add(new ArrayList<>());
      for (int number = 0; number < DIRECTORY_COUNTS[sizeClass]; number++) {
        sizeClasses.get(sizeClass).add(createJobOutput(SIZES[sizeClass], number));
      }
    }
  }

  private Directory createJobOutput(int fileCount, int number) throws Exception {
    String name = "sales.db/orders_" + fileCount + "/date=2027-01-09/run=" + number;
    return createDirectory(name, fileCount, FileNames::getName);
  }

  public static void main(String[] arguments) throws Exception {
    var bench = new ClientCostBench(new BenchOptions(arguments));
    for (String phase : bench.options.getWords("phases")) {
      switch (phase) {
        case "large" -> bench.measureLargeListings();
        case "glob" -> bench.measurePartitions();
        case "append" -> bench.measureAppends();
        case "wait" -> bench.measureWaiters();
        case "mix" -> bench.measureMix();
        case "writers" -> bench.measureWriters();
        case "cold-writers" -> bench.measureColdWriters();
        default -> throw new IllegalArgumentException("unknown phase " + phase);
      }
    }
  }

  /** Reuses the directory of an earlier run, which appears by one rename. */
  private Directory createDirectory(String name, int fileCount, IntFunction<String> getRelativePath)
      throws Exception {
    Path path = options.resolvePath(name);
    if (!client.exists(path.toString())) {
      String temporary = path + "-" + ThreadLocalRandom.current().nextLong();
      ClosedLoop.runAll(
          Math.min(fileCount, 256),
          fileCount,
          (caller, index) ->
              client.put(
                  temporary + "/" + getRelativePath.apply(index),
                  new byte[0],
                  CreateOptions.EXCLUSIVE.withParents()));
      client.rename(temporary, path.toString(), /* overwrite= */ false);
    }
    return new Directory(path, fileCount, FileNames.hashNames(IntStream.range(0, fileCount)));
  }

  private void measureLargeListings() throws Exception {
    Directory directory = createJobOutput(100_000, 0);
    Callable<FileStatus[]> list = () -> fileSystems.get(0).listStatus(directory.path());
    measureCalls("first_listing", directory, client::clearListingCache, list);
    measureCalls("repeated_listing", directory, () -> {}, list);
  }

  private void measurePartitions() throws Exception {
    Directory table =
        createDirectory(
            "partitioned",
            PARTITION_COUNT,
            index -> "customer=" + index + "/" + FileNames.getName(index));
    Callable<FileStatus[]> glob =
        () -> fileSystems.get(0).globStatus(new Path(table.path(), "customer=*/*.parquet"));
    measureCalls("first_glob", table, client::clearListingCache, glob);
    measureCalls("repeated_glob", table, () -> {}, glob);
    measureCalls(
        "first_list_files",
        table,
        client::clearListingCache,
        () -> {
          List<FileStatus> found = new ArrayList<>();
          for (var files = fileSystems.get(0).listFiles(table.path(), true); files.hasNext(); ) {
            found.add(files.next());
          }
          return found.toArray(FileStatus[]::new);
        });
  }

  /** Prints one caller's median time, its part in the library, and the JVM's mean CPU time. */
  private void measureCalls(
      String name, Directory directory, Runnable prepare, Callable<FileStatus[]> call)
      throws Exception {
    long[] libraryNanos = new long[SAMPLE_COUNT];
    long[] totalNanos = new long[SAMPLE_COUNT];
    ClosedLoop.Operation operation =
        (caller, index) -> {
          prepare.run();
          long startNanos = System.nanoTime();
          FileStatus[] statuses = call.call();
          libraryNanos[index % SAMPLE_COUNT] = System.nanoTime() - startNanos;
          checkEqual(directory, directory.expectedHash(), FileNames.hashNames(statuses));
          totalNanos[index % SAMPLE_COUNT] = System.nanoTime() - startNanos;
        };
    new ClosedLoop(1, options.getDuration("warm-up-seconds")).run(operation);
    long startCpuNanos = getCpuNanos();
    ClosedLoop.runAll(1, SAMPLE_COUNT, operation);
    printFigure(name + "_cpu_ms", (getCpuNanos() - startCpuNanos) / 1e6 / SAMPLE_COUNT);
    printFigure(name + "_ms", getMedianMillis(totalNanos));
    printFigure(name + "_library_ms", getMedianMillis(libraryNanos));
  }

  /** Appends jobs to the partitions of a table as the atomic committer does, and lists them. */
  private void measureAppends() throws Exception {
    List<String> partitions = IntStream.range(0, 100).mapToObj(day -> "/day=" + day).toList();
    // The first append includes the compilation of the nodes' code.
    for (String round : List.of("first", "second", "third")) {
      String table = options.resolvePath("table-" + System.nanoTime()).toString();
      Directory job =
          createDirectory(
              table + "-job",
              100_000,
              index -> "day=" + index % 100 + "/" + FileNames.getName(index));
      for (String partition : partitions) {
        client.put(table + partition + "/old", CONTENT, CreateOptions.EXCLUSIVE.withParents());
      }
      long startNanos = System.nanoTime();
      var batch = new Batch();
      var sources = startListings(job.path().toString(), partitions).iterator();
      for (String partition : partitions) {
        for (ListingEntry entry : sources.next().join()) {
          String suffix = partition + "/" + entry.name();
          batch.rename(job.path() + suffix, table + suffix, /* overwrite= */ false);
        }
      }
      printFigure(round + "_append_planning_ms", (System.nanoTime() - startNanos) / 1e6);
      client.apply(batch);
      long commitNanos = System.nanoTime();
      long hash = -partitions.size() * FileNames.hashName("old");
      for (var listing : startListings(table, partitions)) {
        hash += listing.join().stream().mapToLong(entry -> FileNames.hashName(entry.name())).sum();
      }
      printFigure(round + "_append_listing_ms", (System.nanoTime() - commitNanos) / 1e6);
      printFigure(round + "_append_ms", (commitNanos - startNanos) / 1e6);
      checkEqual(table, job.expectedHash(), hash);
    }
  }

  private List<CompletableFuture<Listing>> startListings(String table, List<String> partitions) {
    return partitions.stream().map(partition -> client.listAsync(table + partition)).toList();
  }

  /** Each waiter has its own client. Times run from the start of the commit. */
  private void measureWaiters() throws Exception {
    List<ListGuardClient> waiters =
        Stream.generate(ListGuardClient::fromEnvironment).limit(2000).toList();
    long[] slowestNanos = new long[SAMPLE_COUNT];
    for (int round = 0; round < SAMPLE_COUNT; round++) {
      String job =
          createDirectory("job-" + System.nanoTime(), 1, index -> "_SUCCESS").path().toString();
      var results =
          Futures.mapAll(
              waiters,
              waiter -> waiter.waitForPathAsync(job + "-output/_SUCCESS", Duration.ofMinutes(1)));
      Thread.sleep(round == 0 ? 2000 : 300);
      if (round == SAMPLE_COUNT - 1) {
        printFigure("wait_index_cores", measureIndexCores());
      }
      checkEqual(job, false, results.isDone());
      long startNanos = System.nanoTime();
      client.rename(job, job + "-output");
      checkEqual(job, false, results.join().contains(false));
      slowestNanos[round] = System.nanoTime() - startNanos;
    }
    printFigure("wait_idle_index_cores", measureIndexCores());
    printFigure("wait_first_slowest_ms", slowestNanos[0] / 1e6);
    printFigure("wait_median_slowest_ms", getMedianMillis(slowestNanos));
  }

  /** Returns the mean CPU use of the local cluster's index nodes during one round of watches. */
  private static double measureIndexCores() throws InterruptedException {
    LongSupplier getCpuMillis =
        () ->
            Stream.of(System.getenv().getOrDefault("INDEX_PROCESS_IDS", "").split("\\s+"))
                .map(id -> ProcessHandle.of(Long.parseLong(id)).orElseThrow().info())
                .mapToLong(info -> info.totalCpuDuration().orElseThrow().toMillis())
                .sum();
    long startMillis = getCpuMillis.getAsLong();
    Thread.sleep(5000);
    return (getCpuMillis.getAsLong() - startMillis) / 5000.0;
  }

  private void measureMix() throws Exception {
    createSizeClasses(SIZES.length);
    int rate = options.getInteger("listing-rate");
    ClosedLoop.Operation list =
        (caller, index) -> listDirectory(caller, chooseDirectory(chooseSizeClass(index)));
    new OpenLoop(READER_COUNT, rate, options.getDuration("warm-up-seconds")).run(list);
    entryCount.reset();
    long startCpuNanos = getCpuNanos();
    OpenLoop.Result result =
        new OpenLoop(READER_COUNT, rate, options.getDuration("seconds")).run(list);
    double seconds = result.latencyNanos().length / result.operationsPerSecond();
    printFigure("mix_cpu_cores", (getCpuNanos() - startCpuNanos) / 1e9 / seconds);
    printFigure("mix_listings_per_second", result.operationsPerSecond());
    printFigure("mix_entries_per_second", entryCount.sum() / seconds);
    for (int size : SIZES) {
      printFigure(
          "mix_listing_" + size + "_p99_ms",
          result.getP99Millis(index -> SIZES[chooseSizeClass(index)] == size));
    }
  }

  private static int chooseSizeClass(int index) {
    double sample = new SplittableRandom(index).nextDouble();
    return (int) Arrays.stream(CUMULATIVE_SHARES).filter(share -> share <= sample).count();
  }

  /** The popularity is log-uniform, which approximates Zipf with exponent 1. */
  private Directory chooseDirectory(int sizeClass) {
    List<Directory> directories = sizeClasses.get(sizeClass);
    double rank = Math.pow(directories.size() + 1, ThreadLocalRandom.current().nextDouble());
    return directories.get((int) rank - 1);
  }

  /** Half of the listings are first listings. */
  private void listDirectory(int caller, Directory directory) throws IOException {
    var fileSystem = (ListGuardFileSystem) getFileSystem(caller);
    if (ThreadLocalRandom.current().nextBoolean()) {
      fileSystem.getClient().clearListingCache(directory.path().toString());
    }
    FileStatus[] statuses = fileSystem.listStatus(directory.path());
    checkEqual(directory, directory.expectedHash(), FileNames.hashNames(statuses));
    entryCount.add(statuses.length);
  }

  /** All writers start at once, as the first calls of this JVM. */
  private void measureColdWriters() throws Exception {
    Path directory = options.resolvePath("cold-" + ThreadLocalRandom.current().nextLong());
    int writerCount = options.getIntegers("callers").get(0);
    var failures = new ConcurrentSkipListMap<Integer, IOException>();
    var maxNanos = new LongAccumulator(Math::max, 0);
    ClosedLoop.Result result =
        ClosedLoop.runAll(
            writerCount,
            COLD_FILES_PER_WRITER * writerCount,
            (caller, index) -> {
              long startNanos = System.nanoTime();
              try {
                createFile(caller, directory, index);
              } catch (IOException e) {
                failures.put(index, e);
              }
              maxNanos.accumulate(System.nanoTime() - startNanos);
            });
    printFigure("cold_writers_creates_per_second", result.getRate());
    printFigure("cold_writers_create_max_ms", maxNanos.get() / 1e6);
    printFigure("cold_writers_failure_count", failures.size());
    if (!failures.isEmpty()) {
      throw failures.firstEntry().getValue();
    }
    checkEqual(
        directory,
        FileNames.hashNames(IntStream.range(0, result.count())),
        FileNames.hashNames(fileSystems.get(0).listStatus(directory)));
  }

  private void measureWriters() throws Exception {
    createSizeClasses(2);
    // A cold JVM stalled under all writers at once (journal/236-client-latency.md).
    for (int callerCount : List.of(1, 16, 256)) {
      ClosedLoop.runAll(
          callerCount,
          100 * callerCount,
          (caller, index) -> {
            createFile(index, options.resolvePath("warm-up-" + callerCount), index);
            listDirectory(index, chooseDirectory(index % 2));
          });
    }
    runWriters(options.getDuration("warm-up-seconds"), /* prints= */ false);
    runWriters(options.getDuration("seconds"), /* prints= */ true);
  }

  /** Fills a new directory, which is listed twice a second, beside 500 small listings a second. */
  private void runWriters(Duration duration, boolean prints) throws Exception {
    Path directory = options.resolvePath("hot-" + ThreadLocalRandom.current().nextLong());
    fileSystems.get(0).mkdirs(directory);
    int writerCount = options.getIntegers("callers").get(0);
    ClosedLoop.runAll(writerCount + 2 * READER_COUNT, 0, (caller, index) -> {});
    var createCount = new LongAdder();
    long startCpuNanos = getCpuNanos();
    FutureTask<OpenLoop.Result> smallListings =
        startLoop(
            new OpenLoop(READER_COUNT, 500, duration),
            (caller, index) -> listDirectory(caller, chooseDirectory(index % 2)));
    FutureTask<OpenLoop.Result> hotListings =
        startLoop(
            new OpenLoop(8, 2, duration),
            (caller, index) -> {
              long acknowledgedCount = createCount.sum();
              FileStatus[] statuses = getFileSystem(caller).listStatus(directory);
              checkEqual(directory, true, statuses.length >= acknowledgedCount);
            });
    OpenLoop.Result creates =
        new OpenLoop(writerCount, options.getInteger("create-rate"), duration)
            .run(
                (caller, index) -> {
                  createFile(caller, directory, index);
                  createCount.increment();
                });
    double smallP99Millis = smallListings.get().getP99Millis(index -> true);
    double hotP99Millis = hotListings.get().getP99Millis(index -> true);
    long cpuNanos = getCpuNanos() - startCpuNanos;
    checkEqual(
        directory,
        FileNames.hashNames(IntStream.range(0, createCount.intValue())),
        FileNames.hashNames(fileSystems.get(0).listStatus(directory)));
    if (prints) {
      printFigure(
          "writers_cpu_cores", cpuNanos / 1e9 * creates.operationsPerSecond() / createCount.sum());
      printFigure("writers_creates_per_second", creates.operationsPerSecond());
      printFigure("writers_create_p99_ms", creates.getP99Millis(index -> true));
      printFigure("writers_small_listing_p99_ms", smallP99Millis);
      printFigure("writers_hot_listing_p99_ms", hotP99Millis);
    }
  }

  private void createFile(int caller, Path directory, int index) throws IOException {
    var path = new Path(directory, FileNames.getName(index));
    try (OutputStream output = getFileSystem(caller).create(path, false)) {
      output.write(CONTENT);
    }
  }

  private static FutureTask<OpenLoop.Result> startLoop(
      OpenLoop loop, ClosedLoop.Operation operation) {
    var task = new FutureTask<>(() -> loop.run(operation));
    new Thread(task).start();
    return task;
  }

  private FileSystem getFileSystem(int caller) {
    return fileSystems.get(caller % fileSystems.size());
  }

  private static long getCpuNanos() {
    return ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getProcessCpuTime();
  }
}
