package io.listguard.server.bucket.queue;

/**
 * What a scan of a queue partition, or of a part of it, found. It is not changed after the scan.
 */
final class ScanSummary {
  long itemCount;
  long unvisitedCount;
  long problemCount;
  String sampleProblem = "";

  /** How long the oldest row had been due. */
  long overdueNanos;

  long earliestDueTimestamp = Long.MAX_VALUE;

  void addAll(ScanSummary other) {
    itemCount += other.itemCount;
    unvisitedCount += other.unvisitedCount;
    problemCount += other.problemCount;
    if (other.problemCount > 0) {
      sampleProblem = other.sampleProblem;
    }
    overdueNanos = Math.max(overdueNanos, other.overdueNanos);
    earliestDueTimestamp = Math.min(earliestDueTimestamp, other.earliestDueTimestamp);
  }

  void addRow(WorkQueue.State state, long timestamp) {
    itemCount += state.itemCount();
    unvisitedCount += state.unvisitedCount();
    earliestDueTimestamp = Math.min(earliestDueTimestamp, state.dueTimestamp());
    if (!state.problems().isEmpty()) {
      problemCount += state.problems().size();
      sampleProblem = state.problems().get(0);
    } else if (state.dueTimestamp() != 0) {
      overdueNanos = Math.max(overdueNanos, timestamp - state.dueTimestamp());
    }
  }
}
