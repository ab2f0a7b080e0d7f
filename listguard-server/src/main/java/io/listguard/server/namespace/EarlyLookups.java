package io.listguard.server.namespace;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.listguard.common.Scheduler;
import io.listguard.objectstore.ListPage;
import io.listguard.server.index.format.SlotKey;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The LIST requests for a mutation's exclusive names that this node sent beside the one for their
 * parent, when it resolved that parent for the mutation.
 *
 * <p>Invariant: a lookup is added only after the adoption of its directory has committed, on
 * condition that the directory's slot was empty since the lookup's timestamp. So no name under it
 * was written between that timestamp and the adoption. The mutation applies the observation rule
 * from that timestamp, and filters the page itself.
 */
final class EarlyLookups {
  private static final int MAX_LOOKUP_COUNT = 10_000;
  private static final Duration MAX_AGE = Duration.ofSeconds(1);

  /** {@code page} is unfiltered, and was requested after {@code timestamp}. */
  record Lookup(long timestamp, CompletableFuture<ListPage> page) {}

  private final Cache<SlotKey, Lookup> lookups;

  EarlyLookups(Scheduler scheduler) {
    lookups =
        Caffeine.newBuilder()
            .maximumSize(MAX_LOOKUP_COUNT)
            .expireAfterWrite(MAX_AGE)
            .ticker(scheduler::nanoTime)
            .executor(Runnable::run)
            .build();
  }

  void addLookup(SlotKey slot, Lookup lookup) {
    lookups.put(slot, lookup);
  }

  /** Returns a lookup once, so the attempt after a conflict asks the store again. */
  @Nullable Lookup takeLookup(SlotKey slot) {
    return lookups.asMap().remove(slot);
  }
}
