package io.listguard.hadoop.commit;

import io.listguard.client.ListGuardException;
import io.listguard.client.merge.CommitRules;
import io.listguard.hadoop.CommitterDefaults;
import io.listguard.hadoop.GuardedPaths;
import io.listguard.hadoop.ListGuardFileSystem;
import io.listguard.protocol.wire.ErrorCode;
import java.io.IOException;
import java.util.Set;
import java.util.UUID;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.mapreduce.MRJobConfig;
import org.apache.hadoop.mapreduce.TaskAttemptContext;
import org.apache.hadoop.mapreduce.lib.output.FileOutputCommitter;
import org.apache.hadoop.mapreduce.lib.output.PathOutputCommitter;
import org.apache.hadoop.mapreduce.lib.output.PathOutputCommitterFactory;
import org.apache.hadoop.util.ReflectionUtils;

/**
 * The factory of a job that names none. It keeps the stock committer for a job that configures that
 * committer, or that the atomic one might fail. An output in another bucket gets S3A's committer.
 *
 * <p>Spark's tasks follow their driver. Other tasks decide from the job's configuration and token,
 * as their driver does. A job whose tasks still disagree with its driver fails rather than omit
 * their files.
 */
public final class DefaultCommitterFactory extends PathOutputCommitterFactory {
  private static final Set<String> DEFAULT_SOURCES =
      Set.of("mapred-default.xml", "Set by Spark to default values");

  @Override
  public PathOutputCommitter createOutputCommitter(Path outputPath, TaskAttemptContext context)
      throws IOException {
    Configuration configuration = context.getConfiguration();
    if (GuardedPaths.findFileSystem(outputPath, configuration).isEmpty()) {
      return loadS3AFactory(configuration).createOutputCommitter(outputPath, context);
    }
    // Other engines may give all jobs one id, or set up a job in each of its tasks.
    boolean isMapReduceOrSpark =
        configuration.get(MRJobConfig.MAPREDUCE_JOB_DIR) != null
            // The local runner's driver has the configuration from before the submission.
            || context.getJobID().getJtIdentifier().startsWith("local")
            || AtomicCommitterFactory.findSparkJobId(outputPath, configuration) != null;
    return isMapReduceOrSpark
            && canReplaceStockCommitter(outputPath, configuration)
            && !hasStockSparkDriver(outputPath, configuration)
            && !JobEngine.INSTANCE.hasCustomLocations(outputPath)
        ? AtomicCommitterFactory.createAtomicCommitter(outputPath, context, CommitRules.UPSERT)
        : createFileOutputCommitter(outputPath, context);
  }

  private static PathOutputCommitterFactory loadS3AFactory(Configuration configuration)
      throws IOException {
    try {
      return ReflectionUtils.newInstance(
          configuration
              .getClassByName(CommitterDefaults.S3A_FACTORY)
              .asSubclass(PathOutputCommitterFactory.class),
          configuration);
    } catch (ClassNotFoundException e) {
      throw new IOException("An output that does not go through ListGuard needs hadoop-aws", e);
    }
  }

  private static boolean hasStockSparkDriver(Path outputPath, Configuration configuration)
      throws IOException {
    FileSystem fileSystem = outputPath.getFileSystem(configuration);
    Path output = fileSystem.makeQualified(outputPath);
    // A driver that runs a job in another thread than it was set up in passes no id.
    return JobEngine.INSTANCE.isTaskThread()
        && JobEngine.INSTANCE.findJobId(output) == null
        && !fileSystem.exists(
            AtomicCommitter.getJobDirectory(
                output, configuration.get(AtomicCommitterFactory.SPARK_JOB_UUID, "")));
  }

  /** Returns false if the user chose a stock algorithm, or cannot write beside the output. */
  public static boolean canReplaceStockCommitter(Path outputPath, Configuration configuration)
      throws IOException {
    String[] sources =
        configuration.getPropertySources(FileOutputCommitter.FILEOUTPUTCOMMITTER_ALGORITHM_VERSION);
    ListGuardFileSystem fileSystem =
        GuardedPaths.findFileSystem(outputPath, configuration).orElse(null);
    return (sources == null || sources.length == 0 || DEFAULT_SOURCES.contains(sources[0]))
        && !outputPath.isRoot()
        && fileSystem != null
        && isWritable(fileSystem, outputPath.getParent());
  }

  /** Renames a name that does not exist, which the index authorizes before it looks it up. */
  private static boolean isWritable(ListGuardFileSystem fileSystem, Path directory)
      throws IOException {
    String absentPath = fileSystem.toClientPath(new Path(directory, "_" + UUID.randomUUID()));
    try {
      fileSystem.getClient().rename(absentPath, absentPath);
    } catch (ListGuardException e) {
      if (e.getCode() == ErrorCode.PERMISSION_DENIED) {
        return false;
      }
      if (e.getCode() != ErrorCode.NOT_FOUND) {
        throw e;
      }
    }
    return true;
  }
}
