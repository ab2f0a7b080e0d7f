package io.listguard.hadoop;

import com.sun.management.OperatingSystemMXBean;
import io.listguard.client.listing.Listing;
import io.listguard.protocol.listing.BlockEntry;
import io.listguard.protocol.listing.ListingBlock;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.Path;

/**
 * Prints the process's CPU time, collections included, to turn a listing of 100,000 files into
 * statuses on one thread and hash their names. See journal/233-hadoop-listing-cost.md.
 *
 * <p>Compile and run it with Hadoop and the file system's jar on the classpath.
 */
public final class StatusCost {
  private static final int ROUND_COUNT = 40;
  private static volatile long result;

  public static void main(String[] arguments) throws Exception {
    List<byte[]> encoded = new ArrayList<>();
    for (int start = 0; start < 100_000; start += 1000) {
      List<BlockEntry> entries = new ArrayList<>();
      for (int i = start; i < start + 1000; i++) {
        String name = "part-%05d-%s-c000.snappy.parquet".formatted(i, UUID.randomUUID());
        entries.add(new BlockEntry(name.getBytes(), i, i, new byte[0]));
      }
      encoded.add(ListingBlock.encode(entries, false));
    }
    for (int pass = 0; pass < 2; pass++) {
      String figures = measureListings(encoded, true) + "; " + measureListings(encoded, false);
      if (pass == 1) {
        System.out.println(figures);
      }
    }
  }

  private static String measureListings(List<byte[]> encoded, boolean first) throws Exception {
    var constructor = Listing.class.getDeclaredConstructors()[0];
    constructor.setAccessible(true);
    var directory = new Path("listguard://data/warehouse/sales.db/orders/date=2027-01-09/run=0");
    var factory = new StatusFactory("owner", 1);
    var system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
    var threads = (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();
    long libraryNanos = 0;
    long callerNanos = 0;
    long startBytes = threads.getCurrentThreadAllocatedBytes();
    long startNanos = system.getProcessCpuTime();
    Listing listing = null;
    for (int round = 0; round < ROUND_COUNT; round++) {
      if (first || listing == null) {
        List<ListingBlock> blocks = encoded.stream().map(ListingBlock::parse).toList();
        listing = (Listing) constructor.newInstance(blocks, false, null);
      }
      long beforeNanos = threads.getCurrentThreadCpuTime();
      List<FileStatus> statuses = new ArrayList<>(100_000);
      factory.iterateListing(directory, listing).forEachRemaining(statuses::add);
      long decodedNanos = threads.getCurrentThreadCpuTime();
      result = statuses.stream().mapToLong(status -> status.getPath().getName().hashCode()).sum();
      libraryNanos += decodedNanos - beforeNanos;
      callerNanos += threads.getCurrentThreadCpuTime() - decodedNanos;
    }
    return "%s: library %.1f ms, caller %.1f ms, process %.1f ms, %.0f MB"
        .formatted(
            first ? "first" : "repeated",
            libraryNanos / 1e6 / ROUND_COUNT,
            callerNanos / 1e6 / ROUND_COUNT,
            (system.getProcessCpuTime() - startNanos) / 1e6 / ROUND_COUNT,
            (threads.getCurrentThreadAllocatedBytes() - startBytes) / 1e6 / ROUND_COUNT);
  }
}
