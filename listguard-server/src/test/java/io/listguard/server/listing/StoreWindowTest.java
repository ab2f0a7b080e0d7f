package io.listguard.server.listing;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.listguard.objectstore.ListPage;
import io.listguard.objectstore.ListRequest;
import io.listguard.protocol.wire.Entry;
import io.listguard.server.index.format.Rows;
import io.listguard.server.namespace.StoreView;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.ForAll;
import net.jqwik.api.From;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.Size;

class StoreWindowTest {
  @Provide
  Arbitrary<String> generateKey() {
    return Arbitraries.of("-", "/", "0", "_", "a", "_$folder$", "😀", "😁")
        .list()
        .ofMaxSize(3)
        .map(parts -> String.join("", parts));
  }

  @Property(seed = "1", tries = 300)
  void successiveWindowsEqualTheWholeListing(
      @ForAll @Size(min = 20, max = 150) List<@From("generateKey") String> keys,
      @ForAll @IntRange(min = 1, max = 4) int pageSize) {
    NavigableMap<String, Long> bucket = new TreeMap<>(Rows::compareText);
    keys.forEach(key -> bucket.put("d/" + key, 1L));
    List<String> actual = new ArrayList<>();
    for (Optional<String> next = Optional.of(""); next.isPresent(); ) {
      String firstKey = next.get();
      List<ListPage> pages = new ArrayList<>();
      Optional<String> endKey =
          new StoreWindow(
                  request ->
                      CompletableFuture.completedFuture(
                          ListingFixture.listBucket(bucket, request, pageSize)),
                  "d/",
                  new KeyRange("", firstKey),
                  pages::add)
              .visitPages(pageSize)
              .join();
      actual.addAll(
          selectEntryKeys(
              pages,
              key ->
                  Rows.compareText(key, firstKey) >= 0
                      && endKey.map(end -> Rows.compareText(key, end) < 0).orElse(true)));
      next = endKey;
    }

    ListPage whole = ListingFixture.listBucket(bucket, ListRequest.ofDirectory("d/"), 1000);
    assertThat(actual).isEqualTo(selectEntryKeys(List.of(whole), key -> true));
  }

  private static List<String> selectEntryKeys(List<ListPage> pages, Predicate<String> filter) {
    Map<String, Entry> entries = new TreeMap<>();
    for (ListPage page : pages) {
      StoreView.getChildren("d/", page)
          .forEach(
              (name, entry) ->
                  entries.merge(name, entry, (old, added) -> old.hasDirectory() ? old : added));
    }
    return entries.entrySet().stream()
        .map(named -> new String(Child.of(named.getKey(), named.getValue()).entry().key(), UTF_8))
        .filter(filter)
        .sorted(Rows::compareText)
        .toList();
  }
}
