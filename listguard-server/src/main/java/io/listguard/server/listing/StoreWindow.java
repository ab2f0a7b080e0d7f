package io.listguard.server.listing;

import com.google.common.base.Strings;
import com.google.common.base.Utf8;
import io.listguard.common.Futures;
import io.listguard.objectstore.ListPage;
import io.listguard.objectstore.ListPages;
import io.listguard.objectstore.ListRequest;
import io.listguard.objectstore.ObjectStore;
import io.listguard.protocol.DirectoryMarkers;
import io.listguard.server.index.format.Rows;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Reads a window of a store directory: its keys from the start of a range up to an end key.
 *
 * <p>Invariant: the visitor gets every store key that decides an entry in the window. The keys
 * {@code N}, {@code N/} and {@code N_$folder$}, which sort in that order, decide the name N. A key
 * below an entry's own never changes it, and one after the last listed key does only if N is a
 * prefix of that key. Those are probed.
 */
final class StoreWindow {
  private final Function<ListRequest, CompletableFuture<ListPage>> fetcher;
  private final String directoryPrefix;
  private final String listedPrefix;
  private final String firstKey;
  private final Consumer<ListPage> visitor;
  private final NavigableSet<String> keys = new TreeSet<>(Rows::compareText);
  private boolean truncated;

  /** {@code visitor} is called concurrently, and may also get keys outside the window. */
  StoreWindow(
      Function<ListRequest, CompletableFuture<ListPage>> fetcher,
      String directoryPrefix,
      KeyRange range,
      Consumer<ListPage> visitor) {
    this.fetcher = fetcher;
    this.directoryPrefix = directoryPrefix;
    this.visitor = visitor;
    listedPrefix = directoryPrefix + range.namePrefix;
    firstKey = directoryPrefix + range.firstKey;
  }

  /**
   * Reads whole pages until it has {@code keyCount} keys. Returns the exclusive end key, relative
   * to the directory, or nothing if the window has the rest of the range.
   */
  CompletableFuture<Optional<String>> visitPages(int keyCount) {
    return ListPages.visit(
            fetcher,
            ListRequest.ofDirectory(listedPrefix).withStartAfter(getStartAfter()),
            page -> {
              visitor.accept(page);
              page.streamKeys().filter(this::isInRange).forEach(keys::add);
              truncated = page.nextContinuationToken() != null;
              return CompletableFuture.completedFuture(keys.size() < Math.max(2, keyCount));
            })
        .thenCompose(
            unused ->
                truncated
                    ? closeWindow().thenApply(Optional::of)
                    : CompletableFuture.completedFuture(Optional.empty()));
  }

  private boolean isInRange(String key) {
    return Rows.compareText(key, firstKey) >= 0;
  }

  /** Returns the longest proper prefix of {@code firstKey} that is a valid store key. */
  private String getStartAfter() {
    if (firstKey.equals(listedPrefix)) {
      return "";
    }
    int end =
        firstKey.contains("\0")
            ? firstKey.indexOf('\0')
            : firstKey.offsetByCodePoints(firstKey.length(), -1);
    while (end > ObjectStore.MAX_KEY_BYTES
        || Utf8.encodedLength(firstKey.substring(0, end)) > ObjectStore.MAX_KEY_BYTES) {
      end = firstKey.offsetByCodePoints(end, -1);
    }
    return firstKey.substring(0, end);
  }

  /** Ends at the shortest text between the last two keys, which has the fewest prefixes. */
  private CompletableFuture<String> closeWindow() {
    String lastKey = keys.last();
    int commonLength = Strings.commonPrefix(keys.headSet(lastKey).last(), lastKey).length();
    List<CompletableFuture<Void>> probes = new ArrayList<>();
    for (int end = commonLength;
        end > directoryPrefix.length();
        end = lastKey.offsetByCodePoints(end, -1)) {
      String fileKey = lastKey.substring(0, end);
      String directoryKey = fileKey + "/";
      String markerKey = fileKey + DirectoryMarkers.LEGACY_SUFFIX;
      if (isInRange(directoryKey) && Rows.compareText(markerKey, lastKey) > 0) {
        probes.add(probePrefix(ListRequest.ofDirectory(markerKey), visitor));
      }
      if (keys.contains(fileKey) && Rows.compareText(directoryKey, lastKey) > 0) {
        var directory = new ListPage(List.of(), List.of(directoryKey), null);
        probes.add(
            probePrefix(ListRequest.ofPrefix(directoryKey), unused -> visitor.accept(directory)));
      }
    }
    String endKey =
        lastKey.substring(directoryPrefix.length(), lastKey.offsetByCodePoints(commonLength, 1));
    return Futures.runAll(probes, probe -> probe).thenApply(unused -> endKey);
  }

  /** Passes the page with the first key of {@code request}, if there is one, to {@code onFound}. */
  private CompletableFuture<Void> probePrefix(ListRequest request, Consumer<ListPage> onFound) {
    return ListPages.visit(
        fetcher,
        request.withMaxKeys(1),
        page -> {
          if (page.getKeyCount() > 0) {
            onFound.accept(page);
          }
          return CompletableFuture.completedFuture(page.getKeyCount() == 0);
        });
  }
}
