package io.listguard.testrunner;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/**
 * A command that runs on cores of its own.
 *
 * @param directory holds the job's log, events and scratch directory
 * @param expectedTests the discovered tests that the command must report, each once
 */
record Job(
    String name,
    int coreCount,
    Path directory,
    Path workingDirectory,
    List<String> command,
    Map<String, String> environment,
    List<TestEvent> expectedTests) {
  /** The runner deletes this subdirectory if the job passes. */
  static final String SCRATCH_DIRECTORY_NAME = "scratch";

  /** Fails if another job has the same name. */
  static Path createDirectory(Path outputDirectory, String jobName) throws IOException {
    Path directory = outputDirectory.resolve(jobName.replaceAll("[^\\w.]", "-"));
    Files.createDirectory(directory);
    Files.createDirectory(directory.resolve(SCRATCH_DIRECTORY_NAME));
    Files.createFile(directory.resolve(TestEvent.FILE_NAME));
    return directory;
  }

  Path getLogFile() {
    return directory.resolve("log");
  }

  Path getScratchDirectory() {
    return directory.resolve(SCRATCH_DIRECTORY_NAME);
  }

  List<TestEvent> readEvents() throws IOException {
    return TestEvent.readAll(directory.resolve(TestEvent.FILE_NAME));
  }
}
