package io.listguard.verification.simulation;

import io.listguard.common.SimulatedScheduler;
import io.listguard.server.testing.SimulatedCluster;
import io.listguard.server.testing.SimulatedProcess;
import io.listguard.server.testing.TestBucket;
import io.listguard.simulator.SimulatorSettings;
import io.listguard.verification.history.AvailabilityChecker;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** Injects the faults of one run, and records when they rule out a quorum. */
final class SimulatedFaults {
  private enum Kind {
    MOVE_LEADER,
    RESTART_NODE,
    RESTART_ALL_NODES,
    PAUSE_NODE,
    ISOLATE_NODE,
    DEMOTE_NODE,
    ISOLATE_ALL_NODES,
    RESTART_CLIENT,
    PAUSE_CLIENT,
    DELAY_MESSAGE_KINDS
  }

  private static final Kind[] PROCESS_FAULTS =
      EnumSet.complementOf(EnumSet.of(Kind.DELAY_MESSAGE_KINDS)).toArray(Kind[]::new);

  private static final Duration SUSPICION_DELAY = Duration.ofMillis(500);
  private static final Duration STUTTER_PAUSE = Duration.ofMillis(250);

  private final Deployment deployment;
  private final SimulatedScheduler world;
  private final SimulatedCluster<?> cluster;
  private final TestBucket bucket;
  private final MessageGates gates;
  private final Workload workload;
  private final Parameters parameters;
  private final RandomGenerator random;
  private final List<AvailabilityChecker.Outage> outages = new ArrayList<>();
  private final List<String> events = new ArrayList<>();
  private long lastEndNanos;
  private boolean clockJumps = true;

  SimulatedFaults(Deployment deployment, Workload workload, Parameters parameters) {
    this.deployment = deployment;
    world = deployment.world;
    cluster = deployment.cluster;
    bucket = deployment.bucket;
    gates = deployment.gates;
    random = world.getRandom();
    this.workload = workload;
    this.parameters = parameters;
  }

  List<AvailabilityChecker.Outage> getOutages() {
    return outages;
  }

  void setClockJumps(boolean enabled) {
    clockJumps = enabled;
  }

  List<String> getEvents() {
    return events;
  }

  /** Runs one round, with most of its faults while the round's first calls are in flight. */
  void runRound() {
    cluster.setMessageFaultRates(parameters.messageLossRate(), parameters.messageDelayRate());
    bucket.setFaulty(parameters.storeErrors());
    bucket.setDelayRate(parameters.storeDelayRate());
    setSlowBodyRate(parameters.slowBodyRate());
    forEachNode(node -> node.setStallRate(parameters.stallRate()));
    forEachNode(
        node ->
            node.setWallClockOffset(
                clockJumps
                    ? Duration.ofSeconds(Parameters.drawOne(random, 0, 0, -60, 60, -86_400, 86_400))
                    : Duration.ZERO));
    while (random.nextInt(100) < parameters.faultPercent()) {
      world.runFor(Parameters.drawDuration(random, 10, 50, 2000));
      injectFault(
          random.nextBoolean() ? Kind.MOVE_LEADER : Parameters.drawOne(random, PROCESS_FAULTS));
      // Drawn separately, so that message delays do not lower the rate of any other fault.
      if (random.nextInt(3) == 0) {
        injectFault(Kind.DELAY_MESSAGE_KINDS);
      }
    }
    world.runFor(Duration.ofNanos(random.nextLong(parameters.maxRoundGap().toNanos())));
  }

