package io.listguard.server.listing;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.ImmutableLongArray;
import com.google.common.primitives.Ints;
import io.listguard.common.Futures;
import io.listguard.common.Scheduler;
import io.listguard.protocol.RequestException;
import io.listguard.protocol.listing.BlockEntry;
import io.listguard.protocol.listing.ListingBlock;
import io.listguard.protocol.wire.ErrorCode;
import io.listguard.server.index.common.Caller;
import io.listguard.server.index.common.SharedCaller;
import io.listguard.server.index.format.DirectoryIds;
import io.listguard.server.namespace.Location;
import io.listguard.server.namespace.NamespaceErrors;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads successive pages by a depth-first traversal at one timestamp. A directory's key ends in a
 * slash, so visiting each directory's children in key order gives the order of the whole tree's
 * keys.
 */
final class TreeWalk {
  /** A page that takes longer ends early, well before a client's request times out. */
  private static final Duration MAX_PAGE_DURATION = Duration.ofMillis(500);

  private static final int MAX_READ_AHEAD_ENTRY_COUNT = 8192;

  /** Reads are started this often within the distance that they cover. */
  static final int PREFETCHES_PER_DISTANCE = 4;

  private final Scheduler scheduler;
  private final TreeReader reader;
  private final PageQuery query;
  private final long timestamp;
  private final boolean startsListing;
  private final Deque<TreeNode> stack = new ArrayDeque<>();
  private final PageSources sources = new PageSources();

  /** The callers of all pages so far, because a read ahead outlasts its page. */
  private final SharedCaller callers;

  private BlockWriter writer;
  private long previousPagesEntryCount;
  private long deadlineNanos;
  private boolean truncated;

  /** See {@link DirectoryCursor.Demand#windowed}. */
  private boolean windowed;

  private long visitedChildCount;
  private long nextPrefetchChildCount;
  private int prefetchDistance;

  TreeWalk(
      Scheduler scheduler,
      SnapshotReader reader,
      PageQuery query,
      long timestamp,
      boolean firstPage,
      Caller caller) {
    callers = new SharedCaller(caller);
    this.scheduler = scheduler;
    this.reader = new TreeReader(scheduler, reader, query, timestamp);
    this.query = query;
    this.timestamp = timestamp;
    startsListing = firstPage;
    windowed =
        firstPage
            && !query.startAfter().isEmpty()
            && query.maxEntryCount() < DirectoryCursor.MAX_WINDOW_SIZE;
    writer = new BlockWriter(query.includeEtags(), scheduler);
  }

  /** {@code location} is that of the query's path at the timestamp. */
  CompletableFuture<Page> readPage(Location location) {
    var root = new TreeNode(query.path(), location, query.startAfter());
    reader.readWithCursor(root, getDemand(), /* prefetch= */ false);
    return requireNonNull(root.pendingRead)
        .thenComposeAsync(unused -> traverseTree(root), scheduler)
        .whenComplete((page, failure) -> reader.endPage());
  }

  private CompletableFuture<Page> traverseTree(TreeNode root) {
    PathContents contents = requireNonNull(root.cursor).getContents();
    if (contents instanceof PathContents.Absent) {
      throw NamespaceErrors.create(ErrorCode.NOT_FOUND, query.path());
    }
    if (contents instanceof PathContents.File file) {
      return completedFuture(Page.ofFile(query, file.entry(), timestamp));
    }
    pushNode(root);
    return fillPage();
  }

  /** Continues after a truncated page. Calls must not overlap. */
  CompletableFuture<Page> readNextPage(Caller caller) {
    callers.addCaller(caller);
    truncated = false;
    windowed = false;
    sources.startNextPage();
    reader.startNextPage();
    return completedFuture(null)
        .thenComposeAsync(unused -> fillPage(), scheduler)
        .whenComplete((page, failure) -> reader.endPage());
  }

  /** Returns the directories whose slots determine the last page, unless the store has a part. */
  Optional<ImmutableLongArray> findPageDirectoryIds() {
    return sources.findDirectoryIds();
  }

  /** Estimates the number of entries that this traversal keeps in memory between two pages. */
  int estimateBufferedEntryCount() {
    return Ints.saturatedCast(
        prefetchDistance + stack.stream().mapToLong(node -> node.batch.size()).sum());
  }

  private CompletableFuture<Page> fillPage() {
    return Futures.repeatWhile(this::visitBufferedChildren)
        .thenCompose(unused -> writer.finishListing())
        .thenApply(
            listing -> {
              if (!truncated) {
                reader.endTraversal();
              }
              previousPagesEntryCount += listing.entryCount;
              writer = new BlockWriter(query.includeEtags(), scheduler);
              return Page.ofDirectory(listing, timestamp, truncated);
            });
  }

