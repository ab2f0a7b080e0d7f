package io.listguard.server.listing;

import com.google.common.cache.Cache;
import io.listguard.common.Futures;
import io.listguard.common.Scheduler;
import io.listguard.protocol.JobDirectories;
import io.listguard.protocol.NamespacePath;
import io.listguard.protocol.RequestException;
import io.listguard.protocol.rpc.RpcMessage;
import io.listguard.protocol.wire.ListContinuation;
import io.listguard.protocol.wire.ListRequest;
import io.listguard.protocol.wire.ListResponse;
import io.listguard.server.index.common.Caller;
import io.listguard.server.index.common.MemoryBudget;
import io.listguard.server.index.coordinator.Index;
import io.listguard.server.namespace.Location;
import io.listguard.server.namespace.NamespaceService;
import io.listguard.server.namespace.PathResolver;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Answers listing requests. Futures fail with a {@link RequestException}.
 *
 * <p>Invariant: the path is resolved at the same timestamp at which the entries are read. That
 * timestamp is issued between the arrival of the first page's request and its reply, and every
 * later page uses it again.
 */
public final class ListingService {
  /** A smaller limit marks a probe, which is not worth loading the whole directory for. */
  private static final int MIN_CACHED_LIMIT = 1000;

  /** A buffered entry takes about 200 bytes of heap. */
  private static final int MAX_SUSPENDED_ENTRY_COUNT = 400_000;

  private static final Duration MAX_SUSPENSION = Duration.ofSeconds(30);

  private record SnapshotQuery(PageQuery query, long timestamp) {}

  private final Scheduler scheduler;
  private final ListingConfig config;
  private final Index index;
  private final PathResolver paths;
  private final ListingCache cache;
  private final TreePageCache treePages;
  private final SnapshotReader reader;
  private final ContinuationTokens tokens;
  private final SharedReads<PageQuery, Page> firstPages;
  private final SharedReads<SnapshotQuery, Page> nextPages;

  /** Traversals by the query of their next page. Its request removes one before it resumes it. */
  private final Cache<SnapshotQuery, TreeWalk> suspendedWalks;

  public ListingService(
      Scheduler scheduler, NamespaceService namespace, ListingConfig config, MemoryBudget budget) {
    this.scheduler = scheduler;
    this.config = config;
    index = namespace.getIndex();
    paths = namespace.getPaths();
    var scanner = new IndexScanner(scheduler, index.getDirectories());
    var cacheBudget = new CacheBudget(config.cacheBytes());
    cache = new ListingCache(scheduler, index, scanner, cacheBudget, config.maxAwaitedSlotCount());
    treePages = new TreePageCache(scheduler, index, cacheBudget);
    reader = new SnapshotReader(scheduler, namespace, scanner, config, budget);
    tokens = new ContinuationTokens(index, paths, config);
    firstPages = new SharedReads<>(index);
    nextPages = new SharedReads<>(index);
    suspendedWalks =
        PagingCaches.createCache(
            scheduler,
            MAX_SUSPENDED_ENTRY_COUNT,
            MAX_SUSPENSION,
            TreeWalk::estimateBufferedEntryCount);
  }

  public CompletableFuture<RpcMessage<ListResponse>> list(ListRequest request) {
    return list(request, Caller.NONE);
  }

  /** Stops reading once {@code caller}, and all who share its read, have left. */
  public CompletableFuture<RpcMessage<ListResponse>> list(ListRequest request, Caller caller) {
    return Futures.call(
        () -> {
          NamespacePath path = NamespacePath.parse(request.getPath());
          ListContinuation token = tokens.parseToken(path, request);
          PageQuery query = toQuery(path, request, token);
          return index
              .takeTimestamp()
              .thenCompose(
                  now ->
                      token.getTimestamp() == 0
                          ? readFirstPage(query, now, caller)
                          : readNextPage(query, token.getTimestamp(), now, caller))
              .thenCompose(
                  page ->
                      request.getMarkers()
                          ? addOwnMarker(query, page)
                          : CompletableFuture.completedFuture(page))
              .thenCompose(page -> buildReply(path, request, token, page));
        });
  }

