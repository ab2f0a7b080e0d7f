package io.listguard.hadoop.bench;

import io.listguard.client.CreateOptions;
import io.listguard.client.ListGuardClient;
import io.listguard.protocol.listing.ListingCursor;
import java.nio.charset.StandardCharsets;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;
import java.util.zip.CRC32C;

/** Measures first listings through the Java client's cursor: the clients have no listing cache. */
public final class CursorBench {
  private CursorBench() {}

  public static void main(String[] arguments) throws Exception {
    var options = new BenchOptions(arguments);
    List<ListGuardClient> clients =
        Stream.generate(
                ListGuardClient.builder().environment(System.getenv()).listingCacheSize(0)::build)
            .limit(options.getInteger("instances"))
            .toList();
    int entryCount = Collections.max(options.getIntegers("sizes"));
    String directory = options.resolvePath("cursor").toString();
    var expected = new LongAdder();
    clients.get(0).createDirectories(directory);
    ClosedLoop.runAll(
        256,
        entryCount,
        (caller, index) -> {
          String name = FileNames.getName(index);
          clients.get(0).put(directory + "/" + name, new byte[0], CreateOptions.EXCLUSIVE);
          expected.add(hashName(name.getBytes(StandardCharsets.UTF_8), name.length()));
        });
    ClosedLoop.Operation list =
        (caller, index) -> {
          ListingCursor cursor = clients.get(caller % clients.size()).list(directory).openCursor();
          long hash = 0;
          while (cursor.advance()) {
            hash += hashName(cursor.getNameBytes(), cursor.getNameLength());
            hash += cursor.isDirectory() ? 1 : cursor.getLength();
          }
          FileNames.checkEqual(directory, expected.sum(), hash);
        };
    new CallerSweep(options).measureListingRates("cursor", entryCount, loop -> loop.run(list));
  }

  private static long hashName(byte[] name, int length) {
    var checksum = new CRC32C();
    checksum.update(name, 0, length);
    return checksum.getValue();
  }
}
