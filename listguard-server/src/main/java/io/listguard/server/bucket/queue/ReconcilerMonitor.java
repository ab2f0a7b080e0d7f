package io.listguard.server.bucket.queue;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import io.listguard.common.Futures;
import io.listguard.common.Scheduler;
import io.listguard.common.ValueType;
import io.listguard.objectstore.ObjectStoreException;
import io.listguard.protocol.wire.Backlog;
import io.listguard.protocol.wire.NodeStatus;
import io.listguard.protocol.wire.ReconcilerStatus;
import io.listguard.server.index.common.Periodic;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Tags;
import java.time.Duration;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The metrics and alarms of the queue partitions that this node scans. */
public final class ReconcilerMonitor {
  private static final Logger LOG = LoggerFactory.getLogger(ReconcilerMonitor.class);
  private static final Duration LAG_ALARM_DURATION = Duration.ofHours(1);
  private static final Duration STORE_ALARM_DURATION = Duration.ofMinutes(1);
  private static final Duration LOG_INTERVAL = Duration.ofSeconds(10);

  public enum Event {
    WRITTEN_OBJECT,
    DELETED_OBJECT,
    DELETED_STAGING_OBJECT,
    PRUNED_TOMBSTONE,
    IMPORTED_ENTRY,
    MISSING_OBJECT,
    FAILED_REQUEST
  }

  /** A warning that lasts for some time after its latest cause. */
  private final class Alarm {
    private final Duration duration;
    private String message = "";
    private long raisedNanos;

    Alarm(Duration duration) {
      this.duration = duration;
    }

    synchronized void raise(String newMessage) {
      if (message.isEmpty() || scheduler.nanoTime() - raisedNanos > LOG_INTERVAL.toNanos()) {
        LOG.warn("{}", newMessage);
        message = newMessage;
        raisedNanos = scheduler.nanoTime();
      }
    }

    synchronized boolean isRaised() {
      return !message.isEmpty() && scheduler.nanoTime() - raisedNanos < duration.toNanos();
    }

    synchronized void addTo(NodeStatus.Builder status) {
      if (isRaised()) {
        status.addWarnings(message);
      }
    }
  }

  private final Scheduler scheduler;
  private final Map<WorkScanner.QueuePartition, ScanSummary> summaries = new LinkedHashMap<>();
  private final Map<Event, Counter> eventCounters = new EnumMap<>(Event.class);
  private final Counter lagViolations;
  private final Alarm lagAlarm = new Alarm(LAG_ALARM_DURATION);
  private final Alarm storeAlarm = new Alarm(STORE_ALARM_DURATION);
  private final Alarm missingObjectAlarm = new Alarm(LAG_ALARM_DURATION);
  private volatile List<String> hiddenKeys = List.of();
  private volatile BiConsumer<String, Boolean> storeChangeObserver = (key, exists) -> {};

  public ReconcilerMonitor(Scheduler scheduler, MeterRegistry metrics) {
    this.scheduler = scheduler;
    lagViolations = metrics.counter("listguard.store.lag.violations");
    for (Event event : Event.values()) {
      eventCounters.put(
          event,
          metrics.counter("listguard.reconciler.events", "event", ValueType.formatConstant(event)));
    }
    for (WorkQueue queue : WorkQueue.values()) {
      metrics.gauge(
          "listguard.reconciler.backlog",
          Tags.of("queue", queue.getMetricTag()),
          this,
          monitor -> (double) monitor.countItems(queue));
    }
    metrics.gauge(
        "listguard.reconciler.backlog.age.seconds",
        this,
        monitor -> (double) monitor.getStatus().getBacklogAgeSeconds());
    metrics.gauge("listguard.hidden.objects", this, monitor -> (double) monitor.hiddenKeys.size());
    metrics.gauge(
        "listguard.reconciler.problems",
        this,
        monitor -> (double) monitor.getStatus().getBacklog().getProblemCount());
  }

  public void countEvent(Event event) {
    countEvents(event, 1);
  }

