package io.listguard.simulator;

import com.google.common.base.Utf8;
import com.google.common.collect.Lists;
import com.google.common.io.ByteArrayDataOutput;
import com.google.common.io.ByteStreams;
import com.google.common.util.concurrent.Striped;
import com.google.protobuf.ByteString;
import io.listguard.common.Scheduler;
import io.listguard.common.Settings;
import io.listguard.simulator.proto.ChunkAccess;
import io.listguard.simulator.proto.KeyHistory;
import io.listguard.simulator.proto.KeyRange;
import io.listguard.simulator.proto.KeyVersion;
import io.listguard.simulator.proto.KeyWrite;
import io.listguard.simulator.proto.ListedKey;
import io.listguard.simulator.proto.ShardRequest;
import io.listguard.simulator.proto.ShardResponse;
import io.listguard.simulator.proto.StoredObject;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.Lock;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The consistency model, for the keys of one process.
 *
 * <p>Invariant: a request sees the newest settled version of a key or any later one, chosen for
 * each request. A version settles separately for listings and for reads.
 */
final class Shard {
  /** A page ends after this many keys, even if none of them is shown. */
  private static final int MAX_SCANNED_KEYS = 20_000;

  private final int shardIndex;
  private final ShardRouter router;
  private final ShardStorage storage;
  private final GeneratedObjects generated;
  private final Scheduler scheduler;
  private final FaultInjector faults;
  private final Striped<Lock> locks = Striped.lock(256);
  private final Map<ByteString, Long> absenceExpiries = new ConcurrentHashMap<>();

  /** Each key follows its length. As objects, millions of keys would burden the collector. */
  private final Map<Long, ByteArrayDataOutput> unsettledKeysBySecond = new HashMap<>();

  Shard(
      int shardIndex,
      ShardRouter router,
      ShardStorage storage,
      Scheduler scheduler,
      FaultInjector faults) {
    this.shardIndex = shardIndex;
    this.router = router;
    this.storage = storage;
    this.scheduler = scheduler;
    this.faults = faults;
    Settings settings = faults.getBehavior().settings();
    generated =
        new GeneratedObjects(
            settings.get(SimulatorSettings.GENERATED_OBJECTS),
            settings.get(SimulatorSettings.GENERATED_SEED),
            settings.get(SimulatorSettings.FIRST_PARTITIONED_TABLE));
  }

  ShardResponse handle(ShardRequest request) {
    var response = ShardResponse.newBuilder();
    boolean consistent = request.getConsistent();
    switch (request.getBodyCase()) {
      case READ_KEY ->
          runLocked(
              request.getReadKey(), () -> readKey(request.getReadKey(), consistent, response));
      case WRITE ->
          runLocked(
              request.getWrite().getKey(),
              () -> writeKey(request.getWrite(), consistent, response));
      case LIST -> listKeys(request.getList(), consistent, response);
      case WRITE_CHUNK ->
          storage.writeChunk(request.getWriteChunk().getId(), request.getWriteChunk().getContent());
      case READ_CHUNK -> {
        ChunkAccess chunk = request.getReadChunk();
        response.setContent(storage.readChunk(chunk.getId(), chunk.getOffset(), chunk.getLength()));
      }
      case DELETE_CHUNK -> storage.deleteChunk(request.getDeleteChunk());
      case CONFIGURE -> faults.configure(request.getConfigure().getValuesMap());
      case GET_REQUEST_COUNTS ->
          response.putAllRequestCounts(faults.getRequestCounts(prefix -> true));
      case GET_PREFIX_REQUEST_COUNTS ->
          response.putAllRequestCounts(
              faults.getRequestCounts(request.getGetPrefixRequestCounts()::equals));
      case BODY_NOT_SET -> throw new IllegalArgumentException("ShardRequest has no body");
    }
    return response.build();
  }

  private void runLocked(ByteString key, Runnable action) {
    Lock lock = locks.get(key);
    lock.lock();
    try {
      action.run();
    } finally {
      lock.unlock();
    }
  }

  private @Nullable StoredObject chooseObject(
      ByteString key,
      KeyHistory history,
      boolean consistent,
      ToLongFunction<KeyVersion> settleMillis) {
    long now = scheduler.currentTimeMillis();
    for (KeyVersion version : Lists.reverse(history.getVersionsList())) {
      if (consistent
          || settleMillis.applyAsLong(version) <= now
          || faults.getBehavior().lagMode().drawEarlyVisibility(scheduler.getRandom())) {
        return version.hasObject() ? version.getObject() : null;
      }
    }
    return generated.findObject(key);
  }

