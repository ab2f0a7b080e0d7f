package io.listguard.hadoop.spark;

import com.google.common.collect.Lists;
import io.listguard.hadoop.commit.DirectoryBackup;
import java.io.IOException;
import java.util.List;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.mapreduce.JobContext;
import org.apache.hadoop.mapreduce.JobStatus;
import org.apache.hadoop.mapreduce.OutputCommitter;
import org.apache.hadoop.mapreduce.TaskAttemptContext;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Wraps the driver's committer of an overwrite that is not atomic, so that a job which fails before
 * its commit keeps the old files. Spark reports no failure that precedes {@link #setupJob}, so the
 * files stay until then.
 */
final class BackupCommitter extends OutputCommitter {
  private static final Logger LOG = LoggerFactory.getLogger(BackupCommitter.class);

  private final OutputCommitter delegate;
  private final Path output;
  private final List<DirectoryBackup> backups;
  private final List<WriteCommand> commands;
  private List<Path> initialPartitionPaths = List.of();
  private boolean isCommitStarted;

  BackupCommitter(OutputCommitter delegate, Path output, List<DirectoryBackup> backups) {
    this.delegate = delegate;
    this.output = output;
    this.backups = backups;
    commands = WriteCommand.findRunning(output);
  }

  @Override
  public void setupJob(JobContext context) throws IOException {
    initialPartitionPaths = WriteCommand.listPartitionPaths(commands);
    try {
      for (DirectoryBackup backup : backups) {
        backup.moveOldFiles();
      }
      delegate.setupJob(context);
    } catch (IOException | RuntimeException e) {
      restoreOldFiles();
      throw e;
    }
  }

  @Override
  public void commitJob(JobContext context) throws IOException {
    isCommitStarted = true;
    delegate.commitJob(context);
    for (DirectoryBackup backup : Lists.reverse(backups)) {
      try {
        backup.deleteOldFiles(output);
      } catch (IOException e) {
        LOG.warn("The job is committed, but {} was not deleted", backup.getBackupPath(), e);
      }
    }
  }

  @Override
  public void abortJob(JobContext context, JobStatus.State state) throws IOException {
    delegate.abortJob(context, state);
    restoreOldFiles();
  }

  private void restoreOldFiles() {
    for (DirectoryBackup backup : Lists.reverse(backups)) {
      try {
        if (isCommitStarted) {
          throw new IOException("The commit may have published files");
        }
        if (!WriteCommand.listPartitionPaths(commands).equals(initialPartitionPaths)) {
          throw new IOException("The table's partitions changed while the job ran");
        }
        backup.restoreOldFiles();
      } catch (Exception e) {
        LOG.error(
            "The overwrite failed, and its old files remain in {}", backup.getBackupPath(), e);
      }
    }
  }

  @Override
  public void setupTask(TaskAttemptContext context) throws IOException {
    delegate.setupTask(context);
  }

  @Override
  public boolean needsTaskCommit(TaskAttemptContext context) throws IOException {
    return delegate.needsTaskCommit(context);
  }

  @Override
  public void commitTask(TaskAttemptContext context) throws IOException {
    delegate.commitTask(context);
  }

  @Override
  public void abortTask(TaskAttemptContext context) throws IOException {
    delegate.abortTask(context);
  }
}
