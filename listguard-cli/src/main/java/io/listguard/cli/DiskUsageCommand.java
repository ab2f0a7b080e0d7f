package io.listguard.cli;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import io.listguard.client.ListGuardClient;
import io.listguard.client.listing.ListOptions;
import io.listguard.protocol.listing.ListingCursor;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "du",
    description = "Count the bytes, files and directories under a path.",
    footer = "%nExample:%n  listguard du /events")
final class DiskUsageCommand extends ClientCommand {
  @Option(names = "--json", description = "Print JSON.")
  boolean json;

  @Parameters(paramLabel = "PATH", description = "A directory or a file.")
  String path = "";

  @Override
  void run(ListGuardClient client, Output output) throws IOException {
    long byteCount = 0;
    long fileCount = 0;
    long directoryCount = 0;
    ListingCursor cursor = client.list(path, ListOptions.RECURSIVE).openCursor();
    while (cursor.advance()) {
      if (cursor.isDirectory()) {
        directoryCount++;
      } else {
        fileCount++;
        byteCount += cursor.getLength();
      }
    }
    output.printLine(
        json
            ? JsonNodeFactory.instance
                .objectNode()
                .put("path", path)
                .put("byte_count", byteCount)
                .put("file_count", fileCount)
                .put("directory_count", directoryCount)
                .toString()
            : "%d bytes  %d files  %d directories  %s"
                .formatted(byteCount, fileCount, directoryCount, path));
  }
}
