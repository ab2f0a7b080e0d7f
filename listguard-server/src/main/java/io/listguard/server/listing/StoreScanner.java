package io.listguard.server.listing;

import com.google.common.base.Strings;
import com.google.common.base.Utf8;
import io.listguard.common.ConcurrencyLimiter;
import io.listguard.common.Futures;
import io.listguard.objectstore.ListPage;
import io.listguard.objectstore.ListRequest;
import io.listguard.objectstore.ObjectStore;
import io.listguard.server.index.format.Rows;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Lists a store prefix with concurrent requests. LIST has no end key, so a long listing is divided
 * into longer prefixes, which are guessed from the digits in the keys seen so far.
 *
 * <p>Invariant: the requests that replace a continuation together cover every key after its page. A
 * wrong guess costs only empty pages or repeated keys.
 */
final class StoreScanner {
  /** The pages that each listing reads one by one, without waiting for other listings. */
  private static final int SEQUENTIAL_PAGE_COUNT = 2;

  private static final int MAX_CONCURRENT_LATER_PAGES = 32;
  private static final String MAX_CHARACTER = Character.toString(Character.MAX_CODE_POINT);

  private final Executor executor;

  private final ConcurrencyLimiter laterPages;

  StoreScanner(Executor executor) {
    this.executor = executor;
    laterPages = new ConcurrencyLimiter(executor, MAX_CONCURRENT_LATER_PAGES);
  }

  /**
   * Passes the pages of the delimited listing of {@code prefix} to {@code visitor}, concurrently
   * and in any order. No request starts after a failure, and no call follows the result.
   */
  CompletableFuture<Void> visitPages(
      Function<ListRequest, CompletableFuture<ListPage>> fetcher,
      String prefix,
      Consumer<ListPage> visitor) {
    return new Scan(fetcher, visitor).readRange(new Range(ListRequest.ofDirectory(prefix), ""));
  }

  /** The keys from {@code request} on. {@code firstKey} is the lowest seen under its prefix. */
  private record Range(ListRequest request, String firstKey) {}

  private final class Scan {
    private final Function<ListRequest, CompletableFuture<ListPage>> fetcher;
    private final Consumer<ListPage> visitor;
    private final AtomicInteger pageCount = new AtomicInteger();
    private volatile @Nullable Throwable failure;

    Scan(Function<ListRequest, CompletableFuture<ListPage>> fetcher, Consumer<ListPage> visitor) {
      this.fetcher = fetcher;
      this.visitor = visitor;
    }

    CompletableFuture<Void> readRange(Range first) {
      List<Range> remaining = new ArrayList<>(List.of(first));
      return Futures.repeatWhile(
              () -> {
                Range range = remaining.remove(0);
                return (pageCount.get() < SEQUENTIAL_PAGE_COUNT
                        ? readPage(range.request())
                        : laterPages.run(() -> readPage(range.request())))
                    .thenApply(
                        page -> {
                          remaining.addAll(planRemainder(range, page));
                          return remaining.size() == 1;
                        });
              })
          .thenCompose(unused -> Futures.runAll(remaining, this::readRange));
    }

    private CompletableFuture<ListPage> readPage(ListRequest request) {
      Throwable earlierFailure = failure;
      if (earlierFailure != null) {
        return CompletableFuture.failedFuture(earlierFailure);
      }
      return fetcher
          .apply(request)
          .thenApplyAsync(
              page -> {
                pageCount.incrementAndGet();
                visitor.accept(page);
                return page;
              },
              executor)
          .whenComplete(
              (page, cause) -> {
                if (cause != null) {
                  failure = cause;
                }
              });
    }

    private List<Range> planRemainder(Range range, ListPage page) {
      if (page.nextContinuationToken() == null) {
        return List.of();
      }
      String pageStart = page.streamKeys().min(Rows::compareText).orElse("");
      String firstKey = range.firstKey().isEmpty() ? pageStart : range.firstKey();
      if (pageCount.get() >= SEQUENTIAL_PAGE_COUNT) {
        String lastKey = page.streamKeys().max(Rows::compareText).orElse("");
        // The whole page has one value of this character, so each value should fill a page.
        int pageOffset = Strings.commonPrefix(pageStart, lastKey).length() - 1;
        int rangeOffset = Math.min(pageOffset, Strings.commonPrefix(firstKey, lastKey).length());
        for (int offset : new int[] {rangeOffset, pageOffset}) {
          List<Range> ranges = divideAtDigit(range.request().prefix(), firstKey, lastKey, offset);
          if (!ranges.isEmpty()) {
            return ranges;
          }
        }
      }
      return List.of(
          new Range(range.request().withContinuationToken(page.nextContinuationToken()), firstKey));
    }
  }

  /**
   * Covers the keys after {@code lastKey} with one range for each remaining value of its digit at
   * {@code offset}, and one for the rest. Returns nothing if there is no such digit.
   */
  private static List<Range> divideAtDigit(
      String prefix, String firstKey, String lastKey, int offset) {
    if (offset < prefix.length() || !HexFormat.isHexDigit(lastKey.charAt(offset))) {
      return List.of();
    }
    char digit = lastKey.charAt(offset);
    char maxDigit = digit <= '9' ? '9' : digit <= 'F' ? 'F' : 'f';
    String stem = lastKey.substring(0, offset);
    String end = stem + maxDigit + MAX_CHARACTER;
    if (Rows.compareText(end, lastKey) <= 0
        || Utf8.encodedLength(end) > ObjectStore.MAX_KEY_BYTES) {
      return List.of();
    }
    List<Range> ranges = new ArrayList<>();
    // The rest is first, because it may be divided again.
    ranges.add(new Range(ListRequest.ofDirectory(prefix).withStartAfter(end), firstKey));
    ranges.add(new Range(ListRequest.ofDirectory(stem + digit).withStartAfter(lastKey), ""));
    while (digit < maxDigit) {
      ranges.add(new Range(ListRequest.ofDirectory(stem + ++digit), ""));
    }
    return ranges;
  }
}
