package io.listguard.server.testing;

import com.google.protobuf.ByteString;
import io.listguard.server.storage.ReplicaRows;
import io.listguard.server.storage.Row;
import io.listguard.server.storage.RowBatch;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A follower's rows, which apply committed batches at random, also between two reads. */
final class LaggingRows implements ReplicaRows {
  private final MemoryRows rows = new MemoryRows();
  private final Queue<RowBatch> unappliedBatches = new ArrayDeque<>();
  private final SplittableRandom random;

  LaggingRows(long seed) {
    random = new SplittableRandom(seed);
  }

  void addBatch(RowBatch batch) {
    unappliedBatches.add(batch);
    applyRandomPrefix();
  }

  void applyAllBatches() {
    while (!unappliedBatches.isEmpty()) {
      rows.apply(unappliedBatches.remove());
    }
  }

  private void applyRandomPrefix() {
    if (random.nextInt(4) == 0) {
      while (!unappliedBatches.isEmpty() && random.nextInt(8) != 0) {
        rows.apply(unappliedBatches.remove());
      }
    }
  }

  @Override
  public long getAppliedIndex() {
    applyRandomPrefix();
    return rows.getAppliedIndex();
  }

  @Override
  public @Nullable ByteString get(ByteString key) {
    applyRandomPrefix();
    return rows.get(key);
  }

  @Override
  public void scan(ByteString startKey, ByteString endKey, Predicate<Row> visitor) {
    rows.scan(startKey, endKey, visitor);
  }
}
