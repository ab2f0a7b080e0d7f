package io.listguard.hadoop.commit;

import io.listguard.client.merge.CommitRules;
import java.io.IOException;
import java.util.Optional;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.mapreduce.TaskAttemptContext;
import org.apache.hadoop.mapreduce.lib.output.PathOutputCommitter;
import org.apache.hadoop.mapreduce.lib.output.PathOutputCommitterFactory;
import org.jspecify.annotations.Nullable;

/** The value for {@code mapreduce.outputcommitter.factory.scheme.listguard}. */
public final class AtomicCommitterFactory extends PathOutputCommitterFactory {
  /** Spark's Hadoop job ids are not unique, and differ between its driver and its tasks. */
  static final String SPARK_JOB_UUID = "spark.sql.sources.writeJobUUID";

  @Override
  public PathOutputCommitter createOutputCommitter(Path outputPath, TaskAttemptContext context)
      throws IOException {
    return createAtomicCommitter(outputPath, context, CommitRules.APPEND);
  }

  /** {@code existingOutputRules} apply to a job that has no save mode and found its output. */
  static AtomicCommitter createAtomicCommitter(
      Path outputPath, TaskAttemptContext context, CommitRules existingOutputRules)
      throws IOException {
    Configuration configuration = context.getConfiguration();
    String sparkJobId = findSparkJobId(outputPath, configuration);
    if (sparkJobId == null) {
      return new MapReduceCommitter(
          outputPath, context, context.getJobID().toString(), existingOutputRules);
    }
    Optional<AtomicCommitter> committer =
        JobEngine.INSTANCE.createCommitter(outputPath, context, sparkJobId);
    return committer.isPresent()
        ? committer.get()
        : new MapReduceCommitter(outputPath, context, sparkJobId, existingOutputRules);
  }

  static @Nullable String findSparkJobId(Path outputPath, Configuration configuration)
      throws IOException {
    String driverJobId =
        JobEngine.INSTANCE.findJobId(
            outputPath.getFileSystem(configuration).makeQualified(outputPath));
    return driverJobId == null ? configuration.get(SPARK_JOB_UUID) : driverJobId;
  }
}
