package io.listguard.server.namespace;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.ByteString;
import io.listguard.protocol.NamespacePath;
import io.listguard.protocol.RequestException;
import io.listguard.protocol.wire.ErrorCode;
import io.listguard.protocol.wire.ProtectedPath;
import io.listguard.protocol.wire.ProtectedPathList;
import io.listguard.server.index.coordinator.Index;
import io.listguard.server.index.coordinator.Transaction;
import io.listguard.server.index.format.DirectoryIds;
import io.listguard.server.index.format.Rows;
import io.listguard.server.index.format.Table;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The directories that must not be deleted or renamed. They are recorded by path, because neither
 * they nor their ancestors can move. One index row has them all, and each node caches it.
 *
 * <p>Invariant: a removal commits only if the row has not changed since the removal was checked
 * against it, and a protection only if its directory has not moved since it was resolved. A change
 * of the row is announced as a move, so the commit's path check covers both.
 */
public final class ProtectedPaths {
  private static final int PARTITION = 0;
  private static final ByteString KEY = Table.PROTECTED_PATHS.newKey().build();
  private static final int MAX_ROW_BYTES = 1 << 20;
  private static final int MAX_CHANGE_TOKENS = 4096;

  /** The keys of {@code byPrefix} end in a slash, so those of a subtree are adjacent. */
  private record Snapshot(NavigableMap<String, ProtectedPath> byPrefix, long readTimestamp) {
    Stream<ProtectedPath> streamSubtree(NamespacePath path) {
      String prefix = path.toPrefix();
      return Stream.iterate(
              byPrefix.ceilingEntry(prefix),
              entry -> entry != null && entry.getKey().startsWith(prefix),
              entry -> byPrefix.higherEntry(entry.getKey()))
          .map(Map.Entry::getValue);
    }
  }

  private final Index index;
  private final NamespaceService namespace;
  private volatile @Nullable Snapshot cached;

  ProtectedPaths(Index index, NamespaceService namespace) {
    this.index = index;
    this.namespace = namespace;
  }

  /**
   * Protects an existing directory, or replaces the options of its protection. See {@code
   * AdminRequest.change_token}.
   */
  public CompletableFuture<Void> protect(ProtectedPath request, long changeToken) {
    NamespacePath path = NamespacePath.parse(request.getPath());
    ProtectedPath normalized = request.toBuilder().setPath(path.toString()).build();
    // Resolving adopts a directory that only the store has.
    return namespace
        .resolve(path)
        .thenCompose(handle -> beginIfUnmoved(path, handle.getResolvedTimestamp()))
        .thenCompose(
            transaction ->
                updateRow(
                    transaction, changeToken, paths -> paths.put(path.toPrefix(), normalized)));
  }

  private CompletableFuture<Transaction> beginIfUnmoved(NamespacePath path, long timestamp) {
    return namespace
        .getPaths()
        .locate(path, timestamp)
        .thenApply(
            location -> {
              if (!(location instanceof Location.Directory found)) {
                throw NamespaceErrors.create(ErrorCode.NOT_FOUND, path);
              }
              Transaction transaction = index.beginTransaction();
              transaction.requireUnmoved(found.directory().pathIds(), timestamp);
              return transaction;
            });
  }

  /** Succeeds if {@code path} is not protected, so that the request can be repeated. */
  public CompletableFuture<Void> unprotect(NamespacePath path, long changeToken) {
    return updateRow(index.beginTransaction(), changeToken, paths -> paths.remove(path.toPrefix()));
  }

  /** Adds the protections of a backup, whether or not their directories exist. */
  public CompletableFuture<Void> restorePaths(
      ProtectedPathList backup, Consumer<Transaction> precondition) {
    Transaction transaction = index.beginTransaction();
    precondition.accept(transaction);
    return updateRow(
        transaction, /* changeToken= */ 0, paths -> paths.putAll(indexByPrefix(backup)));
  }

  /** Returns the protected paths at and under {@code root}. */
  public CompletableFuture<ProtectedPathList> listPaths(NamespacePath root) {
    return index
        .takeTimestamp()
        .thenCompose(this::readSnapshot)
        .thenApply(
            snapshot ->
                ProtectedPathList.newBuilder()
                    .addAllPaths(snapshot.streamSubtree(root).toList())
                    .build());
  }

