package io.listguard.hadoop;

import io.listguard.hadoop.common.QueryEngine;
import io.listguard.hadoop.merge.DirectorySnapshot;
import java.io.IOException;
import org.apache.hadoop.conf.Configuration;

/** Refuses a Spark overwrite that would delete its old files before it has written the new ones. */
public final class OverwritePolicy {
  /**
   * Lets every overwrite without the atomic committer run as on other file systems. It is off
   * because a failed job then loses the old files. Turn it on for a refused job whose output can be
   * computed again. See journal/992.
   */
  public static final String DELETE_FIRST_KEY = "fs.listguard.overwrite.delete-first";

  private OverwritePolicy() {}

  public static boolean isDeletingFirst(Configuration configuration) {
    return configuration.getBoolean(DELETE_FIRST_KEY, false);
  }

  /** Returns the refusal of the overwrite of {@code target}, a path or a table. */
  public static IOException createRefusal(Object target, String reason) {
    return new IOException(
        "Refusing to overwrite %s, because a failed job would lose the old files: %s. Nothing was deleted. To accept that risk, set spark.hadoop.%s=true."
            .formatted(target, reason, DELETE_FIRST_KEY));
  }

  /** Throws if Spark is about to delete files before the job that replaces them starts. */
  static void checkRecursiveDelete(ListGuardFileSystem fileSystem, String path) throws IOException {
    boolean isDrop = QueryEngine.INSTANCE.isDroppingOverwrittenTable();
    if (QueryEngine.INSTANCE.isPresent()
        && (isDrop || CallStack.hasCaller("org.apache.spark.internal.io.FileCommitProtocol"))
        && !isDeletingFirst(fileSystem.getConf())
        && DirectorySnapshot.listFiles(fileSystem.getClient(), path).findAny().isPresent()) {
      throw createRefusal(
          path,
          isDrop
              ? "saveAsTable drops the table first in this Spark version; use insertInto"
              : "the protocol in spark.sql.sources.commitProtocolClass deletes them first");
    }
  }
}
