package io.listguard.verification.scale;

import java.util.Map;

/** Open-loop streams of calls, each of which checks its answers. */
interface MeasuredWorkload {
  /** One stream. Each arrival makes {@code readCount} listings, lookups and opens on average. */
  record Arrivals(String name, double perSecond, double readCount, OpenLoop.Call call) {}

  /** Returns the latencies that the calls record themselves. */
  Latencies getLatencies();

  /** Returns growing totals by the name of their rate. They add to a figure of the same name. */
  Map<String, Double> readTotals();
}
