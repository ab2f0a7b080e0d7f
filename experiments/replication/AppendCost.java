import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.DSYNC;
import static java.nio.file.StandardOpenOption.WRITE;

import com.sun.nio.file.ExtendedOpenOption;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;

/**
 * The cost of one synced append for each way to write a log segment (journal/140-log-writes.md).
 *
 * <p>Usage: java AppendCost.java DIRECTORY DEVICE RECORD_BYTES APPEND_COUNT
 */
public final class AppendCost {
  private static final int BLOCK_BYTES = 4096;
  private static final int PADDING_BYTES = 512 << 10;

  private static final ByteBuffer BUFFER =
      ByteBuffer.allocateDirect(4 << 20).alignedSlice(BLOCK_BYTES);

  private record Variant(String name, int paddingWriteBytes, boolean direct, boolean dsync) {}

  private static final List<Variant> VARIANTS =
      List.of(
          new Variant("no padding", 0, false, false),
          new Variant("padding in one write", PADDING_BYTES, false, false),
          new Variant("padding by 32 KiB", 32 << 10, false, false),
          new Variant("padding by 4 KiB", BLOCK_BYTES, false, false),
          new Variant("O_DIRECT", PADDING_BYTES, true, false),
          new Variant("O_DIRECT, O_DSYNC", PADDING_BYTES, true, true));

  private final Variant variant;
  private final FileChannel channel;
  private final List<Long> latencies = new ArrayList<>();
  private long fileBytes;
  private long cpuNanos;
  private long processBytes;
  private long deviceBytes;

  private AppendCost(Variant variant, Path directory) throws IOException {
    this.variant = variant;
    var options = new HashSet<OpenOption>(List.of(CREATE_NEW, WRITE));
    if (variant.direct) {
      options.add(ExtendedOpenOption.DIRECT);
    }
    if (variant.dsync) {
      options.add(DSYNC);
    }
    channel = FileChannel.open(directory.resolve(variant.name), options);
  }

  public static void main(String[] arguments) throws Exception {
    Path directory = Path.of(arguments[0]);
    Path deviceStatistics = Path.of("/sys/block", arguments[1], "stat");
    for (int round = 0; round < 4; round++) {
      System.out.println(round == 0 ? "warm-up" : "round " + round);
      List<AppendCost> logs = new ArrayList<>();
      for (Variant variant : VARIANTS) {
        logs.add(new AppendCost(variant, directory));
      }
      // The variants alternate at each append, so that other load affects them equally.
      for (int index = 0; index < Integer.parseInt(arguments[3]); index++) {
        Collections.shuffle(logs);
        for (AppendCost log : logs) {
          log.measureAppend(Integer.parseInt(arguments[2]), deviceStatistics);
        }
      }
      for (AppendCost log : logs) {
        log.printResult();
        log.channel.close();
        Files.delete(directory.resolve(log.variant.name));
      }
    }
  }

  private void measureAppend(int recordBytes, Path deviceStatistics) throws IOException {
    processBytes -= readProcessBytes();
    deviceBytes -= readDeviceBytes(deviceStatistics);
    cpuNanos -= ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    long startNanos = System.nanoTime();
    appendRecord(recordBytes);
    latencies.add(System.nanoTime() - startNanos);
    cpuNanos += ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    processBytes += readProcessBytes();
    deviceBytes += readDeviceBytes(deviceStatistics);
  }

  private void appendRecord(int recordBytes) throws IOException {
    long start = (long) latencies.size() * recordBytes;
    long end = start + recordBytes;
    if (variant.direct) {
      start &= -BLOCK_BYTES;
      end = (end + BLOCK_BYTES - 1) & -BLOCK_BYTES;
    }
    channel.write(BUFFER.slice(0, (int) (end - start)), start);
    if (end > fileBytes && variant.paddingWriteBytes > 0 && recordBytes <= 64 << 10) {
      for (fileBytes = end; fileBytes < end + PADDING_BYTES; ) {
        fileBytes += channel.write(BUFFER.slice(0, variant.paddingWriteBytes), fileBytes);
      }
    }
    if (!variant.dsync) {
      channel.force(false);
    }
  }

  private void printResult() {
    Collections.sort(latencies);
    int count = latencies.size();
    System.out.printf(
        "%-22s p50 %5d us, p99 %5d us, CPU %4d us, process %7d B, device %7d B%n",
        variant.name,
        latencies.get(count / 2) / 1000,
        latencies.get(count * 99 / 100) / 1000,
        cpuNanos / count / 1000,
        processBytes / count,
        deviceBytes / count);
  }

  private static long readProcessBytes() throws IOException {
    return Long.parseLong(Files.readAllLines(Path.of("/proc/self/io")).get(5).split(" ")[1]);
  }

  private static long readDeviceBytes(Path statistics) throws IOException {
    return 512 * Long.parseLong(Files.readString(statistics).strip().split(" +")[6]);
  }
}
