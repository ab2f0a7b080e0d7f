package io.listguard.testrunner;

import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;

/**
 * Runs jobs on disjoint sets of cores. Jobs start strictly in order, so that small ones cannot
 * starve one that needs many cores. A job that needs more cores than there are gets all of them.
 */
final class JobQueue implements AutoCloseable {
  private static final int POLL_INTERVAL_MILLIS = 200;

  private final int coreCount;
  private final Set<Integer> freeCores;
  private final Duration jobTimeout;
  private final PrintWriter output;
  private final List<RunningJob> runningJobs = new CopyOnWriteArrayList<>();
  private boolean closed;

  JobQueue(List<Integer> cores, Duration jobTimeout, PrintWriter output) {
    this.coreCount = cores.size();
    this.freeCores = new TreeSet<>(cores);
    this.jobTimeout = jobTimeout;
    this.output = output;
  }

  /** Runs every job, also after a failure, and passes each result to {@code listener} at once. */
  List<JobResult> runJobs(List<Job> jobs, Consumer<JobResult> listener)
      throws IOException, InterruptedException {
    Queue<Job> waitingJobs = new ArrayDeque<>(jobs);
    List<JobResult> results = new ArrayList<>();
    while (results.size() < jobs.size()) {
      startJobs(waitingJobs);
      Thread.sleep(POLL_INTERVAL_MILLIS);
      for (RunningJob running : List.copyOf(runningJobs)) {
        Optional<JobResult> result = running.pollResult(jobTimeout);
        if (result.isPresent()) {
          runningJobs.remove(running);
          freeCores.addAll(running.getCores());
          results.add(result.get());
          listener.accept(result.get());
        }
      }
    }
    return results;
  }

  private synchronized void startJobs(Queue<Job> waitingJobs) throws IOException {
    while (!closed && !waitingJobs.isEmpty()) {
      int requiredCount = Math.min(coreCount, waitingJobs.element().coreCount());
      if (freeCores.size() < requiredCount) {
        return;
      }
      List<Integer> cores = freeCores.stream().limit(requiredCount).toList();
      cores.forEach(freeCores::remove);
      runningJobs.add(new RunningJob(waitingJobs.remove(), cores, output));
    }
  }

  /** Kills the running jobs, and starts no more. A shutdown hook may call it. */
  @Override
  public synchronized void close() {
    closed = true;
    runningJobs.forEach(RunningJob::killProcesses);
  }
}
