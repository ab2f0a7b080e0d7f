package io.listguard.verification.scale;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import io.listguard.launcher.LocalCluster;
import io.listguard.launcher.ProcessRole;
import io.listguard.protocol.wire.ClusterStatus;
import io.listguard.protocol.wire.NodeStatus;
import io.listguard.verification.faults.ClusterInspector;
import io.listguard.verification.faults.HostFaults;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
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

  /** Calls that start this long after a fault should no longer notice it. */
  private static final Duration SETTLE_DELAY = Duration.ofSeconds(3);

  private static final List<String> READS = List.of("listing", "merged_listing", "lookup", "open");

  /** Leaves out directory changes, which wait for each other in the client. */
  private static final List<String> WRITES = List.of("create", "delete");

  @Option(
      names = "--faults",
      split = ",",
      paramLabel = "FAULT",
      description =
          "kill (SIGKILL), stop (SIGTERM), pause (SIGSTOP, silent as a power loss), cut (from the other nodes), slow-links (400 ms), packet-loss (5%%), slow-syncs (800 ms) or stutter (paused for half of every 500 ms).")
  private List<FailoverFault> faults = new ArrayList<>(List.of(FailoverFault.KILL));

  @Option(
      names = "--failed-nodes",
      description = "How many nodes get each fault in turn, the sequencer's first.")
  private int failedNodeCount = 3;

  @Option(
      names = "--recovery-time",
      description = "Load after each restart. Clients return to a node within 30 s.")
  private Duration recoveryTime = Duration.ofSeconds(30);

  @Override
  Optional<String> findUsageError() {
    return getGenerator().existingCluster
        ? Optional.of("failover cannot fail the nodes of an --existing-cluster")
        : super.findUsageError();
  }

  @Override
  boolean needsPeerProxy() {
    return faults.stream().anyMatch(FailoverFault::needsPeerProxy);
  }

  @Override
  void prepareCluster(LocalCluster cluster) throws IOException {
    if (faults.contains(FailoverFault.SLOW_SYNCS)) {
      HostFaults.installLibrary(cluster.getDirectory(), cluster.getProcesses(ProcessRole.INDEX));
    }
  }

  @Override
  void reportFigures(ScenarioContext context, String prefix, Map<String, Number> figures) {
    super.reportFigures(context, prefix, Maps.filterKeys(figures, "listings_per_second"::equals));
    reportGaps(context, prefix + "no_fault", figures);
  }

  @Override
  void measureFaults(ScenarioContext context, NightlyMeasurement load) throws IOException {
    var quiet = new LatencyTimeline(System.nanoTime());
    long termSum = sumTerms(awaitLeaders(context));
    var unused = quiet.observeLoad(load).run(FAULT_RUN_DURATION);
    quiet.putFigures(context, "no_fault", Duration.ZERO);
    context.putFigure("no_fault_election_count", sumTerms(awaitLeaders(context)) - termSum);
    for (FailoverFault fault : faults) {
      List<NodeStatus> nodes = new ArrayList<>(awaitLeaders(context).getNodesList());
      nodes.sort(Comparator.comparing(NodeStatus::getLeadsSequencer).reversed());
      for (NodeStatus node : Iterables.limit(nodes, failedNodeCount)) {
        measureFault(context, load, fault, node.getNodeId());
      }
    }
  }

  private static long sumTerms(ClusterStatus status) {
    return status.getNodes(0).getGroupsList().stream().mapToLong(group -> group.getTerm()).sum();
  }

  private void measureFault(
      ScenarioContext context, NightlyMeasurement load, FailoverFault fault, int nodeId)
      throws IOException {
    boolean leadsSequencer = awaitLeaders(context).getNodes(nodeId).getLeadsSequencer();
    String name =
        fault.toString().replace('-', '_')
            + (leadsSequencer ? "_sequencer_node_" : "_node_")
            + nodeId;
    var timeline = new LatencyTimeline(System.nanoTime() + FAULT_DELAY.toNanos());
    CompletableFuture<Closeable> injection =
        CompletableFuture.supplyAsync(
            () -> fault.injectFault(context, nodeId),
            CompletableFuture.delayedExecutor(FAULT_DELAY.toNanos(), TimeUnit.NANOSECONDS));
    try {
      reportGaps(context, name, timeline.observeLoad(load).run(FAULT_RUN_DURATION));
    } finally {
      timeline.formatLines().forEach(context::logProgress);
      injection.join().close();
    }
    timeline.putFigures(context, name, FAULT_DELAY.negated());
    timeline.putFigures(context, name + "_late", SETTLE_DELAY);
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
