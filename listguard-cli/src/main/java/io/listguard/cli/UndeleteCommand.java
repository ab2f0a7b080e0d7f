package io.listguard.cli;

import static com.google.common.base.Preconditions.checkArgument;

import io.listguard.client.HistoryClient;
import io.listguard.client.ListGuardClient;
import io.listguard.common.ValueType;
import io.listguard.protocol.wire.RemovedItem;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "undelete",
    description =
        "Atomically bring back what was last deleted or overwritten at PATH. It replaces nothing.",
    footer = {
      "%nExamples:",
      "  listguard undelete --list /warehouse",
      "  listguard undelete /warehouse/orders",
      "  listguard undelete /warehouse/orders --as-of 2h --to /warehouse/orders_old"
    })
final class UndeleteCommand extends ClientCommand {
  @Parameters(paramLabel = "PATH", description = "A removed file or directory, or a path in one.")
  String path = "";

  @Option(
      names = "--as-of",
      paramLabel = "TIME",
      description =
          "Bring back all that was at or under PATH at this time and has been removed since:"
              + " 2027-01-31T02:00:00Z, or an age such as 2h.")
  @Nullable String asOf;

  @Option(names = "--to", paramLabel = "PATH", description = "The destination (default: PATH).")
  @Nullable String destination;

  @Option(names = "--list", description = "Only list the retained removals at and under PATH.")
  boolean list;

  @Option(names = "--json", description = "With --list, print a JSON object for each removal.")
  boolean json;

  @Override
  void run(ListGuardClient client, Output output) throws IOException {
    if (list) {
      checkArgument(asOf == null && destination == null, "--list takes no --as-of and no --to");
      printRemovals(client.getHistoryClient(), output);
      return;
    }
    checkArgument(!json, "--json requires --list");
    HistoryClient.UndeleteResult result =
        client
            .getHistoryClient()
            .undelete(
                path,
                Objects.requireNonNullElse(destination, path),
                asOf == null ? null : parseTime(asOf));
    if (result.skippedCount() > 0) {
      System.err.printf(
          "%d earlier versions stay removed, because their directory returned with later ones. See `listguard undelete --list %s`%n",
          result.skippedCount(), path);
    }
    if (result.renamedCount() > 0) {
      System.err.printf(
          "%d entries stay removed, because they were renamed after that time. See `listguard undelete --list %s`, and undelete each by its path%n",
          result.renamedCount(), path);
    }
  }

  private static Instant parseTime(String text) {
    try {
      return text.contains(":")
          ? OffsetDateTime.parse(text).toInstant()
          : Instant.now().minus(ValueType.DURATION.parse(text));
    } catch (DateTimeParseException | IllegalArgumentException e) {
      throw new IllegalArgumentException(
          "--as-of must be a time with an offset, such as 2027-01-31T02:00:00Z, or an age such as 2h, not '"
              + text
              + "'",
          e);
    }
  }

  private void printRemovals(HistoryClient history, Output output) throws IOException {
    try {
      history.visitRemovals(
          path,
          item -> {
            try {
              printRemoval(item, output);
            } catch (IOException e) {
              throw new UncheckedIOException(e);
            }
          });
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }

  private void printRemoval(RemovedItem item, Output output) throws IOException {
    if (json) {
      output.printJson(item);
      return;
    }
    output.printLine(
        "%-24s %14s  %s%s"
            .formatted(
                Instant.ofEpochMilli(item.getRemovalTimeMillis()),
                item.hasByteCount() ? item.getByteCount() : "?",
                item.getPath(),
                item.getDirectory() ? "/" : ""));
  }
}
