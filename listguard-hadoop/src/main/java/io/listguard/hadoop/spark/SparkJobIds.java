package io.listguard.hadoop.spark;

import io.listguard.hadoop.CommitterDefaults;
import org.apache.hadoop.fs.Path;
import org.apache.spark.SparkContext;
import org.apache.spark.SparkContext$;
import org.apache.spark.TaskContext;
import org.jspecify.annotations.Nullable;
import scala.Option;

/**
 * Passes the id of an atomic job from its driver's thread to its tasks, as a local property. The id
 * that Spark puts in an RDD job's configuration reaches the tasks only if that is a {@code
 * JobConf}. Without Spark on the class path, no job has an id.
 */
public final class SparkJobIds {
  private static final String PROPERTY_PREFIX = "listguard.job-id.";

  private SparkJobIds() {}

  /** Sets the id for the tasks that this thread starts. A null {@code jobId} removes it. */
  public static void setJobId(Path qualifiedOutput, @Nullable String jobId) {
    if (CommitterDefaults.HAS_SPARK_CORE) {
      Option<SparkContext> context = SparkContext$.MODULE$.getActive();
      if (context.isDefined()) {
        context.get().setLocalProperty(PROPERTY_PREFIX + qualifiedOutput, jobId);
      }
    }
  }

  public static boolean isTaskThread() {
    return CommitterDefaults.HAS_SPARK_CORE && TaskContext.get() != null;
  }

  /** Returns null unless this thread runs a task whose driver has set an id for the output. */
  public static @Nullable String findJobId(Path qualifiedOutput) {
    return isTaskThread()
        ? TaskContext.get().getLocalProperty(PROPERTY_PREFIX + qualifiedOutput)
        : null;
  }
}
