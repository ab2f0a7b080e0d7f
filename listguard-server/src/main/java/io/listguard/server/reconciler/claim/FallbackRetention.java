package io.listguard.server.reconciler.claim;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Multimaps;
import io.listguard.common.Futures;
import io.listguard.protocol.NamespacePath;
import io.listguard.server.bucket.ReconcilerConfig;
import io.listguard.server.bucket.proto.Claim;
import io.listguard.server.bucket.proto.FallbackCopy;
import io.listguard.server.bucket.read.StoreClock;
import io.listguard.server.bucket.rows.DirectoryViewReader;
import io.listguard.server.bucket.rows.FallbackCopies;
import io.listguard.server.bucket.rows.ReconcilerKeys;
import io.listguard.server.bucket.rows.RetainedTombstones;
import io.listguard.server.bucket.rows.RowFinder;
import io.listguard.server.namespace.Location;
import io.listguard.server.namespace.NamespaceService;
import java.time.Duration;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Decides how long a fallback copy stays.
 *
 * <p>Invariant: the copy of a deleted object stays for the delete grace. That of a renamed one
 * stays while a file at another path can refer to its source key: while that key's prefix is
 * locked, or the key is owned by anything but the file at its own path, until the claim that
 * deletes the copied version has ended.
 */
public record FallbackRetention(
    ReconcilerConfig config,
    NamespaceService namespace,
    RowFinder rowFinder,
    DirectoryViewReader views,
    StoreClock clock) {
  /** Returns the staging keys of the fallback {@code claims} whose copies must stay. */
  CompletableFuture<Set<String>> findNeededKeys(List<Claim> claims) {
    Set<String> neededKeys = ConcurrentHashMap.newKeySet();
    claims.stream()
        .filter(claim -> getAge(claim).compareTo(config.deleteGrace().plusSeconds(1)) <= 0)
        .forEach(claim -> neededKeys.add(claim.getWrite().getFallbackCopy().getStagingKey()));
    List<FallbackCopy> renamed =
        claims.stream()
            .map(claim -> claim.getWrite().getFallbackCopy())
            .filter(FallbackRetention::isRenameCopy)
            .toList();
    return Futures.runAll(
            Multimaps.index(renamed, copy -> ReconcilerKeys.getParentPrefix(copy.getSourceKey()))
                .asMap()
                .entrySet(),
            siblings ->
                findDisplacedKeys(
                        siblings.getKey(),
                        siblings.getValue().stream().map(FallbackCopy::getSourceKey).toList())
                    .thenCompose(this::findUndeleted)
                    .thenAccept(neededKeys::addAll))
        .thenApply(unused -> neededKeys);
  }

  private static boolean isRenameCopy(FallbackCopy copy) {
    return copy.getCutoffEpochSecond() != 0;
  }

  /**
   * Returns the staging keys of the renames' copies of {@code sourceKeys} whose version's delete
   * claim has not ended. Its end leaves a verified tombstone or removes the copy's row, and the
   * key's owner is then another file.
   */
  private CompletableFuture<List<String>> findUndeleted(Set<String> sourceKeys) {
    return new RetainedTombstones(namespace.getIndex(), rowFinder)
        .findObjects(List.copyOf(sourceKeys))
        .thenCombine(
            new FallbackCopies(rowFinder).findCopies(sourceKeys),
            (tombstones, rows) ->
                rows.values().stream()
                    .filter(FallbackRetention::isRenameCopy)
                    .filter(
                        copy ->
                            tombstones.get(copy.getSourceKey()).stream()
                                .noneMatch(
                                    tombstone ->
                                        tombstone.getVerified()
                                            && tombstone.getEpochSecond()
                                                >= copy.getSourceEpochSecond()))
                    .map(FallbackCopy::getStagingKey)
                    .toList());
  }

  private Duration getAge(Claim claim) {
    return Duration.ofSeconds(clock.getLastEpochSecond() - claim.getStartEpochSecond());
  }

  /** A prefix lock turns into owned objects, so it is read first. */
  private CompletableFuture<Set<String>> findDisplacedKeys(String prefix, List<String> keys) {
    return rowFinder
        .isPrefixLocked(prefix)
        .thenCompose(
            locked ->
                locked
                    ? completedFuture(Set.copyOf(keys))
                    : rowFinder
                        .findOwned(keys)
                        .thenCompose(owned -> removeKeysAtOwnPaths(prefix, owned.keySet())));
  }

  /** A file that was renamed back counts once the store has been found to have its object. */
  private CompletableFuture<Set<String>> removeKeysAtOwnPaths(
      String prefix, Collection<String> ownedKeys) {
    Set<String> remainingKeys = new HashSet<>(ownedKeys);
    if (ownedKeys.isEmpty()) {
      return completedFuture(remainingKeys);
    }
    NamespacePath parent =
        NamespacePath.parseInternal("/" + ownedKeys.iterator().next()).getParent();
    List<String> names = ownedKeys.stream().map(ReconcilerKeys::getLastName).toList();
    return namespace
        .getIndex()
        .takeTimestamp()
        .thenCompose(
            timestamp ->
                namespace
                    .getPaths()
                    .locate(parent, timestamp)
                    .thenCompose(
                        location ->
                            location instanceof Location.Directory found
                                ? views.readSlots(found.directory(), names, timestamp)
                                : completedFuture(Optional.empty())))
        .thenApply(
            view -> {
              view.ifPresent(
                  live ->
                      live.slots()
                          .forEach(
                              (name, slot) -> {
                                if (slot.getEntry().getFile().getObjectKey().equals(prefix + name)
                                    && live.directory().getRenameSecond(slot.getEntry()) == 0) {
                                  remainingKeys.remove(prefix + name);
                                }
                              }));
              return remainingKeys;
            });
  }
}
