package io.listguard.testrunner;

import com.google.common.base.Splitter;
import com.google.common.base.Throwables;
import io.listguard.testrunner.TestEvent.EventType;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.junit.platform.engine.FilterResult;
import org.junit.platform.engine.TestExecutionResult;
import org.junit.platform.engine.TestSource;
import org.junit.platform.engine.UniqueId;
import org.junit.platform.engine.discovery.DiscoverySelectors;
import org.junit.platform.engine.support.descriptor.ClassSource;
import org.junit.platform.engine.support.descriptor.MethodSource;
import org.junit.platform.launcher.Launcher;
import org.junit.platform.launcher.PostDiscoveryFilter;
import org.junit.platform.launcher.TagFilter;
import org.junit.platform.launcher.TestExecutionListener;
import org.junit.platform.launcher.TestIdentifier;
import org.junit.platform.launcher.TestPlan;
import org.junit.platform.launcher.core.LauncherDiscoveryRequestBuilder;
import org.junit.platform.launcher.core.LauncherFactory;

/**
 * The main class of a test JVM. It runs on the class path of the tested module, so it uses only
 * libraries that every module has.
 *
 * <p>A "test" is a leaf of JUnit's plan before execution, so a parameterized method is one test.
 */
public final class TestWorker implements TestExecutionListener {
  static final String CLASSES_FILE_NAME = "classes";
  static final String TEST_IDS_FILE_NAME = "test-ids";

  enum Mode {
    DISCOVER,
    EXECUTE
  }

  private final Path eventFile;
  private final TestPlan plan;
  private final Set<TestIdentifier> tests = new LinkedHashSet<>();
  private final Set<TestIdentifier> reportedTests = new HashSet<>();

  private TestWorker(Path eventFile, TestPlan plan) {
    this.eventFile = eventFile;
    this.plan = plan;
    plan.getRoots().stream()
        .flatMap(engine -> plan.getDescendants(engine).stream())
        .filter(node -> plan.getChildren(node).isEmpty())
        .forEach(tests::add);
  }

  /** Usage: {@code MODE JOB_DIRECTORY EXCLUDED_TAGS}. The tags are separated by commas. */
  public static void main(String[] arguments) throws IOException {
    Mode mode = Mode.valueOf(arguments[0]);
    Path directory = Path.of(arguments[1]);
    var request = LauncherDiscoveryRequestBuilder.request();
    for (String className : Files.readAllLines(directory.resolve(CLASSES_FILE_NAME))) {
      request.selectors(DiscoverySelectors.selectClass(className));
    }
    for (String tag : Splitter.on(',').trimResults().omitEmptyStrings().split(arguments[2])) {
      request.filters(TagFilter.excludeTags(tag));
    }
    if (mode == Mode.EXECUTE) {
      request.filters(createIdFilter(Files.readAllLines(directory.resolve(TEST_IDS_FILE_NAME))));
    }
    Launcher launcher = LauncherFactory.create();
    TestPlan plan = launcher.discover(request.build());
    var worker = new TestWorker(directory.resolve(TestEvent.FILE_NAME), plan);
    switch (mode) {
      case DISCOVER ->
          worker.tests.forEach(test -> worker.reportEvent(EventType.DISCOVERED, test, ""));
      case EXECUTE -> launcher.execute(plan, worker);
    }
    // Tests may leave non-daemon threads.
    System.exit(0);
  }

  /** Matches by prefix, because a parameterized class is one test, but its methods are filtered. */
  private static PostDiscoveryFilter createIdFilter(List<String> testIds) {
    List<UniqueId> prefixes = testIds.stream().map(UniqueId::parse).toList();
    return node ->
        FilterResult.includedIf(prefixes.stream().anyMatch(node.getUniqueId()::hasPrefix));
  }

  @Override
  public void executionStarted(TestIdentifier node) {
    System.out.println(Instant.now() + " started " + node.getUniqueId());
  }

  @Override
  public synchronized void executionSkipped(TestIdentifier node, String reason) {
    reportSkippedTests(node, reason);
  }

  @Override
  public synchronized void executionFinished(TestIdentifier node, TestExecutionResult result) {
    String stackTrace = result.getThrowable().map(Throwables::getStackTraceAsString).orElse("");
    if (result.getStatus() == TestExecutionResult.Status.FAILED) {
      reportEvent(EventType.FAILED, node, node.getDisplayName() + "\n" + stackTrace);
    }
    if (result.getStatus() == TestExecutionResult.Status.ABORTED) {
      reportSkippedTests(node, stackTrace);
    } else if (tests.contains(node)) {
      reportedTests.add(node);
      reportEvent(EventType.EXECUTED, node, "");
    }
  }

  private void reportSkippedTests(TestIdentifier ancestor, String reason) {
    for (TestIdentifier test : tests) {
      if (test.getUniqueIdObject().hasPrefix(ancestor.getUniqueIdObject())
          && reportedTests.add(test)) {
        reportEvent(EventType.SKIPPED, test, reason);
      }
    }
  }

  private void reportEvent(EventType type, TestIdentifier node, String detail) {
    try {
      new TestEvent(type, node.getUniqueId(), formatName(node), detail).appendTo(eventFile);
    } catch (IOException e) {
      // JUnit only logs a listener's exception, and a failure must not be lost.
      System.err.println(Throwables.getStackTraceAsString(e));
      Runtime.getRuntime().halt(1);
    }
  }

  private String formatName(TestIdentifier node) {
    String className = "";
    String methodName = "";
    for (TestIdentifier ancestor = node;
        ancestor != null;
        ancestor = plan.getParent(ancestor).orElse(null)) {
      TestSource source = ancestor.getSource().orElse(null);
      if (source instanceof ClassSource classSource) {
        className = classSource.getClassName();
      } else if (source instanceof MethodSource methodSource) {
        methodName = methodSource.getMethodName();
      }
    }
    return className + "#" + methodName;
  }
}
