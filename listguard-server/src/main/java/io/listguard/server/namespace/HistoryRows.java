package io.listguard.server.namespace;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import io.listguard.protocol.NamespacePath;
import io.listguard.protocol.wire.DepartedEntry;
import io.listguard.protocol.wire.FileLocation;
import io.listguard.protocol.wire.RemovedItem;
import io.listguard.protocol.wire.RequestId;
import io.listguard.server.index.coordinator.Transaction;
import io.listguard.server.index.format.DirectoryIds;
import io.listguard.server.index.format.KeyBuilder;
import io.listguard.server.index.format.SlotKey;
import io.listguard.server.index.format.Table;
import java.util.Collection;
import java.util.HexFormat;

/** The keys and partitions of the rows of retained history, which are part of the disk format. */
public final class HistoryRows {
  /** No name contains it, and it sorts before every character. */
  private static final String SEPARATOR = "\0";

  private static final String AFTER_SEPARATOR = "\1";

  private HistoryRows() {}

  /**
   * Returns the name in {@link NamespacePath#HISTORY} of what a request removes from {@code path}.
   * Every attempt of the request derives the same name, and no other request does.
   *
   * @param replacementNumber 0 for a delete, and otherwise counts the request's replacements
   */
  static String getItemName(RequestId requestId, NamespacePath path, int replacementNumber) {
    return HexFormat.of().toHexDigits(requestId.getTimestamp())
        + Hashing.sha256()
            .newHasher()
            .putLong(requestId.getRandomHigh())
            .putLong(requestId.getRandomLow())
            .putInt(replacementNumber)
            .putString(path.toString(), UTF_8)
            .hash()
            .toString()
            .substring(0, 20);
  }

  public static Position getPosition(RemovedItem item) {
    return new Position(IndexedDirectory.HISTORY, item.getName());
  }

  /** The row is in the partition of the slot that the item has left. */
  public static ByteString getItemKey(RemovedItem item) {
    return newItemKey(NamespacePath.parse(item.getPath()))
        .add(SEPARATOR)
        .add(item.getTimestamp())
        .add(item.getName())
        .build();
  }

  /** Starts the keys of the items that were at or under {@code path}. */
  public static KeyBuilder newItemKey(NamespacePath path) {
    return Table.REMOVED_ITEM.newKey().add(path.toPrefix());
  }

  /** Starts the keys of the items that were at exactly {@code path}. */
  public static KeyBuilder newExactItemKey(NamespacePath path) {
    return newItemKey(path).add(SEPARATOR);
  }

  public static ByteString getImportedTreeKey(long directoryId) {
    return Table.IMPORTED_TREE.newKey().add(directoryId).build();
  }

  public static int getDeparturePartition(long directoryId) {
    return DirectoryIds.getLinkPartition(directoryId);
  }

  /** Starts the keys of the departures from one slot. */
  public static KeyBuilder newDepartureKey(long directoryId, String name) {
    return Table.DEPARTED_ENTRY.newKey().add(directoryId).add(name + SEPARATOR);
  }

  /** Returns a key between the departures of {@code name} and those of the next name. */
  public static ByteString getDepartureEnd(long directoryId, String name) {
    return Table.DEPARTED_ENTRY.newKey().add(directoryId).add(name + AFTER_SEPARATOR).build();
  }

  public static void putDeparture(Transaction transaction, DepartedEntry departure) {
    transaction.putRow(
        getDeparturePartition(departure.getDirectoryId()),
        newDepartureKey(departure.getDirectoryId(), departure.getName())
            .add(departure.getGeneration())
            .build(),
        departure.toByteString());
  }

  /** A file's id has its partition, as a directory's id has that of its parent link. */
  public static long createFileId(long randomBits, int partition) {
    return ((randomBits | Long.MIN_VALUE) & -DirectoryIds.MAX_PARTITION_COUNT) | partition;
  }

  public static int getLocationPartition(long fileId, int partitionCount) {
    return DirectoryIds.getLinkPartition(fileId) % partitionCount;
  }

  public static ByteString getLocationKey(long fileId) {
    return Table.FILE_LOCATION.newKey().add(fileId).build();
  }

  public static void putLocation(
      Transaction transaction,
      long fileId,
      SlotKey slot,
      Collection<Long> generations,
      long timestamp) {
    transaction.putRow(
        getLocationPartition(fileId, transaction.getLayout(slot.directoryId()).partitionCount()),
        getLocationKey(fileId),
        FileLocation.newBuilder()
            .setDirectoryId(slot.directoryId())
            .setName(slot.name())
            .addAllSnapshotGenerations(generations)
            .setTimestamp(timestamp)
            .build()
            .toByteString());
  }
}
