package io.listguard.server.reconciler;

import static org.assertj.core.api.Assertions.assertThat;

import io.listguard.protocol.wire.Delete;
import io.listguard.protocol.wire.MutationRequest;
import io.listguard.protocol.wire.MutationResponse;
import io.listguard.protocol.wire.OverlayRequest;
import io.listguard.server.index.format.Table;
import io.listguard.server.testing.TestBucket;
import io.listguard.simulator.SimulatorSettings;
import io.listguard.testing.KnownIssue;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Direct writes of a key that the reconciler is about to delete or to copy to. */
class DirectWriteLossTest {
  private static final Duration LAG = ReconcilerFixture.LAG;
  private static final String DIRECT_WRITE = "the acknowledged direct write";

  private final ReconcilerFixture fixture =
      new ReconcilerFixture(
          1, 200, Map.of("reconciler.exclusive-paths", "/exclusive"), store -> {});
  private final TestBucket bucket = fixture.bucket;

  @BeforeEach
  void addObjects() {
    bucket.getControl().configure(Map.of(SimulatorSettings.LAG_MODE.key(), "worst-case"));
    List.of("d/f", "d/kept", "exclusive/f").forEach(key -> bucket.putObject(key, "old"));
    fixture.world.runFor(LAG.multipliedBy(3));
  }

  private void assertSurvives(String key, String content) {
    fixture.awaitIdle("/");
    assertThat(bucket.getContents().get(key)).as(DIRECT_WRITE).isEqualTo(content);
  }

  @ParameterizedTest
  @CsvSource({"0, new", "3, new", "5, new", "7, new", "7, old", "9, new", "13, new"})
  void rewriteAfterTheDeleteOfAnAdoptedFileSurvives(int delaySeconds, String content) {
    fixture.deletePath("/d/f");
    fixture.world.runFor(Duration.ofSeconds(delaySeconds));
    bucket.putObject("d/f", content);
    assertSurvives("d/f", content);
  }

  @Test
  void repeatedDeleteRequestAlsoWaitsForTheStore() {
    var request =
        MutationRequest.newBuilder()
            .setDelete(Delete.newBuilder().setTarget(fixture.resolveTarget("/d/f")));
    request
        .getRequestIdBuilder()
        .setTimestamp(fixture.awaitCall(node -> node.namespace().getIndex().takeTimestamp()));
    Function<ReconcilerFixture.Services, CompletableFuture<MutationResponse>> send =
        node ->
            node.namespace()
                .mutate(
                    request.build(),
                    ReconcilerFixture.PRINCIPAL,
                    /* fromGateway= */ false,
                    ReconcilerFixture.CONFLICT_TIMEOUT);
    fixture.replyDelays.put("headObject", Duration.ofSeconds(1));
    CompletableFuture<MutationResponse> firstAttempt = fixture.callWithRetries(send);
    fixture.world.runUntil(() -> fixture.cluster.countRows(Table.CLAIM) > 0, Duration.ofMinutes(1));
    fixture.awaitCall(send);
    assertThat(bucket.getControl().listTruth("d/f")).isEmpty();
    fixture.world.await(firstAttempt);
  }

  @Test
  void deleteWhoseReplyIsLostIsNotRepeated() {
    fixture.isRejected = (methodName, argument) -> methodName.equals("deleteObject");
    fixture.deletePath("/d/f");
    fixture.world.runUntil(() -> fixture.cluster.countRows(Table.CLAIM) > 0, Duration.ofMinutes(1));
    bucket.deleteObject("d/f");
    fixture.world.runFor(Duration.ofSeconds(8));
    fixture.isRejected = (methodName, argument) -> false;
    bucket.putObject("d/f", "new");
    assertSurvives("d/f", "new");
  }

  @Test
  void importedAndExclusiveDirectoriesKeepTheDeleteGrace() {
    fixture.sendOverlay(OverlayRequest.newBuilder().setStartImport("/d"));
    fixture.awaitIdle("/d");
    fixture.deletePath("/d/f");
    fixture.deletePath("/exclusive/f");
    fixture.world.runFor(LAG);
    assertThat(bucket.getContents()).containsKeys("d/f", "exclusive/f");
  }

  @Test
  void newObjectThatOnlyHeadShowsIsNotOverwritten() {
    bucket.getControl().configure(Map.of(SimulatorSettings.OVERWRITE_LAG.key(), "0s"));
    writeBeforeCopy();
  }

  @Test
  @KnownIssue(id = "K1", failure = DIRECT_WRITE)
  void newObjectThatNoRequestShowsIsNotOverwritten() {
    writeBeforeCopy();
  }

  private void writeBeforeCopy() {
    fixture.putFile("/d/new", "client");
    fixture.world.runFor(LAG.dividedBy(2));
    bucket.putObject("d/new", "direct");
    assertSurvives("d/new", "direct");
  }

  @Test
  void rewriteThatOnlyHeadShowsSurvivesARecursiveDelete() {
    bucket.getControl().configure(Map.of(SimulatorSettings.OVERWRITE_LAG.key(), "0s"));
    rewriteAfterRecursiveDelete();
  }

  @Test
  @KnownIssue(id = "K1", failure = DIRECT_WRITE)
  void rewriteThatNoRequestShowsSurvivesARecursiveDelete() {
    rewriteAfterRecursiveDelete();
  }

  private void rewriteAfterRecursiveDelete() {
    fixture.deletePath("/d");
    fixture.world.runUntil(
        () -> fixture.cluster.countRows(Table.RELEASED_OBJECT) > 0, Duration.ofMinutes(1));
    fixture.world.runFor(LAG.plusSeconds(2));
    bucket.putObject("d/f", "new");
    assertSurvives("d/f", "new");
  }

  @Test
  @KnownIssue(id = "review-b 1", failure = "the object that open readers need")
  void adoptedFileInAMergedDirectoryKeepsTheDeleteGrace() {
    fixture.deletePath("/d/f");
    assertThat(bucket.getContents()).as("the object that open readers need").containsKey("d/f");
  }
}
