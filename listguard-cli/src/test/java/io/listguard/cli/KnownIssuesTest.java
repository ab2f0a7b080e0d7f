package io.listguard.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Compares the known issues in docs/known-issues.md with the tests that are expected to fail. */
class KnownIssuesTest {
  private static final Path ROOT = Path.of("..");
  private static final Pattern ANNOTATED_METHOD =
      Pattern.compile(
          "^ +@KnownIssue\\(\\s*id = \"(.*?)\".*?\\bvoid (\\w+)",
          Pattern.MULTILINE | Pattern.DOTALL);
  private static final Pattern TABLE_ROW =
      Pattern.compile("^\\| ([a-z][a-z0-9-]*) \\|.*$", Pattern.MULTILINE);
  private static final Pattern NAMED_METHOD = Pattern.compile("`\\w+(?:Test|IT)\\.(\\w+)`");

  private record ExpectedFailure(String issueName, String methodName) {}

  @Test
  void manualNamesExactlyTheTestsThatAreExpectedToFail() throws IOException {
    List<ExpectedFailure> annotatedFailures = new ArrayList<>();
    try (DirectoryStream<Path> modules = Files.newDirectoryStream(ROOT, "listguard-*")) {
      for (Path module : modules) {
        try (Stream<Path> files = Files.walk(module.resolve("src"))) {
          for (Path file : files.filter(path -> path.toString().endsWith(".java")).toList()) {
            findMatches(ANNOTATED_METHOD, Files.readString(file)).stream()
                .map(match -> new ExpectedFailure(match.group(1), match.group(2)))
                .forEach(annotatedFailures::add);
          }
        }
      }
    }

    assertThat(readDocumentedFailures())
        .isNotEmpty()
        .containsExactlyInAnyOrderElementsOf(annotatedFailures);
  }

  private static List<ExpectedFailure> readDocumentedFailures() throws IOException {
    String page = Files.readString(ROOT.resolve("docs/known-issues.md"));
    List<ExpectedFailure> failures = new ArrayList<>();
    for (MatchResult row : findMatches(TABLE_ROW, page)) {
      for (MatchResult method : findMatches(NAMED_METHOD, row.group())) {
        failures.add(new ExpectedFailure(row.group(1), method.group(1)));
      }
    }
    assertThat(failures)
        .as("tests in rows with a valid issue name, against all tests on the page")
        .hasSameSizeAs(findMatches(NAMED_METHOD, page));
    return failures;
  }

  private static List<MatchResult> findMatches(Pattern pattern, String text) {
    return pattern.matcher(text).results().toList();
  }
}
