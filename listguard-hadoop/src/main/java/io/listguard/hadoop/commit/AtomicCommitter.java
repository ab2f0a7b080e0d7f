package io.listguard.hadoop.commit;

import io.listguard.client.Batch;
import io.listguard.client.CreateOptions;
import io.listguard.client.DeleteMode;
import io.listguard.client.ListGuardClient;
import io.listguard.client.ListGuardException;
import io.listguard.client.listing.ListOptions;
import io.listguard.client.merge.CommitRules;
import io.listguard.client.merge.Move;
import io.listguard.hadoop.GuardedPaths;
import io.listguard.hadoop.ListGuardFileSystem;
import io.listguard.hadoop.merge.MarkedBatch;
import io.listguard.hadoop.merge.MergePlanner;
import io.listguard.protocol.JobDirectories;
import io.listguard.protocol.listing.ListingEntry;
import io.listguard.protocol.wire.ErrorCode;
import java.io.IOException;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;
import org.apache.hadoop.fs.FileAlreadyExistsException;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.mapreduce.JobContext;
import org.apache.hadoop.mapreduce.MRJobConfig;
import org.apache.hadoop.mapreduce.TaskAttemptContext;
import org.apache.hadoop.mapreduce.TaskID;
import org.apache.hadoop.mapreduce.lib.output.FileOutputCommitter;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Publishes all files of a job's output at one instant. They are staged beside the output
 * directory, in one of the {@link JobDirectories}:
 *
 * <pre>
 * _JOB_ATTEMPT/_started/                        created by the one job that owns this id
 * _JOB_ATTEMPT/_attempts/TASK_ATTEMPT/output/   the files of a running attempt
 * _JOB_ATTEMPT/_attempts/TASK_ATTEMPT/marker    its {@link TaskManifest}
 * _JOB_ATTEMPT/_committed/TASK-INDEX            the marker of each commit of a task, from 0
 * _JOB_ATTEMPT/_output/                         the files of all committed tasks
 * _published/                                   the marker of the job attempt that won
 * </pre>
 *
 * <p>Invariant: the output receives all files of at most one attempt of each task, from at most one
 * attempt of the job, because each commit is a {@link MarkedBatch}. The job commit first renames
 * {@code committed/} to {@code sealed/}, after which no task can commit.
 *
 * <p>The superclass is inactive; Spark asks only a {@link FileOutputCommitter} for its work path.
 */
public class AtomicCommitter extends FileOutputCommitter {
  private static final Logger LOG = LoggerFactory.getLogger(AtomicCommitter.class);

  private enum JobState {
    /** This instance has not set up the job, though another one may have. */
    INITIAL,
    STARTED,
    /** The staging directory belongs to another job. */
    REFUSED,
    PUBLISHED
  }

  protected final ListGuardFileSystem fileSystem;
  protected final ListGuardClient client;
  private final Path outputDirectory;
  private final String jobId;
  private final Path jobDirectory;
  private final int jobAttempt;
  private final String jobAttemptPath;
  private final Move jobMarker;

  /** Lets the job commit and its cleanup share one wait in a shared directory. */
  private final ListGuardClient commitClient;

  private final MarkedBatch jobCommit;
  private final Path attemptDirectory;
  private volatile JobState state = JobState.INITIAL;
  private int earlierCommitCount;
  private boolean taskCommitted;

