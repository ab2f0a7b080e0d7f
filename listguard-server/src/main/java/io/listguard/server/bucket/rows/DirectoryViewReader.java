package io.listguard.server.bucket.rows;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.base.Strings;
import io.listguard.common.Futures;
import io.listguard.common.Scheduler;
import io.listguard.protocol.NamespacePath;
import io.listguard.server.bucket.proto.DirectoryTask;
import io.listguard.server.index.coordinator.DirectoryRead;
import io.listguard.server.index.coordinator.Index;
import io.listguard.server.index.format.Rows;
import io.listguard.server.index.format.Table;
import io.listguard.server.index.proto.NamedSlot;
import io.listguard.server.index.proto.ParentLink;
import io.listguard.server.index.proto.RowQuery;
import io.listguard.server.namespace.IndexedDirectory;
import io.listguard.server.namespace.Location;
import io.listguard.server.namespace.NamespaceService;
import io.listguard.server.namespace.PathResolver;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Reads directories by id, each time at a new timestamp. */
public final class DirectoryViewReader {
  private static final int SLOT_PAGE_SIZE = 4096;

  private static final int MAX_GUESSED_DEPTH = 4;
  private static final int MAX_CACHED_PATHS = 50_000;

  private final Scheduler scheduler;
  private final NamespaceService namespace;
  private final Index index;

  /** Where each directory was last found, by directory id. */
  private final Cache<Long, NamespacePath> lastPaths =
      Caffeine.newBuilder().maximumSize(MAX_CACHED_PATHS).executor(Runnable::run).build();

  public DirectoryViewReader(Scheduler scheduler, NamespaceService namespace) {
    this.scheduler = scheduler;
    this.namespace = namespace;
    this.index = namespace.getIndex();
  }

  /** Reads a directory's path and slots at a new timestamp. Returns nothing if it is deleted. */
  public CompletableFuture<Optional<DirectoryView>> readDirectory(
      long directoryId, Collection<String> names) {
    return index
        .takeTimestamp()
        .thenCompose(
            timestamp ->
                findDirectory(directoryId, timestamp)
                    .thenCompose(
                        found ->
                            found.isEmpty()
                                ? completedFuture(Optional.empty())
                                : readSlots(found.get(), names, timestamp)));
  }

  /** The path cache confirms a known path, whereas each parent link costs a request. */
  private CompletableFuture<Optional<IndexedDirectory>> findDirectory(
      long directoryId, long timestamp) {
    NamespacePath lastPath = findLastPath(directoryId);
    if (lastPath != null) {
      return confirmPath(directoryId, lastPath, timestamp);
    }
    // A deleted directory has no link.
    return readLink(directoryId)
        .thenCompose(
            link ->
                link.isEmpty()
                    ? completedFuture(Optional.empty())
                    : guessPath(link.get(), MAX_GUESSED_DEPTH)
                        .thenCompose(
                            path ->
                                confirmPath(
                                    directoryId, path.orElse(NamespacePath.ROOT), timestamp)));
  }

  private CompletableFuture<Optional<IndexedDirectory>> confirmPath(
      long directoryId, NamespacePath path, long timestamp) {
    PathResolver paths = namespace.getPaths();
    return paths
        .locate(path, timestamp)
        .thenCompose(
            location ->
                location instanceof Location.Directory found
                        && found.directory().getId() == directoryId
                    ? completedFuture(Optional.of(found.directory()))
                    : paths.findDirectory(directoryId, timestamp))
        .thenApply(
            found -> {
              found.ifPresentOrElse(this::recordPaths, () -> lastPaths.invalidate(directoryId));
              return found;
            });
  }

