package io.listguard.server.listing;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Sets;
import com.google.common.primitives.Bytes;
import io.listguard.objectstore.ObjectSummary;
import io.listguard.protocol.JobDirectories;
import io.listguard.protocol.NamespacePath;
import io.listguard.protocol.listing.BlockEntry;
import io.listguard.protocol.wire.DirectoryEntry;
import io.listguard.protocol.wire.Entry;
import io.listguard.server.index.common.MemoryBudget;
import io.listguard.server.namespace.IndexedDirectory;
import io.listguard.server.namespace.Location;
import io.listguard.server.namespace.Position;
import io.listguard.server.namespace.StoreRecords;
import io.listguard.server.namespace.StoreTree;
import io.listguard.server.namespace.StoreView;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A directory that a traversal is in, or will enter soon, and the traversal's position there.
 *
 * <p>Invariant: while {@code pendingRead} is incomplete, only that read uses the node's mutable
 * fields. At other times only the traversal does.
 */
final class TreeNode {
  private static final byte[] NO_BYTES = {};
  private static final int HEAP_BYTES_PER_CHILD = 200;
  private static final int HEAP_BYTES_PER_STORE_KEY = 350;

  /** The entry of every directory that only the store has. */
  private static final Entry STORE_DIRECTORY = StoreView.toDirectory("");

  /** The next step toward a directory's children. */
  enum State {
    /** One request to its partition, together with other directories. */
    NEEDS_INDEX,
    /** A flat listing of the store, together with its siblings. */
    NEEDS_STORE,
    /** A {@link DirectoryCursor}. */
    NEEDS_CURSOR,
    OPEN
  }

  private final @Nullable TreeNode parent;

  /** The directory's entry in its parent. */
  final Child child;

  /** The position of {@code child} in the parent's batch. */
  final int batchIndex;

  final int depth;

  private final long childDirectoryId;

  /** The page starts after this key, which is relative to the directory. */
  final String startAfter;

  final byte[] startAfterKey;

  State state;
  @Nullable CompletableFuture<?> pendingRead;
  @Nullable DirectoryCursor cursor;

  /** The state in which the last read started. Unlike other fields, the read does not use it. */
  State requestedState = State.OPEN;

  /** How many entries that read is expected to add. The read does not use it either. */
  int requestedEntryCount;

  /** The number of entries that the index has reported, or 0. */
  int expectedEntryCount;

  /** What a flat listing showed here. The index has confirmed it once the node is open. */
  @Nullable StoreTree observedTree;

  /** Whether the directory has an explicit marker. Null unless it has been requested. */
  @Nullable CompletableFuture<Boolean> marked;

  /** This directory's entry, until it is written or the first child shows it to be unneeded. */
  @Nullable BlockEntry deferredEntry;

  /** See {@link TreeReader#recordUse}. */
  boolean inUsedTree;

  List<Child> batch = List.of();
  int nextIndex;

  /** The nodes of the batch's first subdirectories. Those that have been entered are null. */
  private List<@Nullable TreeNode> subdirectories = List.of();

  private int enteredCount;
  private int searchedChildCount;
  private @Nullable NamespacePath path;
  private @Nullable Location location;
  private byte @Nullable [] keyPrefix;
  private MemoryBudget.@Nullable Account account;
  private long chargedBytes;

  /** Creates the root of a traversal. */
  TreeNode(NamespacePath path, Location location, String startAfter) {
    this(null, new Child(new BlockEntry(NO_BYTES, 0, 0, NO_BYTES), null), 0, startAfter);
    this.path = path;
    this.location = location;
    keyPrefix = NO_BYTES;
  }

  private TreeNode(@Nullable TreeNode parent, Child child, int batchIndex, String startAfter) {
    this.parent = parent;
    this.child = child;
    this.batchIndex = batchIndex;
    this.startAfter = startAfter;
    startAfterKey = startAfter.isEmpty() ? NO_BYTES : startAfter.getBytes(UTF_8);
    childDirectoryId =
        parent == null ? 0 : requireNonNull(child.directory()).getDirectory().getDirectoryId();
    depth = parent == null ? 0 : parent.depth + 1;
    state = State.NEEDS_CURSOR;
  }

  /** Returns the subdirectory after {@code offset} others that are still to be entered. */
  @Nullable TreeNode findSubdirectory(int offset) {
    while (subdirectories.size() <= enteredCount + offset && searchedChildCount < batch.size()) {
      int index = searchedChildCount++;
      if (batch.get(index).directory() != null) {
        if (subdirectories.isEmpty()) {
          subdirectories = new ArrayList<>();
        }
        subdirectories.add(createSubdirectory(index));
      }
    }
    return enteredCount + offset < subdirectories.size()
        ? subdirectories.get(enteredCount + offset)
        : null;
  }

  /** Moves past the subdirectory at {@code nextIndex}. */
  void skipSubdirectory() {
    subdirectories.set(enteredCount++, null);
    nextIndex++;
  }

  private TreeNode createSubdirectory(int index) {
    Child found = batch.get(index);
    String remainder =
        !startAfter.isEmpty() && startAfter.startsWith(found.getName() + "/")
            ? startAfter.substring(found.getName().length() + 1)
            : "";
    var node = new TreeNode(this, found, index, remainder);
    if (!remainder.isEmpty()
        || (found.entry().key()[0] == '_' && JobDirectories.isAttemptDirectory(node.getPath()))) {
      return node;
    }
    StoreTree tree = observedTree == null ? null : observedTree.getSubtrees().get(found.getName());
    if (node.getDirectoryId() != 0) {
      node.state = State.NEEDS_INDEX;
      node.observedTree = tree != null && node.isAtParentsPrefix() ? tree : null;
    } else if (tree != null) {
      node.acceptTree(tree);
    } else {
      node.state = State.NEEDS_STORE;
    }
    return node;
  }

