package io.listguard.server.index.partition;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.listguard.protocol.RequestException;
import io.listguard.protocol.listing.BlockEntry;
import io.listguard.protocol.listing.ListingBlock;
import io.listguard.protocol.wire.ErrorCode;
import io.listguard.server.index.format.PinRows;
import io.listguard.server.index.format.Rows;
import io.listguard.server.index.format.ShardRows;
import io.listguard.server.index.proto.NamedSlot;
import io.listguard.server.index.proto.ShardHeader;
import io.listguard.server.index.proto.ShardQueries;
import io.listguard.server.index.proto.ShardQuery;
import io.listguard.server.index.proto.ShardResult;
import io.listguard.server.index.proto.ShardResults;
import io.listguard.server.index.proto.Slot;
import io.listguard.server.index.slots.ShardHistory;
import io.listguard.server.index.slots.SlotStore;
import io.listguard.server.storage.RowReader;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * Answers one query at a timestamp, by reading the current slots and undoing later writes.
 *
 * <p>Invariant: slots are read before the last read of the header, that before the history, and the
 * history before the horizon and the pin. Write batches are atomic, so every write seen in a slot
 * is found in the history, or the horizon shows that its record may be gone.
 */
public final class ShardReader {
  /** With more changes than this, a rescan is cheaper than the change list. */
  private static final int MAX_CHANGE_COUNT = 10_000;

  private final SlotStore store;
  private final RowReader rows;
  private final LongSupplier horizon;
  private final ShardQuery query;
  private final long directoryId;
  private final long timestamp;
  private final Map<String, Slot> slots = new LinkedHashMap<>();
  private final Map<String, Slot> overwrittenFirstWrites = new LinkedHashMap<>();
  private final List<BlockEntry> packedFiles = new ArrayList<>();
  private final List<NamedSlot> replacedSlots = new ArrayList<>();
  private String resumeAfter = "";

  private ShardReader(SlotStore store, LongSupplier horizon, ShardQuery query, long timestamp) {
    this.store = store;
    this.rows = store.getRows();
    this.horizon = horizon;
    this.query = query;
    this.directoryId = query.getDirectoryId();
    this.timestamp = timestamp;
  }

  public static ShardResult read(
      SlotStore store, LongSupplier horizon, ShardQuery query, long timestamp) {
    return new ShardReader(store, horizon, query, timestamp).buildResult();
  }

  static ShardResults readAll(
      SlotStore store, LongSupplier horizon, ShardQueries queries, long timestamp) {
    var results = ShardResults.newBuilder();
    int slotCount = 0;
    for (int i = 0; i < queries.getQueriesCount() && slotCount < queries.getMaxSlotCount(); i++) {
      ShardResult result = read(store, horizon, queries.getQueries(i), timestamp);
      slotCount += result.getSlotsCount();
      results.addResults(result);
    }
    return results.build();
  }

  /**
   * Adds all selected slots of an unsplit shard to {@code files} and {@code slotVisitor}, or
   * returns false if they exceed the limit of the query's scan. The caller has read {@code
   * knownHeader}.
   */
  static boolean listWhole(
      SlotStore store,
      LongSupplier horizon,
      ShardQuery query,
      long timestamp,
      ShardHeader knownHeader,
      List<BlockEntry> files,
      Consumer<NamedSlot> slotVisitor) {
    var reader = new ShardReader(store, horizon, query, timestamp);
    reader.scanCurrentSlots(knownHeader);
    if (!reader.resumeAfter.isEmpty()) {
      return false;
    }
    reader.undoLaterWrites(new HashMap<>());
    reader.removeUndoneFiles();
    files.addAll(reader.packedFiles);
    reader.slots.forEach(
        (name, slot) -> {
          if (reader.isSelected(slot)) {
            slotVisitor.accept(NamedSlot.newBuilder().setName(name).setSlot(slot).build());
          }
        });
    return true;
  }

  private ShardResult buildResult() {
    ShardHeader header = ShardRows.readHeader(rows, directoryId);
    checkRetained(timestamp);
    var result = ShardResult.newBuilder().setHeader(header);
    if (ShardRows.getEpoch(header, timestamp) != query.getEpoch()) {
      return result.build();
    }
    List<String> names = query.getGet().getNamesList();
    Iterator<Slot> current = store.readSlots(directoryId, header, names).iterator();
    names.forEach(name -> slots.put(name, current.next()));
    if (query.hasScan()) {
      scanCurrentSlots(header);
    }
    Map<String, Slot> changes = readChangedSlots(header);
    if ((query.hasScan() || !changes.isEmpty() || !areSlotsWrittenByTimestamp())
        && !undoFromCache()) {
      undoLaterWrites(changes);
    }
    changes.putAll(overwrittenFirstWrites);
    slots.forEach(
        (name, slot) -> {
          if (query.hasGet() || isSelected(slot)) {
            result.addSlots(NamedSlot.newBuilder().setName(name).setSlot(slot));
          }
        });
    changes.forEach(
        (name, slot) -> result.addChanges(NamedSlot.newBuilder().setName(name).setSlot(slot)));
    result.addAllChanges(replacedSlots);
    return result.setFileBlock(encodePackedFiles()).setResumeAfter(resumeAfter).build();
  }

  private boolean isSelected(Slot slot) {
    return query.getScan().getTombstones() ? slot.hasTombstone() : slot.hasEntry();
  }

  /** Such slots have no later write to undo. An empty slot has no version to show that. */
  private boolean areSlotsWrittenByTimestamp() {
    for (Slot slot : slots.values()) {
      if (!ShardRows.isOccupied(slot) || slot.getVersion() > timestamp) {
        return false;
      }
    }
    return true;
  }

