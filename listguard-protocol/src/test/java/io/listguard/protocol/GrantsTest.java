package io.listguard.protocol;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.listguard.protocol.wire.Grant;
import io.listguard.protocol.wire.Principal;
import io.listguard.protocol.wire.Right;
import org.junit.jupiter.api.Test;

class GrantsTest {
  private static final String JOB_NAME = JobDirectories.formatName("events", "job");

  @Test
  void writeRightCoversTheJobDirectoriesOfItsPath() {
    assertThatCode(
            () -> checkPath(Right.RIGHT_WRITE, Right.RIGHT_WRITE, "/lake/" + JOB_NAME + "/_0"))
        .doesNotThrowAnyException();
  }

  @Test
  void noOtherJobDirectoryIsCovered() {
    assertDenied(Right.RIGHT_WRITE, Right.RIGHT_READ, "/lake");
    assertDenied(Right.RIGHT_WRITE, Right.RIGHT_READ, "/other/" + JOB_NAME);
    assertDenied(Right.RIGHT_WRITE, Right.RIGHT_READ, "/lake/orders/" + JOB_NAME);
    assertDenied(
        Right.RIGHT_WRITE, Right.RIGHT_READ, "/lake/" + JobDirectories.formatName("orders", "job"));
    assertDenied(Right.RIGHT_READ, Right.RIGHT_READ, "/lake/" + JOB_NAME);
    assertDenied(Right.RIGHT_ADMIN, Right.RIGHT_ADMIN, "/lake/" + JOB_NAME);
  }

  private static void assertDenied(Right granted, Right required, String path) {
    assertThatThrownBy(() -> checkPath(granted, required, path)).hasMessageContaining("has no");
  }

  private static void checkPath(Right granted, Right required, String path) {
    var grant = Grant.newBuilder().setRight(granted).setPath("/lake/events");
    Grants.checkPath(
        Principal.newBuilder().addGrants(grant).build(),
        required,
        NamespacePath.parse(path),
        /* allowAncestors= */ false);
  }
}