  /** Follows at most {@code linkCount} parent links, up to a directory that was found before. */
  private CompletableFuture<Optional<NamespacePath>> guessPath(ParentLink link, int linkCount) {
    NamespacePath parent = findLastPath(link.getParentId());
    CompletableFuture<Optional<NamespacePath>> guessed =
        parent != null || linkCount == 1
            ? completedFuture(Optional.ofNullable(parent))
            : readLink(link.getParentId())
                .thenCompose(
                    next ->
                        next.isEmpty()
                            ? completedFuture(Optional.empty())
                            : guessPath(next.get(), linkCount - 1));
    return guessed.thenApply(found -> found.map(path -> path.resolve(link.getName())));
  }

  private @Nullable NamespacePath findLastPath(long directoryId) {
    NamespacePath rootPath = PathResolver.findRootPath(directoryId);
    return rootPath != null ? rootPath : lastPaths.getIfPresent(directoryId);
  }

  private CompletableFuture<Optional<ParentLink>> readLink(long directoryId) {
    RowAddress address = ReconcilerKeys.locateById(Table.PARENT_LINK, directoryId);
    return index
        .readLatestRows(
            address.partition(), List.of(RowQuery.newBuilder().setStartKey(address.key()).build()))
        .thenApply(
            results ->
                results.get(0).stream()
                    .map(row -> Rows.parse(ParentLink.parser(), row.value()))
                    .findFirst());
  }

  /** The ancestors' paths locate the directory's siblings. */
  private void recordPaths(IndexedDirectory directory) {
    List<Long> ids = directory.pathIds();
    for (int depth = ids.size(); depth > Math.max(0, ids.size() - MAX_GUESSED_DEPTH); depth--) {
      lastPaths.put(ids.get(depth - 1), directory.path().getAncestor(depth));
    }
  }

  public CompletableFuture<Optional<DirectoryView>> readSlots(
      IndexedDirectory directory, Collection<String> names, long timestamp) {
    List<String> slotNames =
        names.stream().filter(name -> !name.equals(ReconcilerKeys.MARKER_NAME)).toList();
    return index
        .getDirectories()
        .getSlots(directory.getId(), slotNames, timestamp, timestamp)
        .thenApply(read -> Optional.of(DirectoryView.of(directory, read, timestamp)));
  }

  /** Reads the page after the cursor of {@code task}. The future completes on the scheduler. */
  public CompletableFuture<DirectoryRead> readNextPage(long directoryId, DirectoryTask task) {

    return readPage(directoryId, task.getVisitsTombstones(), task.getResumeAfter(), SLOT_PAGE_SIZE)
        .thenApplyAsync(page -> page, scheduler);
  }

  private CompletableFuture<DirectoryRead> readPage(
      long directoryId, boolean tombstones, String startAfter, int pageSize) {
    return index
        .takeTimestamp()
        .thenCompose(
            timestamp ->
                index
                    .getDirectories()
                    .scanPage(directoryId, tombstones, startAfter, pageSize, timestamp));
  }

  /**
   * Visits pages of entries or tombstones, each read at a new timestamp, and returns false if
   * {@code visitor} ended the scan by returning false.
   */
  public CompletableFuture<Boolean> scanSlots(
      long directoryId,
      boolean tombstones,
      Function<List<NamedSlot>, CompletableFuture<Boolean>> visitor) {
    return scanSlots(directoryId, tombstones, SLOT_PAGE_SIZE, visitor);
  }

  public CompletableFuture<Boolean> scanSlots(
      long directoryId,
      boolean tombstones,
      int pageSize,
      Function<List<NamedSlot>, CompletableFuture<Boolean>> visitor) {
    var startAfter = new AtomicReference<>("");
    var accepted = new AtomicBoolean();
    return Futures.repeatWhile(
            () ->
                readPage(directoryId, tombstones, requireNonNull(startAfter.get()), pageSize)
                    .thenComposeAsync(
                        page -> {
                          startAfter.set(Strings.nullToEmpty(page.resumeAfter()));
                          return visitor
                              .apply(page.slots())
                              .thenApply(
                                  more -> {
                                    accepted.set(more);
                                    return more && page.resumeAfter() != null;
                                  });
                        },
                        scheduler))
        .thenApply(unused -> accepted.get());
  }
}
