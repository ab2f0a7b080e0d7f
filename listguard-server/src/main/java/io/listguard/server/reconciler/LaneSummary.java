package io.listguard.server.reconciler;

/** What one scan of a lane found. It is not changed after the scan. */
final class LaneSummary {
  long rowCount;
  long problemCount;
  String sampleProblem = "";

  /** How long the oldest row had been due. */
  long overdueNanos;

  long earliestDueTimestamp = Long.MAX_VALUE;

  void addRow(WorkQueue.State state, long timestamp) {
    rowCount++;
    earliestDueTimestamp = Math.min(earliestDueTimestamp, state.dueTimestamp());
    if (!state.problem().isEmpty()) {
      problemCount++;
      sampleProblem = state.problem();
    } else if (state.dueTimestamp() != 0) {
      overdueNanos = Math.max(overdueNanos, timestamp - state.dueTimestamp());
    }
  }
}
