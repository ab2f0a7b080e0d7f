package io.listguard.server.index.partition;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import io.listguard.server.index.format.Rows;
import io.listguard.server.index.format.ShardRows;
import io.listguard.server.index.format.Table;
import io.listguard.server.index.proto.DirectWrite;
import io.listguard.server.index.proto.NamedSlot;
import io.listguard.server.index.proto.Outcome;
import io.listguard.server.index.proto.Prepare;
import io.listguard.server.index.proto.ShardHeader;
import io.listguard.server.index.proto.ShardQuery;
import io.listguard.server.index.proto.ShardResult;
import io.listguard.server.index.proto.ShardUpdate;
import io.listguard.server.index.proto.Slot;
import io.listguard.server.index.proto.SlotUpdate;
import io.listguard.server.index.proto.Update;
import io.listguard.server.index.sequencer.InvalidationLog;
import io.listguard.server.index.slots.SlotStore;
import io.listguard.server.index.slots.SlotStoreConfig;
import io.listguard.server.storage.RowBatch;
import io.listguard.server.testing.MemoryRows;
import io.listguard.server.testing.SlotOracle;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Compares one shard with a plain map from each name to all its versions. */
class SlotStorePropertiesTest {
  private static final long DIRECTORY_ID = 7;
  private static final long SECOND = Duration.ofSeconds(1).toNanos();
  private static final Slot EMPTY = Slot.getDefaultInstance();
  private static final Slot TOMBSTONE = Slot.newBuilder().setTombstone(true).build();
  private static final List<String> NAMES =
      IntStream.range(0, 40).mapToObj(number -> (number % 2 == 0 ? "" : "é") + number).toList();

  private record Committed(Prepare prepare, long timestamp) {}

  private final MemoryRows rows = new MemoryRows();
  private final LockTable locks = new LockTable();
  private final Map<String, NavigableMap<Long, Slot>> versions = new HashMap<>();
  private final Map<String, Slot> currentSlots = new TreeMap<>(Rows::compareText);
  private final List<Committed> unresolved = new ArrayList<>();
  private final Set<String> lockedNames = new HashSet<>();
  private Random random = new Random(0);
  private SlotStoreConfig config = new SlotStoreConfig(4, Duration.ZERO, 1 << 20);
  private SlotStore leader = new SlotStore(rows, config);
  private long timestamp = 1000 * SECOND;
  private long horizon;
  private long fileCount;

