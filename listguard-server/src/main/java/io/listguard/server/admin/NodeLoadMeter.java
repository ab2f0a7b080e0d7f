package io.listguard.server.admin;

import com.google.common.primitives.Doubles;
import com.sun.management.OperatingSystemMXBean;
import io.listguard.protocol.wire.ErrorCode;
import io.listguard.server.replication.proto.NodeLoad;
import io.listguard.server.replication.topology.SparePlanner;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.Collection;
import java.util.function.DoubleSupplier;

/**
 * Compares this node's metrics with the limits at which {@link SparePlanner} spreads the load over
 * all nodes. They are well below the node's capacity, so that it has headroom until then.
 */
public final class NodeLoadMeter {
  public static final Duration INTERVAL = Duration.ofMillis(250);

  private static final double MAX_CPU_SHARE = 0.7;
  private static final double MAX_CONNECTION_SHARE = 0.5;
  private static final double MAX_CALLS_PER_SECOND = 15_000;

  /** Half of a network of 1 Gbit/s. */
  private static final double MAX_LISTING_BYTES_PER_SECOND = 60e6;

  private static final double MAX_REFUSALS_PER_SECOND = 4;

  // The reconciler's limits are per node, so more leaders work faster.
  private static final double MAX_IMPORTED_ENTRIES_PER_SECOND = 10_000;
  private static final double MAX_BACKLOG_AGE_SECONDS = 60;

  /** The weight of one interval in a moving average, which hides single large replies. */
  private static final double SAMPLE_WEIGHT = 0.25;

  private static final class Rate {
    private final DoubleSupplier total;
    private double lastTotal;
    private double mean;

    Rate(DoubleSupplier total) {
      this.total = total;
      lastTotal = total.getAsDouble();
    }

    double update(double seconds) {
      double current = total.getAsDouble();
      mean += SAMPLE_WEIGHT * ((current - lastTotal) / seconds - mean);
      lastTotal = current;
      return mean;
    }
  }

  private final double maxCpuNanosPerSecond;
  private final double maxConnectionCount;
  private final Rate cpuNanos;
  private final Rate calls;
  private final Rate listingBytes;
  private final Rate refusals;
  private final Rate importedEntries;
  private final Gauge connections;
  private final Gauge backlogAge;
  private long lastNanos = System.nanoTime();

  /** {@code metrics} must already have the meters of the client port and of the reconciler. */
  public NodeLoadMeter(MeterRegistry metrics, int coreCount, int connectionLimit) {
    maxCpuNanosPerSecond = MAX_CPU_SHARE * coreCount * 1e9;
    maxConnectionCount = MAX_CONNECTION_SHARE * connectionLimit;
    var system = (OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
    cpuNanos = new Rate(system::getProcessCpuTime);
    Collection<Timer> timers = metrics.get("listguard.request.duration").timers();
    calls = new Rate(() -> timers.stream().mapToLong(Timer::count).sum());
    listingBytes = createRate(metrics.get("listguard.listing.sent.bytes").counter());
    refusals =
        createRate(
            metrics
                .get("listguard.request.failures")
                .tag("code", ErrorCode.OVERLOADED.name())
                .counter());
    importedEntries =
        createRate(
            metrics.get("listguard.reconciler.events").tag("event", "imported-entry").counter());
    connections = metrics.get("listguard.connections").gauge();
    backlogAge = metrics.get("listguard.reconciler.backlog.age.seconds").gauge();
  }

  private static Rate createRate(Counter counter) {
    return new Rate(counter::count);
  }

  /** Is called once per {@link #INTERVAL}. */
  public synchronized NodeLoad measureLoad() {
    long nowNanos = System.nanoTime();
    double seconds = Math.max(1, nowNanos - lastNanos) / 1e9;
    lastNanos = nowNanos;
    double callRate = calls.update(seconds);
    double traffic =
        Doubles.max(
            callRate / MAX_CALLS_PER_SECOND,
            listingBytes.update(seconds) / MAX_LISTING_BYTES_PER_SECOND,
            refusals.update(seconds) / MAX_REFUSALS_PER_SECOND,
            importedEntries.update(seconds) / MAX_IMPORTED_ENTRIES_PER_SECOND,
            connections.value() / maxConnectionCount,
            backlogAge.value() / MAX_BACKLOG_AGE_SECONDS);
    return NodeLoad.newBuilder()
        .setCallsPerSecond((int) callRate)
        .setCpuPercent(toPercent(cpuNanos.update(seconds) / maxCpuNanosPerSecond))
        .setTrafficPercent(toPercent(traffic))
        .build();
  }

  private static int toPercent(double share) {
    return (int) (SparePlanner.FULL_LOAD_PERCENT * share);
  }
}
