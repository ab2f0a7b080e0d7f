package io.listguard.hadoop;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.listguard.protocol.listing.BlockEntry;
import io.listguard.protocol.listing.ListingBlock;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.hadoop.fs.Path;
import org.junit.jupiter.api.Test;

class PathCacheTest {
  private static final Path DIRECTORY = new Path("listguard://bucket/a");
  private static final List<String> NAMES =
      IntStream.range(10, 30).mapToObj(index -> "part " + index).toList();

  private final ListingBlock block =
      ListingBlock.parse(
          ListingBlock.encode(
              NAMES.stream()
                  .map(name -> new BlockEntry(name.getBytes(UTF_8), 1, 1, new byte[0]))
                  .toList(),
              /* includeEtags= */ false));

  @Test
  void reusesPathsOnlyUnderTheSameDirectory() {
    var cache = new PathCache(1 << 20);
    var other = new Path("listguard://bucket/b");
    List<Path> third = listThreeTimes(cache);

    assertThat(third).isEqualTo(createChildren(DIRECTORY));
    assertThat(cache.getPaths(new Path(DIRECTORY.toString()), block)).isSameAs(third);
    assertThat(cache.getPaths(other, block)).isEqualTo(createChildren(other));
  }

  @Test
  void retainsNoBlockAboveItsSize() {
    var cache = new PathCache(1000);
    List<Path> third = listThreeTimes(cache);

    assertThat(cache.getPaths(DIRECTORY, block)).isEqualTo(third).isNotSameAs(third);
  }

  private List<Path> listThreeTimes(PathCache cache) {
    List<Path> first = cache.getPaths(DIRECTORY, block);
    assertThat(cache.getPaths(DIRECTORY, block)).isEqualTo(first).isNotSameAs(first);
    return cache.getPaths(DIRECTORY, block);
  }

  private static List<Path> createChildren(Path directory) {
    return NAMES.stream().map(name -> new Path(directory, name)).toList();
  }
}
