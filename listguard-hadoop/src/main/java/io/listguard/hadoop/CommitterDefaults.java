package io.listguard.hadoop;

import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.hadoop.conf.Configuration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Makes the atomic committer MapReduce's default, and reports a job that does not use it. */
public final class CommitterDefaults {
  public static final String FACTORY_KEY = "mapreduce.outputcommitter.factory.scheme.listguard";

  private static final Logger LOG = LoggerFactory.getLogger(CommitterDefaults.class);
  private static final String STOCK_STAGING_DIRECTORY = "/_temporary/";
  private static final AtomicBoolean STOCK_COMMIT_REPORTED = new AtomicBoolean();

  private CommitterDefaults() {}

  /** A default resource would override the site files that were registered before it. */
  static void registerFactory() {
    if (new Configuration().get(FACTORY_KEY) == null) {
      Configuration.addDefaultResource("listguard-default.xml");
    }
  }

  /** Logs the first rename with which {@code FileOutputCommitter} publishes a file. */
  static void reportStockCommit(String source, String destination) {
    if (source.contains(STOCK_STAGING_DIRECTORY)
        && !destination.contains(STOCK_STAGING_DIRECTORY)
        && !STOCK_COMMIT_REPORTED.getAndSet(true)) {
      LOG.warn(
          "{} is being committed file by file, which is slow and not atomic. For Spark SQL, set"
              + " spark.sql.sources.commitProtocolClass=io.listguard.hadoop.spark.AtomicCommitProtocol."
              + " ListGuard's docs/using/spark.md lists the jobs that use the stock committer.",
          destination);
    }
  }
}
