package io.listguard.hadoop.commit;

import io.listguard.client.listing.ListOptions;
import io.listguard.client.listing.Listing;
import io.listguard.client.merge.CommitRules;
import io.listguard.client.merge.CommitRules.ConflictAction;
import io.listguard.client.merge.Move;
import io.listguard.hadoop.common.HadoopErrors;
import io.listguard.hadoop.merge.MergePlanner;
import io.listguard.protocol.listing.ListingEntry;
import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.mapreduce.JobContext;
import org.apache.hadoop.mapreduce.MRJobConfig;
import org.apache.hadoop.mapreduce.TaskAttemptContext;
import org.apache.hadoop.mapreduce.lib.output.FileOutputCommitter;
import org.apache.hadoop.mapreduce.lib.output.FileOutputFormat;
import org.apache.hadoop.mapreduce.lib.output.LazyOutputFormat;

/**
 * The committer of an {@code OutputFormat}, which has no save mode. A job that requires a new
 * output, or found it absent, fails if another job has committed there first.
 *
 * <p>A task may mix formats that use the committer factory with formats that do not, as {@code
 * MultipleOutputs} with Parquet does. Its files are committed whichever kind set the task up.
 */
final class MapReduceCommitter extends AtomicCommitter {
  private static final String NEW_OUTPUT_FLAG = "new-output";

  /** Set without success markers, if another such job may have published to the output. */
  private static final String OVERLAP_FLAG = "overlap";

  private static final String DATA_FILE_PREFIX = "part-";

  private final CommitRules existingOutputRules;
  private final Path stockWorkPath;
  private final Path stockJobPath;
  private volatile boolean taskSetUp;

  MapReduceCommitter(
      Path outputPath, TaskAttemptContext context, String jobId, CommitRules existingOutputRules)
      throws IOException {
    super(outputPath, context, jobId);
    this.existingOutputRules = existingOutputRules;
    stockWorkPath = FileOutputCommitter.getTaskAttemptPath(context, getOutputPath());
    stockJobPath = FileOutputCommitter.getJobAttemptPath(context, getOutputPath());
  }

  @Override
  public void setupJob(JobContext context) throws IOException {
    super.setupJob(context);
    if (!isMarkingSuccess(context)) {
      flagOverlappingJobs(OVERLAP_FLAG);
    }
    Path checkedOutput = FileOutputFormat.getOutputPath(context);
    if (checkedOutput != null
        && checkedOutput.toUri().getPath().equals(getOutputPath().toUri().getPath())) {
      if (!fileSystem.exists(getOutputPath())) {
        client.createDirectories(getStagingPath(NEW_OUTPUT_FLAG));
      } else if (wasAbsentAtSubmission(context)) {
        client.createDirectories(getStagingPath(OVERLAP_FLAG));
        client.createDirectories(getStagingPath(NEW_OUTPUT_FLAG));
      }
    }
  }

  /** A job can wait in a queue for a long time after its format has checked the output. */
  private static boolean wasAbsentAtSubmission(JobContext context) throws IOException {
    Configuration configuration = context.getConfiguration();
    if (configuration.get(MRJobConfig.MAPREDUCE_JOB_DIR) == null) {
      return false;
    }
    try {
      Class<?> format = context.getOutputFormatClass();
      if (format == LazyOutputFormat.class) {
        format = configuration.getClass(LazyOutputFormat.OUTPUT_FORMAT, format);
      }
      return format.getMethod("checkOutputSpecs", JobContext.class).getDeclaringClass()
          == FileOutputFormat.class;
    } catch (ReflectiveOperationException e) {
      throw new IOException("Cannot inspect the output format of " + context.getJobID(), e);
    }
  }

