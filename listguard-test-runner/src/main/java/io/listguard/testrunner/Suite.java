package io.listguard.testrunner;

import com.google.common.base.Joiner;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * The unit tests or the integration tests of one module, with the configuration of their JVMs.
 *
 * @param name such as {@code server/unit}
 * @param excludedTags separated by commas
 */
record Suite(
    String name,
    Path moduleDirectory,
    List<String> classNames,
    List<String> classPath,
    List<String> jvmOptions,
    Map<String, String> environment,
    String excludedTags) {
  private static final int MIN_HEAP_GIBIBYTES = 4;

  Job createDiscoveryJob(Path outputDirectory) throws IOException {
    return createJob(
        TestWorker.Mode.DISCOVER, "discovery/" + name, 1, outputDirectory, classNames, List.of());
  }

  Job createTestJob(String jobName, int coreCount, Path outputDirectory, List<TestEvent> tests)
      throws IOException {
    List<String> testClassNames = tests.stream().map(TestEvent::getClassName).distinct().toList();
    return createJob(
        TestWorker.Mode.EXECUTE, jobName, coreCount, outputDirectory, testClassNames, tests);
  }

  private Job createJob(
      TestWorker.Mode mode,
      String jobName,
      int coreCount,
      Path outputDirectory,
      List<String> selectedClassNames,
      List<TestEvent> tests)
      throws IOException {
    Path directory = Job.createDirectory(outputDirectory, jobName);
    Files.write(directory.resolve(TestWorker.CLASSES_FILE_NAME), selectedClassNames);
    Files.write(
        directory.resolve(TestWorker.TEST_IDS_FILE_NAME),
        tests.stream().map(TestEvent::id).toList());
    List<String> command = new ArrayList<>();
    command.add(System.getProperty("java.home") + "/bin/java");
    command.add("-ea");
    // The default limit, a quarter of the machine's memory, is too much for concurrent jobs.
    command.add("-Xmx" + Math.max(MIN_HEAP_GIBIBYTES, coreCount) + "g");
    command.add("-Dbasedir=" + moduleDirectory);
    command.add("-Djqwik.database=" + directory.resolve("jqwik-database"));
    command.add("-Dlistguard.test.directory=" + directory.resolve(Job.SCRATCH_DIRECTORY_NAME));
    command.addAll(jvmOptions);
    command.addAll(List.of("-cp", Joiner.on(File.pathSeparator).join(classPath)));
    command.addAll(
        List.of(TestWorker.class.getName(), mode.name(), directory.toString(), excludedTags));
    return new Job(jobName, coreCount, directory, moduleDirectory, command, environment, tests);
  }
}
