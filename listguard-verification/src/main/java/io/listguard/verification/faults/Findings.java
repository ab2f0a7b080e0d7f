package io.listguard.verification.faults;

import com.google.common.base.Ascii;
import com.google.common.collect.Lists;
import io.listguard.common.Futures;
import io.listguard.verification.history.AvailabilityChecker;
import io.listguard.verification.history.AvailabilityChecker.Outage;
import io.listguard.verification.history.Call;
import io.listguard.verification.history.LinearizabilityChecker;
import io.listguard.verification.history.Operation;
import io.listguard.verification.history.Result;
import io.listguard.verification.history.Violation;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.LocalTime;
import java.time.ZoneId;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.SortedMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** Checks finished histories, and collects the events, counts and violations of a run. */
final class Findings {
  static final String CHECKED_OPERATION_COUNT = "checked_operation_count";
  static final String FAULT_COUNT = "fault_count";
  static final String OBSERVED_PRUNE_COUNT = "observed_prune_count";

  private static final int MAX_EVENT_CHARS = 1000;

  private final Path outputDirectory;
  private final PrintWriter progress;
  private final List<Violation> violations = new CopyOnWriteArrayList<>();
  private final List<Outage> outages = new CopyOnWriteArrayList<>();
  private final SortedMap<String, Long> counts = new ConcurrentSkipListMap<>();

  private volatile boolean requiresAnswers;

  Findings(Path outputDirectory, PrintWriter progress) {
    this.outputDirectory = outputDirectory;
    this.progress = progress;
  }

  /** Makes every refused call and every unknown outcome a violation. */
  void requireAnswers() {
    requiresAnswers = true;
  }

  /** Checks the history of {@code subtree}, and saves it if a check fails. */
  void checkSubtree(Subtree subtree) {
    List<Operation> operations = subtree.history().getOperations();
    operations.stream().filter(Operation::wasSent).forEach(this::countOperation);
    List<Violation> found =
        Stream.of(
                LinearizabilityChecker.checkHistory(operations),
                AvailabilityChecker.checkRefusals(operations, outages),
                AvailabilityChecker.checkAnswers(operations).filter(unused -> requiresAnswers),
                AvailabilityChecker.checkDurations(operations, Subtree.CALL_TIMEOUT))
            .flatMap(Optional::stream)
            .toList();
    if (!found.isEmpty()) {
      saveHistory(subtree.path(), operations);
      found.forEach(this::addViolation);
    }
  }

  /** Appends one line per event to the history file of {@code path}. */
  void saveHistory(String path, List<?> events) {
    appendLines(
        "history" + path.replace('/', '-') + ".txt", Lists.transform(events, Object::toString));
  }

  private void countOperation(Operation operation) {
    Result result = operation.result();
    if (result.isAnswer()) {
      counts.merge(
          "longest_answer_ms",
          TimeUnit.NANOSECONDS.toMillis(operation.endNanos() - operation.startNanos()),
          Math::max);
    }
    if (result instanceof Result.Refused refused) {
      incrementCount("refused_" + refused.code().name().toLowerCase(Locale.ROOT) + "_count");
    } else {
      incrementCount(result.isAnswer() ? CHECKED_OPERATION_COUNT : "unknown_outcome_count");
    }
    if (operation.call() instanceof Call.AtomicBatch batch
        && batch.steps().size() >= Scenarios.BATCH_NAMES.size()) {
      incrementCount(
          "large_batch_" + Ascii.toLowerCase(result.getClass().getSimpleName()) + "_count");
    }
    if (result instanceof Result.Applied) {
      incrementCount("checked_mutation_count");
      if (operation.call() instanceof Call.AtomicBatch) {
        incrementCount("checked_batch_count");
      } else if (operation.call() instanceof Call.ConditionalPut) {
        incrementCount("checked_conditional_write_count");
      }
    } else if (result instanceof Result.Listed listed) {
      incrementCount("checked_listing_count");
      var list = (Call.ListDirectory) operation.call();
      if (!list.startAfter().isEmpty()) {
        incrementCount("checked_start_after_listing_count");
      }
      if (list.pageSize() > 0 && listed.entries().size() > list.pageSize()) {
        incrementCount("checked_paged_listing_count");
      }
    }
    if (outages.stream().anyMatch(outage -> outage.containsTime(operation.startNanos()))) {
      incrementCount("started_without_quorum_count");
    }
  }

  void addViolation(Violation violation) {
    violations.add(violation);
    logEvent("VIOLATION " + violation);
  }

  void addFailure(Throwable failure) {
    addViolation(new Violation(Violation.Kind.NO_PROGRESS, Futures.unwrap(failure).toString()));
  }

  void recordFault(String description) {
    incrementCount(FAULT_COUNT);
    logEvent(
        "fault %s after %d checked operations"
            .formatted(description, getCount(CHECKED_OPERATION_COUNT)));
  }

  /** Fails the run if it did too little to prove anything. */
  void requireCount(String name, long minimum) {
    long count = counts.computeIfAbsent(name, unused -> 0L);
    if (count < minimum) {
      addViolation(
          new Violation(
              Violation.Kind.INCONCLUSIVE,
              name + " is " + count + ", expected at least " + minimum));
    }
  }

  void addOutage(Outage outage) {
    outages.add(outage);
  }

  void incrementCount(String name) {
    addCount(name, 1);
  }

  void addCount(String name, long increment) {
    counts.merge(name, increment, Long::sum);
  }

  /** Logs with the wall clock of the nodes' logs and the monotonic clock of the histories. */
  synchronized void logEvent(String event) {
    String line =
        "%1$tT.%1$tL %2$s"
            .formatted(
                LocalTime.now(ZoneId.systemDefault()),
                Ascii.truncate(event, MAX_EVENT_CHARS, "..."));
    progress.println(line);
    progress.flush();
    appendLines("events.log", List.of(System.nanoTime() + " " + line));
  }

  List<Violation> getViolations() {
    return violations;
  }

  long getCount(String name) {
    return counts.getOrDefault(name, 0L);
  }

  SortedMap<String, Long> getCounts() {
    return counts;
  }

  private void appendLines(String fileName, List<String> lines) {
    try {
      Files.write(
          outputDirectory.resolve(fileName),
          lines,
          StandardOpenOption.CREATE,
          StandardOpenOption.APPEND);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
