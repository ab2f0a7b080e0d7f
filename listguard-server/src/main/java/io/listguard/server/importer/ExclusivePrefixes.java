package io.listguard.server.importer;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.math.LongMath;
import io.listguard.protocol.NamespacePath;
import io.listguard.server.bucket.ReconcilerConfig;
import io.listguard.server.index.common.Periodic;
import io.listguard.server.index.coordinator.Index;
import io.listguard.server.namespace.Location;
import io.listguard.server.namespace.NamespaceService;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Imports the often-listed directories under the paths that only ListGuard writes to. */
public final class ExclusivePrefixes {
  /** A directory is checked at this many listings on one node, and again at each doubling. */
  private static final long MIN_LISTING_COUNT = 4;

  private static final int MAX_COUNTED_PATHS = 50_000;

  private final ReconcilerConfig config;
  private final NamespaceService namespace;
  private final Index index;
  private final Importer importer;
  private final Cache<NamespacePath, Long> listingCounts =
      Caffeine.newBuilder().maximumSize(MAX_COUNTED_PATHS).executor(Runnable::run).build();

  public ExclusivePrefixes(
      ReconcilerConfig config, NamespaceService namespace, Index index, Importer importer) {
    this.config = config;
    this.namespace = namespace;
    this.index = index;
    this.importer = importer;
  }

  public void recordListing(String listedPath) {
    List<NamespacePath> exclusivePaths = config.exclusivePaths();
    if (exclusivePaths.isEmpty()) {
      return;
    }
    NamespacePath path = NamespacePath.parse(listedPath);
    if (exclusivePaths.stream().anyMatch(path::startsWith)) {
      long count = listingCounts.asMap().merge(path, 1L, Long::sum);
      if (count >= MIN_LISTING_COUNT && LongMath.isPowerOfTwo(count)) {
        Periodic.ignoreResult(
            index
                .takeTimestamp()
                .thenCompose(timestamp -> isMerged(path, timestamp))
                .thenCompose(
                    merged ->
                        merged
                            ? importer.startImport(path, /* shallow= */ true, /* token= */ 0)
                            : completedFuture(null)));
      }
    }
  }

  private CompletableFuture<Boolean> isMerged(NamespacePath path, long timestamp) {
    return namespace
        .getPaths()
        .locate(path, timestamp)
        .thenCompose(
            location ->
                location instanceof Location.Directory found
                    ? index.getDirectories().isMerged(found.directory().getId(), timestamp)
                    : completedFuture(location instanceof Location.Unindexed));
  }
}
