package io.listguard.server.transaction;

import io.listguard.server.transaction.proto.PeerResponse;
import io.listguard.server.transaction.proto.ShardUpdate;
import io.listguard.server.transaction.proto.Update;
import java.util.function.Consumer;

/**
 * One queued change of a partition.
 *
 * @param update what the command touches, which gives its weight and its admission key
 * @param action evaluates the command. It throws only before it has changed anything.
 */
record PartitionCommand(
    Kind kind, Update update, Consumer<PartitionBatch> action, Waiter<PeerResponse> waiter) {
  enum Kind {
    /** Takes effect at the batch's timestamp. */
    WRITE,
    /** Changes nothing that a reader sees. */
    PREPARE,
    /** A prepare that needs no append if its batch has no other kind of command. */
    DEFERRABLE_PREPARE,
    /** Releases locks or space, so it is never refused and runs first. */
    RELEASE
  }

  /** Returns the number of rows and slots in {@code update}, plus one. */
  static int getWeight(Update update) {
    int weight = 1 + update.getRowsCount();
    for (ShardUpdate shard : update.getShardsList()) {
      weight += shard.getSlotsCount();
    }
    return weight;
  }
}
