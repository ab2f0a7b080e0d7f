package io.listguard.testrunner;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Assigns tests and commands to jobs, by the rules of jobs.txt. */
final class JobRules {
  record Assignment(String jobName, int coreCount) {}

  private record Rule(Pattern pattern, String jobNameTemplate, int coreCount) {}

  private final List<Rule> rules = new ArrayList<>();

  JobRules(List<String> lines) {
    for (String line : lines) {
      if (!line.isBlank() && !line.startsWith("#")) {
        List<String> fields =
            Splitter.on(CharMatcher.whitespace()).omitEmptyStrings().splitToList(line);
        checkArgument(fields.size() == 3, "Expected PATTERN JOB CORES, but got: %s", line);
        rules.add(
            new Rule(
                Pattern.compile(fields.get(0)), fields.get(1), Integer.parseInt(fields.get(2))));
      }
    }
  }

  Assignment assignJob(String qualifiedName) {
    for (Rule rule : rules) {
      Matcher matcher = rule.pattern().matcher(qualifiedName);
      if (matcher.matches()) {
        var jobName = new StringBuilder();
        matcher.appendReplacement(jobName, rule.jobNameTemplate());
        return new Assignment(jobName.toString(), rule.coreCount());
      }
    }
    throw new IllegalArgumentException("No rule of jobs.txt matches " + qualifiedName);
  }
}
