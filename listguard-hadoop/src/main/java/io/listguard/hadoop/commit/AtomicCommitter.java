package io.listguard.hadoop.commit;

import com.google.common.collect.ImmutableSet;
import io.listguard.client.CreateOptions;
import io.listguard.client.ListGuardClient;
import io.listguard.hadoop.ListGuardFileSystem;
import io.listguard.hadoop.commit.TreeMerge.Move;
import java.io.IOException;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.mapreduce.JobContext;
import org.apache.hadoop.mapreduce.MRJobConfig;
import org.apache.hadoop.mapreduce.TaskAttemptContext;
import org.apache.hadoop.mapreduce.TaskID;
import org.apache.hadoop.mapreduce.lib.output.FileOutputCommitter;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Publishes all files of a job at one instant. The job is staged beside its output directory:
 *
 * <pre>
 * _temporary-JOB/JOB_ATTEMPT/attempts/TASK_ATTEMPT/output/   the files of a running attempt
 * _temporary-JOB/JOB_ATTEMPT/attempts/TASK_ATTEMPT/marker
 * _temporary-JOB/JOB_ATTEMPT/committed/TASK                  the marker of the attempt that won
 * _temporary-JOB/JOB_ATTEMPT/output/                         the files of all committed tasks
 * </pre>
 *
 * <p>Invariant: the job's output holds all files of at most one attempt of each task, because an
 * attempt moves its files and its marker in one batch, and the marker replaces nothing. The job
 * commit renames {@code committed/} first, after which no attempt can commit.
 *
 * <p>The superclass is inactive; Spark asks only a {@link FileOutputCommitter} for its work path.
 */
public class AtomicCommitter extends FileOutputCommitter {
  private static final Logger LOG = LoggerFactory.getLogger(AtomicCommitter.class);

  private final ListGuardFileSystem fileSystem;
  private final ListGuardClient client;
  private final Path outputDirectory;
  private final Path jobDirectory;
  private final Path attemptDirectory;
  private final String jobAttemptPath;

  /** Creates a committer. {@code jobId} is unique, and equal in the job's driver and tasks. */
  public AtomicCommitter(Path outputPath, TaskAttemptContext context, String jobId)
      throws IOException {
    super(null, context);
    if (!(outputPath.getFileSystem(context.getConfiguration())
        instanceof ListGuardFileSystem listGuard)) {
      throw new IOException("Expected a listguard:// output path, got " + outputPath);
    }
    fileSystem = listGuard;
    client = fileSystem.getClient();
    outputDirectory = fileSystem.makeQualified(outputPath);
    Path parent = Objects.requireNonNullElse(outputDirectory.getParent(), outputDirectory);
    jobDirectory = new Path(parent, PENDING_DIR_NAME + "-" + jobId);
    int jobAttempt = context.getConfiguration().getInt(MRJobConfig.APPLICATION_ATTEMPT_ID, 0);
    jobAttemptPath = fileSystem.toClientPath(jobDirectory) + "/" + jobAttempt;
    attemptDirectory =
        new Path(jobDirectory, jobAttempt + "/attempts/" + context.getTaskAttemptID());
  }

  /** Returns the paths that the job commit deletes at the instant at which it publishes. */
  protected Collection<Path> getReplacedPaths() {
    return List.of();
  }

  /** Returns whether each partition that the job wrote replaces the existing one. */
  protected boolean isReplacingPartitions() {
    return false;
  }

  @Override
  public Path getOutputPath() {
    return outputDirectory;
  }

  @Override
  public Path getWorkPath() {
    return new Path(attemptDirectory, "output");
  }

  @Override
  public void setupJob(JobContext context) throws IOException {
    for (String name : List.of("/attempts", "/committed", "/output")) {
      client.createDirectories(jobAttemptPath + name);
    }
  }

  @Override
  public void setupTask(TaskAttemptContext context) throws IOException {
    String attemptPath = fileSystem.toClientPath(attemptDirectory);
    client.createDirectory(attemptPath);
    client.createDirectory(attemptPath + "/output");
    client.put(attemptPath + "/marker", new byte[0], CreateOptions.EXCLUSIVE);
  }

  /** An attempt without files commits too, so that it excludes the other attempts. */
  @Override
  public boolean needsTaskCommit(TaskAttemptContext context) {
    return true;
  }

  @Override
  public void commitTask(TaskAttemptContext context) throws IOException {
    String attemptPath = fileSystem.toClientPath(attemptDirectory);
    TaskID task = context.getTaskAttemptID().getTaskID();
    String marker = jobAttemptPath + "/committed/" + task.getTaskType() + "-" + task.getId();
    new TreeMerge(client, Set.of(), /* replacePartitions= */ false)
        .mergeOnce(
            new Move(attemptPath + "/output", jobAttemptPath + "/output"),
            new Move(attemptPath + "/marker", marker));
  }

  @Override
  public void abortTask(TaskAttemptContext context) throws IOException {
    fileSystem.delete(attemptDirectory, /* recursive= */ true);
  }

  @Override
  public void commitJob(JobContext context) throws IOException {
    var marker = new Move(jobAttemptPath + "/sealed", jobAttemptPath + "/published");
    client.rename(jobAttemptPath + "/committed", marker.source());
    String stagedOutput = jobAttemptPath + "/output";
    if (context.getConfiguration().getBoolean(SUCCESSFUL_JOB_OUTPUT_DIR_MARKER, true)) {
      client.put(stagedOutput + "/" + SUCCEEDED_FILE_NAME, new byte[0], CreateOptions.OVERWRITE);
    }
    Set<String> deletedPaths =
        getReplacedPaths().stream()
            .map(fileSystem::toClientPath)
            .collect(ImmutableSet.toImmutableSet());
    new TreeMerge(client, deletedPaths, isReplacingPartitions())
        .mergeOnce(new Move(stagedOutput, fileSystem.toClientPath(outputDirectory)), marker);
    try {
      cleanupJob(context);
    } catch (IOException e) {
      LOG.warn("The job is committed, but {} was not deleted", jobDirectory, e);
    }
  }

  @Override
  @SuppressWarnings("deprecation") // The inherited abortJob calls it.
  public void cleanupJob(JobContext context) throws IOException {
    fileSystem.delete(jobDirectory, /* recursive= */ true);
  }

  @Override
  @SuppressWarnings("deprecation") // Its replacement delegates to it.
  public boolean isRecoverySupported() {
    return false;
  }

  @Override
  public boolean isCommitJobRepeatable(JobContext context) {
    return false;
  }
}
