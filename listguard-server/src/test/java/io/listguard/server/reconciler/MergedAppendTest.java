package io.listguard.server.reconciler;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.listguard.objectstore.ListRequest;
import io.listguard.protocol.wire.MutationRequest;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Batches of renames into directories that were already in the bucket. */
class MergedAppendTest {
  private ReconcilerFixture fixture;
  private int requestCount;

  private void startCluster(int objectCount, IntFunction<String> keyFormat, String... otherKeys) {
    fixture =
        new ReconcilerFixture(
            1,
            2048,
            Map.of(),
            bucket -> {
              IntStream.range(0, objectCount)
                  .forEach(i -> bucket.putObject(keyFormat.apply(i), ""));
              List.of(otherKeys).forEach(key -> bucket.putObject(key, ""));
            });
    fixture.createDirectory("/_temporary");
  }

  /** Counts the store requests under {@code table/} in {@link #requestCount}. */
  private void appendFiles(int fileCount, IntFunction<String> pathFormat) {
    var request = MutationRequest.newBuilder();
    for (int i = 0; i < fileCount; i++) {
      fixture.putFile("/_temporary/" + i, "");
      request
          .getBatchBuilder()
          .addRenamesBuilder()
          .setSource(fixture.resolveTarget("/_temporary/" + i))
          .setDestination(fixture.resolveTarget(pathFormat.apply(i)));
    }
    fixture.isRejected =
        (methodName, argument) -> {
          String key =
              argument instanceof ListRequest list ? list.prefix() : String.valueOf(argument);
          requestCount += key.startsWith("table/") ? 1 : 0;
          return false;
        };
    fixture.applyMutation(request);
  }

  @Test
  void smallAppendDoesNotListALargeDirectory() {
    startCluster(20_000, i -> "table/part-%05d".formatted(i));
    appendFiles(65, i -> "/table/part-" + (i < 30 ? "10000" : "99999") + "-new-" + i);
    assertThat(requestCount).isBetween(1, 5);
  }

  @Test
  void appendToSmallDirectoriesListsEachOnce() {
    startCluster(10, i -> "table/day=" + i + "/old");
    appendFiles(200, i -> "/table/day=" + i % 10 + "/new-" + i);
    assertThat(requestCount).isEqualTo(10);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "/child", "_$folder$"})
  void appendFindsEachFormOfAnExistingName(String suffix) {
    startCluster(7_000, i -> "table/part-%05d".formatted(i), "table/part-04000-new" + suffix);
    assertThatThrownBy(() -> appendFiles(70, i -> "/table/part-%05d-new".formatted(100 * i)))
        .hasMessageContaining("/table/part-04000-new");
  }
}