  /**
   * The job's own side files and nested outputs may have created the directory, so the evidence of
   * another job is a data file directly in it, or else the success marker. A partitioned job has
   * its marker in the table's root. Without markers, it is a data file at any depth, or the overlap
   * flag.
   */
  @Override
  protected CommitRules getRules(JobContext context) throws IOException {
    if (!listOwnPaths(stockJobPath, context).isEmpty()) {
      throw new IOException(
          "Tasks of this job used the stock committer in %s, so the job published nothing. Give the driver and the tasks the same settings and token."
              .formatted(stockJobPath));
    }
    deleteStockFiles(context);
    if (!client.exists(getStagingPath(NEW_OUTPUT_FLAG))) {
      return existingOutputRules;
    }
    String output = fileSystem.toClientPath(getOutputPath());
    if (!isMarkingSuccess(context) && listEntries(getOutputPath()).findAny().isEmpty()) {
      return CommitRules.of(output, ConflictAction.REPLACE_IF_EMPTY);
    }
    if (!isMarkingSuccess(context)
        && !hasJobFile(output)
        && !client.exists(getStagingPath(OVERLAP_FLAG))) {
      return CommitRules.APPEND;
    }
    boolean hasOnlySideFiles =
        isMarkingSuccess(context)
            && client.exists(output)
            && listEntries(getOutputPath())
                .noneMatch(
                    entry -> !entry.isDirectory() && entry.name().startsWith(DATA_FILE_PREFIX));
    Path evidence =
        hasOnlySideFiles ? new Path(getOutputPath(), SUCCEEDED_FILE_NAME) : getOutputPath();
    return CommitRules.of(fileSystem.toClientPath(evidence), ConflictAction.FAIL);
  }

  private boolean hasJobFile(String output) throws IOException {
    return HadoopErrors.awaitIfFound(client.listAsync(output, ListOptions.RECURSIVE), output)
        .stream()
        .flatMap(Listing::stream)
        .map(entry -> entry.name().substring(entry.name().lastIndexOf('/') + 1))
        .anyMatch(name -> name.startsWith(DATA_FILE_PREFIX) || name.equals(SUCCEEDED_FILE_NAME));
  }

  @Override
  public synchronized void setupTask(TaskAttemptContext context) throws IOException {
    super.setupTask(context);
    taskSetUp = true;
  }

  @Override
  public Path getWorkPath() throws IOException {
    boolean isStockJob =
        !taskSetUp && !client.exists(getStagedOutputPath()) && fileSystem.exists(stockJobPath);
    return isStockJob ? stockWorkPath : super.getWorkPath();
  }

  @Override
  public synchronized void commitTask(TaskAttemptContext context) throws IOException {
    if (fileSystem.exists(stockWorkPath)) {
      var stockFiles =
          new Move(
              fileSystem.toClientPath(stockWorkPath), fileSystem.toClientPath(super.getWorkPath()));
      client.apply(new MergePlanner(client, CommitRules.APPEND).planBatch(stockFiles));
      deleteStockWorkPath();
    }
    super.commitTask(context);
  }

  @Override
  public void abortTask(TaskAttemptContext context) throws IOException {
    super.abortTask(context);
    deleteStockWorkPath();
  }

  private void deleteStockWorkPath() throws IOException {
    fileSystem.delete(stockWorkPath, /* recursive= */ true);
  }

  @Override
  protected void deleteStockFiles(JobContext context) throws IOException {
    Path attemptsPath = stockWorkPath.getParent();
    if (!fileSystem.exists(attemptsPath)) {
      return;
    }
    for (Path directory : List.of(attemptsPath, stockJobPath)) {
      for (Path path : listOwnPaths(directory, context)) {
        fileSystem.delete(path, /* recursive= */ true);
      }
      deleteIfEmpty(directory);
    }
    deleteIfEmpty(stockJobPath.getParent());
  }

  /** Returns the children of {@code directory} that are named for a task or attempt of this job. */
  private List<Path> listOwnPaths(Path directory, JobContext context) throws IOException {
    // Spark SQL's job context has no id.
    if (context.getJobID() == null) {
      return List.of();
    }
    String jobInfix = context.getJobID().appendTo(new StringBuilder()) + "_";
    return listEntries(directory)
        .filter(entry -> entry.name().contains(jobInfix))
        .map(entry -> new Path(directory, entry.name()))
        .toList();
  }

  private Stream<ListingEntry> listEntries(Path directory) throws IOException {
    String path = fileSystem.toClientPath(directory);
    return HadoopErrors.awaitIfFound(client.listAsync(path), path).stream()
        .flatMap(Listing::stream);
  }
}
