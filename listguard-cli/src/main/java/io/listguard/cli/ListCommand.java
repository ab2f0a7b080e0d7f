package io.listguard.cli;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.listguard.client.DirectoryTimes;
import io.listguard.client.ListGuardClient;
import io.listguard.client.listing.ListOptions;
import io.listguard.client.listing.Listing;
import io.listguard.protocol.NamespacePath;
import io.listguard.protocol.listing.ListingEntry;
import java.io.IOException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "ls",
    description = "List a directory as of one instant, sorted. Directories end in '/'.",
    footer = "%nExample:%n  listguard ls -lR /warehouse/events")
final class ListCommand extends ClientCommand {
  @Option(names = "-l", description = "Show the modification time (UTC) and length.")
  boolean longFormat;

  @Option(
      names = {"-R", "--recursive"},
      description = "List the whole subtree.")
  boolean recursive;

  @Option(names = "--json", description = "Print a JSON array.")
  boolean json;

  @Parameters(paramLabel = "PATH", description = "A directory or a file.")
  String path = "";

  @Override
  void run(ListGuardClient client, Output output) throws IOException {
    NamespacePath root = NamespacePath.parse(path);
    Listing listing = client.list(path, recursive ? ListOptions.RECURSIVE : ListOptions.CHILDREN);
    String prefix = "/" + (listing.isFile() ? root.getParent() : root).toPrefix();
    if (json) {
      printJson(listing, prefix, output);
      return;
    }
    for (ListingEntry entry : listing) {
      output.printLine((longFormat ? formatAttributes(entry) : "") + prefix + entry.toKey());
    }
  }

  private static String formatAttributes(ListingEntry entry) {
    return "%s %13s "
        .formatted(
            Instant.ofEpochMilli(
                    DirectoryTimes.getShownTimeMillis(
                        entry.isDirectory(), entry.modificationTimeMillis()))
                .truncatedTo(ChronoUnit.SECONDS),
            entry.isDirectory() ? "-" : entry.length());
  }

  private static void printJson(Listing listing, String prefix, Output output) throws IOException {
    output.printLine("[");
    for (var entries = listing.iterator(); entries.hasNext(); ) {
      ListingEntry entry = entries.next();
      ObjectNode attributes =
          StatCommand.describeEntry(
              prefix + entry.name(),
              entry.isDirectory(),
              entry.length(),
              entry.modificationTimeMillis());
      output.printLine("  " + attributes + (entries.hasNext() ? "," : ""));
    }
    output.printLine("]");
  }
}
