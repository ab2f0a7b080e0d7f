package io.listguard.testrunner;

import com.google.common.base.Stopwatch;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.common.util.concurrent.Uninterruptibles;
import io.listguard.testrunner.TestEvent.EventType;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.RandomAccessFile;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Watches one job, prints its failures as they happen, and decides whether it has passed. */
final class RunningJob {
  private static final int LOG_TAIL_BYTES = 6000;
  private static final Duration THREAD_DUMP_DELAY = Duration.ofSeconds(1);

  private final Job job;
  private final List<Integer> cores;
  private final PrintWriter output;
  private final PinnedProcess process;
  private final Stopwatch stopwatch = Stopwatch.createStarted();
  private final List<String> problems = new ArrayList<>();
  private List<TestEvent> events = List.of();

  RunningJob(Job job, List<Integer> cores, PrintWriter output) throws IOException {
    this.job = job;
    this.cores = cores;
    this.output = output;
    this.process = new PinnedProcess(job, cores);
  }

  List<Integer> getCores() {
    return cores;
  }

  void killProcesses() {
    process.killSession();
  }

  /** Returns the result once the job has exited or exceeded {@code timeout}. */
  Optional<JobResult> pollResult(Duration timeout) throws IOException {
    boolean alive = process.isAlive();
    if (alive && stopwatch.elapsed().compareTo(timeout) < 0) {
      readNewEvents();
      return Optional.empty();
    }
    if (alive) {
      process.requestThreadDump();
      Uninterruptibles.sleepUninterruptibly(THREAD_DUMP_DELAY);
    }
    killProcesses();
    readNewEvents();
    if (alive) {
      reportProblem("exceeded its timeout of " + timeout.toSeconds() + " s", readLogTail());
    } else if (process.getExitStatus() != 0) {
      reportProblem("exited with status " + process.getExitStatus(), readLogTail());
    }
    compareWithExpectedTests();
    if (problems.isEmpty()) {
      MoreFiles.deleteRecursively(job.getScratchDirectory(), RecursiveDeleteOption.ALLOW_INSECURE);
    }
    return Optional.of(new JobResult(job, stopwatch.elapsed(), events, problems));
  }

  private void readNewEvents() throws IOException {
    int previousCount = events.size();
    events = job.readEvents();
    for (TestEvent event : events.subList(previousCount, events.size())) {
      if (event.type() == EventType.FAILED) {
        reportProblem(event.name() + " failed", event.detail());
      }
    }
  }

  private void compareWithExpectedTests() {
    Multiset<String> reportedIds = HashMultiset.create();
    events.stream()
        .filter(event -> event.type() == EventType.EXECUTED || event.type() == EventType.SKIPPED)
        .forEach(event -> reportedIds.add(event.id()));
    List<String> missingNames = new ArrayList<>();
    for (TestEvent test : job.expectedTests()) {
      if (!reportedIds.remove(test.id())) {
        missingNames.add(test.name());
      }
    }
    if (!missingNames.isEmpty()) {
      reportProblem(
          "did not execute " + missingNames.size() + " of its discovered tests",
          String.join("\n", missingNames));
    }
    if (!reportedIds.isEmpty()) {
      reportProblem("executed unexpected tests", String.join("\n", reportedIds));
    }
  }

  private void reportProblem(String problem, String detail) {
    problems.add(problem);
    output.printf(
        "FAILURE in %s: %s%n  log: %s%n%s",
        job.name(), problem, job.getLogFile(), detail.indent(4));
  }

  private String readLogTail() throws IOException {
    try (var log = new RandomAccessFile(job.getLogFile().toFile(), "r")) {
      byte[] tail = new byte[(int) Math.min(LOG_TAIL_BYTES, log.length())];
      log.seek(log.length() - tail.length);
      log.readFully(tail);
      return new String(tail, StandardCharsets.UTF_8);
    }
  }
}
