package io.listguard.verification.faults;

import static com.google.common.util.concurrent.Uninterruptibles.sleepUninterruptibly;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import io.listguard.client.HistoryClient;
import io.listguard.client.ListGuardClient;
import io.listguard.common.Scheduler;
import io.listguard.protocol.wire.OverlayRequest;
import io.listguard.protocol.wire.TreeSnapshot;
import io.listguard.verification.history.Call;
import io.listguard.verification.history.History;
import io.listguard.verification.history.Violation;
import io.listguard.verification.retention.HistoryAnswers;
import io.listguard.verification.retention.HistoryModel;
import io.listguard.verification.retention.HistoryRun;
import io.listguard.verification.retention.HistoryWriter;
import io.listguard.verification.retention.SnapshotChecker;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One subtree with retention, undeletes and snapshots, under the simulation's model. At its end it
 * is deleted and its history expires, so the run's check of the bucket finds any retained object.
 */
final class HistoryScenario implements HistoryRun {
  /** How the subtree came into the index. Snapshots are refused in a merged one. */
  private enum Origin {
    CREATED,
    IMPORTED,
    MERGED
  }

  private static final int STEP_COUNT = 80;
  private static final int UNDELETE_PERCENT = 20;
  private static final int FINAL_UNDELETE_COUNT = 10;
  private static final int WORKERS_PER_SCENARIO = 2;
  private static final Duration RETENTION = Duration.ofDays(30);

  private final Queue<String> trace = new ConcurrentLinkedQueue<>();
  private final FaultRun run;
  private final Workload workload;
  private final Origin origin;
  private final String root;
  private final @Nullable String retainedPath;
  private final ListGuardClient client;
  private final HistoryClient history;
  private volatile boolean violated;

  private HistoryScenario(FaultRun run, Workload workload, Origin origin, boolean retains) {
    this.run = run;
    this.workload = workload;
    this.origin = origin;
    RunDirectory directory = workload.getDirectory();
    root =
        origin == Origin.CREATED
            ? directory.createAuthoritativeSubtree().path()
            : directory.allocatePath();
    retainedPath = retains ? "/" : null;
    client = run.pickClient();
    history = client.getHistoryClient();
  }

  /** {@code usesTimes} adds undeletes as of a time, and requires that the nodes' clocks agree. */
  static void addWorkers(FaultRun run, int workerCount, boolean usesTimes) {
    run.requireCount("history_undelete_count");
    run.requireCount("history_snapshot_read_count");
    run.addWorkers(
        workload -> {
          for (int i = 0; i < Math.max(2, workerCount / WORKERS_PER_SCENARIO); i++) {
            Origin origin = Origin.values()[i % Origin.values().length];
            workload.startLoop(
                () -> {
                  boolean retains =
                      origin == Origin.MERGED || ThreadLocalRandom.current().nextInt(4) > 0;
                  new HistoryScenario(run, workload, origin, retains).runAndReport(usesTimes);
                },
                Duration.ZERO);
          }
        });
  }

  private void runAndReport(boolean usesTimes) {
    try {
      runPhases(usesTimes);
    } catch (RuntimeException e) {
      violated = true;
      throw new IllegalStateException("The scenario of " + root + " failed", e);
    } finally {
      if (violated) {
        run.getFindings().saveHistory(root, List.copyOf(trace));
      }
    }
  }

  private void runPhases(boolean usesTimes) {
    addTrace(origin + ", with retention on " + retainedPath);
    var writer = new HistoryWriter(this, client, prepareSubtree(), usesTimes);
    var snapshots = new SnapshotChecker(this, writer, run.pickClient());
    CompletableFuture<Void> writes =
        CompletableFuture.runAsync(() -> runSteps(writer), workload.getThreads());
    CompletableFuture<Void> reads =
        CompletableFuture.runAsync(
            () -> repeatDuring(writes, snapshots::readRandomSnapshot, /* maxLagBounds= */ 1),
            workload.getThreads());
    if (origin != Origin.MERGED) {
      repeatDuring(writes, snapshots::changeSnapshots, /* maxLagBounds= */ 6);
    }
    CompletableFuture.allOf(writes, reads).join();

    await(writer.checkRemovals());
    for (int i = 0; i < FINAL_UNDELETE_COUNT; i++) {
      await(writer.runStep(/* undeletePercent= */ 100));
    }
    await(writer.checkNamespace());
    await(snapshots.readAllSnapshots());
    snapshots.checkObservations();

    // No late request can create a snapshot or a rule after this.
    new Subtree(root, new History(System::nanoTime), List.of(client))
        .executeUntilAnswered(new Call.Delete(root, /* recursive= */ true));
    if (!writer.isUndecided()) {
      workload.getDirectory().expectAbsent(root);
    }
    await(snapshots.readAllSnapshots());
    snapshots.checkObservations();
    endHistory();
  }

