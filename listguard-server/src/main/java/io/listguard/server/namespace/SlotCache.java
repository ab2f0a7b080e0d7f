package io.listguard.server.namespace;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.protobuf.ByteString;
import io.listguard.server.index.common.ValidInterval;
import io.listguard.server.index.coordinator.Index;
import io.listguard.server.index.format.Rows;
import io.listguard.server.index.format.SlotKey;
import io.listguard.server.index.proto.Slot;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * The files, tombstones and empty slots that paths have led to on this node, whether or not it has
 * a replica of them.
 *
 * <p>Invariant: a slot is returned for timestamp T only if it was read at or before T, and the
 * write feed names no write to its directory since.
 */
final class SlotCache {
  private static final int HEAP_SHARE_DIVISOR = 24;
  private static final int OVERHEAD_BYTES_PER_SLOT = 250;

  /** A directory with a later write will probably get another before its slots are read again. */
  private static final long MIN_UNWRITTEN_NANOS = Duration.ofSeconds(1).toNanos();

  /**
   * @param encodedSlot takes half the heap of a parsed slot
   * @param merged whether the slot's directory is merged with the store
   */
  record CachedRead(ByteString encodedSlot, boolean merged, ValidInterval validity) {
    Slot parseSlot() {
      return Rows.parse(Slot.parser(), encodedSlot);
    }
  }

  private final Index index;
  private final Cache<SlotKey, CachedRead> slots =
      Caffeine.newBuilder()
          .maximumWeight(Runtime.getRuntime().maxMemory() / HEAP_SHARE_DIVISOR)
          .weigher(
              (SlotKey key, CachedRead cached) ->
                  OVERHEAD_BYTES_PER_SLOT + key.name().length() + cached.encodedSlot().size())
          .executor(Runnable::run)
          .build();

  SlotCache(Index index) {
    this.index = index;
  }

  /** {@code slot} and {@code merged} were read at {@code timestamp}. */
  void addSlot(SlotKey key, Slot slot, boolean merged, long timestamp) {
    if (index.isUnwritten(key.directoryId(), timestamp - MIN_UNWRITTEN_NANOS)) {
      slots.put(
          key,
          new CachedRead(slot.toByteString(), merged, new ValidInterval(timestamp, timestamp)));
    }
  }

  @Nullable CachedRead findSlot(SlotKey key, long timestamp) {
    CachedRead cached = slots.getIfPresent(key);
    return cached != null
            && timestamp <= index.getLatestTimestamp()
            && cached
                .validity()
                .extendToInclude(timestamp, since -> index.isUnwritten(key.directoryId(), since))
        ? cached
        : null;
  }
}
