import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Lists;
import io.listguard.client.listing.Listing;
import io.listguard.protocol.listing.BlockEntry;
import io.listguard.protocol.listing.ListingBlock;
import io.listguard.protocol.listing.ListingCursor;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/**
 * Prints the lowest thread CPU time per entry, in ns, for Spark's, Trino's and Hive's names. See
 * journal/066-listing-roofline.md.
 *
 * <pre>java -cp 'DISTRIBUTION/lib/*' CodecCost.java ENTRIES_PER_BLOCK</pre>
 */
public final class CodecCost {
  private static final int ENTRY_COUNT = 50_000;
  private static volatile Object result;

  public static void main(String[] arguments) throws Exception {
    var constructor = Listing.class.getDeclaredConstructors()[0];
    var hashListing =
        Class.forName("io.listguard.verification.scale.ListingDigest")
            .getDeclaredMethod("hashListing", Listing.class);
    constructor.setAccessible(true);
    hashListing.setAccessible(true);
    var random = new SplittableRandom(1);
    List<List<List<BlockEntry>>> styles =
        List.<IntFunction<String>>of(
                i -> "part-%05d-%s-c000.snappy.parquet".formatted(i, new UUID(1, 2)),
                i -> "20270108_031500_00042_abcde_" + new UUID(random.nextLong(), random.nextLong()),
                "%06d_0"::formatted)
            .stream()
            .map(style -> IntStream.range(0, ENTRY_COUNT).mapToObj(style).sorted())
            .map(names -> names.map(name -> createEntry(name, random)).toList())
            .map(entries -> Lists.partition(entries, Integer.parseInt(arguments[0])))
            .toList();
    String[] steps = {"encode", "parse", "decode", "decode and digest"};
    double[][] nanos = new double[steps.length][styles.size()];
    for (int round = 0; round < 100; round++) {
      for (int style = 0; style < styles.size(); style++) {
        var entries = styles.get(style);
        Callable<List<byte[]>> encode =
            () -> entries.stream().map(block -> ListingBlock.encode(block, false)).toList();
        List<byte[]> encoded = encode.call();
        Callable<List<ListingBlock>> parse = () -> encoded.stream().map(ListingBlock::parse).toList();
        List<ListingBlock> blocks = parse.call();
        List<Callable<?>> calls =
            List.of(
                encode,
                parse,
                () -> decodeBlocks(blocks),
                () -> hashListing.invoke(null, constructor.newInstance(blocks, false, null)));
        for (int step = 0; step < steps.length; step++) {
          long start = readCpuNanos();
          result = calls.get(step).call();
          double elapsed = (double) (readCpuNanos() - start) / ENTRY_COUNT;
          nanos[step][style] = round == 0 ? elapsed : Math.min(elapsed, nanos[step][style]);
        }
      }
    }
    for (int step = 0; step < steps.length; step++) {
      System.out.printf("%s %.1f %.1f %.1f; ", steps[step], nanos[step][0], nanos[step][1], nanos[step][2]);
    }
    System.out.println();
  }

  private static BlockEntry createEntry(String name, SplittableRandom random) {
    return new BlockEntry(name.getBytes(UTF_8), random.nextInt(1 << 28), random.nextInt(1 << 22), new byte[0]);
  }

  private static long decodeBlocks(List<ListingBlock> blocks) {
    long sum = 0;
    for (var cursor = new ListingCursor(blocks); cursor.advance(); ) {
      sum += cursor.getLength() + cursor.getNameBytes()[cursor.getNameLength() - 1];
    }
    return sum;
  }

  private static long readCpuNanos() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
  }
}
