package io.listguard.cli;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Comparators;
import com.google.common.util.concurrent.Uninterruptibles;
import io.listguard.client.ListGuardClient;
import io.listguard.protocol.wire.Backlog;
import io.listguard.protocol.wire.Finding;
import io.listguard.protocol.wire.OverlayRequest;
import io.listguard.server.inspection.Fsck;
import java.io.IOException;
import java.time.Duration;
import java.util.Set;
import java.util.function.Consumer;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "await-converged",
    description = "Wait until the bucket equals the namespace under PATH.")
final class AwaitConvergedCommand extends BacklogCommand {
  private static final int MAX_PROBLEM_SAMPLES = 20;

  @Option(
      names = "--timeout",
      paramLabel = "DURATION",
      description = "Fail after this long (default: 5m).")
  Duration timeout = Duration.ofMinutes(5);

  @Override
  void run(ListGuardClient client, Output output) throws IOException {
    Backlog backlog =
        awaitBacklog(
            client,
            output,
            timeout,
            polled -> polled.getPendingCount() == 0 && polled.getNextSearchKey().isEmpty());
    if (!backlog.getConverged()) {
      throw new IOException(path + " cannot converge; problem count: " + backlog.getProblemCount());
    }
  }

  /** No work is queued for an object that a direct writer wrote where no listing shows it. */
  @Override
  Backlog completeBacklog(ListGuardClient client, Backlog backlog, Duration remainingTime)
      throws IOException {
    if (!backlog.getConverged()) {
      return backlog;
    }
    var stopwatch = Stopwatch.createStarted();
    Duration searchTimeout = Comparators.max(remainingTime, REQUEST_TIMEOUT);
    Fsck.Connection connection =
        request -> {
          if (stopwatch.elapsed().compareTo(searchTimeout) > 0) {
            throw new IOException(
                "Timed out in the search for hidden objects. No work is pending under " + path);
          }
          return client.sendOverlay(request, REQUEST_TIMEOUT);
        };
    // A quarter of the remaining time is left for the second check.
    Consumer<Duration> sleeper =
        delay ->
            Uninterruptibles.sleepUninterruptibly(
                Comparators.min(
                    delay, remainingTime.minus(stopwatch.elapsed()).multipliedBy(3).dividedBy(4)));
    Set<Finding> hidden = new Fsck(connection, sleeper, System.err::println).findHiddenKeys(path);
    return backlog.toBuilder()
        .setConverged(hidden.isEmpty())
        .setProblemCount(hidden.size())
        .addAllProblems(
            hidden.stream()
                .limit(MAX_PROBLEM_SAMPLES)
                .map(finding -> ImportCommand.describeHidden(finding.getKind(), finding.getPath()))
                .toList())
        .build();
  }

  @Override
  OverlayRequest.Builder createPollRequest(Backlog previous) {
    return OverlayRequest.newBuilder().setSearchKey(previous.getNextSearchKey());
  }
}
