package io.listguard.server.reconciler;

import static org.assertj.core.api.Assertions.assertThat;

import io.listguard.protocol.NamespacePath;
import io.listguard.protocol.wire.Delete;
import io.listguard.protocol.wire.ModeChange;
import io.listguard.protocol.wire.MutationRequest;
import io.listguard.protocol.wire.MutationResponse;
import io.listguard.protocol.wire.OverlayRequest;
import io.listguard.protocol.wire.RequestId;
import io.listguard.protocol.wire.Target;
import io.listguard.server.index.format.Table;
import io.listguard.server.testing.TestBucket;
import io.listguard.simulator.SimulatorSettings;
import io.listguard.testing.KnownIssue;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Direct writes of a key that the reconciler is about to delete or to copy to. */
class DirectWriteLossTest {
  private static final Duration LAG = ReconcilerFixture.LAG;
  private static final String DIRECT_WRITE = "the acknowledged direct write";

  private final ReconcilerFixture fixture = new ReconcilerFixture(1, 200, Map.of(), store -> {});
  private final TestBucket bucket = fixture.bucket;

  @BeforeEach
  void addObjects() {
    bucket.getControl().configure(Map.of(SimulatorSettings.LAG_MODE.key(), "worst-case"));
    List.of("d/f", "d/kept", "exclusive/f").forEach(key -> bucket.putObject(key, "old"));
    fixture.world.runFor(LAG.multipliedBy(3));
    fixture.adoptPath("/exclusive");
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
  @KnownIssue(id = "write-beside-reconciler", failure = DIRECT_WRITE)
  void newObjectThatNoRequestShowsIsNotOverwritten() {
    writeBeforeCopy();
  }

  private void writeBeforeCopy() {
    fixture.putFile("/d/new", "client");
    fixture.world.runFor(LAG.dividedBy(2));
    bucket.putObject("d/new", "direct");
    assertSurvives("d/new", "direct");
  }

  @ParameterizedTest
  @CsvSource({"3, new", "7, new", "9, old", "11, new", "13, new", "15, new", "17, new"})
  void rewriteAfterARecursiveDeleteSurvives(int delaySeconds, String content) {
    bucket.putObject("d/sub/f", "old");
    fixture.world.runFor(LAG.multipliedBy(2));
    fixture.deletePath("/d");
    fixture.world.runFor(Duration.ofSeconds(delaySeconds));
    bucket.putObject("d/f", content);
    bucket.putObject("d/sub/f", content);

    fixture.assertConvergesTo(Map.of("d/f", content, "d/sub/f", content, "exclusive/f", "old"));
    assertThat(fixture.getLagViolationCount()).isZero();
  }

  @Test
  void recursiveDeleteSparesTheObjectsThatWereRenamedAway() {
    bucket.putObject("d/sub/f", "sub");
    fixture.world.runFor(LAG.multipliedBy(2));
    fixture.renamePath("/d/sub", "/sub");
    fixture.renamePath("/d/kept", "/kept");
    fixture.deletePath("/d");

    assertThat(bucket.getContents()).containsKeys("d/sub/f", "d/kept").doesNotContainKey("d/f");
    fixture.assertConvergesTo(Map.of("sub/f", "sub", "kept", "old", "exclusive/f", "old"));
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 5, 7})
  void rewriteAfterTheDeleteOfAClientsFileSurvives(int delaySeconds) {
    fixture.putFile("/d/own", "client");
    fixture.awaitIdle("/d");
    fixture.deletePath("/d/own");
    fixture.world.runFor(Duration.ofSeconds(delaySeconds));
    bucket.putObject("d/own", "new");

    assertSurvives("d/own", "new");
  }

  @Test
  void oldKeyThatItsProducerHasDeletedGetsNoDelete() {
    fixture.renamePath("/d/f", "/d/g");
    bucket.deleteObject("d/f");
    awaitReleaseOfOldKey();
    bucket.putObject("d/f", "new");

    assertSurvives("d/f", "new");
  }

