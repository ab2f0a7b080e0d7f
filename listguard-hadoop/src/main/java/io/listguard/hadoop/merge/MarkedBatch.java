package io.listguard.hadoop.merge;

import io.listguard.client.Batch;
import io.listguard.client.DeleteMode;
import io.listguard.client.ListGuardClient;
import io.listguard.client.ListGuardException;
import io.listguard.client.OutcomeUnknownException;
import io.listguard.client.merge.Move;
import io.listguard.protocol.wire.ErrorCode;
import java.io.IOException;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Applies a batch at most once, and plans it again after a conflict or an unknown outcome.
 *
 * <p>Invariant: every planned batch also renames the marker, which replaces nothing. So at most one
 * batch is ever applied, the marker's destination shows whether one was, and deleting its source
 * cancels those that are still in flight.
 */
public final class MarkedBatch {
  private static final Logger LOG = LoggerFactory.getLogger(MarkedBatch.class);

  /** Each attempt lasts the client's timeout, so by default an outage may take nine minutes. */
  private static final int MAX_UNANSWERED_ATTEMPTS = 60;

  private static final Set<ErrorCode> UNANSWERED_CODES =
      Set.of(
          ErrorCode.OUTCOME_UNKNOWN,
          ErrorCode.UNAVAILABLE,
          ErrorCode.OVERLOADED,
          ErrorCode.STORE_UNAVAILABLE);
  private static final Set<ErrorCode> CONFLICT_CODES =
      Set.of(ErrorCode.ALREADY_EXISTS, ErrorCode.NOT_FOUND, ErrorCode.DIRECTORY_NOT_EMPTY);

  public interface Planner {
    Batch planBatch() throws IOException;
  }

  private final ListGuardClient client;
  private final Move marker;
  private boolean mayBeInFlight;

  public MarkedBatch(ListGuardClient client, Move marker) {
    this.client = client;
    this.marker = marker;
  }

  /**
   * Returns once a batch with the marker's destination has been applied, by any caller. Every
   * failure but an {@link OutcomeUnknownException} means that this instance applied none and never
   * will.
   */
  public void applyOnce(Planner planner) throws IOException {
    for (int attempt = 1; ; attempt++) {
      try {
        applyDespiteConflicts(planner);
        return;
      } catch (IOException | RuntimeException e) {
        mayBeInFlight |= e instanceof OutcomeUnknownException;
        if (attempt == MAX_UNANSWERED_ATTEMPTS
            || !hasCode(e, UNANSWERED_CODES)
            || Thread.currentThread().isInterrupted()) {
          if (!mayBeInFlight) {
            throw e;
          }
          throw new OutcomeUnknownException(
              "The commit may have been applied. It was if %s exists."
                  .formatted(marker.destination()),
              e);
        }
        LOG.warn("Retrying the commit with the marker {}: {}", marker.destination(), e.toString());
      }
    }
  }

  private void applyDespiteConflicts(Planner planner) throws IOException {
    Batch refusedBatch = null;
    while (true) {
      Batch batch = null;
      try {
        batch =
            planner
                .planBatch()
                .rename(marker.source(), marker.destination(), /* overwrite= */ false);
        client.apply(batch);
        return;
      } catch (IOException e) {
        if (hasCode(e, UNANSWERED_CODES)) {
          throw e;
        }
        if (client.exists(marker.destination())) {
          return;
        }
        if (!hasCode(e, CONFLICT_CODES) || batch == null || batch.equals(refusedBatch)) {
          if (mayBeInFlight && !tryCancel()) {
            return;
          }
          mayBeInFlight = false;
          throw e;
        }
        refusedBatch = batch;
      }
    }
  }

  /** Returns false if a batch was applied first. */
  private boolean tryCancel() throws IOException {
    try {
      client.delete(marker.source(), DeleteMode.RECURSIVE);
      return true;
    } catch (ListGuardException e) {
      if (e.getCode() == ErrorCode.NOT_FOUND && client.exists(marker.destination())) {
        return false;
      }
      throw e;
    }
  }

  private static boolean hasCode(Exception failure, Set<ErrorCode> codes) {
    return failure instanceof ListGuardException e && codes.contains(e.getCode());
  }
}
