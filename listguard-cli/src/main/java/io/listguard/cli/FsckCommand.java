package io.listguard.cli;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.Lists;
import com.google.common.util.concurrent.Uninterruptibles;
import io.listguard.client.ListGuardClient;
import io.listguard.common.ValueType;
import io.listguard.protocol.wire.Finding;
import io.listguard.server.inspection.Fsck;
import java.io.IOException;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "fsck",
    description = "Check the index under PATH against itself and against the bucket.")
final class FsckCommand extends ClientCommand {
  @Option(
      names = "--repair",
      description = "Repair the index where possible. No object is deleted.")
  boolean repair;

  @Option(names = "--json", description = "Print JSON.")
  boolean json;

  @Parameters(paramLabel = "PATH", description = "A directory.")
  String path = "";

  @Override
  void run(ListGuardClient client, Output output) throws IOException {
    requireDirectory(client);
    Fsck.Report report =
        new Fsck(
                request -> client.sendOverlay(request, BacklogCommand.REQUEST_TIMEOUT),
                Uninterruptibles::sleepUninterruptibly,
                System.err::println)
            .checkSubtree(path, repair);
    if (json) {
      output.printLine(toJson(report).toString());
    } else {
      printReport(report, output);
    }
    if (report.countRemainingFaults() > 0) {
      throw new IOException("Remaining faults: " + report.countRemainingFaults());
    }
    if (!report.unconfirmedFindings().isEmpty()) {
      throw new IOException(
          "The check is incomplete. Run it again, because these files may have a fault and were renamed before each second check: "
              + Lists.transform(report.unconfirmedFindings(), Finding::getPath));
    }
    // A directory that was renamed or deleted meanwhile has not been checked to its end.
    requireDirectory(client);
  }

  private void requireDirectory(ListGuardClient client) throws IOException {
    if (!client.lookup(path).isDirectory()) {
      throw new IOException(path + ": Not a directory");
    }
  }

  private static void printReport(Fsck.Report report, Output output) throws IOException {
    for (Map.Entry<Finding, Boolean> finding : report.findings().entrySet()) {
      output.printLine(
          (finding.getValue() ? "repaired " : "")
              + ValueType.formatConstant(finding.getKey().getKind())
              + " "
              + finding.getKey().getPath());
    }
    for (String problem : report.backlog().getProblemsList()) {
      output.printLine(problem);
    }
    output.printLine("Checked " + report.entryCount() + " entries.");
  }

  private static ObjectNode toJson(Fsck.Report report) {
    ObjectNode root =
        JsonNodeFactory.instance
            .objectNode()
            .put("entry_count", report.entryCount())
            .put("remaining_fault_count", report.countRemainingFaults());
    var findings = root.putArray("findings");
    report
        .findings()
        .forEach(
            (finding, repaired) ->
                findings
                    .addObject()
                    .put("kind", ValueType.formatConstant(finding.getKind()))
                    .put("path", finding.getPath())
                    .put("repaired", repaired));
    report.backlog().getProblemsList().forEach(root.putArray("problems")::add);
    return root;
  }
}
