package io.listguard.hadoop.common;

/** The file system's hooks into Spark SQL, which listguard-spark provides as a service. */
public interface QueryEngine {
  QueryEngine INSTANCE = Classes.loadService(QueryEngine.class, new QueryEngine() {});

  /** Returns whether the engine's classes are on the class path. */
  default boolean isPresent() {
    return false;
  }

  /** Runs in the thread of a query that may choose its commit protocol next. */
  default void beforeOutputIsQualified() {}

  /** Returns whether this thread drops a table whose replacement has not been written yet. */
  default boolean isDroppingOverwrittenTable() {
    return false;
  }

  /** Returns the id of the application that this JVM runs, or an empty one. */
  default String getApplicationId() {
    return "";
  }

  default void beforeLookup(String clientPath) {}

  /** Returns whether this thread belongs to a query that has already published a job. */
  default boolean hasPublishedJob() {
    return false;
  }
}
