package io.listguard.gateway;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.primitives.Longs;
import io.listguard.common.Futures;
import io.listguard.gateway.ObjectListings.Page;
import io.listguard.objectstore.ListPage;
import io.listguard.objectstore.ListRequest;
import io.listguard.protocol.wire.PageEnd;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Reads the next pages of a listing while its caller parses the previous ones, and records the ends
 * of each batch of pages in one write.
 *
 * <p>Invariant: only a request with a continuation token gets a prefetched page. The token names
 * the snapshot, so the page is the one that a new read would give to the same user. No page is
 * returned before its end is recorded, and no end is removed before its token has been used.
 */
final class ListingPrefetcher {
  /** A page takes about 300 KB. */
  private static final int MAX_PAGE_COUNT = 128;

  private static final int MAX_PAGES_PER_BATCH = 4;
  private static final Duration RETENTION = Duration.ofSeconds(2);

  /** The index, as one user sees it. */
  interface PageSource {
    CompletableFuture<Page> readPage(ListRequest request);

    /** Records {@code added}, and removes {@code continued}, whose tokens the caller has used. */
    CompletableFuture<Void> updateEnds(List<PageEnd> added, List<PageEnd> continued);
  }

  private record PageKey(String userId, ListRequest request) {
    PageKey {
      request = request.withStartAfter(""); // The token overrides it.
    }
  }

  /** Listings by their next request, which removes its listing while it uses it. */
  private final Cache<PageKey, OpenListing> listings =
      CacheBuilder.newBuilder()
          .concurrencyLevel(1)
          .maximumWeight(MAX_PAGE_COUNT)
          .<PageKey, OpenListing>weigher((key, listing) -> listing.getPageCount())
          .expireAfterWrite(RETENTION)
          .build();

  CompletableFuture<ListPage> listPage(String userId, ListRequest request, PageSource source) {
    // Many callers read only a first page.
    if (request.continuationToken() == null) {
      return readSinglePage(source, request).thenApply(Page::items);
    }
    OpenListing listing =
        Objects.requireNonNullElseGet(
            listings.asMap().remove(new PageKey(userId, request)), OpenListing::new);
    return listing
        .takePage(source, request)
        .thenCompose(
            page -> {
              String token = page.nextContinuationToken();
              if (token == null) {
                return source.updateEnds(List.of(), listing.continued).thenApply(unused -> page);
              }
              listing.prefetchAfter(source, request, page);
              listings.put(new PageKey(userId, request.withContinuationToken(token)), listing);
              return completedFuture(page);
            });
  }

  private static CompletableFuture<Page> readSinglePage(PageSource source, ListRequest request) {
    return source
        .readPage(request)
        .thenCompose(
            page ->
                source
                    .updateEnds(toList(page.end()), toList(page.previousEnd()))
                    .thenApply(unused -> page));
  }

  private static List<PageEnd> toList(@Nullable PageEnd end) {
    return Optional.ofNullable(end).stream().toList();
  }

  /** Appends pages from {@code request} on, until {@code pages} has {@code count} or the last. */
  private static CompletableFuture<List<Page>> readPages(
      PageSource source, ListRequest request, int count, List<Page> pages) {
    return Futures.call(() -> source.readPage(request))
        .thenCompose(
            page -> {
              pages.add(page);
              String token = page.items().nextContinuationToken();
              return token == null || pages.size() == count
                  ? completedFuture(pages)
                  : readPages(source, request.withContinuationToken(token), count, pages);
            });
  }

  private final class OpenListing {
    private final Deque<Page> recordedPages = new ArrayDeque<>();
    private List<PageEnd> continued = new ArrayList<>();
    private @Nullable CompletableFuture<List<Page>> nextBatch;
    private int batchSize = 1;

    int getPageCount() {
      return Math.max(1, recordedPages.size() + (nextBatch == null ? 0 : batchSize));
    }

    CompletableFuture<ListPage> takePage(PageSource source, ListRequest request) {
      Page page = recordedPages.poll();
      if (page != null) {
        continued.addAll(toList(page.previousEnd()));
        return completedFuture(page.items());
      }
      CompletableFuture<List<Page>> batch = nextBatch;
      nextBatch = null;
      return batch == null
          ? readSinglePage(source, request).thenApply(Page::items)
          : batch
              .exceptionally(repeatedForOnePage -> List.of())
              .thenCompose(
                  pages -> {
                    recordedPages.addAll(pages);
                    return takePage(source, request);
                  });
    }

    /** A listing holds up to two batches, so they shrink when many listings are open. */
    void prefetchAfter(PageSource source, ListRequest request, ListPage page) {
      ListPage last = recordedPages.isEmpty() ? page : recordedPages.getLast().items();
      String token = last.nextContinuationToken();
      if (nextBatch != null || token == null) {
        return;
      }
      long share = MAX_PAGE_COUNT / (2 * (listings.size() + 1));
      batchSize = (int) Math.max(1, Longs.min(2L * batchSize, MAX_PAGES_PER_BATCH, share));
      List<PageEnd> removed = continued;
      continued = new ArrayList<>();
      nextBatch =
          readPages(source, request.withContinuationToken(token), batchSize, new ArrayList<>())
              .thenCompose(
                  pages ->
                      source
                          .updateEnds(
                              pages.stream().flatMap(read -> toList(read.end()).stream()).toList(),
                              removed)
                          .thenApply(unused -> pages));
    }
  }
}