  @Test
  void rewriteThatOnlyHeadShowsSurvivesARename() {
    bucket.getControl().configure(Map.of(SimulatorSettings.OVERWRITE_LAG.key(), "0s"));
    rewriteAfterRename();
  }

  @Test
  @KnownIssue(id = "write-beside-reconciler", failure = DIRECT_WRITE)
  void rewriteThatNoRequestShowsSurvivesARename() {
    rewriteAfterRename();
  }

  @Test
  void rewriteThatOnlyHeadShowsSurvivesARecursiveDelete() {
    bucket.getControl().configure(Map.of(SimulatorSettings.OVERWRITE_LAG.key(), "0s"));
    rewriteAfterRecursiveDelete();
  }

  @Test
  @KnownIssue(id = "write-beside-reconciler", failure = DIRECT_WRITE)
  void rewriteThatNoRequestShowsSurvivesARecursiveDelete() {
    rewriteAfterRecursiveDelete();
  }

  /** Under an exclusive path the DELETE follows the reply, here also the path's release. */
  private void rewriteAfterRecursiveDelete() {
    fixture.deletePath("/exclusive");
    fixture.changeMode(ModeChange.newBuilder().setPath("/exclusive"));
    awaitReleaseOfOldKey();
    bucket.putObject("exclusive/f", "new");

    assertSurvives("exclusive/f", "new");
  }

  private void rewriteAfterRename() {
    fixture.renamePath("/d/f", "/d/g");
    awaitReleaseOfOldKey();
    bucket.putObject("d/f", "new");

    assertSurvives("d/f", "new");
  }

  /** Returns less than a lag bound before the DELETE is due. */
  private void awaitReleaseOfOldKey() {
    fixture.world.runUntil(
        () -> fixture.cluster.countRows(Table.RELEASED_OBJECT) > 0, Duration.ofMinutes(1));
    fixture.world.runFor(LAG.plusSeconds(2));
  }

  @Test
  void concurrentOverwriteThatHeadShowsSurvivesTheDelete() {
    bucket.getControl().configure(Map.of(SimulatorSettings.OVERWRITE_LAG.key(), "0s"));
    overwriteBeforeDelete(Duration.ofSeconds(1));
  }

  @Test
  @KnownIssue(id = "overwrite-during-delete", failure = DIRECT_WRITE)
  void concurrentOverwriteThatNoRequestShowsSurvivesTheDelete() {
    overwriteBeforeDelete(Duration.ZERO);
  }

  /** A rename gives the file an entry for its old version. */
  private void overwriteBeforeDelete(Duration interval) {
    fixture.renamePath("/d/f", "/d/g");
    fixture.renamePath("/d/g", "/d/f");
    fixture.awaitIdle("/");
    fixture.world.runFor(
        Duration.ofNanos(1_100_000_000 - fixture.world.nanoTime() % 1_000_000_000));
    bucket.putObject("d/f", "new");
    fixture.world.runFor(interval);
    fixture.deletePath("/d/f");

    assertSurvives("d/f", "new");
  }

  @Test
  void staleAbsenceAfterAFailedReadRemovesNoEntry() {
    fixture.sendOverlay(OverlayRequest.newBuilder().setStartImport("/d"));
    fixture.awaitIdle("/d");
    bucket.putObject("d/f", "new");
    fixture.world.runFor(LAG.multipliedBy(2));
    fixture.sendOverlay(OverlayRequest.newBuilder().setRefreshFile("/d/f"));
    // The store answers the next LIST as it may for a lag bound after a delete and a rewrite.
    bucket.getControl().configure(Map.of(SimulatorSettings.DELETE_LAG.key(), "0s"));
    bucket.deleteObject("d/f");
    fixture.world.runFor(Duration.ofSeconds(1));
    bucket.putObject("d/f", "new");

    fixture.awaitIdle("/d");
    assertThat(fixture.listKeys()).contains("d/f");
    assertThat(fixture.lookUp(NamespacePath.parse("/d/f")).getFile().getEtag())
        .isEqualTo(bucket.getControl().listTruth("d/f").get(0).etag());
  }

