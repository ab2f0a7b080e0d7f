package io.listguard.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import java.util.List;
import java.util.regex.Pattern;

/**
 * Names the directory in which a job stages its files: {@code _temporary-JOB-HASH}, beside the
 * job's output. The output's name is hashed, because Spark reads a directory whose name contains
 * "=". All files are below {@code _N}, the directory of attempt N of the job.
 */
public final class JobDirectories {
  public static final String NAME_PREFIX = "_temporary-";

  private static final Pattern JOB_NAME = Pattern.compile(NAME_PREFIX + ".+-[0-9a-f]{16}");
  private static final Pattern ATTEMPT_NAME = Pattern.compile("_[0-9]+");

  private JobDirectories() {}

  public static String formatName(String outputName, String jobId) {
    return NAME_PREFIX + jobId + formatSuffix(outputName);
  }

  public static String formatAttemptName(int attempt) {
    return "_" + attempt;
  }

  private static String formatSuffix(String outputName) {
    return "-%016x".formatted(Hashing.sha256().hashString(outputName, UTF_8).asLong());
  }

  public static boolean isJobName(String name) {
    return JOB_NAME.matcher(name).matches();
  }

  /** Returns whether {@code name} is that of a job that writes its sibling {@code outputName}. */
  public static boolean isJobName(String name, String outputName) {
    return isJobName(name) && name.endsWith(formatSuffix(outputName));
  }

  /**
   * Returns whether {@code path} is at or below the directory of a job that writes {@code output}.
   */
  public static boolean isStagedFor(NamespacePath path, NamespacePath output) {
    int depth = output.getNames().size();
    return depth > 0
        && path.getNames().size() >= depth
        && isJobName(path.getNames().get(depth - 1), output.getName())
        && path.startsWith(output.getParent());
  }

  /**
   * Returns whether {@code path} is the directory of a job's attempt. The index lists it as empty,
   * so that no traversal of a table reaches a staged file. The job knows the names below it.
   */
  public static boolean isAttemptDirectory(NamespacePath path) {
    List<String> names = path.getNames();
    return names.size() >= 2
        && path.getName().startsWith("_")
        && ATTEMPT_NAME.matcher(path.getName()).matches()
        && isJobName(names.get(names.size() - 2));
  }
}
