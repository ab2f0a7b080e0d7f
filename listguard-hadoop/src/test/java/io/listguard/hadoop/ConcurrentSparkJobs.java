package io.listguard.hadoop;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.stream.Collectors;
import org.apache.spark.sql.DataFrameWriter;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;

/**
 * A Spark program that runs pairs of writes. The job "slow" starts first and commits last. For each
 * pair it prints whether that job succeeded, and the rows of the table as JOB/DAY. Usage: {@code
 * DIRECTORY FORMAT}
 */
public final class ConcurrentSparkJobs {
  private static volatile CompletableFuture<Void> slowTaskStarted;
  private static volatile CompletableFuture<Void> fastJobEnded;

  private final SparkSession spark;
  private final String directory;
  private final String format;
  private String table;

  private ConcurrentSparkJobs(SparkSession spark, String directory, String format) {
    this.spark = spark;
    this.directory = directory;
    this.format = format;
  }

  public static void main(String[] arguments) {
    SparkSession spark =
        SparkSession.builder().config("spark.sql.warehouse.dir", arguments[0]).getOrCreate();
    try {
      var program = new ConcurrentSparkJobs(spark, arguments[0], arguments[1]);
      program.writePaths();
      program.writeTables();
    } finally {
      spark.stop();
    }
  }

  /** Runs in the tasks, which local mode starts in this JVM. */
  public static String produceValue(String job, long unusedRowId) {
    if (job.equals("failing")) {
      throw new IllegalStateException("This job fails on purpose");
    }
    if (job.equals("slow")) {
      slowTaskStarted.complete(null);
      fastJobEnded.join();
    }
    return job;
  }

  private void writePaths() {
    for (String mode : List.of("overwrite", "errorifexists", "ignore", "append")) {
      table = "new_path_" + mode;
      runPair(() -> save("slow", "1,2", mode), () -> save("fast", "2,3", mode));
    }
    for (String mode : List.of("overwrite", "append")) {
      table = "old_path_" + mode;
      save("old", "0,1", "errorifexists");
      runPair(() -> save("slow", "1,2", mode), () -> save("fast", "2,3", "overwrite"));
    }
    table = "new_path_dynamic";
    runPair(() -> saveDynamic("slow", "1,2"), () -> saveDynamic("fast", "2,3"));

    table = "ignore_beside_failed_job";
    runPair(
        () -> save("slow", "1", "ignore"),
        // FutureTask.run does not throw the failure of its job.
        new FutureTask<>(
            () -> createWriter("failing", "1", "append").save(getPath() + "/x"), null));

    table = "failed_path_overwrite";
    save("old", "0", "errorifexists");
    runAlone(() -> save("failing", "0", "overwrite"));
  }

