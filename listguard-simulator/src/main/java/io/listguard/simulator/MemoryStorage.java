package io.listguard.simulator;

import com.google.protobuf.ByteString;
import io.listguard.simulator.proto.KeyHistory;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;

/** Storage in the heap. */
final class MemoryStorage implements ShardStorage {
  private final NavigableMap<ByteString, KeyHistory> histories =
      new ConcurrentSkipListMap<>(Keys.ORDER);
  private final Map<Long, ByteString> chunks = new ConcurrentHashMap<>();

  @Override
  public KeyHistory getHistory(ByteString key) {
    return histories.getOrDefault(key, KeyHistory.getDefaultInstance());
  }

  @Override
  public void putHistory(ByteString key, KeyHistory history) {
    histories.compute(
        key, (unusedKey, unusedValue) -> history.getVersionsCount() == 0 ? null : history);
  }

  @Override
  public Cursor openCursor(ByteString endKey) {
    return histories.headMap(endKey, false)::ceilingEntry;
  }

  @Override
  public void writeChunk(long id, ByteString content) {
    chunks.put(id, content);
  }

  @Override
  public ByteString readChunk(long id, int offset, int length) {
    return Objects.requireNonNull(chunks.get(id), "The chunk was deleted")
        .substring(offset, offset + length);
  }

  @Override
  public void deleteChunk(long id) {
    chunks.remove(id);
  }
}
