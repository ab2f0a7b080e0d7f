package io.listguard.server.index.partition;

import com.google.protobuf.ByteString;
import com.google.protobuf.Int64Value;
import io.listguard.server.index.format.Rows;
import io.listguard.server.index.format.Table;
import io.listguard.server.index.proto.DeferredPrepare;
import io.listguard.server.index.proto.Prepare;
import io.listguard.server.index.proto.TransactionId;
import io.listguard.server.storage.RowBatch;
import io.listguard.server.storage.RowReader;
import java.util.ArrayList;
import java.util.List;

/**
 * The prepares that a partition's leader has locked and acknowledged without an append. Their
 * commit records carry them instead, so their transactions wait for one append, not two.
 *
 * <p>Invariant: a committed prepare is in the partition's log if its sequence number is at most the
 * logged one, and otherwise in the sequencer, which returns it when a new leader registers. The
 * sequencer commits it only while the term that granted it is the registered one, and keeps it
 * until a number {@link Table#DEFERRED_PREPARE_CAPACITY} higher is committed, which is not issued
 * before it is logged.
 */
final class DeferredPrepares {

  private static final ByteString SEQUENCE_KEY = Table.LOGGED_SEQUENCE.newKey().build();

  private final LockTable locks;
  private final List<Prepare> prepares = new ArrayList<>();
  private long loggedSequence;
  private long drainedSequence;
  private long lastSequence;

  DeferredPrepares(RowReader rows, LockTable locks) {
    this.locks = locks;
    loggedSequence = Rows.parse(Int64Value.parser(), rows.get(SEQUENCE_KEY)).getValue();
    lastSequence = loggedSequence;
  }

  /** Locks those of the sequencer's {@code committed} prepares that no earlier leader logged. */
  synchronized void recover(List<DeferredPrepare> committed, long nowNanos) {
    for (DeferredPrepare deferred : committed) {
      if (deferred.getSequence() > loggedSequence) {
        locks.lock(deferred.getPrepare(), nowNanos);
        prepares.add(deferred.getPrepare());
        lastSequence = Math.max(lastSequence, deferred.getSequence());
      }
    }
  }

  synchronized boolean hasCapacity(int prepareCount) {
    return lastSequence + prepareCount <= loggedSequence + Table.DEFERRED_PREPARE_CAPACITY;
  }

  /** Returns the sequence number of {@code prepare}, whose locks are held. */
  synchronized long add(Prepare prepare) {
    prepares.add(prepare);
    return ++lastSequence;
  }

  /** Returns whether the chunk was deferred, and no append has included it yet. */
  synchronized boolean contains(TransactionId id, int chunkIndex) {
    return prepares.stream()
        .anyMatch(
            prepare ->
                prepare.getTransactionId().equals(id) && prepare.getChunkIndex() == chunkIndex);
  }

  /** Moves the unresolved prepares to {@code writes}. They count until {@link #confirmAppend}. */
  synchronized void drainTo(RowBatch writes) {
    if (prepares.isEmpty()) {
      return;
    }
    for (Prepare prepare : prepares) {
      TransactionId id = prepare.getTransactionId();
      if (locks.getChunks(id).containsKey(prepare.getChunkIndex())) {
        writes.put(
            PartitionBatch.getPreparedKey(id, prepare.getChunkIndex()), prepare.toByteString());
      }
    }
    prepares.clear();
    writes.put(SEQUENCE_KEY, Int64Value.of(lastSequence).toByteString());
    drainedSequence = lastSequence;
  }

  /** Records that the writes of the last {@link #drainTo} are applied. */
  synchronized void confirmAppend() {
    loggedSequence = Math.max(loggedSequence, drainedSequence);
  }
}
