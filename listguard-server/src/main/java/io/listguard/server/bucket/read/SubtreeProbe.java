package io.listguard.server.bucket.read;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.base.Strings;
import com.google.common.collect.Lists;
import com.google.common.collect.Multimaps;
import io.listguard.common.Futures;
import io.listguard.objectstore.ListPage;
import io.listguard.objectstore.ListRequest;
import io.listguard.objectstore.ObjectStore;
import io.listguard.objectstore.ObjectSummary;
import io.listguard.server.bucket.rows.ReconcilerKeys;
import io.listguard.server.bucket.rows.SubtreeRows;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Looks for the objects of many small directories with LIST requests that have no delimiter.
 *
 * <p>Invariant: a key counts as absent only if a listing of one of its prefixes was complete. So it
 * does not matter that some stores list {@code a/b} before {@code a-}.
 */
public record SubtreeProbe(StoreProbe probe) {
  /** Bounds what a few targets read of a large subtree that lies between them. */
  private static final int MAX_LISTED_KEYS_PER_TARGET = 32;

  /** Returns those objects of {@code keys} that the store shows. */
  public CompletableFuture<Map<String, ObjectSummary>> findObjects(List<String> keys) {
    Map<String, ObjectSummary> found = new ConcurrentHashMap<>();
    return addObjects(keys, found).thenApply(unused -> found);
  }

  private CompletableFuture<Void> addObjects(List<String> keys, Map<String, ObjectSummary> found) {
    String scope = SubtreeRows.getScope(keys);
    if (!SubtreeRows.isSubtreeScope(scope)) {
      return probe.observeKeys(scope, keys).thenAccept(shown -> found.putAll(shown.objects()));
    }
    String prefix = keys.stream().reduce(Strings::commonPrefix).orElseThrow();
    int pageSize =
        Math.min(keys.size() * MAX_LISTED_KEYS_PER_TARGET, ObjectStore.MAX_KEYS_PER_REQUEST);
    return probe
        .listPage(ListRequest.ofPrefix(prefix).withMaxKeys(pageSize))
        .thenCompose(
            page -> {
              Set<String> remaining = removeListed(keys, page, found);
              return page.nextContinuationToken() == null
                  ? completedFuture(null)
                  : Futures.runAll(splitAfter(prefix, remaining), part -> addObjects(part, found));
            });
  }

  /** Returns those of {@code keys} that {@code page} lacks. */
  private Set<String> removeListed(
      List<String> keys, ListPage page, Map<String, ObjectSummary> found) {
    Set<String> remaining = new LinkedHashSet<>(keys);
    Set<String> parentPrefixes =
        new HashSet<>(Lists.transform(keys, ReconcilerKeys::getParentPrefix));
    for (ObjectSummary object : page.objects()) {
      if (remaining.remove(object.key())) {
        found.put(object.key(), object);
      } else if (parentPrefixes.contains(ReconcilerKeys.getParentPrefix(object.key()))) {
        probe.listedKeyBuffer().addSibling(object);
      }
    }
    return remaining;
  }

  /** Groups {@code keys} by their character after {@code prefix}. */
  private static Collection<List<String>> splitAfter(String prefix, Set<String> keys) {
    return Multimaps.asMap(
            Multimaps.index(keys, key -> key.equals(prefix) ? 0 : key.codePointAt(prefix.length())))
        .values();
  }
}
