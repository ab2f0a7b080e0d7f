package io.listguard.hadoop;

import static io.listguard.hadoop.CommitterJob.listFiles;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.listguard.hadoop.commit.AtomicCommitter;
import io.listguard.protocol.wire.Right;
import io.listguard.testing.KnownIssue;
import java.io.IOException;
import java.util.List;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.mapreduce.MRJobConfig;
import org.apache.hadoop.mapreduce.lib.output.FileOutputCommitter;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A job without committer settings commits atomically, and an explicit choice is kept. */
class DefaultCommitterIT {
  private final String parent = SharedCluster.createUniquePath();

  /** PySpark does not find the service file of a jar in {@code --jars}. */
  @Test
  void generatedConfigurationNamesTheFileSystem() {
    assertThat(SharedCluster.createConfiguration().get("fs.listguard.impl"))
        .isEqualTo(ListGuardFileSystem.class.getName());
  }

  @Test
  void jobOfAnUnknownEngineKeepsTheStockCommitter() throws IOException {
    CommitterJob job = createSubmittedJob(parent + "/table");
    assertThat(job.createCommitter(0)).isInstanceOf(AtomicCommitter.class);

    job.configuration.unset(MRJobConfig.MAPREDUCE_JOB_DIR);

    assertThat(job.createCommitter(0)).isExactlyInstanceOf(FileOutputCommitter.class);
  }

  @Test
  @KnownIssue(id = "non-atomic-jobs", failure = "files of a failed job")
  void failedJobOfAnUnknownEnginePublishesNothing() throws IOException {
    CommitterJob job = createSubmittedJob(parent + "/table");
    job.configuration.unset(MRJobConfig.MAPREDUCE_JOB_DIR);

    job.setupJob().runTask(0, "part-0").abortJob();

    assertThat(listFiles(parent)).as("files of a failed job").isEmpty();
  }

  @Test
  void jobWithASideFileAndNoSuccessMarkerCommits() throws IOException {
    CommitterJob job = createSubmittedJob(parent + "/table");
    job.configuration.setBoolean(FileOutputCommitter.SUCCESSFUL_JOB_OUTPUT_DIR_MARKER, false);
    job.setupJob().runTask(0, "part-0", parent + "/table/side");

    assertThatCode(job::commitJob).doesNotThrowAnyException();
    assertThat(listFiles(parent)).containsExactly("table/part-0", "table/side");
  }

  @Test
  @KnownIssue(id = "default-committer-limits", failure = "was created while this job ran")
  void jobWithASideFileThatIsNamedAsADataFileCommits() throws IOException {
    CommitterJob job = createSubmittedJob(parent + "/table");
    job.setupJob().runTask(0, "part-0", parent + "/table/part-side");

    assertThatCode(job::commitJob).doesNotThrowAnyException();
  }

  @Test
  void taskThatWouldReplaceAnotherTasksFileFails() throws IOException {
    CommitterJob job = createSubmittedJob(parent + "/table").setupJob();
    job.runTask(0, "day=1/shared");

    assertThatIOException()
        .isThrownBy(() -> job.runTask(1, "day=1/shared"))
        .withMessageContaining("day=1/shared");
  }

  @Test
  void jobThatCannotWriteBesideItsOutputKeepsTheStockCommitter() throws IOException {
    SharedCluster.getFileSystem().mkdirs(new Path(parent));
    CommitterJob job = createSubmittedJob(parent + "/table");
    job.configuration.set(
        "fs.listguard.token", SharedCluster.createToken(Right.RIGHT_WRITE, parent + "/table"));
    job.configuration.setBoolean("fs.listguard.impl.disable.cache", true);

    assertThat(job.createCommitter(0)).isExactlyInstanceOf(FileOutputCommitter.class);
    job.setupJob().runTask(0, "part-0").commitJob();
    assertThat(listFiles(parent)).containsExactly("table/_SUCCESS", "table/part-0");
  }

  @Test
  @Tag("external-clients")
  void defaultsApplyOnSpark3() throws Exception {
    checkCommitters(SparkPrograms.getSpark3Output("DefaultCommitterJobs"), "none");
  }

  @Test
  @Tag("spark")
  void defaultsApplyOnSpark4() throws Exception {
    checkCommitters(SparkPrograms.getSpark4Output("DefaultCommitterJobs"), "s3a,listguard");
  }

  private static void checkCommitters(List<String> lines, String recursiveListingSchemes) {
    assertThat(lines)
        .containsExactly(
            "parquet atomic 2",
            "orc atomic 2",
            "text atomic 2",
            "stock_algorithm stock 2",
            "own_committer stock 2",
            "own_factory stock 2",
            "summary stock 2",
            "custom_location stock 2",
            "custom_location stock 2",
            "custom_location stock 2",
            "rdd atomic 2",
            "rdd atomic 2",
            "rdd_dataset atomic 2",
            "stock_driver stock 2",
            "mapreduce atomic 4",
            "no_extensions atomic 2",
            "hive refused",
            "outage_after_commit OutcomeUnknownException",
            "own_protocol stock 2",
            "own_protocol_text atomic 2",
            recursiveListingSchemes);
  }

  private static CommitterJob createSubmittedJob(String output) {
    SharedCluster.getFileSystem();
    var job = new CommitterJob(output, 1);
    job.configuration.set(
        CommitterDefaults.FACTORY_KEY,
        SharedCluster.createConfiguration().get(CommitterDefaults.FACTORY_KEY));
    job.configuration.set(MRJobConfig.MAPREDUCE_JOB_DIR, "/submitted");
    return job;
  }
}