  private void readKey(ByteString key, boolean consistent, ShardResponse.Builder response) {
    Behavior behavior = faults.getBehavior();
    long now = scheduler.currentTimeMillis();
    KeyHistory history = storage.getHistory(key);
    KeyVersion newest = getNewest(history);
    if (!consistent && newest.getCachedAbsenceMillis() > now) {
      if (behavior.renewAbsenceCache()) {
        long expiry =
            Math.min(
                now + behavior.absenceCacheMillis(),
                newest.getWriteMillis() + behavior.overwriteLagMillis());
        storage.putHistory(
            key,
            history.toBuilder()
                .setVersions(
                    history.getVersionsCount() - 1,
                    newest.toBuilder().setCachedAbsenceMillis(expiry))
                .build());
      }
      return;
    }
    StoredObject object = chooseObject(key, history, consistent, KeyVersion::getReadSettleMillis);
    if (object != null) {
      response.setObject(object);
    } else if (!consistent) {
      long expiry = now + behavior.absenceCacheMillis();
      absenceExpiries.put(key, expiry);
      scheduler.schedule(
          Duration.ofMillis(behavior.absenceCacheMillis()),
          () -> absenceExpiries.remove(key, expiry));
    }
  }

  private static KeyVersion getNewest(KeyHistory history) {
    return history.getVersionsCount() == 0
        ? KeyVersion.getDefaultInstance()
        : history.getVersions(history.getVersionsCount() - 1);
  }

  private void writeKey(KeyWrite write, boolean consistent, ShardResponse.Builder response) {
    ByteString key = write.getKey();
    KeyHistory history = storage.getHistory(key);
    response.setConditionFailed(!isConditionTrue(write, history));
    if (response.getConditionFailed()
        || (write.hasStartMillis()
            && getNewest(history).getWriteMillis() > write.getStartMillis())) {
      router.deleteChunks(write.getObject().getChunksList());
      return;
    }
    long now = scheduler.currentTimeMillis();
    var version = KeyVersion.newBuilder().setWriteMillis(now);
    if (write.hasObject()) {
      version.setObject(write.getObject());
    }
    if (!consistent) {
      drawLags(version, key, history.getVersionsCount() == 0 && generated.findObject(key) == null);
    } else if (getNewest(history).hasObject()) {
      response.setObject(getNewest(history).getObject());
    }
    storeWithoutSettled(
        key,
        (write.getKeepChunks() ? KeyHistory.newBuilder() : history.toBuilder())
            .addVersions(version)
            .build());
    long settleMillis = Math.max(version.getListSettleMillis(), version.getReadSettleMillis());
    if (settleMillis > now && (history.getVersionsCount() > 0 || !write.hasObject())) {
      scheduleCleanup(key, settleMillis);
    }
  }

  private boolean isConditionTrue(KeyWrite write, KeyHistory history) {
    if (!write.getExpectAbsent() && !write.hasExpectedEtag()) {
      return true;
    }
    StoredObject current =
        chooseObject(write.getKey(), history, true, KeyVersion::getReadSettleMillis);
    return current == null
        ? write.getExpectAbsent()
        : !write.getExpectAbsent()
            && List.of("*", current.getEtag()).contains(write.getExpectedEtag());
  }

  /** The keys that settle in one second share a timer. */
  private synchronized void scheduleCleanup(ByteString key, long settleMillis) {
    long second = settleMillis / 1000 + 1;
    ByteArrayDataOutput keys = unsettledKeysBySecond.get(second);
    if (keys == null) {
      keys = ByteStreams.newDataOutput();
      unsettledKeysBySecond.put(second, keys);
      scheduler.schedule(
          Duration.ofMillis(second * 1000 + 10 - scheduler.currentTimeMillis()),
          () -> cleanUpKeys(second));
    }
    keys.writeInt(key.size());
    keys.write(key.toByteArray());
  }

  private void cleanUpKeys(long second) {
    ByteBuffer keys;
    synchronized (this) {
      keys =
          ByteBuffer.wrap(
              Objects.requireNonNull(unsettledKeysBySecond.remove(second)).toByteArray());
    }
    while (keys.hasRemaining()) {
      ByteString key = ByteString.copyFrom(keys, keys.getInt());
      runLocked(key, () -> storeWithoutSettled(key, storage.getHistory(key)));
    }
  }

  private void drawLags(KeyVersion.Builder version, ByteString key, boolean newKey) {
    Behavior behavior = faults.getBehavior();
    long now = version.getWriteMillis();
    long listBound = behavior.deleteLagMillis();
    long readBound = behavior.deleteLagMillis();
    if (version.hasObject()) {
      listBound = behavior.listLagMillis();
      readBound = newKey ? 0 : behavior.overwriteLagMillis();
      version.setCachedAbsenceMillis(
          Math.min(absenceExpiries.getOrDefault(key, 0L), now + behavior.overwriteLagMillis()));
    }
    version
        .setListSettleMillis(now + behavior.lagMode().drawLag(listBound, scheduler.getRandom()))
        .setReadSettleMillis(now + behavior.lagMode().drawLag(readBound, scheduler.getRandom()));
  }

