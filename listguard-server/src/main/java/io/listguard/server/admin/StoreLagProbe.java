package io.listguard.server.admin;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.EvictingQueue;
import io.listguard.common.Futures;
import io.listguard.common.Scheduler;
import io.listguard.objectstore.ListRequest;
import io.listguard.objectstore.ObjectStore;
import io.listguard.server.index.common.Periodic;
import java.time.Duration;
import java.util.Comparator;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Measures how long listings miss a copy or delete that the store has acknowledged. It watches one
 * of the reconciler's keys at a time, whose claim keeps it from changing again, and writes nothing.
 */
public final class StoreLagProbe {
  private static final int POLLS_PER_LAG_BOUND = 10;
  private static final int POLL_COUNT = 12;
  private static final int RETAINED_SAMPLE_COUNT = 20;
  private static final Duration DELAY_BETWEEN_SAMPLES = Duration.ofSeconds(30);

  private final Scheduler scheduler;
  private final ObjectStore store;
  private final Duration pollInterval;
  private final AtomicBoolean sampling = new AtomicBoolean();
  private final Queue<Sample> samples = EvictingQueue.create(RETAINED_SAMPLE_COUNT);

  public StoreLagProbe(Scheduler scheduler, ObjectStore store, Duration lagBound) {
    this.scheduler = scheduler;
    this.store = store;
    pollInterval = lagBound.dividedBy(POLLS_PER_LAG_BOUND);
  }

  /** Starts to watch {@code key}, which has just been written or deleted, if a sample is due. */
  public void recordChange(String key, boolean exists) {
    if (sampling.compareAndSet(false, true)) {
      var sample = new Sample(key, exists);
      Periodic.ignoreResult(
          Futures.repeatWhile(sample::pollStore)
              .thenRun(() -> addSample(sample))
              // The reconciler reports a store that fails.
              .exceptionally(failure -> null)
              .thenCompose(unused -> scheduler.sleep(DELAY_BETWEEN_SAMPLES))
              .thenRun(() -> sampling.set(false)));
    }
  }

  private synchronized void addSample(Sample sample) {
    samples.add(sample);
  }

  /** Returns a lower bound for the longest lag among the recent samples, if there is one. */
  synchronized Optional<Duration> getLongestLag() {
    return samples.stream().map(sample -> sample.lag).max(Comparator.naturalOrder());
  }

  private final class Sample {
    private final String key;
    private final boolean exists;
    private final long startNanos = scheduler.nanoTime();
    private Duration lag = Duration.ZERO;

    Sample(String key, boolean exists) {
      this.key = key;
      this.exists = exists;
    }

    /** Continues after a current answer, because the next replica may be stale again. */
    CompletableFuture<Boolean> pollStore() {
      Duration age = Duration.ofNanos(scheduler.nanoTime() - startNanos);
      if (age.compareTo(pollInterval.multipliedBy(POLL_COUNT)) >= 0) {
        return completedFuture(false);
      }
      return store
          .listObjects(ListRequest.ofPrefix(key).withMaxKeys(1))
          .thenCompose(
              page -> {
                if (page.objects().stream().anyMatch(object -> object.key().equals(key))
                    != exists) {
                  lag = age;
                }
                return scheduler.sleep(pollInterval);
              })
          .thenApply(unused -> true);
    }
  }
}
