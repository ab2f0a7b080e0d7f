package io.listguard.server.index.partition;

import io.listguard.server.index.proto.DirectWrite;
import io.listguard.server.index.proto.ShardQuery;
import io.listguard.server.index.proto.ShardResult;
import io.listguard.server.index.proto.Slot;
import io.listguard.server.index.proto.SlotUpdate;
import io.listguard.server.index.sequencer.InvalidationLog;
import io.listguard.server.index.slots.SlotStore; // Only with blocks.
import io.listguard.server.index.slots.SlotStoreConfig; // Only with blocks.
import io.listguard.server.storage.RowBatch;
import io.listguard.server.storage.RowBatchCodec;
import io.listguard.server.storage.RowStore;
import io.listguard.server.storage.StorageEngine;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/**
 * Times the slot operations of one partition on RocksDB, in the calling thread's CPU time, which
 * excludes flushes and compactions. run.sh describes the arguments.
 */
public final class SlotCost {
  private static final int FILE_COUNT = 400_000;
  private static final int FILES_PER_DIRECTORY =
      Integer.parseInt(System.getenv().getOrDefault("FILES_PER_DIRECTORY", "2000"));
  private static final int DIRECTORY_COUNT = FILE_COUNT / FILES_PER_DIRECTORY;
  private static final int LOOKUP_COUNT = 200_000;
  private static final int CONCURRENT_DIRECTORY_COUNT = 10;
  private static final int CALLS_PER_BATCH = 4;
  private static final com.sun.management.ThreadMXBean THREADS =
      (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();

  private final Random random = new Random(1);
  private final List<String> names = new ArrayList<>();
  private final RowStore rows;
  private final HeaderCache headers;
  private final SlotStore store; // Only with blocks.
  private long timestamp = 1L << 50;
  private long logIndex;
  private long logByteCount;
  private long rowWriteCount;

  private SlotCost(RowStore rows, int blockSlotCount, boolean randomNames) {
    this.rows = rows;
    headers = new HeaderCache(rows);
    var config = new SlotStoreConfig(blockSlotCount, Duration.ZERO, 8 << 20); // Only with blocks.
    store = new SlotStore(headers, config); // Only with blocks.
    for (int number = 0; number < 2 * FILES_PER_DIRECTORY; number++) {
      names.add(
          randomNames
              ? drawHex(16) + ".parquet"
              : "part-%05d-3f2a9c1e-7b4d-4e0a-9c55-0d1f6a7e2b38-c000.snappy.parquet"
                  .formatted(number % FILES_PER_DIRECTORY * 2 + number / FILES_PER_DIRECTORY));
    }
  }

  public static void main(String[] arguments) {
    for (String round : List.of("warm-up", "measured")) {
      try (var engine = new StorageEngine(256 << 20, 64 << 20);
          var rows = new RowStore(engine, Path.of(arguments[0], round), failure -> {})) {
        System.out.println(round);
        new SlotCost(rows, Integer.parseInt(arguments[1]), arguments[2].equals("random"))
            .runPhases(Path.of(arguments[0], round + "-checkpoint"));
      }
    }
  }

  private void runPhases(Path checkpoint) {
    measurePhase("create", FILE_COUNT, () -> writeEachFile(number -> createFile(drawStagingKey())));
    measurePhase("switch", FILE_COUNT, this::switchFiles);
    rows.createCheckpoint(checkpoint);
    measurePhase("cold lookup", LOOKUP_COUNT, () -> lookUpNames(DIRECTORY_COUNT, true));
    measurePhase("cold miss", LOOKUP_COUNT, () -> lookUpNames(DIRECTORY_COUNT, false));
    measurePhase("hot lookup", LOOKUP_COUNT, () -> lookUpNames(5, true));
    measurePhase("listing scan", FILE_COUNT, () -> scanDirectories(true));
    measurePhase("slot scan", FILE_COUNT, () -> scanDirectories(false));
    Slot tombstone = Slot.newBuilder().setTombstone(true).build();
    measurePhase("delete", FILE_COUNT, () -> writeEachFile(number -> tombstone));
  }

  private void measurePhase(String name, int count, Runnable phase) {
    logByteCount = 0;
    rowWriteCount = 0;
    long startNanos = THREADS.getCurrentThreadCpuTime();
    long startBytes = THREADS.getCurrentThreadAllocatedBytes();
    phase.run();
    System.out.printf(
        "  %-12s %6.2f us, %6d B allocated, %5.2f rows, %4d B of log%n",
        name,
        (THREADS.getCurrentThreadCpuTime() - startNanos) / 1e3 / count,
        (THREADS.getCurrentThreadAllocatedBytes() - startBytes) / count,
        1.0 * rowWriteCount / count,
        logByteCount / count);
  }

  private void writeEachFile(IntFunction<Slot> slots) {
    for (int first = 1; first <= DIRECTORY_COUNT; first += CONCURRENT_DIRECTORY_COUNT) {
      for (int number = 0; number < FILES_PER_DIRECTORY; number += CALLS_PER_BATCH) {
        for (int id = first; id < first + CONCURRENT_DIRECTORY_COUNT; id++) {
          PartitionBatch batch = beginBatch();
          for (int call = number; call < number + CALLS_PER_BATCH; call++) {
            var write = SlotUpdate.newBuilder().setName(names.get(call));
            writeSlots(batch, id, List.of(write.setWrite(slots.apply(call)).build()));
          }
          finishBatch(batch);
        }
      }
      writeBack();
    }
  }

  private void switchFiles() {
    List<String> sorted =
        names.subList(0, FILES_PER_DIRECTORY).stream().sorted(Comparator.naturalOrder()).toList();
    for (int id = 1; id <= DIRECTORY_COUNT; id++) {
      String prefix = "warehouse/table/date=" + id + "/";
      for (int start = 0; start < FILES_PER_DIRECTORY; start += 500) {
        PartitionBatch batch = beginBatch();
        writeSlots(
            batch,
            id,
            sorted.stream()
                .skip(start)
                .limit(500)
                .map(
                    name ->
                        SlotUpdate.newBuilder()
                            .setName(name)
                            .setUnrecorded(true)
                            .setWrite(createFile(prefix + name))
                            .build())
                .toList());
        finishBatch(batch);
      }
    }
    writeBack();
  }

  private void writeBack() {
    // A batch writes back at least 4,000 pending writes.
    IntStream.rangeClosed(0, CONCURRENT_DIRECTORY_COUNT * FILES_PER_DIRECTORY / 4000)
        .forEach(
            unused -> {
              PartitionBatch batch = beginBatch();
              batch.writeBackBefore(Long.MAX_VALUE); // Only with blocks.
              finishBatch(batch);
            });
  }

  private void lookUpNames(int directoryCount, boolean present) {
    for (int lookup = 0; lookup < LOOKUP_COUNT; lookup++) {
      var query = ShardQuery.newBuilder().setDirectoryId(1 + random.nextInt(directoryCount));
      int index = random.nextInt(FILES_PER_DIRECTORY) + (present ? 0 : FILES_PER_DIRECTORY);
      query.getGetBuilder().addNames(names.get(index));
      if (runQuery(query).getSlots(0).getSlot().hasEntry() != present) {
        throw new AssertionError("Wrong answer to " + query);
      }
    }
  }

  private void scanDirectories(boolean packFiles) {
    for (int id = 1; id <= DIRECTORY_COUNT; id++) {
      var query = ShardQuery.newBuilder().setDirectoryId(id);
      query.getScanBuilder().setLimit(FILES_PER_DIRECTORY).setPackFiles(packFiles);
      if (runQuery(query).getResumeAfter().isEmpty()) {
        throw new AssertionError("Too few entries for " + query);
      }
    }
  }

  private ShardResult runQuery(ShardQuery.Builder query) {
    return ShardReader.read(store, () -> 0, query.build(), timestamp);
  }

  private PartitionBatch beginBatch() {
    timestamp += 3_000_000;
    return new PartitionBatch(store, new LockTable(), 0, timestamp);
  }

  private static void writeSlots(PartitionBatch batch, long directoryId, List<SlotUpdate> slots) {
    var write = DirectWrite.newBuilder();
    write.getUpdateBuilder().addShardsBuilder().setDirectoryId(directoryId).addAllSlots(slots);
    batch.write(write.build(), new InvalidationLog());
  }

  private void finishBatch(PartitionBatch batch) {
    headers.appendBatch(batch.finish(), this::applyWrites).join();
    batch.publish(); // Only with blocks.
  }

  private CompletableFuture<Void> applyWrites(RowBatch writes) {
    byte[] entry = RowBatchCodec.encode(writes);
    logByteCount += entry.length;
    rowWriteCount += writes.getWrites().size();
    rows.apply(++logIndex, entry);
    return CompletableFuture.completedFuture(null);
  }

  private String drawStagingKey() {
    return ".listguard/staging/" + drawHex(2) + "-1a2b3c4d5e6f7a8b-" + drawHex(2) + "-" + drawHex(16);
  }

  private Slot createFile(String objectKey) {
    Slot.Builder slot = Slot.newBuilder();
    slot.getEntryBuilder()
        .setModificationTimeMillis(1_800_000_000_000L + timestamp / 1_000_000)
        .getFileBuilder()
        .setLength(random.nextInt(100_000_000))
        .setEtag(drawHex(16))
        .setObjectKey(objectKey)
        .setHasAllAttributes(true)
        .setCommitToken(random.nextLong());
    return slot.build();
  }

  private String drawHex(int byteCount) {
    byte[] bytes = new byte[byteCount];
    random.nextBytes(bytes);
    return HexFormat.of().formatHex(bytes);
  }
}