  /** Creates a committer. {@code jobId} is equal in the job's driver and tasks. */
  public AtomicCommitter(Path outputPath, TaskAttemptContext context, String jobId)
      throws IOException {
    super(null, context);
    fileSystem =
        GuardedPaths.findFileSystem(outputPath, context.getConfiguration())
            .orElseThrow(
                () ->
                    new IOException(
                        "Expected an output path that goes through ListGuard, got " + outputPath));
    client = fileSystem.getClient();
    outputDirectory = fileSystem.makeQualified(outputPath);
    this.jobId = jobId;
    jobDirectory = getJobDirectory(outputDirectory, jobId);
    jobAttempt = context.getConfiguration().getInt(MRJobConfig.APPLICATION_ATTEMPT_ID, 0);
    String jobPath = fileSystem.toClientPath(jobDirectory);
    jobAttemptPath = jobPath + "/" + JobDirectories.formatAttemptName(jobAttempt);
    jobMarker = new Move(getStagingPath("sealed"), jobPath + "/_published");
    commitClient = client.createDeferringView();
    jobCommit = new MarkedBatch(commitClient, jobMarker);
    attemptDirectory =
        new Path(
            jobDirectory,
            JobDirectories.formatAttemptName(jobAttempt)
                + "/_attempts/"
                + context.getTaskAttemptID());
  }

  static Path getJobDirectory(Path output, String jobId) {
    return new Path(
        Objects.requireNonNullElse(output.getParent(), output),
        JobDirectories.formatName(output.getName(), jobId));
  }

  /** Returns the rules of the job commit, or throws to refuse it. Every new plan calls it again. */
  protected CommitRules getRules(JobContext context) throws IOException {
    return CommitRules.APPEND;
  }

  /**
   * Throws to refuse the job commit, or adds conditions to {@code batch}. It runs after each plan
   * has read the output directory.
   */
  protected void checkPlannedCommit(Batch batch) throws IOException {}

  protected final Path getJobDirectory() {
    return jobDirectory;
  }

  /** Returns the client path of {@code name} in the directory of this attempt of the job. */
  protected final String getStagingPath(String name) {
    return jobAttemptPath + "/_" + name;
  }

  protected final String getStagedOutputPath() {
    return getStagingPath("output");
  }

  protected static boolean isMarkingSuccess(JobContext context) {
    return context.getConfiguration().getBoolean(SUCCESSFUL_JOB_OUTPUT_DIR_MARKER, true);
  }

  @Override
  public final Path getOutputPath() {
    return outputDirectory;
  }

  @Override
  public Path getWorkPath() throws IOException {
    return new Path(attemptDirectory, "output");
  }

  @Override
  public void setupJob(JobContext context) throws IOException {
    if (state != JobState.STARTED) {
      state = JobState.REFUSED;
      if (client.exists(jobMarker.destination()) || !tryStartJob()) {
        throw new FileAlreadyExistsException(
            "A job with the same id writes to %s, or did not clean up. If it has ended, delete %s."
                .formatted(outputDirectory, jobDirectory));
      }
      state = JobState.STARTED;
    }
    for (String name : List.of("attempts", "committed", "output")) {
      client.createDirectories(getStagingPath(name));
    }
    JobEngine.INSTANCE.setJobId(outputDirectory, jobId);
  }

  private boolean tryStartJob() throws IOException {
    client.createDirectories(jobAttemptPath);
    try {
      client.createDirectory(getStagingPath("started"));
      return true;
    } catch (ListGuardException e) {
      ignoreCodes(e, ErrorCode.ALREADY_EXISTS);
      return false;
    }
  }

  /**
   * Creates the directory {@code flagName} for this job and every other that is staged for the same
   * output, if there is another. Of two jobs that call this after their setup, the later finds the
   * earlier unless that has ended.
   */
  protected final void flagOverlappingJobs(String flagName) throws IOException {
    for (String jobPath : listJobPaths(fileSystem, outputDirectory)) {
      if (!jobPath.equals(fileSystem.toClientPath(jobDirectory))) {
        client.createDirectories(getStagingPath(flagName));
        try {
          for (ListingEntry attempt : client.list(jobPath)) {
            tryCreateDirectory(jobPath + "/" + attempt.name() + "/_" + flagName);
          }
        } catch (ListGuardException e) {
          ignoreCodes(e, ErrorCode.NOT_FOUND);
        }
      }
    }
  }

