package io.listguard.hadoop;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.primitives.Ints;
import io.listguard.protocol.listing.ListingBlock;
import io.listguard.protocol.listing.ListingCursor;
import java.util.ArrayList;
import java.util.List;
import org.apache.hadoop.fs.Path;

/**
 * The paths of recently listed blocks, because parsing a URI is most of the cost of a status
 * (journal/233-hadoop-listing-cost.md). Statuses are mutable, and so are never shared.
 *
 * <p>Invariant: the paths depend only on the directory and the immutable block that the caller
 * passes, so no entry can be stale.
 */
final class PathCache {
  /** A larger cache would lengthen the garbage collector's pauses. */
  static final PathCache SHARED =
      new PathCache(Math.min(128 << 20, Runtime.getRuntime().maxMemory() / 16));

  /** A cache entry costs about as much as a few paths. */
  private static final int MIN_ENTRY_COUNT = 16;

  /**
   * Collecting retained paths costs as much as creating them, and most blocks are listed twice at
   * most.
   */
  private static final int MIN_USE_COUNT = 3;

  private static final int OVERHEAD_BYTES_PER_PATH = 200;

  /** {@code paths} is empty until {@code useCount} reaches {@link #MIN_USE_COUNT}. */
  private record Entry(Path directory, int useCount, List<Path> paths) {
    /** A URI holds its path, and after {@code toString} a second copy. */
    int estimateBytes() {
      long byteCount = OVERHEAD_BYTES_PER_PATH + 2L * directory.toUri().getRawPath().length();
      for (Path path : paths) {
        byteCount += OVERHEAD_BYTES_PER_PATH + 2L * path.toUri().getRawPath().length();
      }
      return Ints.saturatedCast(byteCount);
    }
  }

  private final Cache<ListingBlock, Entry> entries;

  PathCache(long maxBytes) {
    entries =
        Caffeine.newBuilder()
            .weakKeys()
            .softValues()
            .maximumWeight(maxBytes)
            .weigher((ListingBlock block, Entry entry) -> entry.estimateBytes())
            .executor(Runnable::run)
            .build();
  }

  /** Returns the path of each entry of {@code block}, in order. The list must not be changed. */
  List<Path> getPaths(Path qualifiedDirectory, ListingBlock block) {
    if (block.getEntryCount() < MIN_ENTRY_COUNT) {
      return createPaths(qualifiedDirectory, block);
    }
    // A loading get() would hold a lock that other blocks share.
    Entry entry = entries.getIfPresent(block);
    if (entry != null && !entry.directory().equals(qualifiedDirectory)) {
      entry = null;
    }
    if (entry != null && !entry.paths().isEmpty()) {
      return entry.paths();
    }
    List<Path> paths = createPaths(qualifiedDirectory, block);
    int useCount = entry == null ? 1 : entry.useCount() + 1;
    entries.put(
        block,
        new Entry(qualifiedDirectory, useCount, useCount < MIN_USE_COUNT ? List.of() : paths));
    return paths;
  }

  private static List<Path> createPaths(Path qualifiedDirectory, ListingBlock block) {
    var children = new ChildPaths(qualifiedDirectory);
    List<Path> paths = new ArrayList<>(block.getEntryCount());
    for (var cursor = new ListingCursor(List.of(block)); cursor.advance(); ) {
      paths.add(children.resolveName(cursor.getNameBytes(), cursor.getNameLength()));
    }
    return paths;
  }
}
