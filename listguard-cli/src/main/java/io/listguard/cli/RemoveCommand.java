package io.listguard.cli;

import io.listguard.client.DeleteMode;
import io.listguard.client.ListGuardClient;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "rm",
    description = "Atomically delete a file or a directory.",
    footer = "%nExample:%n  listguard rm -r /events/day=1")
final class RemoveCommand extends ClientCommand {
  @Option(
      names = {"-r", "-R", "--recursive"},
      description = "Also delete a directory that is not empty.")
  boolean recursive;

  @Parameters(paramLabel = "PATH", description = "A file or a directory.")
  String path = "";

  @Override
  void run(ListGuardClient client, Output output) throws IOException {
    if (path.endsWith("/") && !client.lookup(path).isDirectory()) {
      throw new IllegalArgumentException("PATH is a file, so it must not end in '/'");
    }
    client.delete(path, recursive ? DeleteMode.RECURSIVE : DeleteMode.FILE_OR_EMPTY_DIRECTORY);
  }
}
