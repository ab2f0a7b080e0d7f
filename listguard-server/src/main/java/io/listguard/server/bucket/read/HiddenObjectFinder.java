package io.listguard.server.bucket.read;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Collections2;
import com.google.common.collect.Maps;
import com.google.common.collect.Multimap;
import com.google.common.collect.Multimaps;
import io.listguard.common.Futures;
import io.listguard.objectstore.ListRequest;
import io.listguard.protocol.NamespacePath;
import io.listguard.protocol.wire.Entry;
import io.listguard.protocol.wire.Finding;
import io.listguard.protocol.wire.HiddenObject;
import io.listguard.server.bucket.rows.DirectoryView;
import io.listguard.server.bucket.rows.ReconcilerKeys;
import io.listguard.server.bucket.rows.RowFinder;
import io.listguard.server.index.proto.NamedSlot;
import io.listguard.server.namespace.Location;
import io.listguard.server.namespace.NamespaceService;
import io.listguard.server.namespace.StoreView;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Decides which keys of the store no listing shows, although ListGuard has no work pending on them.
 */
public record HiddenObjectFinder(NamespaceService namespace, RowFinder rows, StoreProbe probe) {
  private static final int MAX_KEYS_PER_INVALID_PREFIX = 100;

  /**
   * Replaces each common prefix that is no path by its first objects, and keeps it if it has more.
   */
  public CompletableFuture<List<String>> expandInvalidPrefixes(Collection<String> keys) {
    return Futures.mapAll(
            keys,
            key ->
                !key.endsWith("/") || ListedKeyBuffer.isPath(key)
                    ? completedFuture(List.of(key))
                    : probe
                        .listPage(
                            ListRequest.ofPrefix(key).withMaxKeys(MAX_KEYS_PER_INVALID_PREFIX))
                        .thenApply(
                            page ->
                                Stream.concat(
                                        page.streamKeys(),
                                        Stream.of(key)
                                            .filter(unused -> page.nextContinuationToken() != null))
                                    .toList()))
        .thenApply(lists -> lists.stream().flatMap(List::stream).distinct().toList());
  }

  /**
   * Returns the hidden ones among {@code keys}, which are objects or common prefixes.
   *
   * @param isSuspect whether a key is worth a lookup in the store if its directory is merged
   */
  public CompletableFuture<List<HiddenObject>> findHidden(
      Collection<String> keys, Predicate<String> isSuspect) {
    return Futures.mapAll(
            Multimaps.index(keys, ReconcilerKeys::getListingPrefix).asMap().entrySet(),
            siblings -> new Siblings(siblings.getKey(), isSuspect).findHidden(siblings.getValue()))
        .thenApply(lists -> lists.stream().flatMap(List::stream).toList());
  }

  private final class Siblings {
    private final String prefix;
    private final Predicate<String> isSuspect;
    private final Map<String, Finding.Kind> kinds = new ConcurrentSkipListMap<>();
    private final Set<String> prefixesOfFiles = new ConcurrentSkipListSet<>();

    Siblings(String prefix, Predicate<String> isSuspect) {
      this.prefix = prefix;
      this.isSuspect = isSuspect;
    }

    CompletableFuture<List<HiddenObject>> findHidden(Collection<String> keys) {
      Map<Boolean, List<String>> byValidity =
          keys.stream().collect(Collectors.partitioningBy(ListedKeyBuffer::isPath));
      List<String> validKeys = requireNonNull(byValidity.get(true));
      return (validKeys.isEmpty()
              ? CompletableFuture.<Void>completedFuture(null)
              : namespace
                  .getIndex()
                  .takeTimestamp()
                  .thenCompose(timestamp -> classifyKeys(validKeys, timestamp)))
          .thenCompose(unused -> removeReferenced())
          .thenCompose(unused -> Futures.runAll(prefixesOfFiles, this::classifyPrefixOfFile))
          .thenCompose(
              unused -> {
                requireNonNull(byValidity.get(false))
                    .forEach(key -> kinds.put(key, Finding.Kind.INVALID_KEY));
                // ListGuard may have deleted an object since the store showed it.
                return probe.observeKeys(prefix, kinds.keySet());
              })
          .thenCompose(
              observation ->
                  Futures.filterAll(
                      kinds.entrySet().stream()
                          .filter(kind -> observation.contains(kind.getKey()))
                          .toList(),
                      kind ->
                          observation.prefixes().contains(kind.getKey())
                              ? probe.hasObject(kind.getKey())
                              : completedFuture(true)))
          .thenApply(
              present ->
                  present.stream()
                      .map(
                          kind ->
                              HiddenObject.newBuilder()
                                  .setKey(kind.getKey())
                                  .setKind(kind.getValue())
                                  .build())
                      .toList());
    }

