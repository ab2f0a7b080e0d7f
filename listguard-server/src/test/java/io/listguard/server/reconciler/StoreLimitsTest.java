package io.listguard.server.reconciler;

import static org.assertj.core.api.Assertions.assertThat;

import io.listguard.objectstore.ObjectMetadata;
import io.listguard.objectstore.ObjectSummary;
import io.listguard.protocol.RequestException;
import io.listguard.protocol.wire.ErrorCode;
import io.listguard.server.testing.TestBucket;
import io.listguard.simulator.SimulatorSettings;
import io.listguard.testing.KnownIssue;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletionException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Open bugs that follow from what a store can tell or do. */
class StoreLimitsTest {
  private static final Duration LAG = ReconcilerFixture.LAG;
  private static final String PROBLEMS = "the problems that stop convergence";

  private final ReconcilerFixture fixture =
      new ReconcilerFixture(1, 200, Map.of(), store -> store.putObject("d/f", "old"));
  private final TestBucket bucket = fixture.bucket;

  @Test
  @KnownIssue(id = "lag-beyond-tombstone-retention", failure = "the listing after the retention")
  void deletedFileStaysHiddenAtAnyLag() {
    List<ObjectSummary> deleted = bucket.getControl().listTruth("d/f");
    fixture.deletePath("/d/f");
    fixture.world.runFor(LAG.multipliedBy(300));
    bucket.setStaleObjects(deleted);
    assertThat(fixture.listKeys()).as("the listing after the retention").containsExactly("d/");
  }

  @Test
  @KnownIssue(id = "blocked-copy", failure = PROBLEMS)
  void renamedArchivedObjectConverges() {
    bucket.getControl().configure(Map.of(SimulatorSettings.ARCHIVE_CLASSES.key(), "GLACIER"));
    bucket.putObject(
        "archived",
        "content",
        ObjectMetadata.EMPTY.withHeaders(Map.of(ObjectMetadata.STORAGE_CLASS, "GLACIER")));
    fixture.world.runFor(LAG);
    fixture.renamePath("/archived", "/renamed");
    assertThat(fixture.awaitIdle("/renamed")).as(PROBLEMS).isEmpty();
  }

  @Test
  @KnownIssue(id = "blocked-copy", failure = PROBLEMS)
  void overwriteThatFollowsADirectWriteAtOnceConverges() {
    bucket.getControl().configure(Map.of(SimulatorSettings.LAG_MODE.key(), "worst-case"));
    fixture.world.runFor(LAG.multipliedBy(3));
    bucket.putObject("d/f", "direct");
    fixture.putFile("/d/f", "client");
    assertThat(fixture.awaitIdle("/d")).as(PROBLEMS).isEmpty();
  }

  @Test
  void keyThatARenameMakesTooLongConverges() {
    fixture.putFile("/d/" + "f".repeat(600), "content");
    assertLengtheningRenameConverges();
  }

  @Test
  @KnownIssue(id = "key-too-long", failure = PROBLEMS)
  void unlistedKeyThatARenameMakesTooLongConverges() {
    bucket.putObject("d/" + "f".repeat(600), "content");
    assertLengtheningRenameConverges();
  }

  @ParameterizedTest
  @ValueSource(strings = {"d/archived", "d/day/archived"})
  void blockedRenameHidesNoLaterWriteUnderItsOldPath(String archivedKey) {
    renameArchivedObject(archivedKey);
    bucket.putObject("d/day/later", "content");
    fixture.world.runFor(LAG.multipliedBy(30));

    assertThat(fixture.listKeys())
        .as("the write under the old path")
        .filteredOn(key -> key.startsWith("d/"))
        .containsExactly("d/", "d/day/", "d/day/later");
    fixture.deletePath("/d");
    fixture.world.runFor(LAG.multipliedBy(30));
    assertThat(bucket.getContents()).containsKey(archivedKey).doesNotContainKey("d/day/later");
    assertThat(fixture.listKeys()).noneMatch(key -> key.startsWith("d/"));
    fixture.deletePath("/renamed");
    fixture.assertConvergesTo(Map.of());
  }

  @Test
  @KnownIssue(id = "blocked-rename-hides-writes", failure = "the write under the old path")
  void blockedRenameHidesNoLaterWriteUnderTheNameOfADeletedFile() {
    renameArchivedObject("d/archived");
    fixture.putFile("/d", "content");
    fixture.deletePath("/d");
    fixture.world.runFor(LAG);
    bucket.putObject("d/day/later", "content");
    fixture.world.runFor(LAG.multipliedBy(30));

    assertThat(fixture.listKeys()).as("the write under the old path").contains("d/day/later");
  }

