package io.listguard.server.index.common;

import io.listguard.common.Futures;
import io.listguard.protocol.RequestException;
import io.listguard.protocol.wire.ErrorCode;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Whoever waits for a scan. A scan calls {@link #checkActive} before each batch or store request,
 * and charges it afterwards. Implementations are thread-safe.
 */
public interface Caller {
  /** For work that has no deadline and is charged to no job. */
  Caller NONE =
      new Caller() {
        @Override
        public boolean isActive() {
          return true;
        }

        @Override
        public void chargeCost(long costNanos) {}

        @Override
        public long getRank() {
          return Long.MIN_VALUE;
        }
      };

  /** Returns false once the request has timed out or was cancelled, or its connection closed. */
  boolean isActive();

  /** Adds {@code costNanos} of estimated CPU time to the usage of the caller's job. */
  void chargeCost(long costNanos);

  /** Returns the position in a {@link ScanLimiter}'s queue, where lower values start first. */
  long getRank();

  /** Throws {@code OVERLOADED}, which a caller that joined too late retries, unless active. */
  default void checkActive() {
    if (!isActive()) {
      throw new RequestException(
          ErrorCode.OVERLOADED, "The read did not end before its timeout; retry later");
    }
  }

  /** Sends a LIST once the store has capacity for it, or fails with {@code OVERLOADED}. */
  default <T> CompletableFuture<T> runStoreRequest(Supplier<CompletableFuture<T>> request) {
    return Futures.call(request);
  }

  /** Charges one read of {@code rowCount} rows of the index. */
  default void chargeRows(long rowCount) {
    chargeCost(50_000 + 500 * rowCount);
  }

  /** Charges one store request that returned {@code keyCount} keys. */
  default void chargeStoreRequest(int keyCount) {
    chargeCost(300_000 + 5_000L * keyCount);
  }
}
