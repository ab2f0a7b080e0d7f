package io.listguard.hadoop.bench;

import java.util.List;
import java.util.Locale;

/** Measures a workload at each caller count, and prints {@code NAME CALLERS RATE} lines. */
record CallerSweep(BenchOptions options) {
  /** Bounds the statuses that concurrent listings hold in the heap. */
  private static final int MAX_LISTED_ENTRIES = 2_560_000;

  private static final int MAX_QUEUE_SECONDS = 2;

  interface Workload {
    ClosedLoop.Result run(ClosedLoop loop) throws Exception;
  }

  /** Returns how often {@link #measureRates} runs its workload at most. */
  int getStepCount() {
    return 1 + options.getIntegers("callers").size();
  }

  void warmUp(Workload workload) throws Exception {
    warmUp(options.getIntegers("callers"), workload);
  }

  private void warmUp(List<Integer> callerCounts, Workload workload) throws Exception {
    int median = callerCounts.get(callerCounts.size() / 2);
    workload.run(new ClosedLoop(median, options.getDuration("warm-up-seconds")));
  }

  void measureListingRates(String name, int entryCount, Workload workload) throws Exception {
    int maxCallerCount = Math.max(1, MAX_LISTED_ENTRIES / entryCount);
    measureRates(
        name + "_" + entryCount,
        options.getIntegers("callers").stream()
            .map(count -> Math.min(count, maxCallerCount))
            .distinct()
            .toList(),
        workload);
  }

  void measureRates(String name, Workload workload) throws Exception {
    measureRates(name, options.getIntegers("callers"), workload);
  }

  private void measureRates(String name, List<Integer> callerCounts, Workload workload)
      throws Exception {
    warmUp(callerCounts, workload);
    double bestRate = 0;
    double lastRate = 0;
    for (int callerCount : callerCounts) {
      // The rate has peaked, and more callers would only lengthen the queue.
      if (lastRate < bestRate && callerCount > MAX_QUEUE_SECONDS * lastRate) {
        return;
      }
      var loop = new ClosedLoop(callerCount, options.getDuration("seconds"));
      ClosedLoop.Result result = workload.run(loop);
      printRate(name, callerCount, result);
      lastRate = result.getRate();
      bestRate = Math.max(bestRate, lastRate);
    }
  }

  static void printRate(String name, int callerCount, ClosedLoop.Result result) {
    System.out.printf(Locale.ROOT, "%s %d %.3f%n", name, callerCount, result.getRate());
  }
}
