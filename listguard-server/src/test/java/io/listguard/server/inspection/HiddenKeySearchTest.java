package io.listguard.server.inspection;

import static org.assertj.core.api.Assertions.assertThat;

import io.listguard.protocol.wire.CheckRequest;
import io.listguard.protocol.wire.CheckResult;
import io.listguard.protocol.wire.Finding;
import io.listguard.protocol.wire.OverlayRequest;
import io.listguard.protocol.wire.OverlayResponse;
import java.io.IOException;
import org.junit.jupiter.api.Test;

/** The search that lets {@code await-converged} succeed. */
class HiddenKeySearchTest {
  private static final int DIRECTORY_COUNT = 2500;

  @Test
  void searchSkipsNoDirectoryThatOnlyTheStoreHas() throws IOException {
    var fsck = new Fsck(HiddenKeySearchTest::answerRequest, delay -> {}, progress -> {});

    assertThat(fsck.findHiddenKeys("/").size()).isEqualTo(DIRECTORY_COUNT);
  }

  /** The root has {@code DIRECTORY_COUNT} subdirectories, each with one invalid key. */
  private static OverlayResponse answerRequest(OverlayRequest request) {
    var result = CheckResult.newBuilder();
    CheckRequest page = request.getCheck();
    if (page.getStoreOnly()) {
      result.addFindings(
          Finding.newBuilder().setKind(Finding.Kind.INVALID_KEY).setPath(page.getPath() + "//f"));
    } else if (request.hasCheck()) {
      for (int i = 0; i < DIRECTORY_COUNT; i++) {
        result.addNextRequests(
            CheckRequest.newBuilder().setPath("/" + i).setStorePage(true).setStoreOnly(true));
      }
    }
    return OverlayResponse.newBuilder().setCheck(result).build();
  }
}
