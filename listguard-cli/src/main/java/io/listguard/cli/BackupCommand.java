package io.listguard.cli;

import io.listguard.client.ListGuardClient;
import io.listguard.server.backup.BackupWriter;
import io.listguard.server.backup.BucketBackups;
import io.listguard.server.storage.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
    name = "backup",
    description =
        "Save the index as of one instant while it serves, and print the backup's location.",
    footer = "%nExamples:%n  listguard backup /var/backups/listguard%n  listguard backup bucket:")
final class BackupCommand extends ClientCommand {
  @Parameters(
      paramLabel = "DESTINATION",
      description =
          "A local directory, or `bucket:` for .listguard/backups/ in the guarded bucket.")
  String destination = "";

  @Override
  void run(ListGuardClient client, Output output) throws IOException {
    boolean toBucket = destination.equals(BucketBackups.SCHEME);
    if (!toBucket && destination.matches("\\w+:.*")) {
      throw new IllegalArgumentException(
          "DESTINATION must be a local directory or `bucket:`, got " + destination);
    }
    String name = BucketBackups.formatName(Instant.now());
    try (var connection = new ClientBackupConnection(client)) {
      if (toBucket) {
        long entryCount = new BucketBackups(connection).writeBackup(name);
        connection.reportProgress("Saved " + entryCount + " entries");
        output.printLine(BucketBackups.SCHEME + name);
      } else {
        output.printLine(writeFile(connection, name).toString());
      }
    }
  }

  private Path writeFile(ClientBackupConnection connection, String name) throws IOException {
    Path directory = Path.of(destination);
    DurableFiles.createDirectories(directory);
    Path partial = Files.createTempFile(directory, ".listguard-", ".partial");
    partial.toFile().deleteOnExit();
    long entryCount = BackupWriter.writeBackup(connection, partial);
    long byteCount = Files.size(partial);
    DurableFiles.rename(partial, directory.resolve(name));
    connection.reportProgress("Saved " + entryCount + " entries in " + byteCount + " bytes");
    return directory.resolve(name);
  }
}
