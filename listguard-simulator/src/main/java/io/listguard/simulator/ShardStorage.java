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
  interface Cursor extends AutoCloseable {
    /** Returns the first history at or after {@code key}, which never decreases between calls. */
    Map.@Nullable Entry<ByteString, KeyHistory> advanceTo(ByteString key);

    @Override
    default void close() {}
  }

  /** Returns a history without versions for an unknown key. */
  KeyHistory getHistory(ByteString key);

  /**
   * Removes the key if {@code history} has no versions. A crash may undo a write that is not {@code
   * durable}.
   */
  void putHistory(ByteString key, KeyHistory history, boolean durable);

  Cursor openCursor(ByteString endKey);

  void writeChunk(long id, ByteString content);

  ByteString readChunk(long id, int offset, int length);

  void deleteChunk(long id);
}
