import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;

/** For each URI on standard input, prints the row count and the sum of the column "version". */
public class SnapshotReader {
  public static void main(String[] arguments) {
    SparkSession spark = SparkSession.builder().appName("SnapshotReader").getOrCreate();
    var input = new java.util.Scanner(System.in);
    while (input.hasNextLine()) {
      Row row =
          spark.read().parquet(input.nextLine()).selectExpr("count(*)", "sum(version)").first();
      System.out.println(row.getLong(0) + " " + row.getLong(1));
    }
    spark.stop();
  }
}
