import io.listguard.common.Settings;
import io.listguard.objectstore.CopySource;
import io.listguard.objectstore.ListRequest;
import io.listguard.objectstore.ObjectMetadata;
import io.listguard.objectstore.ObjectStore;
import io.listguard.objectstore.s3.S3Config;
import io.listguard.objectstore.s3.S3ObjectStore;
import io.listguard.protocol.rpc.EventLoops;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Sends the store requests of the main job to new simulator processes, and prints their CPU time per
 * request (journal/971). A file's life is a PUT, a COPY, a GET, two DELETEs and its share of listings.
 * Arguments: an empty directory, the first port, the process count, files/s, the number of 10 s
 * rounds, and any further settings as KEY=VALUE.
 *
 * <p>Run with {@code java -cp 'DISTRIBUTION/lib/*' StoreLoad.java}.
 */
public final class StoreLoad {
  private static final int JOB_FILE_COUNT = 1000;
  private static final int LEASE_COUNT = 1000;
  private static final int ROUND_SECONDS = 10;

  private final List<ObjectStore> stores = new ArrayList<>();
  private final LongAdder requestCount = new LongAdder();
  private final EventLoops loops = new EventLoops("client", 1, Duration.ofMillis(1));
  private long fileCount;

  public static void main(String[] arguments) throws Exception {
    int port = Integer.parseInt(arguments[1]);
    int processCount = Integer.parseInt(arguments[2]);
    Map<String, String> account =
        Map.of("store.bucket", "load", "store.access-key", "key", "store.secret-key", "secret");
    var load = new StoreLoad();
    List<Process> processes = new ArrayList<>();
    try {
      for (int index = 0; index < processCount; index++) {
        String address = "127.0.0.1:" + (port + 2 * index);
        Map<String, String> settings = new HashMap<>(account);
        settings.put("simulator.index", Integer.toString(index));
        settings.put("simulator.address", address);
        settings.put("simulator.data-directory", arguments[0] + "/data-" + index);
        settings.put("simulator.list-lag", "5s");
        settings.put("simulator.delete-lag", "5s");
        settings.put("simulator.latency", "20ms");
        settings.put("simulator.poll-interval", "1ms");
        settings.put("simulator.threads", "2");
        settings.put("simulator.generated-objects", "2000000000");
        settings.put(
            "simulator.peers",
            IntStream.range(0, processCount)
                .mapToObj(peer -> "127.0.0.1:" + (port + 2 * peer + 1))
                .collect(Collectors.joining(",")));
        for (String setting : List.of(arguments).subList(5, arguments.length)) {
          settings.put(setting.split("=")[0], setting.split("=")[1]);
        }
        Path file = Path.of(arguments[0], index + ".properties");
        Files.write(file, settings.entrySet().stream().map(Object::toString).toList());
        String classPath = System.getProperty("java.class.path");
        String mainClass = "io.listguard.simulator.Simulator";
        processes.add(
            new ProcessBuilder(
                    "java", "-Xms2g", "-Xmx2g", "-XX:+UseTransparentHugePages", "-cp", classPath,
                    mainClass, "--config", "" + file)
                .inheritIO()
                .start());
        System.out.println("pid " + processes.get(index).pid());
        Settings client =
            Settings.of("load", account)
                .withAll(Map.of("store.endpoint", "http://" + address, "store.region", "local"));
        load.stores.add(new S3ObjectStore(S3Config.fromSettings(client), load.loops));
      }
      Thread.sleep(4000L * processCount);
      load.startFiles(Integer.parseInt(arguments[3]));
      for (int round = 0; round < Integer.parseInt(arguments[4]); round++) {
        long clientMicros = readCpuMicros(ProcessHandle.current().pid());
        long storeMicros = processes.stream().mapToLong(each -> readCpuMicros(each.pid())).sum();
        Thread.sleep(1000L * ROUND_SECONDS);
        long count = load.requestCount.sumThenReset();
        System.out.printf(
            "%d requests/s, client %.1f us, store %.1f us%n",
            count / ROUND_SECONDS,
            (readCpuMicros(ProcessHandle.current().pid()) - clientMicros) / (double) count,
            (processes.stream().mapToLong(each -> readCpuMicros(each.pid())).sum() - storeMicros)
                / (double) count);
      }
    } finally {
      processes.forEach(Process::destroyForcibly);
      Runtime.getRuntime().halt(0);
    }
  }