  /** Writes entries until a read is needed, and returns whether the page goes on after it. */
  private CompletableFuture<Boolean> visitBufferedChildren() {
    boolean expired = writer.getEntryCount() > 0 && scheduler.nanoTime() - deadlineNanos > 0;
    if (writer.getEntryCount() == 0) {
      deadlineNanos = scheduler.nanoTime() + MAX_PAGE_DURATION.toNanos();
    }
    while (!stack.isEmpty()) {
      TreeNode node = stack.element();
      if (node.nextIndex == node.batch.size()) {
        if (node.hasNextBatch()) {
          return resumeAfter(reader.readNextBatch(node, getDemand()));
        }
        writeDeferredEntry(node);
        node.refundMemory();
        stack.pop();
        sources.leaveDirectory();
        continue;
      }
      CompletableFuture<?> encoding = writer.findEncodingToAwait(query.maxByteCount());
      if (encoding != null) {
        return resumeAfter(encoding);
      }
      node.deferredEntry = null;
      Child child = node.batch.get(node.nextIndex);
      boolean descends = query.recursive() && child.directory() != null;
      // Only a directory in which the previous page ended is in range without being above it.
      boolean selected = child.compareKeyTo(node.startAfterKey) > 0;
      if (selected && (query.isPageFull(writer) || (expired && (descends || !isBuffered(node))))) {
        truncated = true;
        stack.stream()
            .flatMap(open -> Stream.ofNullable(open.cursor))
            .forEach(DirectoryCursor::retainContents);
        break;
      }
      CompletableFuture<?> read = descends ? prepareDescent(node) : null;
      if (read != null) {
        return resumeAfter(read);
      }
      visitedChildCount++;
      if (selected && (!query.omitsUnmarked() || child.directory() == null)) {
        writeEntry(node.getKeyPrefix(), child.entry());
      }
      if (descends) {
        enterSubdirectory(node);
      } else {
        node.nextIndex++;
      }
    }
    return completedFuture(false);
  }

  private CompletableFuture<Boolean> resumeAfter(CompletableFuture<?> read) {
    return read.thenApplyAsync(unused -> true, scheduler);
  }

  /** The rest of a merged directory is in memory, and another node would ask the store again. */
  private static boolean isBuffered(TreeNode node) {
    return node.cursor == null ? !node.isAuthoritative() : node.cursor.isBuffered();
  }

  /** Returns what the traversal must wait for before it enters the next subdirectory, if any. */
  private @Nullable CompletableFuture<?> prepareDescent(TreeNode parent) {
    TreeNode node = requireNonNull(parent.findSubdirectory(0));
    boolean open = !node.isReading() && node.state == TreeNode.State.OPEN;
    if (!open || visitedChildCount >= nextPrefetchChildCount) {
      DirectoryCursor.Demand demand = getDemand();
      prefetchDistance = TreePrefetch.getEntryLimit(demand);
      nextPrefetchChildCount = visitedChildCount + prefetchDistance / PREFETCHES_PER_DISTANCE + 1;
      TreePrefetch.startReads(reader, stack, demand);
      // This also lets the page end on time if no read is ever awaited.
      return open ? completedFuture(null) : requireNonNull(node.pendingRead);
    }
    if (reader.needsMarker(node)) {
      CompletableFuture<Boolean> marked = reader.readMarker(node);
      if (!marked.isDone()) {
        nextPrefetchChildCount = visitedChildCount;
        return marked;
      }
    }
    return null;
  }

  private void enterSubdirectory(TreeNode parent) {
    TreeNode node = requireNonNull(parent.findSubdirectory(0));
    parent.skipSubdirectory();
    pushNode(node);
    PathContents contents = node.cursor == null ? null : node.cursor.getContents();
    // The store may have shown the prefix, and then nothing under it.
    if (reader.needsMarker(node)
        && !(contents instanceof PathContents.Absent || contents instanceof PathContents.File)) {
      node.deferredEntry =
          new BlockEntry(
              node.getKeyPrefix(), 0, node.child.entry().modificationTimeMillis(), new byte[0]);
      if (reader.readMarker(node).join()) {
        writeDeferredEntry(node);
      }
    }
  }

  /** The marker of a directory from the store depends on more than slots. */
  private void pushNode(TreeNode node) {
    long directoryId = node.getDirectoryId();
    boolean indexed =
        node.isAuthoritative() && !(query.omitsUnmarked() && DirectoryIds.isBacked(directoryId));
    sources.enterDirectory(indexed ? directoryId : PageSources.STORE);
    // Earlier pages have read the start of a directory in which this one starts.
    reader.recordUse(
        node,
        /* whole= */ (node.depth > 0 || query.namePrefix().isEmpty())
            && (node.startAfter.isEmpty() || !startsListing));
    stack.push(node);
  }

  /** The page had room for it when the traversal entered the directory. */
  private void writeDeferredEntry(TreeNode node) {
    if (node.deferredEntry != null) {
      writeEntry(new byte[0], node.deferredEntry);
      node.deferredEntry = null;
    }
  }

  private void writeEntry(byte[] keyPrefix, BlockEntry entry) {
    if (keyPrefix.length + entry.key().length > ListingBlock.MAX_TEXT_BYTES) {
      throw new RequestException(
          ErrorCode.LIMIT_EXCEEDED,
          "A path under %s is longer than %d bytes"
              .formatted(query.path(), ListingBlock.MAX_TEXT_BYTES));
    }
    sources.recordEntry();
    writer.addEntry(
        keyPrefix.length == 0
            ? entry
            : new BlockEntry(
                Bytes.concat(keyPrefix, entry.key()),
                entry.length(),
                entry.modificationTimeMillis(),
                entry.etag()));
  }

  /**
   * One entry past the page shows whether it is the last. A scan is complete only up to the shard
   * that ends first, so half as many again usually save a second round. The read-ahead is at most
   * what the caller has already consumed.
   */
  private DirectoryCursor.Demand getDemand() {
    long neededCount = query.maxEntryCount() - writer.getEntryCount() + 1;
    long entryLimit =
        Math.max(
            neededCount * 3 / 2, Math.min(previousPagesEntryCount, MAX_READ_AHEAD_ENTRY_COUNT));
    return new DirectoryCursor.Demand(Ints.saturatedCast(entryLimit), windowed, callers);
  }
}
