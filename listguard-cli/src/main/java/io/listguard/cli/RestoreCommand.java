package io.listguard.cli;

import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.google.common.collect.EnumMultiset;
import com.google.common.collect.Multiset;
import io.listguard.client.ListGuardClient;
import io.listguard.common.ValueType;
import io.listguard.objectstore.ObjectStore;
import io.listguard.server.backup.BackupConnection;
import io.listguard.server.backup.BucketBackups;
import io.listguard.server.backup.Difference;
import io.listguard.server.backup.Restore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Fills the index of a new cluster, and prints each difference from the backup as it is found. */
abstract class RestoreCommand extends ClientCommand {
  @Option(
      names = "--take-over",
      description = "Confirm that the cluster that guards the bucket now must stop for good.")
  boolean takeOver;

  @Option(
      names = "--dry-run",
      description =
          "Print the differences, and change neither a cluster nor the bucket. Needs no new cluster.")
  boolean dryRun;

  @Option(names = "--json", description = "Print a JSON object on each line.")
  boolean json;

  @Option(
      names = "--config",
      paramLabel = "FILE",
      description =
          "Authenticate with a node's settings file. Needed if the old cluster revoked initial-admin.")
  @Nullable Path settingsFile;

  private final Multiset<Difference.Kind> counts = EnumMultiset.create(Difference.Kind.class);

  abstract void fillIndex(BackupConnection connection, Consumer<Difference> report)
      throws IOException;

  @Override
  final ListGuardClient createClient() throws IOException {
    return settingsFile == null
        ? super.createClient()
        : TokenCommand.createNodeClient(settingsFile);
  }

  @Override
  final void run(ListGuardClient client, Output output) throws IOException {
    if (takeOver == dryRun) {
      throw new IllegalArgumentException("Expected either --take-over or --dry-run");
    }
    try (var connection = new ClientBackupConnection(client)) {
      // A caller that cannot reach the store must fail before the takeover.
      connection.callStore(ObjectStore::readClock);
      fillIndex(connection, difference -> printDifference(difference, output));
      output.flush();
      connection.reportProgress(
          Stream.of(Difference.Kind.values())
              .map(kind -> counts.count(kind) + " " + ValueType.formatConstant(kind))
              .collect(joining(", ", dryRun ? "Finished the dry run: " : "Finished: ", "")));
    }
  }

  private synchronized void printDifference(Difference difference, Output output) {
    counts.add(difference.kind());
    String kind = ValueType.formatConstant(difference.kind());
    try {
      output.printLine(
          json
              ? JsonNodeFactory.instance
                  .objectNode()
                  .put("kind", kind)
                  .put("path", difference.path())
                  .put("object_key", difference.objectKey())
                  .toString()
              : kind + " " + difference.path());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Command(
      name = "restore",
      description =
          "Fill a new cluster from a backup, and list what has changed in the bucket since.")
  static final class FromBackup extends RestoreCommand {
    @Parameters(
        paramLabel = "BACKUP",
        description = "The location that `backup` printed, or `bucket:latest`.")
    String location = "";

    @Override
    void fillIndex(BackupConnection connection, Consumer<Difference> report) throws IOException {
      if (location.equals(BucketBackups.SCHEME + "latest") && !dryRun) {
        Restore.restoreLatest(connection, report);
        return;
      }
      Path file = Path.of(location);
      if (location.startsWith(BucketBackups.SCHEME)) {
        file = Files.createTempFile("listguard-", ".backup");
        file.toFile().deleteOnExit();
        var backups = new BucketBackups(connection);
        String name = location.substring(BucketBackups.SCHEME.length());
        backups.downloadFile(name.equals("latest") ? backups.findLatestName() : name, file);
      }
      if (Files.isDirectory(file)) {
        throw new IllegalArgumentException(
            "BACKUP must be one file, but " + file + " is a directory");
      }
      Restore.restoreBackup(connection, file, dryRun, report);
    }
  }

  @Command(
      name = "recover",
      description = "Make a new cluster serve a bucket whose index and backups are lost.")
  static final class FromBucket extends RestoreCommand {
    @Override
    void fillIndex(BackupConnection connection, Consumer<Difference> report) throws IOException {
      Restore.recoverFromBucket(connection, dryRun, report);
    }
  }
}
