package io.listguard.server.namespace;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.math.LongMath;
import io.listguard.common.Scheduler;
import io.listguard.protocol.NamespacePath;
import io.listguard.protocol.wire.Delete;
import io.listguard.protocol.wire.MutationRequest;
import io.listguard.protocol.wire.MutationResponse;
import io.listguard.protocol.wire.Rename;
import io.listguard.protocol.wire.Target;
import io.listguard.server.index.format.DirectoryIds;
import java.math.RoundingMode;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * What one attempt of a delete or rename in a shared directory does between its commit and its
 * reply: the fallback copies, the early deletes, and the choice of the client's return delay.
 *
 * @param startNanos when the attempt arrived, from which {@code replyTimeout} counts
 */
record SharedRemoval(
    Scheduler scheduler,
    NamespaceListener listener,
    MutationRequest request,
    long startNanos,
    Duration replyTimeout) {
  CompletableFuture<MutationResponse> finishCall(MutationResponse response) {
    long commitNanos = scheduler.nanoTime();
    return copySources(response)
        .thenCompose(
            renameSecond ->
                deleteObjects(response)
                    .thenApply(deleteSecond -> Math.max(renameSecond, deleteSecond)))
        .thenApply(
            second -> {
              long cutoffSecond = Math.max(second, response.getCutoffEpochSecond());
              StoreTime now = listener.estimateStoreTime();
              long delaySeconds = now.getSecondsUntilAfter(cutoffSecond);
              int surplusMillis = delaySeconds == 0 ? 0 : now.elapsedMillis();
              if (cutoffSecond != 0) {
                recordWait(
                    Duration.ofSeconds(delaySeconds)
                        .minusMillis(surplusMillis)
                        .plusNanos(scheduler.nanoTime() - commitNanos));
              }
              return response.toBuilder()
                  .setReturnDelaySeconds(delaySeconds)
                  .setReturnDelaySurplusMillis(surplusMillis)
                  .build();
            });
  }

  private List<Rename> getRenames() {
    return request.hasRename() ? List.of(request.getRename()) : request.getBatch().getRenamesList();
  }

  private List<Delete> getDeletes() {
    return request.hasDelete() ? List.of(request.getDelete()) : request.getBatch().getDeletesList();
  }

  private Duration getRemainingTime() {
    return replyTimeout.minusNanos(scheduler.nanoTime() - startNanos);
  }

  /** A delete that was not retained has no entry at that destination, so nothing is copied. */
  private Rename toRetainingRename(Delete delete) {
    String name =
        HistoryRows.getItemName(
            request.getRequestId(),
            NamespacePath.parse(delete.getTarget().getPath()),
            /* replacementNumber= */ 0);
    Rename.Builder rename = Rename.newBuilder().setSource(delete.getTarget());
    rename
        .getDestinationBuilder()
        .setPath(NamespacePath.HISTORY.resolve(name).toString())
        .getParentBuilder()
        .setDirectoryId(DirectoryIds.HISTORY);
    return rename.build();
  }

  private CompletableFuture<Long> copySources(MutationResponse response) {
    if (response.getRetainedDelete()) {
      return listener.finishRenames(
          Stream.concat(getDeletes().stream().map(this::toRetainingRename), getRenames().stream())
              .toList(),
          getRemainingTime());
    }
    long createdParentId = response.getCreatedParentId();
    if (createdParentId != 0) {
      Rename.Builder rename = request.getRename().toBuilder();
      rename.getDestinationBuilder().getParentBuilder().setDirectoryId(createdParentId);
      return listener.finishRenames(List.of(rename.build()), getRemainingTime());
    }
    return getRenames().isEmpty()
        ? completedFuture(0L)
        : listener.finishRenames(getRenames(), getRemainingTime());
  }

  /** A response without a cutoff has removed nothing from a merged directory. */
  private CompletableFuture<Long> deleteObjects(MutationResponse response) {
    long cutoffSecond = response.getScansSubtrees() ? response.getCutoffEpochSecond() : 0;
    return getDeletes().isEmpty() || response.getCutoffEpochSecond() == 0
        ? completedFuture(0L)
        : listener
            .finishDeletes(getDeletes(), cutoffSecond, getRemainingTime())
            .thenApply(
                deadline -> deadline.extendUnlessCovering(getHedgeMarginSeconds()).epochSecond());
  }

  /**
   * A reply timeout is two thirds of the client's remaining time, so that of a later attempt ends
   * up to a third of {@code replyTimeout} later.
   */
  private long getHedgeMarginSeconds() {
    return LongMath.divide(replyTimeout.dividedBy(3).toMillis(), 1000, RoundingMode.CEILING);
  }

  private void recordWait(Duration duration) {
    Stream.concat(
            getDeletes().stream().map(Delete::getTarget),
            getRenames().stream().map(Rename::getSource))
        .filter(target -> DirectoryIds.isBacked(target.getParent().getDirectoryId()))
        .map(Target::getPath)
        .findFirst()
        .ifPresent(path -> listener.recordWait(NamespacePath.parse(path), duration));
  }
}
