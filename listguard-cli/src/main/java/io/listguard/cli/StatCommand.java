package io.listguard.cli;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.listguard.client.DirectoryTimes;
import io.listguard.client.FileInfo;
import io.listguard.client.ListGuardClient;
import java.io.IOException;
import java.time.Instant;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "stat",
    description = "Show the attributes of a file or directory.",
    footer = "%nExample:%n  listguard stat --json /events/day=1/part-0.csv")
final class StatCommand extends ClientCommand {
  @Option(names = "--json", description = "Print JSON.")
  boolean json;

  @Parameters(paramLabel = "PATH", description = "A file or a directory.")
  String path = "";

  @Override
  void run(ListGuardClient client, Output output) throws IOException {
    FileInfo info = client.lookup(path);
    ObjectNode attributes =
        describeEntry(
            info.path(), info.isDirectory(), info.length(), info.modificationTimeMillis());
    if (!info.isDirectory()) {
      attributes.put("etag", info.etag()).put("content_type", info.contentType());
      info.userMetadata().forEach(attributes.putObject("user_metadata")::put);
    }
    if (json) {
      output.printLine(attributes.toString());
      return;
    }
    for (var attribute : attributes.properties()) {
      JsonNode value = attribute.getValue();
      output.printLine(
          "%-18s %s".formatted(attribute.getKey(), value.isValueNode() ? value.asText() : value));
    }
  }

  static ObjectNode describeEntry(
      String path, boolean isDirectory, long length, long modificationTimeMillis) {
    return JsonNodeFactory.instance
        .objectNode()
        .put("path", path)
        .put("type", isDirectory ? "directory" : "file")
        .put("length", length)
        .put(
            "modification_time",
            Instant.ofEpochMilli(
                    DirectoryTimes.getShownTimeMillis(isDirectory, modificationTimeMillis))
                .toString());
  }
}