  /** Returns the client paths of the staging directories of all jobs that write {@code output}. */
  static List<String> listJobPaths(ListGuardFileSystem fileSystem, Path output) throws IOException {
    Path parent = Objects.requireNonNullElse(output.getParent(), output);
    return fileSystem
        .getClient()
        .list(
            fileSystem.toClientPath(parent),
            ListOptions.CHILDREN.withNamePrefix(JobDirectories.NAME_PREFIX))
        .stream()
        .filter(job -> JobDirectories.isJobName(job.name(), output.getName()))
        .map(job -> fileSystem.toClientPath(new Path(parent, job.name())))
        .toList();
  }

  private void tryCreateDirectory(String path) throws IOException {
    try {
      client.createDirectory(path);
    } catch (ListGuardException e) {
      ignoreCodes(e, ErrorCode.NOT_FOUND, ErrorCode.ALREADY_EXISTS);
    }
  }

  @Override
  public synchronized void setupTask(TaskAttemptContext context) throws IOException {
    String attemptPath = fileSystem.toClientPath(attemptDirectory);
    client.createDirectory(attemptPath);
    client.createDirectory(attemptPath + "/output");
    while (client.exists(getTaskMarkerPath(context, earlierCommitCount))) {
      earlierCommitCount++;
    }
  }

  private String getTaskMarkerPath(TaskAttemptContext context, int commitIndex) {
    TaskID task = context.getTaskAttemptID().getTaskID();
    return getStagingPath(
        "committed/" + task.getTaskType() + "-" + task.getId() + "-" + commitIndex);
  }

  /** An attempt without files commits too, so that it excludes the other attempts. */
  @Override
  public boolean needsTaskCommit(TaskAttemptContext context) {
    return true;
  }

  /**
   * Replaces an attempt that committed before {@link #setupTask}, which the engine has therefore
   * declared failed. Fails if another attempt has committed since.
   */
  @Override
  public synchronized void commitTask(TaskAttemptContext context) throws IOException {
    if (taskCommitted) {
      return;
    }
    String attemptPath = fileSystem.toClientPath(attemptDirectory);
    var output = new Move(attemptPath + "/output", getStagedOutputPath());
    var marker = new Move(attemptPath + "/marker", getTaskMarkerPath(context, earlierCommitCount));
    new TaskManifest(client, marker.source()).writePaths(output);
    new MarkedBatch(client, marker)
        .applyOnce(
            () -> {
              Batch batch = new MergePlanner(client, CommitRules.APPEND).planBatch(output);
              if (earlierCommitCount > 0) {
                new TaskManifest(client, getTaskMarkerPath(context, earlierCommitCount - 1))
                    .addDeletes(batch);
              }
              return batch;
            });
    if (client.exists(marker.source())) {
      throw new IOException(
          "Cannot commit %s: another attempt of its task committed while it ran"
              .formatted(context.getTaskAttemptID()));
    }
    taskCommitted = true;
  }

  @Override
  public void abortTask(TaskAttemptContext context) throws IOException {
    fileSystem.delete(attemptDirectory, /* recursive= */ true);
  }

  /** May be repeated after a failure, and on the same instance also after a success. */
  @Override
  public synchronized void commitJob(JobContext context) throws IOException {
    if (state == JobState.PUBLISHED) {
      return;
    }
    if (state == JobState.REFUSED) {
      throw new IOException("Cannot commit " + outputDirectory + ": setupJob failed");
    }
    var output = new Move(getStagedOutputPath(), fileSystem.toClientPath(outputDirectory));
    jobCommit.applyOnce(
        () -> {
          sealOutput(context);
          Batch batch = new MergePlanner(client, getRules(context)).planBatch(output);
          checkPlannedCommit(batch);
          return batch;
        });
    state = JobState.PUBLISHED;
    JobEngine.INSTANCE.setJobId(outputDirectory, null);
    try {
      commitClient.delete(fileSystem.toClientPath(jobDirectory), DeleteMode.RECURSIVE);
    } catch (ListGuardException e) {
      if (e.getCode() != ErrorCode.NOT_FOUND) {
        LOG.warn("The job is committed, but {} was not deleted", jobDirectory, e);
      }
    }
    try {
      commitClient.awaitDeferredWaits();
    } catch (ListGuardException e) {
      LOG.warn("The job is committed, but its wait for direct writers was interrupted", e);
    }
  }