  static IntStream listSeeds() {
    return IntStream.range(0, 24);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void everyReadMatchesTheModel(int seed) {
    random = new Random(seed);
    int blockSlotCount = List.of(2, 3, 4, 16).get(seed % 4);
    config = new SlotStoreConfig(blockSlotCount, Duration.ZERO, seed % 3 == 0 ? 2000 : 1 << 20);
    leader = new SlotStore(rows, config);
    var follower = new SlotStore(rows, config);
    int dirtyBatchCount = 0;
    for (int step = 0; step < 300; step++) {
      if (random.nextInt(40) == 0) {
        leader = new SlotStore(rows, config);
      }
      timestamp += random.nextBoolean() ? 2 : random.nextLong(2, 20 * SECOND);
      runBatch(this::addRandomCommands);

      assertThat(SlotOracle.expandShard(rows, DIRECTORY_ID)).isEqualTo(currentSlots);
      checkReads(random.nextInt(3) == 0 ? follower : leader);
      dirtyBatchCount += readHeader().getPendingWriteCount() > 0 ? 1 : 0;
    }
    assertThat(dirtyBatchCount).isBetween(30, 290);
  }

  @Test
  void theHorizonKeepsADeleteThatIsNotWrittenBack() {
    createFilesAndDeleteFirst();

    expireHistory();

    assertThat(readSlot(new SlotStore(rows, config), readHeader(), 0).hasTombstone()).isTrue();
    runBatch(batch -> batch.writeBackBefore(timestamp));
    expireHistory();
    assertThat(rows.countRows(Table.HISTORY)).isZero();
    assertThat(rows.countRows(Table.DIRTY_SHARD)).isZero();
  }

  @Test
  void aReadWithTheHeaderOfAnExpiredDeltaSeesTheWriteBack() {
    createFilesAndDeleteFirst();
    ShardHeader staleHeader = readHeader();
    runBatch(batch -> batch.writeBackBefore(Long.MAX_VALUE));
    expireHistory();

    assertThat(readSlot(new SlotStore(rows, config), staleHeader, 0).hasTombstone()).isTrue();
  }

  @Test
  void aReadWithTheHeaderOfASingleBlockFindsANameAfterItsSplit() {
    config = new SlotStoreConfig(16, Duration.ZERO, 1 << 20);
    leader = new SlotStore(rows, config);
    runBatch(batch -> writeSlots(batch, List.of(createWrite(NAMES.get(0), createFile()))));
    ShardHeader staleHeader = readHeader();
    assertThat(staleHeader.getEntryBlockCount()).isOne();
    runBatch(
        batch ->
            writeSlots(
                batch,
                NAMES.stream().skip(1).map(name -> createWrite(name, createFile())).toList()));
    assertThat(readHeader().getEntryBlockCount()).isEqualTo(3);

    assertThat(readSlot(new SlotStore(rows, config), staleHeader, 0).hasEntry()).isTrue();
  }

  @Test
  void aLostPendingWriteFailsTheReadInsteadOfShowingTheFile() {
    createFilesAndDeleteFirst();
    var corruption = new RowBatch();
    corruption.deleteRange(Table.HISTORY.newKey().build(), Table.HISTORY.newKey().buildPrefixEnd());
    rows.apply(corruption);

    assertThatIllegalStateException()
        .isThrownBy(() -> readSlot(new SlotStore(rows, config), readHeader(), 0))
        .withMessageContaining("pending writes");
  }

  @Test
  void theLeaderCachesNoWriteBeforeItIsApplied() {
    createFilesAndDeleteFirst();
    var batch = new PartitionBatch(leader, locks, horizon, ++timestamp);
    writeSlots(batch, List.of(createWrite(NAMES.get(1), TOMBSTONE)));
    batch.finish();

    assertThat(readSlot(leader, readHeader(), 1).hasEntry()).isTrue();
  }

  @Test
  void anExpiredDirtyShardLeavesNoRows() {
    createFilesAndDeleteFirst();
    runBatch(
        batch ->
            writeShard(batch, ShardUpdate.newBuilder().setDirectoryId(DIRECTORY_ID).setDrop(true)));

    expireHistory();
    expireHistory();

    assertThat(SlotOracle.listDirectoryIds(rows)).isEmpty();
    assertThat(rows.countRows(Table.HISTORY)).isZero();
  }

  @Test
  void aWriteOfALargeShardTakesAHistoryRowAndTheHeader() {
    createFilesAndDeleteFirst();
    var batch = new PartitionBatch(leader, locks, horizon, ++timestamp);
    writeSlots(
        batch, List.of(createWrite(NAMES.get(1), TOMBSTONE), createWrite("new", createFile())));

    assertThat(batch.finish().getWrites()).hasSize(2);
  }

  private void createFilesAndDeleteFirst() {
    runBatch(
        batch ->
            writeSlots(
                batch, NAMES.stream().map(name -> createWrite(name, createFile())).toList()));
    runBatch(batch -> writeSlots(batch, List.of(createWrite(NAMES.get(0), TOMBSTONE))));
    assertThat(readHeader().getPendingWriteCount()).isOne();
  }

  private void expireHistory() {
    timestamp += 1000 * SECOND;
    horizon = timestamp - 100 * SECOND;
    runBatch(batch -> batch.expireBefore(horizon));
  }

  private static Slot readSlot(SlotStore store, ShardHeader header, int nameIndex) {
    return store.readSlots(DIRECTORY_ID, header, List.of(NAMES.get(nameIndex))).get(0);
  }

  private ShardHeader readHeader() {
    return ShardRows.readHeader(rows, DIRECTORY_ID);
  }

  private void runBatch(Consumer<PartitionBatch> commands) {
    var batch = new PartitionBatch(leader, locks, horizon, ++timestamp);
    commands.accept(batch);
    rows.apply(batch.finish());
    if (random.nextInt(8) == 0) {
      // A reader may get to the applied record before the writer publishes it.
      readSlot(leader, readHeader(), 0);
    }
    batch.publish();
  }

  private void addRandomCommands(PartitionBatch batch) {
    if (!unresolved.isEmpty() && random.nextInt(6) == 0) {
      Committed committed = unresolved.remove(random.nextInt(unresolved.size()));
      batch.resolve(
          committed.prepare().getTransactionId(),
          0,
          Outcome.newBuilder().setCommitTimestamp(committed.timestamp()).build(),
          /* logged= */ true);
      List<SlotUpdate> writes = committed.prepare().getUpdate().getShards(0).getSlotsList();
      writes.forEach(write -> lockedNames.remove(write.getName()));
      recordWrites(writes, committed.timestamp());
    }
    if (random.nextInt(4) == 0) {
      horizon = Math.max(horizon, timestamp - random.nextLong(60 * SECOND));
      batch.expireBefore(horizon);
    }
    if (random.nextInt(20) == 0) {
      batch.writeBackBefore(timestamp);
    }
    if (random.nextInt(5) > 0) {
      writeSlots(batch, drawWrites());
    }
    if (unresolved.size() < 3 && random.nextInt(6) == 0) {
      List<SlotUpdate> writes = drawWrites();
      var prepare = Prepare.newBuilder().setUpdate(toUpdate(createShardUpdate(writes)));
      prepare.getTransactionIdBuilder().setStartTimestamp(timestamp);
      locks.lock(prepare.build(), /* nowNanos= */ 0);
      writes.forEach(write -> lockedNames.add(write.getName()));
      unresolved.add(new Committed(prepare.build(), timestamp + 1));
    }
  }

  private List<SlotUpdate> drawWrites() {
    List<String> names = new ArrayList<>(NAMES);
    names.removeAll(lockedNames);
    Collections.shuffle(names, random);
    int count = random.nextInt(12) == 0 ? random.nextInt(NAMES.size()) : random.nextInt(1, 4);
    return names.stream().limit(count).map(this::drawWrite).toList();
  }

  private SlotUpdate drawWrite(String name) {
    Slot current = currentSlots.getOrDefault(name, EMPTY);
    if (current.hasEntry() && random.nextInt(3) == 0) {
      Slot.Builder relocated = current.toBuilder().clearVersion();
      relocated.getEntryBuilder().getFileBuilder().setObjectKey("copy-" + timestamp + "/" + name);
      return createWrite(name, relocated.build()).toBuilder().setUnrecorded(true).build();
    }
    return createWrite(
        name, List.of(EMPTY, TOMBSTONE, createFile(), createFile()).get(random.nextInt(4)));
  }

  private Slot createFile() {
    Slot.Builder slot = Slot.newBuilder();
    slot.getEntryBuilder().getFileBuilder().setLength(++fileCount).setObjectKey("s-" + fileCount);
    return slot.build();
  }

  private static SlotUpdate createWrite(String name, Slot slot) {
    return SlotUpdate.newBuilder().setName(name).setWrite(slot).build();
  }

  private static ShardUpdate.Builder createShardUpdate(List<SlotUpdate> writes) {
    return ShardUpdate.newBuilder().setDirectoryId(DIRECTORY_ID).addAllSlots(writes);
  }

  private static Update toUpdate(ShardUpdate.Builder shard) {
    return Update.newBuilder().addShards(shard).build();
  }

  private static void writeShard(PartitionBatch batch, ShardUpdate.Builder shard) {
    batch.write(DirectWrite.newBuilder().setUpdate(toUpdate(shard)).build(), new InvalidationLog());
  }

  private void writeSlots(PartitionBatch batch, List<SlotUpdate> writes) {
    writeShard(batch, createShardUpdate(writes));
    recordWrites(writes, timestamp);
  }

  private void recordWrites(List<SlotUpdate> writes, long writeTimestamp) {
    for (SlotUpdate write : writes) {
      Slot slot = write.getWrite();
      if (ShardRows.isOccupied(slot)) {
        slot = slot.toBuilder().setVersion(writeTimestamp).build();
        currentSlots.put(write.getName(), slot);
      } else {
        currentSlots.remove(write.getName());
      }
      if (!write.getUnrecorded()) {
        versions
            .computeIfAbsent(write.getName(), unused -> new TreeMap<>())
            .put(writeTimestamp, slot);
      }
    }
  }

  private void checkReads(SlotStore store) {
    assertThat(store.readSlots(DIRECTORY_ID, readHeader(), NAMES))
        .isEqualTo(NAMES.stream().map(name -> currentSlots.getOrDefault(name, EMPTY)).toList());
    long since = drawTimestamp(Math.max(horizon, 1000 * SECOND));
    long readTimestamp = drawTimestamp(since);
    Map<String, Slot> expected = new HashMap<>();
    Map<String, Slot> expectedChanges = new HashMap<>();
    for (String name : NAMES) {
      Map.Entry<Long, Slot> version =
          versions.getOrDefault(name, new TreeMap<>()).floorEntry(readTimestamp);
      expected.put(name, version == null ? EMPTY : omitLocation(version.getValue()));
      if (version != null && version.getKey() > since) {
        expectedChanges.put(name, expected.get(name));
      }
    }

    var get = ShardQuery.newBuilder();
    get.getGetBuilder().addAllNames(NAMES);
    assertThat(toMap(runQuery(store, get, readTimestamp).getSlotsList())).isEqualTo(expected);
    ShardQuery.Builder changes = ShardQuery.newBuilder().setChangedSince(since);
    assertThat(toMap(runQuery(store, changes, readTimestamp).getChangesList()))
        .isEqualTo(expectedChanges);
    List<NamedSlot> scanned = scanShard(store, /* tombstones= */ false, readTimestamp);
    scanned.addAll(scanShard(store, /* tombstones= */ true, readTimestamp));
    expected.values().removeIf(EMPTY::equals);
    assertThat(toMap(scanned)).isEqualTo(expected).hasSameSizeAs(scanned);
  }

  /** Prefers the timestamps of writes, and those just before them. */
  private long drawTimestamp(long minimum) {
    List<Long> candidates = new ArrayList<>(List.of(minimum, timestamp));
    versions.values().forEach(slots -> candidates.addAll(slots.tailMap(minimum, false).keySet()));
    return Math.max(minimum, candidates.get(random.nextInt(candidates.size())) - random.nextInt(2));
  }

  private List<NamedSlot> scanShard(SlotStore store, boolean tombstones, long readTimestamp) {
    List<NamedSlot> slots = new ArrayList<>();
    String startAfter = "";
    do {
      var query = ShardQuery.newBuilder();
      query
          .getScanBuilder()
          .setTombstones(tombstones)
          .setStartAfter(startAfter)
          .setLimit(random.nextInt(1, 12));
      ShardResult page = runQuery(store, query, readTimestamp);
      slots.addAll(page.getSlotsList());
      startAfter = page.getResumeAfter();
    } while (!startAfter.isEmpty());
    return slots;
  }

  private ShardResult runQuery(SlotStore store, ShardQuery.Builder query, long readTimestamp) {
    return ShardReader.read(
        store, () -> horizon, query.setDirectoryId(DIRECTORY_ID).build(), readTimestamp);
  }

  private static Map<String, Slot> toMap(List<NamedSlot> slots) {
    Map<String, Slot> map = new HashMap<>();
    slots.forEach(named -> map.put(named.getName(), omitLocation(named.getSlot())));
    return map;
  }

  /** A read at an earlier timestamp may see a later relocation. The length identifies a file. */
  private static Slot omitLocation(Slot slot) {
    Slot.Builder builder = slot.toBuilder();
    if (slot.hasEntry()) {
      builder.clearVersion().getEntryBuilder().getFileBuilder().clearObjectKey();
    }
    return builder.build();
  }
}
