package io.listguard.cli;

import com.google.common.base.Joiner;
import com.google.common.base.Stopwatch;
import com.google.common.collect.Comparators;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.listguard.client.ListGuardClient;
import io.listguard.common.Units;
import io.listguard.protocol.wire.Backlog;
import io.listguard.protocol.wire.OverlayRequest;
import java.io.IOException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Predicate;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** A command that polls the reconciler's backlog, with progress on standard error. */
abstract class BacklogCommand extends ClientCommand {
  static final Duration REQUEST_TIMEOUT = Duration.ofMinutes(1);
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);

  /** A poll reads every task of an import, which takes seconds for a large one. */
  private static final int IDLE_TIME_FACTOR = 5;

  @Option(names = "--json", description = "Print the final backlog as JSON.")
  boolean json;

  @Parameters(paramLabel = "PATH", description = "The top of a subtree.")
  String path = "";

  /** Returns the options of the request that follows the reply {@code previous}. */
  abstract OverlayRequest.Builder createPollRequest(Backlog previous);

  /** Returns the backlog to report, given the last one and the rest of the timeout. */
  Backlog completeBacklog(ListGuardClient client, Backlog backlog, Duration remainingTime)
      throws IOException {
    return backlog;
  }

  /** Returns the first backlog that satisfies {@code isDone}, or throws after {@code timeout}. */
  @CanIgnoreReturnValue
  final Backlog awaitBacklog(
      ListGuardClient client, Output output, Duration timeout, Predicate<Backlog> isDone)
      throws IOException {
    Backlog backlog = Backlog.getDefaultInstance();
    var stopwatch = Stopwatch.createStarted();
    var importProgress = new ImportProgress();
    String reported = "";
    while (true) {
      OverlayRequest request = createPollRequest(backlog).setGetBacklog(path).build();
      var requestStopwatch = Stopwatch.createStarted();
      backlog = client.sendOverlay(request, REQUEST_TIMEOUT).getBacklog();
      Duration pollInterval =
          backlog.getRemainingImportShare() == 0
              ? POLL_INTERVAL
              : Comparators.max(
                  POLL_INTERVAL, requestStopwatch.elapsed().multipliedBy(IDLE_TIME_FACTOR));
      String progress =
          describeProgress(backlog)
              + importProgress.describeProgress(
                  backlog.getRemainingImportShare(), stopwatch.elapsed());
      boolean done = isDone.test(backlog);
      if (done) {
        backlog = completeBacklog(client, backlog, timeout.minus(stopwatch.elapsed()));
      }
      if (done || stopwatch.elapsed().compareTo(timeout) >= 0) {
        if (json) {
          output.printJson(backlog);
        }
        backlog.getProblemsList().forEach(System.err::println);
        if (!done) {
          throw new IOException(
              "Timed out after " + Units.formatDuration(timeout) + ". " + progress);
        }
        return backlog;
      }
      if (!progress.equals(reported)) {
        System.err.println(progress);
        reported = progress;
      }
      Uninterruptibles.sleepUninterruptibly(pollInterval);
    }
  }

  private static String describeProgress(Backlog backlog) {
    Map<String, Long> counts = new LinkedHashMap<>();
    counts.put("imports", backlog.getImportCount());
    counts.put("keys scanned by them", backlog.getScannedKeyCount());
    counts.put("directories", backlog.getDirectoryCount());
    counts.put("names", backlog.getNameCount());
    counts.put("claims", backlog.getClaimCount());
    counts.put("released objects", backlog.getReleasedObjectCount());
    counts.put("uploads", backlog.getUploadCount());
    counts.put("problems", backlog.getProblemCount());
    counts.values().removeIf(count -> count == 0);
    return (backlog.getTruncated() ? "Pending, at least: " : "Pending: ")
        + Joiner.on(", ").withKeyValueSeparator(' ').join(counts)
        + (backlog.getNextSearchKey().isEmpty()
            ? ""
            : " (at '" + backlog.getNextSearchKey() + "')");
  }
}
