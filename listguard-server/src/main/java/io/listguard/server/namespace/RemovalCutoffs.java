package io.listguard.server.namespace;

import io.listguard.common.Futures;
import io.listguard.protocol.NamespacePath;
import io.listguard.protocol.wire.Entry;
import io.listguard.server.index.coordinator.Index;
import io.listguard.server.index.format.DirectoryIds;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * Decides which mutations return only after the store's clock has passed their cutoff. A removal
 * covers whole seconds, so it would otherwise also cover a direct write that follows its return.
 */
record RemovalCutoffs(Index index) {
  /** Returns whether {@code steps} remove a name from a directory that may have direct writers. */
  CompletableFuture<Boolean> needsReturnDelay(List<MutationStep> steps, long timestamp) {
    Map<Long, List<String>> namesByParent = new TreeMap<>();
    for (MutationStep step : steps) {
      MutationInputs.Operand removed = step.getOperands().get(0);
      long parentId = removed.handle().getDirectoryId();
      if ((step instanceof MutationStep.Deletion || step instanceof MutationStep.Move)
          && DirectoryIds.isBacked(parentId)) {
        namesByParent
            .computeIfAbsent(parentId, unused -> new ArrayList<>())
            .add(removed.path().getName());
      }
    }
    return Futures.mapAll(
            namesByParent.entrySet(),
            parent -> mayHaveDirectWriters(parent.getKey(), parent.getValue(), timestamp))
        .thenApply(results -> results.contains(true));
  }

  /** The root is merged in every cluster, so there only an entry from the store counts. */
  private CompletableFuture<Boolean> mayHaveDirectWriters(
      long directoryId, List<String> names, long timestamp) {
    return directoryId == DirectoryIds.ROOT
        ? index
            .getDirectories()
            .getSlots(directoryId, names, timestamp, timestamp)
            .thenApply(
                read ->
                    read.merged()
                        && read.slots().stream()
                            .anyMatch(named -> isFromStore(named.getSlot().getEntry())))
        : index.getDirectories().isMerged(directoryId, timestamp);
  }

  private static boolean isFromStore(Entry entry) {
    String key = entry.getFile().getObjectKey();
    return DirectoryIds.isBacked(entry.getDirectory().getDirectoryId())
        || (!key.isEmpty()
            && !key.startsWith(NamespacePath.RESERVED_NAME + "/")
            && entry.getFile().getCopyEpochSecond() == 0);
  }
}
