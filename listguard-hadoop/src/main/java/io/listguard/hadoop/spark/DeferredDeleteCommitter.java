package io.listguard.hadoop.spark;

import com.google.common.collect.Lists;
import io.listguard.client.Batch;
import io.listguard.client.DeleteMode;
import io.listguard.hadoop.ListGuardFileSystem;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.mapreduce.JobContext;
import org.apache.hadoop.mapreduce.JobStatus;
import org.apache.hadoop.mapreduce.OutputCommitter;
import org.apache.hadoop.mapreduce.TaskAttemptContext;
import org.apache.hadoop.mapreduce.lib.output.FileOutputCommitter;

/**
 * Runs the deletes of an overwrite for a driver whose committer is not the atomic one. Version 1 of
 * the stock committer publishes nothing before its job commit, so its deletes wait until then, and
 * a job that fails earlier keeps the old files. For any other committer they precede the job.
 */
final class DeferredDeleteCommitter extends OutputCommitter {
  private static final Set<String> STOCK_COMMITTERS =
      Set.of(
          FileOutputCommitter.class.getName(), "org.apache.parquet.hadoop.ParquetOutputCommitter");
  private static final int MAX_BATCH_SIZE = 10_000;

  private final OutputCommitter delegate;
  private final Path output;
  private final List<Path> deletedPaths;

  /** The children of {@link #output} that hold the job's new files. */
  private final Set<String> stagingNames;

  private boolean deferred;

  DeferredDeleteCommitter(
      OutputCommitter delegate, Path output, String jobId, List<Path> deletedPaths) {
    this.delegate = delegate;
    this.output = output;
    this.deletedPaths = deletedPaths;
    stagingNames = Set.of(FileOutputCommitter.PENDING_DIR_NAME, ".spark-staging-" + jobId);
  }

  @Override
  public void setupJob(JobContext context) throws IOException {
    Configuration configuration = context.getConfiguration();
    deferred =
        STOCK_COMMITTERS.contains(delegate.getClass().getName())
            && configuration.getInt(FileOutputCommitter.FILEOUTPUTCOMMITTER_ALGORITHM_VERSION, 2)
                == 1
            && deletedPaths.stream().noneMatch(this::isAncestorOfOutput);
    for (Path path : deletedPaths) {
      if (!deferred) {
        deletePath(path, configuration);
      } else if (isOutput(path)) {
        // The job commit would publish the committed tasks of a killed job too.
        deletePath(new Path(path, FileOutputCommitter.PENDING_DIR_NAME), configuration);
      }
    }
    delegate.setupJob(context);
  }

  private boolean isOutput(Path path) {
    return path.equals(output);
  }

  /** A custom partition location can be anywhere, and can name the bucket differently. */
  private boolean isAncestorOfOutput(Path path) {
    return !isOutput(path) && WriteCommand.containsPath(path, output);
  }

  @Override
  public void commitJob(JobContext context) throws IOException {
    if (deferred) {
      for (Path path : deletedPaths) {
        if (isOutput(path)) {
          deleteOldChildren((ListGuardFileSystem) output.getFileSystem(context.getConfiguration()));
        } else {
          deletePath(path, context.getConfiguration());
        }
      }
    }
    delegate.commitJob(context);
  }

  private void deleteOldChildren(ListGuardFileSystem fileSystem) throws IOException {
    List<Path> children =
        Arrays.stream(fileSystem.listStatus(output))
            .map(FileStatus::getPath)
            .filter(child -> !stagingNames.contains(child.getName()))
            .toList();
    for (List<Path> group : Lists.partition(children, MAX_BATCH_SIZE)) {
      var batch = new Batch();
      group.forEach(child -> batch.delete(fileSystem.toClientPath(child), DeleteMode.RECURSIVE));
      fileSystem.getClient().apply(batch);
    }
  }

  private static void deletePath(Path path, Configuration configuration) throws IOException {
    FileSystem fileSystem = path.getFileSystem(configuration);
    if (!fileSystem.delete(path, /* recursive= */ true) && fileSystem.exists(path)) {
      throw new IOException("Cannot delete " + path + " for an overwrite");
    }
  }

  @Override
  public void abortJob(JobContext context, JobStatus.State state) throws IOException {
    delegate.abortJob(context, state);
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
