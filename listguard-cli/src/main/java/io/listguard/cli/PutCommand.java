package io.listguard.cli;

import static com.google.common.base.Preconditions.checkArgument;

import io.listguard.client.CreateOptions;
import io.listguard.client.ListGuardClient;
import io.listguard.client.ListGuardOutputStream;
import io.listguard.protocol.NamespacePath;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.FileSystemException;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "put",
    description = "Upload a file or a directory tree. Each file appears whole or not at all.",
    footer =
        "%nExamples:%n  listguard put report.csv /reports/%n  date | listguard put -f - /state/last-run")
final class PutCommand extends ClientCommand {
  @Option(
      names = {"-f", "--force"},
      description = "Replace existing files.")
  boolean overwrite;

  @Mixin Transfers transfers = new Transfers();

  @Parameters(
      index = "0",
      paramLabel = "LOCAL",
      description = "A file, a directory, or - for standard input.")
  String source = "";

  @Parameters(
      index = "1",
      paramLabel = "PATH",
      description =
          "The destination. A file keeps its name if this ends in '/'. Missing parents are created.")
  String destination = "";

  @Override
  void run(ListGuardClient client, Output output) throws IOException {
    checkArgument(!source.isEmpty(), "LOCAL must not be empty");
    NamespacePath target = NamespacePath.parse(destination);
    Path local = Path.of(source);
    if (source.equals("-")) {
      checkArgument(!destination.endsWith("/"), "PATH must end in a file name when LOCAL is -");
      uploadStream(client, System.in, target, byteCount -> {});
    } else if (Files.isDirectory(local)) {
      addTree(client, local, target);
    } else {
      addFile(
          client,
          local,
          destination.endsWith("/") ? target.resolve(String.valueOf(local.getFileName())) : target);
    }
    transfers.runAll();
  }

  private void addTree(ListGuardClient client, Path root, NamespacePath target) throws IOException {
    try (Stream<Path> tree = Files.walk(root, FileVisitOption.FOLLOW_LINKS)) {
      for (Path local : tree.toList()) {
        // Decoding replaces invalid bytes, which can give two files the same path.
        if (!Path.of(local.toString()).equals(local)) {
          throw new FileSystemException(local.toString(), null, "The name is not valid UTF-8");
        }
        NamespacePath path = NamespacePath.parse(target + "/" + root.relativize(local));
        path.checkCreatable();
        if (Files.isDirectory(local)) {
          transfers.add(0, progress -> client.createDirectories(path.toString()));
        } else {
          addFile(client, local, path);
        }
      }
    }
  }

  private void addFile(ListGuardClient client, Path local, NamespacePath path) throws IOException {
    long byteCount = Files.size(local);
    var unused = FileDescriptors.findDescriptor(local);
    transfers.add(
        byteCount,
        progress -> {
          try (InputStream input = Files.newInputStream(local)) {
            uploadStream(client, input, path, progress);
          }
        });
  }

  private void uploadStream(
      ListGuardClient client, InputStream input, NamespacePath path, Transfers.Progress progress)
      throws IOException {
    CreateOptions options = overwrite ? CreateOptions.OVERWRITE : CreateOptions.EXCLUSIVE;
    ListGuardOutputStream file = client.create(path.toString(), options.withParents());
    // Closing commits the file, so a failed copy must not reach close().
    try {
      Transfers.copyBytes(input, file, progress);
    } catch (IOException | RuntimeException e) {
      file.abort();
      throw e;
    }
    file.close();
  }
}
