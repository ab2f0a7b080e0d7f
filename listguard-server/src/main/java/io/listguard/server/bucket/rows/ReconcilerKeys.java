package io.listguard.server.bucket.rows;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import io.listguard.protocol.DirectoryMarkers;
import io.listguard.protocol.NamespacePath;
import io.listguard.server.bucket.proto.FallbackCopy;
import io.listguard.server.index.coordinator.Transaction;
import io.listguard.server.index.format.DirectoryIds;
import io.listguard.server.index.format.KeyBuilder;
import io.listguard.server.index.format.Layout;
import io.listguard.server.index.format.Rows;
import io.listguard.server.index.format.SlotKey;
import io.listguard.server.index.format.Table;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The keys and partitions of the reconciler's rows, which are part of the disk format. The rows of
 * sibling objects are adjacent, so that one LIST page checks a page of rows.
 */
public record ReconcilerKeys(int partitionCount) {
  /** Has every prefix lock and import, and the bucket ownership row. */
  public static final int GLOBAL_PARTITION = 0;

  /** In a task or claim, the name that stands for the markers of the directory. */
  public static final String MARKER_NAME = "";

  /** In a task, the name that stands for the files that were created in the shard. */
  public static final String SHARD_NAME = "/";

  /** No name contains it, and it sorts before every character. */
  private static final String SEPARATOR = "\0";

  public static String getParentPrefix(String objectKey) {
    return objectKey.substring(0, objectKey.lastIndexOf('/') + 1);
  }

  /** Returns the part of {@code objectKey} after its parent prefix. */
  public static String getLastName(String objectKey) {
    return objectKey.substring(objectKey.lastIndexOf('/') + 1);
  }

  /** Returns the object keys and the common prefix that make the name of {@code key} visible. */
  public static List<String> getKeyForms(String key) {
    return DirectoryMarkers.getKeyForms(key);
  }

  public List<Integer> getPartitions() {
    return IntStream.range(0, partitionCount).boxed().toList();
  }

  /**
   * Returns the prefix in whose delimited listing {@code key}, an object or common prefix, has a
   * name.
   */
  public static String getListingPrefix(String key) {
    return key.substring(0, key.lastIndexOf('/', key.length() - 2) + 1);
  }

  /** Returns the prefixes of {@code key} that end in a slash, shortest first. */
  public static List<String> getDirectoryPrefixes(String key) {
    List<String> prefixes = new ArrayList<>();
    for (int end = key.indexOf('/'); end >= 0; end = key.indexOf('/', end + 1)) {
      prefixes.add(key.substring(0, end + 1));
    }
    return prefixes;
  }

  /** Returns the keys of the objects that would have the name of a directory above {@code key}. */
  public static List<String> getAncestorKeys(String key) {
    return getDirectoryPrefixes(key).stream()
        .map(prefix -> prefix.substring(0, prefix.length() - 1))
        .toList();
  }

  /** Returns the partition of the claim on {@code objectKey}. */
  public int getPartition(String objectKey) {
    int hash =
        Hashing.murmur3_32_fixed()
            .hashString(getParentPrefix(objectKey), StandardCharsets.UTF_8)
            .asInt();
    return Math.floorMod(hash, partitionCount);
  }

  public static ByteString getOwnedKey(String objectKey) {
    return getSiblingOrderKey(Table.OWNED_OBJECT, objectKey);
  }

  /** The separator keeps the files of a directory apart from those of its subdirectories. */
  private static ByteString getSiblingOrderKey(Table table, String objectKey) {
    String prefix = getParentPrefix(objectKey);
    return table.newKey().add(prefix + SEPARATOR + objectKey.substring(prefix.length())).build();
  }

  /** Locates the retained tombstone of an object, in the partition of its claim. */
  public RowAddress locateRetainedObject(String objectKey) {
    return new RowAddress(
        getPartition(objectKey), getSiblingOrderKey(Table.RETAINED_TOMBSTONE, objectKey));
  }

  /**
   * Locates the row that shows to earlier snapshots that a directory had a direct writer's marker.
   * It is the retained tombstone of a reserved key without an object, so that it expires with the
   * others.
   */
  public RowAddress locateRemovedMarker(long directoryId) {
    return locateRetainedObject(NamespacePath.RESERVED_NAME + "/removed-markers/" + directoryId);
  }

  /** Locates the row that hides an object key or a prefix only at its own path. */
  public RowAddress locateRetainedAtPath(String key) {
    return key.endsWith("/")
        ? locateRetainedPrefix(key + SEPARATOR + "/")
        : locateRetainedObject(key + SEPARATOR);
  }

  /** Locates the retained tombstone of a directory, in the same partition as its ancestors'. */
  public RowAddress locateRetainedPrefix(String prefix) {
    return new RowAddress(
        getPartition(prefix.substring(0, prefix.indexOf('/') + 1)),
        Table.RETAINED_TOMBSTONE.newKey().add(SEPARATOR + prefix).build());
  }