  private CompletableFuture<Page> addOwnMarker(PageQuery query, Page page) {
    if (page.file()
        || query.path().isRoot()
        || !query.namePrefix().isEmpty()
        || !query.startAfter().isEmpty()) {
      return CompletableFuture.completedFuture(page);
    }
    return paths
        .locate(query.path(), page.timestamp())
        .thenCompose(
            location ->
                (page.listing().entryCount == 0
                        ? CompletableFuture.completedFuture(true)
                        : reader.hasExplicitMarker(query.path(), location, page.timestamp()))
                    .thenCompose(
                        marked ->
                            marked
                                ? CompletableFuture.supplyAsync(
                                    () -> page.prependOwnMarker(query, location), scheduler)
                                : CompletableFuture.completedFuture(page)));
  }

  private PageQuery toQuery(NamespacePath path, ListRequest request, ListContinuation token) {
    String namePrefix = request.getNamePrefix();
    String startAfter = KeyRange.selectGreater(request.getStartAfter(), token.getLastKey());
    ListingReplies.checkRequest(request);
    return new PageQuery(
        path,
        request.getRecursive(),
        request.getIncludeEtags(),
        request.getMarkers() && request.getRecursive(),
        namePrefix,
        startAfter,
        request.getLimit() == 0 ? Integer.MAX_VALUE : request.getLimit(),
        config.pageBytes());
  }

  private CompletableFuture<Page> readFirstPage(PageQuery query, long timestamp, Caller caller) {
    return paths
        .locate(query.path(), timestamp)
        .thenCompose(
            location -> {
              if (location instanceof Location.Directory found
                  && shouldUseCache(query, found.directory().getId())) {
                return readThroughCache(query, found.directory().getId(), timestamp, caller);
              }
              return location instanceof Location.File || location instanceof Location.Absent
                  ? readLocation(query, location, timestamp, /* firstPage= */ true, caller)
                  : readSharedPage(query, timestamp, caller);
            });
  }

  /** A caller that pages by key, as ListObjects v1 does, finds the snapshot of its first page. */
  private boolean shouldUseCache(PageQuery query, long directoryId) {
    return query.maxEntryCount() >= MIN_CACHED_LIMIT
        && !query.recursive()
        && !JobDirectories.isAttemptDirectory(query.path())
        && query.namePrefix().isEmpty()
        && (query.startAfter().isEmpty() || cache.hasSnapshot(directoryId, query.includeEtags()));
  }

  private CompletableFuture<Page> readThroughCache(
      PageQuery query, long directoryId, long timestamp, Caller caller) {
    return cache
        .getSnapshot(directoryId, query.includeEtags(), timestamp, caller)
        .thenCompose(
            cached -> {
              if (cached.isEmpty()) {
                return readSharedPage(query, timestamp, caller);
              }
              ListingCache.Snapshot snapshot = cached.get();
              return snapshot.validity.getStart() <= timestamp
                  ? selectPage(query, directoryId, snapshot.listing, timestamp)
                  : readNewerSnapshot(query, directoryId, snapshot, caller);
            });
  }

  /** Moves the listing's timestamp forward to the snapshot's, where the path must resolve again. */
  private CompletableFuture<Page> readNewerSnapshot(
      PageQuery query, long directoryId, ListingCache.Snapshot snapshot, Caller caller) {
    long timestamp = snapshot.validity.getStart();
    return paths
        .locate(query.path(), timestamp)
        .thenCompose(
            location ->
                location instanceof Location.Directory found
                        && found.directory().getId() == directoryId
                    ? selectPage(query, directoryId, snapshot.listing, timestamp)
                    : readFirstPage(query, timestamp, caller));
  }

  private CompletableFuture<Page> readSharedPage(
      PageQuery query, long minTimestamp, Caller caller) {
    return firstPages.joinRead(
        query,
        minTimestamp,
        caller,
        (timestamp, callers) -> readPage(query, timestamp, /* firstPage= */ true, callers));
  }

