package io.listguard.server.importer;

import com.google.common.collect.Lists;
import io.listguard.common.Futures;
import io.listguard.objectstore.ListPage;
import io.listguard.objectstore.ListRequest;
import io.listguard.objectstore.ObjectSummary;
import io.listguard.server.bucket.read.StoreProbe;
import io.listguard.server.index.format.Rows;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Reads a listing in consecutive batches of pages. Where {@link KeyPredictor} can guess the pages'
 * boundaries, it requests the pages of a batch concurrently. One batch is read at a time.
 *
 * <p>Invariant: a page that starts at a guess is used only if the earlier pages reach that guess.
 * So a wrong guess costs requests, and never a key.
 */
final class BatchLister {
  /** Bounds the requests that irregular names waste. */
  private static final int MAX_MISS_COUNT = 3;

  private final Function<ListRequest, CompletableFuture<ListPage>> fetcher;
  private final int pagesPerBatch;
  private ListRequest nextRequest;
  private List<String> guesses = List.of();
  private int missCount;

  BatchLister(
      Function<ListRequest, CompletableFuture<ListPage>> fetcher,
      ListRequest firstRequest,
      int pagesPerBatch) {
    this.fetcher = fetcher;
    this.nextRequest = firstRequest;
    this.pagesPerBatch = pagesPerBatch;
  }

  /** Returns the next pages as one, all requested after this call. The last has no token. */
  CompletableFuture<ListPage> readBatch() {
    List<ListPage> pages = new ArrayList<>();
    return (guesses.isEmpty() ? readSequentially(pages) : readConcurrently(pages))
        .thenApply(
            unused -> {
              ListPage batch = ListPage.concatenate(pages);
              guesses =
                  missCount < MAX_MISS_COUNT && permitsGuess(batch)
                      ? KeyPredictor.predictPageEnds(
                          Lists.transform(batch.objects(), ObjectSummary::key),
                          pages.get(0).getKeyCount(),
                          pagesPerBatch - 1)
                      : List.of();
              return batch;
            });
  }

  private CompletableFuture<Void> readSequentially(List<ListPage> pages) {
    return Futures.repeatWhile(
        () ->
            fetcher
                .apply(nextRequest)
                .thenApply(
                    page -> {
                      addPage(pages, nextRequest, page);
                      return page.nextContinuationToken() != null && pages.size() < pagesPerBatch;
                    }));
  }

  private CompletableFuture<Void> readConcurrently(List<ListPage> pages) {
    List<ListRequest> requests = new ArrayList<>(List.of(nextRequest));
    guesses.forEach(
        key -> requests.add(nextRequest.withContinuationToken(null).withStartAfter(key)));
    return Futures.mapAll(requests, fetcher)
        .thenAccept(
            replies -> {
              addPage(pages, requests.get(0), replies.get(0));
              for (int i = 1; i < replies.size(); i++) {
                if (!joinPage(pages, requests.get(i), replies.get(i))) {
                  missCount++;
                  return;
                }
              }
            });
  }

  /** Adds the keys of {@code page} that follow {@code pages}, unless there may be a gap. */
  private boolean joinPage(List<ListPage> pages, ListRequest request, ListPage page) {
    ListPage previous = pages.get(pages.size() - 1);
    if (!permitsGuess(previous) || !page.commonPrefixes().isEmpty()) {
      return false;
    }
    String lastKey = StoreProbe.getLastKey(previous);
    List<ObjectSummary> added =
        page.objects().stream()
            .filter(object -> Rows.compareText(object.key(), lastKey) > 0)
            .toList();
    if (Rows.compareText(request.startAfter(), lastKey) > 0 || added.isEmpty()) {
      return false;
    }
    addPage(pages, request, new ListPage(added, List.of(), page.nextContinuationToken()));
    return true;
  }

  private void addPage(List<ListPage> pages, ListRequest request, ListPage page) {
    pages.add(page);
    nextRequest = request.withContinuationToken(page.nextContinuationToken());
  }

  /** A common prefix stands for a range of keys, so a page with one is continued by its token. */
  private static boolean permitsGuess(ListPage page) {
    return page.nextContinuationToken() != null
        && page.commonPrefixes().isEmpty()
        && !page.objects().isEmpty();
  }
}