  private void sealOutput(JobContext context) throws IOException {
    try {
      client.rename(getStagingPath("committed"), jobMarker.source());
    } catch (ListGuardException e) {
      ignoreCodes(e, ErrorCode.NOT_FOUND);
      if (!client.exists(jobMarker.source())) {
        throw new IOException(
            "Cannot commit %s: the job has already ended, or %s was deleted"
                .formatted(outputDirectory, jobDirectory),
            e);
      }
    }
    deleteEmptiedDirectories();
    if (isMarkingSuccess(context)) {
      String path = getStagedOutputPath() + "/" + SUCCEEDED_FILE_NAME;
      client.put(path, new byte[0], CreateOptions.OVERWRITE);
    }
  }

  /** Deletes the directories that held only the files of replaced attempts. */
  private void deleteEmptiedDirectories() throws IOException {
    NavigableSet<String> directories = new TreeSet<>();
    for (ListingEntry marker : client.list(jobMarker.source())) {
      int indexStart = marker.name().lastIndexOf('-') + 1;
      int commitIndex = Integer.parseInt(marker.name().substring(indexStart));
      if (commitIndex > 0) {
        String replacedName = marker.name().substring(0, indexStart) + (commitIndex - 1);
        for (String file :
            new TaskManifest(client, jobMarker.source() + "/" + replacedName).readPaths()) {
          for (int end = file.lastIndexOf('/');
              end > getStagedOutputPath().length();
              end = file.lastIndexOf('/', end - 1)) {
            directories.add(file.substring(0, end));
          }
        }
      }
    }
    for (String directory : directories.descendingSet()) {
      deleteIfEmpty(new Path(/* scheme= */ null, /* authority= */ null, directory));
    }
  }

  /**
   * Cancels this attempt of the job and the earlier ones. It keeps later attempts, and the marker
   * that tells whether a commit with an unknown outcome was applied.
   */
  @Override
  @SuppressWarnings("deprecation") // The inherited abortJob calls it.
  public void cleanupJob(JobContext context) throws IOException {
    if (state == JobState.REFUSED) {
      return;
    }
    JobEngine.INSTANCE.setJobId(outputDirectory, null);
    for (int attempt = jobAttempt; attempt >= 0; attempt--) {
      fileSystem.delete(
          new Path(jobDirectory, JobDirectories.formatAttemptName(attempt)), /* recursive= */ true);
    }
    deleteIfEmpty(jobDirectory);
    deleteStockFiles(context);
  }

  /** Deletes what this job's tasks left in the stock committer's staging directory. */
  protected void deleteStockFiles(JobContext context) throws IOException {}

  protected final void deleteIfEmpty(Path directory) throws IOException {
    try {
      client.delete(fileSystem.toClientPath(directory), DeleteMode.EMPTY_DIRECTORY);
    } catch (ListGuardException e) {
      ignoreCodes(e, ErrorCode.NOT_FOUND, ErrorCode.DIRECTORY_NOT_EMPTY);
    }
  }

  static void ignoreCodes(ListGuardException failure, ErrorCode... codes)
      throws ListGuardException {
    if (!List.of(codes).contains(failure.getCode())) {
      throw failure;
    }
  }

  @Override
  @SuppressWarnings("deprecation") // Its replacement delegates to it.
  public boolean isRecoverySupported() {
    return false;
  }

  /** A new application master could not tell that a cleaned-up job was published. */
  @Override
  public boolean isCommitJobRepeatable(JobContext context) {
    return false;
  }
}
