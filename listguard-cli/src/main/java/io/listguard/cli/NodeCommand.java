package io.listguard.cli;

import com.google.common.util.concurrent.Uninterruptibles;
import io.listguard.client.ListGuardClient;
import io.listguard.protocol.wire.AdminRequest;
import io.listguard.protocol.wire.AdminResponse;
import io.listguard.protocol.wire.MembershipChange;
import io.listguard.protocol.wire.MembershipProgress;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "node",
    description = "Manage index nodes.",
    subcommands = {
      NodeCommand.Add.class,
      NodeCommand.Remove.class,
      NodeCommand.Replace.class,
      NodeCommand.PrepareReboot.class,
      NodeCommand.ConfirmDisk.class
    })
final class NodeCommand {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(500);
  private static final String NEW_ID_DESCRIPTION = "An id that the cluster has never used.";
  private static final String ADDRESS_DESCRIPTION = "The new node's peer port, as HOST:PORT.";
  private static final String ID_DESCRIPTION = "The id that `status` shows.";

  private NodeCommand() {}

  /** The change is idempotent, and continues if the command is interrupted. */
  private static void changeMembers(ListGuardClient client, MembershipChange.Builder change)
      throws IOException {
    var request = AdminRequest.newBuilder().setChangeMembers(change).build();
    MembershipProgress reported = MembershipProgress.getDefaultInstance();
    while (true) {
      MembershipProgress progress =
          client.sendAdmin(request, ClientCommand.ADMIN_TIMEOUT).getMembershipProgress();
      if (progress.getComplete()) {
        return;
      }
      if (!progress.equals(reported)) {
        reported = progress;
        System.err.printf(
            "Moving groups: %s. Unreachable nodes: %s.%n",
            progress.getMovingGroupIdsList(), progress.getUnreachableNodeIdsList());
      }
      Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
    }
  }

  private static MembershipChange.Builder createAddition(int nodeId, String peerAddress) {
    return MembershipChange.newBuilder().setAddedNodeId(nodeId).setAddedPeerAddress(peerAddress);
  }

  @Command(name = "add", description = "Add a node, and wait until it has its share of replicas.")
  static final class Add extends ClientCommand {
    @Parameters(index = "0", paramLabel = "NODE_ID", description = NEW_ID_DESCRIPTION)
    int nodeId;

    @Parameters(index = "1", paramLabel = "PEER_ADDRESS", description = ADDRESS_DESCRIPTION)
    String peerAddress = "";

    @Override
    void run(ListGuardClient client, Output output) throws IOException {
      changeMembers(client, createAddition(nodeId, peerAddress));
      output.printLine("Added node " + nodeId + ".");
    }
  }

  @Command(name = "remove", description = "Move a node's replicas to the others, and remove it.")
  static final class Remove extends ClientCommand {
    @Parameters(paramLabel = "NODE_ID", description = ID_DESCRIPTION)
    int nodeId;

    @Override
    void run(ListGuardClient client, Output output) throws IOException {
      changeMembers(client, MembershipChange.newBuilder().setRemovedNodeId(nodeId));
      output.printLine("Removed node " + nodeId + ". Its process can be stopped.");
    }
  }

  @Command(name = "replace", description = "Add a node and remove another, which may be down.")
  static final class Replace extends ClientCommand {
    @Parameters(index = "0", paramLabel = "OLD_NODE_ID", description = ID_DESCRIPTION)
    int oldNodeId;

    @Parameters(index = "1", paramLabel = "NEW_NODE_ID", description = NEW_ID_DESCRIPTION)
    int newNodeId;

    @Parameters(index = "2", paramLabel = "PEER_ADDRESS", description = ADDRESS_DESCRIPTION)
    String peerAddress = "";

    @Override
    void run(ListGuardClient client, Output output) throws IOException {
      changeMembers(client, createAddition(newNodeId, peerAddress).setRemovedNodeId(oldNodeId));
      output.printLine("Replaced node " + oldNodeId + " with node " + newNodeId + ".");
    }
  }

  @Command(
      name = "prepare-reboot",
      description = {
        "Make a node leave proof of its disk's state with the others at its next clean stop.",
        "After the reboot it then votes without waiting for the nodes that are down."
      })
  static final class PrepareReboot extends ClientCommand {
    @Parameters(paramLabel = "NODE_ID", description = ID_DESCRIPTION)
    int nodeId;

    @Override
    void run(ListGuardClient client, Output output) throws IOException {
      client.sendAdmin(
          AdminRequest.newBuilder().setPrepareRebootNodeId(nodeId).build(), ADMIN_TIMEOUT);
      output.printLine("Node " + nodeId + " seals its replicas at its next clean stop.");
    }
  }

  @Command(
      name = "confirm-disk",
      description = {
        "State that a restarted node's disk was not emptied or restored.",
        "The node then votes without waiting for the nodes that are down. A false statement can lose acknowledged writes."
      })
  static final class ConfirmDisk extends ClientCommand {
    @Parameters(paramLabel = "NODE_ID", description = ID_DESCRIPTION)
    int nodeId;

    @Option(
        names = "--config",
        paramLabel = "FILE",
        description =
            "Authenticate with a node's settings file. Needed if every running node has restarted.")
    @Nullable Path settingsFile;

    @Override
    ListGuardClient createClient() throws IOException {
      return settingsFile == null
          ? super.createClient()
          : TokenCommand.createNodeClient(settingsFile);
    }

    @Override
    void run(ListGuardClient client, Output output) throws IOException {
      var request = AdminRequest.newBuilder().setConfirmDiskNodeId(nodeId).setProcessId(0);
      AdminResponse response = client.sendAdmin(request.build(), ADMIN_TIMEOUT);
      if (response.hasProcessId()) {
        response =
            client.sendAdmin(request.setProcessId(response.getProcessId()).build(), ADMIN_TIMEOUT);
      }
      if (response.hasProcessId()) {
        throw new IOException(
            "Node " + nodeId + " restarted during the command, so its disk is not confirmed");
      }
      int count = response.getConfirmedReplicaCount();
      output.printLine("Confirmed " + count + " waiting replicas of node " + nodeId + ".");
    }
  }
}