  /** Leaves out the compiler's threads. */
  private static long readCpuMicros(long pid) {
    long micros = 0;
    for (var task : Path.of("/proc/" + pid + "/task").toFile().listFiles()) {
      try {
        String stat = Files.readString(task.toPath().resolve("stat"));
        String[] fields = stat.substring(stat.lastIndexOf(')') + 2).split(" ");
        if (!stat.contains("Compiler")) {
          micros += (Long.parseLong(fields[11]) + Long.parseLong(fields[12])) * 10_000;
        }
      } catch (IOException e) {
        // The thread has ended.
      }
    }
    return micros;
  }

  /** Raises the rate over the first 10 s, while the compilers run. */
  private void startFiles(int filesPerSecond) {
    long startNanos = System.nanoTime();
    Runnable startDueFiles =
        () -> {
          double seconds = (System.nanoTime() - startNanos) / 1e9;
          double dueCount = filesPerSecond * (seconds < 10 ? seconds * seconds / 20 : seconds - 5);
          while (fileCount < dueCount) {
            runFile(fileCount++);
          }
        };
    loops.getGroup().scheduleAtFixedRate(startDueFiles, 0, 1, TimeUnit.MILLISECONDS);
  }

  private void runFile(long number) {
    ObjectStore store = stores.get((int) (number % stores.size()));
    long job = number / JOB_FILE_COUNT;
    String leasePrefix = ".listguard/staging/%04x-7f3a9c21-".formatted(number % LEASE_COUNT * 61);
    String stagingKey = leasePrefix + Long.toHexString(number * 0x9e3779b97f4a7c15L);
    String directory = "tables/database-" + job % 8 + "/table-" + job % 64 + "/job-" + job + "/";
    String key =
        directory + "part-" + (10_000 + number % JOB_FILE_COUNT) + "-" + new UUID(~job, job * 31)
            + "-c000.snappy.parquet";
    ByteBuffer content = ByteBuffer.allocate(256);
    new SplittableRandom(number).nextBytes(content.array());
    CompletableFuture<?> life =
        count(store.putObject(stagingKey, content, ObjectMetadata.EMPTY, getDeadline()), 2)
            .thenCompose(
                etag ->
                    count(
                        store.copyObject(
                            new CopySource(stagingKey, etag), key, ObjectMetadata.EMPTY, getDeadline()),
                        2))
            .thenCompose(etag -> count(store.readObject(key, etag, 0, ByteBuffer.allocate(256)), 2))
            .thenCompose(unused -> count(store.deleteObject(stagingKey, getDeadline(), null), 2))
            .thenCompose(unused -> listKeys(store, number % JOB_FILE_COUNT == 0, directory))
            .thenCompose(unused -> listKeys(store, number % 13 == 0, leasePrefix))
            .thenCompose(unused -> count(store.deleteObject(key, getDeadline(), null), 2))
            .thenCompose(unused -> listKeys(store, number % JOB_FILE_COUNT == 0, directory))
            .thenCompose(
                unused -> listKeys(store, number % 100 == 0, "warehouse/table-0000" + job % 10 + "/"));
    life.exceptionally(
        failure -> {
          System.out.println("failed: " + failure);
          return null;
        });
  }

  private CompletableFuture<?> listKeys(ObjectStore store, boolean due, String prefix) {
    return due
        ? count(store.listObjects(ListRequest.ofDirectory(prefix)), 0)
        : CompletableFuture.completedFuture(null);
  }

  private static Instant getDeadline() {
    return Instant.now().plusSeconds(60);
  }

  private <T> CompletableFuture<T> count(CompletableFuture<T> request, int delaySeconds) {
    return request.thenCompose(
        result -> {
          requestCount.increment();
          return loops.sleep(Duration.ofSeconds(delaySeconds)).thenApply(unused -> result);
        });
  }
}