  private CompletableFuture<Page> readNextPage(
      PageQuery query, long timestamp, long now, Caller caller) {
    ListingReplies.checkCondition(
        timestamp <= now, "continuation_token has a timestamp that was not issued");
    // Readers that shared a first page hold equal tokens.
    return nextPages.joinRead(
        new SnapshotQuery(query, timestamp),
        timestamp,
        caller,
        (unused, callers) -> readPage(query, timestamp, /* firstPage= */ false, callers));
  }

  private CompletableFuture<Page> readPage(
      PageQuery query, long timestamp, boolean firstPage, Caller caller) {
    return paths
        .locate(query.path(), timestamp)
        .thenCompose(location -> readLocation(query, location, timestamp, firstPage, caller));
  }

  private CompletableFuture<Page> readLocation(
      PageQuery query, Location location, long timestamp, boolean firstPage, Caller caller) {
    if (location instanceof Location.Directory found
        && !query.recursive()
        && !JobDirectories.isAttemptDirectory(query.path())) {
      Optional<EncodedListing> cached =
          cache.findListing(found.directory().getId(), query.includeEtags(), timestamp);
      if (cached.isPresent()) {
        return selectPage(query, found.directory().getId(), cached.get(), timestamp);
      }
    }
    if (location instanceof Location.Directory found && shouldUseTreeCache(query)) {
      return treePages
          .findPage(found.directory().getId(), query, timestamp)
          .thenCompose(
              cached ->
                  cached.isPresent()
                      ? CompletableFuture.completedFuture(cached.get())
                      : walkTree(query, location, timestamp, firstPage, caller));
    }
    return walkTree(query, location, timestamp, firstPage, caller);
  }

  private static boolean shouldUseTreeCache(PageQuery query) {
    return query.recursive() && query.maxEntryCount() >= MIN_CACHED_LIMIT;
  }

  private CompletableFuture<Page> walkTree(
      PageQuery query, Location location, long timestamp, boolean firstPage, Caller caller) {
    TreeWalk suspended = suspendedWalks.asMap().remove(new SnapshotQuery(query, timestamp));
    TreeWalk walk =
        suspended == null
            ? new TreeWalk(scheduler, reader, query, timestamp, firstPage, caller)
            : suspended;
    return (suspended == null ? walk.readPage(location) : walk.readNextPage(caller))
        .thenApply(
            page -> {
              if (location instanceof Location.Directory found && shouldUseTreeCache(query)) {
                walk.findPageDirectoryIds()
                    .ifPresent(
                        ids -> treePages.addPage(found.directory().getId(), query, page, ids));
              }
              // Many callers that limit the page size read only a first page.
              if (page.truncated()
                  && (!query.startAfter().isEmpty()
                      || (query.recursive() && query.maxEntryCount() == Integer.MAX_VALUE))) {
                suspendedWalks.put(
                    new SnapshotQuery(query.withStartAfter(page.getLastKey()), timestamp), walk);
              }
              return page;
            });
  }

  private CompletableFuture<Page> selectPage(
      PageQuery query, long directoryId, EncodedListing listing, long timestamp) {
    boolean whole =
        query.selectsAllChildren()
            && listing.entryCount <= query.maxEntryCount()
            && listing.byteCount <= query.maxByteCount();
    return whole
        ? CompletableFuture.completedFuture(
            Page.ofDirectory(listing, timestamp, /* truncated= */ false))
        : CompletableFuture.supplyAsync(
            () -> {
              Page page = Page.selectFrom(listing, query, timestamp);
              if (page.truncated()) {
                cache.retainForNextPage(directoryId, timestamp, listing);
              }
              return page;
            },
            scheduler);
  }

  private CompletableFuture<RpcMessage<ListResponse>> buildReply(
      NamespacePath path, ListRequest request, ListContinuation token, Page page) {
    var response = ListResponse.newBuilder().setFile(page.file());
    if (request.getMarkers()) {
      response.setTimestamp(page.timestamp());
    }
    CompletableFuture<ListResponse.Builder> prepared =
        page.truncated()
            ? tokens
                .issueToken(path, request, token, page)
                .thenApply(response::setContinuationToken)
            : CompletableFuture.completedFuture(response);
    return prepared.thenApply(
        unused -> page.listing().toReply(response, request.getCachedDigests()));
  }
}
