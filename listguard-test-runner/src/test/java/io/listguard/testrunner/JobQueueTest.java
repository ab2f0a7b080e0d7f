package io.listguard.testrunner;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.listguard.testrunner.TestEvent.EventType;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs real workers on the fixtures at the end of this class, which no build runs by itself. */
class JobQueueTest {
  private final StringWriter output = new StringWriter();
  private final Path directory;
  private Duration jobTimeout = Duration.ofMinutes(2);

  JobQueueTest(@TempDir Path directory) {
    this.directory = directory;
  }

  @Test
  void everyDiscoveredTestIsExecutedOrSkipped() throws Exception {
    JobResult result = runFixtures(PassingFixture.class, PropertyFixture.class);

    assertThat(result.problems()).isEmpty();
    assertThat(result.countEvents(EventType.EXECUTED)).isEqualTo(3);
    assertThat(result.countEvents(EventType.SKIPPED)).isEqualTo(1);
  }

  @Test
  void failuresOfInvocationsAndContainersFailTheJob() throws Exception {
    JobResult result =
        runFixtures(FailingFixture.class, FailingClassFixture.class, FailingSetupFixture.class);

    assertThat(result.problems())
        .containsExactlyInAnyOrder(
            FailingFixture.class.getName() + "#failsForTwo failed",
            FailingClassFixture.class.getName() + "#failsForTwo failed",
            FailingSetupFixture.class.getName() + "# failed",
            "did not execute 1 of its discovered tests");
    assertThat(output.toString())
        .contains("FailingFixture.failsForTwo(JobQueueTest.java:", "log: " + directory);
  }

  @Test
  void crashedWorkerFailsTheJob() throws Exception {
    assertThat(runFixtures(CrashingFixture.class).problems()).contains("exited with status 134");
  }

  @Test
  void workerThatExitsEarlyWithStatusZeroFailsTheJob() throws Exception {
    assertThat(runFixtures(ExitingFixture.class).problems())
        .containsExactly("did not execute 1 of its discovered tests");
  }

  @Test
  void jobThatExceedsItsTimeoutFailsAndTheNextOneRuns() throws Exception {
    jobTimeout = Duration.ofSeconds(2);

    List<JobResult> results =
        runJobs(createShellJob("slow", "sleep 600"), createShellJob("next", "true"));

    assertThat(results.get(0).problems()).containsExactly("exceeded its timeout of 2 s");
    assertThat(results.get(1).problems()).isEmpty();
  }

  @Test
  void orphanInAnotherProcessGroupIsKilled() throws Exception {
    runJobs(createShellJob("parent", "set -m; sleep 600 & echo -n $! >pid"));

    long pid = Long.parseLong(Files.readString(directory.resolve("pid")));
    assertThat(ProcessHandle.of(pid).flatMap(orphan -> orphan.info().command())).isEmpty();
  }

  @Test
  void jobsArePinnedAndNeverShareACore() throws Exception {
    String script = "test $(env -i nproc) = 1 && mkdir lock && sleep 0.5 && rmdir lock";

    assertThat(runJobs(createShellJob("first", script), createShellJob("second", script)))
        .hasSize(2)
        .allMatch(JobResult::isPassed);
  }

  private JobResult runFixtures(Class<?>... fixtures) throws Exception {
    var suite =
        new Suite(
            "fixtures",
            directory,
            List.of(fixtures).stream().map(Class::getName).toList(),
            List.of(System.getProperty("java.class.path")),
            List.of("-XX:TieredStopAtLevel=1"),
            Map.of(),
            "excluded");
    List<TestEvent> tests = runJobs(suite.createDiscoveryJob(directory)).get(0).events();
    return runJobs(suite.createTestJob("job", 2, directory, tests)).get(0);
  }

  private Job createShellJob(String name, String script) throws IOException {
    Path jobDirectory = Job.createDirectory(directory, name);
    return new Job(
        name, 1, jobDirectory, directory, List.of("bash", "-c", script), Map.of(), List.of());
  }

  private List<JobResult> runJobs(Job... jobs) throws Exception {
    List<Integer> cores = PinnedProcess.readAllowedCores().subList(0, 1);
    try (var queue = new JobQueue(cores, jobTimeout, new PrintWriter(output, true))) {
      return queue.runJobs(List.of(jobs), result -> {});
    }
  }

  static class PassingFixture {
    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void passes(int value) {
      assertThat(value).isPositive();
    }

    @Test
    void isSkipped() {
      assumeTrue(false);
    }

    @Test
    @Tag("excluded")
    void isExcluded() {
      throw new AssertionError("The tag is excluded");
    }

    @Nested
    class Inner {
      @Test
      void runsWithAssertionsEnabled() {
        assertThat(getClass().desiredAssertionStatus()).isTrue();
      }
    }
  }

  static class PropertyFixture {
    @Property(tries = 5)
    void passes(@ForAll byte value) {
      assertThat(Byte.toUnsignedInt(value)).isNotNegative();
    }
  }

  static class FailingFixture {
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void failsForTwo(int value) {
      assertThat(value).isNotEqualTo(2);
    }
  }

  @ParameterizedClass
  @ValueSource(ints = {1, 2})
  record FailingClassFixture(int value) {
    @Test
    void failsForTwo() {
      assertThat(value).isNotEqualTo(2);
    }
  }

  static class FailingSetupFixture {
    @BeforeAll
    static void failSetup() {
      throw new IllegalStateException("Setup failed");
    }

    @Test
    void neverRuns() {}
  }

  static class CrashingFixture {
    @Test
    void crashes() {
      Runtime.getRuntime().halt(134);
    }
  }

  static class ExitingFixture {
    @Test
    void exits() {
      Runtime.getRuntime().halt(0);
    }
  }
}
