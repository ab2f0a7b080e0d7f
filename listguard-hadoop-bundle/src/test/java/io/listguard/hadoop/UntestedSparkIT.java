package io.listguard.hadoop;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.spark.sql.SparkSession;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs Spark 3.5 under a version number that the jar does not know. */
@Tag("external-clients")
class UntestedSparkIT {
  @Test
  void overwriteThatDropsItsTableIsRefused(@TempDir Path directory) throws Exception {
    Files.writeString(directory.resolve("spark-version-info.properties"), "version=3.9.0\n");

    assertThat(
            Programs.runSpark(
                directory + File.pathSeparator + Programs.resolveSpark("spark-sql_2.12", "3.5.10"),
                "-XX:TieredStopAtLevel=1",
                Jobs.class.getName(),
                SharedCluster.getUri() + SharedCluster.createUniquePath()))
        .containsExactly("refused true", "rows 1", "rows 3", "ExternalCatalogWithListener");
  }

  static final class Jobs {
    private Jobs() {}

    public static void main(String[] arguments) {
      try (SparkSession spark =
          SparkSession.builder()
              .master("local[1]")
              .config("spark.ui.enabled", false)
              .config("spark.driver.host", "127.0.0.1")
              .config("spark.sql.warehouse.dir", arguments[0])
              .getOrCreate()) {
        spark.range(1).write().saveAsTable("events");
        try {
          spark.range(2).write().mode("overwrite").saveAsTable("events");
        } catch (Exception e) {
          System.out.println("refused " + String.valueOf(e.getCause()).contains("use insertInto"));
        }
        System.out.println("rows " + spark.table("events").count());
        spark.range(3).write().mode("overwrite").insertInto("events");
        System.out.println("rows " + spark.table("events").count());
        System.out.println(
            spark.sessionState().catalog().externalCatalog().getClass().getSimpleName());
      }
    }
  }
}
