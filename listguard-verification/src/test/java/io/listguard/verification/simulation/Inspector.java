package io.listguard.verification.simulation;

import com.google.common.base.Preconditions;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import io.listguard.client.ListGuardClient;
import io.listguard.common.SimulatedScheduler;
import io.listguard.protocol.wire.Backlog;
import io.listguard.protocol.wire.HiddenObject;
import io.listguard.protocol.wire.OverlayRequest;
import io.listguard.verification.history.Call;
import io.listguard.verification.history.ClientCalls;
import io.listguard.verification.history.History;
import io.listguard.verification.history.ListedEntry;
import io.listguard.verification.history.Result;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** A blocking client for the phases without random faults, in which each call must be answered. */
record Inspector(SimulatedScheduler world, ListGuardClient client, History history) {
  static final int CLIENT_ID = 0;
  static final Duration CALL_TIMEOUT = Duration.ofMinutes(1);

  private static final Duration RECOVERY_TIMEOUT = Duration.ofMinutes(15);
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(2);

  /** Some removals expire before their objects have moved, and others afterwards. */
  private static final Duration RETENTION = Duration.ofSeconds(20);

  /** Lists the namespace and reads every file. */
  void readBack() {
    if (requireAnswer(new Call.ListDirectory("/", true)) instanceof Result.Listed listed) {
      for (ListedEntry entry : listed.entries()) {
        if (!entry.isDirectory()) {
          requireAnswer(new Call.Read("/" + entry.name()));
        }
      }
    }
  }

  @CanIgnoreReturnValue
  Result requireAnswer(Call call) {
    Consumer<Result> recordResult = history.startCall(CLIENT_ID, call);
    Result result = world.await(ClientCalls.executeCall(client, call));
    recordResult.accept(result);
    Preconditions.checkState(result.isAnswer(), "Without faults, %s gets %s", call, result);
    return result;
  }

  boolean hasConverged(String path) {
    return sendOverlay(OverlayRequest.newBuilder().setGetBacklog(path)).getConverged();
  }

  List<String> listHiddenKeys() {
    var request = OverlayRequest.newBuilder().setGetHiddenObjects("/").build();
    return world
        .await(client.sendOverlayAsync(request, CALL_TIMEOUT))
        .getHiddenObjects()
        .getObjectsList()
        .stream()
        .filter(object -> !object.getImported())
        .map(HiddenObject::getKey)
        .toList();
  }

  void startRetention() {
    world.await(client.getHistoryClient().setRetentionAsync("/", RETENTION));
  }

  /** Waits until no removal is retained. */
  void awaitExpiry() {
    long deadlineNanos = world.nanoTime() + RECOVERY_TIMEOUT.toNanos();
    while (world
            .await(client.getHistoryClient().listRemovalsAsync("/", ByteString.EMPTY))
            .getRemovalsCount()
        > 0) {
      Preconditions.checkState(world.nanoTime() < deadlineNanos, "A removal has not expired");
      world.runFor(POLL_INTERVAL);
    }
  }

  void startImport() {
    sendOverlay(OverlayRequest.newBuilder().setStartImport("/"));
  }

  @CanIgnoreReturnValue
  private Backlog sendOverlay(OverlayRequest.Builder request) {
    return world.await(client.sendOverlayAsync(request.build(), CALL_TIMEOUT)).getBacklog();
  }

  void awaitConvergence() {
    awaitBacklog(Backlog::getConverged);
  }

  /**
   * Waits until the bucket has converged, or has problems and a backlog that has not changed for
   * {@code quietTime}. Work that a problem blocks stays pending.
   */
  Backlog awaitIdleness(Duration quietTime) {
    Map<Backlog, Long> sinceNanosByBacklog = new HashMap<>();
    return awaitBacklog(
        backlog -> {
          Backlog counts = backlog.toBuilder().clearProblems().build();
          sinceNanosByBacklog.keySet().retainAll(Set.of(counts));
          long sinceNanos = sinceNanosByBacklog.computeIfAbsent(counts, unused -> world.nanoTime());
          return backlog.getConverged()
              || (backlog.getProblemCount() > 0
                  && world.nanoTime() - sinceNanos > quietTime.toNanos());
        });
  }

  @CanIgnoreReturnValue
  private Backlog awaitBacklog(Predicate<Backlog> condition) {
    long deadlineNanos = world.nanoTime() + RECOVERY_TIMEOUT.toNanos();
    while (true) {
      Backlog backlog = sendOverlay(OverlayRequest.newBuilder().setGetBacklog("/"));
      if (condition.test(backlog)) {
        return backlog;
      }
      Preconditions.checkState(
          world.nanoTime() < deadlineNanos,
          "The backlog after %s is %s",
          RECOVERY_TIMEOUT,
          backlog);
      world.runFor(POLL_INTERVAL);
    }
  }
}
