package io.listguard.verification.retention;

import io.listguard.common.Scheduler;
import java.util.concurrent.CompletableFuture;

/** The cluster, simulated or real, on which retention and snapshots are checked. Thread-safe. */
public interface HistoryRun {
  Scheduler getScheduler();

  /** Returns the cluster's path for {@code modelPath}, which is one of the {@link HistoryModel}. */
  String resolvePath(String modelPath);

  /** Returns whether a fault can excuse a call that gets no answer. */
  boolean mayHaveFaults();

  /** Waits for a call with an unknown outcome, and returns whether it can no longer be applied. */
  CompletableFuture<Boolean> awaitRequestExpiry();

  void addTrace(String event);

  void addViolation(String message);

  void incrementCount(String name);
}
