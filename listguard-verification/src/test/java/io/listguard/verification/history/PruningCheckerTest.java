package io.listguard.verification.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.listguard.s3api.S3Operation;
import io.listguard.simulator.LoggedRequest;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The tombstone of {@code d/f} is pruned at 100 ms, and the lag bound is 50 ms. */
class PruningCheckerTest {
  private static final LoggedRequest DELETE = createWrite(10, S3Operation.DELETE);
  private static final LoggedRequest LIST = createListing(60, "d/", "", "");

  @Test
  void acceptsListingOneLagBoundAfterDelete() {
    assertThat(checkRequests(LIST, DELETE)).isEmpty();
  }

  @Test
  void rejectsMissingDeleteOrListing() {
    assertThat(checkRequests(LIST)).hasSize(1);
    assertThat(checkRequests(DELETE)).hasSize(1);
  }

  @Test
  void rejectsListingWithinLagBoundOrAfterPrune() {
    assertThat(checkRequests(DELETE, createListing(59, "d/", "", ""))).hasSize(1);
    assertThat(checkRequests(DELETE, createListing(101, "d/", "", ""))).hasSize(1);
  }

  @Test
  void rejectsListingThatDoesNotCoverKey() {
    assertThat(checkRequests(DELETE, createListing(60, "", "", ""))).hasSize(1);
    assertThat(checkRequests(DELETE, createListing(60, "e/", "", ""))).hasSize(1);
    assertThat(checkRequests(DELETE, createListing(60, "d/", "d/g", ""))).hasSize(1);
    assertThat(checkRequests(DELETE, createListing(60, "d/", "", "d/f"))).hasSize(1);
  }

  @Test
  void acceptsRecursiveListingOnlyIfItCoversKey() {
    assertThat(checkRequests(DELETE, createRecursiveListing("", ""))).isEmpty();
    assertThat(checkRequests(DELETE, createRecursiveListing("", "d/e"))).hasSize(1);
    assertThat(checkRequests(DELETE, createRecursiveListing("e", ""))).hasSize(1);
  }

  private static LoggedRequest createRecursiveListing(String prefix, String endKey) {
    return new LoggedRequest(60, S3Operation.LIST, prefix, 0, "", endKey, /* recursive= */ true);
  }

  @Test
  void rejectsLateCopy() {
    assertThat(checkRequests(DELETE, LIST, createWrite(120, S3Operation.PUT))).hasSize(1);
  }

  private static LoggedRequest createWrite(long millis, S3Operation operation) {
    return new LoggedRequest(millis, operation, "d/f", 0, "", "", /* recursive= */ false);
  }

  private static LoggedRequest createListing(
      long millis, String prefix, String startKey, String endKey) {
    return new LoggedRequest(
        millis, S3Operation.LIST, prefix, 0, startKey, endKey, /* recursive= */ false);
  }

  private static List<Violation> checkRequests(LoggedRequest... requests) {
    var checker =
        new PruningChecker(List.of(new PruningChecker.Prune("d/f", Instant.ofEpochMilli(100))));

    List.of(requests).forEach(checker::addRequest);
    return checker.findViolations(Duration.ofMillis(50));
  }
}
