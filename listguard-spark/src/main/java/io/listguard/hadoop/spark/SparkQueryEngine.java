package io.listguard.hadoop.spark;

import io.listguard.hadoop.common.QueryEngine;
import java.util.List;
import org.apache.spark.SparkEnv;

/** Covers a session that did not load this jar's extensions, as in PySpark 3.5. */
public final class SparkQueryEngine implements QueryEngine {
  @Override
  public boolean isPresent() {
    return SparkClasses.HAS_SQL;
  }

  @Override
  public void beforeOutputIsQualified() {
    if (isPresent()) {
      SessionDefaults.configureRunningQuery();
    }
  }

  /** Spark SQL probes each table for this name, which covers a session before its first query. */
  @Override
  public void beforeLookup(String clientPath) {
    if (isPresent() && clientPath.endsWith("/_spark_metadata")) {
      SessionDefaults.configureResolvingSession();
    }
  }

  @Override
  public boolean isDroppingOverwrittenTable() {
    if (!isPresent() || SparkVersion.IS_TESTED) {
      return false;
    }
    List<String> callers = SaveAsTableHook.listCallers();
    return callers.stream().anyMatch(method -> method.endsWith("Catalog.dropTable"))
        && callers.stream().anyMatch(method -> method.endsWith("DataFrameWriter.saveAsTable"));
  }

  @Override
  public String getApplicationId() {
    SparkEnv environment = isPresent() ? SparkEnv.get() : null;
    return environment == null ? "" : environment.conf().get("spark.app.id", "");
  }

  @Override
  public boolean hasPublishedJob() {
    return isPresent() && PublishedQuery.isRunning();
  }
}