  public void countEvents(Event event, int count) {
    requireNonNull(eventCounters.get(event)).increment(count);
  }

  public void setStoreChangeObserver(BiConsumer<String, Boolean> observer) {
    storeChangeObserver = observer;
  }

  public void reportStoreChange(String key, boolean exists) {
    storeChangeObserver.accept(key, exists);
  }

  public void setHiddenObjects(List<String> keys) {
    hiddenKeys = keys;
  }

  public void reportLagViolation(String observation) {
    lagViolations.increment();
    lagAlarm.raise(
        "Lag violation: "
            + observation
            + ". Either store.lag-bound is too low, or the key was changed directly");
  }

  /** Counts a file that was removed because its object at {@code key} had been deleted directly. */
  public void reportMissingObject(String key) {
    countEvent(Event.MISSING_OBJECT);
    missingObjectAlarm.raise(
        "Files were removed because their objects had been deleted from the bucket, such as '/%s'. A lifecycle rule may do that. 'listguard fsck --repair' removes the others"
            .formatted(key));
  }

  /** Handles the failure of work that a later scan repeats. */
  public @Nullable Void reportFailure(Throwable failure) {
    if (Futures.unwrap(failure) instanceof ObjectStoreException e) {
      storeAlarm.raise("The reconciler cannot use the store: " + e.getMessage());
    } else {
      Periodic.ignoreResult(CompletableFuture.failedFuture(failure));
    }
    return null;
  }

  synchronized void recordScan(WorkScanner.QueuePartition queuePartition, ScanSummary summary) {
    summaries.put(queuePartition, summary);
  }

  private synchronized long countItems(WorkQueue queue) {
    long unvisitedCount =
        queue == WorkQueue.SLOT_TASKS
            ? summaries.values().stream().mapToLong(summary -> summary.unvisitedCount).sum()
            : 0;
    return unvisitedCount
        + Maps.filterKeys(summaries, queuePartition -> queuePartition.queue() == queue)
            .values()
            .stream()
            .mapToLong(summary -> summary.itemCount)
            .sum();
  }

  private synchronized ReconcilerStatus getStatus() {
    var backlog = new BacklogBuilder();
    summaries.forEach(
        (queuePartition, summary) -> {
          backlog.addPending(queuePartition.queue(), summary.itemCount - summary.problemCount);
          backlog.addPending(WorkQueue.SLOT_TASKS, summary.unvisitedCount);
          backlog.addProblems(summary.problemCount, summary.sampleProblem);
        });
    long overdueNanos =
        summaries.values().stream().mapToLong(summary -> summary.overdueNanos).max().orElse(0);
    return ReconcilerStatus.newBuilder()
        .setBacklog(backlog.build())
        .setBacklogAgeSeconds(Duration.ofNanos(overdueNanos).toSeconds())
        .setPrunedTombstoneCount(
            (long) requireNonNull(eventCounters.get(Event.PRUNED_TOMBSTONE)).count())
        .setLagViolationCount((long) lagViolations.count())
        .setHiddenObjectCount(hiddenKeys.size())
        .setMissingObjectCount(
            (long) requireNonNull(eventCounters.get(Event.MISSING_OBJECT)).count())
        .build();
  }

  public void fillStatus(NodeStatus.Builder status) {
    Backlog backlog = status.setReconciler(getStatus()).getReconciler().getBacklog();
    lagAlarm.addTo(status);
    storeAlarm.addTo(status);
    missingObjectAlarm.addTo(status);
    List<String> hidden = hiddenKeys;
    if (!hidden.isEmpty()) {
      status.addWarnings(
          "The bucket has at least %d hidden objects, which no listing shows, such as '%s'. Run 'listguard fsck' for their names"
              .formatted(hidden.size(), hidden.get(0)));
    }
    if (backlog.getProblemCount() > 0) {
      status.addWarnings(
          backlog.getProblemCount()
              + " paths cannot converge, for example: "
              + backlog.getProblems(0));
    }
  }
}
