package io.listguard.hadoop;

import static org.assertj.core.api.Assertions.assertThat;

import io.listguard.testing.KnownIssue;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** After each pair of {@link ConcurrentSparkJobs}, the table shows the successful jobs in order. */
class ConcurrentSparkJobsIT {
  @Test
  @Tag("external-clients")
  void jobsAreSerializableOnSpark3() throws Exception {
    checkOutcomes(getSpark3Outcomes());
  }

  @Test
  @Tag("external-clients")
  @KnownIssue(id = "ignore-beside-staging", failure = "ignore_beside_killed_job failed")
  void ignoreSucceedsBesideTheStagingDirectoryOfAnotherJob() throws Exception {
    assertThat(getSpark3Outcomes()).contains("ignore_beside_killed_job succeeded slow/1");
  }

  @Test
  @Tag("external-clients")
  void overwritesKeepTheirTablesInAHiveMetastore() throws Exception {
    assertThat(SparkPrograms.getSpark3Output("HiveCatalogJobs"))
        .startsWith(
            "two_drivers succeeded [[1]]",
            "replaced_concurrently true",
            "new_columns failed [[0]]",
            "new_columns succeeded [[1,2]]",
            "hive_format failed [[0]]",
            "hive_format succeeded [[1]]",
            "new_columns failed [[1,2]]",
            "purged failed [[0]]",
            "to_hive failed [[0]]",
            "to_hive succeeded [[1,2]]",
            "to_hive succeeded [[1]]",
            "to_hive succeeded [[3]]",
            "to_hive MANAGED true",
            "renamed [[0,2]]",
            "rejected failed [[0,a]]",
            "rejected failed [[0,a]]",
            "tables 7");
  }

  @Test
  @Tag("external-clients")
  @KnownIssue(id = "metastore-rejects-partition", failure = "rejected failed []")
  void overwriteWhosePartitionTheMetastoreForbidsKeepsTheOldRows() throws Exception {
    assertThat(SparkPrograms.getSpark3Output("HiveCatalogJobs"))
        .endsWith("rejected failed [[0,a]]");
  }

  @Test
  @Tag("spark")
  void jobsAreSerializableOnSpark4() throws Exception {
    checkOutcomes(SparkPrograms.getSpark4Output("ConcurrentSparkJobs"));
  }

  /** Versions differ in the class that drops the table of a {@code saveAsTable} overwrite. */
  @ParameterizedTest
  @ValueSource(strings = {"4.0.5", "4.1.2", "4.2.1"})
  @Tag("spark")
  void jobsAreSerializableOnEarlierSpark4(String version) throws Exception {
    checkOutcomes(SparkPrograms.getSpark4Output(version, "ConcurrentSparkJobs"));
  }

  private static List<String> getSpark3Outcomes() throws Exception {
    return SparkPrograms.getSpark3Output("ConcurrentSparkJobs");
  }

  /** The last outcome has its own test. */
  private static void checkOutcomes(List<String> outcomes) {
    assertThat(String.join("\n", outcomes.subList(0, outcomes.size() - 1)) + "\n")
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
            custom_location failed old/0 old/1
            custom_location succeeded new/2
            nested_table failed old/0
            nested_table succeeded inner/1
            nested_table directories=[inner]
            nested_table failed inner/1
            nested_table succeeded outer/2
            custom_location_rewritten succeeded new/1 new/2
            dropped_table failed unreadable
            renamed_table failed unreadable
            moved_table failed\s
            reformatted_table failed fast/2
            recreated_table succeeded fast/2 slow/1
            added_column succeeded old/null/0 slow/null/1
            added_partition succeeded slow/1
            added_partition [[day=1]]
            changed_options failed old/0
            relocated_partition failed old/0
            dropped_during_shuffle failed fast/1
            insert_before_new_entry succeeded new/1
            insert_before_new_entry succeeded new/1 next/0
            recovered_partitions failed old/0
            changed_column_case failed fast
            long_partition rows=2
            overwrite_after_reset failed old/0
            dropped_before_new_entry failed unreadable
            stock_table failed old/0
            stock_table succeeded new/1
            stock_table failed fast/3 new/1
            stock_path failed old/0
            stock_path failed old/0
            stock_path failed old/0
            stock_path succeeded new/1
            stock_path names=[_SUCCESS, day=1]
            stock_path failed static/1
            stock_path failed dynamic/1
            stock_path_beside_append failed fast/2 old/0
            running_stock_overwrite running old/0
            running_stock_overwrite succeeded slow/1
            stock_partition failed old/0 old/1
            stock_partition succeeded new/1 old/0
            stock_custom_location failed old/0 old/1
            stock_custom_location succeeded new/1
            job directories 0
            own_protocol_overwrite failed old/0
            own_protocol_overwrite succeeded new/1
            failed_library_table_overwrite exists=true
            table_token failed old/0
            table_token succeeded new/1
            """);
  }
}
