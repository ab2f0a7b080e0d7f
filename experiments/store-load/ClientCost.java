import com.sun.management.ThreadMXBean;
import io.listguard.common.Futures;
import io.listguard.common.Settings;
import io.listguard.objectstore.CopySource;
import io.listguard.objectstore.ObjectMetadata;
import io.listguard.objectstore.WriteMode;
import io.listguard.objectstore.s3.S3Config;
import io.listguard.objectstore.s3.S3ObjectStore;
import io.listguard.protocol.rpc.EventLoops;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Copies and deletes objects as the reconciler does, and prints the CPU time and the allocation of
 * the client's event loop for each request (journal/1210). Arguments: the URL of a simulator with the
 * bucket `load` and the keys `key` and `secret`, the poll interval in ms, the number of concurrent
 * requests, and the number of 5 s rounds.
 *
 * <p>Run with {@code java -cp 'DISTRIBUTION/lib/*' ClientCost.java}.
 */
public final class ClientCost {
  private static final String SOURCE_KEY =
      ".listguard/staging/3f2a-7f3a9c21-1c00000000000407-00000000a1b2c3d4e5f60718293a4b5c6d7e8f90";

  public static void main(String[] arguments) throws Exception {
    var loops = new EventLoops("store", 1, Duration.ofMillis(Long.parseLong(arguments[1])));
    var settings =
        Map.of(
            "store.endpoint", arguments[0],
            "store.region", "us-east-1",
            "store.bucket", "load",
            "store.access-key", "key",
            "store.secret-key", "secret");
    var store = new S3ObjectStore(S3Config.fromSettings(Settings.of("load", settings)), loops);
    String etag = store.putObject(SOURCE_KEY, ByteBuffer.allocate(16), ObjectMetadata.EMPTY, null).join();
    var requestCount = new AtomicLong();
    String prefix = "warehouse/table-" + ProcessHandle.current().pid() + "/day=2027-01-10/part-";
    for (int index = 0; index < Integer.parseInt(arguments[2]); index++) {
      var unused =
          Futures.repeatWhile(
                  () -> {
                    long number = requestCount.addAndGet(2);
                    String key = prefix + number + "-6f1c2d3e-4a5b-6c7d-8e9f.snappy.parquet";
                    Instant deadline = Instant.now().plusSeconds(15);
                    var metadata = new ObjectMetadata("", Map.of("listguard-claim", Long.toHexString(~number)));
                    return store
                        .copyObject(new CopySource(SOURCE_KEY, etag), key, metadata, deadline, WriteMode.CREATE)
                        .thenCompose(copyEtag -> store.deleteObject(key, deadline, copyEtag))
                        .thenApply(deleted -> true);
                  })
              .whenComplete((result, failure) -> failure.printStackTrace());
    }
    long threadId =
        CompletableFuture.supplyAsync(() -> Thread.currentThread().getId(), loops.listLoops().get(0)).join();
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    for (int round = 0; round < Integer.parseInt(arguments[3]); round++) {
      long startCount = requestCount.get();
      long startNanos = threads.getThreadCpuTime(threadId);
      long startBytes = threads.getThreadAllocatedBytes(threadId);
      Thread.sleep(5000);
      long count = requestCount.get() - startCount;
      System.out.printf(
          "%d requests/s, %.1f us, %d B%n",
          count / 5,
          (threads.getThreadCpuTime(threadId) - startNanos) / 1e3 / count,
          (threads.getThreadAllocatedBytes(threadId) - startBytes) / count);
    }
    System.exit(0);
  }
}
