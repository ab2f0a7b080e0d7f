package io.listguard.verification.faults;

import io.listguard.common.Futures;
import io.listguard.launcher.ClusterProcess;
import io.listguard.launcher.ProcessRole;
import io.listguard.verification.history.Call;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;

/** Crashes, restarts and pauses of index nodes and gateways. */
final class ProcessFaults {
  private static final int RENAME_COUNT = 6;

  private ProcessFaults() {}

  static void killNode(FaultContext context) throws IOException {
    context.getTarget().kill();
    context.holdToleratedFault(context.pickDuration());
  }

  static void stopNode(FaultContext context) throws IOException {
    context.getTarget().stop();
    context.holdToleratedFault(context.pickDuration());
  }

  /** Kills the target while acknowledged renames may be in the sequencer's log alone. */
  static void killAfterRename(FaultContext context) throws IOException {
    Subtree subtree = context.directory().createAuthoritativeSubtree();
    List<Call> renames = new ArrayList<>();
    for (int i = 0; i < RENAME_COUNT; i++) {
      String parent = subtree.path() + "/" + i;
      subtree.executeUntilAnswered(new Call.CreateDirectory(parent));
      subtree.executeUntilAnswered(new Call.CreateDirectory(parent + "/old"));
      renames.add(new Call.Rename(parent + "/old", parent + "/new", false));
    }
    Optional<ProcessHandle> target = context.getTarget().findHandle();
    var remainingCount = new AtomicInteger(context.random().nextInt(1, RENAME_COUNT + 1));
    Runnable countResult =
        () -> {
          if (remainingCount.decrementAndGet() == 0) {
            target.ifPresent(ProcessHandle::destroyForcibly);
          }
        };
    Futures.runAll(renames, rename -> subtree.startCall(rename).thenRun(countResult)).join();
    context.getTarget().kill();
    subtree.readBack(/* maxFileCount= */ 0);
    context.findings().checkSubtree(subtree);
  }

  /** With more than three nodes, some groups lose their quorum while others keep it. */
  static void killPair(FaultContext context) throws IOException {
    killProcesses(context.nodes().subList(0, 2));
    context.holdFault();
  }

  static void killMajority(FaultContext context) throws IOException {
    killProcesses(context.getOthers());
    context.holdOutage();
  }

  static void killAllNodes(FaultContext context) throws IOException {
    killProcesses(context.nodes());
  }

  static void killGateways(FaultContext context) throws IOException {
    killProcesses(context.cluster().getProcesses(ProcessRole.GATEWAY));
  }

  static void pauseNode(FaultContext context) throws IOException {
    pauseTarget(context, context.pickDuration());
  }

  static void pauseNodePastLeases(FaultContext context) throws IOException {
    pauseTarget(context, context.getLongestLease().plus(context.pickDuration()));
  }

  static void stutterNode(FaultContext context) throws IOException {
    try (var unused = new Stutter(context.getTarget())) {
      context.holdGrayFault();
    }
  }

  private static void pauseTarget(FaultContext context, Duration duration) throws IOException {
    context.getTarget().pause();
    context.holdToleratedFault(duration);
    context.getTarget().resume();
  }

  /** Signals all of {@code processes} before it waits for any. */
  static void killProcesses(List<ClusterProcess> processes) throws IOException {
    processes.forEach(process -> process.findHandle().ifPresent(ProcessHandle::destroyForcibly));
    for (ClusterProcess process : processes) {
      process.kill();
    }
  }

  /** Runs {@code command} to its end. Its standard output is discarded. */
  static void runCommand(String... command) throws IOException {
    Process process =
        new ProcessBuilder(command)
            .redirectOutput(ProcessBuilder.Redirect.DISCARD)
            .redirectError(ProcessBuilder.Redirect.INHERIT)
            .start();
    int exitStatus = process.onExit().join().exitValue();
    if (exitStatus != 0) {
      throw new IOException("'" + String.join(" ", command) + "' exited with " + exitStatus);
    }
  }
}
