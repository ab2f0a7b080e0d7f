package io.listguard.verification.retention;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Sets;
import io.listguard.client.ListGuardClient;
import io.listguard.client.ListGuardException;
import io.listguard.client.listing.Listing;
import io.listguard.common.Futures;
import io.listguard.protocol.wire.ErrorCode;
import io.listguard.verification.history.Content;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Turns the results of calls into values that can be compared with a {@link HistoryModel}. */
public final class HistoryAnswers {
  static final String REFUSAL_PREFIX = "refused: ";

  private static final Duration RETRY_DELAY = Duration.ofSeconds(1);
  private static final Set<ErrorCode> TRANSIENT_CODES =
      Sets.immutableEnumSet(
          ErrorCode.OVERLOADED,
          ErrorCode.UNAVAILABLE,
          ErrorCode.STORE_UNAVAILABLE,
          ErrorCode.SNAPSHOT_EXPIRED,
          ErrorCode.REQUEST_EXPIRED,
          ErrorCode.LEASE_EXPIRED);

  private HistoryAnswers() {}

  static boolean isTransient(ErrorCode code) {
    return TRANSIENT_CODES.contains(code);
  }

  /**
   * Repeats {@code call} until it is answered. Any refusal but a transient one fails the result.
   */
  public static <T> CompletableFuture<T> repeatUntilAnswered(
      HistoryRun run, Supplier<CompletableFuture<T>> call) {
    CompletableFuture<T> result = call.get();
    return Futures.recover(
        result,
        ListGuardException.class,
        failure ->
            isTransient(failure.getCode()) || failure.getCode() == ErrorCode.OUTCOME_UNKNOWN
                ? run.getScheduler()
                    .sleep(RETRY_DELAY)
                    .thenCompose(unused -> repeatUntilAnswered(run, call))
                : result);
  }

  /** Returns the text of a file or of a refusal, and nothing if a fault prevented the answer. */
  static CompletableFuture<Optional<String>> readText(
      HistoryRun run, ListGuardClient client, String path) {
    return Futures.recover(
        client.getAsync(path).thenApply(bytes -> Optional.of(new String(bytes, UTF_8))),
        ListGuardException.class,
        failure -> completedFuture(describeRefusal(run, failure)));
  }

  static Optional<String> describeRefusal(HistoryRun run, ListGuardException failure) {
    return isTransient(failure.getCode()) && run.mayHaveFaults()
        ? Optional.empty()
        : Optional.of(REFUSAL_PREFIX + failure.getCode() + " " + failure.getMessage());
  }

  public static CompletableFuture<Optional<ListGuardException>> findFailure(
      CompletableFuture<?> call) {
    return Futures.recover(
        call.thenApply(unused -> Optional.<ListGuardException>empty()),
        ListGuardException.class,
        failure -> completedFuture(Optional.of(failure)));
  }

  static List<String> describeEntries(Listing listing) {
    return listing.stream().map(entry -> entry.toKey() + " " + entry.etag()).toList();
  }

  /** Returns what {@link #describeEntries} would, for contents by listing key. */
  static List<String> describeContents(Map<String, String> contents) {
    return contents.entrySet().stream()
        .map(
            entry ->
                entry.getKey()
                    + " "
                    + (entry.getKey().endsWith("/")
                        ? ""
                        : Content.computeEtag(entry.getValue().getBytes(UTF_8))))
        .toList();
  }
}
