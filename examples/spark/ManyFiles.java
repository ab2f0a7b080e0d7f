import org.apache.spark.sql.SparkSession;

/**
 * Writes FILE_COUNT one-line files in 100 partitions of TABLE, once for each MODE. Spark logs the
 * duration of each job commit. Usage: {@code TABLE FILE_COUNT MODE...}
 */
public class ManyFiles {
  public static void main(String[] arguments) {
    SparkSession spark = SparkSession.builder().appName("ManyFiles").getOrCreate();
    try {
      for (int index = 2; index < arguments.length; index++) {
        spark
            .range(0, Long.parseLong(arguments[1]), 1, 100)
            .selectExpr("string(id) AS line", "id % 100 AS bucket")
            .write()
            .partitionBy("bucket")
            .option("maxRecordsPerFile", 1)
            .mode(arguments[index])
            .text(arguments[0]);
      }
    } finally {
      spark.stop();
    }
  }
}
