package io.listguard.cli;

import static com.google.common.base.Preconditions.checkArgument;

import io.listguard.client.ListGuardClient;
import io.listguard.protocol.wire.AdminRequest;
import io.listguard.protocol.wire.ProtectedPath;
import io.listguard.protocol.wire.ProtectedPathList;
import java.io.IOException;
import java.security.SecureRandom;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "protect",
    description = {
      "Refuse every delete and rename of a directory and of its ancestors.",
      "Gateways also refuse to delete any key in it, because that is how S3 clients delete a directory."
    },
    footer = "%nExample:%n  listguard protect /warehouse/orders%n  listguard protect --list")
final class ProtectCommand extends ClientCommand {
  @Option(
      names = "--allow-s3-deletes",
      description = "Let S3 clients delete keys in it. `aws s3 rm --recursive` can then empty it.")
  boolean allowS3Deletes;

  @Option(
      names = "--list",
      description = "Only list the protected paths at and under PATH (default: /).")
  boolean list;

  @Option(names = "--json", description = "With --list, print JSON.")
  boolean json;

  @Parameters(paramLabel = "PATH", arity = "0..1", description = "An existing directory.")
  String path = "";

  @Override
  void run(ListGuardClient client, Output output) throws IOException {
    if (list) {
      checkArgument(!allowS3Deletes, "--list cannot be combined with --allow-s3-deletes");
      printPaths(listPaths(client, path.isEmpty() ? "/" : path), output);
      return;
    }
    checkArgument(!path.isEmpty(), "PATH is required without --list");
    checkArgument(!json, "--json requires --list");
    var protection = ProtectedPath.newBuilder().setPath(path).setAllowS3Deletes(allowS3Deletes);
    client.sendAdmin(
        AdminRequest.newBuilder()
            .setProtect(protection)
            .setChangeToken(new SecureRandom().nextLong())
            .build(),
        ADMIN_TIMEOUT);
  }

  static ProtectedPathList listPaths(ListGuardClient client, String root) throws IOException {
    var request = AdminRequest.newBuilder().setListProtectedPath(root).build();
    return client.sendAdmin(request, ADMIN_TIMEOUT).getProtectedPaths();
  }

  private void printPaths(ProtectedPathList paths, Output output) throws IOException {
    if (json) {
      output.printJson(paths);
    } else {
      output.printTable(
          List.of("Path", "S3 deletes"),
          paths.getPathsList().stream()
              .map(
                  entry ->
                      List.of(entry.getPath(), entry.getAllowS3Deletes() ? "allowed" : "refused"))
              .toList());
    }
  }
}
