package io.listguard.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.listguard.protocol.wire.ErrorCode;
import io.listguard.protocol.wire.Failure;
import io.listguard.protocol.wire.ListResponse;
import io.listguard.protocol.wire.Request;
import io.listguard.protocol.wire.Response;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a client sends so that nodes can share their capacity, and what it spares them. */
class OverloadTest {
  private static final Response SHED =
      Response.newBuilder()
          .setFailure(
              Failure.newBuilder().setCode(ErrorCode.OVERLOADED).setRetryAfterMillis(10_000))
          .build();

  private final FakeIndex index = new FakeIndex(1);
  private final ListGuardClient client = index.configureClient().build();
  private final List<Request> requests = new ArrayList<>();

  private void answerWith(Function<Request, Optional<CompletableFuture<Response>>> replies) {
    index.replyOverride =
        request -> {
          requests.add(request);
          return replies.apply(request);
        };
  }

  @Test
  void busyNodeGetsFewHedges() {
    answerWith(
        request ->
            request.getLookup().getPath().equals("/slow")
                ? Optional.of(new CompletableFuture<>())
                : Optional.empty());
    IntStream.range(0, 1000)
        .forEach(
            i -> {
              var unused = client.lookupAsync("/slow");
            });
    for (int i = 0; i < 25; i++) {
      index.scheduler.await(client.lookupAsync("/fast"));
      index.scheduler.runFor(Duration.ofMillis(100));
    }

    assertThat(requests).filteredOn(Request::getHedge).hasSizeBetween(1, 50);
  }

  @Test
  void allCallsLeaveASilentNodeAfterTheHedgeDelay() {
    List<Integer> triedNodes = new ArrayList<>();
    index.faultOfNode =
        node -> {
          triedNodes.add(node);
          return triedNodes.size() > 1 && node == triedNodes.get(0)
              ? FakeIndex.Fault.REQUEST_LOST
              : FakeIndex.Fault.NONE;
        };
    index.scheduler.await(client.lookupAsync("/file"));
    List<CompletableFuture<FileInfo>> calls =
        IntStream.range(0, 1000).mapToObj(i -> client.lookupAsync("/file")).toList();
    index.scheduler.runFor(Duration.ofMillis(1100));

    assertThat(calls).allMatch(call -> call.isDone() && !call.isCompletedExceptionally());
  }

  @Test
  void listingThatAHedgeAnsweredIsCancelledOnTheFirstNode() {
    var listed = Response.newBuilder().setList(ListResponse.getDefaultInstance()).build();
    answerWith(
        request ->
            Optional.of(
                requests.size() == 1
                    ? new CompletableFuture<>()
                    : CompletableFuture.completedFuture(listed)));
    index.scheduler.await(client.listAsync("/table"));
    index.scheduler.runFor(Duration.ofSeconds(1));

    assertThat(requests).hasSize(3);
    assertThat(requests.get(2).getCancelCallId())
        .isNotZero()
        .isEqualTo(requests.get(0).getCallId());
  }

  @Test
  void retryTimeBeyondTheTimeoutLeavesOneMoreAttempt() {
    answerWith(request -> Optional.of(CompletableFuture.completedFuture(SHED)));
    CompletableFuture<FileInfo> call = client.lookupAsync("/file");
    index.scheduler.runFor(Duration.ofSeconds(4));
    assertThat(requests).hasSize(1);
    index.scheduler.runFor(Duration.ofSeconds(5));

    assertThat(call).isCompletedExceptionally();
    assertThat(requests).hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void mutationThatTimedOutInAQueueHasOneMoreAttempt(boolean secondAttemptSucceeds) {
    Response refusal = FakeIndex.createFailure(ErrorCode.OVERLOADED, /* logged= */ false);
    List<Request> attempts = new ArrayList<>();
    answerWith(
        request -> {
          if (request.hasMutation() && !request.getHedge()) {
            attempts.add(request);
          }
          return !request.hasMutation() || (secondAttemptSucceeds && attempts.size() == 2)
              ? Optional.empty()
              : Optional.of(
                  index
                      .scheduler
                      .sleep(Duration.ofMillis(request.getQueueTimeoutMillis()))
                      .thenApply(unused -> refusal));
        });

    CompletableFuture<FileInfo> call =
        client.putAsync("/file", new byte[0], CreateOptions.EXCLUSIVE);
    index.scheduler.runFor(Duration.ofSeconds(10));

    assertThat(attempts).hasSize(2);
    assertThat(index.createdFileCount).isEqualTo(secondAttemptSucceeds ? 1 : 0);
    if (!secondAttemptSucceeds) {
      assertThatThrownBy(call::join).hasCauseInstanceOf(NotAppliedException.class);
    }
  }

  @Test
  void callWithALongTimeoutWaitsForTheRetryTime() {
    answerWith(
        request ->
            requests.size() == 1
                ? Optional.of(CompletableFuture.completedFuture(SHED))
                : Optional.empty());
    index.scheduler.await(
        index.configureClient().timeout(Duration.ofMinutes(1)).build().lookupAsync("/file"));

    assertThat(Duration.ofNanos(index.scheduler.nanoTime()))
        .isBetween(Duration.ofSeconds(10), Duration.ofSeconds(21));
    assertThat(requests).map(Request::getShedBefore).containsExactly(false, true);
  }

  @Test
  void requestsCarryTheirJobsIdAndSometimesItsName() {
    answerWith(request -> Optional.empty());
    ListGuardClient named = index.configureClient().job("etl").build();
    for (ListGuardClient caller :
        List.of(
            client,
            named,
            named,
            named.createViewForJob("report"),
            client.createViewForJob("etl"))) {
      index.scheduler.await(caller.lookupAsync("/file"));
    }

    assertThat(requests).map(Request::getJobName).containsExactly("", "etl", "", "report", "etl");
    long id = requests.get(1).getJobId();
    assertThat(requests)
        .map(request -> request.getJobId() == id)
        .containsExactly(false, true, true, false, true);
    assertThat(requests.get(0).getJobId()).isZero();
  }
}
