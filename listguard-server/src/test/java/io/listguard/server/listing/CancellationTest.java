package io.listguard.server.listing;

import static org.assertj.core.api.Assertions.assertThat;

import io.listguard.protocol.rpc.RpcMessage;
import io.listguard.protocol.wire.ListRequest;
import io.listguard.protocol.wire.ListResponse;
import io.listguard.protocol.wire.MutationRequest;
import io.listguard.protocol.wire.MutationResponse;
import io.listguard.protocol.wire.Target;
import io.listguard.server.index.common.Caller;
import io.listguard.server.namespace.NamespaceService;
import io.listguard.server.testing.NamespaceFixture;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Lists 2,000 objects from a store whose pages have 4. */
class CancellationTest {
  private static final int OBJECT_COUNT = 2000;
  private static final int MAX_CONCURRENT_REQUEST_COUNT = 34;

  private final ListingFixture fixture = new ListingFixture(1, 2048, 1 << 20, 1 << 20);
  private ListingService listings;

  private static final class TestCaller implements Caller {
    boolean active = true;
    long costNanos;

    @Override
    public boolean isActive() {
      return active;
    }

    @Override
    public void chargeCost(long nanos) {
      costNanos += nanos;
    }

    @Override
    public long getRank() {
      return 0;
    }
  }

  @BeforeEach
  void fillBucket() {
    for (int i = 0; i < OBJECT_COUNT; i++) {
      fixture.bucket.put("table/part-%05d".formatted(i), 1L);
    }
    fixture.awaitList(ListRequest.newBuilder().setPath("/"));
    listings =
        fixture.world.await(
            fixture.callWithRetries(node -> CompletableFuture.completedFuture(node.listings())));
    fixture.storeRequestCount = 0;
  }

  private CompletableFuture<RpcMessage<ListResponse>> startListing(
      boolean recursive, Caller caller) {
    return listings.list(
        ListRequest.newBuilder().setPath("/table").setRecursive(recursive).build(), caller);
  }

  private void runUntilStoreRequestCount(int count) {
    assertThat(
            fixture.world.runUntil(() -> fixture.storeRequestCount >= count, Duration.ofMinutes(1)))
        .isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void storeRequestsEndWhenTheCallerHasLeft(boolean recursive) {
    var caller = new TestCaller();
    var listing = startListing(recursive, caller);
    runUntilStoreRequestCount(20);
    caller.active = false;
    int sentCount = fixture.storeRequestCount;
    fixture.world.runFor(Duration.ofMinutes(1));

    assertThat(listing).isCompletedExceptionally();
    assertThat(fixture.storeRequestCount)
        .isLessThanOrEqualTo(sentCount + MAX_CONCURRENT_REQUEST_COUNT);
    assertThat(caller.costNanos).isPositive();
    assertThat(fixture.budget.getUsedBytes()).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void batchStopsListingUnlessACopyStillHasItsCaller(boolean hasCopy) {
    Target target = fixture.resolveTarget("/table/part-00000");
    var request = MutationRequest.newBuilder();
    for (int i = 0; i < OBJECT_COUNT; i += 10) {
      request
          .getBatchBuilder()
          .addDeletesBuilder()
          .setTarget(target.toBuilder().setPath("/table/part-%05d".formatted(i)));
    }
    request.getRequestIdBuilder().setTimestamp(target.getParent().getResolvedTimestamp());
    NamespaceService namespace =
        fixture.awaitCall(node -> CompletableFuture.completedFuture(node.namespace()));
    Function<Caller, CompletableFuture<MutationResponse>> sendBatch =
        caller ->
            namespace.commitMutation(
                request.build(),
                NamespaceFixture.PRINCIPAL,
                /* fromGateway= */ false,
                Duration.ofMinutes(1),
                caller);
    fixture.storeRequestCount = 0;
    var leaving = new TestCaller();
    var batch = sendBatch.apply(leaving);
    if (hasCopy) {
      var unused = sendBatch.apply(new TestCaller());
    }
    runUntilStoreRequestCount(1);
    leaving.active = false;
    int sentCount = fixture.storeRequestCount;
    fixture.world.runFor(Duration.ofMinutes(1));

    assertThat(batch).isDone();
    assertThat(batch.isCompletedExceptionally()).isEqualTo(!hasCopy);
    assertThat(fixture.storeRequestCount > sentCount).isEqualTo(hasCopy);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void sharedReadContinuesForTheCallerThatRemains(boolean recursive) {
    var leaving = new TestCaller();
    var remaining = new TestCaller();
    var first = startListing(recursive, leaving);
    var second = startListing(recursive, remaining);
    runUntilStoreRequestCount(20);
    leaving.active = false;

    assertThat(fixture.world.await(second).attachments()).isNotEmpty();
    assertThat(first).isDone();
    assertThat(remaining.costNanos).isPositive();
  }
}
