package io.listguard.testrunner;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The seconds that each job took in an earlier run, from a file with lines of JOB SECONDS. */
final class JobDurations {
  /** A new job starts before most known ones, in case it is long. */
  private static final long DEFAULT_SECONDS = 60;

  private final Map<String, Long> secondsByJobName = new TreeMap<>();

  JobDurations(Path file) throws IOException {
    for (String line : Files.readAllLines(file)) {
      List<String> fields = Splitter.on(' ').splitToList(line);
      secondsByJobName.put(fields.get(0), Long.parseLong(fields.get(1)));
    }
  }

  List<Job> sortLongestFirst(List<Job> jobs) {
    Comparator<Job> order =
        Comparator.comparing(job -> secondsByJobName.getOrDefault(job.name(), DEFAULT_SECONDS));
    return jobs.stream().sorted(order.reversed()).toList();
  }

  static void writeFile(Path file, List<JobResult> results) throws IOException {
    Files.write(
        file,
        results.stream()
            .map(result -> result.job().name() + " " + result.duration().toSeconds())
            .sorted()
            .toList());
  }
}
