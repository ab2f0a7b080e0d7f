package io.listguard.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.listguard.objectstore.ListPage;
import io.listguard.objectstore.ListRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ListingPrefetcherTest {
  private final ListingPrefetcher prefetcher = new ListingPrefetcher();
  private final List<String> reads = new ArrayList<>();
  private int failingPageIndex = -1;

  @Test
  void readsEachPageOnceAndPrefetchesFromTheSecond() {
    assertThat(listPage("a", 0)).isEqualTo("a0");
    assertThat(reads).containsExactly("a0");
    assertThat(listPage("a", 1)).isEqualTo("a1");
    assertThat(listPage("a", 2)).isEqualTo("a2");
    assertThat(reads).containsExactly("a0", "a1", "a2", "a3");
  }

  @Test
  void sharesNoPageBetweenUsers() {
    assertThat(listPage("a", 1)).isEqualTo("a1");
    assertThat(listPage("b", 2)).isEqualTo("b2");
  }

  @Test
  void repeatsFailedPrefetch() {
    failingPageIndex = 2;
    assertThat(listPage("a", 1)).isEqualTo("a1");
    failingPageIndex = -1;
    assertThat(listPage("a", 2)).isEqualTo("a2");
  }

  private String listPage(String userId, int pageIndex) {
    ListRequest request =
        ListRequest.ofDirectory("d/")
            .withContinuationToken(pageIndex == 0 ? null : Integer.toString(pageIndex));
    return prefetcher
        .listPage(userId, request, sent -> readPage(userId, sent))
        .join()
        .commonPrefixes()
        .get(0);
  }

  private CompletableFuture<ListPage> readPage(String userId, ListRequest request) {
    int index =
        request.continuationToken() == null ? 0 : Integer.parseInt(request.continuationToken());
    reads.add(userId + index);
    return index == failingPageIndex
        ? CompletableFuture.failedFuture(new IllegalStateException("injected failure"))
        : CompletableFuture.completedFuture(
            new ListPage(List.of(), List.of(userId + index), Integer.toString(index + 1)));
  }
}
