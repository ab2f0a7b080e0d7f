package io.listguard.simulator;

import com.google.common.io.MoreFiles;
import com.google.common.primitives.Ints;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Appends records to {@link Segment}s, and deletes the segments that are mostly garbage. A record's
 * address is its segment's id and its slot.
 *
 * <p>Invariant: a segment is deleted only after all its records were released, and the caller reads
 * no released record.
 */
final class RecordLog {
  /** Linux allows a process about as many mappings. */
  private static final int MAX_SEGMENT_COUNT = 1 << 16;

  private static final int MIN_SEGMENT_SLOTS = 1 << 12;
  private static final int MAX_SEGMENT_SLOTS = 1 << 19;

  /**
   * Sealed segments are compacted while they are larger than this multiple of their live records.
   */
  private static final double MAX_SPACE_FACTOR = 1.5;

  private final Path directory;
  private final Executor allocator;
  private final @Nullable Segment[] segments = new Segment[MAX_SEGMENT_COUNT];
  private final BitSet usedIds = new BitSet();
  private final Queue<Segment> unsyncedSegments = new ConcurrentLinkedQueue<>();
  private final List<Segment> sealedSegments = new ArrayList<>();
  private final AtomicLong lastSequence = new AtomicLong();
  private final Appender newRecords = new Appender();

  /** These have outlived their neighbors. Among new records they would be moved again. */
  private final Appender movedRecords = new Appender();

  /** {@code allocator} creates the next segment before it is needed. */
  RecordLog(Path directory, Executor allocator) throws IOException {
    this.directory = Files.createDirectories(directory);
    this.allocator = allocator;
    for (Path file : MoreFiles.listFiles(directory)) {
      var segment = new Segment(directory, Integer.parseInt(file.getFileName().toString()), 0);
      usedIds.set(segment.id);
      segments[segment.id] = segment;
      sealedSegments.add(segment);
    }
  }

  /** Visits the address of each live record. It must be the first call. */
  void recoverRecords(LongConsumer visitor) {
    for (Segment segment : sealedSegments) {
      visitLiveRecords(
          segment,
          address -> {
            int slot = (int) address;
            if (segment.isIntact(slot)) {
              segment.liveSlotCount.addAndGet(segment.countRecordSlots(slot));
              lastSequence.accumulateAndGet(segment.readSequence(slot), Math::max);
              visitor.accept(address);
            } else {
              segment.setLive(slot, false);
            }
          });
    }
  }

  private static void visitLiveRecords(Segment segment, LongConsumer visitor) {
    for (int slot = 0; slot < segment.slotCount; slot++) {
      if (segment.isLive(slot)) {
        visitor.accept(toAddress(segment, slot));
      }
    }
  }

  private static long toAddress(Segment segment, int slot) {
    return (long) segment.id << Integer.SIZE | slot;
  }

  private Segment getSegment(long address) {
    return Objects.requireNonNull(segments[(int) (address >>> Integer.SIZE)]);
  }

  byte[] readKey(long address) {
    return getSegment(address).readKey((int) address);
  }

  byte[] readValue(long address) {
    return getSegment(address).readValue((int) address);
  }

  /** Of two live records of one key, the one with the higher sequence number is current. */
  long readSequence(long address) {
    return getSegment(address).readSequence((int) address);
  }

  int compareKey(long address, byte[] key) {
    return getSegment(address).compareKey((int) address, key);
  }

  /** Returns the address of a new record, which survives a crash of the process. */
  long appendRecord(byte[] key, byte[] value) {
    return newRecords.appendRecord(key, value);
  }

  /** Returns the address of a new copy of the record at {@code address}. */
  long copyRecord(long address) {
    return movedRecords.appendRecord(readKey(address), readValue(address));
  }

  void releaseRecord(long address) {
    Segment segment = getSegment(address);
    segment.setLive((int) address, false);
    segment.liveSlotCount.addAndGet(-segment.countRecordSlots((int) address));
  }

  /**
   * Deletes the emptiest segments until {@link #MAX_SPACE_FACTOR} holds. {@code mover} copies and
   * releases the record at an address, unless it was released meanwhile. One thread calls this.
   */
  void compactSegments(LongConsumer mover) throws IOException {
    for (Segment segment; (segment = unsyncedSegments.poll()) != null; ) {
      if (segment.slotCount >= MAX_SEGMENT_SLOTS) {
        // The kernel would write 30 s of records in one burst, and delay other processes' syncs.
        segment.sync();
      }
      sealedSegments.add(segment);
    }
    while (sealedSegments.stream()
            .mapToDouble(each -> each.slotCount - MAX_SPACE_FACTOR * each.liveSlotCount.get())
            .sum()
        > 0) {
      Segment emptiest =
          Collections.min(
              sealedSegments,
              Comparator.comparingDouble(
                  each -> each.liveSlotCount.get() / (each.slotCount + 1.0)));
      visitLiveRecords(emptiest, mover);
      if (emptiest.liveSlotCount.get() > 0) {
        return; // A writer has reserved slots and not yet filled them.
      }
      sealedSegments.remove(emptiest);
      emptiest.delete();
      synchronized (this) {
        segments[emptiest.id] = null;
        usedIds.clear(emptiest.id);
      }
    }
  }

  /** Segments grow with their number, so that a small store has small files. */
  private synchronized Segment createSegment(int minSlotCount) {
    int id = usedIds.nextClearBit(0);
    int slotCount =
        Ints.constrainToRange(
            usedIds.cardinality() * 4 * MIN_SEGMENT_SLOTS, MIN_SEGMENT_SLOTS, MAX_SEGMENT_SLOTS);
    try {
      var segment = new Segment(directory, id, Math.max(minSlotCount, slotCount));
      segments[id] = segment;
      usedIds.set(id);
      return segment;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Fills one segment after the other. */
  private final class Appender {
    private @Nullable Segment current;
    private int nextSlot;
    private @Nullable CompletableFuture<Segment> spare;

    long appendRecord(byte[] key, byte[] value) {
      long address = reserveSlots(Segment.countSlots(key.length, value.length));
      getSegment(address).writeRecord((int) address, lastSequence.incrementAndGet(), key, value);
      return address;
    }

    private synchronized long reserveSlots(int slotCount) {
      while (current == null || nextSlot + slotCount > current.slotCount) {
        CompletableFuture<Segment> prepared = spare;
        spare = null;
        Segment next = prepared == null ? createSegment(slotCount) : prepared.join();
        if (current != null) {
          unsyncedSegments.add(current);
        }
        current = next;
        nextSlot = 0;
      }
      if (spare == null) {
        spare = CompletableFuture.supplyAsync(() -> createSegment(0), allocator);
      }
      current.liveSlotCount.addAndGet(slotCount);
      nextSlot += slotCount;
      return toAddress(current, nextSlot - slotCount);
    }
  }
}