  private void writeTables() {
    createTable("new_static_partition");
    String overwriteDay = "OVERWRITE TABLE %s PARTITION (day=1)";
    runPair(() -> insert(overwriteDay, "slow", ""), () -> insert(overwriteDay, "fast", ""));

    createTable("partition_if_not_exists");
    String createDay = overwriteDay + " IF NOT EXISTS";
    runPair(() -> insert(createDay, "slow", ""), () -> insert(createDay, "fast", ""));

    createTable("different_partitions");
    runPair(() -> insert(overwriteDay, "slow", ""), () -> insert("INTO %s", "fast", "2"));

    createTable("dropped_partition");
    runPair(() -> insert("INTO %s", "slow", "0,1"), () -> insert("OVERWRITE %s", "fast", "1"));

    createTable("dropped_empty_partition");
    spark.sql("INSERT OVERWRITE " + table + " PARTITION (day=0) SELECT 'none' FROM range(0)");
    runPair(() -> insert("INTO %s", "slow", "0"), () -> insert("OVERWRITE %s", "fast", "1"));

    createTable("dropped_multi_insert");
    runPair(
        () ->
            spark.sql(
                "FROM (%s) INSERT INTO %s SELECT job, 0 INSERT INTO %2$s SELECT job, 7"
                    .formatted(select("slow", ""), table)),
        () -> insert("OVERWRITE %s", "fast", "1"));

    table = "if_not_exists_old_directory";
    createWriter("old", "0,1", "errorifexists").option("path", getPath()).saveAsTable(table);
    spark.sql("ALTER TABLE " + table + " DROP PARTITION (day=1)");
    runPair(() -> insert(createDay, "slow", ""), () -> insert(createDay, "fast", ""));

    createTable("multi_insert");
    runAlone(
        () ->
            spark.sql(
                "FROM (%s) INSERT OVERWRITE TABLE %s PARTITION (day=1) SELECT job INSERT INTO %2$s SELECT job, 0"
                    .formatted(select("new", ""), table)));

    for (String mode : List.of("errorifexists", "overwrite")) {
      table = "new_table_" + mode;
      runPair(
          () -> createWriter("slow", "1,2", mode).saveAsTable(table),
          () -> createWriter("fast", "2,3", mode).saveAsTable(table));
    }
    table = "external_table";
    save("old", "0", "errorifexists");
    runPair(
        () -> createWriter("slow", "1", "overwrite").option("path", getPath()).saveAsTable(table),
        () -> createWriter("fast", "2", "overwrite").option("path", getPath()).saveAsTable(table));

    createTable("replaced_table");
    runAlone(() -> createWriter("new", "1", "overwrite").saveAsTable(table));

    createTable("failed_insert_overwrite");
    runAlone(() -> insert("OVERWRITE %s", "failing", "0"));

    createTable("failed_table_overwrite");
    new FutureTask<>(() -> createWriter("failing", "0", "overwrite").saveAsTable(table), null)
        .run();
    System.out.println(table + " exists=" + spark.catalog().tableExists(table));
  }

  /** Returns a query with one row for each of {@code days}, or one row without a day. */
  private static String select(String job, String days) {
    return "SELECT reflect('%s', 'produceValue', '%s', id) AS job%s FROM range(0, 1, 1, 1)"
        .formatted(
            ConcurrentSparkJobs.class.getName(),
            job,
            days.isEmpty() ? "" : ", explode(array(" + days + ")) AS day");
  }

  private String getPath() {
    return directory + "/" + table;
  }

  private DataFrameWriter<Row> createWriter(String job, String days, String mode) {
    return spark.sql(select(job, days)).write().format(format).partitionBy("day").mode(mode);
  }

  private void save(String job, String days, String mode) {
    createWriter(job, days, mode).save(getPath());
  }

  private void saveDynamic(String job, String days) {
    createWriter(job, days, "overwrite")
        .option("partitionOverwriteMode", "dynamic")
        .save(getPath());
  }

  private void createTable(String name) {
    table = name;
    createWriter("old", "0", "errorifexists").saveAsTable(table);
  }

  private void insert(String clause, String job, String days) {
    spark.sql("INSERT " + clause.replace("%s", table) + " " + select(job, days));
  }

  private void runAlone(Runnable job) {
    runPair(job, () -> {});
  }

  private void runPair(Runnable slowJob, Runnable fastJob) {
    slowTaskStarted = new CompletableFuture<>();
    fastJobEnded = new CompletableFuture<>();
    var outcome =
        CompletableFuture.runAsync(slowJob, task -> new Thread(task).start())
            .handle(
                (unused, failure) -> {
                  System.err.println(table + " ended with " + failure);
                  return failure == null ? "succeeded" : "failed";
                });
    CompletableFuture.anyOf(slowTaskStarted, outcome).join();
    try {
      fastJob.run();
    } finally {
      fastJobEnded.complete(null);
    }
    System.out.println(table + " " + outcome.join() + " " + readRows());
  }

  private String readRows() {
    Dataset<Row> rows =
        spark.catalog().tableExists(table)
            ? spark.table(table)
            : spark.read().format(format).load(getPath());
    return rows.collectAsList().stream()
        .map(row -> row.mkString("/"))
        .sorted()
        .collect(Collectors.joining(" "));
  }
}
