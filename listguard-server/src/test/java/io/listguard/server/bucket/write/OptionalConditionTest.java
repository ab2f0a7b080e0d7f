package io.listguard.server.bucket.write;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.listguard.objectstore.ObjectStoreException;
import io.listguard.objectstore.ObjectStoreException.Kind;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class OptionalConditionTest {
  private static final String CONDITIONAL = "conditional";
  private static final String PLAIN = "plain";

  private final OptionalCondition condition = new OptionalCondition();
  private int remainingRefusalCount;
  private int conditionalRequestCount;

  private CompletableFuture<String> sendRequest() {
    return condition.sendRequest(this::sendConditional, () -> completedFuture(PLAIN));
  }

  private CompletableFuture<String> sendConditional() {
    conditionalRequestCount++;
    return remainingRefusalCount-- > 0
        ? CompletableFuture.failedFuture(new ObjectStoreException(Kind.UNSUPPORTED, "400"))
        : completedFuture(CONDITIONAL);
  }

  @Test
  void oneRefusalRemovesNoCondition() {
    remainingRefusalCount = 1;
    assertThat(sendRequest()).isCompletedWithValue(CONDITIONAL);
    assertThat(sendRequest()).isCompletedWithValue(CONDITIONAL);
  }

  @Test
  void conditionThatTheStoreHasAcceptedIsNeverOmitted() {
    assertThat(sendRequest()).isCompletedWithValue(CONDITIONAL);
    remainingRefusalCount = Integer.MAX_VALUE;
    for (int i = 0; i < 100; i++) {
      assertThat(sendRequest()).isCompletedExceptionally();
    }
    remainingRefusalCount = 0;
    assertThat(sendRequest()).isCompletedWithValue(CONDITIONAL);
  }

  @Test
  void refusalsOfConcurrentRequestsDoNotAffectLaterRequests() {
    remainingRefusalCount = Integer.MAX_VALUE;
    var plainReply = new CompletableFuture<String>();
    List<CompletableFuture<String>> results = new ArrayList<>();
    for (int i = 0; i < 100; i++) {
      results.add(condition.sendRequest(this::sendConditional, () -> plainReply));
    }
    plainReply.complete(PLAIN);
    assertThat(results).allMatch(CompletableFuture::isDone);

    remainingRefusalCount = 0;
    assertThat(sendRequest()).isCompletedWithValue(CONDITIONAL);
  }

  @Test
  void storeWithoutConditionsGetsFewOfThemUntilItIsUpgraded() {
    remainingRefusalCount = Integer.MAX_VALUE;
    int requestCount =
        OptionalCondition.REQUIRED_FALLBACK_COUNT + OptionalCondition.PLAIN_REQUESTS_PER_FALLBACK;
    for (int i = 0; i < requestCount; i++) {
      assertThat(sendRequest()).isCompletedWithValue(PLAIN);
    }
    assertThat(conditionalRequestCount)
        .isEqualTo(
            OptionalCondition.REQUIRED_FALLBACK_COUNT
                * OptionalCondition.CONDITIONAL_ATTEMPT_COUNT);

    remainingRefusalCount = 0;
    assertThat(sendRequest()).isCompletedWithValue(CONDITIONAL);
  }
}
