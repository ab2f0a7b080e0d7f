package io.listguard.common;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Combinators for {@link CompletableFuture}. */
public final class Futures {
  private static final Logger LOG = LoggerFactory.getLogger(Futures.class);

  private Futures() {}

  /** Removes the wrappers that futures put around a failure. */
  public static Throwable unwrap(Throwable failure) {
    boolean wrapper =
        failure instanceof CompletionException || failure instanceof ExecutionException;
    Throwable cause = failure.getCause();
    return wrapper && cause != null ? unwrap(cause) : failure;
  }

  /** Calls {@code action} and returns an exception that it throws as a failed future. */
  public static <T> CompletableFuture<T> call(Supplier<CompletableFuture<T>> action) {
    try {
      return action.get();
    } catch (RuntimeException e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  /**
   * Calls {@code action} once {@code check} has succeeded. A check that already has adds no stage
   * to the action's future.
   */
  public static <T> CompletableFuture<T> callAfter(
      CompletableFuture<Void> check, Supplier<CompletableFuture<T>> action) {
    return check.isDone() && !check.isCompletedExceptionally()
        ? call(action)
        : check.thenCompose(unused -> action.get());
  }

  /** Ends a chain. The failure is unwrapped, and an exception from a callback is logged. */
  @SuppressWarnings("FutureReturnValueIgnored")
  public static <T> void addCallback(
      CompletableFuture<T> future, Consumer<? super T> onSuccess, Consumer<Throwable> onFailure) {
    future.whenComplete(
        (value, failure) -> {
          try {
            if (failure == null) {
              onSuccess.accept(value);
            } else {
              onFailure.accept(unwrap(failure));
            }
          } catch (RuntimeException | Error e) {
            LOG.error("Callback failed", e);
          }
        });
  }

  /** Completes {@code target} with the result of {@code source}. */
  public static <T> void forward(CompletableFuture<T> source, CompletableFuture<T> target) {
    addCallback(source, target::complete, target::completeExceptionally);
  }

  /** Runs {@code action} on all inputs at once. Completes, in input order, after all have ended. */
  public static <I, T> CompletableFuture<List<T>> mapAll(
      Collection<I> inputs, Function<? super I, CompletableFuture<T>> action) {
    List<CompletableFuture<T>> futures = new ArrayList<>(inputs.size());
    for (I input : inputs) {
      futures.add(call(() -> action.apply(input)));
    }
    if (futures.size() == 1) {
      return futures.get(0).thenApply(Collections::singletonList);
    }
    return CompletableFuture.allOf(futures.toArray(CompletableFuture<?>[]::new))
        .thenApply(unused -> futures.stream().map(CompletableFuture::join).toList());
  }

  /** Like {@link #mapAll}, for actions whose results are not needed. */
  public static <I, T> CompletableFuture<Void> runAll(
      Collection<I> inputs, Function<? super I, CompletableFuture<T>> action) {
    return mapAll(inputs, action).thenRun(() -> {});
  }

  /** Tests all inputs at once, and returns those that pass, in input order. */
  public static <I> CompletableFuture<List<I>> filterAll(
      List<I> inputs, Function<? super I, CompletableFuture<Boolean>> test) {
    return mapAll(inputs, test)
        .thenApply(
            passed ->
                IntStream.range(0, inputs.size())
                    .filter(passed::get)
                    .mapToObj(inputs::get)
                    .toList());
  }

  /** Handles failures of one type and propagates the others. */
  public static <T, E extends Throwable> CompletableFuture<T> recover(
      CompletableFuture<T> future, Class<E> type, Function<E, CompletableFuture<T>> handler) {
    return future.exceptionallyCompose(
        failure -> {
          Throwable cause = unwrap(failure);
          return type.isInstance(cause) ? handler.apply(type.cast(cause)) : future;
        });
  }

  /** Runs {@code step} until it returns false or fails, without growing the stack. */
  public static CompletableFuture<Void> repeatWhile(Supplier<CompletableFuture<Boolean>> step) {
    var result = new CompletableFuture<Void>();
    continueLoop(step, true, result);
    return result;
  }

  private static void continueLoop(
      Supplier<CompletableFuture<Boolean>> step, boolean repeat, CompletableFuture<Void> result) {
    while (repeat) {
      CompletableFuture<Boolean> next = call(step);
      if (!next.isDone() || next.isCompletedExceptionally()) {
        addCallback(next, more -> continueLoop(step, more, result), result::completeExceptionally);
        return;
      }
      repeat = next.join();
    }
    result.complete(null);
  }

  /** Sleeps for a jittered time that doubles with {@code attempt}, which starts at 0. */
  public static CompletableFuture<Void> backOff(
      Scheduler scheduler, int attempt, Duration initialDelay, Duration maxDelay) {
    return scheduler.sleep(getBackOffDelay(scheduler, attempt, initialDelay, maxDelay));
  }

  /** Returns the delay of {@link #backOff}. */
  public static Duration getBackOffDelay(
      Scheduler scheduler, int attempt, Duration initialDelay, Duration maxDelay) {
    long limit =
        (long)
            Math.min(
                Math.scalb((double) initialDelay.toNanos(), attempt), (double) maxDelay.toNanos());
    return Duration.ofNanos(scheduler.getRandom().nextLong(limit / 2, limit + 1));
  }
}
