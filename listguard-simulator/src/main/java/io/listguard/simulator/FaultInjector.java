package io.listguard.simulator;

import io.listguard.common.Futures;
import io.listguard.common.Scheduler;
import io.listguard.common.Settings;
import io.listguard.s3api.S3Exception;
import io.listguard.s3api.S3Operation;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Counts the requests of one process, and applies latency, throttling and request faults. */
final class FaultInjector {
  /** The {@code topLevelPrefix} ends at the key's first slash, and is empty without one. */
  private record CounterKey(S3Operation operation, String topLevelPrefix) {}

  private final Scheduler scheduler;
  private final Function<Duration, CompletableFuture<Void>> sleep;
  private final Map<CounterKey, LongAdder> requestCounts = new ConcurrentHashMap<>();
  private final Map<String, Integer> prefixCounts = new HashMap<>();
  private long prefixCountSecond;
  private volatile Behavior behavior;

  FaultInjector(Scheduler scheduler, Settings settings) {
    this(scheduler, scheduler::sleep, settings);
  }

  /** {@code sleep} delays the responses. */
  FaultInjector(
      Scheduler scheduler, Function<Duration, CompletableFuture<Void>> sleep, Settings settings) {
    this.sleep = sleep;
    this.scheduler = scheduler;
    this.behavior = Behavior.parse(settings);
  }

  Behavior getBehavior() {
    return behavior;
  }

  synchronized void configure(Map<String, String> changes) {
    Settings.of("simulator", changes).checkKeys(SimulatorSettings.BEHAVIOR);
    behavior = Behavior.parse(behavior.settings().withAll(changes));
  }

  Map<String, Long> getRequestCounts(Predicate<String> topLevelPrefixFilter) {
    Map<String, Long> counts = new TreeMap<>();
    requestCounts.forEach(
        (key, count) -> {
          if (topLevelPrefixFilter.test(key.topLevelPrefix())) {
            counts.merge(key.operation().name(), count.sum(), Long::sum);
          }
        });
    return counts;
  }

  <T> CompletableFuture<T> run(
      S3Operation operation, String key, boolean hasBody, Supplier<CompletableFuture<T>> request) {
    var counterKey = new CounterKey(operation, key.substring(0, key.indexOf('/') + 1));
    requestCounts.computeIfAbsent(counterKey, unused -> new LongAdder()).increment();
    Behavior current = behavior;
    CompletableFuture<T> result = Futures.call(() -> applyFaults(current, key, hasBody, request));
    long meanNanos = current.latency().toNanos();
    return meanNanos == 0
        ? result
        : sleep
            .apply(Duration.ofNanos(meanNanos / 2 + scheduler.getRandom().nextLong(meanNanos)))
            .thenCompose(unused -> result);
  }

  private <T> CompletableFuture<T> applyFaults(
      Behavior current, String key, boolean hasBody, Supplier<CompletableFuture<T>> request) {
    if (draw(current.throttleRate())
        || (current.prefixRateLimit() > 0 && countInPrefix(key) > current.prefixRateLimit())) {
      throw new S3Exception(S3Exception.Code.SLOW_DOWN, "Reduce the request rate");
    }
    failAtRate(current.errorRate());
    if (draw(current.lateRequestRate())) {
      return applyLate(current.lateRequestDelay(), request);
    }
    if (hasBody && draw(current.slowBodyRate())) {
      return applyLate(current.slowBodyDelay(), request);
    }
    return !draw(current.lostReplyRate())
        ? request.get()
        : request
            .get()
            .handle(
                (value, failure) -> {
                  throw new S3Exception(S3Exception.Code.NO_RESPONSE, "Simulated lost reply");
                });
  }

  private <T> CompletableFuture<T> applyLate(
      Duration maxDelay, Supplier<CompletableFuture<T>> request) {
    Duration delay = Duration.ofNanos(scheduler.getRandom().nextLong(maxDelay.toNanos() + 1));
    scheduler.schedule(
        delay, () -> Futures.addCallback(Futures.call(request), unused -> {}, unused -> {}));
    return CompletableFuture.failedFuture(
        new S3Exception(S3Exception.Code.NO_RESPONSE, "Simulated late request"));
  }

  void failAtRate(double rate) {
    if (draw(rate)) {
      throw new S3Exception(S3Exception.Code.INTERNAL_ERROR, "Simulated failure");
    }
  }

  private boolean draw(double rate) {
    return rate > 0 && scheduler.getRandom().nextDouble() < rate;
  }

  private synchronized int countInPrefix(String key) {
    long second = scheduler.currentTimeMillis() / 1000;
    if (second != prefixCountSecond) {
      prefixCountSecond = second;
      prefixCounts.clear();
    }
    return prefixCounts.merge(key.substring(0, key.lastIndexOf('/') + 1), 1, Integer::sum);
  }
}
