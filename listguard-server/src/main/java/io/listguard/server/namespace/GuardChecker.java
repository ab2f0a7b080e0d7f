package io.listguard.server.namespace;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Comparators;
import com.google.common.hash.Hashing;
import io.listguard.common.Futures;
import io.listguard.protocol.NamespacePath;
import io.listguard.protocol.RequestException;
import io.listguard.protocol.wire.Entry;
import io.listguard.protocol.wire.ErrorCode;
import io.listguard.protocol.wire.KeyChange;
import io.listguard.protocol.wire.MutationGuard;
import io.listguard.server.index.coordinator.Index;
import io.listguard.server.index.coordinator.Transaction;
import io.listguard.server.index.format.DirectoryIds;
import io.listguard.server.index.format.SlotKey;
import io.listguard.server.index.proto.Removal;
import io.listguard.server.index.proto.Slot;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Checks a {@link MutationGuard} against the history of its paths, for one attempt of a mutation.
 *
 * <p>Adoptions, the reconciler's copies, prunes, and ancestors that were created or removed as
 * empty are no changes, because no write of the path can undo them.
 */
public final class GuardChecker {
  /** Of several findings, the one that is declared last counts. */
  private enum Change {
    NONE,
    PATH_CHANGED,
    SUPERSEDED,
    ANCESTOR_MOVED
  }

  private final PathResolver paths;
  private final Index index;
  private final MutationGuard guard;
  private final long since;
  private final long timestamp;
  private final Map<SlotKey, Slot> currentSlots = new ConcurrentHashMap<>();

  GuardChecker(NamespaceService namespace, MutationGuard guard, long timestamp) {
    this(namespace.getIndex(), namespace.getPaths(), guard, timestamp);
  }

  private GuardChecker(Index index, PathResolver paths, MutationGuard guard, long timestamp) {
    this.index = index;
    this.paths = paths;
    this.guard = guard;
    this.since = guard.getUnchangedSince();
    this.timestamp = timestamp;
  }

  /** Fails unless {@code guard} holds at a new timestamp, which it returns. */
  public static CompletableFuture<Long> checkGuard(Index index, MutationGuard guard) {
    return index
        .takeTimestamp()
        .thenCompose(
            timestamp ->
                new GuardChecker(index, new PathResolver(index), guard, timestamp)
                    .checkHistory()
                    .thenApply(unused -> timestamp));
  }

  /** Makes each guard with an earlier timestamp fail if its mutation would undo {@code change}. */
  public static CompletableFuture<Void> recordChange(Index index, KeyChange change) {
    Transaction transaction = index.beginTransaction();
    transaction.clearSlot(getLogSlot(NamespacePath.parse(change.getPath()), change.getRemoved()));
    return transaction.commit().thenRun(() -> {});
  }

  private static SlotKey getLogSlot(NamespacePath path, boolean removed) {
    long hash = Hashing.sha256().hashString((removed ? "-" : "+") + path, UTF_8).asLong();
    int logCount = DirectoryIds.MAX_PARTITION_COUNT - DirectoryIds.FIRST_KEY_CHANGE_LOG;
    return new SlotKey(
        (long) DirectoryIds.FIRST_KEY_CHANGE_LOG + Math.floorMod(hash, logCount),
        Long.toHexString(hash));
  }

  /**
   * Fails unless the guard holds, and makes {@code transaction} conditional on that.
   *
   * @param targets the names that the mutation writes
   * @param etag that of the file that the mutation creates, or empty
   */
  CompletableFuture<Void> checkMutation(
      Transaction transaction, List<Position> targets, String etag) {
    return checkHistory()
        .thenRun(
            () -> {
              targets.forEach(target -> requireCurrentSlot(transaction, target.toSlotKey()));
              long token = guard.getRetryToken();
              if (token != 0 && isGuardedTarget(targets.get(0).toPath())) {
                new RetryTokens(index).recordToken(transaction, token, etag, timestamp);
              }
            });
  }

