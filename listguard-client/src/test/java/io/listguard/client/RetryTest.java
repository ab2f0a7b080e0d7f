package io.listguard.client;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.listguard.client.FakeIndex.Fault;
import io.listguard.common.Futures;
import io.listguard.objectstore.ObjectStore;
import io.listguard.protocol.wire.AdminRequest;
import io.listguard.protocol.wire.ErrorCode;
import io.listguard.protocol.wire.Failure;
import io.listguard.protocol.wire.Response;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.Size;
import net.jqwik.api.statistics.Statistics;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class RetryTest {
  private static final Duration MAX_CALL_TIME = Duration.ofSeconds(10);

  private FakeIndex index = new FakeIndex(1);
  private ListGuardClient client = index.configureClient().build();

  @Property(tries = 3000, seed = "1")
  void outcomeMatchesEffect(@ForAll long seed, @ForAll @Size(min = 1, max = 6) List<Fault> faults) {
    index = new FakeIndex(seed);
    client = index.configureClient().build();
    var random = index.scheduler.getRandom();
    assertThat(awaitFailure(putFile())).isEmpty();
    index.createdFileCount = 0;
    index.faultOfNode =
        node -> {
          index.directoryId += random.nextInt(8) == 0 ? 1 : 0;
          return faults.get(random.nextInt(faults.size()));
        };

    Optional<ErrorCode> failure = awaitFailure(putFile());
    index.scheduler.runFor(Duration.ofMinutes(1));

    boolean unknown = failure.equals(Optional.of(ErrorCode.OUTCOME_UNKNOWN));
    int minCount = failure.isEmpty() ? 1 : 0;
    int maxCount = unknown ? 1 : minCount;
    assertThat(index.createdFileCount).isBetween(minCount, maxCount);
    Statistics.collect(minCount + maxCount);
    Statistics.coverage(
        outcomes -> List.of(0, 1, 2).forEach(sum -> outcomes.check(sum).count(n -> n > 100)));
  }

  @ParameterizedTest
  @EnumSource(names = {"CONNECTION_REFUSED", "NO_QUORUM", "REQUEST_LOST", "REPLY_LOST", "DELAYED"})
  void oneFaultyNodeDelaysOneCall(Fault fault) {
    for (int faultyNode : new int[] {0, 1, 2, 0, 1, 2}) {
      index.faultOfNode = node -> node == faultyNode ? fault : Fault.NONE;
      assertThat(awaitFailure(putFile(), Duration.ofMillis(1100))).isEmpty();
      if (fault != Fault.DELAYED) {
        assertThat(awaitFailure(putFile(), Duration.ofMillis(10))).isEmpty();
      }
    }
  }

  @Test
  void mutationThatLostItsLeaderIsRepeatedOnceOnTheNodeThatReportedIt() {
    assertThat(awaitFailure(putFile())).isEmpty();
    List<Integer> triedNodes = new ArrayList<>();
    index.faultOfNode =
        node -> {
          triedNodes.add(node);
          return Fault.NONE;
        };
    Response unknown = FakeIndex.createFailure(ErrorCode.OUTCOME_UNKNOWN, /* logged= */ false);
    index.replyOverride =
        request -> triedNodes.size() < 3 ? Optional.of(completedFuture(unknown)) : Optional.empty();

    assertThat(awaitFailure(putFile())).isEmpty();
    assertThat(triedNodes).hasSize(3);
    assertThat(triedNodes.get(0)).isEqualTo(triedNodes.get(1)).isNotEqualTo(triedNodes.get(2));
  }

  @Test
  void refusalByEveryNodeIsNotApplied() {
    assertThat(awaitFailure(putFile())).isEmpty();
    index.faultOfNode = node -> node == 0 ? Fault.NO_QUORUM : Fault.CONNECTION_REFUSED;
    assertThat(awaitFailure(putFile())).contains(ErrorCode.UNAVAILABLE);
  }

  @Test
  void lostOperatorRequestHasAnUnknownOutcomeOnlyIfItHasAnEffect() {
    index.faultOfNode = node -> Fault.REQUEST_LOST;
    Duration timeout = Duration.ofSeconds(5);
    var status = AdminRequest.newBuilder().setGetClusterStatus(true).build();
    var revocation = AdminRequest.newBuilder().setRevokeTokenId("id").build();

    assertThat(awaitFailure(client.sendAdminAsync(status, timeout)))
        .contains(ErrorCode.UNAVAILABLE);
    assertThat(awaitFailure(client.sendAdminAsync(revocation, timeout)))
        .contains(ErrorCode.OUTCOME_UNKNOWN);
  }

  @Test
  void protectIsSentToAnotherNodeWhileOneIsCutOff() {
    index.replyOverride = request -> Optional.of(completedFuture(Response.getDefaultInstance()));
    index.faultOfNode = node -> index.attemptCount == 1 ? Fault.REQUEST_LOST : Fault.NONE;
    var request = AdminRequest.newBuilder().setChangeToken(1);
    request.getProtectBuilder().setPath("/directory");

    assertThat(awaitFailure(client.sendAdminAsync(request.build(), Duration.ofSeconds(9))))
        .isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void statusIsUnavailableOnlyIfNoNodeFindsAQuorum(boolean hasQuorum) {
    var answeringNodes = new ArrayDeque<Integer>();
    index.faultOfNode =
        node -> {
          answeringNodes.add(node);
          return node == 1 ? Fault.CONNECTION_REFUSED : Fault.NONE;
        };
    var cutOffNode = new AtomicInteger(-1);
    index.replyOverride =
        request -> {
          answeringNodes.removeIf(node -> node == 1);
          int node = answeringNodes.remove();
          cutOffNode.compareAndSet(-1, node);
          var response = Response.newBuilder();
          response
              .getAdminBuilder()
              .getClusterStatusBuilder()
              .setAvailable(hasQuorum && node != cutOffNode.get());
          return Optional.of(completedFuture(response.build()));
        };

    assertThat(
            index
                .scheduler
                .await(client.readClusterStatusAsync(Duration.ofSeconds(9)))
                .getAvailable())
        .isEqualTo(hasQuorum);
  }

  @Test
  void slowBatchIsNotSentToASecondNode() {
    assertThat(awaitFailure(putFile())).isEmpty();
    index.attemptCount = 0;
    index.faultOfNode = node -> Fault.REQUEST_LOST;
    Batch batch =
        new Batch().delete("/directory/a", DeleteMode.FILE).delete("/directory/b", DeleteMode.FILE);

    assertThat(awaitFailure(client.applyAsync(batch))).contains(ErrorCode.OUTCOME_UNKNOWN);
    assertThat(index.attemptCount).isOne();
  }

  @Test
  void refusedHedgesAreRepeatedAtDoublingIntervals() {
    assertThat(awaitFailure(putFile())).isEmpty();
    index.attemptCount = 0;
    index.faultOfNode = node -> index.attemptCount == 1 ? Fault.REQUEST_LOST : Fault.OVERLOADED;

    assertThat(awaitFailure(putFile())).contains(ErrorCode.OUTCOME_UNKNOWN);
    assertThat(index.attemptCount).isBetween(4, 5);
  }

  @Test
  void callsAvoidANodeAsSoonAsItRefusesAConnection() {
    assertThat(awaitFailure(putFile())).isEmpty();
    List<Integer> triedNodes = new ArrayList<>();
    index.faultOfNode =
        node -> {
          triedNodes.add(node);
          return node == triedNodes.get(0) ? Fault.CONNECTION_REFUSED : Fault.NONE;
        };

    assertThat(awaitFailure(CompletableFuture.allOf(putFile(), putFile()))).isEmpty();
    assertThat(triedNodes).containsOnlyOnce(triedNodes.get(0));
  }

  @Test
  void cachedParentCostsOneRequest() {
    assertThat(awaitFailure(putFile())).isEmpty();
    index.attemptCount = 0;
    assertThat(awaitFailure(putFile())).isEmpty();
    assertThat(index.attemptCount).isOne();
  }

  @Test
  void concurrentCallsCreateEachMissingParentOnce() {
    index.missingDirectories.addAll(List.of("/a", "/a/b", "/a/b/c"));
    CompletableFuture<Void> puts =
        Futures.runAll(
            Collections.nCopies(100, "/a/b/c/file"),
            path -> client.putAsync(path, new byte[0], CreateOptions.OVERWRITE.withParents()));

    assertThat(awaitFailure(puts)).isEmpty();
    assertThat(index.createdFileCount).isEqualTo(100);
    // Two resolves and a commit per file, two resolves of ancestors, and three directories.
    assertThat(index.attemptCount).isEqualTo(305);
  }

  @Test
  void onlyOneShotCallsFollowAMovedDirectory() {
    Upload upload = startUpload();
    index.directoryId++;
    assertThat(awaitFailure(upload.commit())).contains(ErrorCode.DIRECTORY_MOVED);
    assertThat(awaitFailure(putFile())).isEmpty();
    assertThat(index.createdFileCount).isOne();
  }

  @Test
  void onlyOneShotCallsSurviveARestore() {
    Upload upload = startUpload();
    index.incarnation++;
    assertThat(awaitFailure(putFile())).isEmpty();
    assertThat(awaitFailure(upload.commit())).contains(ErrorCode.WRONG_INCARNATION);
  }

  @Test
  void uploadCommitsAfterAnIdleHour() {
    Upload upload = startUpload();
    index.scheduler.runFor(Duration.ofHours(1));
    assertThat(awaitFailure(upload.commit())).isEmpty();
  }

  @Test
  void waitEndsWithinFiveSecondsIfItsWatchIsNeverAnswered() {
    var created = new AtomicBoolean();
    index.replyOverride =
        request -> {
          if (request.hasWatchPath()) {
            created.set(true);
            return Optional.of(new CompletableFuture<>());
          }
          return created.get()
              ? Optional.empty()
              : Optional.of(
                  completedFuture(
                      FakeIndex.createFailure(ErrorCode.NOT_FOUND, /* logged= */ false)));
        };

    assertThat(
            awaitFailure(
                client.waitForPathAsync("/file", Duration.ofHours(1)), Duration.ofSeconds(5)))
        .isEmpty();
  }

  @Test
  void renewalThatAShortOutageFailsIsRetriedBeforeTheNextOne() {
    Duration interval = Duration.ofMinutes(2);
    var lease = Response.newBuilder();
    lease
        .getOverlayBuilder()
        .getUploadLeaseBuilder()
        .setLeaseId(1)
        .setDurationMillis(3 * interval.toMillis());
    var renewed = new AtomicBoolean();
    index.replyOverride =
        request -> {
          renewed.compareAndSet(false, request.getOverlay().getUploadLease().getLeaseId() == 1);
          return request.hasOverlay()
              ? Optional.of(completedFuture(lease.build()))
              : Optional.empty();
        };
    ObjectStore stalledStore =
        Reflection.newProxy(
            ObjectStore.class, (proxy, method, arguments) -> new CompletableFuture<>());
    var unused =
        index
            .configureClient()
            .store(stalledStore)
            .build()
            .putAsync("/directory/file", new byte[1], CreateOptions.OVERWRITE);

    index.scheduler.runFor(interval.minusSeconds(1));
    index.faultOfNode = node -> Fault.NO_QUORUM;
    index.scheduler.runFor(Duration.ofSeconds(20));
    index.faultOfNode = node -> Fault.NONE;
    index.scheduler.runFor(interval.dividedBy(2));

    assertThat(renewed).isTrue();
  }

  @ParameterizedTest
  @EnumSource(names = {"OVERLOADED", "NO_QUORUM", "REQUEST_LOST"})
  void thousandsOfWritersEndWithBoundedRetries(Fault fault) {
    int writerCount = 6000;
    index.faultOfNode = node -> fault;
    CompletableFuture<?>[] puts =
        IntStream.range(0, writerCount)
            .mapToObj(
                writer ->
                    client.putAsync(
                        "/job/" + writer + "/file",
                        new byte[0],
                        CreateOptions.OVERWRITE.withParents()))
            .toArray(CompletableFuture<?>[]::new);

    assertThat(awaitFailure(CompletableFuture.allOf(puts).exceptionally(failure -> null)))
        .isEmpty();
    int attemptCount = index.attemptCount;
    assertThat(attemptCount).isLessThan(25 * writerCount);
    index.scheduler.runFor(Duration.ofMinutes(1));
    assertThat(index.attemptCount).isEqualTo(attemptCount);

    index.faultOfNode = node -> Fault.NONE;
    assertThat(awaitFailure(putFile())).isEmpty();
  }

  private Upload startUpload() {
    return index.scheduler.await(client.createAsync("/directory/file", CreateOptions.EXCLUSIVE));
  }

  private CompletableFuture<FileInfo> putFile() {
    return client.putAsync("/directory/file", new byte[0], CreateOptions.OVERWRITE);
  }

  private Optional<ErrorCode> awaitFailure(CompletableFuture<?> call) {
    return awaitFailure(call, MAX_CALL_TIME);
  }

  private Optional<ErrorCode> awaitFailure(CompletableFuture<?> call, Duration timeout) {
    assertThat(index.scheduler.runUntil(call::isDone, timeout)).as("ended in time").isTrue();
    return call.handle((unused, failure) -> Optional.ofNullable((ListGuardException) failure))
        .join()
        .map(ListGuardException::getCode);
  }

  @ParameterizedTest
  @CsvSource({"60, true", "600, false"})
  void batchWaitsForMemoryBeyondItsTimeoutButNotForever(int fullSeconds, boolean isApplied) {
    long endNanos = index.scheduler.nanoTime() + Duration.ofSeconds(fullSeconds).toNanos();
    var refusal =
        Response.newBuilder()
            .setFailure(Failure.newBuilder().setCode(ErrorCode.OVERLOADED).setMemoryFull(true))
            .build();
    index.replyOverride =
        request ->
            Optional.of(
                    index.scheduler.nanoTime() < endNanos ? refusal : Response.getDefaultInstance())
                .filter(unused -> request.hasMutation())
                .map(CompletableFuture::completedFuture);

    var batch = new Batch().rename("/a", "/b", false).rename("/c", "/d", false);
    assertThat(awaitFailure(client.applyAsync(batch), Duration.ofMinutes(2)))
        .isEqualTo(isApplied ? Optional.empty() : Optional.of(ErrorCode.OVERLOADED));
  }
}
