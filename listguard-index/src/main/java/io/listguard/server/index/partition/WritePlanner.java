package io.listguard.server.index.partition;

import io.listguard.server.index.proto.DirectWrite;

/** Gives a queued command its write when its batch is evaluated. */
interface WritePlanner {
  /** Changes nothing in {@code batch}. */
  DirectWrite planWrite(PartitionBatch batch);

  /** Returns whether this is the create or delete of one file, of which a job sends thousands. */
  default boolean isFileOperation() {
    return false;
  }

  /** Is called once {@code batch} has accepted the planned write. */
  default void finishWrite(PartitionBatch batch) {}
}
