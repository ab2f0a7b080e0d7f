package io.listguard.server.namespace;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.listguard.server.index.coordinator.DirectoryRead;
import io.listguard.server.index.coordinator.Index;
import io.listguard.server.index.format.Rows;
import io.listguard.server.index.format.SlotKey;
import io.listguard.server.index.proto.Slot;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * The files, tombstones and empty slots that paths have led to on this node, whether or not it has
 * a replica of them. A {@link DirectoryCache} takes over the directories with many of them.
 *
 * <p>Invariant: a slot is returned for timestamp T only if it was read at or before T, and the
 * write feed names no write to its directory since.
 */
final class SlotCache {
  private static final int SLOT_HEAP_DIVISOR = 64;
  private static final int DIRECTORY_HEAP_DIVISOR = 24;

  /** A value is the timestamp of the read, the merged flag, and the slot. */
  private static final int SLOT_OFFSET = Long.BYTES + 1;

  /** A directory with a later write will probably get another before its slots are read again. */
  private static final long MIN_UNWRITTEN_NANOS = Duration.ofSeconds(1).toNanos();

  /**
   * @param merged whether the slot's directory is merged with the store
   */
  record CachedRead(Slot slot, boolean merged) {}

  private final Index index;
  private final ByteCache slots =
      new ByteCache(Runtime.getRuntime().maxMemory() / SLOT_HEAP_DIVISOR);
  private final DirectoryCache directories;

  SlotCache(Index index) {
    this.index = index;
    directories =
        new DirectoryCache(index, Runtime.getRuntime().maxMemory() / DIRECTORY_HEAP_DIVISOR);
  }

  /** {@code read} has the slot of {@code key} at {@code timestamp}. */
  void addSlot(SlotKey key, DirectoryRead read, long timestamp) {
    if (index.isUnwritten(key.directoryId(), timestamp - MIN_UNWRITTEN_NANOS)) {
      slots.putValue(
          encodeKey(key),
          Bytes.concat(
              Longs.toByteArray(timestamp),
              new byte[] {(byte) (read.merged() ? 1 : 0)},
              read.slots().get(0).getSlot().toByteArray()));
      directories.recordRead(key.directoryId(), read);
    }
  }

  @Nullable CachedRead findSlot(SlotKey key, long timestamp) {
    Slot loaded = directories.findSlot(key, timestamp);
    if (loaded != null) {
      return new CachedRead(loaded, /* merged= */ false);
    }
    byte[] value = slots.findValue(encodeKey(key));
    if (value == null || timestamp > index.getLatestTimestamp()) {
      return null;
    }
    long since = Longs.fromByteArray(value);
    if (since <= timestamp && (since == timestamp || index.isUnwritten(key.directoryId(), since))) {
      ByteString slot =
          UnsafeByteOperations.unsafeWrap(value, SLOT_OFFSET, value.length - SLOT_OFFSET);
      return new CachedRead(Rows.parse(Slot.parser(), slot), value[Long.BYTES] != 0);
    }
    return null;
  }

  private static byte[] encodeKey(SlotKey key) {
    return Bytes.concat(
        Longs.toByteArray(key.directoryId()), key.name().getBytes(StandardCharsets.UTF_8));
  }
}
