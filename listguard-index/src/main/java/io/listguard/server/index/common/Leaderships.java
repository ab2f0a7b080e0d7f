package io.listguard.server.index.common;

import io.listguard.protocol.RequestException;
import io.listguard.protocol.wire.ErrorCode;
import io.listguard.server.replication.Leadership;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Failure handling that the sequencer and the partitions share. */
public final class Leaderships {
  private static final Logger LOG = LoggerFactory.getLogger(Leaderships.class);

  private Leaderships() {}

  /**
   * Ends a leadership whose memory may no longer match its log, and returns the error for the
   * requests of the failed batch.
   */
  public static RequestException stepDownAfter(Leadership leadership, Throwable failure) {
    if (!leadership.getEnd().isDone()) {
      LOG.error("Group {} steps down after a failed batch", leadership.getGroupId(), failure);
      leadership.stepDown();
    }
    return new RequestException(
        ErrorCode.OUTCOME_UNKNOWN,
        "Group " + leadership.getGroupId() + " lost its leader during a write");
  }

  /** Returns the result of {@code read}, unless {@code leadership} ends before or during it. */
  public static <T> T readWhileLeader(Leadership leadership, Supplier<T> read) {
    checkLeadership(leadership);
    T result;
    try {
      result = read.get();
    } catch (RuntimeException e) {
      checkLeadership(leadership);
      throw e;
    }
    checkLeadership(leadership);
    return result;
  }

  private static void checkLeadership(Leadership leadership) {
    if (leadership.getEnd().isDone()) {
      throw new NotLeaderException();
    }
  }
}
