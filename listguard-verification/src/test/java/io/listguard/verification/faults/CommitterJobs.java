package io.listguard.verification.faults;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.groupingBy;
import static org.apache.hadoop.mapreduce.lib.output.FileOutputCommitter.SUCCEEDED_FILE_NAME;

import com.google.common.collect.Comparators;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.listguard.client.HadoopKeys;
import io.listguard.common.ValueType;
import io.listguard.hadoop.commit.AtomicCommitterFactory;
import io.listguard.protocol.wire.ErrorCode;
import io.listguard.verification.faults.CommitterJob.Outcome;
import io.listguard.verification.history.Call;
import io.listguard.verification.history.Result;
import io.listguard.verification.history.Violation;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;

/**
 * Pairs of concurrent jobs with the atomic committer, and a reader of their tables.
 *
 * <p>Invariant: a table has each row of a committed job once, no row of a failed job or of another
 * table, and all or none of the rows of any other job. Of two jobs that found it absent, it has the
 * rows of at most one.
 */
final class CommitterJobs {
  private static final Duration READ_INTERVAL = Duration.ofMillis(500);

  private enum JobPair {
    /** A scheduler submits one job twice. */
    STARTED_TWICE,
    /** A second application master starts while the first one still runs. */
    RESTARTED,
    /** One job writes two tables in one directory. */
    SIBLING_OUTPUTS,
    /** Two jobs append to a table that exists. */
    APPENDS;

    /** Names the count of the pairs of this kind in which a job committed. */
    String formatCountName() {
      return "committer_" + ValueType.formatConstant(this).replace('-', '_') + "_count";
    }
  }

  private final Configuration configuration = new Configuration();
  private final FaultRun run;
  private final Workload workload;

  private CommitterJobs(FaultRun run, Workload workload) {
    this.run = run;
    this.workload = workload;
    Map<String, String> environment = run.getEnvironment();
    HadoopKeys.VARIABLES_BY_KEY.forEach(
        (key, variable) -> {
          if (environment.containsKey(variable)) {
            configuration.set(key, environment.get(variable));
          }
        });
    configuration.set(
        "mapreduce.outputcommitter.factory.scheme.listguard",
        AtomicCommitterFactory.class.getName());
  }

  static void addWorkers(FaultRun run) {
    for (JobPair pair : JobPair.values()) {
      run.requireCount(pair.formatCountName());
      run.addWorkers(
          workload -> {
            var jobs = new CommitterJobs(run, workload);
            workload.startLoop(() -> jobs.runPair(pair), run.getLagBound().multipliedBy(2));
          });
    }
  }

  private void runPair(JobPair pair) {
    Subtree subtree = workload.getDirectory().createAuthoritativeSubtree();
    var parent = new Path(run.getEnvironment().get("LISTGUARD_URI") + subtree.path());
    var table = new Path(parent, "orders");
    if (pair == JobPair.APPENDS) {
      subtree.executeUntilAnswered(new Call.CreateDirectory(subtree.path() + "/orders"));
    }
    List<CommitterJob> jobs =
        List.of(
            createJob(table, 1, 0),
            switch (pair) {
              case STARTED_TWICE, APPENDS -> createJob(table, 2, 0);
              case RESTARTED -> createJob(table, 1, 1);
              case SIBLING_OUTPUTS -> createJob(new Path(parent, "customers"), 1, 0);
            });
    jobs.forEach(CommitterJob::setUpJob);
    var running =
        CompletableFuture.allOf(
            jobs.stream()
                .map(
                    job ->
                        CompletableFuture.runAsync(
                            () -> job.finishJob(workload), workload.getThreads()))
                .toArray(CompletableFuture<?>[]::new));
    boolean ended;
    do {
      Scenarios.sleepUpTo(READ_INTERVAL);
      ended = running.isDone();
    } while (checkTables(pair, jobs) && !ended);
    running.join();
    if (jobs.stream().anyMatch(job -> job.getOutcome() == Outcome.COMMITTED)) {
      run.getFindings().incrementCount(pair.formatCountName());
    }
  }

  private CommitterJob createJob(Path table, int jobId, int applicationAttempt) {
    try {
      return new CommitterJob(configuration, table, jobId, applicationAttempt);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns false after a violation. */
  private boolean checkTables(JobPair pair, List<CommitterJob> jobs) {
    return jobs.stream().collect(groupingBy(CommitterJob::getTable)).entrySet().stream()
        .allMatch(entry -> checkTable(pair, entry.getKey(), entry.getValue()));
  }

  private boolean checkTable(JobPair pair, Path table, List<CommitterJob> jobs) {
    // Outcomes precede the read, and that of a job is the best of its application attempts.
    Map<Integer, Outcome> outcomes = new TreeMap<>();
    Map<Integer, List<String>> rowsByJob = new TreeMap<>();
    for (CommitterJob job : jobs) {
      outcomes.merge(job.getJobId(), job.getOutcome(), Comparators::max);
      rowsByJob.put(job.getJobId(), job.getRows());
    }
    Multiset<String> rows = HashMultiset.create();
    Set<String> fileNames = new TreeSet<>();
    Subtree.repeatUntilAnswered("A read of " + table, () -> readTable(table, rows, fileNames));

    Multiset<String> expectedRows = HashMultiset.create();
    int publishedCount = 0;
    for (Map.Entry<Integer, List<String>> job : rowsByJob.entrySet()) {
      Outcome outcome = outcomes.get(job.getKey());
      if (outcome == Outcome.COMMITTED
          || (outcome == Outcome.UNKNOWN && rows.contains(job.getValue().get(0)))) {
        expectedRows.addAll(job.getValue());
        publishedCount++;
      }
    }
    run.getFindings().addCount("checked_row_count", rows.size());
    if (rows.equals(expectedRows)
        && publishedCount <= (pair == JobPair.APPENDS ? jobs.size() : 1)
        && fileNames.contains(SUCCEEDED_FILE_NAME) == (publishedCount > 0)) {
      return true;
    }
    run.getFindings()
        .addViolation(
            new Violation(
                Violation.Kind.WRONG_ROWS,
                "%s: %s has %d rows, of which %d are its own, in %s. Each job has %d rows, and the outcomes are %s"
                    .formatted(
                        pair,
                        table,
                        rows.size(),
                        rows.stream().filter(row -> row.startsWith(table.getName())).count(),
                        fileNames,
                        jobs.get(0).getRows().size(),
                        outcomes)));
    return false;
  }

  /** Replaces {@code rows} and {@code fileNames} with those of one snapshot of {@code table}. */
  private Result readTable(Path table, Multiset<String> rows, Set<String> fileNames) {
    rows.clear();
    fileNames.clear();
    try {
      FileSystem fileSystem = table.getFileSystem(configuration);
      if (fileSystem.exists(table)) {
        for (var files = fileSystem.listFiles(table, true); files.hasNext(); ) {
          Path file = files.next().getPath();
          fileNames.add(file.getName());
          try (InputStream input = fileSystem.open(file)) {
            new String(input.readAllBytes(), UTF_8).lines().forEach(rows::add);
          }
        }
      }
      return new Result.Applied();
    } catch (FileNotFoundException e) {
      // No job deletes a file or a table.
      throw new UncheckedIOException(e);
    } catch (IOException e) {
      return Subtree.delayRetry(new Result.Refused(ErrorCode.UNAVAILABLE));
    }
  }
}
