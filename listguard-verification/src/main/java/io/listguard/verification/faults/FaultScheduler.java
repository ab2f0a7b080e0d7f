package io.listguard.verification.faults;

import io.listguard.launcher.ClusterProcess;
import io.listguard.launcher.LocalCluster;
import io.listguard.launcher.ProcessRole;
import io.listguard.server.replication.ReplicationSettings;
import io.listguard.verification.history.Violation;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;

/**
 * Injects faults into a local cluster in rounds. Rounds cycle through the shuffled faults, and half
 * of them add a concurrent fault of another layer. A round ends when every replica has caught up,
 * so at most one disk is damaged at a time.
 */
final class FaultScheduler implements Closeable {
  private final ProxyNetwork network = new ProxyNetwork();
  private final List<Fault> remainingInCycle = new ArrayList<>();
  private final LocalCluster cluster;
  private final List<ClusterProcess> nodes;
  private final List<Fault> faults;
  private final Findings findings;
  private final Random random;

  /** {@code cluster} must not have been started. */
  FaultScheduler(
      LocalCluster cluster, List<Fault> faults, Duration peerDelay, Findings findings, long seed)
      throws IOException {
    this.cluster = cluster;
    this.faults = faults;
    this.findings = findings;
    nodes = cluster.getProcesses(ProcessRole.INDEX);
    random = new Random(seed);
    for (ClusterProcess node : nodes) {
      String markDirectory = Files.createDirectories(DiskFaults.getMarkDirectory(node)).toString();
      node.updateSettings(Map.of(ReplicationSettings.MARK_DIRECTORY.key(), markDirectory));
    }
    NetworkFaults.installProxies(network, nodes, peerDelay);
    if (faults.stream().anyMatch(Fault::needsPreloadedLibrary)) {
      HostFaults.installLibrary(cluster.getDirectory(), nodes);
    }
  }

  void runRound(RunDirectory directory) throws IOException {
    for (ClusterProcess process : cluster.getProcesses()) {
      if (!process.isRunning()) {
        findings.addViolation(
            new Violation(Violation.Kind.NO_PROGRESS, process + " exited without a fault"));
        cluster.start();
      }
    }
    if (remainingInCycle.isEmpty()) {
      remainingInCycle.addAll(shuffleCopy(faults));
    }
    Fault first = remainingInCycle.remove(0);
    boolean combined = random.nextBoolean();
    List<CompletableFuture<Void>> running =
        new ArrayList<>(List.of(startFault(first, combined, directory)));
    if (combined) {
      shuffleCopy(faults).stream()
          .filter(fault -> fault.layer != first.layer)
          .findFirst()
          .ifPresent(second -> running.add(startFault(second, combined, directory)));
    }
    running.forEach(CompletableFuture::join);
    cluster.start();
  }

  private CompletableFuture<Void> startFault(
      Fault fault, boolean combined, RunDirectory directory) {
    var context =
        new FaultContext(
            cluster,
            network,
            shuffleCopy(nodes),
            combined,
            directory,
            findings,
            new Random(random.nextLong()));
    findings.recordFault(fault + " " + context.nodes());
    return CompletableFuture.runAsync(
        () -> {
          try {
            fault.injector.injectFault(context);
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        },
        task -> new Thread(task, fault.toString()).start());
  }

  private <T> List<T> shuffleCopy(List<T> elements) {
    List<T> copy = new ArrayList<>(elements);
    Collections.shuffle(copy, random);
    return copy;
  }

  @Override
  public void close() throws IOException {
    network.close();
  }
}
