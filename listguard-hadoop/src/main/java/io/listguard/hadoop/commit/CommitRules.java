package io.listguard.hadoop.commit;

import java.util.Map;

/**
 * How a commit treats the destinations that exist at its instant. A directory without an action is
 * merged.
 *
 * @param actionsByPath keyed by client path
 * @param replacePartitions whether a subdirectory that holds files replaces its counterpart
 */
public record CommitRules(Map<String, ConflictAction> actionsByPath, boolean replacePartitions) {
  public static final CommitRules APPEND = new CommitRules(Map.of(), false);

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
    return new CommitRules(Map.of(path, action), false);
  }
}
