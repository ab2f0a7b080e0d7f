package io.listguard.simulator;

import com.google.protobuf.ByteString;
import io.listguard.simulator.proto.KeyHistory;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The thread-safe storage of one shard: key histories in key order, and chunks of large objects.
 */
interface ShardStorage {
  /** Reads histories in ascending key order. */
  interface Cursor {
    /** Returns the first history at or after {@code key}, which never decreases between calls. */
    Map.@Nullable Entry<ByteString, KeyHistory> advanceTo(ByteString key);
  }

  /** Returns a history without versions for an unknown key. */
  KeyHistory getHistory(ByteString key);

  /** An empty history removes the key. */
  void putHistory(ByteString key, KeyHistory history);

  Cursor openCursor(ByteString endKey);

  void writeChunk(long id, ByteString content);

  ByteString readChunk(long id, int offset, int length);

  void deleteChunk(long id);
}
