package io.listguard.protocol.rpc;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** A parser that limits the total size of the decoded requests in flight. */
public interface BudgetedParser<Q> extends Parser<Q> {
  /** Parses {@code bytes}, and charges the request to the budget until {@code action} completes. */
  <T> CompletableFuture<T> parseAndRun(byte[] bytes, Function<Q, CompletableFuture<T>> action)
      throws InvalidProtocolBufferException;
}
