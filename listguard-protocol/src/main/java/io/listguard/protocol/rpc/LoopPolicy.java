package io.listguard.protocol.rpc;

import java.time.Duration;

/**
 * Decides how many event loops of a group get work, and whether they are paced. A request costs
 * half as much on one busy loop as on several idle ones (journal/1000-few-hot-loops.md).
 */
final class LoopPolicy {
  static final Duration INTERVAL = Duration.ofMillis(100);

  /** A loop that is busy for a larger share of an interval has a growing queue. */
  static final double SATURATED_LOAD = 0.98;

  private static final double FIRST_PACED_CAPACITY = 0.9;

  private static final double FURTHER_PACED_CAPACITY = 0.6;

  /** The callers of an unpaced loop may be bound by its latency, so its queue must stay short. */
  private static final double UNPACED_CAPACITY = 0.4;

  /** Loops are removed only if the load is below this share of the others' capacity. */
  private static final double SHRINK_FACTOR = 0.93;

  /** Two paced loops with this total load fit one, on which a request costs a fifth less. */
  private static final double MAX_LOAD_FOR_ONE_PACED_LOOP = 1;

  private static final int SHRINK_INTERVAL_COUNT = 20;

  /** The weight of the last interval in a moving average, which hides a collector's pause. */
  private static final double SAMPLE_WEIGHT = 0.25;

  private final int loopCount;
  private final int minPacedCallerCount;
  private int activeCount = 1;
  private boolean paced;
  private double meanTotalLoad;
  private double meanCallerCount;
  private boolean wasSaturated;
  private int lightIntervalCount;

  LoopPolicy(int loopCount, int minPacedCallerCount) {
    this.minPacedCallerCount = minPacedCallerCount;
    this.loopCount = loopCount;
  }

  /**
   * Takes the measurements of one {@link #INTERVAL}.
   *
   * @param totalLoad the sum of the loops' busy time, as a share of the interval
   * @param maxLoad the share of the busiest loop
   */
  void recordInterval(double totalLoad, double maxLoad, long callerCount) {
    meanTotalLoad += SAMPLE_WEIGHT * (totalLoad - meanTotalLoad);
    meanCallerCount += SAMPLE_WEIGHT * (callerCount - meanCallerCount);
    paced = meanCallerCount >= (paced ? minPacedCallerCount / 2 : minPacedCallerCount);

    boolean saturated = maxLoad >= SATURATED_LOAD;
    int requiredCount = countRequiredLoops(meanTotalLoad);
    int sufficientCount =
        paced && meanTotalLoad < MAX_LOAD_FOR_ONE_PACED_LOOP
            ? 1
            : countRequiredLoops(meanTotalLoad / SHRINK_FACTOR);
    lightIntervalCount = sufficientCount < activeCount && !saturated ? lightIntervalCount + 1 : 0;
    if (saturated && wasSaturated) {
      activeCount = Math.min(loopCount, 2 * activeCount);
    } else if (requiredCount > activeCount) {
      activeCount = Math.min(loopCount, requiredCount);
    } else if (lightIntervalCount >= SHRINK_INTERVAL_COUNT) {
      activeCount = Math.max(sufficientCount, (activeCount + 1) / 2);
      // The average is from more loops, and would add one again at once.
      meanTotalLoad = 0;
      lightIntervalCount = 0;
    }
    wasSaturated = saturated;
  }

  private int countRequiredLoops(double totalLoad) {
    double count =
        paced
            ? 1 + (totalLoad - FIRST_PACED_CAPACITY) / FURTHER_PACED_CAPACITY
            : totalLoad / UNPACED_CAPACITY;
    return Math.max(1, (int) Math.ceil(count));
  }

  int getActiveCount() {
    return activeCount;
  }

  boolean isPaced() {
    return paced;
  }
}
