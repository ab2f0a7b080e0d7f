package io.listguard.cli;

import io.listguard.client.ListGuardClient;
import io.listguard.common.Units;
import java.io.IOException;
import java.time.Duration;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "wait",
    description = "Wait until PATH exists, such as a job's committed output.",
    footer = "%nExample:%n  listguard wait /events/day=1/_SUCCESS --timeout 2h && run-report")
final class WaitCommand extends ClientCommand {
  @Option(
      names = "--timeout",
      paramLabel = "DURATION",
      description = "Exit with status 1 after this long (default: 5m).")
  Duration timeout = Duration.ofMinutes(5);

  @Parameters(paramLabel = "PATH", description = "A file or a directory.")
  String path = "";

  @Override
  void run(ListGuardClient client, Output output) throws IOException {
    if (!client.waitForPath(path, timeout)) {
      throw new IOException(
          path + " does not exist after the timeout of " + Units.formatDuration(timeout));
    }
  }
}
