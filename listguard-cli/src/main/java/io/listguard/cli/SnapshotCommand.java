package io.listguard.cli;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Lists;
import io.listguard.client.ListGuardClient;
import io.listguard.protocol.NamespacePath;
import io.listguard.protocol.wire.HistoryResponse;
import io.listguard.protocol.wire.TreeSnapshot;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "snapshot",
    description = "Create, list and delete read-only snapshots, at PATH/.snapshot/NAME.",
    subcommands = {
      SnapshotCommand.Create.class,
      SnapshotCommand.ListSnapshots.class,
      SnapshotCommand.Delete.class
    })
final class SnapshotCommand {
  private SnapshotCommand() {}

  @Command(
      name = "create",
      description = "Freeze the tree at PATH without copying it, and print where it is read.",
      footer = "%nExample:%n  listguard snapshot create /warehouse/orders monday --expires-in 7d")
  static final class Create extends ClientCommand {
    @Parameters(index = "0", paramLabel = "PATH", description = "An indexed directory.")
    String path = "";

    @Parameters(index = "1", paramLabel = "NAME", description = "Unique for PATH.")
    String name = "";

    @Option(
        names = "--expires-in",
        paramLabel = "DURATION",
        description = "The snapshot's lifetime, such as 12h (default: unlimited).")
    @Nullable Duration lifetime;

    @Override
    void run(ListGuardClient client, Output output) throws IOException {
      checkArgument(
          lifetime == null || lifetime.toSeconds() > 0, "--expires-in must be at least 1s");
      client
          .getHistoryClient()
          .createSnapshot(path, name, Objects.requireNonNullElse(lifetime, Duration.ZERO));
      output.printLine(NamespacePath.parse(path).resolveSnapshot(name).toString());
    }
  }

  @Command(name = "list", description = "List the snapshots of PATH and of the paths under it.")
  static final class ListSnapshots extends ClientCommand {
    @Parameters(paramLabel = "PATH", arity = "0..1", description = "Default: /.")
    String path = "/";

    @Option(names = "--json", description = "Print JSON.")
    boolean json;

    @Override
    void run(ListGuardClient client, Output output) throws IOException {
      List<TreeSnapshot> snapshots = client.getHistoryClient().listSnapshots(path);
      if (json) {
        output.printJson(HistoryResponse.newBuilder().addAllSnapshots(snapshots));
      } else {
        output.printTable(
            List.of("Path", "Name", "Created", "Expiry"),
            Lists.transform(snapshots, ListSnapshots::describeSnapshot));
      }
    }

    private static List<String> describeSnapshot(TreeSnapshot snapshot) {
      return List.of(
          snapshot.getPath(),
          snapshot.getName(),
          Instant.ofEpochMilli(snapshot.getCreationTimeMillis()).toString(),
          snapshot.getExpiryEpochSecond() == 0
              ? "never"
              : Instant.ofEpochSecond(snapshot.getExpiryEpochSecond()).toString());
    }
  }

  @Command(name = "delete", description = "Delete a snapshot, and the bytes that only it keeps.")
  static final class Delete extends ClientCommand {
    @Parameters(index = "0", paramLabel = "PATH", description = "It need not exist any more.")
    String path = "";

    @Parameters(index = "1", paramLabel = "NAME", description = "As `snapshot list` shows it.")
    String name = "";

    @Override
    void run(ListGuardClient client, Output output) throws IOException {
      client.getHistoryClient().deleteSnapshot(path, name);
    }
  }
}
