package io.listguard.hadoop;

import static io.listguard.hadoop.SharedCluster.CLUSTER;
import static org.assertj.core.api.Assertions.assertThat;

import io.listguard.client.ListGuardClient;
import io.listguard.client.listing.ListOptions;
import io.listguard.launcher.ClusterProcess;
import io.listguard.protocol.listing.ListingEntry;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs the Spark example on the shaded jar, and kills an index node at the first written file. */
class SparkIT {
  @Test
  @Tag("external-clients")
  void atomicCommitterShowsOnlyWholeJobsOnSpark3() throws Exception {
    checkAtomicCommits(
        "spark-sql_2.12", "3.5.10", SharedCluster.createMergedDirectory(), "index-0");
  }

  @Test
  @Tag("external-clients")
  void atomicCommitterShowsOnlyWholeJobsUnderANewParentOnSpark3() throws Exception {
    checkAtomicCommits("spark-sql_2.12", "3.5.10", createNewDirectory(), "index-2");
  }

  @Test
  @Tag("spark")
  void atomicCommitterShowsOnlyWholeJobsOnSpark4() throws Exception {
    checkAtomicCommits("spark-sql_2.13", "4.3.0", createNewDirectory(), "index-1");
  }

  private static void checkAtomicCommits(
      String artifact, String version, String parent, String killedNode) throws Exception {
    List<Long> fileCounts =
        runExample(
            Programs.resolveSpark(artifact, version),
            "-Dspark.sql.sources.commitProtocolClass=io.listguard.hadoop.spark.AtomicCommitProtocol",
            parent,
            killedNode);

    // Each of 4 tasks writes one file a day: 10 days, then 6, then 8 more, then 2 days replaced.
    assertThat(fileCounts).containsExactly(0L, 40L, 24L, 56L, 48L);
  }

  @ParameterizedTest
  @Tag("spark")
  @CsvSource({"spark-sql_2.12, 3.5.10, 1, index-2", "spark-sql_2.13, 4.3.0, 2, index-0"})
  void stockCommitterWorksButShowsPartialJobs(
      String artifact, String version, int algorithm, String killedNode) throws Exception {
    List<Long> fileCounts =
        runExample(
            Programs.resolveSpark(artifact, version),
            "-Dspark.hadoop.mapreduce.fileoutputcommitter.algorithm.version=" + algorithm,
            createNewDirectory(),
            killedNode);

    assertThat(fileCounts).endsWith(48L).hasSizeGreaterThan(5);
  }

  private static String createNewDirectory() throws IOException {
    String path = "/" + UUID.randomUUID();
    SharedCluster.getFileSystem().getClient().createDirectory(path);
    return path;
  }

  /** Returns each change in the table's file count that a concurrent reader saw. */
  private static List<Long> runExample(
      String classPath, String option, String parent, String killedNode) throws Exception {
    ListGuardClient reader = SharedCluster.getFileSystem().getClient();
    var job = new FutureTask<>(() -> runSpark(classPath, option, parent + "/table"));
    new Thread(job).start();

    ClusterProcess node = CLUSTER.getProcess(killedNode);
    List<Long> fileCounts = new ArrayList<>(List.of(0L));
    while (!job.isDone()) {
      List<String> files =
          reader.list(parent, ListOptions.RECURSIVE).stream()
              .map(ListingEntry::name)
              .filter(name -> name.endsWith(".parquet"))
              .toList();
      long count = files.stream().filter(name -> name.startsWith("table/day=")).count();
      if (count != fileCounts.get(fileCounts.size() - 1)) {
        fileCounts.add(count);
      }
      if (!files.isEmpty() && node.isRunning()) {
        node.kill();
      }
    }
    assertThat(job.get())
        .containsExactly(
            "created 10000", "overwritten 6000", "appended 6800", "two_days_replaced 4620");
    assertThat(node.isRunning()).isFalse();
    CLUSTER.start();
    return fileCounts;
  }

  private static List<String> runSpark(String classPath, String option, String table)
      throws Exception {
    return Programs.runSpark(
        classPath,
        option,
        "../examples/spark/PartitionedTable.java",
        SharedCluster.getUri() + table);
  }
}