  @Test
  @KnownIssue(id = "open-file-without-copy", failure = "the bytes that open readers need")
  void fileWhoseCopyIsRefusedKeepsTheDeleteGrace() {
    bucket.putObject("d/f", "open");
    fixture.world.runFor(LAG.multipliedBy(2));
    fixture.isRejected = (methodName, argument) -> methodName.equals("copyObject");
    fixture.deletePath("/d/f");

    assertThat(bucket.getContents()).as("the bytes that open readers need").containsValue("open");
  }

  @Test
  void recursiveDeleteContinuesAfterASplit() {
    IntStream.range(0, 2500).forEach(i -> bucket.putObject("d/" + i, "old"));
    fixture.world.runFor(LAG.multipliedBy(2));

    fixture.deletePath("/d");

    assertThat(bucket.getControl().listTruth("d/").size()).isZero();
  }

  @Test
  void concurrentDeletesPrecedeTheirRepliesAcrossASplit() {
    IntStream.range(0, 400).forEach(i -> bucket.putObject("many/" + i, "old"));
    fixture.world.runFor(LAG.multipliedBy(2));
    Target target = fixture.resolveTarget("/many/0");
    long timestamp = fixture.awaitCall(node -> node.namespace().getIndex().takeTimestamp());
    List<CompletableFuture<MutationResponse>> replies = new ArrayList<>();
    for (int i = 0; i < 400; i++) {
      MutationRequest request =
          MutationRequest.newBuilder()
              .setRequestId(RequestId.newBuilder().setTimestamp(timestamp).setRandomLow(i))
              .setDelete(Delete.newBuilder().setTarget(target.toBuilder().setPath("/many/" + i)))
              .build();
      replies.add(
          fixture.callWithRetries(
              node ->
                  node.namespace()
                      .mutate(
                          request,
                          ReconcilerFixture.PRINCIPAL,
                          /* fromGateway= */ false,
                          ReconcilerFixture.CONFLICT_TIMEOUT)));
      fixture.world.runFor(Duration.ofMillis(4));
    }

    replies.forEach(fixture.world::await);

    assertThat(bucket.getControl().listTruth("many/").size()).isZero();
  }

  private void addSubdirectory(boolean imported) {
    bucket.putObject("d/sub/f", "old");
    fixture.world.runFor(LAG.multipliedBy(2));
    if (imported) {
      fixture.sendOverlay(OverlayRequest.newBuilder().setStartImport("/d"));
      fixture.awaitIdle("/d");
    }
  }

  @ParameterizedTest
  @CsvSource({
    "false, /d/sub, /d/sub, c/f",
    "false, /d, /d, c/sub/f",
    "true, /d, /d, c/sub/f",
    "true, /d/sub, /d, c/sub/f",
    "false, /d, /d/sub, c/f",
    "false, /d/sub/f, /d, c/sub/f"
  })
  void renameSoonAfterARollbackTakesAnEarlierOverwrite(
      boolean imported, String returnedPath, String source, String newKey) {
    addSubdirectory(imported);
    fixture.renamePath(returnedPath, "/e");
    fixture.renamePath("/e", returnedPath);
    fixture.world.runFor(Duration.ofSeconds(3));
    bucket.putObject("d/sub/f", "new");
    fixture.renamePath(source, "/c");
    fixture.world.runFor(LAG.multipliedBy(15));

    assertThat(bucket.getContents().get(newKey)).as("the renamed file").isEqualTo("new");
  }

  @ParameterizedTest
  @CsvSource({"/d/sub, /c/sub", "/d/sub/f, /c/sub/f"})
  void returnUnderARenamedDirectoryTakesNoLaterWrite(String source, String destination) {
    addSubdirectory(/* imported= */ true);
    fixture.renamePath(source, "/d/other");
    fixture.world.runFor(Duration.ofSeconds(3));
    bucket.putObject("d/sub/f", "new");
    fixture.renamePath("/d", "/c");
    fixture.renamePath("/c/other", destination);
    fixture.world.runFor(LAG.multipliedBy(15));

    assertThat(bucket.getContents())
        .containsEntry("c/sub/f", "old")
        .containsEntry("d/sub/f", "new");
  }
}
