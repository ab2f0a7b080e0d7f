package io.listguard.cli;

import io.listguard.client.ListGuardClient;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "mkdir",
    description = "Create a directory.",
    footer = "%nExample:%n  listguard mkdir -p /warehouse/events")
final class MakeDirectoryCommand extends ClientCommand {
  @Option(
      names = {"-p", "--parents"},
      description = "Create missing parents, and accept an existing directory.")
  boolean createParents;

  @Parameters(paramLabel = "PATH", description = "The new directory.")
  String path = "";

  @Override
  void run(ListGuardClient client, Output output) throws IOException {
    if (createParents) {
      client.createDirectories(path);
    } else {
      client.createDirectory(path);
    }
  }
}
