package io.listguard.objectstore.s3;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import io.listguard.objectstore.ObjectStoreException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class DeleteBatcherTest {
  private static final long TIMEOUT_NANOS = 3000;
  private static final List<String> KEYS =
      IntStream.range(0, 1000).mapToObj(Integer::toString).toList();

  private final List<Integer> batchSizes = new ArrayList<>();
  private long nowNanos;
  private final DeleteBatcher batcher =
      new DeleteBatcher(
          Duration.ofNanos(TIMEOUT_NANOS),
          new Ticker() {
            @Override
            public long read() {
              return nowNanos;
            }
          });

  private CompletableFuture<Map<String, ObjectStoreException>> deleteKeys(
      long nanosPerKey, String failingKey) {
    batchSizes.clear();
    return batcher.deleteKeys(
        KEYS,
        batch -> {
          batchSizes.add(batch.size());
          nowNanos += nanosPerKey * batch.size();
          return nanosPerKey * batch.size() >= TIMEOUT_NANOS || batch.contains(failingKey)
              ? CompletableFuture.failedFuture(
                  new ObjectStoreException(
                      ObjectStoreException.Kind.OUTCOME_UNKNOWN, "no response"))
              : completedFuture(Map.of());
        });
  }

  @Test
  void batchesShrinkAfterATimeoutAndGrowOnceTheStoreIsFast() {
    assertThat(deleteKeys(10, "")).isCompletedExceptionally();

    assertThat(deleteKeys(10, "").join()).isEmpty();
    assertThat(batchSizes).containsExactly(250, 250, 250, 250);

    assertThat(deleteKeys(1, "").join()).isEmpty();
    assertThat(deleteKeys(1, "").join()).isEmpty();
    assertThat(batchSizes).containsExactly(1000);
  }

  @Test
  void laterFailureIsReportedForEveryRemainingKey() {
    assertThat(deleteKeys(10, "")).isCompletedExceptionally();

    assertThat(deleteKeys(10, "600").join().keySet())
        .containsExactlyElementsOf(KEYS.subList(500, 1000));
  }
}