  private void removeUndoneFiles() {
    if (!slots.isEmpty()) {
      // A name whose later write was undone has its slot instead.
      packedFiles.removeIf(file -> slots.containsKey(new String(file.key(), UTF_8)));
    }
  }

  private ByteString encodePackedFiles() {
    removeUndoneFiles();
    return packedFiles.isEmpty()
        ? ByteString.EMPTY
        : UnsafeByteOperations.unsafeWrap(
            ListingBlock.encode(packedFiles, query.getScan().getPackEtags()));
  }

  private void scanCurrentSlots(ShardHeader header) {
    ShardQuery.Scan scan = query.getScan();
    store.scanSlots(
        directoryId,
        header,
        scan.getTombstones(),
        scan.getStartAfter(),
        slot -> {
          if (!scan.getNamePrefix().isEmpty() && !slot.getName().startsWith(scan.getNamePrefix())) {
            return false;
          }
          if (scan.getPackFiles() && slot.isFile()) {
            packedFiles.add(slot.toBlockEntry(scan.getPackEtags()));
          } else {
            slots.put(slot.getName(), slot.toSlot());
          }
          if (slots.size() + packedFiles.size() >= scan.getLimit()) {
            resumeAfter = slot.getName();
          }
          return resumeAfter.isEmpty();
        });
  }

  private Map<String, Slot> readChangedSlots(ShardHeader header) {
    Map<String, Slot> changes = new LinkedHashMap<>();
    long since = query.getChangedSince();
    if (!query.hasChangedSince() || header.getLastChangeTimestamp() <= since) {
      return changes;
    }
    checkRetained(since);
    if (since < query.getEpoch()) {
      throw new RequestException(
          ErrorCode.SNAPSHOT_EXPIRED, "The directory was split after changed_since");
    }
    int maxChangeCount =
        query.getMaxChangeCount() == 0
            ? MAX_CHANGE_COUNT
            : Math.min(query.getMaxChangeCount(), MAX_CHANGE_COUNT);
    Set<String> changedNames = new LinkedHashSet<>();
    ShardHistory.scanWrites(
        rows,
        directoryId,
        header,
        since,
        timestamp,
        (writeTimestamp, replaced) -> {
          String name = replaced.getName();
          if (query.getReplacedSlots()) {
            if (slots.containsKey(name)) {
              replacedSlots.add(
                  NamedSlot.newBuilder().setName(name).setSlot(replaced.getSlot()).build());
            }
            return;
          }
          if (query.getFirstWrites() && changedNames.contains(name)) {
            overwrittenFirstWrites.putIfAbsent(name, replaced.getSlot());
          }
          if ((!query.hasGet() || slots.containsKey(name))
              && (!query.getFirstWrites()
                  || ShardRows.isMerged(directoryId, header, writeTimestamp - 1))) {
            changedNames.add(name);
          }
          if (changedNames.size() > maxChangeCount) {
            throw new RequestException(
                ErrorCode.SNAPSHOT_EXPIRED,
                "More than " + maxChangeCount + " names of one shard changed after changed_since");
          }
        });
    Iterator<Slot> current =
        store.readSlots(directoryId, header, List.copyOf(changedNames)).iterator();
    changedNames.forEach(name -> changes.put(name, current.next()));
    checkRetained(since);
    return changes;
  }

  /** The later pages of a listing share their timestamp, and so the history that they undo. */
  private boolean undoFromCache() {
    ShardQuery.Scan scan = query.getScan();
    if (!scan.getPackFiles() || scan.getStartAfter().isEmpty() || query.hasChangedSince()) {
      return false;
    }
    ShardHeader laterHeader = ShardRows.readHeader(rows, directoryId);
    boolean undone =
        laterHeader.getLastChangeTimestamp() <= timestamp
            || store
                .getUndoCache()
                .visitReplacedSlots(
                    directoryId,
                    laterHeader,
                    timestamp,
                    scan.getStartAfter(),
                    resumeAfter,
                    (name, slot) -> {
                      if (isInScannedRange(name)) {
                        slots.put(name, slot);
                      }
                    });
    checkRetained(timestamp);
    return undone;
  }

  private void undoLaterWrites(Map<String, Slot> changes) {
    Set<String> undone = new HashSet<>();
    ShardHistory.scanWrites(
        rows,
        directoryId,
        ShardRows.readHeader(rows, directoryId),
        timestamp,
        Long.MAX_VALUE,
        (unusedTimestamp, replaced) -> {
          String name = replaced.getName();
          boolean selected = query.hasScan() ? isInScannedRange(name) : slots.containsKey(name);
          if ((selected || changes.containsKey(name)) && undone.add(name)) {
            Slot slot = replaced.getSlot();
            changes.replace(name, slot);
            if (selected) {
              slots.put(name, slot);
            }
          }
        });
    checkRetained(timestamp);
  }

  private boolean isInScannedRange(String name) {
    return Rows.compareText(name, query.getScan().getStartAfter()) > 0
        && name.startsWith(query.getScan().getNamePrefix())
        && (resumeAfter.isEmpty() || Rows.compareText(name, resumeAfter) <= 0);
  }

  private void checkRetained(long oldestNeeded) {
    checkRetained(rows, horizon, directoryId, oldestNeeded);
  }

  static void checkRetained(
      RowReader rows, LongSupplier horizon, long directoryId, long oldestNeeded) {
    if (oldestNeeded < horizon.getAsLong() && !PinRows.isPinned(rows, directoryId, oldestNeeded)) {
      throw new RequestException(
          ErrorCode.SNAPSHOT_EXPIRED, "The snapshot is older than the history horizon");
    }
  }
}
