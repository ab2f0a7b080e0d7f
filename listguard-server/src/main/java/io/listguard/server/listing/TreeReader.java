package io.listguard.server.listing;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.listguard.common.Futures;
import io.listguard.common.Scheduler;
import io.listguard.protocol.NamespacePath;
import io.listguard.server.index.common.Caller;
import io.listguard.server.index.common.MemoryBudget;
import io.listguard.server.index.coordinator.SmallDirectoryReader;
import io.listguard.server.listing.TreeNode.State;
import io.listguard.server.namespace.FlatScanner;
import io.listguard.server.namespace.Location;
import io.listguard.server.namespace.StoreTree;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The three ways to read the directories of one traversal. Each sets {@link TreeNode#pendingRead},
 * and leaves its nodes open or in a state that names their next read.
 */
final class TreeReader {
  /** The read of a directory costs as much as that of this many entries. */
  private static final int ROWS_PER_DIRECTORY = 16;

  /** The trees beyond this count are imported after a later listing. */
  private static final int MAX_USED_TREE_COUNT = 1000;

  /** Building larger requests took a quarter of the traversal's one thread. */
  private static final int MAX_INLINE_DIRECTORY_COUNT = 128;

  private final Scheduler scheduler;
  private final Map<NamespacePath, Location> usedTrees = new LinkedHashMap<>();
  private final SnapshotReader reader;
  private final PageQuery query;
  private final long timestamp;
  private final TreeEstimates estimates = new TreeEstimates();

  /** Covers the batches that the current page has read and not yet written. */
  private volatile MemoryBudget.Account memory;

  TreeReader(Scheduler scheduler, SnapshotReader reader, PageQuery query, long timestamp) {
    this.scheduler = scheduler;
    this.reader = reader;
    this.query = query;
    this.timestamp = timestamp;
    memory = reader.openAccount();
  }

  TreeEstimates getEstimates() {
    return estimates;
  }

  void startNextPage() {
    memory = reader.openAccount();
  }

  /** Records the use of the merged tree at {@code node}, unless a tree above it is recorded. */
  void recordUse(TreeNode node, boolean whole) {
    node.inUsedTree = node.depth > 0 && node.getParent().inUsedTree;
    if (query.recursive() && whole && !node.inUsedTree && !node.isAuthoritative()) {
      node.inUsedTree = true;
      if (usedTrees.size() < MAX_USED_TREE_COUNT) {
        usedTrees.put(node.getPath(), node.getLocation());
      }
    }
  }

  /** An import during the traversal would slow it, and an abandoned one needs none. */
  void endTraversal() {
    usedTrees.forEach(reader::recordTreeListing);
  }

  void endPage() {
    memory.close();
  }

  /** Reads indexed directories with one request to each partition. */
  void readFromIndex(List<TreeNode> nodes, Caller caller) {
    caller.checkActive();
    Supplier<CompletableFuture<Void>> read =
        () -> listDirectories(nodes, /* isUnchanged= */ null, caller);
    setPendingRead(
        nodes,
        nodes.size() <= MAX_INLINE_DIRECTORY_COUNT
            ? read.get()
            : completedFuture(null).thenComposeAsync(unused -> read.get(), scheduler));
  }

  /**
   * As {@link #readFromIndex}, for directories that a flat listing has shown. The observation rule
   * holds for each that is still merged, and has had no write since the snapshot. The later read at
   * the snapshot fails if a header could have expired in between.
   */
  void readObservedFromIndex(List<TreeNode> nodes, Caller caller) {
    caller.checkActive();
    setPendingRead(
        nodes,
        reader
            .readLatestSummaries(nodes.stream().map(TreeNode::getDirectoryId).toList())
            .thenCompose(
                summaries ->
                    listDirectories(
                        nodes,
                        index ->
                            summaries.get(index).merged()
                                && summaries.get(index).version() <= timestamp,
                        caller)));
  }

  /**
   * {@code isUnchanged} gets indexes in {@code nodes}, and is null if the store is still unread.
   */
  private CompletableFuture<Void> listDirectories(
      List<TreeNode> nodes, @Nullable IntPredicate isUnchanged, Caller caller) {
    List<SmallDirectoryReader.Target> targets = new ArrayList<>(nodes.size());
    for (TreeNode node : nodes) {
      targets.add(
          new SmallDirectoryReader.Target(
              node.getDirectoryId(), estimates.estimateEntryCount(node)));
    }
    return reader
        .getSmallDirectories()
        .listDirectories(
            targets,
            query.includeEtags(),
            /* listsMerged= */ isUnchanged != null,
            timestamp,
            (listing, index) ->
                acceptListing(
                    nodes.get(index), listing, isUnchanged != null && isUnchanged.test(index)))
        .thenRun(
            () ->
                caller.chargeRows(
                    nodes.stream()
                        .mapToLong(node -> ROWS_PER_DIRECTORY + node.batch.size())
                        .sum()));
  }

  private void acceptListing(
      TreeNode node, SmallDirectoryReader.Listing listing, boolean unchanged) {
    node.expectedEntryCount = listing.entryCount();
    switch (listing.status()) {
      case LISTED -> {
        node.acceptChildren(toChildren(listing), memory);
        estimates.recordEntryCount(node.depth, node.batch.size());
      }
      case MERGED_LISTED -> {
        if (unchanged) {
          Set<String> indexedNames = new HashSet<>();
          listing.files().forEach(file -> indexedNames.add(new String(file.key(), UTF_8)));
          listing.slots().forEach(named -> indexedNames.add(named.getName()));
          node.acceptMerged(toChildren(listing), indexedNames);
          estimates.recordEntryCount(node.depth, node.batch.size());
        } else {
          node.state = State.NEEDS_CURSOR;
        }
      }
      case MERGED -> node.state = State.NEEDS_STORE;
      case POSTPONED -> {}
      case LARGE, UNRECOGNIZED -> {
        node.observedTree = null;
        node.state = State.NEEDS_CURSOR;
      }
    }
  }

  /** Returns the entries in key order. */
  private static List<Child> toChildren(SmallDirectoryReader.Listing listing) {
    List<Child> children = new ArrayList<>(listing.files().size() + listing.slots().size());
    listing.files().forEach(file -> children.add(new Child(file, null)));
    if (!listing.slots().isEmpty()) {
      listing.slots().stream()
          .filter(named -> named.getSlot().hasEntry())
          .forEach(named -> children.add(Child.of(named)));
      children.sort(Child.KEY_ORDER);
    }
    return children;
  }

  /** Reads siblings with flat LIST requests. {@code minKeyCount} is that of the scan. */
  void readFromStore(List<TreeNode> nodes, int minKeyCount, Caller caller) {
    TreeNode parent = nodes.get(0).getParent();
    NamespacePath parentPath = parent.getPath();
    Location parentLocation = parent.getBatchLocation();
    List<String> prefixes = nodes.stream().map(TreeNode::getStorePrefix).toList();
    setPendingRead(
        nodes,
        reader
            .scanSubtrees(parentLocation, prefixes, minKeyCount, timestamp, caller)
            .thenCompose(
                result ->
                    reader
                        .findUnwrittenNames(parentPath, parentLocation, timestamp)
                        .thenAccept(isUnwritten -> acceptTrees(nodes, result, isUnwritten))));
  }

  private void acceptTrees(
      List<TreeNode> nodes, FlatScanner.Result result, Predicate<String> isUnwritten) {
    estimates.recordKeyCount(nodes.get(0).depth, result.estimateKeysPerTree());
    if (result.trees().isEmpty()) {
      nodes.get(0).state = State.NEEDS_CURSOR;
    }
    for (int i = 0; i < result.trees().size(); i++) {
      TreeNode node = nodes.get(i);
      node.state = State.NEEDS_CURSOR;
      // Only a lookup shows whether a directory without a key under its prefix exists.
      StoreTree tree =
          result
              .trees()
              .get(i)
              .filter(found -> found.getKeyCount() > 0 || node.getDirectoryId() != 0)
              .orElse(null);
      if (tree != null) {
        node.chargeTree(tree, memory);
        node.observedTree = tree;
        if (node.getDirectoryId() != 0) {
          node.state = State.NEEDS_INDEX;
        } else if (isUnwritten.test(node.child.getName())) {
          node.acceptTree(tree);
        }
      }
    }
  }

  void readWithCursor(TreeNode node, DirectoryCursor.Demand demand, boolean prefetch) {
    String namePrefix = node.depth == 0 ? query.namePrefix() : "";
    int slashIndex = query.recursive() ? node.startAfter.indexOf('/') : -1;
    KeyRange range =
        slashIndex < 0
            ? KeyRange.startAfter(namePrefix, node.startAfter)
            : new KeyRange(namePrefix, node.startAfter.substring(0, slashIndex + 1));
    var cursor =
        new DirectoryCursor(
            reader, query, timestamp, node.getPath(), node.getLocation(), range, node.observedTree);
    node.pendingRead =
        Futures.call(() -> cursor.readFirstBatch(demand, prefetch))
            .thenRun(
                () -> {
                  node.acceptBatch(cursor, memory);
                  estimates.recordBatch(node);
                });
  }

  CompletableFuture<Void> readNextBatch(TreeNode node, DirectoryCursor.Demand demand) {
    DirectoryCursor cursor = requireNonNull(node.cursor);
    return cursor.readNextBatch(demand).thenRun(() -> node.acceptBatch(cursor, memory));
  }

  /** Returns whether the directory's own entry depends on its marker and its children. */
  boolean needsMarker(TreeNode node) {
    return query.omitsUnmarked() && node.child.compareKeyTo(node.getParent().startAfterKey) > 0;
  }

  /** Starts the read of {@link TreeNode#marked}, unless it has started. */
  CompletableFuture<Boolean> readMarker(TreeNode node) {
    if (node.marked == null) {
      node.marked =
          Futures.call(
              () -> reader.hasExplicitMarker(node.getPath(), node.getLocation(), timestamp));
    }
    return node.marked;
  }

  private static void setPendingRead(List<TreeNode> nodes, CompletableFuture<?> read) {
    nodes.forEach(node -> node.pendingRead = read);
  }
}
