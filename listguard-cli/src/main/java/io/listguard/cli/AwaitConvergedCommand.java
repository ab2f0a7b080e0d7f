package io.listguard.cli;

import io.listguard.client.ListGuardClient;
import io.listguard.protocol.wire.Backlog;
import io.listguard.protocol.wire.OverlayRequest;
import java.io.IOException;
import java.time.Duration;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "await-converged",
    description = "Wait until the bucket equals the namespace under PATH.")
final class AwaitConvergedCommand extends BacklogCommand {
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

  @Override
  OverlayRequest.Builder createPollRequest(Backlog previous) {
    return OverlayRequest.newBuilder().setSearchKey(previous.getNextSearchKey());
  }
}
