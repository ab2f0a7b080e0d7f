package io.listguard.hadoop;

import static io.listguard.hadoop.CommitterJob.listFiles;
import static org.apache.hadoop.fs.contract.ContractTestUtils.touch;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.listguard.client.Batch;
import io.listguard.hadoop.commit.AtomicCommitter;
import io.listguard.hadoop.commit.AtomicCommitterFactory;
import io.listguard.hadoop.commit.RedefinitionMarker;
import io.listguard.testing.KnownIssue;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.mapreduce.JobStatus;
import org.apache.hadoop.mapreduce.TaskAttemptContext;
import org.apache.hadoop.mapreduce.TaskAttemptID;
import org.apache.hadoop.mapreduce.TaskType;
import org.apache.hadoop.mapreduce.lib.output.FileOutputCommitter;
import org.apache.hadoop.mapreduce.lib.output.PathOutputCommitter;
import org.apache.hadoop.mapreduce.lib.output.PathOutputCommitterFactory;
import org.apache.hadoop.mapreduce.task.TaskAttemptContextImpl;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

@ParameterizedClass(name = "isParentMerged = {0}")
@ValueSource(booleans = {false, true})
class AtomicCommitterIT {
  private final ListGuardFileSystem fileSystem = SharedCluster.getFileSystem();
  private final String parent;
  private final Path table;
  private final Configuration configuration = SharedCluster.createConfiguration();
  private Attempt driver;

  @AutoClose("shutdownNow")
  private final ExecutorService threads = Executors.newCachedThreadPool();

  private record Attempt(PathOutputCommitter committer, TaskAttemptContext context) {
    Attempt commitTask() throws IOException {
      committer.commitTask(context);
      return this;
    }

    Attempt commitJob() throws IOException {
      committer.commitJob(context);
      return this;
    }
  }

  AtomicCommitterIT(boolean isParentMerged) throws IOException {
    parent =
        isParentMerged ? SharedCluster.createMergedDirectory() : SharedCluster.createUniquePath();
    table = new Path(SharedCluster.getUri() + parent + "/table");
  }

  @BeforeEach
  void setUpJob() throws IOException {
    configuration.set(
        "mapreduce.outputcommitter.factory.scheme.listguard",
        AtomicCommitterFactory.class.getName());
    driver = createAttempt(0, 0);
    driver.committer().setupJob(driver.context());
  }

  @Test
  void insertThatPassedItsCheckBeforeARedefinitionPublishesNothing() throws IOException {
    fileSystem.mkdirs(table);
    var marker = new RedefinitionMarker(fileSystem, table, "overwrite");
    TaskAttemptContext context = driver.context();
    var insert =
        new AtomicCommitter(table, context, "insert") {
          @Override
          protected void checkPlannedCommit(Batch batch) throws IOException {
            marker.guardInsert(getJobDirectory(), batch);
            marker.blockInserts(parent + "/staged-overwrite");
          }
        };
    insert.setupJob(context);

    assertThatIOException()
        .isThrownBy(() -> insert.commitJob(context))
        .withMessageContaining("is redefining the table");
    assertThat(CommitterJob.listFiles(parent + "/table")).isEmpty();
  }

  @Test
  void onlyOneAttemptOfEachTaskIsPublished() throws IOException {
    Attempt winner = writeFiles(0, 0, "day=1/winner");
    Attempt speculative = writeFiles(0, 1, "day=1/duplicate", "day=2/duplicate");
    Attempt aborted = writeFiles(1, 0, "day=1/aborted");
    Attempt straggler = writeFiles(2, 0, "day=1/late");
    winner.commitTask();
    assertThatIOException().isThrownBy(speculative::commitTask);
    aborted.committer().abortTask(aborted.context());
    writeFiles(1, 1, "day=1/retried").commitTask();
    assertThat(fileSystem.exists(table)).isFalse();

    driver.commitJob();

    assertThatIOException().isThrownBy(straggler::commitTask);
    assertThat(listFiles(parent))
        .containsExactly("table/_SUCCESS", "table/day=1/retried", "table/day=1/winner");
  }

  @Test
  void readerSeesAllOfAnAppendOrNone() throws Exception {
    touch(fileSystem, new Path(table, "_SUCCESS"));
    touch(fileSystem, new Path(table, "day=1/old"));
    int taskCount = 20;
    List<Callable<Attempt>> commits = new ArrayList<>();
    for (int task = 0; task < taskCount; task++) {
      commits.add(writeFiles(task, 0, "day=1/" + task, "day=2/hour=0/" + task)::commitTask);
    }
    for (Future<Attempt> commit : threads.invokeAll(commits)) {
      commit.get();
    }

    Future<Attempt> jobCommit = threads.submit(driver::commitJob);
    while (!jobCommit.isDone()) {
      assertThat(listFiles(parent + "/table").size()).isIn(2, 2 + 2 * taskCount);
    }

    jobCommit.get();
    assertThat(listFiles(parent)).hasSize(2 + 2 * taskCount);
  }

