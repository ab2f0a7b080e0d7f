package io.listguard.verification.faults;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.listguard.client.OutcomeUnknownException;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.mapreduce.JobStatus;
import org.apache.hadoop.mapreduce.MRJobConfig;
import org.apache.hadoop.mapreduce.TaskAttemptContext;
import org.apache.hadoop.mapreduce.TaskAttemptID;
import org.apache.hadoop.mapreduce.TaskType;
import org.apache.hadoop.mapreduce.lib.output.FileOutputFormat;
import org.apache.hadoop.mapreduce.lib.output.PathOutputCommitter;
import org.apache.hadoop.mapreduce.lib.output.PathOutputCommitterFactory;
import org.apache.hadoop.mapreduce.task.TaskAttemptContextImpl;

/**
 * One application attempt of a job with one output. It calls the committer as MapReduce does, with
 * speculative and retried tasks. Every attempt of a task writes the same rows under new file names.
 */
final class CommitterJob {
  private static final int TASK_COUNT = 3;
  private static final int PARTITION_COUNT = 2;
  private static final int ROWS_PER_FILE = 50;
  private static final int MAX_TASK_ATTEMPTS = 4;

  /** What the driver was told, in ascending order of evidence that the job is published. */
  enum Outcome {
    FAILED,
    UNKNOWN,
    COMMITTED
  }

  private final AtomicInteger nextTaskAttempt = new AtomicInteger();
  private final Configuration configuration;
  private final Path table;
  private final int jobId;
  private final int applicationAttempt;
  private final TaskAttemptContext driverContext;
  private final PathOutputCommitter driver;
  private volatile boolean failed;
  private volatile Outcome outcome = Outcome.UNKNOWN;

  CommitterJob(Configuration baseConfiguration, Path table, int jobId, int applicationAttempt)
      throws IOException {
    this.table = table;
    this.jobId = jobId;
    this.applicationAttempt = applicationAttempt;
    configuration = new Configuration(baseConfiguration);
    configuration.set(FileOutputFormat.OUTDIR, table.toString());
    configuration.setInt(MRJobConfig.APPLICATION_ATTEMPT_ID, applicationAttempt);
    driverContext = createContext(0);
    driver = PathOutputCommitterFactory.createCommitter(table, driverContext);
  }

  Path getTable() {
    return table;
  }

  int getJobId() {
    return jobId;
  }

  /** Returns {@code UNKNOWN} until the job has ended. */
  Outcome getOutcome() {
    return outcome;
  }

  List<String> getRows() {
    return IntStream.range(0, TASK_COUNT * PARTITION_COUNT)
        .mapToObj(file -> generateRows(file / PARTITION_COUNT, file % PARTITION_COUNT))
        .flatMap(List::stream)
        .toList();
  }

  private List<String> generateRows(int task, int partition) {
    return IntStream.range(0, ROWS_PER_FILE)
        .mapToObj(row -> "%s,%d,%d,%d,%d".formatted(table.getName(), jobId, task, partition, row))
        .toList();
  }

  void setUpJob() {
    try {
      driver.setupJob(driverContext);
    } catch (IOException e) {
      failed = true;
    }
  }

  /** Runs the tasks, and then commits or aborts the job. */
  void finishJob(Workload workload) {
    for (int i = 0; i < TASK_COUNT && !failed; i++) {
      int task = i;
      var commitCount = new AtomicInteger();
      workload.runThreads(
          Scenarios.getRandom().nextInt(1, 3),
          () -> {
            for (int attempt = 0;
                attempt < MAX_TASK_ATTEMPTS && commitCount.get() == 0;
                attempt++) {
              commitCount.addAndGet(runTaskAttempt(task) ? 1 : 0);
            }
          });
      failed = commitCount.get() == 0;
    }
    outcome = failed ? Outcome.FAILED : commitJob();
    if (outcome != Outcome.COMMITTED) {
      abortJob();
    }
  }

  /** Returns whether the attempt's commit succeeded. */
  private boolean runTaskAttempt(int task) {
    TaskAttemptContext context = createContext(task);
    try {
      PathOutputCommitter committer = PathOutputCommitterFactory.createCommitter(table, context);
      committer.setupTask(context);
      try {
        for (int partition = 0; partition < PARTITION_COUNT; partition++) {
          String name =
              "day=%d/part-%s-%d"
                  .formatted(partition, context.getTaskAttemptID(), applicationAttempt);
          writeRows(new Path(committer.getWorkPath(), name), generateRows(task, partition));
        }
        committer.commitTask(context);
        return true;
      } catch (IOException e) {
        committer.abortTask(context);
        return false;
      }
    } catch (IOException e) {
      return false;
    }
  }

  private void writeRows(Path file, List<String> rows) throws IOException {
    try (OutputStream output = file.getFileSystem(configuration).create(file, false)) {
      output.write(String.join("\n", rows).getBytes(UTF_8));
    }
  }

  private Outcome commitJob() {
    try {
      driver.commitJob(driverContext);
      return Outcome.COMMITTED;
    } catch (OutcomeUnknownException e) {
      return Outcome.UNKNOWN;
    } catch (IOException e) {
      return Outcome.FAILED;
    }
  }

  private void abortJob() {
    try {
      driver.abortJob(driverContext, JobStatus.State.FAILED);
    } catch (IOException e) {
      // The staging directory stays, as that of a killed driver does.
    }
  }

  private TaskAttemptContext createContext(int task) {
    var attemptId =
        new TaskAttemptID("faults", jobId, TaskType.MAP, task, nextTaskAttempt.getAndIncrement());
    return new TaskAttemptContextImpl(configuration, attemptId);
  }
}
