package io.listguard.server.index.partition;

import io.listguard.protocol.wire.Entry;
import io.listguard.protocol.wire.FileEntry;
import io.listguard.server.storage.RowBatchCodec;
import io.listguard.server.storage.RowStore;
import io.listguard.server.storage.StorageEngine;
import io.listguard.server.index.proto.DirectWrite;
import io.listguard.server.index.proto.NamedSlot;
import io.listguard.server.index.proto.ShardQuery;
import io.listguard.server.index.proto.ShardResult;
import io.listguard.server.index.proto.Slot;
import io.listguard.server.index.sequencer.InvalidationLog;
import io.listguard.server.index.format.DirectoryIds;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Measures the CPU time of one shard's scans, on RocksDB, while a client deletes each page of a
 * snapshot (journal/151). Compile it with javac, because it uses package-private classes. Its
 * argument is an empty directory for the data.
 */
public final class PagedDeleteCost {
  private static final int SHARD_COUNT = 18;
  private static final long DIRECTORY_ID = DirectoryIds.create(1, /* backed= */ false, 0);

  public static void main(String[] arguments) {
    try (var engine = new StorageEngine(256 << 20, 256 << 20)) {
      int runIndex = 0;
      // The first size is a warm-up.
      for (int fileCount : List.of(300_000, 100_000, 1_000_000)) {
        for (int scanSize : List.of(8192, 1500)) {
          for (boolean deleting : List.of(false, true)) {
            Path directory = Path.of(arguments[0], "run-" + runIndex++);
            try (var rows = new RowStore(engine, directory, Throwable::printStackTrace)) {
              long cpuNanos =
                  measureScans(rows, fileCount / SHARD_COUNT, scanSize / SHARD_COUNT, deleting);
              System.out.printf(
                  "files=%d scan_size=%d deleting=%b cpu_seconds_of_all_shards=%.2f%n",
                  fileCount, scanSize, deleting, SHARD_COUNT * cpuNanos / 1e9);
            }
          }
        }
      }
    }
  }

  private static long measureScans(RowStore rows, int nameCount, int limit, boolean deleting) {
    var file = FileEntry.newBuilder().setObjectKey("k".repeat(60)).setEtag("e".repeat(32));
    writeSlots(
        rows,
        IntStream.range(0, nameCount).mapToObj("part-%08d.snappy.parquet"::formatted).toList(),
        Slot.newBuilder().setEntry(Entry.newBuilder().setFile(file)).build());
    long snapshotTimestamp = rows.getAppliedIndex();
    var query = ShardQuery.newBuilder().setDirectoryId(DIRECTORY_ID);
    query.getScanBuilder().setLimit(limit);
    long cpuNanos = 0;
    int listedCount = 0;
    do {
      cpuNanos -= ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
      ShardResult page = ShardReader.read(rows, () -> 0, query.build(), snapshotTimestamp);
      cpuNanos += ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
      listedCount += page.getSlotsCount();
      if (deleting) {
        writeSlots(
            rows,
            page.getSlotsList().stream().map(NamedSlot::getName).toList(),
            Slot.newBuilder().setTombstone(true).build());
      }
      query.getScanBuilder().setStartAfter(page.getResumeAfter());
    } while (!query.getScan().getStartAfter().isEmpty());
    if (listedCount != nameCount) {
      throw new IllegalStateException("listedCount is " + listedCount + ", expected " + nameCount);
    }
    return cpuNanos;
  }

  private static void writeSlots(RowStore rows, List<String> names, Slot slot) {
    long timestamp = Math.max(0, rows.getAppliedIndex()) + 1;
    var write = DirectWrite.newBuilder();
    var shard = write.getUpdateBuilder().addShardsBuilder().setDirectoryId(DIRECTORY_ID);
    names.forEach(name -> shard.addSlotsBuilder().setName(name).setWrite(slot));
    var batch = new PartitionBatch(rows, new LockTable(), 0, timestamp);
    batch.write(write.build(), new InvalidationLog());
    rows.apply(timestamp, RowBatchCodec.encode(batch.finish()));
  }
}
