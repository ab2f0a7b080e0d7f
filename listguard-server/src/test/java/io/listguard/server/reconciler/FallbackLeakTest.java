package io.listguard.server.reconciler;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import io.listguard.testing.KnownIssue;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class FallbackLeakTest {
  private static final String STAGING_PREFIX = ".listguard/staging/";

  private final ReconcilerFixture fixture = new ReconcilerFixture(1, 2048, Map.of(), store -> {});

  private void renameAndWait(String source, String destination, int seconds) {
    fixture.renamePath(source, destination);
    fixture.world.runFor(Duration.ofSeconds(seconds));
  }

  @Test
  @KnownIssue(id = "leaked-fallback-copies", failure = "staging objects of the deleted file")
  void aRewriteBetweenThreeRenamesLeavesNoFallbackCopy() {
    checkWriteBetweenThreeRenames("same");
  }

  @Test
  @KnownIssue(id = "leaked-fallback-copies", failure = "staging objects of the deleted file")
  void anOverwriteBetweenThreeRenamesLeavesNoFallbackCopy() {
    checkWriteBetweenThreeRenames("other");
  }

  @Test
  void deletedFilesCopyDoesNotWaitForABlockedRenameOfItsKey() {
    fixture.bucket.putObject("a/f", "deleted");
    fixture.bucket.putObject("a/g", "sibling");
    fixture.world.runFor(Duration.ofSeconds(20));
    // The claim of the delete's fallback copy cannot end while its LIST is rejected.
    fixture.isRejected =
        (methodName, argument) ->
            methodName.equals("listObjects") && argument.toString().contains(STAGING_PREFIX);
    fixture.deletePath("/a/f");
    fixture.world.runFor(Duration.ofSeconds(2));
    fixture.bucket.putObject("a/f", "renamed");
    fixture.world.runFor(Duration.ofSeconds(40));
    assertThat(fixture.listKeys()).contains("a/f");
    fixture.renamePath("/a", "/c");
    fixture.bucket.putObject("c/f", "blocks the copy");
    // After this outage of the store, one scan resolves the claims of all fallback copies.
    fixture.disconnectedIncarnation = ReconcilerFixture.INCARNATION;
    fixture.world.runFor(Duration.ofSeconds(20));
    assertThat(listStagedContents()).contains("deleted", "renamed");

    fixture.isRejected = (methodName, argument) -> false;
    fixture.disconnectedIncarnation = 0;
    fixture.world.runFor(Duration.ofSeconds(20));

    assertThat(listStagedContents()).contains("renamed").doesNotContain("deleted");
  }

  private List<String> listStagedContents() {
    return List.copyOf(
        Maps.filterKeys(fixture.bucket.getContents(), key -> key.startsWith(STAGING_PREFIX))
            .values());
  }

  private void checkWriteBetweenThreeRenames(String content) {
    fixture.bucket.putObject("a/d/f", "same");
    fixture.world.runFor(Duration.ofSeconds(20));
    renameAndWait("/a", "/c", 4);
    fixture.bucket.putObject("a/d/f", content);
    fixture.world.runFor(Duration.ofSeconds(6));
    renameAndWait("/c", "/a", 6);
    renameAndWait("/a", "/b", 25);

    fixture.deletePath("/b");
    fixture.world.runFor(Duration.ofSeconds(150));

    assertThat(fixture.bucket.getControl().listTruth(STAGING_PREFIX))
        .as("staging objects of the deleted file")
        .isEmpty();
  }
}
