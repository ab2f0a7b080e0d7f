package io.listguard.hadoop.commit;

import io.listguard.client.ListGuardException;
import io.listguard.hadoop.ListGuardFileSystem;
import io.listguard.protocol.wire.ErrorCode;
import java.io.IOException;
import java.util.Set;
import java.util.UUID;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.mapreduce.MRJobConfig;
import org.apache.hadoop.mapreduce.TaskAttemptContext;
import org.apache.hadoop.mapreduce.lib.output.FileOutputCommitter;
import org.apache.hadoop.mapreduce.lib.output.PathOutputCommitter;
import org.apache.hadoop.mapreduce.lib.output.PathOutputCommitterFactory;

/**
 * The factory of a job that names none. It keeps the stock committer for a job that configures that
 * committer, or that the atomic one might fail.
 *
 * <p>Invariant: the choice depends only on the job's configuration and token, so the driver and the
 * tasks agree.
 */
public final class DefaultCommitterFactory extends PathOutputCommitterFactory {
  private static final Set<String> DEFAULT_SOURCES =
      Set.of("mapred-default.xml", "Set by Spark to default values");

  @Override
  public PathOutputCommitter createOutputCommitter(Path outputPath, TaskAttemptContext context)
      throws IOException {
    Configuration configuration = context.getConfiguration();
    // Other engines may give all jobs one id, or set up a job in each of its tasks.
    boolean isMapReduceOrSpark =
        configuration.get(MRJobConfig.MAPREDUCE_JOB_DIR) != null
            // The local runner's driver has the configuration from before the submission.
            || context.getJobID().getJtIdentifier().startsWith("local")
            || configuration.get(AtomicCommitterFactory.SPARK_JOB_UUID) != null;
    return isMapReduceOrSpark && canReplaceStockCommitter(outputPath, configuration)
        ? AtomicCommitterFactory.createAtomicCommitter(outputPath, context, CommitRules.UPSERT)
        : createFileOutputCommitter(outputPath, context);
  }

  /** Returns false if the user chose a stock algorithm, or cannot write beside the output. */
  public static boolean canReplaceStockCommitter(Path outputPath, Configuration configuration)
      throws IOException {
    String[] sources =
        configuration.getPropertySources(FileOutputCommitter.FILEOUTPUTCOMMITTER_ALGORITHM_VERSION);
    return (sources == null || sources.length == 0 || DEFAULT_SOURCES.contains(sources[0]))
        && !outputPath.isRoot()
        && outputPath.getFileSystem(configuration) instanceof ListGuardFileSystem fileSystem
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
