import static java.nio.charset.StandardCharsets.UTF_8;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdDecompressCtx;
import com.google.common.collect.Lists;
import io.listguard.protocol.listing.BlockEntry;
import io.listguard.protocol.listing.ListingBlock;
import io.listguard.protocol.listing.ListingCursor;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import net.jpountz.lz4.LZ4Factory;

/**
 * Measures the size and decoding time of one candidate encoding of listing blocks. See
 * journal/060-listing-encoding.md. It needs listguard-protocol, Guava, lz4-java and zstd-jni:
 *
 * <pre>java -cp CLASS_PATH EncodingBench.java plain|shared|template none|lz4|zstd</pre>
 */
public final class EncodingBench {
  private static final int ENTRY_COUNT = 100_000;
  private static final int BLOCK_ENTRY_COUNT = 512;
  private static final long BASE_TIME_MILLIS = 1_800_000_000_000L;
  private static final LZ4Factory LZ4 = LZ4Factory.nativeInstance();
  private static final ZstdDecompressCtx ZSTD = new ZstdDecompressCtx();

  public static void main(String[] arguments) {
    String layout = arguments[0];
    String compression = arguments[1];
    System.out.printf("| %s, %s |", layout, compression);
    for (String style : List.of("spark", "trino", "hive")) {
      List<BlockEntry> entries = generateEntries(style);
      List<byte[]> blocks =
          Lists.partition(entries, BLOCK_ENTRY_COUNT).stream()
              .map(block -> compressBlock(compression, encodeBlock(layout, block)))
              .toList();
      long expected =
          entries.stream().mapToLong(e -> sumEntry(e.key(), e.key().length, e.length())).sum();
      long[] durations = new long[301];
      for (int i = 0; i < durations.length; i++) {
        long start = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
        long sum = 0;
        for (byte[] block : blocks) {
          byte[] bytes = decompressBlock(compression, block);
          sum += layout.equals("template") ? decodeTemplates(bytes) : decodeColumns(bytes);
        }
        durations[i] = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - start;
        if (sum != expected) {
          throw new AssertionError("The decoded checksum is " + sum + ", not " + expected);
        }
      }
      Arrays.sort(durations);
      System.out.printf(
          " %.1f B, %.1f ns |",
          blocks.stream().mapToDouble(block -> block.length).sum() / ENTRY_COUNT,
          (double) durations[durations.length / 2] / ENTRY_COUNT);
    }
    System.out.println();
  }

  private static List<BlockEntry> generateEntries(String style) {
    var random = new Random(1);
    UUID job = new UUID(random.nextLong(), random.nextLong());
    List<BlockEntry> entries = new ArrayList<>();
    for (int i = 0; i < ENTRY_COUNT; i++) {
      String name =
          switch (style) {
            case "spark" -> "part-%05d-%s-c000.snappy.parquet".formatted(i, job);
            case "trino" ->
                "20270108_031500_00042_abcde_" + UUID.nameUUIDFromBytes(("" + i).getBytes(UTF_8));
            default -> "%06d_0".formatted(i);
          };
      long timeMillis = BASE_TIME_MILLIS + random.nextInt(3_600_000);
      entries.add(
          new BlockEntry(name.getBytes(UTF_8), random.nextInt(1 << 28), timeMillis, new byte[0]));
    }
    entries.sort((left, right) -> Arrays.compareUnsigned(left.key(), right.key()));
    return entries;
  }

  /** Reads the length, the type byte, and a variable byte of each style's names. */
  private static long sumEntry(byte[] key, int keyLength, long length) {
    return length + keyLength + key[keyLength - 1] + key[keyLength > 9 ? 9 : 5];
  }

  /** Unless it is "template", the layout is six columns, with or without shared name ends. */
  private static byte[] encodeBlock(String layout, List<BlockEntry> entries) {
    if (layout.equals("template")) {
      return ListingBlock.encode(entries, false);
    }
    int count = entries.size();
    ByteBuffer output = ByteBuffer.allocate(count * 128).putInt(count).position(4 + 11 * count);
    byte[] previous = {};
    for (int i = 0; i < count; i++) {
      BlockEntry entry = entries.get(i);
      byte[] key = entry.key();
      int start = 0;
      int end = key.length;
      if (layout.equals("shared")) {
        start = Arrays.mismatch(previous, key);
        while (previous.length == key.length && previous[end - 1] == key[end - 1]) {
          end--;
        }
      }
      output.putInt(4 + 4 * i, (int) entry.length());
      output.putInt(4 + 4 * (count + i), (int) (entry.modificationTimeMillis() - BASE_TIME_MILLIS));
      output.put(4 + 8 * count + i, (byte) key.length).put(4 + 9 * count + i, (byte) start);
      output.put(4 + 10 * count + i, (byte) (end - start)).put(key, start, end - start);
      previous = key;
    }
    return Arrays.copyOf(output.array(), output.position());
  }

  private static long decodeColumns(byte[] block) {
    ByteBuffer input = ByteBuffer.wrap(block);
    int count = input.getInt(0);
    byte[] key = new byte[128];
    long sum = 0;
    for (int i = 0, offset = 4 + 11 * count; i < count; i++) {
      int changedLength = block[4 + 10 * count + i];
      System.arraycopy(block, offset, key, block[4 + 9 * count + i], changedLength);
      offset += changedLength;
      sum += sumEntry(key, block[4 + 8 * count + i], input.getInt(4 + 4 * i));
    }
    return sum;
  }

  private static long decodeTemplates(byte[] block) {
    long sum = 0;
    for (var cursor = new ListingCursor(List.of(ListingBlock.parse(block))); cursor.advance(); ) {
      sum += sumEntry(cursor.getNameBytes(), cursor.getNameLength(), cursor.getLength());
    }
    return sum;
  }

  private static byte[] compressBlock(String compression, byte[] block) {
    if (compression.equals("none")) {
      return block;
    }
    byte[] body =
        compression.equals("lz4") ? LZ4.fastCompressor().compress(block) : Zstd.compress(block, 3);
    return ByteBuffer.allocate(4 + body.length).putInt(block.length).put(body).array();
  }

  private static byte[] decompressBlock(String compression, byte[] block) {
    if (compression.equals("none")) {
      return block;
    }
    byte[] output = new byte[ByteBuffer.wrap(block).getInt()];
    if (compression.equals("lz4")) {
      LZ4.safeDecompressor().decompress(block, 4, block.length - 4, output, 0);
    } else {
      ZSTD.decompressByteArray(output, 0, output.length, block, 4, block.length - 4);
    }
    return output;
  }
}