  /** Excludes a missing parent. A merge's targets are under the guard's {@code removed_path}. */
  private boolean isGuardedTarget(NamespacePath target) {
    return target.toString().equals(guard.getWrittenPath())
        || (!guard.getRemovedPath().isEmpty()
            && target.startsWith(NamespacePath.parse(guard.getRemovedPath())));
  }

  /** Fails unless the guard holds at this checker's timestamp. */
  private CompletableFuture<Void> checkHistory() {
    if (since <= 0 || since > timestamp) {
      throw new RequestException(
          ErrorCode.INVALID_ARGUMENT, "unchanged_since " + since + " has not been issued");
    }
    var tokens = new RetryTokens(index);
    long token = guard.getRetryToken();
    CompletableFuture<Boolean> applied =
        token == 0
            ? completedFuture(false)
            : tokens.findEtag(token, timestamp).thenApply(Optional::isPresent);
    return findChange(guard.getWrittenPath(), /* removed= */ false)
        .thenCombine(findChange(guard.getRemovedPath(), /* removed= */ true), Comparators::max)
        .thenCombine(applied, (change, isApplied) -> isApplied ? Change.SUPERSEDED : change)
        .thenAccept(
            change -> {
              if (change != Change.NONE) {
                throw createRefusal(change);
              }
            });
  }

  private Stream<String> getPaths() {
    return Stream.of(guard.getRemovedPath(), guard.getWrittenPath())
        .filter(path -> !path.isEmpty());
  }

  private RequestException createRefusal(Change change) {
    String paths = getPaths().collect(Collectors.joining(" or "));
    return change == Change.SUPERSEDED
        ? new RequestException(
            ErrorCode.SUPERSEDED, "Another request for " + paths + " has superseded this one")
        : new RequestException(
            ErrorCode.CONCURRENT_CHANGE,
            "Another call may have changed "
                + paths
                + " during this request, which was not applied; repeat it");
  }

  /** The plan only requires that such a slot has no entry, as after a later put and delete. */
  private void requireCurrentSlot(Transaction transaction, SlotKey key) {
    Slot slot = currentSlots.get(key);
    if (slot != null && slot.hasTombstone()) {
      transaction.requireVersion(key, slot.getVersion());
    } else if (slot != null && !slot.hasEntry()) {
      transaction.requireEmptySince(key, timestamp);
    }
  }

  private CompletableFuture<Change> findChange(String pathText, boolean removed) {
    if (pathText.isEmpty() || NamespacePath.parse(pathText).isRoot()) {
      return completedFuture(Change.NONE);
    }
    NamespacePath path = NamespacePath.parse(pathText);
    CompletableFuture<Change> logged =
        index
            .getDirectories()
            .getSlotHistory(getLogSlot(path, !removed), since, timestamp)
            .thenApply(history -> history.size() > 1 ? Change.PATH_CHANGED : Change.NONE);
    CompletableFuture<Change> written =
        paths
            .locate(path.getParent(), since)
            .thenCompose(
                parent ->
                    parent instanceof Location.Directory found
                            && found.directory().pathIds().stream()
                                .allMatch(id -> index.isUnmoved(id, since))
                        ? findChangeUnder(found.directory(), path, removed)
                        : findChangeUnder(IndexedDirectory.ROOT, path, removed));
    return Futures.recover(
        logged.thenCombine(written, Comparators::max),
        RequestException.class,
        failure -> {
          if (failure.getCode() != ErrorCode.SNAPSHOT_EXPIRED) {
            throw failure;
          }
          return completedFuture(Change.PATH_CHANGED);
        });
  }

