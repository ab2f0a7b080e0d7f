package io.listguard.server.index.slots;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import io.listguard.server.index.proto.NamedSlot;
import io.listguard.server.index.proto.Slot;
import java.util.Arrays;
import java.util.List;

/**
 * An immutable hash table of slots by name. Each bucket is encoded like a block, so a slot takes
 * about 60 bytes and no object. It is not part of the disk format.
 */
public final class SlotTable {
  private static final int MEAN_SLOTS_PER_BUCKET = 16;
  private static final int OVERHEAD_BYTES = 200;
  private static final int BUCKET_OVERHEAD_BYTES = 24;

  private final byte[][] buckets;

  /** {@code slots} are sorted by the UTF-8 bytes of their names. */
  public SlotTable(List<NamedSlot> slots) {
    var encoders = new SlotEncoder[1 + slots.size() / MEAN_SLOTS_PER_BUCKET];
    Arrays.setAll(encoders, unused -> new SlotEncoder(/* baseVersion= */ 0, MEAN_SLOTS_PER_BUCKET));
    for (NamedSlot named : slots) {
      PackedSlot slot = PackedSlot.pack(named.getName(), named.getSlot());
      encoders[selectBucket(slot.name(), encoders.length)].writeSlot(slot);
    }
    buckets =
        Arrays.stream(encoders).map(bucket -> bucket.build().toByteArray()).toArray(byte[][]::new);
  }

  private static int selectBucket(byte[] name, int bucketCount) {
    return bucketCount == 1
        ? 0
        : Math.floorMod(Hashing.farmHashFingerprint64().hashBytes(name).asLong(), bucketCount);
  }

  /** Returns an empty slot for a name that the table lacks. */
  public Slot getSlot(String name) {
    byte[] nameBytes = name.getBytes(UTF_8);
    var cursor =
        new SlotCursor(buckets[selectBucket(nameBytes, buckets.length)], /* baseVersion= */ 0);
    return cursor.seekName(nameBytes) ? cursor.getSlot() : Slot.getDefaultInstance();
  }

  public long estimateHeapBytes() {
    return OVERHEAD_BYTES
        + Arrays.stream(buckets).mapToLong(bucket -> BUCKET_OVERHEAD_BYTES + bucket.length).sum();
  }
}
