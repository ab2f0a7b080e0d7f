package io.listguard.cli;

import io.listguard.client.ListGuardClient;
import io.listguard.protocol.NamespacePath;
import io.listguard.protocol.wire.AdminRequest;
import java.io.IOException;
import java.security.SecureRandom;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
    name = "unprotect",
    description = "End the protection of a directory. Those of other paths remain.",
    footer = "%nExample:%n  listguard unprotect /warehouse/orders")
final class UnprotectCommand extends ClientCommand {
  @Parameters(paramLabel = "PATH", description = "A path that `protect --list` shows.")
  String path = "";

  @Override
  void run(ListGuardClient client, Output output) throws IOException {
    String normalized = NamespacePath.parse(path).toString();
    if (ProtectCommand.listPaths(client, normalized).getPathsList().stream()
        .noneMatch(entry -> entry.getPath().equals(normalized))) {
      throw new IOException(
          normalized + " is not protected itself; see `listguard protect --list`");
    }
    client.sendAdmin(
        AdminRequest.newBuilder()
            .setUnprotectPath(normalized)
            .setChangeToken(new SecureRandom().nextLong())
            .build(),
        ADMIN_TIMEOUT);
  }
}
