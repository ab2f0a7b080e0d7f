package io.listguard.hadoop;

import java.io.File;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;

/**
 * Runs the Spark programs of several test classes in one JVM for each Spark version, because a JVM
 * spends most of a short program on loading and compiling Spark.
 */
public final class SparkPrograms {

  private static final List<String> PROGRAMS =
      List.of("DefaultCommitterJobs", "ConcurrentSparkJobs");

  private static final Map<String, List<String>> OUTPUT_BY_VERSION = new HashMap<>();

  private SparkPrograms() {}

  /** Usage: {@code DIRECTORY PROGRAM...} */
  public static void main(String[] arguments) throws Exception {
    for (String program : List.of(arguments).subList(1, arguments.length)) {
      System.out.println(program);
      Class.forName(SparkPrograms.class.getPackageName() + "." + program)
          .getMethod("main", String[].class)
          .invoke(null, (Object) new String[] {arguments[0] + "/" + program, "parquet"});
      System.out.println(program);
    }
  }

  static List<String> getSpark3Output(String program) throws Exception {
    List<String> programs = new ArrayList<>(PROGRAMS);
    programs.add("HiveCatalogJobs");
    return getOutput(List.of("spark-sql_2.12", "spark-hive_2.12"), "3.5.10", programs, program);
  }

  static List<String> getSpark4Output(String program) throws Exception {
    return getOutput(List.of("spark-sql_2.13"), "4.3.0", PROGRAMS, program);
  }

  static List<String> getSpark41Output(String program) throws Exception {
    return getOutput(List.of("spark-sql_2.13"), "4.1.2", PROGRAMS, program);
  }

  private static synchronized List<String> getOutput(
      List<String> artifacts, String version, List<String> programs, String program)
      throws Exception {
    if (!OUTPUT_BY_VERSION.containsKey(version)) {
      // Hive's own dependencies would replace Spark's with older versions, so they come last.
      var classPath = new StringJoiner(File.pathSeparator);
      for (String artifact : artifacts) {
        classPath.add(Programs.resolveSpark(artifact, version));
      }
      List<String> arguments = new ArrayList<>(programs);
      arguments.addAll(
          0,
          List.of(
              "-XX:TieredStopAtLevel=1",
              // That level has a code cache of 48 MiB, whose overflow is reported on standard
              // output.
              "-XX:ReservedCodeCacheSize=240m",
              SparkPrograms.class.getName(),
              SharedCluster.getUri() + SharedCluster.createUniquePath()));
      OUTPUT_BY_VERSION.put(
          version, Programs.runSpark(classPath.toString(), arguments.toArray(String[]::new)));
    }
    List<String> lines = OUTPUT_BY_VERSION.get(version);
    return lines.subList(lines.indexOf(program) + 1, lines.lastIndexOf(program));
  }
}
