package io.listguard.testrunner;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Stopwatch;
import com.google.common.collect.LinkedListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.listguard.testrunner.JobRules.Assignment;
import io.listguard.testrunner.TestEvent.EventType;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.regex.Pattern;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Discovers the tests of the built checkout in the working directory, and runs them as jobs. */
@Command(name = "bin/test", description = "Runs lint and the tests in parallel.")
public final class TestRunner implements Callable<Integer> {
  @Parameters(
      paramLabel = "PATTERN",
      description = "Runs only the jobs whose name, or a test's name, contains a match of a regex.")
  private List<Pattern> patterns = new ArrayList<>();

  @Option(names = "--list", description = "Prints the selected jobs, and runs none.")
  private boolean listOnly;

  @Option(
      names = "--command",
      paramLabel = "NAME=COMMAND",
      description = "Adds a job that runs a shell command.")
  private Map<String, String> commands = new LinkedHashMap<>();

  @Option(names = "-D", paramLabel = "NAME=VALUE", description = "Sets a property of test JVMs.")
  private Map<String, String> systemProperties = new LinkedHashMap<>();

  @Option(
      names = "--job-timeout",
      paramLabel = "SECONDS",
      description = "Fails a job that takes longer. Default: ${DEFAULT-VALUE}.")
  private int jobTimeoutSeconds = 900;

  private final Path rootDirectory = Path.of("").toAbsolutePath();
  private final Path moduleDirectory = rootDirectory.resolve("listguard-test-runner");
  private final Path outputDirectory = rootDirectory.resolve("target/test-jobs");
  private final PrintWriter output = new PrintWriter(System.out, true, UTF_8);
  private final Stopwatch stopwatch = Stopwatch.createStarted();

  public static void main(String[] arguments) {
    System.exit(new CommandLine(new TestRunner()).execute(arguments));
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    MoreFiles.deleteDirectoryContents(
        Files.createDirectories(outputDirectory), RecursiveDeleteOption.ALLOW_INSECURE);
    var rules = new JobRules(Files.readAllLines(moduleDirectory.resolve("jobs.txt")));
    List<Integer> cores = PinnedProcess.readAllowedCores();
    try (var queue = new JobQueue(cores, Duration.ofSeconds(jobTimeoutSeconds), output)) {
      Runtime.getRuntime().addShutdownHook(new Thread(queue::close));
      Map<Job, Suite> suites = new LinkedHashMap<>();
      for (Suite suite : new MavenSuites(rootDirectory, systemProperties).readSuites()) {
        suites.put(suite.createDiscoveryJob(outputDirectory), suite);
      }
      List<JobResult> results = queue.runJobs(List.copyOf(suites.keySet()), result -> {});

      List<Job> jobs = createCommandJobs(rules);
      for (Map.Entry<Job, Suite> entry : suites.entrySet()) {
        jobs.addAll(createTestJobs(entry.getValue(), entry.getKey().readEvents(), rules));
      }
      jobs = new JobDurations(moduleDirectory.resolve("durations.txt")).sortLongestFirst(jobs);
      if (jobs.isEmpty()) {
        output.println("No job matches " + patterns);
        return 1;
      }
      output.printf("%s %d jobs on %d cores%n", formatElapsedTime(), jobs.size(), cores.size());
      if (listOnly) {
        jobs.forEach(job -> output.println(describeJob(job)));
      } else {
        List<JobResult> jobResults = queue.runJobs(jobs, this::printResult);
        JobDurations.writeFile(outputDirectory.resolve("durations.txt"), jobResults);
        results.addAll(jobResults);
      }
      return printSummary(results) ? 0 : 1;
    }
  }

  private List<Job> createCommandJobs(JobRules rules) throws IOException {
    List<Job> jobs = new ArrayList<>();
    for (Map.Entry<String, String> command : commands.entrySet()) {
      Assignment assignment = rules.assignJob("command/" + command.getKey());
      if (isSelected(assignment.jobName())) {
        Path directory = Job.createDirectory(outputDirectory, assignment.jobName());
        jobs.add(
            new Job(
                assignment.jobName(),
                assignment.coreCount(),
                directory,
                rootDirectory,
                List.of("bash", "-c", command.getValue()),
                Map.of(
                    "LISTGUARD_TEST_DIRECTORY",
                    directory.resolve(Job.SCRATCH_DIRECTORY_NAME).toString()),
                List.of()));
      }
    }
    return jobs;
  }

  private List<Job> createTestJobs(Suite suite, List<TestEvent> discoveredTests, JobRules rules)
      throws IOException {
    ListMultimap<Assignment, TestEvent> testsByJob = LinkedListMultimap.create();
    for (TestEvent test : discoveredTests) {
      testsByJob.put(rules.assignJob(suite.name() + "/" + test.name()), test);
    }
    List<Job> jobs = new ArrayList<>();
    for (Assignment assignment : testsByJob.keySet()) {
      List<TestEvent> tests = List.copyOf(testsByJob.get(assignment));
      if (isSelected(assignment.jobName())
          || tests.stream().anyMatch(test -> isSelected(suite.name() + "/" + test.name()))) {
        jobs.add(
            suite.createTestJob(
                assignment.jobName(), assignment.coreCount(), outputDirectory, tests));
      }
    }
    return jobs;
  }

  private boolean isSelected(String name) {
    return patterns.isEmpty() || patterns.stream().anyMatch(regex -> regex.matcher(name).find());
  }

  private void printResult(JobResult result) {
    output.printf(
        "%s %s %4d s %s%n",
        formatElapsedTime(),
        result.isPassed() ? "passed" : "FAILED",
        result.duration().toSeconds(),
        describeJob(result.job()));
  }

  /** Returns whether every job passed and, without patterns, every discovered test was run. */
  private boolean printSummary(List<JobResult> results) {
    long discoveredCount = countEvents(results, EventType.DISCOVERED);
    long executedCount = countEvents(results, EventType.EXECUTED);
    long skippedCount = countEvents(results, EventType.SKIPPED);
    List<JobResult> failures = results.stream().filter(result -> !result.isPassed()).toList();
    for (JobResult failure : failures) {
      output.printf("FAILED %s, log: %s%n", failure.job().name(), failure.job().getLogFile());
      failure.problems().forEach(problem -> output.println("    " + problem));
    }
    boolean complete =
        listOnly
            || !patterns.isEmpty()
            || (discoveredCount > 0 && executedCount + skippedCount == discoveredCount);
    boolean passed = failures.isEmpty() && complete;
    output.printf(
        "%s %s. Tests: %d discovered, %d executed, %d skipped. Failed jobs: %d%n",
        formatElapsedTime(),
        passed ? "SUCCESS" : "FAILURE",
        discoveredCount,
        executedCount,
        skippedCount,
        failures.size());
    return passed;
  }

  private static long countEvents(List<JobResult> results, EventType type) {
    return results.stream().mapToLong(result -> result.countEvents(type)).sum();
  }

  private static String describeJob(Job job) {
    return "%s (tests: %d, cores: %d)"
        .formatted(job.name(), job.expectedTests().size(), job.coreCount());
  }

  private String formatElapsedTime() {
    Duration elapsed = stopwatch.elapsed();
    return "[%02d:%02d]".formatted(elapsed.toMinutes(), elapsed.toSecondsPart());
  }
}
