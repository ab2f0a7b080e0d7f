package io.listguard.server.reconciler.copy;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.Multimap;
import io.listguard.protocol.wire.Entry;
import io.listguard.server.bucket.queue.SmallDirectory;
import io.listguard.server.bucket.queue.WorkRecorder;
import io.listguard.server.bucket.rows.DirectoryView;
import io.listguard.server.bucket.rows.ReconcilerKeys;
import io.listguard.server.bucket.rows.RowAddress;
import io.listguard.server.bucket.rows.StoredRow;
import io.listguard.server.index.coordinator.Index;
import io.listguard.server.index.format.DirectoryIds;
import io.listguard.server.index.format.Table;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * A directory under a renamed one, and those of its subdirectories that need no walk of their own.
 *
 * @param hasMarkerRows whether it has a marker or a marker task
 * @param children by name
 */
record SmallSubtree(
    DirectoryView view,
    Multimap<String, RowAddress> tasksByName,
    boolean hasMarkerRows,
    Map<String, SmallSubtree> children) {
  private static final int MAX_WEIGHT = 8192;
  private static final int MAX_DEPTH = 8;

  private record Child(SmallSubtree parent, String name, Entry entry) {
    long getId() {
      return entry.getDirectory().getDirectoryId();
    }
  }

  /** Creates the top of a walk, which handles its own markers. */
  SmallSubtree(DirectoryView view, Multimap<String, RowAddress> tasksByName) {
    this(view, tasksByName, /* hasMarkerRows= */ false, new LinkedHashMap<>());
  }

  boolean lacksMarker() {
    return !hasMarkerRows && view.slots().isEmpty();
  }

  /**
   * Fills in the descendants at the timestamp of {@code view}, one level at a time, and returns
   * about how many keys they have.
   */
  CompletableFuture<Integer> readDescendants(Index index) {
    return readLevel(index, List.of(this), /* depth= */ 1, MAX_WEIGHT);
  }

  private CompletableFuture<Integer> readLevel(
      Index index, List<SmallSubtree> parents, int depth, int maxWeight) {
    List<Child> candidates =
        parents.stream()
            .flatMap(SmallSubtree::streamCandidates)
            .limit(maxWeight / SmallDirectory.MIN_WEIGHT)
            .toList();
    if (candidates.isEmpty() || depth > MAX_DEPTH) {
      return completedFuture(0);
    }
    return SmallDirectory.readAll(
            index, Lists.transform(candidates, Child::getId), maxWeight, view.timestamp())
        .thenCompose(
            directories -> {
              List<SmallSubtree> level = new ArrayList<>();
              int remainingWeight = maxWeight;
              for (Child child : candidates) {
                SmallDirectory found = directories.get(child.getId());
                if (found != null
                    && found.getRows(Table.MOVED_DIRECTORY).isEmpty()
                    && found.getWeight() <= remainingWeight) {
                  remainingWeight -= found.getWeight();
                  level.add(child.parent().addChild(child, found));
                }
              }
              int keyCount =
                  level.stream().mapToInt(child -> Math.max(1, child.view.slots().size())).sum();
              return readLevel(index, level, depth + 1, remainingWeight)
                  .thenApply(deeperCount -> keyCount + deeperCount);
            });
  }

  /** A directory from the store may still be imported, which its own walk waits for. */
  private Stream<Child> streamCandidates() {
    return view.slots().entrySet().stream()
        .map(slot -> new Child(this, slot.getKey(), slot.getValue().getEntry()))
        .filter(
            child ->
                child.entry().hasDirectory()
                    && !WorkRecorder.isTemporaryName(child.name())
                    && !DirectoryIds.isBacked(child.getId()));
  }

  private SmallSubtree addChild(Child child, SmallDirectory directory) {
    Multimap<String, RowAddress> tasks = ArrayListMultimap.create();
    for (StoredRow task : directory.getRows(Table.SLOT_TASK)) {
      tasks.put(ReconcilerKeys.getSlotKey(task).name(), task.address());
    }
    var subtree =
        new SmallSubtree(
            DirectoryView.of(
                view.directory().resolveChild(child.name(), child.entry()),
                directory.entries(),
                view.timestamp()),
            tasks,
            tasks.containsKey(ReconcilerKeys.MARKER_NAME)
                || !directory.getRows(Table.MARKER).isEmpty(),
            new LinkedHashMap<>());
    children.put(child.name(), subtree);
    return subtree;
  }
}
