package io.listguard.hadoop;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.listguard.client.CreateOptions;
import io.listguard.client.ListGuardClient;
import io.listguard.launcher.LocalCluster;
import io.listguard.objectstore.MultipartUpload;
import io.listguard.objectstore.ObjectMetadata;
import io.listguard.objectstore.ObjectStore;
import io.listguard.objectstore.UploadedPart;
import io.listguard.objectstore.s3.S3Config;
import io.listguard.objectstore.s3.S3ObjectStore;
import io.listguard.protocol.wire.OverlayRequest;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.TempDir;

/** Checks a 6 GiB file in a small heap, and prints its throughput beside that of the bare store. */
@Tag("large-file")
class LargeFileIT {
  private static final int BLOCK_SIZE = 1 << 20;
  private static final int BLOCK_COUNT = 6 << 10;
  private static final int BLOCKS_PER_PART = 16;
  private static final int CONCURRENT_PART_COUNT = 4;
  private static final byte[] BLOCK = new byte[BLOCK_SIZE];

  @Test
  void fileIsWrittenRenamedReconciledAndRead(@TempDir Path directory) throws Exception {
    try (LocalCluster cluster =
        LocalCluster.builder(directory)
            .setGatewayCount(0)
            .setMaxLag(Duration.ofSeconds(2))
            .start()) {
      List<String> output =
          Programs.runJava(
              cluster.getEnvironment(),
              "-Xmx256m",
              "-cp",
              System.getProperty("java.class.path"),
              LargeFileIT.class.getName());
      output.forEach(System.out::println);
      assertThat(output).hasSize(4);
    }
  }

  public static void main(String[] arguments) throws Throwable {
    new SplittableRandom(1).nextBytes(BLOCK);
    try (ListGuardClient client = ListGuardClient.fromEnvironment();
        ObjectStore store = new S3ObjectStore(S3Config.fromEnvironment(System.getenv()))) {
      printRate("write", () -> writeBlocks(client.create("/new", CreateOptions.EXCLUSIVE)));
      client.rename("/new", "/large");
      OverlayRequest request = OverlayRequest.newBuilder().setGetBacklog("/").build();
      Duration timeout = Duration.ofMinutes(10);
      await()
          .atMost(timeout)
          .until(() -> client.sendOverlay(request, timeout).getBacklog().getConverged());

      printRate("read", () -> checkBlocks(client.open("/large")));
      long length = (long) BLOCK_SIZE * BLOCK_COUNT;
      printRate(
          "direct_read", () -> checkBlocks(store.openObject("large", null, 0, length).join()));
      printRate("direct_write", () -> uploadDirectly(store));
    }
  }

  private static void printRate(String name, Executable transfer) throws Throwable {
    long startNanos = System.nanoTime();
    transfer.execute();
    double rate = BLOCK_COUNT * 1e9 / (System.nanoTime() - startNanos);
    System.out.println(name + "_mib_per_second " + Math.round(rate));
  }

  /** Returns the shared block, marked with its index. */
  private static byte[] getBlock(int index) {
    ByteBuffer.wrap(BLOCK).putInt(index);
    return BLOCK;
  }

  private static void writeBlocks(OutputStream output) throws IOException {
    for (int index = 0; index < BLOCK_COUNT; index++) {
      output.write(getBlock(index));
    }
    output.close();
  }

  private static void checkBlocks(InputStream input) throws IOException {
    try (input) {
      byte[] actual = new byte[BLOCK_SIZE];
      for (int index = 0; index < BLOCK_COUNT; index++) {
        assertThat(input.readNBytes(actual, 0, BLOCK_SIZE)).isEqualTo(BLOCK_SIZE);
        assertThat(Arrays.mismatch(actual, getBlock(index))).isEqualTo(-1);
      }
      assertThat(input.read()).isEqualTo(-1);
    }
  }

  private static void uploadDirectly(ObjectStore store) {
    MultipartUpload upload = store.createUpload("direct", ObjectMetadata.EMPTY, null).join();
    ByteBuffer content = ByteBuffer.allocate(BLOCKS_PER_PART * BLOCK_SIZE);
    List<CompletableFuture<UploadedPart>> parts = new ArrayList<>();
    for (int index = 0; index < BLOCK_COUNT / BLOCKS_PER_PART; index++) {
      if (index >= CONCURRENT_PART_COUNT) {
        parts.get(index - CONCURRENT_PART_COUNT).join();
      }
      parts.add(store.uploadPart(upload, index + 1, content, null));
    }
    store.completeUpload(upload, parts.stream().map(CompletableFuture::join).toList(), null).join();
  }
}
