package io.listguard.server.index.partition;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.listguard.protocol.wire.Entry;
import io.listguard.protocol.wire.FileEntry;
import io.listguard.server.index.format.DirectoryIds;
import io.listguard.server.index.proto.DirectWrite;
import io.listguard.server.index.proto.DirectoryQueries;
import io.listguard.server.index.proto.DirectoryResults;
import io.listguard.server.index.proto.Slot;
import io.listguard.server.index.proto.SlotUpdate;
import io.listguard.server.index.sequencer.InvalidationLog;
import io.listguard.server.index.slots.SlotStore;
import io.listguard.server.index.slots.SlotStoreConfig;
import io.listguard.server.storage.Row;
import io.listguard.server.storage.RowReader;
import io.listguard.server.testing.MemoryRows;
import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DirectoryBatchReaderTest {
  private static final SlotStoreConfig CONFIG = new SlotStoreConfig(64, Duration.ZERO, 1 << 20);
  private static final long READ_TIMESTAMP = 10;

  /** Directories of one block with two files, which split before one of the reads of their rows. */
  private static final class Partition implements RowReader {
    private final MemoryRows rows = new MemoryRows();
    private final List<Long> directoryIds;
    private final int splitReadIndex;
    private int readCount;

    Partition(int directoryCount, int splitReadIndex) {
      this.splitReadIndex = splitReadIndex;
      directoryIds =
          LongStream.rangeClosed(1, directoryCount)
              .mapToObj(number -> DirectoryIds.create(number, false, 0))
              .toList();
      writeFiles(List.of("a", "z"), READ_TIMESTAMP - 1);
    }

    private void writeFiles(List<String> names, long timestamp) {
      Slot file =
          Slot.newBuilder()
              .setEntry(Entry.newBuilder().setFile(FileEntry.getDefaultInstance()))
              .build();
      var write = DirectWrite.newBuilder();
      for (long id : directoryIds) {
        var shard = write.getUpdateBuilder().addShardsBuilder().setDirectoryId(id);
        names.forEach(name -> shard.addSlots(SlotUpdate.newBuilder().setName(name).setWrite(file)));
      }
      var batch =
          new PartitionBatch(
              new SlotStore(rows, CONFIG), new LockTable(), /* horizon= */ 0, timestamp);
      batch.write(write.build(), new InvalidationLog());
      rows.apply(batch.finish());
    }

    private void countRead() {
      if (readCount++ == splitReadIndex) {
        writeFiles(
            IntStream.range(0, 100).mapToObj(index -> "m" + index).toList(), READ_TIMESTAMP + 1);
      }
    }

    @Override
    public @Nullable ByteString get(ByteString key) {
      countRead();
      return rows.get(key);
    }

    @Override
    public void scan(ByteString startKey, ByteString endKey, Predicate<Row> visitor) {
      countRead();
      rows.scan(startKey, endKey, visitor);
    }

    DirectoryResults listDirectories() {
      var queries =
          DirectoryQueries.newBuilder().addAllDirectoryIds(directoryIds).setMaxEntryCount(10_000);
      return DirectoryBatchReader.read(
          new SlotStore(this, CONFIG), () -> 0, queries.build(), READ_TIMESTAMP);
    }

    /** Returns the number of entries in each directory. */
    List<Integer> countEntries() {
      DirectoryResults results = listDirectories();
      return IntStream.range(0, directoryIds.size())
          .mapToObj(index -> results.getFileCounts(index) + results.getSlotCounts(index))
          .toList();
    }
  }

  @Test
  void adjacentDirectoriesShareThreeScans() {
    var partition = new Partition(/* directoryCount= */ 50, /* splitReadIndex= */ -1);

    assertThat(partition.countEntries()).hasSize(50).containsOnly(2);
    assertThat(partition.readCount).isEqualTo(3);
  }

  @Test
  void sharedScansOmitAFileThatWasCreatedAfterTheTimestamp() {
    var partition = new Partition(/* directoryCount= */ 5, /* splitReadIndex= */ -1);
    partition.writeFiles(List.of("b", "c"), READ_TIMESTAMP + 1);

    assertThat(partition.countEntries()).containsOnly(2);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 5})
  void splitOfABlockBetweenAnyTwoReadsChangesNoResult(int directoryCount) {
    for (int readIndex = 0; readIndex < 6; readIndex++) {
      assertThat(new Partition(directoryCount, readIndex).countEntries())
          .as("split before read %d", readIndex)
          .containsOnly(2);
    }
  }
}
