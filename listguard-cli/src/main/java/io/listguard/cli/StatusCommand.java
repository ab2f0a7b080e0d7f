package io.listguard.cli;

import io.listguard.client.ListGuardClient;
import io.listguard.protocol.wire.ClusterStatus;
import io.listguard.server.admin.StatusReport;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "status",
    description = "Show nodes, leaders and pending work. Fails if the cluster is unavailable.")
final class StatusCommand extends ClientCommand {
  @Option(names = "--json", description = "Print JSON.")
  boolean json;

  @Override
  void run(ListGuardClient client, Output output) throws IOException {
    ClusterStatus status = client.readClusterStatus(ADMIN_TIMEOUT);
    if (json) {
      output.printJson(status);
    } else {
      StatusReport report = StatusReport.of(status);
      output.printLine(report.summary());
      for (StatusReport.Section section : report.sections()) {
        output.printLine("");
        output.printTable(section.columns(), section.rows());
      }
    }
    if (!status.getAvailable()) {
      throw new IOException("The cluster is unavailable");
    }
  }
}
