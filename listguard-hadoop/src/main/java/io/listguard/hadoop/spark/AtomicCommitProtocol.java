package io.listguard.hadoop.spark;

import io.listguard.client.ListGuardException;
import io.listguard.hadoop.CommitterDefaults;
import io.listguard.hadoop.ListGuardFileSystem;
import io.listguard.hadoop.commit.DirectoryBackup;
import io.listguard.protocol.wire.ErrorCode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.mapreduce.OutputCommitter;
import org.apache.hadoop.mapreduce.TaskAttemptContext;
import org.apache.spark.internal.io.FileNameSpec;
import org.apache.spark.sql.execution.datasources.SQLHadoopMapReduceCommitProtocol;
import org.jspecify.annotations.Nullable;

/**
 * The value for {@code spark.sql.sources.commitProtocolClass}. It commits {@code listguard://}
 * output with a {@link SparkSqlCommitter} and defers the deletes of an overwrite to the job commit.
 * Other output keeps Spark's default behaviour.
 *
 * <p>No overridden method has a Scala collection in its signature, so that one class file links
 * with Scala 2.12 and 2.13.
 */
public sealed class AtomicCommitProtocol extends SQLHadoopMapReduceCommitProtocol
    permits DefaultCommitProtocol {
  private static final long serialVersionUID = 1L;

  private final String jobId;
  private final String outputPath;
  private final boolean replacePartitions;
  private final boolean atomic;
  private final List<Path> deletedPaths = new ArrayList<>();

  /** Only a write that is not atomic has any, and its tasks do not get this object. */
  private final transient List<DirectoryBackup> backups = new ArrayList<>();

  /** Spark reads them just before it creates the protocol, and may shuffle before the job setup. */
  private final transient @Nullable List<Path> initialPartitionPaths;

  public AtomicCommitProtocol(String jobId, String outputPath, boolean dynamicPartitionOverwrite) {
    this(jobId, outputPath, dynamicPartitionOverwrite, isListGuardPath(outputPath));
    if (atomic && outputPath.endsWith(CommitterDefaults.HIVE_STAGING_SUFFIX)) {
      throw new UnsupportedOperationException(
          "Cannot commit %s atomically, because Hive moves its files one at a time; create the table with USING, or unset %s"
              .formatted(outputPath, "spark.sql.sources.commitProtocolClass"));
    }
  }

  AtomicCommitProtocol(
      String jobId, String outputPath, boolean dynamicPartitionOverwrite, boolean atomic) {
    // Without a path, the superclass makes no call that could fail a job after its commit.
    super(jobId, atomic ? "" : outputPath, dynamicPartitionOverwrite && !atomic);
    this.atomic = atomic;
    this.jobId = jobId;
    this.outputPath = outputPath;
    this.replacePartitions = dynamicPartitionOverwrite;
    initialPartitionPaths =
        atomic
            ? WriteCommand.listPartitionPaths(WriteCommand.findRunning(new Path(outputPath)))
            : null;
  }

  static boolean isListGuardPath(String path) {
    return path.startsWith(ListGuardFileSystem.SCHEME + ":");
  }

  @Override
  public OutputCommitter setupCommitter(TaskAttemptContext context) {
    if (!atomic) {
      OutputCommitter committer = super.setupCommitter(context);
      return backups.isEmpty()
          ? committer
          : new BackupCommitter(committer, new Path(outputPath), backups);
    }
    try {
      return new SparkSqlCommitter(
          new Path(outputPath),
          context,
          jobId,
          deletedPaths,
          replacePartitions,
          initialPartitionPaths);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public boolean deleteWithJob(FileSystem fileSystem, Path path, boolean recursive) {
    if (atomic) {
      return deletedPaths.add(path);
    }
    try {
      return tryPlanBackup(fileSystem, path) || super.deleteWithJob(fileSystem, path, recursive);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** A format from another library may use its output before the job setup. */
  private boolean tryPlanBackup(FileSystem fileSystem, Path path) throws IOException {
    List<WriteCommand> commands = WriteCommand.findRunning(new Path(outputPath));
    if (!(fileSystem instanceof ListGuardFileSystem listGuard)
        || path.isRoot()
        || commands.isEmpty()
        || !commands.stream()
            .map(command -> command.plan().fileFormat().getClass())
            .allMatch(DefaultCommitProtocol::isBuiltInFormat)
        || !fileSystem.getFileStatus(path).isDirectory()) {
      return false;
    }
    try {
      return backups.add(new DirectoryBackup(listGuard, path, jobId));
    } catch (ListGuardException e) {
      // A merged directory can be too large to list.
      if (e.getCode() == ErrorCode.LIMIT_EXCEEDED) {
        return false;
      }
      throw e;
    }
  }

  @Override
  public String newTaskTempFileAbsPath(
      TaskAttemptContext context, String directory, FileNameSpec fileName) {
    if (atomic) {
      throw new UnsupportedOperationException(
          "Cannot commit the custom partition location %s atomically; unset %s"
              .formatted(directory, "spark.sql.sources.commitProtocolClass"));
    }
    return super.newTaskTempFileAbsPath(context, directory, fileName);
  }

  /** Lets the tasks of any other write run on executors that lack this jar. */
  Object writeReplace() {
    return atomic
        ? this
        : new SQLHadoopMapReduceCommitProtocol(jobId, outputPath, replacePartitions);
  }
}
