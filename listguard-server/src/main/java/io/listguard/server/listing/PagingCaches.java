package io.listguard.server.listing;

import com.google.common.base.Ticker;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.listguard.common.Scheduler;
import java.time.Duration;
import java.util.function.ToIntFunction;

/** Caches for what one page of a listing has read and the next page needs. */
final class PagingCaches {
  private static final int OVERHEAD_ENTRY_COUNT = 4;

  private PagingCaches() {}

  static <K, V> Cache<K, V> createCache(
      Scheduler scheduler, long maxEntryCount, Duration retention, ToIntFunction<V> entryCounter) {
    // Caffeine would keep the often-read directory of a finished listing and evict a new one.
    return CacheBuilder.newBuilder()
        .concurrencyLevel(1)
        .maximumWeight(maxEntryCount)
        .weigher((K key, V value) -> entryCounter.applyAsInt(value) + OVERHEAD_ENTRY_COUNT)
        .expireAfterWrite(retention)
        .ticker(
            new Ticker() {
              @Override
              public long read() {
                return scheduler.nanoTime();
              }
            })
        .build();
  }
}