  @Test
  @KnownIssue(id = "blocked-rename-hides-writes", failure = "the write at the blocked key")
  void blockedRenameHidesNoLaterWriteAtTheKeyOfItsBlockedFile() {
    renameArchivedObject("d/archived");
    // Whether an earlier write is hidden depends on the seed.
    fixture.world.runFor(LAG);
    bucket.putObject("d/archived", "later");
    fixture.world.runFor(LAG.multipliedBy(30));

    assertThat(fixture.listKeys()).as("the write at the blocked key").contains("d/archived");
  }

  @Test
  void earlyWriteAtTheKeyOfABlockedFileSurvivesAndIsListedOrNotConverged() {
    renameArchivedObject("d/archived");
    bucket.putObject("d/archived", "later");
    fixture.world.runFor(LAG.multipliedBy(30));

    assertThat(bucket.getContents()).containsEntry("d/archived", "later");
    if (fixture.getBacklog("/d/archived").getConverged()) {
      assertThat(fixture.listKeys()).as("the converged write").contains("d/archived");
    }
  }

  @Test
  void writeThatABlockedRenameHidesHasNotConverged() {
    renameArchivedObject("d/archived");
    bucket.putObject("d/day/later", "content");
    for (int i = 0; i < 30; i++) {
      fixture.world.runFor(LAG);
      if (fixture.getBacklog("/d/day/later").getConverged()) {
        assertThat(fixture.listKeys()).as("the converged write").contains("d/day/later");
      }
    }
  }

  private void renameArchivedObject(String key) {
    bucket.getControl().configure(Map.of(SimulatorSettings.ARCHIVE_CLASSES.key(), "GLACIER"));
    bucket.putObject(
        key,
        "content",
        ObjectMetadata.EMPTY.withHeaders(Map.of(ObjectMetadata.STORAGE_CLASS, "GLACIER")));
    bucket.putObject("d/", "");
    fixture.world.runFor(LAG);
    fixture.renamePath("/d", "/renamed");
    fixture.world.runFor(LAG.multipliedBy(2));
  }

  private void assertLengtheningRenameConverges() {
    String destination = "/" + "e".repeat(600);
    try {
      fixture.renamePath("/d", destination);
    } catch (CompletionException failure) {
      assertThat(failure)
          .cause()
          .isInstanceOfSatisfying(
              RequestException.class,
              refusal ->
                  assertThat(refusal.getCode())
                      .isIn(ErrorCode.INVALID_ARGUMENT, ErrorCode.LIMIT_EXCEEDED));
    }
    assertThat(fixture.awaitIdle("/")).as(PROBLEMS).isEmpty();
  }

  @Test
  @KnownIssue(id = "false-lag-alarm", failure = "the lag violations")
  void directDeleteOfAnUnverifiedCopyRaisesNoLagAlarm() {
    fixture.putFile("/d/new", "content");
    fixture.world.runUntil(
        () -> !bucket.getControl().listTruth("d/new").isEmpty(), Duration.ofMinutes(1));
    bucket.deleteObject("d/new");
    fixture.assertConvergesTo(Map.of("d/f", "old", "d/new", "content"));
    assertThat(fixture.getLagViolationCount()).as("the lag violations").isZero();
  }

  @Test
  @KnownIssue(id = "delayed-store-request", failure = "the content of the newer file")
  void deleteThatIsAppliedAfterTheLongestRequestSparesANewerFile() {
    bucket.setCallListener(
        (method, arguments) ->
            bucket
                .getControl()
                .configure(
                    Map.of(
                        SimulatorSettings.LATE_REQUEST_DELAY.key(),
                        "10m",
                        SimulatorSettings.LATE_REQUEST_RATE.key(),
                        method.getName().equals("deleteObject") ? "1" : "0")));
    fixture.world.runFor(LAG.multipliedBy(3));
    fixture.deletePath("/d/f");
    bucket.setCallListener((method, arguments) -> {});
    bucket.setFaulty(false);
    fixture.putFile("/d/f", "newer");
    fixture.world.runFor(Duration.ofMinutes(11));
    assertThat(fixture.readFile("/d/f")).as("the content of the newer file").isEqualTo("newer");
  }
}