  /** Stores {@code history} without the versions that no request can see any more. */
  private void storeWithoutSettled(ByteString key, KeyHistory history) {
    long now = scheduler.currentTimeMillis();
    List<KeyVersion> versions = history.getVersionsList();
    int firstKept = 0;
    for (int i = 0; i < versions.size(); i++) {
      KeyVersion version = versions.get(i);
      if (Math.max(version.getListSettleMillis(), version.getReadSettleMillis()) <= now) {
        firstKept =
            version.hasObject() || keepsPrefix(key) || generated.findObject(key) != null
                ? i
                : i + 1;
      }
    }
    storage.putHistory(
        key,
        KeyHistory.newBuilder()
            .addAllVersions(versions.subList(firstKept, versions.size()))
            .build());
    for (KeyVersion version : versions.subList(0, firstKept)) {
      router.deleteChunks(version.getObject().getChunksList());
    }
  }

  private boolean keepsPrefix(ByteString deletedKey) {
    return faults.getBehavior().quirks().contains(Quirk.EMPTY_PREFIXES)
        && !deletedKey.startsWith(Keys.INTERNAL_PREFIX);
  }

  private void listKeys(KeyRange range, boolean consistent, ShardResponse.Builder page) {
    ByteString endKey = Keys.getPrefixEnd(range.getPrefix());
    ByteString position =
        Collections.max(List.of(range.getPrefix(), range.getStartKey()), Keys.ORDER);
    long generatedIndex = skipOtherShards(generated.findCeiling(position));
    int remainingObjectCount = router.getObjectLimit(range.getLimit());
    ByteString generatedKey = getGeneratedKey(generatedIndex, endKey);
    ShardStorage.Cursor cursor = storage.openCursor(endKey);
    for (int scannedCount = 0; ; scannedCount++) {
      Map.Entry<ByteString, KeyHistory> stored = cursor.advanceTo(position);

      if (stored != null && Keys.ORDER.compare(stored.getKey(), generatedKey) > 0) {
        stored = null;
      }
      ByteString key = stored != null ? stored.getKey() : generatedKey;
      if (Keys.ORDER.compare(key, endKey) >= 0) {
        return;
      }
      if (page.getListedCount() == range.getLimit()
          || remainingObjectCount == 0
          || scannedCount == MAX_SCANNED_KEYS) {
        page.setResumeKey(key);
        return;
      }
      StoredObject object =
          stored != null
              ? chooseObject(key, stored.getValue(), consistent, KeyVersion::getListSettleMillis)
              : generated.getObject(generatedIndex);
      ByteString commonPrefix =
          object != null || (stored != null && !consistent && keepsPrefix(key))
              ? findCommonPrefix(range, key)
              : null;
      if (commonPrefix != null) {
        page.addListed(ListedKey.newBuilder().setKey(commonPrefix));
        position = Keys.getPrefixEnd(commonPrefix);
        generatedIndex = skipOtherShards(generated.skipPrefix(commonPrefix, generatedIndex));
        generatedKey = getGeneratedKey(generatedIndex, endKey);
        continue;
      }
      if (object != null) {
        remainingObjectCount--;
        page.addListed(
            ListedKey.newBuilder()
                .setKey(key)
                .setObject(
                    StoredObject.newBuilder()
                        .setSize(object.getSize())
                        .setEtag(object.getEtag())
                        .setLastModifiedSeconds(object.getLastModifiedSeconds())));
      }
      position = Keys.getSuccessor(key);
      if (key.equals(generatedKey)) {
        generatedIndex = skipOtherShards(generatedIndex + 1);
        generatedKey = getGeneratedKey(generatedIndex, endKey);
      }
    }
  }

  /** Returns the first index from {@code index} on of a generated key that this shard holds. */
  private long skipOtherShards(long index) {
    return router.shardCount() == 1
        ? index
        : generated.findMatchingKey(index, key -> router.getShard(key) == shardIndex);
  }

  private ByteString getGeneratedKey(long index, ByteString endKey) {
    return index < generated.objectCount()
        ? ByteString.copyFromUtf8(generated.getKey(index))
        : endKey;
  }

  private static @Nullable ByteString findCommonPrefix(KeyRange range, ByteString key) {
    String delimiter = range.getDelimiter();
    if (delimiter.isEmpty()) {
      return null;
    }
    String rest = key.substring(range.getPrefix().size()).toStringUtf8();
    int index = rest.indexOf(delimiter);
    return index < 0
        ? null
        : key.substring(
            0,
            range.getPrefix().size()
                + Utf8.encodedLength(rest.substring(0, index + delimiter.length())));
  }
}
