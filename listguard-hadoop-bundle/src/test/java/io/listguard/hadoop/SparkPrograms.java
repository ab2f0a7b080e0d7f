package io.listguard.hadoop;

import io.listguard.protocol.wire.Right;
import java.io.File;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;

/**
 * Runs each Spark program once for each Spark version, for all tests of a JVM that read its output.
 */
final class SparkPrograms {
  private record Run(String version, String program) {}

  private static final Map<Run, List<String>> OUTPUTS = new HashMap<>();

  private SparkPrograms() {}

  static List<String> getSpark3Output(String program) throws Exception {
    return getOutput(List.of("spark-sql_2.12", "spark-hive_2.12"), new Run("3.5.10", program));
  }

  static List<String> getSpark4Output(String program) throws Exception {
    return getSpark4Output("4.3.0", program);
  }

  static List<String> getSpark4Output(String version, String program) throws Exception {
    return getOutput(List.of("spark-sql_2.13"), new Run(version, program));
  }

  private static synchronized List<String> getOutput(List<String> artifacts, Run run)
      throws Exception {
    if (!OUTPUTS.containsKey(run)) {
      // Hive's own dependencies would replace Spark's with older versions, so they come last.
      var classPath = new StringJoiner(File.pathSeparator);
      for (String artifact : artifacts) {
        classPath.add(Programs.resolveSpark(artifact, run.version()));
      }
      String directory = SharedCluster.createUniquePath() + "/" + run.program();
      String tableToken = SharedCluster.createToken(Right.RIGHT_WRITE, directory + "/table_token");
      OUTPUTS.put(
          run,
          Programs.runSpark(
              classPath.toString(),
              "-XX:TieredStopAtLevel=1",
              // That level has a code cache of 48 MiB, whose overflow is reported on standard
              // output.
              "-XX:ReservedCodeCacheSize=240m",
              "-D" + ConcurrentSparkJobs.TABLE_TOKEN_PROPERTY + "=" + tableToken,
              SparkPrograms.class.getPackageName() + "." + run.program(),
              SharedCluster.getUri() + directory,
              "parquet"));
    }
    return OUTPUTS.get(run);
  }
}
