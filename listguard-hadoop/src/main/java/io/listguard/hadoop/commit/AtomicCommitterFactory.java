package io.listguard.hadoop.commit;

import io.listguard.hadoop.spark.SparkSqlCommitter;
import java.io.IOException;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.mapreduce.TaskAttemptContext;
import org.apache.hadoop.mapreduce.lib.output.PathOutputCommitter;
import org.apache.hadoop.mapreduce.lib.output.PathOutputCommitterFactory;

/** The value for {@code mapreduce.outputcommitter.factory.scheme.listguard}. */
public final class AtomicCommitterFactory extends PathOutputCommitterFactory {
  /** Spark's Hadoop job ids are not unique, and differ between its driver and its tasks. */
  static final String SPARK_JOB_UUID = "spark.sql.sources.writeJobUUID";

  private static final String SPARK_SQL_CLASS = "org.apache.spark.sql.execution.SQLExecution";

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
    String sparkJobId = configuration.get(SPARK_JOB_UUID);
    if (sparkJobId == null) {
      return new MapReduceCommitter(
          outputPath, context, context.getJobID().toString(), existingOutputRules);
    }
    return configuration.getClassByNameOrNull(SPARK_SQL_CLASS) != null
            && SparkSqlCommitter.supportsRunningCommand(outputPath)
        ? new SparkSqlCommitter(outputPath, context, sparkJobId)
        : new MapReduceCommitter(outputPath, context, sparkJobId, existingOutputRules);
  }
}
