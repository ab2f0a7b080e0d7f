package io.listguard.verification.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.listguard.common.SimulatedScheduler;
import io.listguard.server.testing.TestBucket;
import io.listguard.simulator.DirectAccess;
import io.listguard.verification.simulation.RecordedCall.Kind;
import io.listguard.verification.simulation.RecordedCall.Outcome;
import io.listguard.verification.simulation.RecordedCall.Request;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Pins the limits of the model's exceptions, which no passing seed can show. */
class VersionModelTest {
  private static final Duration LAG = Duration.ofSeconds(8);
  private static final long CALL_NANOS = Duration.ofMillis(10).toNanos();
  private static final long WINDOW_NANOS = VersionModel.CONCURRENCY_WINDOW.toNanos();

  private final List<RecordedCall> calls = new ArrayList<>();
  private long nowNanos;

  @Test
  void mkdirInAMergedDirectoryHidesOnlyWritesAfterTheWindow() {
    addCall(Kind.CREATE_DIRECTORY, "a", "", Outcome.APPLIED);

    assertThat(isWriteHidden("a/f", WINDOW_NANOS - 1)).isFalse();
    assertThat(isWriteHidden("a/f", WINDOW_NANOS)).isTrue();
  }

  @ParameterizedTest
  @CsvSource({
    "DELETE, a/g, '', APPLIED, true",
    "RENAME, a/g, a/h, APPLIED, true",
    "DELETE, a, '', NOT_APPLIED, true",
    "RENAME, a, c, NOT_APPLIED, true",
    "DELETE, a, '', APPLIED, false",
    "RENAME, a, c, APPLIED, false",
    "RENAME, c, a, APPLIED, false",
    "IMPORT, a, '', APPLIED, false"
  })
  void mkdirHasNoWindowWhileItsAncestorIsAuthoritative(
      Kind kind, String key, String destination, Outcome outcome, boolean expectedHidden) {
    addCall(Kind.CREATE_DIRECTORY, "a", "", Outcome.APPLIED);
    nowNanos += WINDOW_NANOS;
    addCall(kind, key, destination, outcome);
    addCall(Kind.CREATE_DIRECTORY, "a/b", "", Outcome.APPLIED);

    assertThat(isWriteHidden("a/b/f", /* delayNanos= */ 0)).isEqualTo(expectedHidden);
  }

  @ParameterizedTest
  @CsvSource({"APPLIED, true", "UNKNOWN, true", "NOT_APPLIED, false"})
  void onlyARefusedAdoptionLeavesItsDirectoryMerged(Outcome outcome, boolean expectedIndexed) {
    addCall(Kind.ADOPT, "a", "", outcome);

    assertThat(buildModel().mayBeIndexed("a/f")).isEqualTo(expectedIndexed);
  }

  @ParameterizedTest
  @CsvSource({"APPLIED, false", "NOT_APPLIED, true"})
  void releasedDirectoryIsMergedAfterItsDelete(Outcome releaseOutcome, boolean expectedIndexed) {
    addCall(Kind.ADOPT, "a", "", Outcome.APPLIED);
    addCall(Kind.RELEASE, "a", "", releaseOutcome);
    assertThat(buildModel().mayBeIndexed("a/f")).as("before the delete").isTrue();
    addCall(Kind.DELETE, "a", "", Outcome.APPLIED);

    assertThat(buildModel().mayBeIndexed("a/f")).isEqualTo(expectedIndexed);
  }

  private void addCall(Kind kind, String key, String destination, Outcome outcome) {
    long startNanos = nowNanos + CALL_NANOS;
    nowNanos = startNanos + CALL_NANOS;
    calls.add(
        new RecordedCall(
            startNanos,
            outcome == Outcome.UNKNOWN ? RecordedCall.NEVER : nowNanos,
            new Request(kind, /* gateway= */ false, key, destination, /* forced= */ true, null),
            outcome));
  }

  /** The write follows the last call by {@code delayNanos}. */
  private boolean isWriteHidden(String key, long delayNanos) {
    long writeNanos = nowNanos + delayNanos;
    long queryNanos = writeNanos + LAG.toNanos();
    return buildModel().isClosedToDirectWrites(key, writeNanos, queryNanos, queryNanos);
  }

  private VersionModel buildModel() {
    var world = new SimulatedScheduler(0);
    var bucket = new TestBucket(world, LAG, Duration.ofSeconds(1), request -> {});
    var history =
        new BucketHistory(world, new DirectAccess(bucket.getControl(), world), event -> {});
    return new VersionModel(history, calls, LAG, /* shadowing= */ false);
  }
}
