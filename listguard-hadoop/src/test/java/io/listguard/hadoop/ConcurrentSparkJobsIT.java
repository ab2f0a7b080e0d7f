package io.listguard.hadoop;

import static org.assertj.core.api.Assertions.assertThat;

import io.listguard.testing.KnownIssue;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** After each pair of {@link ConcurrentSparkJobs}, the table shows the successful jobs in order. */
class ConcurrentSparkJobsIT {
  private static List<String> spark3Outcomes;

  @Test
  @Tag("external-clients")
  void jobsAreSerializableOnSpark3() throws Exception {
    checkOutcomes(getSpark3Outcomes());
  }

  @Test
  @Tag("external-clients")
  @KnownIssue(id = "P71", failure = "ignore_beside_killed_job failed")
  void ignoreSucceedsBesideTheStagingDirectoryOfAnotherJob() throws Exception {
    assertThat(getSpark3Outcomes()).contains("ignore_beside_killed_job succeeded slow/1");
  }

  @Test
  @Tag("external-clients")
  @KnownIssue(id = "K13", failure = "failed_version_2_overwrite rows=0")
  void failedOverwriteWithVersion2KeepsTheOldFiles() throws Exception {
    assertThat(getSpark3Outcomes()).contains("failed_version_2_overwrite rows=1");
  }

  @Test
  @Tag("external-clients")
  @KnownIssue(id = "K2", failure = "failed_stock_table_overwrite exists=false")
  void failedSaveAsTableOfAnotherCommitterKeepsTheOldTable() throws Exception {
    assertThat(getSpark3Outcomes()).contains("failed_stock_table_overwrite exists=true");
  }

  @Test
  @Tag("spark")
  void jobsAreSerializableOnSpark4() throws Exception {
    checkOutcomes(runJobs(Programs.resolveSpark("spark-sql_2.13", "4.3.0")));
  }

  private static List<String> getSpark3Outcomes() throws Exception {
    if (spark3Outcomes == null) {
      spark3Outcomes = runJobs(Programs.resolveSpark("spark-sql_2.12", "3.5.10"));
    }
    return spark3Outcomes;
  }

  private static List<String> runJobs(String classPath) throws Exception {
    return Programs.runSpark(
        classPath,
        ConcurrentSparkJobs.class.getName(),
        SharedCluster.getUri() + "/" + UUID.randomUUID(),
        "parquet");
  }

  /** The last three outcomes have their own tests. */
  private static void checkOutcomes(List<String> outcomes) {
    assertThat(String.join("\n", outcomes.subList(0, outcomes.size() - 3)) + "\n")
        .isEqualTo(
            """
            new_path_overwrite succeeded slow/1 slow/2
            new_path_errorifexists failed fast/2 fast/3
            new_path_ignore succeeded fast/2 fast/3
            new_path_append succeeded fast/2 fast/3 slow/1 slow/2
            old_path_overwrite succeeded slow/1 slow/2
            old_path_append succeeded fast/2 fast/3 slow/1 slow/2
            new_path_dynamic succeeded fast/3 slow/1 slow/2
            ignore_beside_failed_job succeeded slow/1
            failed_path_overwrite failed old/0
            failed_path_overwrite failed old/0
            new_static_partition succeeded old/0 slow/1
            partition_if_not_exists succeeded fast/1 old/0
            different_partitions succeeded fast/2 old/0 slow/1
            dropped_partition failed fast/1
            dropped_empty_partition failed fast/1
            dropped_multi_insert failed fast/1
            if_not_exists_old_directory succeeded fast/1 old/0
            multi_insert succeeded new/0 new/1 old/0
            new_table_errorifexists failed fast/2 fast/3
            new_table_overwrite failed fast/2 fast/3
            external_table failed fast/2
            replaced_table succeeded new/1
            failed_insert_overwrite failed old/0
            failed_table_overwrite failed old/0
            failed_table_overwrite failed old/0
            failed_table_overwrite failed old/0
            failed_table_overwrite failed old/0
            failed_table_overwrite succeeded old/0
            failed_table_overwrite succeeded new/1 old/0
            dynamic_table_overwrite succeeded new/1
            dynamic_table_overwrite succeeded stock/2
            old_table_overwrite succeeded slow/1
            old_table_overwrite succeeded json/3
            old_table_overwrite succeeded moved/4
            old_table_overwrite succeeded managed/5
            custom_location succeeded new/1 new/2
            """);
  }
}