  private void injectFault(Kind kind) {
    int nodeId = random.nextInt(SimulatedCluster.CLUSTER_SIZE);
    Duration duration =
        switch (kind) {
          // The longest of these outlast the history retention.
          case PAUSE_NODE, ISOLATE_NODE, PAUSE_CLIENT, DELAY_MESSAGE_KINDS ->
              Parameters.drawDuration(random, 100, 3000, 40_000, 150_000);
          case DEMOTE_NODE -> Parameters.drawDuration(random, 3000, 40_000);
          case ISOLATE_ALL_NODES -> Parameters.drawDuration(random, 10_000);
          default -> Duration.ZERO;
        };
    long endNanos = world.nanoTime() + duration.toNanos();
    lastEndNanos = Math.max(lastEndNanos, endNanos);
    events.add(
        world.nanoTime()
            + ".."
            + endNanos
            + " "
            + kind
            + (kind.name().endsWith("_NODE") ? " " + nodeId : ""));
    switch (kind) {
      case MOVE_LEADER -> cluster.moveRandomLeader();
      case RESTART_NODE -> cluster.restartNode(nodeId);
      case RESTART_ALL_NODES -> SimulatedCluster.NODE_IDS.forEach(cluster::restartNode);
      case PAUSE_NODE -> {
        cluster.getNode(nodeId).process().pause(duration);
        deployment.suspectNode(nodeId, SUSPICION_DELAY, duration);
      }
      case ISOLATE_NODE -> {
        cluster.getNode(nodeId).process().isolate(duration);
        deployment.suspectNode(nodeId, SUSPICION_DELAY, duration);
      }
      case DEMOTE_NODE -> stutterAndDemote(nodeId, duration);
      case ISOLATE_ALL_NODES -> {
        forEachNode(node -> node.isolate(duration));
        // A simulated group commits until the next election round finds that it has no quorum.
        outages.add(
            new AvailabilityChecker.Outage(
                world.nanoTime() + SimulatedCluster.ELECTION_INTERVAL.toNanos(), endNanos));
      }
      case RESTART_CLIENT -> workload.restartRandomClient();
      case PAUSE_CLIENT -> workload.pauseRandomClient(duration);
      case DELAY_MESSAGE_KINDS -> delayMessageKinds(duration);
    }
  }

  /** The node's leaderships and clients leave while it still runs their earlier requests. */
  private void stutterAndDemote(int nodeId, Duration duration) {
    long cycleCount = duration.dividedBy(STUTTER_PAUSE.multipliedBy(2));
    for (int cycle = 0; cycle < cycleCount; cycle++) {
      world.schedule(
          STUTTER_PAUSE.multipliedBy(2L * cycle),
          () -> cluster.getNode(nodeId).process().pause(STUTTER_PAUSE));
    }
    Duration delay = Parameters.drawDuration(random, 10, 1500);
    deployment.suspectNode(nodeId, delay, duration);
    world.schedule(delay, () -> cluster.moveLeadersFrom(nodeId));
  }

  /** Delays a random sixth of the kinds of requests and replies: a few messages, or all. */
  private void delayMessageKinds(Duration duration) {
    long salt = random.nextLong();
    MessageGates.Gate gate =
        gates.addGate(
            message ->
                new SplittableRandom(
                            salt + 2L * message.kind().hashCode() + (message.reply() ? 1 : 0))
                        .nextInt(6)
                    == 0,
            Parameters.drawOne(random, 1, 5, Integer.MAX_VALUE));
    world.schedule(duration, gate::releaseMessages);
  }

  /** Injects no more faults, and runs until every pause, stall and slow body has ended. */
  void endFaults() {
    cluster.setMessageFaultRate(0);
    bucket.setFaulty(false);
    bucket.setDelayRate(0);
    setSlowBodyRate(0);
    if (parameters.slowBodyRate() > 0 && parameters.roundCount() > 0) {
      lastEndNanos =
          Math.max(lastEndNanos, world.nanoTime() + Parameters.MAX_SLOW_BODY_DELAY.toNanos());
    }
    forEachNode(node -> node.setStallRate(0));
    world.runFor(
        Duration.ofNanos(
            Math.max(lastEndNanos - world.nanoTime(), SimulatedProcess.MAX_STALL.toNanos())));
  }

  private void setSlowBodyRate(double rate) {
    bucket
        .getControl()
        .configure(Map.of(SimulatorSettings.SLOW_BODY_RATE.key(), String.valueOf(rate)));
  }

  private void forEachNode(Consumer<SimulatedProcess> action) {
    SimulatedCluster.NODE_IDS.forEach(nodeId -> action.accept(cluster.getNode(nodeId).process()));
  }
}
