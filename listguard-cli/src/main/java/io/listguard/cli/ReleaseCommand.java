package io.listguard.cli;

import io.listguard.client.ListGuardClient;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
    name = "release",
    description = {
      "Let programs write directly under PATH again, after `adopt`.",
      "Directories that were used meanwhile stay authoritative, so direct writes there show only after `import`."
    },
    footer = "%nExample:%n  listguard release /warehouse/landing")
final class ReleaseCommand extends ClientCommand {
  @Parameters(
      paramLabel = "PATH",
      description = "A directory, or a path that `adopt --list` shows.")
  String path = "";

  @Override
  void run(ListGuardClient client, Output output) throws IOException {
    client.release(path);
  }
}
