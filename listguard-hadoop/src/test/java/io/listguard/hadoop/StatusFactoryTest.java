package io.listguard.hadoop;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import io.listguard.client.FileInfo;
import io.listguard.protocol.listing.BlockEntry;
import io.listguard.protocol.listing.ListingBlock;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StatusFactoryTest {
  @Test
  void largeListingKeepsItsOrderAndSharesNoStatus() {
    var directory = new Path("listguard://bucket/a");
    List<BlockEntry> entries =
        IntStream.range(0, 20_000)
            .mapToObj(index -> new BlockEntry(("f" + index).getBytes(UTF_8), index, 1, new byte[0]))
            .toList();
    List<ListingBlock> blocks =
        Lists.partition(entries, 700).stream()
            .map(part -> ListingBlock.parse(ListingBlock.encode(part, /* includeEtags= */ false)))
            .toList();
    var factory = new StatusFactory("owner", 1);

    for (int listingNumber = 0; listingNumber < 2; listingNumber++) {
      FileStatus[] statuses = factory.decodeBlocks(directory, /* isFile= */ false, blocks);

      assertThat(statuses).hasSameSizeAs(entries);
      for (int index = 0; index < statuses.length; index++) {
        assertThat(statuses[index].getPath()).isEqualTo(new Path(directory, "f" + index));
        assertThat(statuses[index].getLen()).isEqualTo(index);
        statuses[index].setPath(directory);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 1_000_000})
  void onlyADirectoryHasTheCurrentTime(long storedMillis) {
    var factory = new StatusFactory("owner", 1);
    var path = new Path("/a");
    long startMillis = System.currentTimeMillis();
    assertThat(
            factory
                .createStatus(path, new FileInfo("/a", true, 0, storedMillis, "", "", Map.of()))
                .getModificationTime())
        .isBetween(startMillis, System.currentTimeMillis());
    assertThat(
            factory
                .createStatus(path, new FileInfo("/a", false, 0, storedMillis, "", "", Map.of()))
                .getModificationTime())
        .isEqualTo(storedMillis);
  }
}