  /** Refuses the delete or rename of {@code directories} if one is or contains a protected path. */
  CompletableFuture<Void> checkRemovals(
      Transaction transaction, List<NamespacePath> directories, long timestamp) {
    return requireSnapshot(transaction, timestamp)
        .thenAccept(
            snapshot -> {
              for (NamespacePath directory : directories) {
                Optional<ProtectedPath> found = snapshot.streamSubtree(directory).findFirst();
                if (found.isPresent()) {
                  throw createRefusal("delete or rename " + directory, found.get());
                }
              }
            });
  }

  /** S3 clients delete a directory key by key, so each key in a protected one is refused. */
  CompletableFuture<Void> checkS3Delete(
      Transaction transaction, NamespacePath path, long timestamp) {
    requireUnchanged(transaction, timestamp);
    return checkS3Delete(path, timestamp);
  }

  /** The caller must pass each transaction of the delete to {@link #requireUnchanged}. */
  public CompletableFuture<Void> checkS3Delete(NamespacePath path, long timestamp) {
    return readSnapshot(timestamp)
        .thenAccept(
            snapshot -> {
              for (int depth = 0;
                  depth <= path.getNames().size() && !snapshot.byPrefix().isEmpty();
                  depth++) {
                ProtectedPath found = snapshot.byPrefix().get(path.getAncestor(depth).toPrefix());
                if (found != null && !found.getAllowS3Deletes()) {
                  throw createRefusal("delete " + path + " through a gateway", found);
                }
              }
            });
  }

  private static RequestException createRefusal(String action, ProtectedPath cause) {
    return new RequestException(
        ErrorCode.PERMISSION_DENIED,
        "Cannot %s: %s is protected; see `listguard unprotect`".formatted(action, cause.getPath()));
  }

  /** Requires that no protection has changed after {@code timestamp}. */
  public static void requireUnchanged(Transaction transaction, long timestamp) {
    transaction.requireUnmoved(List.of(DirectoryIds.PROTECTED_PATHS), timestamp);
  }

  private CompletableFuture<Snapshot> requireSnapshot(Transaction transaction, long timestamp) {
    requireUnchanged(transaction, timestamp);
    return readSnapshot(timestamp);
  }

  private CompletableFuture<Snapshot> readSnapshot(long timestamp) {
    Snapshot known = cached;
    if (known != null && index.isUnmoved(DirectoryIds.PROTECTED_PATHS, known.readTimestamp())) {
      return completedFuture(known);
    }
    return index
        .getRow(PARTITION, KEY, timestamp)
        .thenApply(
            row -> {
              var snapshot = new Snapshot(parseRow(row), timestamp);
              cached = snapshot;
              return snapshot;
            });
  }

  private CompletableFuture<Void> updateRow(
      Transaction transaction, long changeToken, Consumer<Map<String, ProtectedPath>> update) {
    return index
        .takeTimestamp()
        .thenCompose(timestamp -> index.getRow(PARTITION, KEY, timestamp))
        .thenCompose(
            row -> {
              ProtectedPathList stored = Rows.parse(ProtectedPathList.parser(), row.orElse(null));
              List<Long> tokens = new ArrayList<>(stored.getChangeTokensList());
              if (tokens.contains(changeToken)) {
                return completedFuture(null);
              }
              if (changeToken != 0) {
                tokens.add(changeToken);
              }
              Map<String, ProtectedPath> paths = indexByPrefix(stored);
              update.accept(paths);
              ByteString value =
                  ProtectedPathList.newBuilder()
                      .addAllPaths(paths.values())
                      .addAllChangeTokens(
                          tokens.subList(
                              Math.max(0, tokens.size() - MAX_CHANGE_TOKENS), tokens.size()))
                      .build()
                      .toByteString();
              if (value.size() > MAX_ROW_BYTES) {
                throw new RequestException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "The protected paths would exceed " + MAX_ROW_BYTES + " bytes");
              }
              transaction.requireRow(PARTITION, KEY, row.orElse(null));
              transaction.putRow(PARTITION, KEY, value);
              transaction.recordInvalidation(DirectoryIds.PROTECTED_PATHS);
              return transaction.commit().thenRun(() -> {});
            });
  }

  private static NavigableMap<String, ProtectedPath> parseRow(Optional<ByteString> row) {
    return indexByPrefix(Rows.parse(ProtectedPathList.parser(), row.orElse(null)));
  }

  private static NavigableMap<String, ProtectedPath> indexByPrefix(ProtectedPathList list) {
    NavigableMap<String, ProtectedPath> paths = new TreeMap<>();
    list.getPathsList()
        .forEach(path -> paths.put(NamespacePath.parse(path.getPath()).toPrefix(), path));
    return paths;
  }
}
