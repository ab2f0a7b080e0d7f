package io.listguard.hadoop.commit;

import java.io.IOException;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.mapreduce.TaskAttemptContext;
import org.apache.hadoop.mapreduce.lib.output.PathOutputCommitter;
import org.apache.hadoop.mapreduce.lib.output.PathOutputCommitterFactory;

/** The value for {@code mapreduce.outputcommitter.factory.scheme.listguard}. */
public final class AtomicCommitterFactory extends PathOutputCommitterFactory {
  /** Spark's Hadoop job ids are not unique, and differ between its driver and its tasks. */
  private static final String SPARK_JOB_UUID = "spark.sql.sources.writeJobUUID";

  @Override
  public PathOutputCommitter createOutputCommitter(Path outputPath, TaskAttemptContext context)
      throws IOException {
    String jobId = context.getConfiguration().get(SPARK_JOB_UUID, context.getJobID().toString());
    return new AtomicCommitter(outputPath, context, jobId);
  }
}
