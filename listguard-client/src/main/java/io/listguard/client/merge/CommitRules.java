package io.listguard.client.merge;

import java.util.Map;

/**
 * How a commit treats the destinations that exist at its instant. A directory without an action is
 * merged.
 *
 * @param actionsByPath keyed by client path
 */
public record CommitRules(Map<String, ConflictAction> actionsByPath, MergeMode mode) {
  public static final CommitRules APPEND = new CommitRules(Map.of(), MergeMode.ADD_FILES);
  public static final CommitRules UPSERT = new CommitRules(Map.of(), MergeMode.REPLACE_FILES);

  /** What a merge may replace. */
  public enum MergeMode {
    /** Only a file such as {@code _SUCCESS}, so that a name clash destroys no data. */
    ADD_FILES,
    /** Any file of the same name, as the stock committer does. */
    REPLACE_FILES,
    /** Each subdirectory whose counterpart holds files. */
    REPLACE_PARTITIONS
  }

  /** What happens if a path exists. The source of such a path is never merged into it. */
  public enum ConflictAction {
    /** Deletes the path recursively, even if the job wrote nothing there. */
    REPLACE,
    /** Replaces an empty directory, and fails on any other. */
    REPLACE_IF_EMPTY,
    FAIL,
    /** Keeps the path, and discards what the job wrote there. */
    SKIP
  }

  public static CommitRules of(String path, ConflictAction action) {
    return new CommitRules(Map.of(path, action), MergeMode.ADD_FILES);
  }
}