  /** Follows {@code path} from {@code ancestor}, through every directory that has been on it. */
  private CompletableFuture<Change> findChangeUnder(
      IndexedDirectory ancestor, NamespacePath path, boolean removed) {
    var position = new Position(ancestor, path.getNames().get(ancestor.pathIds().size()));
    return index
        .getDirectories()
        .getSlotHistory(position.toSlotKey(), since, timestamp)
        .thenCompose(
            history -> {
              boolean isTarget = position.toPath().equals(path);
              Change change = Change.NONE;
              for (int i = 1; i < history.size(); i++) {
                Slot before = history.get(i - 1);
                Slot after = history.get(i);
                if (!isSameEntry(before.getEntry(), after.getEntry())
                    && (before.hasEntry() || !isAdopted(position, after.getEntry()))) {
                  change =
                      Comparators.max(
                          change,
                          isTarget
                              ? classifyTargetWrite(before, after, removed)
                              : classifyAncestorWrite(before, after));
                }
              }
              if (isTarget || change != Change.NONE) {
                return completedFuture(change);
              }
              return Futures.mapAll(
                      history.stream()
                          .map(Slot::getEntry)
                          .filter(Entry::hasDirectory)
                          .collect(
                              Collectors.toMap(
                                  entry -> entry.getDirectory().getDirectoryId(),
                                  entry -> entry,
                                  (first, last) -> last,
                                  TreeMap::new))
                          .values(),
                      entry ->
                          findChangeUnder(
                              ancestor.resolveChild(position.name(), entry), path, removed))
                  .thenApply(changes -> changes.stream().reduce(Change.NONE, Comparators::max));
            });
  }

  private static boolean isSameEntry(Entry before, Entry after) {
    if (before.hasFile() && after.hasFile()) {
      return before.getModificationTimeMillis() == after.getModificationTimeMillis()
          && before.getFile().getEtag().equals(after.getFile().getEtag())
          && before.getFile().getArrivalTimestamp() == after.getFile().getArrivalTimestamp();
    }
    return before.getKindCase() == after.getKindCase()
        && before.getDirectory().getDirectoryId() == after.getDirectory().getDirectoryId()
        && before.getDirectory().getRenameToken() == after.getDirectory().getRenameToken();
  }

  private static boolean isAdopted(Position position, Entry entry) {
    return entry.hasFile()
        ? entry
                .getFile()
                .getObjectKey()
                .equals(position.parent().getBackingPrefix() + position.name())
            && entry.getFile().getRenameEpochSecond() == 0
        : DirectoryIds.isBacked(entry.getDirectory().getDirectoryId())
            && !isRenamedDirectory(entry);
  }

  private static boolean isRenamedDirectory(Entry entry) {
    return entry.getDirectory().getRenameToken() != 0;
  }

  private static Change classifyAncestorWrite(Slot before, Slot after) {
    // A batch writes only the last state of a slot, so a removed directory may leave no tombstone.
    boolean replaced =
        before.getEntry().hasDirectory()
            && (after.hasEntry()
                || (after.hasRemoval() && after.getRemoval().getKind() == Removal.Kind.FILE));
    return replaced
            || isRenamedDirectory(after.getEntry())
            || after.getRemoval().getKind() == Removal.Kind.SUBTREE
        ? Change.ANCESTOR_MOVED
        : Change.NONE;
  }

  private Change classifyTargetWrite(Slot before, Slot after, boolean removed) {
    long otherArrival = after.getEntry().getFile().getArrivalTimestamp();
    if (guard.getArrivalTimestamp() != 0 && otherArrival != 0) {
      // The other put read nothing, so this mutation can be ordered on either side of it.
      return otherArrival > guard.getArrivalTimestamp() ? Change.SUPERSEDED : Change.NONE;
    }
    boolean undone;
    if (removed) {
      undone = after.hasEntry();
    } else if (after.hasEntry()) {
      undone = after.getEntry().hasFile() || isRenamedDirectory(after.getEntry());
    } else {
      undone =
          before.getEntry().hasFile()
              || after.getRemoval().getKind() != Removal.Kind.EMPTIED_PARENT;
    }
    return undone ? Change.PATH_CHANGED : Change.NONE;
  }
}
