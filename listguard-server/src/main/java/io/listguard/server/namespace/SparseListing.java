package io.listguard.server.namespace;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.base.Strings;
import com.google.common.base.Utf8;
import io.listguard.common.Futures;
import io.listguard.objectstore.ListPage;
import io.listguard.objectstore.ListRequest;
import io.listguard.objectstore.ObjectStore;
import io.listguard.server.index.format.Rows;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.NavigableSet;
import java.util.Queue;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.IntUnaryOperator;

/**
 * Looks for many keys with few LIST requests, by skipping the ranges between them. So the request
 * count is bounded by the number of targets and by the size of the listing, whichever is smaller.
 *
 * @param rangeSizer gets how many targets a page has covered, and returns how many of the others
 *     each concurrent range gets
 * @param visitor gets each page, possibly concurrently, with the targets that it may show
 */
public record SparseListing(
    Function<ListRequest, CompletableFuture<ListPage>> fetcher,
    IntUnaryOperator rangeSizer,
    BiConsumer<ListPage, Set<String>> visitor) {
  /** A page has this many keys for each target that the previous page covered. */
  private static final int KEYS_PER_TARGET = 32;

  /** Looks for {@code targets}: keys and common prefixes in the listing of {@code prefix}. */
  public CompletableFuture<Void> visitTargets(String prefix, Collection<String> targets) {
    NavigableSet<String> remaining = new TreeSet<>(Rows::compareText);
    targets.stream()
        .filter(key -> Utf8.encodedLength(key) <= ObjectStore.MAX_KEY_BYTES)
        .forEach(remaining::add);
    if (remaining.isEmpty()) {
      return completedFuture(null);
    }
    String shared = Strings.commonPrefix(remaining.first(), remaining.last());
    boolean endsInChildPrefix = shared.length() > prefix.length() && shared.endsWith("/");
    ListRequest first =
        ListRequest.ofDirectory(endsInChildPrefix ? dropLastCharacter(shared) : shared);
    return visitRange(first.withMaxKeys(getPageSize(remaining.size())), remaining);
  }

  /** Consumes {@code remaining}. */
  private CompletableFuture<Void> visitRange(ListRequest first, NavigableSet<String> remaining) {
    List<CompletableFuture<Void>> forks = new ArrayList<>();
    Queue<ListRequest> next = new ArrayDeque<>();
    next.add(skipTo(first, remaining.first()));
    return Futures.repeatWhile(
            () ->
                fetcher
                    .apply(next.remove())
                    .thenApply(
                        page -> {
                          visitor.accept(page, remaining);
                          String lastKey = page.streamKeys().max(Rows::compareText).orElse("");
                          Set<String> covered = remaining.headSet(lastKey, true);
                          ListRequest request = first.withMaxKeys(getPageSize(covered.size()));
                          int rangeSize = rangeSizer.applyAsInt(covered.size());
                          covered.clear();
                          if (remaining.isEmpty() || page.nextContinuationToken() == null) {
                            return false;
                          }
                          while (remaining.size() > rangeSize) {
                            forks.add(visitRange(request, removeLastTargets(remaining, rangeSize)));
                          }
                          ListRequest skipping = skipTo(request, remaining.first());
                          return next.add(
                              Rows.compareText(skipping.startAfter(), lastKey) > 0
                                      && !lastKey.isEmpty()
                                  ? skipping
                                  : request.withContinuationToken(page.nextContinuationToken()));
                        }))
        .thenCompose(unused -> Futures.runAll(forks, fork -> fork));
  }

  private static NavigableSet<String> removeLastTargets(NavigableSet<String> targets, int count) {
    NavigableSet<String> removed = new TreeSet<>(Rows::compareText);
    while (removed.size() < count) {
      removed.add(targets.pollLast());
    }
    return removed;
  }

  private static int getPageSize(int targetCount) {
    return targetCount == 0
        ? ObjectStore.MAX_KEYS_PER_REQUEST
        : Math.min(targetCount * KEYS_PER_TARGET, ObjectStore.MAX_KEYS_PER_REQUEST);
  }

  private static ListRequest skipTo(ListRequest request, String target) {
    return request.withStartAfter(dropLastCharacter(target));
  }

  private static String dropLastCharacter(String text) {
    return text.substring(0, text.offsetByCodePoints(text.length(), -1));
  }
}
