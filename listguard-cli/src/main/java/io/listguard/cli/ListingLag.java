package io.listguard.cli;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Comparators;
import com.google.common.util.concurrent.Uninterruptibles;
import io.listguard.client.ListGuardClient;
import io.listguard.client.ListGuardException;
import io.listguard.common.Units;
import io.listguard.protocol.wire.ErrorCode;
import java.time.Duration;

/** Waits for a new directory, which the store may list only after a lag bound. */
final class ListingLag {
  private static final Duration RETRY_INTERVAL = Duration.ofSeconds(1);

  interface Call {
    void run() throws ListGuardException;
  }

  private ListingLag() {}

  /** Repeats {@code call} while it fails with NOT_FOUND, for a lag bound or {@code timeout}. */
  static void runOnceListed(ListGuardClient client, String path, Duration timeout, Call call)
      throws ListGuardException {
    var stopwatch = Stopwatch.createStarted();
    Duration maxWait = null;
    while (true) {
      Duration elapsed = stopwatch.elapsed();
      try {
        call.run();
        return;
      } catch (ListGuardException failure) {
        if (failure.getCode() != ErrorCode.NOT_FOUND
            || (maxWait != null && elapsed.compareTo(maxWait) >= 0)) {
          throw failure;
        }
        if (maxWait == null) {
          maxWait = Comparators.min(timeout, readLagBound(client, failure));
          System.err.println(
              "Waiting up to " + Units.formatDuration(maxWait) + " for the store to list " + path);
        }
      }
      Uninterruptibles.sleepUninterruptibly(RETRY_INTERVAL);
    }
  }

  /** Throws {@code absence} if the token may not read the cluster's status. */
  private static Duration readLagBound(ListGuardClient client, ListGuardException absence)
      throws ListGuardException {
    try {
      return Duration.ofMillis(
          client.readClusterStatus(BacklogCommand.REQUEST_TIMEOUT).getLagBoundMillis());
    } catch (ListGuardException failure) {
      throw failure.getCode() == ErrorCode.PERMISSION_DENIED ? absence : failure;
    }
  }
}
