package io.listguard.server.bucket.rows;

import com.google.common.collect.Maps;
import io.listguard.protocol.wire.Entry;
import io.listguard.server.index.coordinator.DirectoryRead;
import io.listguard.server.index.coordinator.Transaction;
import io.listguard.server.index.format.SlotKey;
import io.listguard.server.index.proto.NamedSlot;
import io.listguard.server.index.proto.Slot;
import io.listguard.server.namespace.IndexedDirectory;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * A live directory and some of its slots at one timestamp.
 *
 * @param prefix the prefix of the natural keys of its files
 * @param neverWritten whether it has never had a slot
 */
public record DirectoryView(
    IndexedDirectory directory,
    String prefix,
    long timestamp,
    boolean merged,
    boolean neverWritten,
    Map<String, Slot> slots) {
  /** Returns the view with the slots of {@code read}, which is as of {@code timestamp}. */
  public static DirectoryView of(IndexedDirectory directory, DirectoryRead read, long timestamp) {
    Map<String, Slot> slots = new LinkedHashMap<>();
    read.slots().forEach(named -> slots.put(named.getName(), named.getSlot()));
    return new DirectoryView(
        directory,
        directory.path().toPrefix(),
        timestamp,
        read.merged(),
        read.version() == 0,
        slots);
  }

  public static boolean needsCopy(Entry entry, String naturalKey) {
    return entry.hasFile() && !entry.getFile().getObjectKey().equals(naturalKey);
  }

  /** Returns this view with {@code page}, which was read later, as its slots. */
  public DirectoryView withSlots(List<NamedSlot> page) {
    return new DirectoryView(
        directory,
        prefix,
        timestamp,
        merged,
        neverWritten,
        Maps.transformValues(Maps.uniqueIndex(page, NamedSlot::getName), NamedSlot::getSlot));
  }

  public Slot getSlot(String name) {
    return slots.getOrDefault(name, Slot.getDefaultInstance());
  }

  public SlotKey getSlotKey(String name) {
    return new SlotKey(directory.getId(), name);
  }

  /** Returns the prefix of the keys that the directory's tombstones hide. */
  public String getHiddenPrefix() {
    return merged ? directory.getBackingPrefix() : prefix;
  }

  public void requireUnmoved(Transaction transaction) {
    transaction.requireUnmoved(directory.pathIds(), timestamp);
  }

  public void requireUnchanged(Transaction transaction, String name) {
    transaction.requireVersion(getSlotKey(name), getSlot(name).getVersion());
  }
}
