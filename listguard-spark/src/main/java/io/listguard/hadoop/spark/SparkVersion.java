package io.listguard.hadoop.spark;

import java.util.List;
import org.apache.spark.package$;
import org.slf4j.LoggerFactory;

/** Whether this jar may set Spark's private fields, which it does only on tested versions. */
final class SparkVersion {
  /** {@code ConcurrentSparkJobsIT} runs on each. */
  private static final List<String> TESTED_PREFIXES =
      List.of("3.5.", "4.0.", "4.1.", "4.2.", "4.3.");

  static final boolean IS_TESTED = checkVersion(package$.MODULE$.SPARK_VERSION());

  private SparkVersion() {}

  private static boolean checkVersion(String version) {
    boolean isTested = TESTED_PREFIXES.stream().anyMatch(version::startsWith);
    if (!isTested) {
      LoggerFactory.getLogger(SparkVersion.class)
          .warn(
              "ListGuard has not been tested with Spark {}, so a saveAsTable overwrite is not atomic. Use insertInto or INSERT OVERWRITE.",
              version);
    }
    return isTested;
  }
}
