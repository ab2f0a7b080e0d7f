package io.listguard.gateway;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.listguard.common.Futures;
import io.listguard.objectstore.ListPage;
import io.listguard.objectstore.ListRequest;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Reads the next page of a listing while its caller parses the previous one.
 *
 * <p>Invariant: only a request with a continuation token gets a prefetched page. The token names
 * the snapshot, so the page is the one that a new read would give to the same user.
 */
final class ListingPrefetcher {
  /** A page takes about 300 KB. */
  private static final int MAX_PAGE_COUNT = 64;

  private static final Duration RETENTION = Duration.ofSeconds(2);

  private record PageKey(String userId, ListRequest request) {
    PageKey {
      request = request.withStartAfter(""); // The token overrides it.
    }
  }

  private final Cache<PageKey, CompletableFuture<ListPage>> pages =
      CacheBuilder.newBuilder().maximumSize(MAX_PAGE_COUNT).expireAfterWrite(RETENTION).build();

  CompletableFuture<ListPage> listPage(
      String userId,
      ListRequest request,
      Function<ListRequest, CompletableFuture<ListPage>> reader) {
    // Many callers read only a first page.
    if (request.continuationToken() == null) {
      return reader.apply(request);
    }
    CompletableFuture<ListPage> prefetched = pages.asMap().remove(new PageKey(userId, request));
    return (prefetched == null || prefetched.isCompletedExceptionally()
            ? reader.apply(request)
            : prefetched)
        .thenApply(
            page -> {
              if (page.nextContinuationToken() != null) {
                var next =
                    new PageKey(
                        userId, request.withContinuationToken(page.nextContinuationToken()));
                pages.put(next, Futures.call(() -> reader.apply(next.request())));
              }
              return page;
            });
  }
}