  public static boolean isRetainedPrefix(StoredRow retained) {
    return Rows.getText(retained.address().key(), 0).endsWith("/");
  }

  /** Returns the object key or the prefix of a retained tombstone. */
  public static String getRetainedKey(StoredRow retained) {
    String text = Rows.getText(retained.address().key(), 0);
    String suffix = "/" + SEPARATOR + "/";
    boolean prefixAtPath = text.startsWith(SEPARATOR) && text.endsWith(suffix);
    return (prefixAtPath ? text.substring(0, text.length() - 1) : text).replace(SEPARATOR, "");
  }

  public static RowAddress locateHidden(String key) {
    return new RowAddress(GLOBAL_PARTITION, Table.HIDDEN_OBJECT.newKey().add(key).build());
  }

  /** Not for a client's staging key, whose row is in the partition that committed the file. */
  public RowAddress locateOwnershipRow(String objectKey) {
    return new RowAddress(getPartition(objectKey), getOwnedKey(objectKey));
  }

  /** Locates the row of {@code copy}, in the partition of its source's claim. */
  public RowAddress locateFallback(FallbackCopy copy) {
    return new RowAddress(
        getPartition(copy.getSourceKey()),
        newFallbackKey(copy.getSourceKey()).add(copy.getStagingKey()).build());
  }

  /** Starts the keys of the fallback copies of {@code sourceKey}. */
  static KeyBuilder newFallbackKey(String sourceKey) {
    return Table.FALLBACK_COPY.newKey().add(sourceKey + SEPARATOR);
  }

  RowAddress locateClaim(String objectKey) {
    return new RowAddress(getPartition(objectKey), Table.CLAIM.newKey().add(objectKey).build());
  }

  /** Returns the object key of a claim or of a released object. */
  public static String getObjectKey(StoredRow row) {
    ByteString key = row.address().key();
    return Rows.getText(key, Table.CLAIM.contains(key) ? 0 : 1);
  }

  /** Returns the key of a claim or of a released object, with another object key. */
  public static KeyBuilder replaceObjectKey(StoredRow row, String objectKey) {
    ByteString key = row.address().key();
    return Table.CLAIM.contains(key)
        ? Table.CLAIM.newKey().add(objectKey)
        : Table.RELEASED_OBJECT.newKey().add(Rows.getNumber(key, 0)).add(objectKey);
  }

  /**
   * A release is stored in the {@code partition} that makes it. The releases of a natural key's
   * siblings are scanned together by the leader of the partition of their claims.
   */
  public RowAddress locateRelease(int partition, String objectKey) {
    int ownerPartition = StagingKeys.isStagingKey(objectKey) ? partition : getPartition(objectKey);
    return new RowAddress(
        partition, Table.RELEASED_OBJECT.newKey().add(ownerPartition).add(objectKey).build());
  }

  /**
   * A task is stored with its slot, and a marker task in the partition that created the directory.
   * Its key starts with the partition of the directory's first shard, whose leader runs the tasks
   * of all shards together.
   */
  public static RowAddress locateSlotTask(Transaction transaction, SlotKey slot) {

    return new RowAddress(
        slot.name().equals(MARKER_NAME)
            ? DirectoryIds.getLinkPartition(slot.directoryId())
            : transaction.getPartition(slot),
        newSlotTaskKey(transaction.getLayout(slot.directoryId())).add(slot.name()).build());
  }

  /** Starts the keys of one directory's tasks. */
  public static KeyBuilder newSlotTaskKey(Layout layout) {
    return Table.SLOT_TASK.newKey().add(layout.getShardPartition(0)).add(layout.directoryId());
  }

  public static ByteString getShardTaskKey(Layout layout) {
    return newSlotTaskKey(layout).add(SHARD_NAME).build();
  }

  public static SlotKey getSlotKey(StoredRow slotTask) {
    ByteString key = slotTask.address().key();
    return new SlotKey(Rows.getNumber(key, 1), Rows.getText(key, 2));
  }

  /** Locates a row of a table that is keyed by a directory id or a lease id. */
  public static RowAddress locateById(Table table, long id) {
    return new RowAddress(DirectoryIds.getLinkPartition(id), table.newKey().add(id).build());
  }

  public static long getId(StoredRow row) {
    return Rows.getNumber(row.address().key(), 0);
  }

  public static RowAddress locateMarker(long directoryId, String objectKey) {
    return new RowAddress(
        DirectoryIds.getLinkPartition(directoryId),
        Table.MARKER.newKey().add(directoryId).add(objectKey).build());
  }

  /** {@code discriminator} tells apart the prefix locks, or the imports, of one prefix. */
  public static RowAddress locateImport(Table table, String prefix, long discriminator) {
    return new RowAddress(GLOBAL_PARTITION, newImportKey(table, prefix).add(discriminator).build());
  }

  /** Starts the keys of the prefix locks, or of the imports, of exactly {@code prefix}. */
  public static KeyBuilder newImportKey(Table table, String prefix) {
    return table.newKey().add(prefix + SEPARATOR);
  }
}
