package io.listguard.verification.faults;

import static com.google.common.util.concurrent.Uninterruptibles.sleepUninterruptibly;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.collect.Comparators;
import com.google.common.net.HostAndPort;
import io.listguard.launcher.ClusterProcess;
import io.listguard.launcher.LocalCluster;
import io.listguard.server.NodeSettings;
import io.listguard.verification.history.AvailabilityChecker.Outage;
import java.io.IOException;
import java.net.ConnectException;
import java.net.Socket;
import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * What one fault acts on.
 *
 * @param nodes the index nodes in random order; the first is the fault's target
 * @param combined whether the round may have a second fault
 */
record FaultContext(
    LocalCluster cluster,
    ProxyNetwork network,
    List<ClusterProcess> nodes,
    boolean combined,
    RunDirectory directory,
    Findings findings,
    RandomGenerator random) {
  /** Longer than an election, so that a minority has had time to elect a leader if it can. */
  private static final Duration OUTAGE_DURATION = Duration.ofSeconds(5);

  private static final Duration MIN_CHECKED_FAULT_DURATION = Duration.ofSeconds(2);
  private static final Duration DEMOTION_DELAY = Duration.ofSeconds(3);
  private static final Duration MIN_UPLOAD_LEASE = Duration.ofSeconds(15);
  private static final int UPLOAD_LEASE_LAG_BOUNDS = 4;

  ClusterProcess getTarget() {
    return nodes.get(0);
  }

  List<ClusterProcess> getOthers() {
    return nodes.subList(1, nodes.size());
  }

  /** Returns the default duration of an upload lease, which is longer than a claim. */
  Duration getLongestLease() throws IOException {
    Duration lagBound = getTarget().getSettings().get(NodeSettings.LAG_BOUND);
    return Comparators.max(MIN_UPLOAD_LEASE, lagBound.multipliedBy(UPLOAD_LEASE_LAG_BOUNDS));
  }

  <T> T pickElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }

  /** Returns a duration from below the election timeout to several times above it. */
  Duration pickDuration() {
    return Duration.ofMillis(random.nextLong(300, 6000));
  }

  void holdFault() {
    sleepUninterruptibly(pickDuration());
  }

  /**
   * Holds a fault of one node, and then requires service from the others. A short fault is not
   * checked, so that it can end before the elections do.
   */
  void holdToleratedFault(Duration duration) {
    sleepUninterruptibly(duration);
    if (!combined && duration.compareTo(MIN_CHECKED_FAULT_DURATION) >= 0) {
      directory.checkService();
    }
  }

  /** Holds a fault that slows one node until after its demotion, and counts that demotion. */
  void holdGrayFault() throws IOException {
    long previousCount = countDemotions();
    sleepUninterruptibly(DEMOTION_DELAY.plus(pickDuration()));
    findings.addCount("demotion_count", countDemotions() - previousCount);
  }

  private long countDemotions() throws IOException {
    try (var lines = Files.lines(getOthers().get(0).getLogFile(), ISO_8859_1)) {
      return lines.filter(line -> line.contains(" is demoted")).count();
    }
  }

  /** Waits, and tells the checker that no quorum exists meanwhile. */
  void holdOutage() {
    long startNanos = System.nanoTime();
    var outage = new Outage(startNanos, startNanos + OUTAGE_DURATION.toNanos());
    findings.addOutage(outage);
    directory.checkRefusals(outage);
  }

  void sleepUpToMillis(long limitMillis) {
    sleepUninterruptibly(Duration.ofMillis(random.nextLong(limitMillis)));
  }

  /** Starts nodes that may never become ready, and waits until each listens or has exited. */
  void startUntilListening(List<ClusterProcess> startedNodes) throws IOException {
    for (ClusterProcess node : startedNodes) {
      node.start();
    }
    long deadlineNanos = System.nanoTime() + Subtree.CALL_TIMEOUT.toNanos();
    for (ClusterProcess node : startedNodes) {
      HostAndPort address = node.getSettings().get(NodeSettings.CLIENT_ADDRESS);
      while (node.isRunning() && !isListening(address)) {
        if (System.nanoTime() > deadlineNanos) {
          throw new IOException(node + " does not listen after " + Subtree.CALL_TIMEOUT);
        }
        sleepUninterruptibly(Duration.ofMillis(50));
      }
    }
  }

  private static boolean isListening(HostAndPort address) throws IOException {
    try {
      new Socket(address.getHost(), address.getPort()).close();
      return true;
    } catch (ConnectException e) {
      return false;
    }
  }
}
