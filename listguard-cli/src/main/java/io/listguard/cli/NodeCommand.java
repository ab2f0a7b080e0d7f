package io.listguard.cli;

import io.listguard.client.ListGuardClient;
import io.listguard.protocol.wire.AdminRequest;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
    name = "node",
    description = "Manage index nodes.",
    subcommands = {NodeCommand.ConfirmDisk.class})
final class NodeCommand {
  private NodeCommand() {}

  @Command(
      name = "confirm-disk",
      description = {
        "State that a restarted node's disk was not emptied or restored.",
        "The node then votes without waiting for the nodes that are down. A false statement can lose acknowledged writes."
      })
  static final class ConfirmDisk extends ClientCommand {
    @Parameters(paramLabel = "NODE_ID", description = "The id that `status` shows.")
    int nodeId;

    @Override
    void run(ListGuardClient client, Output output) throws IOException {
      var request = AdminRequest.newBuilder().setConfirmDiskNodeId(nodeId).build();
      int count = client.sendAdmin(request, ADMIN_TIMEOUT).getConfirmedReplicaCount();
      output.printLine("Confirmed " + count + " waiting replicas of node " + nodeId + ".");
    }
  }
}
