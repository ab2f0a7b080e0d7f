import io.listguard.client.*;
import io.listguard.client.listing.ListOptions;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.*;
import java.util.function.IntFunction;

/**
 * Usage: OPERATION SOURCE DESTINATION COUNT [METADATA_BYTES]. OPERATION is create-files,
 * create-directories, rename, delete or count. A rename or delete is one batch, with the client's
 * default timeout.
 */
public class LargeBatch {
  static String formatName(int index) {
    return "/part-%06d-3f2c9a1e-7b64-4d1a-9c55-0e8f6b2d7a10-c000.snappy.parquet".formatted(index);
  }

  static void runConcurrently(int count, IntFunction<CompletableFuture<?>> call) throws Exception {
    var permits = new Semaphore(256);
    var failures = new ConcurrentLinkedQueue<Throwable>();
    for (int index = 0; index < count && failures.isEmpty(); index++) {
      permits.acquire();
      call.apply(index).whenComplete((result, failure) -> {
        if (failure != null) failures.add(failure);
        permits.release();
      });
    }
    permits.acquire(256);
    if (!failures.isEmpty()) throw new ExecutionException(failures.peek());
  }

  public static void main(String[] arguments) throws Exception {
    String operation = arguments[0], source = arguments[1], destination = arguments[2];
    int count = Integer.parseInt(arguments[3]);
    long startNanos = System.nanoTime();
    var builder = ListGuardClient.builder().environment(System.getenv());
    boolean isBatch = operation.equals("rename") || operation.equals("delete");
    String result = "OK";
    try (var client = (isBatch ? builder : builder.timeout(Duration.ofSeconds(60))).build()) {
      if (isBatch) {
        var batch = new Batch();
        for (int index = 0; index < count; index++) {
          if (operation.equals("rename")) batch.rename(source + formatName(index), destination + formatName(index), false);
          else batch.delete(source + formatName(index), DeleteMode.RECURSIVE);
        }
        client.apply(batch);
      } else if (operation.equals("count")) {
        for (String path : List.of(source, destination)) {
          int entryCount = 0;
          for (var entry : client.list(path)) entryCount++;
          result += " " + path + "=" + entryCount;
        }
      } else {
        client.createDirectories(source);
        client.createDirectories(destination);
        int metadataBytes = arguments.length > 4 ? Integer.parseInt(arguments[4]) : 0;
        var options = metadataBytes == 0 ? CreateOptions.OVERWRITE : CreateOptions.OVERWRITE.withUserMetadata(Map.of("schema", "x".repeat(metadataBytes)));
        runConcurrently(count, index -> operation.equals("create-files")
            ? client.putAsync(source + formatName(index), new byte[0], options)
            : client.createDirectoryAsync(source + formatName(index)));
      }
    } catch (Exception e) {
      result = "FAILED " + e;
    }
    System.out.printf("%s (%s, %.1f s)%n", result, operation, (System.nanoTime() - startNanos) / 1e9);
    System.exit(result.startsWith("OK") ? 0 : 1);
  }
}
