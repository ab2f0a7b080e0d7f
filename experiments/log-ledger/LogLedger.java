import com.github.luben.zstd.Zstd;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import io.listguard.server.index.format.Table;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Prints the row writes and bytes of Raft log segments by table, and what zstd would leave of their
 * entries (journal/1111).
 *
 * <p>Run with {@code java -cp 'DISTRIBUTION/lib/*' LogLedger.java SEGMENT...}.
 */
public final class LogLedger {
  private static final int RECORD_HEADER_BYTES = 31;
  private static final int BATCH_HEADER_BYTES = 12;
  private static final int DATA_ENTRY = 1;

  /** The count, the key bytes and the value bytes. */
  private static final Map<String, long[]> SUMS = new TreeMap<>();

  public static void main(String[] segments) throws IOException {
    for (String segment : segments) {
      ByteBuffer log = ByteBuffer.wrap(Files.readAllBytes(Path.of(segment)));
      for (int offset = 0, size;
          offset + RECORD_HEADER_BYTES < log.limit() && (size = log.getInt(offset + 4)) > 0;
          offset += size) {
        if (log.get(offset + 12) == DATA_ENTRY && size > RECORD_HEADER_BYTES) {
          countEntry(Arrays.copyOfRange(log.array(), offset + RECORD_HEADER_BYTES, offset + size));
        }
      }
    }
    SUMS.forEach(
        (name, sums) ->
            System.out.printf("%-28s %9d %11d %11d%n", name, sums[0], sums[1], sums[2]));
  }

  private static void countEntry(byte[] stored) throws IOException {
    byte[] entry =
        stored[0] == 0 ? stored : Zstd.decompress(stored, (int) Zstd.getFrameContentSize(stored));
    addSums("entries, stored", 0, stored.length);
    addSums("entries, plain", 0, entry.length);
    for (int level : new int[] {-1, 1, 3}) {
      addSums("entries, level " + level, 0, Zstd.compress(entry, level).length);
    }
    var input = CodedInputStream.newInstance(entry);
    input.skipRawBytes(BATCH_HEADER_BYTES);
    while (!input.isAtEnd()) {
      boolean hasValue = input.readRawByte() != 0;
      ByteString key = input.readBytes();
      String table =
          Stream.of(Table.values())
              .filter(each -> each.contains(key))
              .map(Table::name)
              .findAny()
              .orElse("other");
      addSums(
          table + (hasValue ? "" : " delete"), key.size(), hasValue ? input.readBytes().size() : 0);
    }
  }

  private static void addSums(String name, int keyBytes, int valueBytes) {
    long[] sums = SUMS.computeIfAbsent(name, unused -> new long[3]);
    sums[0]++;
    sums[1] += keyBytes;
    sums[2] += valueBytes;
  }
}