    private CompletableFuture<Void> classifyKeys(List<String> keys, long timestamp) {
      return namespace
          .getPaths()
          .locate(NamespacePath.parse("/" + prefix), timestamp)
          .thenCompose(
              location -> {
                if (!(location instanceof Location.Directory found)) {
                  if (location instanceof Location.Unindexed) {
                    return Futures.runAll(keys, key -> classifyUnindexed(key, timestamp));
                  }
                  // The retained tombstone of an ancestor can hide a whole subtree.
                  keys.stream()
                      .filter(isSuspect)
                      .forEach(key -> kinds.put(key, Finding.Kind.UNINDEXED_OBJECT));
                  return completedFuture(null);
                }
                return rows.findOwned(keys)
                    .thenCompose(
                        owned -> {
                          Multimap<String, String> keysByName =
                              Multimaps.index(
                                  Collections2.filter(keys, key -> !owned.containsKey(key)),
                                  key -> StoreView.getName(prefix, key));
                          return keysByName.isEmpty()
                              ? completedFuture(null)
                              : namespace
                                  .getIndex()
                                  .getDirectories()
                                  .getSlots(
                                      found.directory().getId(),
                                      keysByName.keySet(),
                                      timestamp,
                                      timestamp)
                                  .thenCompose(
                                      read ->
                                          Futures.runAll(
                                              read.slots(),
                                              named ->
                                                  Futures.runAll(
                                                      keysByName.get(named.getName()),
                                                      key ->
                                                          classifyKey(
                                                              key,
                                                              named,
                                                              read.merged(),
                                                              timestamp))));
                        });
              });
    }

    private CompletableFuture<Void> classifyKey(
        String key, NamedSlot named, boolean merged, long timestamp) {
      Entry entry = named.getSlot().getEntry();
      if (named.getSlot().hasTombstone()
          || (key.equals(prefix + named.getName()) && DirectoryView.needsCopy(entry, key))) {
        if (isSuspect.test(key)) {
          kinds.put(key, Finding.Kind.UNINDEXED_OBJECT);
        }
      } else if (named.getSlot().getVersion() != 0) {
        classifyShown(key, entry);
      } else if (merged) {
        return classifyUnindexed(key, timestamp);
      } else {
        kinds.put(key, Finding.Kind.UNINDEXED_OBJECT);
      }
      return completedFuture(null);
    }

    private CompletableFuture<Void> classifyUnindexed(String key, long timestamp) {
      return !isSuspect.test(key)
          ? completedFuture(null)
          : namespace
              .getOverlay()
              .lookUp(NamespacePath.parse("/" + prefix + StoreView.getName(prefix, key)), timestamp)
              .thenAccept(
                  found ->
                      found.ifPresentOrElse(
                          entry -> classifyShown(key, entry),
                          () -> kinds.put(key, Finding.Kind.UNINDEXED_OBJECT)));
    }

    private void classifyShown(String key, Entry entry) {
      if (entry.hasDirectory() && key.equals(prefix + StoreView.getName(prefix, key))) {
        kinds.put(key, Finding.Kind.SHADOWED_OBJECT);
      } else if (entry.hasFile() && key.endsWith("/")) {
        prefixesOfFiles.add(key);
      }
    }

    /** The objects under the name of a file may still belong to a directory that had the name. */
    private CompletableFuture<Void> classifyPrefixOfFile(String key) {
      return rows.isReferencedUnder(key)
          .thenAccept(
              referenced -> {
                if (!referenced) {
                  kinds.put(key, Finding.Kind.UNINDEXED_OBJECT);
                }
              });
    }

    /** An owned or locked object belongs to a renamed file, or is about to be deleted. */
    private CompletableFuture<Void> removeReferenced() {
      Set<String> unindexedKeys =
          Maps.filterValues(kinds, Finding.Kind.UNINDEXED_OBJECT::equals).keySet();
      Function<String, String> getNameKey = key -> prefix + StoreView.getName(prefix, key);
      return unindexedKeys.isEmpty()
          ? completedFuture(null)
          : rows.isPrefixLocked(prefix)
              .thenCompose(
                  locked ->
                      locked
                          ? completedFuture(List.<String>of())
                          : rows.findUnreferenced(
                              unindexedKeys.stream().map(getNameKey).distinct().toList()))
              .thenApply(HashSet::new)
              .thenAccept(
                  unreferenced ->
                      List.copyOf(unindexedKeys).stream()
                          .filter(key -> !unreferenced.contains(getNameKey.apply(key)))
                          .forEach(kinds::remove));
    }
  }
}