  private HistoryModel prepareSubtree() {
    var model = new HistoryModel(retainedPath);
    if (origin != Origin.CREATED) {
      model
          .addInitialObjects()
          .forEach(
              (key, text) -> run.getInspector().putObject(root + "/" + key, text.getBytes(UTF_8)));
      sleepUninterruptibly(run.getLagBound().plus(run.getLongestRequest()));
    }
    if (origin == Origin.IMPORTED) {
      sendUntilAnswered(
          () ->
              client.sendOverlayAsync(
                  OverlayRequest.newBuilder().setStartImport(root).build(), Subtree.CALL_TIMEOUT));
      waitUntil(
          "the import",
          () ->
              sendUntilAnswered(
                      () ->
                          client.sendOverlayAsync(
                              OverlayRequest.newBuilder().setGetBacklog(root).build(),
                              Subtree.CALL_TIMEOUT))
                  .getBacklog()
                  .getConverged());
    }
    if (retainedPath != null) {
      sendUntilAnswered(() -> history.setRetentionAsync(root, RETENTION));
    }
    return model;
  }

  /** Most steps follow at once. The longer delays let the reconciler move the files' objects. */
  private void runSteps(HistoryWriter writer) {
    for (int i = 0; i < STEP_COUNT && !violated && !workload.isStopRequested(); i++) {
      if (ThreadLocalRandom.current().nextInt(6) == 0) {
        Scenarios.sleepUpTo(run.getLagBound().multipliedBy(6));
      }
      await(writer.runStep(UNDELETE_PERCENT));
    }
  }

  private void repeatDuring(
      CompletableFuture<Void> writes, Supplier<CompletableFuture<Void>> step, int maxLagBounds) {
    while (!writes.isDone()) {
      await(step.get());
      Scenarios.sleepUpTo(run.getLagBound().multipliedBy(maxLagBounds));
    }
  }

  private void endHistory() {
    waitUntil(
        "the deletion of the snapshots",
        () -> {
          List<TreeSnapshot> remaining = sendUntilAnswered(() -> history.listSnapshotsAsync(root));
          for (TreeSnapshot snapshot : remaining) {
            await(
                HistoryAnswers.findFailure(
                    history.deleteSnapshotAsync(snapshot.getPath(), snapshot.getName())));
          }
          return remaining.isEmpty();
        });
    sendUntilAnswered(() -> history.setRetentionAsync(root, Duration.ZERO));
    waitUntil(
        "the expiry of the removals",
        () ->
            sendUntilAnswered(() -> history.listRemovalsAsync(root, ByteString.EMPTY))
                    .getRemovalsCount()
                == 0);
    incrementCount("expiry");
  }

  private void waitUntil(String description, BooleanSupplier condition) {
    long deadlineNanos = System.nanoTime() + run.getConvergenceTimeout().toNanos();
    while (!condition.getAsBoolean()) {
      if (System.nanoTime() > deadlineNanos) {
        throw new IllegalStateException("Timeout waiting for " + description);
      }
      sleepUninterruptibly(run.getLagBound().dividedBy(2));
    }
  }

  @CanIgnoreReturnValue
  private <T> T sendUntilAnswered(Supplier<CompletableFuture<T>> call) {
    return await(HistoryAnswers.repeatUntilAnswered(this, call));
  }

  @CanIgnoreReturnValue
  private static <T> T await(CompletableFuture<T> future) {
    return future.orTimeout(Subtree.ANSWER_TIMEOUT.toNanos(), TimeUnit.NANOSECONDS).join();
  }

  @Override
  public Scheduler getScheduler() {
    return run.getInspector().getScheduler();
  }

  @Override
  public String resolvePath(String modelPath) {
    return modelPath.equals("/") ? root : root + modelPath;
  }

  @Override
  public boolean mayHaveFaults() {
    return true;
  }

  /** A request id lasts for minutes, which would leave this worker idle for most of a run. */
  @Override
  public CompletableFuture<Boolean> awaitRequestExpiry() {
    return getScheduler().sleep(run.getLagBound()).thenApply(unused -> false);
  }

  @Override
  public void addTrace(String event) {
    trace.add(System.nanoTime() + " " + event);
  }

  @Override
  public void addViolation(String message) {
    addTrace("VIOLATION " + message);
    violated = true;
    run.getFindings()
        .addViolation(new Violation(Violation.Kind.HISTORY_DIFFERS, root + ": " + message));
  }

  @Override
  public void incrementCount(String name) {
    run.getFindings().incrementCount("history_" + name + "_count");
  }
}
