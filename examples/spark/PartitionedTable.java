import org.apache.spark.sql.DataFrameWriter;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;

/** Creates, overwrites and appends to a Parquet table, and counts its rows after each commit. */
public class PartitionedTable {
  public static void main(String[] arguments) {
    String table = arguments[0];
    SparkSession spark = SparkSession.builder().appName("PartitionedTable").getOrCreate();
    try {
      createWriter(spark, 10_000, 10).parquet(table);
      printRowCount(spark, table, "created");

      createWriter(spark, 6_000, 6).mode("overwrite").parquet(table);
      printRowCount(spark, table, "overwritten");

      createWriter(spark, 800, 8).mode("append").parquet(table);
      printRowCount(spark, table, "appended");

      createWriter(spark, 20, 2)
          .mode("overwrite")
          .option("partitionOverwriteMode", "dynamic")
          .parquet(table);
      printRowCount(spark, table, "two_days_replaced");
    } finally {
      spark.stop();
    }
  }

  private static DataFrameWriter<Row> createWriter(SparkSession spark, int rowCount, int dayCount) {
    return spark
        .range(0, rowCount, 1, 4)
        .selectExpr("id", "id % " + dayCount + " AS day")
        .write()
        .partitionBy("day");
  }

  private static void printRowCount(SparkSession spark, String table, String step) {
    System.out.println(step + " " + spark.read().parquet(table).count());
  }
}
