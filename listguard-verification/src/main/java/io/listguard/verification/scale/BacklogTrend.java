package io.listguard.verification.scale;

import com.google.common.math.PairedStatsAccumulator;

/** The least-squares line through samples of the backlog. It needs samples of two times. */
final class BacklogTrend {
  private final PairedStatsAccumulator samples = new PairedStatsAccumulator();

  void addSample(double seconds, long itemCount) {
    samples.add(seconds, (double) itemCount);
  }

  double getSlopePerSecond() {
    return samples.leastSquaresFit().slope();
  }

  /** Returns the line's rise from the first sample to the last, relative to the mean backlog. */
  double getRisePercent() {
    double seconds = samples.xStats().max() - samples.xStats().min();
    return 100 * getSlopePerSecond() * seconds / Math.max(1, samples.yStats().mean());
  }
}