  @Test
  void retryReplacesAnAttemptThatCommittedWithoutReportingSuccess() throws IOException {
    writeFiles(0, 0, "day=1/part-0", "day=2/lost").commitTask();
    writeFiles(1, 0, "day=2/part-1").commitTask();
    writeFiles(0, 1, "day=1/part-0", "day=3/hour=0/lost").commitTask();
    Attempt paused = writeFiles(0, 3, "day=1/paused");

    writeFiles(0, 2, "day=1/part-0", "day=4/retried").commitTask().commitTask();

    assertThatIOException().isThrownBy(paused::commitTask);
    driver.commitJob();
    assertThat(listFiles(parent + "/table"))
        .containsExactly("_SUCCESS", "day=1/part-0", "day=2/part-1", "day=4/retried");
    assertThat(fileSystem.exists(new Path(table, "day=3")))
        .as("a directory of a replaced attempt")
        .isFalse();
  }

  /** The committer gets the same calls as for the retry of an attempt that was declared failed. */
  @Test
  @KnownIssue(id = "late-task-attempt", failure = "files after a late speculative attempt")
  void firstAttemptWinsOverASpeculativeOneThatStartsAfterItsCommit() throws IOException {
    writeFiles(0, 0, "first").commitTask();
    var unused = catchThrowable(writeFiles(0, 1, "speculative")::commitTask);

    driver.commitJob();

    assertThat(listFiles(parent + "/table"))
        .as("files after a late speculative attempt")
        .containsExactly("_SUCCESS", "first");
  }

  @Test
  void jobFailsIfATaskUsedTheStockCommitter() throws IOException {
    configuration.setInt(FileOutputCommitter.FILEOUTPUTCOMMITTER_ALGORITHM_VERSION, 1);
    TaskAttemptContext context = createAttempt(0, 0).context();
    var stockCommitter = new FileOutputCommitter(table, context);
    touch(fileSystem, new Path(stockCommitter.getWorkPath(), "part-0"));
    stockCommitter.commitTask(context);

    assertThatIOException().isThrownBy(driver::commitJob).withMessageContaining("stock committer");
    driver.committer().abortJob(driver.context(), JobStatus.State.FAILED);

    assertThat(listFiles(parent)).isEmpty();
  }

  @Test
  @KnownIssue(id = "failed-job-leaves-directory", failure = "entries after the last abort")
  void taskThatWritesAfterItsJobsAbortLeavesNoDirectory() throws IOException {
    Attempt running = writeFiles(0, 0, "early");
    driver.committer().abortJob(driver.context(), JobStatus.State.FAILED);
    touch(fileSystem, new Path(running.committer().getWorkPath(), "late"));
    running.committer().abortTask(running.context());

    assertThat(fileSystem.listStatus(table.getParent()))
        .as("entries after the last abort")
        .noneMatch(status -> status.getPath().getName().startsWith("_temporary"));
  }

  @Test
  void wildcardsMatchNoStagedPath() throws IOException {
    writeFiles(0, 0, "day=1/committed").commitTask();
    writeFiles(1, 0, "day=1/running");

    for (int depth = 1; depth <= 7; depth++) {
      assertThat(fileSystem.globStatus(new Path(parent + "/*".repeat(depth)))).isEmpty();
    }
  }

  /** A reader with its own glob implementation filters only the names below the matches. */
  @Test
  void namesInsideTheStagingDirectoryAreHidden() throws IOException {
    writeFiles(0, 0, "committed").commitTask();
    writeFiles(1, 0, "running");

    assertThat(listFiles(parent)).isNotEmpty().allMatch(name -> name.matches("(_[^/]*/){3}.*"));
  }

  @Test
  void nameClashPublishesNothing() throws IOException {
    touch(fileSystem, new Path(table, "part-0"));
    writeFiles(0, 0, "part-0", "part-1").commitTask();

    assertThatIOException().isThrownBy(driver::commitJob).withMessageContaining("part-0");
    driver.committer().abortJob(driver.context(), JobStatus.State.FAILED);

    assertThat(listFiles(parent)).containsExactly("table/part-0");
  }

  private Attempt createAttempt(int task, int attempt) throws IOException {
    var context =
        new TaskAttemptContextImpl(
            configuration, new TaskAttemptID("test", 1, TaskType.MAP, task, attempt));
    return new Attempt(PathOutputCommitterFactory.createCommitter(table, context), context);
  }

  private Attempt writeFiles(int task, int attemptNumber, String... names) throws IOException {
    Attempt attempt = createAttempt(task, attemptNumber);
    attempt.committer().setupTask(attempt.context());
    for (String name : names) {
      touch(fileSystem, new Path(attempt.committer().getWorkPath(), name));
    }
    return attempt;
  }
}
