package io.listguard.server.listing;

import com.google.common.collect.Lists;
import io.listguard.objectstore.ObjectStore;
import io.listguard.server.listing.TreeNode.State;
import io.listguard.server.namespace.FlatScanner;
import java.util.ArrayList;
import java.util.List;

/**
 * One pass over the part of a tree that follows a traversal's position. It starts the reads of the
 * unread directories among the next entries, and estimates those that are not known yet.
 *
 * <p>Invariant: after a pass, the next directory of the traversal is open or being read.
 */
final class TreePrefetch {
  static final int MAX_ENTRY_COUNT = 65_536;

  private static final int MAX_CONCURRENT_CURSORS = 32;
  private static final int MAX_CONCURRENT_MARKER_READS = 256;

  /** The traversal can continue when the first batch has arrived. */
  private static final int MAX_DIRECTORIES_PER_BATCH = 4096;

  /** The first run at a depth ends with the first page that completes a directory. */
  private static final int MAX_PROBED_DIRECTORIES = ObjectStore.MAX_KEYS_PER_REQUEST;

  private final TreeReader reader;
  private final TreeEstimates estimates;
  private final DirectoryCursor.Demand demand;
  private final int entryLimit;
  private final List<TreeNode> indexedNodes = new ArrayList<>();
  private final List<TreeNode> observedNodes = new ArrayList<>();
  private long remainingEntryCount;
  private int cursorCount;
  private int markerReadCount;
  private boolean needsIndexSoon;
  private boolean atNextDirectory = true;

  private TreePrefetch(TreeReader reader, DirectoryCursor.Demand demand) {
    this.reader = reader;
    this.estimates = reader.getEstimates();
    this.demand = demand;
    entryLimit = getEntryLimit(demand);
    remainingEntryCount = entryLimit;
  }

  static int getEntryLimit(DirectoryCursor.Demand demand) {
    return Math.min(demand.entryLimit(), MAX_ENTRY_COUNT);
  }

  /** {@code stack} starts with the innermost directory, whose next child is a directory. */
  static void startReads(
      TreeReader reader, Iterable<TreeNode> stack, DirectoryCursor.Demand demand) {
    var pass = new TreePrefetch(reader, demand);
    stack.forEach(pass::visitChildren);
    // Otherwise each pass would send every partition a request for a few directories.
    if (pass.needsIndexSoon) {
      Lists.partition(pass.indexedNodes, MAX_DIRECTORIES_PER_BATCH)
          .forEach(nodes -> reader.readFromIndex(nodes, demand.caller()));
      Lists.partition(pass.observedNodes, MAX_DIRECTORIES_PER_BATCH)
          .forEach(nodes -> reader.readObservedFromIndex(nodes, demand.caller()));
    }
  }

  private void visitChildren(TreeNode directory) {
    int position = directory.nextIndex;
    for (int offset = 0; remainingEntryCount > 0; offset++) {
      TreeNode node = directory.findSubdirectory(offset);
      if (node == null) {
        remainingEntryCount -=
            directory.hasNextBatch() ? entryLimit : directory.batch.size() - position;
        return;
      }
      remainingEntryCount -= node.batchIndex - position;
      position = node.batchIndex + 1;
      if (remainingEntryCount > 0) {
        visitNode(node, offset);
        remainingEntryCount--;
      }
    }
  }

  private void visitNode(TreeNode node, int offset) {
    if (!node.isReading()) {
      startRead(node, offset);
    }
    atNextDirectory = false;
    if (node.isReading() || node.state != State.OPEN) {
      countUnreadEntries(node);
      return;
    }
    if (reader.needsMarker(node)
        && !reader.readMarker(node).isDone()
        && ++markerReadCount == MAX_CONCURRENT_MARKER_READS) {
      remainingEntryCount = 0;
    }
    visitChildren(node);
  }

  private void startRead(TreeNode node, int offset) {
    if (node.state == State.NEEDS_STORE && !fitsFlatScan(node)) {
      node.state = State.NEEDS_CURSOR;
    } else if (node.state == State.NEEDS_INDEX && node.expectedEntryCount > 2L * entryLimit) {
      node.observedTree = null;
      node.state = State.NEEDS_CURSOR;
    }
    node.requestedState = node.state;
    switch (node.state) {
      case NEEDS_INDEX -> {
        needsIndexSoon |= TreeWalk.PREFETCHES_PER_DISTANCE * remainingEntryCount >= entryLimit;
        node.requestedEntryCount = estimates.estimateEntryCount(node);
        (node.observedTree == null ? indexedNodes : observedNodes).add(node);
      }
      case NEEDS_STORE -> startFlatScan(node, offset);
      case NEEDS_CURSOR -> {
        node.requestedEntryCount =
            node.expectedEntryCount > 0 || estimates.hasEntryCount(node.depth)
                ? estimates.estimateEntryCount(node)
                : ObjectStore.MAX_KEYS_PER_REQUEST;
        reader.readWithCursor(node, demand, /* prefetch= */ !atNextDirectory);
      }
      case OPEN -> {}
    }
  }

  private void countUnreadEntries(TreeNode node) {
    remainingEntryCount -= node.requestedEntryCount;
    if (node.requestedState == State.NEEDS_CURSOR && ++cursorCount == MAX_CONCURRENT_CURSORS) {
      remainingEntryCount = 0;
    }
  }

  private boolean fitsFlatScan(TreeNode node) {
    return estimates.estimateKeyCount(node.depth) < FlatScanner.MAX_KEY_COUNT
        && node.isAtParentsPrefix()
        && FlatScanner.canScan(node.getStorePrefix());
  }

  /** The run has the unread siblings from {@code first} on, even beyond the entry limit. */
  private void startFlatScan(TreeNode first, int offset) {
    int keysPerTree = estimates.estimateKeyCount(first.depth);
    boolean probe = keysPerTree == TreeEstimates.UNKNOWN;
    int keyCount = Math.min(entryLimit, FlatScanner.TARGET_KEY_COUNT);
    int maxCount = probe ? Math.min(keyCount, MAX_PROBED_DIRECTORIES) : keyCount / keysPerTree;
    List<TreeNode> run = new ArrayList<>(List.of(first));
    for (int next = offset + 1; run.size() < maxCount && next < offset + 2 * maxCount; next++) {
      TreeNode sibling = first.getParent().findSubdirectory(next);
      if (sibling == null) {
        break;
      }
      if (!sibling.isReading() && sibling.state == State.NEEDS_STORE && fitsFlatScan(sibling)) {
        run.add(sibling);
      }
    }
    for (TreeNode node : run) {
      node.requestedState = State.NEEDS_STORE;
      node.requestedEntryCount = probe ? entryLimit : keysPerTree;
    }
    reader.readFromStore(run, probe ? 1 : keyCount * 4 / 3, demand.caller());
  }
}