  boolean isReading() {
    return pendingRead != null && (!pendingRead.isDone() || pendingRead.isCompletedExceptionally());
  }

  /** Opens an authoritative directory with all its children, in key order. */
  void acceptChildren(List<Child> children, MemoryBudget.Account memory) {
    observedTree = null;
    setBatch(children);
    chargeMemory(memory, (long) children.size() * HEAP_BYTES_PER_CHILD);
  }

  /** Opens a directory that only the store has. The observation rule holds for {@code tree}. */
  void acceptTree(StoreTree tree) {
    observedTree = tree;
    marked = completedFuture(tree.getMarker() != null);
    acceptMerged(new ArrayList<>(tree.getFiles().size() + tree.getSubtrees().size()), Set.of());
  }

  /**
   * Opens a merged directory. The observation rule holds for the names of {@code observedTree} that
   * are not among {@code indexedNames}, which are added to the index's {@code children}.
   */
  void acceptMerged(List<Child> children, Set<String> indexedNames) {
    StoreTree tree = requireNonNull(observedTree);
    for (ObjectSummary file : tree.getFiles()) {
      String name = tree.getName(file);
      if (!indexedNames.contains(name)) {
        long timeMillis = file.lastModified().toEpochMilli();
        byte[] etag = file.etag().getBytes(UTF_8);
        children.add(
            new Child(new BlockEntry(name.getBytes(UTF_8), file.size(), timeMillis, etag), null));
      }
    }
    for (String name : Sets.difference(tree.getSubtrees().keySet(), indexedNames)) {
      children.add(Child.of(name, STORE_DIRECTORY));
    }
    children.sort(Child.KEY_ORDER);
    setBatch(children);
  }

  void chargeTree(StoreTree tree, MemoryBudget.Account memory) {
    chargeMemory(memory, (long) tree.getKeyCount() * HEAP_BYTES_PER_STORE_KEY);
  }

  /** Takes the current batch of {@code source}. */
  void acceptBatch(DirectoryCursor source, MemoryBudget.Account memory) {
    cursor = source;
    observedTree = source.getObservedTree();
    setBatch(source.getBatch());
    if (source.getContents() instanceof PathContents.Authoritative) {
      chargeMemory(memory, (long) batch.size() * HEAP_BYTES_PER_CHILD);
    }
  }

  private void setBatch(List<Child> children) {
    state = State.OPEN;
    batch = children;
    nextIndex = 0;
    subdirectories = List.of();
    enteredCount = 0;
    // The thread that has built the children finds the first subdirectory without cache misses.
    searchedChildCount = 0;
    while (searchedChildCount < children.size()
        && children.get(searchedChildCount).directory() == null) {
      searchedChildCount++;
    }
  }

  private void chargeMemory(MemoryBudget.Account memory, long byteCount) {
    refundMemory();
    memory.charge(byteCount);
    account = memory;
    chargedBytes = byteCount;
  }

  void refundMemory() {
    if (account != null) {
      account.refund(chargedBytes);
      account = null;
    }
  }

  boolean hasNextBatch() {
    return cursor != null && cursor.hasNextBatch();
  }

  /** Returns whether the index alone determines the children of this open directory. */
  boolean isAuthoritative() {
    return cursor == null
        ? observedTree == null
        : cursor.getContents() instanceof PathContents.Authoritative;
  }

  /** Returns 0 for a directory that has no entry in the index. */
  long getDirectoryId() {
    if (parent == null) {
      return location instanceof Location.Directory found ? found.directory().getId() : 0;
    }
    return childDirectoryId;
  }

  private Entry getEntry() {
    return requireNonNull(child.directory());
  }

  TreeNode getParent() {
    return requireNonNull(parent);
  }

  /** Returns the directory's key, relative to the root of the traversal. */
  byte[] getKeyPrefix() {
    if (keyPrefix == null) {
      keyPrefix = Bytes.concat(getParent().getKeyPrefix(), child.entry().key());
    }
    return keyPrefix;
  }

  NamespacePath getPath() {
    if (path == null) {
      path = getParent().getPath().resolve(child.getName());
    }
    return path;
  }

  /** Returns the location at the traversal's timestamp. */
  Location getLocation() {
    if (location == null) {
      Location above = getParent().getBatchLocation();
      String name = child.getName();
      if (above instanceof Location.Unindexed unindexed) {
        location = new Location.Unindexed(unindexed.boundary(), unindexed.key() + "/" + name);
      } else {
        IndexedDirectory directory = ((Location.Directory) above).directory();
        location =
            getDirectoryId() == 0
                ? new Location.Unindexed(
                    new Position(directory, name), directory.getBackingPrefix() + name)
                : new Location.Directory(directory.resolveChild(name, getEntry()));
      }
    }
    return location;
  }

  /** Returns the location of this open directory, which may be that of a later adoption. */
  Location getBatchLocation() {
    return cursor == null ? getLocation() : cursor.getLocation();
  }

  /** Returns where the store has this directory, if {@link #isAtParentsPrefix}. */
  String getStorePrefix() {
    Location above = getParent().getBatchLocation();
    return (above instanceof Location.Unindexed unindexed
            ? unindexed.key() + "/"
            : ((Location.Directory) above).directory().getBackingPrefix())
        + child.getName()
        + "/";
  }

  /** Returns whether a flat listing under the parent, with the parent's cutoff, covers this one. */
  boolean isAtParentsPrefix() {
    DirectoryEntry directory = getEntry().getDirectory();
    return getDirectoryId() == 0
        || (directory.getCutoffEpochSecond() == StoreRecords.NO_CUTOFF
            && directory.getBackingPrefix().equals(getStorePrefix()));
  }
}
