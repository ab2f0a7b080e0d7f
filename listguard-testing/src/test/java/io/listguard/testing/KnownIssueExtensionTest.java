package io.listguard.testing;

import static io.listguard.testing.KnownIssueExtension.expectFailure;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.fail;

import java.io.IOException;
import org.junit.jupiter.api.Test;

class KnownIssueExtensionTest {
  @Test
  void acceptsTheExpectedFailure() {
    assertThatCode(() -> expectFailure("X1", "is listed", () -> fail("The file is listed twice")))
        .doesNotThrowAnyException();
  }

  @Test
  void rejectsATestThatPasses() {
    assertThatThrownBy(() -> expectFailure("X1", "is listed", () -> null))
        .hasMessageContaining("X1 passed");
  }

  @Test
  void rejectsAnotherAssertionFailure() {
    assertThatThrownBy(() -> expectFailure("X1", "is listed", () -> fail("No quorum")))
        .hasRootCauseMessage("No quorum");
  }

  @Test
  void rejectsAnExceptionWithTheExpectedText() {
    var exception = new IOException("is listed");
    assertThatThrownBy(
            () ->
                expectFailure(
                    "X1",
                    "is listed",
                    () -> {
                      throw exception;
                    }))
        .isSameAs(exception);
  }
}
