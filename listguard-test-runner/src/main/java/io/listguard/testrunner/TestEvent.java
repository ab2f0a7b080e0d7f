package io.listguard.testrunner;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * One line of the file through which a {@link TestWorker} reports to the runner.
 *
 * @param id JUnit's unique ID of a test or a container
 * @param name the top-level class and the method, as {@code package.Class#method}
 * @param detail a stack trace, or the reason for a skip
 */
record TestEvent(EventType type, String id, String name, String detail) {
  static final String FILE_NAME = "events";

  enum EventType {
    DISCOVERED,
    /** A discovered test has ended. It has passed, unless there is also a FAILED event. */
    EXECUTED,
    /** A discovered test is disabled, or one of its assumptions does not hold. */
    SKIPPED,
    /** A test, an invocation of a parameterized test or a container has failed. */
    FAILED
  }

  void appendTo(Path file) throws IOException {
    String line =
        Stream.of(type.name(), id, name, detail)
            .map(field -> URLEncoder.encode(field, UTF_8))
            .collect(Collectors.joining(" ", "", "\n"));
    Files.writeString(file, line, StandardOpenOption.APPEND);
  }

  /** Ignores a last line that the worker has not finished writing. */
  static List<TestEvent> readAll(Path file) throws IOException {
    String text = Files.readString(file);
    return text.substring(0, text.lastIndexOf('\n') + 1).lines().map(TestEvent::parseLine).toList();
  }

  private static TestEvent parseLine(String line) {
    List<String> fields =
        Splitter.on(' ').splitToStream(line).map(field -> URLDecoder.decode(field, UTF_8)).toList();
    return new TestEvent(
        EventType.valueOf(fields.get(0)), fields.get(1), fields.get(2), fields.get(3));
  }

  String getClassName() {
    return name.substring(0, name.indexOf('#'));
  }
}
