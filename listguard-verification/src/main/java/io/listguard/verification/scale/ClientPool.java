package io.listguard.verification.scale;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.listguard.client.ClientBuilder;
import io.listguard.client.CreateOptions;
import io.listguard.client.FileInfo;
import io.listguard.client.ListGuardClient;
import io.listguard.client.NotAppliedException;
import io.listguard.common.Futures;
import io.listguard.protocol.wire.ErrorCode;
import java.io.Closeable;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.Stream;

/** Clients that take calls in turn. Each has its own connection and listing cache. */
final class ClientPool implements Closeable {
  /** Outlasts a failover on a slow machine. */
  static final Duration CALL_TIMEOUT = Duration.ofSeconds(50);

  /** Each attempt is one call of a client, which itself retries until {@code timeout}. */
  record CallPolicy(Duration timeout, int maxAttemptCount) {
    static final CallPolicy RETRYING = new CallPolicy(CALL_TIMEOUT, 3);
    static final CallPolicy CLIENT_DEFAULTS = new CallPolicy(ClientBuilder.DEFAULT_TIMEOUT, 1);
  }

  private static final Set<ErrorCode> RETRYABLE_CODES =
      Set.of(ErrorCode.OVERLOADED, ErrorCode.UNAVAILABLE, ErrorCode.STORE_UNAVAILABLE);

  private final List<ListGuardClient> clients;
  private final CallPolicy policy;
  private final Executor executor;
  private final Runnable onRefusal;
  private final ClientLoops loops;

  /** One count for the threads that are no loop, and then one for each loop. */
  private final List<AtomicInteger> callCounts;

  /**
   * The clients are bound to {@code loops} by their indexes. Results complete on {@code executor}.
   */
  ClientPool(
      List<ListGuardClient> clients,
      ClientLoops loops,
      CallPolicy policy,
      Executor executor,
      Runnable onRefusal) {
    this.clients = clients;
    this.loops = loops;
    callCounts = Stream.generate(AtomicInteger::new).limit(1L + loops.getLoops().size()).toList();
    this.policy = policy;
    this.executor = executor;
    this.onRefusal = onRefusal;
  }

  /** A loop takes its own clients in turn, and any other thread all clients. */
  ListGuardClient takeNextClient() {
    int loopCount = loops.getLoops().size();
    int loopIndex = clients.size() < loopCount ? -1 : loops.findCurrentIndex();
    int callNumber = callCounts.get(1 + loopIndex).getAndIncrement();
    if (loopIndex < 0) {
      return clients.get(Math.floorMod(callNumber, clients.size()));
    }
    int ownCount = (clients.size() - loopIndex + loopCount - 1) / loopCount;
    return clients.get(loopIndex + loopCount * Math.floorMod(callNumber, ownCount));
  }

  CallPolicy getPolicy() {
    return policy;
  }

  int getClientCount() {
    return clients.size();
  }

  /** Runs {@code operation} on the next client, and repeats it after a retryable refusal. */
  <T> CompletableFuture<T> call(Function<ListGuardClient, CompletableFuture<T>> operation) {
    return startAttempt(operation, 1).thenApplyAsync(result -> result, executor);
  }

  /** As {@link #call}, with an empty result for {@code NOT_FOUND}. */
  <T> CompletableFuture<Optional<T>> find(
      Function<ListGuardClient, CompletableFuture<T>> operation) {
    return toOptional(call(operation));
  }

  /** Turns {@code NOT_FOUND} into an empty result. */
  static <T> CompletableFuture<Optional<T>> toOptional(CompletableFuture<T> result) {
    return Futures.recover(
        result.thenApply(Optional::of),
        NotAppliedException.class,
        failure ->
            failure.getCode() == ErrorCode.NOT_FOUND
                ? completedFuture(Optional.empty())
                : CompletableFuture.failedFuture(failure));
  }

  CompletableFuture<FileInfo> createFile(String path, byte[] content) {
    return startAttempt(client -> client.putAsync(path, content, CreateOptions.EXCLUSIVE), 1);
  }

  private <T> CompletableFuture<T> startAttempt(
      Function<ListGuardClient, CompletableFuture<T>> operation, int attemptNumber) {
    return Futures.recover(
        operation.apply(takeNextClient()),
        NotAppliedException.class,
        failure -> {
          if (attemptNumber == policy.maxAttemptCount
              || !RETRYABLE_CODES.contains(failure.getCode())) {
            return CompletableFuture.failedFuture(failure);
          }
          onRefusal.run();
          return startAttempt(operation, attemptNumber + 1);
        });
  }

  @Override
  public void close() {
    clients.forEach(ListGuardClient::close);
  }
}
