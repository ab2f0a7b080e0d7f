package io.listguard.hadoop.bench;

import static io.listguard.hadoop.bench.Figures.getMedianMillis;
import static io.listguard.hadoop.bench.Figures.printFigure;
import static io.listguard.hadoop.bench.FileNames.checkEqual;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.listguard.client.CreateOptions;
import io.listguard.client.ListGuardClient;
import io.listguard.objectstore.ListPages;
import io.listguard.objectstore.ListRequest;
import io.listguard.objectstore.MultipartUpload;
import io.listguard.objectstore.ObjectMetadata;
import io.listguard.objectstore.ObjectStore;
import io.listguard.objectstore.UploadedPart;
import io.listguard.objectstore.s3.S3Config;
import io.listguard.objectstore.s3.S3ObjectStore;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;

/**
 * Measures one S3 client through the gateway, against the store directly. benchmarks/hadoop-client
 * runs it on a store without lag, so that the store's answers can be checked too.
 */
public final class GatewayBench {
  private static final int FILE_COUNT = 100_000;
  private static final int SAMPLE_COUNT = 5;
  private static final int TRANSFER_BYTES = 256 << 20;

  // The defaults of the AWS CLI.
  private static final int PART_BYTES = 8 << 20;
  private static final int CONCURRENT_PART_COUNT = 10;

  private final BenchOptions options;
  private final ObjectStore gateway = connectToGateway();
  private final ObjectStore store = new S3ObjectStore(S3Config.fromEnvironment(System.getenv()));

  private GatewayBench(BenchOptions options) {
    this.options = options;
  }

  public static void main(String[] arguments) throws Exception {
    var bench = new GatewayBench(new BenchOptions(arguments));
    for (String phase : bench.options.getWords("phases")) {
      switch (phase) {
        case "listing" -> bench.measureListings();
        case "merged" -> {
          bench.measureMergedListing("spark", FileNames::getName);
          bench.measureMergedListing("base64", GatewayBench::getBase64Name);
        }
        case "transfer" -> {
          bench.measureTransfers("multipart", PART_BYTES);
          bench.measureTransfers("single", TRANSFER_BYTES);
        }
        default -> throw new IllegalArgumentException("unknown phase " + phase);
      }
    }
  }

  static ObjectStore connectToGateway() {
    Map<String, String> environment = new HashMap<>(System.getenv());
    environment.put(
        "LISTGUARD_STORE_ENDPOINT", environment.getOrDefault("LISTGUARD_GATEWAY_ENDPOINT", ""));
    return new S3ObjectStore(S3Config.fromEnvironment(environment));
  }

  static long hashKeys(ObjectStore endpoint, ListRequest request, ToLongFunction<String> hashKey) {
    var hash = new LongAdder();
    ListPages.visit(
            endpoint::listObjects,
            request,
            page -> {
              page.objects().forEach(object -> hash.add(hashKey.applyAsLong(object.key())));
              return CompletableFuture.completedFuture(true);
            })
        .join();
    return hash.sum();
  }

  private static String getBase64Name(int index) {
    byte[] bytes = new byte[18];
    new SplittableRandom(index).nextBytes(bytes);
    return Base64.getUrlEncoder().encodeToString(bytes) + ".json.gz";
  }

  private void measureListings() throws Exception {
    String prefix = options.resolvePath("sales.db/orders").toString().substring(1) + "/";
    try (var client = ListGuardClient.fromEnvironment()) {
      ClosedLoop.runAll(
          256,
          client.exists("/" + prefix) ? 0 : FILE_COUNT,
          (caller, index) -> {
            String path = "/" + prefix + FileNames.getName(index);
            client.put(path, path.getBytes(UTF_8), CreateOptions.EXCLUSIVE.withParents());
          });
    }
    for (var request : List.of(ListRequest.ofDirectory(prefix), ListRequest.ofPrefix(prefix))) {
      var list = createListing(request, FileNames::getName).apply(gateway);
      warmUp(list);
      printFigure(
          request.delimiter().isEmpty() ? "gateway_recursive_listing_ms" : "gateway_listing_ms",
          measureMillis(list, 2 * SAMPLE_COUNT + 1));
    }
  }

