import io.listguard.common.Settings;
import io.listguard.objectstore.CopySource;
import io.listguard.objectstore.ListPages;
import io.listguard.objectstore.ListRequest;
import io.listguard.objectstore.ObjectMetadata;
import io.listguard.objectstore.ObjectStore;
import io.listguard.objectstore.s3.S3Config;
import io.listguard.objectstore.s3.S3ObjectStore;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Sends the store requests of the main job to new simulator processes, and prints the CPU time per
 * file (journal/021). Arguments: an empty directory, the first port, the process count, files/s.
 *
 * <p>Run with {@code java -cp 'DISTRIBUTION/lib/*' StoreLoad.java}.
 */
public final class StoreLoad {
  private static final int JOB_FILE_COUNT = 250;
  private static final int MAX_PENDING_JOBS = 3;
  private static final int ROUND_FILE_COUNT = 25_000;

  public static void main(String[] arguments) throws Exception {
    int port = Integer.parseInt(arguments[1]);
    int processCount = Integer.parseInt(arguments[2]);
    Map<String, String> account =
        Map.of("store.bucket", "load", "store.access-key", "key", "store.secret-key", "secret");
    List<Process> processes = new ArrayList<>();
    try {
      for (int index = 0; index < processCount; index++) {
        Map<String, String> settings = new HashMap<>(account);
        settings.put("simulator.index", Integer.toString(index));
        settings.put("simulator.address", "127.0.0.1:" + (port + 2 * index));
        settings.put("simulator.data-directory", arguments[0] + "/data-" + index);
        settings.put("simulator.list-lag", "5s");
        settings.put("simulator.delete-lag", "5s");
        settings.put(
            "simulator.peers",
            IntStream.range(0, processCount)
                .mapToObj(peer -> "127.0.0.1:" + (port + 2 * peer + 1))
                .collect(Collectors.joining(",")));
        Path file = Path.of(arguments[0], index + ".properties");
        Files.write(file, settings.entrySet().stream().map(Object::toString).toList());
        String classPath = System.getProperty("java.class.path");
        String mainClass = "io.listguard.simulator.Simulator";
        processes.add(
            new ProcessBuilder("java", "-Xmx2g", "-cp", classPath, mainClass, "--config", "" + file)
                .inheritIO()
                .start());
      }
      Thread.sleep(10_000);
      Settings settings =
          Settings.of("load", account)
              .withAll(Map.of("store.endpoint", "http://127.0.0.1:" + port, "store.region", "local"));
      var store = new S3ObjectStore(S3Config.fromSettings(settings));
      for (int round = 0; round < 4; round++) {
        long clientMicros = readCpuMicros(ProcessHandle.current().pid());
        long storeMicros = processes.stream().mapToLong(each -> readCpuMicros(each.pid())).sum();
        runRound(store, Integer.parseInt(arguments[3]));
        System.out.printf(
            "client %d us, store %d us%n",
            (readCpuMicros(ProcessHandle.current().pid()) - clientMicros) / ROUND_FILE_COUNT,
            (processes.stream().mapToLong(each -> readCpuMicros(each.pid())).sum() - storeMicros)
                / ROUND_FILE_COUNT);
      }
    } finally {
      processes.forEach(Process::destroyForcibly);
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
      } catch (java.io.IOException e) {
        // The thread has ended.
      }
    }
    return micros;
  }

  private static void runRound(ObjectStore store, int filesPerSecond) {
    List<CompletableFuture<?>> jobs = new ArrayList<>();
    long dueNanos = System.nanoTime();
    for (int job = 0; job < ROUND_FILE_COUNT / JOB_FILE_COUNT; job++) {
      if (job >= MAX_PENDING_JOBS) {
        jobs.get(job - MAX_PENDING_JOBS).join();
      }
      List<String> keys = new ArrayList<>();
      var writes = new CompletableFuture<?>[JOB_FILE_COUNT];
      for (int file = 0; file < JOB_FILE_COUNT; file++) {
        dueNanos += 1_000_000_000 / filesPerSecond;
        LockSupport.parkNanos(dueNanos - System.nanoTime());
        String key = "staging/" + UUID.randomUUID();
        keys.add(key);
        writes[file] =
            store
                .putObject(key, ByteBuffer.allocate(100), ObjectMetadata.EMPTY, null)
                .thenCompose(etag -> store.readObject(key, etag, 0, ByteBuffer.allocate(100)));
      }
      jobs.add(CompletableFuture.allOf(writes).thenRunAsync(() -> reconcileJob(store, keys)));
    }
    jobs.forEach(CompletableFuture::join);
  }

  private static void reconcileJob(ObjectStore store, List<String> keys) {
    String prefix = "tables/" + UUID.randomUUID() + "/";
    Instant deadline = Instant.now().plusSeconds(60);
    keys.stream()
        .map(key -> store.copyObject(new CopySource(key, null), prefix + key, ObjectMetadata.EMPTY, deadline))
        .toList()
        .forEach(CompletableFuture::join);
    for (List<String> deleted : List.of(keys, keys.stream().map(key -> prefix + key).toList())) {
      ListPages.visit(
              store::listObjects,
              ListRequest.ofDirectory(prefix + "staging/"),
              page -> CompletableFuture.completedFuture(true))
          .join();
      store.deleteObjects(deleted, deadline).join();
    }
  }
}
