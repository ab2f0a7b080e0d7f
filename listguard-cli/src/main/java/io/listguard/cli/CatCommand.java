package io.listguard.cli;

import io.listguard.client.ListGuardClient;
import java.io.IOException;
import java.io.InputStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
    name = "cat",
    description = "Write a file to standard output.",
    footer = "%nExample:%n  listguard cat /events/day=1/part-0.csv | head")
final class CatCommand extends ClientCommand {
  @Parameters(paramLabel = "PATH", description = "A file.")
  String path = "";

  @Override
  void run(ListGuardClient client, Output output) throws IOException {
    try (InputStream input = client.open(path)) {
      Transfers.copyBytes(input, output, byteCount -> {});
    }
  }
}
