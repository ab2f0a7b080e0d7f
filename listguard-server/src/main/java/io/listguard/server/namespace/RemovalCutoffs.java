package io.listguard.server.namespace;

import io.listguard.common.Futures;
import io.listguard.server.index.coordinator.Index;
import io.listguard.server.index.format.DirectoryIds;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Decides which mutations return only after the store's clock has passed their cutoff. A removal
 * covers whole seconds, so it would otherwise also cover a direct write that follows its return.
 */
record RemovalCutoffs(Index index) {
  /** Returns whether {@code steps} remove a name from a directory that may have direct writers. */
  CompletableFuture<Boolean> needsReturnDelay(List<MutationStep> steps, long timestamp) {
    List<Long> parentIds =
        steps.stream()
            .filter(
                step -> step instanceof MutationStep.Deletion || step instanceof MutationStep.Move)
            .map(step -> step.getOperands().get(0).handle().getDirectoryId())
            .filter(DirectoryIds::isBacked)
            .distinct()
            .toList();
    return Futures.mapAll(parentIds, id -> index.getDirectories().isMerged(id, timestamp))
        .thenApply(results -> results.contains(true));
  }
}
