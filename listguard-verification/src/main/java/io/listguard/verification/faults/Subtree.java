package io.listguard.verification.faults;

import static com.google.common.util.concurrent.Uninterruptibles.sleepUninterruptibly;

import io.listguard.client.ListGuardClient;
import io.listguard.verification.history.Call;
import io.listguard.verification.history.ClientCalls;
import io.listguard.verification.history.History;
import io.listguard.verification.history.ListedEntry;
import io.listguard.verification.history.Result;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * A directory whose calls form one history. No call spans two subtrees, so each history is checked
 * on its own, and a run of any length needs bounded time and memory per check.
 */
record Subtree(String path, History history, List<ListGuardClient> clients) {
  /** Longer than every timeout of the clients; a call that takes longer has hung. */
  static final Duration CALL_TIMEOUT = Duration.ofMinutes(2);

  /** Longer than any fault and the recovery from it. */
  static final Duration ANSWER_TIMEOUT = Duration.ofMinutes(5);

  private static final Duration RETRY_DELAY = Duration.ofMillis(100);

  /** Starts {@code call} on a random client. The future completes once the result is recorded. */
  CompletableFuture<Result> startCall(Call call) {
    int clientId = ThreadLocalRandom.current().nextInt(clients.size());
    Consumer<Result> recordResult = history.startCall(clientId, call);
    return ClientCalls.executeCall(clients.get(clientId), call)
        .completeOnTimeout(new Result.Unknown(), CALL_TIMEOUT.toNanos(), TimeUnit.NANOSECONDS)
        .thenApply(
            result -> {
              recordResult.accept(result);
              return result;
            });
  }

  Result executeCall(Call call) {
    return delayRetry(startCall(call).join());
  }

  /** Returns {@code result}, after a delay unless it is an answer. */
  static Result delayRetry(Result result) {
    if (!result.isAnswer()) {
      sleepUninterruptibly(RETRY_DELAY);
    }
    return result;
  }

  /** Repeats {@code call}, as a new operation each time, until the cluster answers it. */
  Result executeUntilAnswered(Call call) {
    return repeatUntilAnswered(call, () -> executeCall(call));
  }

  static Result repeatUntilAnswered(Object description, Supplier<Result> attempt) {
    long deadlineNanos = System.nanoTime() + ANSWER_TIMEOUT.toNanos();
    while (true) {
      Result result = attempt.get();
      if (result.isAnswer()) {
        return result;
      }
      if (System.nanoTime() > deadlineNanos) {
        throw new IllegalStateException(
            description + " still gets " + result + " after " + ANSWER_TIMEOUT);
      }
    }
  }

  /** Lists the subtree, and reads a random sample of at most {@code maxFileCount} of its files. */
  void readBack(int maxFileCount) {
    if (executeUntilAnswered(new Call.ListDirectory(path, true)) instanceof Result.Listed listed) {
      List<ListedEntry> entries = new ArrayList<>(listed.entries());
      Collections.shuffle(entries);
      entries.stream()
          .filter(entry -> !entry.isDirectory())
          .limit(maxFileCount)
          .forEach(entry -> executeUntilAnswered(new Call.Read(path + "/" + entry.name())));
    }
  }
}
