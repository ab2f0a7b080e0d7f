package io.listguard.verification.scale;

import com.google.common.collect.Maps;
import io.listguard.launcher.ClusterProcess;
import io.listguard.protocol.wire.ClusterStatus;
import io.listguard.protocol.wire.NodeStatus;
import io.listguard.verification.faults.ClusterInspector;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/**
 * {@code listguard bench failover}. A gap is the longest latency of any call from its scheduled
 * start, so it also covers an outage of a single partition.
 */
@Command(
    name = "failover",
    description = "Fail each index node under the nightly load, and measure the longest waits.")
public final class FailoverCommand extends NightlyCommand {
  private static final Duration FAULT_DELAY = Duration.ofSeconds(2);
  private static final Duration FAULT_RUN_DURATION = Duration.ofSeconds(8);
  private static final List<String> READS = List.of("listing", "merged_listing", "lookup", "open");

  /** Leaves out directory changes, which wait for each other in the client. */
  private static final List<String> WRITES = List.of("create", "delete");

  @Option(
      names = "--faults",
      split = ",",
      paramLabel = "FAULT",
      description = "kill (SIGKILL), stop (SIGTERM), or pause (SIGSTOP, silent as a power loss).")
  private List<NodeFault> faults = new ArrayList<>(List.of(NodeFault.KILL));

  @Option(
      names = "--recovery-time",
      description = "Load after each restart. Clients return to a node after 30 s.")
  private Duration recoveryTime = Duration.ofSeconds(30);

  @Override
  Optional<String> findUsageError() {
    return getGenerator().existingCluster
        ? Optional.of("failover cannot fail the nodes of an --existing-cluster")
        : super.findUsageError();
  }

  @Override
  void reportFigures(ScenarioContext context, String prefix, Map<String, Number> figures) {
    super.reportFigures(context, prefix, Maps.filterKeys(figures, "listings_per_second"::equals));
    reportGaps(context, prefix + "no_fault", figures);
  }

  @Override
  void measureFaults(ScenarioContext context, NightlyMeasurement load) throws IOException {
    for (NodeFault fault : faults) {
      List<NodeStatus> nodes = new ArrayList<>(awaitLeaders(context).getNodesList());
      nodes.sort(Comparator.comparing(NodeStatus::getLeadsSequencer).reversed());
      for (NodeStatus node : nodes) {
        measureFault(context, load, fault, node.getNodeId());
      }
    }
  }

  private void measureFault(
      ScenarioContext context, NightlyMeasurement load, NodeFault fault, int nodeId)
      throws IOException {
    boolean leadsSequencer = awaitLeaders(context).getNodes(nodeId).getLeadsSequencer();
    String name = fault + (leadsSequencer ? "_sequencer_node_" : "_node_") + nodeId;
    ClusterProcess node = context.getIndexNode(nodeId);
    CompletableFuture<Void> injection = fault.injectAfter(FAULT_DELAY, node);
    reportGaps(context, name, load.run(FAULT_RUN_DURATION));
    injection.join();
    node.resume();
    node.start();
    reportGaps(context, name + "_return", load.run(recoveryTime));
    context.getInspector().awaitRecovery();
  }

  private static ClusterStatus awaitLeaders(ScenarioContext context) throws IOException {
    return context
        .getInspector()
        .awaitStatus(
            "a leader on every node",
            status ->
                status.getNodesList().stream()
                    .allMatch(node -> ClusterInspector.countLedGroups(node) > 0));
  }

  private static void reportGaps(
      ScenarioContext context, String name, Map<String, Number> figures) {
    double readGapMillis = getMaxMillis(figures, READS);
    double writeGapMillis = getMaxMillis(figures, WRITES);
    context.logProgress(
        "%s: reads waited %.0f ms, writes %.0f ms".formatted(name, readGapMillis, writeGapMillis));
    context.putFigure(name + "_read_gap_ms", readGapMillis);
    context.putFigure(name + "_write_gap_ms", writeGapMillis);
    context.addCount("dropped_call_count", getFigure(figures, "dropped_call_count").longValue());
  }

  private static double getMaxMillis(Map<String, Number> figures, List<String> callNames) {
    return callNames.stream()
        .mapToDouble(name -> getFigure(figures, name + "_max_ms").doubleValue())
        .max()
        .orElseThrow();
  }

  private static Number getFigure(Map<String, Number> figures, String name) {
    return Objects.requireNonNull(figures.get(name), name);
  }
}