  private void measureMergedListing(String style, IntFunction<String> getName) throws Exception {
    String prefix = "existing/" + style + "/";
    ListRequest request = ListRequest.ofDirectory(prefix);
    ClosedLoop.runAll(
        1024,
        store.listObjects(request).join().getKeyCount() > 0 ? 0 : FILE_COUNT,
        (caller, index) -> {
          String key = prefix + getName.apply(index);
          store.putObject(key, UTF_8.encode(key), ObjectMetadata.EMPTY, null).join();
        });
    compareEndpoints("merged_" + style, createListing(request, getName));
  }

  private static Function<ObjectStore, ClosedLoop.Operation> createListing(
      ListRequest request, IntFunction<String> getName) {
    long expectedHash =
        IntStream.range(0, FILE_COUNT)
            .mapToLong(index -> FileNames.hashName(request.prefix() + getName.apply(index)))
            .sum();
    return endpoint ->
        (caller, index) ->
            checkEqual(request, expectedHash, hashKeys(endpoint, request, FileNames::hashName));
  }

  private void measureTransfers(String name, int partBytes) throws Exception {
    byte[] content = new byte[TRANSFER_BYTES];
    new SplittableRandom().nextBytes(content);
    byte[] received = new byte[TRANSFER_BYTES];
    Function<ObjectStore, String> getKey =
        endpoint -> (endpoint.equals(store) ? "direct/" : "guarded/") + name;
    compareEndpoints(
        "put_" + name,
        endpoint ->
            (caller, index) -> upload(endpoint, getKey.apply(endpoint), content, partBytes));
    compareEndpoints(
        "get_" + name,
        endpoint ->
            (caller, index) -> {
              download(endpoint, getKey.apply(endpoint), received, partBytes);
              checkEqual(name, -1, Arrays.mismatch(content, received));
            });
  }

  private static void upload(ObjectStore endpoint, String key, byte[] content, int partBytes)
      throws Exception {
    if (partBytes == content.length) {
      endpoint.putObject(key, ByteBuffer.wrap(content), ObjectMetadata.EMPTY, null).join();
      return;
    }
    MultipartUpload upload = endpoint.createUpload(key, ObjectMetadata.EMPTY, null).join();
    var parts = new UploadedPart[content.length / partBytes];
    ClosedLoop.runAll(
        CONCURRENT_PART_COUNT,
        parts.length,
        (caller, index) -> {
          ByteBuffer part = ByteBuffer.wrap(content, index * partBytes, partBytes);
          parts[index] = endpoint.uploadPart(upload, index + 1, part, null).join();
        });
    endpoint.completeUpload(upload, List.of(parts), null).join();
  }

  private static void download(ObjectStore endpoint, String key, byte[] received, int partBytes)
      throws Exception {
    ClosedLoop.runAll(
        CONCURRENT_PART_COUNT,
        received.length / partBytes,
        (caller, index) -> {
          ByteBuffer part = ByteBuffer.wrap(received, index * partBytes, partBytes);
          checkEqual(key, partBytes, endpoint.readObject(key, null, part.position(), part).join());
        });
  }

  private void compareEndpoints(String name, Function<ObjectStore, ClosedLoop.Operation> operation)
      throws Exception {
    warmUp(operation.apply(gateway));
    double gatewayMillis = measureMillis(operation.apply(gateway), SAMPLE_COUNT);
    double storeMillis = measureMillis(operation.apply(store), 3);
    printFigure(name + "_gateway_ms", gatewayMillis);
    printFigure(name + "_store_ms", storeMillis);
    printFigure(name + "_ratio", gatewayMillis / storeMillis);
  }

  private void warmUp(ClosedLoop.Operation operation) throws Exception {
    new ClosedLoop(1, options.getDuration("warm-up-seconds")).run(operation);
  }

  private static double measureMillis(ClosedLoop.Operation operation, int sampleCount)
      throws Exception {
    long[] nanos = new long[sampleCount];
    for (int index = 0; index < sampleCount; index++) {
      nanos[index] = ClosedLoop.runAll(1, 1, operation).elapsedNanos();
    }
    return getMedianMillis(nanos);
  }
}
