package io.listguard.cli;

import io.listguard.client.ListGuardClient;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "mv",
    description = "Atomically rename a file or a directory of any size.",
    footer = "%nExample:%n  listguard mv /events/_temporary /events/day=1")
final class MoveCommand extends ClientCommand {
  @Parameters(index = "0", paramLabel = "SOURCE", description = "A file or a directory.")
  String source = "";

  @Parameters(
      index = "1",
      paramLabel = "DESTINATION",
      description = "The exact new path. Its parent must exist.")
  String destination = "";

  @Option(
      names = "--replace",
      description =
          "Delete an existing DESTINATION of the same type, with everything under it, in the same"
              + " atomic step. Without this option, DESTINATION must not exist.")
  boolean replace;

  @Override
  void run(ListGuardClient client, Output output) throws IOException {
    if (replace && destination.endsWith("/")) {
      throw new IllegalArgumentException(
          "--replace deletes DESTINATION itself, so it must end in the name to replace, not in '/'");
    }
    if (destination.endsWith("/") && !client.lookup(source).isDirectory()) {
      throw new IllegalArgumentException(
          "SOURCE is a file, so DESTINATION must end in its new name, not in '/'");
    }
    if (replace) {
      client.replace(source, destination);
    } else {
      client.rename(source, destination);
    }
  }
}
