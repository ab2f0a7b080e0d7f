package io.listguard.objectstore;

import io.listguard.common.Futures;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Follows the continuation tokens of a listing. */
public final class ListPages {
  private ListPages() {}

  /** Passes each page to {@code visitor} until it returns false or the listing ends. */
  public static CompletableFuture<Void> visit(
      Function<ListRequest, CompletableFuture<ListPage>> fetcher,
      ListRequest first,
      Function<ListPage, CompletableFuture<Boolean>> visitor) {
    Queue<ListRequest> next = new ArrayDeque<>(List.of(first));
    return Futures.repeatWhile(
        () ->
            fetcher
                .apply(next.remove())
                .thenCompose(
                    page -> {
                      next.add(first.withContinuationToken(page.nextContinuationToken()));
                      return visitor
                          .apply(page)
                          .thenApply(more -> more && page.nextContinuationToken() != null);
                    }));
  }
}
