package io.listguard.server.importer;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.listguard.common.ConcurrencyLimiter;
import io.listguard.common.Scheduler;
import io.listguard.protocol.NamespacePath;
import io.listguard.server.bucket.ReconcilerConfig;
import io.listguard.server.bucket.proto.FirstUseScope;
import io.listguard.server.bucket.read.ListedKeyBuffer;
import io.listguard.server.index.common.Periodic;
import io.listguard.server.namespace.DirectoryMode;
import io.listguard.server.namespace.ModeTable;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Requests the import of an exclusive directory when a read first asks the store about it, or when
 * mutations keep doing so. A request that is dropped or fails is repeated at a later use.
 */
public final class FirstUseImporter {
  private static final int MAX_CONCURRENT_REQUESTS = 4;
  private static final int MAX_PENDING_REQUESTS = 10_000;

  /** An import costs as much as several lookups, and a directory is often deleted after a few. */
  private static final int MUTATION_COUNT_PER_IMPORT = 32;

  /** After this many subdirectories of one directory, its small ones are imported together. */
  private static final int MIN_USED_SIBLING_COUNT = 4;

  private static final Duration SIBLING_IMPORT_DELAY = Duration.ofSeconds(10);

  private final Scheduler scheduler;
  private final Cache<NamespacePath, AtomicInteger> childUseCounts;
  private final Importer importer;
  private final ConcurrencyLimiter limiter;
  private final AtomicInteger pendingCount = new AtomicInteger();
  private final Cache<String, AtomicInteger> useWeights;

  public FirstUseImporter(Scheduler scheduler, ReconcilerConfig config, Importer importer) {
    this.scheduler = scheduler;
    childUseCounts =
        Caffeine.newBuilder()
            .maximumSize(MAX_PENDING_REQUESTS)
            .expireAfterWrite(SIBLING_IMPORT_DELAY)
            .ticker(scheduler::nanoTime)
            .executor(Runnable::run)
            .build();
    this.importer = importer;
    limiter = new ConcurrencyLimiter(scheduler, MAX_CONCURRENT_REQUESTS);
    useWeights =
        Caffeine.newBuilder()
            .maximumSize(2L * MAX_PENDING_REQUESTS)
            .expireAfterWrite(config.getConcurrentWriteDelay())
            .ticker(scheduler::nanoTime)
            .executor(Runnable::run)
            .build();
  }

  /** Records a LIST in the directory at {@code prefix}, which has not been renamed. */
  public void recordUse(String prefix, ModeTable modes, boolean byMutation) {
    if (modes.isEmpty()
        || pendingCount.get() >= MAX_PENDING_REQUESTS
        || !(prefix.isEmpty() || ListedKeyBuffer.isPath(prefix))) {
      return;
    }
    NamespacePath path = NamespacePath.parse("/" + prefix);
    if (modes.getMode(path, importer.scanner().clock().estimateTime()) == DirectoryMode.EXCLUSIVE
        && reachesThreshold(prefix, byMutation ? 1 : MUTATION_COUNT_PER_IMPORT)) {
      if (byMutation) {
        requestImport(path, FirstUseScope.DIRECTORY, modes);
      } else {
        importDirectoryOrSiblings(path, modes);
      }
    }
  }

  /** A glob lists every partition of a table, and one task imports them all. */
  private void importDirectoryOrSiblings(NamespacePath path, ModeTable modes) {
    int useCount =
        path.isRoot() || !isExclusive(path.getParent(), modes)
            ? 0
            : childUseCounts.get(path.getParent(), unused -> new AtomicInteger()).incrementAndGet();
    if (useCount < MIN_USED_SIBLING_COUNT) {
      requestImport(path, FirstUseScope.DIRECTORY, modes);
      return;
    }
    if (useCount == MIN_USED_SIBLING_COUNT) {
      requestImport(path.getParent(), FirstUseScope.SMALL_SUBTREES, modes);
    }
    // A large directory, or one that has changed, still needs a task of its own.
    if (pendingCount.incrementAndGet() > MAX_PENDING_REQUESTS) {
      pendingCount.decrementAndGet();
      return;
    }
    scheduler.schedule(
        SIBLING_IMPORT_DELAY,
        () -> {
          pendingCount.decrementAndGet();
          requestImport(path, FirstUseScope.DIRECTORY, modes);
        });
  }

  /** Records that a recursive listing has read the store for the whole tree at {@code path}. */
  public void recordTreeUse(NamespacePath path, ModeTable modes) {
    if (pendingCount.get() >= MAX_PENDING_REQUESTS) {
      return;
    }
    if (isExclusive(path, modes)) {
      requestImport(path, FirstUseScope.TREE, modes);
      return;
    }
    modes.listRules(path).stream()
        .map(rule -> NamespacePath.parse(rule.getPath()))
        .filter(adopted -> adopted.startsWith(path) && isExclusive(adopted, modes))
        .forEach(adopted -> requestImport(adopted, FirstUseScope.TREE, modes));
  }

  private boolean isExclusive(NamespacePath path, ModeTable modes) {
    return modes.getMode(path, importer.scanner().clock().estimateTime())
        == DirectoryMode.EXCLUSIVE;
  }

  private void requestImport(NamespacePath path, FirstUseScope scope, ModeTable modes) {
    pendingCount.incrementAndGet();
    Periodic.ignoreResult(
        limiter
            .run(
                () ->
                    importer.startFirstUseImport(
                        path, scope, Importer.getFirstUseCutoff(modes, path, scope)))
            .whenComplete((unused, failure) -> pendingCount.decrementAndGet()));
  }

  /** Returns true for at most one use of {@code prefix} until its weight expires. */
  private boolean reachesThreshold(String prefix, int weight) {
    int earlierWeight =
        useWeights
            .get(prefix, unused -> new AtomicInteger())
            .getAndUpdate(sum -> Math.min(MUTATION_COUNT_PER_IMPORT, sum + weight));
    return earlierWeight < MUTATION_COUNT_PER_IMPORT
        && earlierWeight + weight >= MUTATION_COUNT_PER_IMPORT;
  }
}
