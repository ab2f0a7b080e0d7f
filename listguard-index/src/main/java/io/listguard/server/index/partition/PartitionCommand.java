package io.listguard.server.index.partition;

import io.listguard.server.index.common.Waiter;
import io.listguard.server.index.proto.PeerResponse;
import io.listguard.server.index.proto.Update;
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

    /** Releases locks or space, so it is never refused and runs first. */
    RELEASE
  }
}
