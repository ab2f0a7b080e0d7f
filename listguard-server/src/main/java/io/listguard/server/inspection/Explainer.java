package io.listguard.server.inspection;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.listguard.common.Futures;
import io.listguard.common.Scheduler;
import io.listguard.protocol.NamespacePath;
import io.listguard.protocol.wire.Explanation;
import io.listguard.server.bucket.ReconcilerConfig;
import io.listguard.server.bucket.proto.Claim;
import io.listguard.server.bucket.read.StoreProbe;
import io.listguard.server.bucket.rows.ClaimRows;
import io.listguard.server.bucket.rows.ReconcilerKeys;
import io.listguard.server.bucket.rows.RowFinder;
import io.listguard.server.index.coordinator.Index;
import io.listguard.server.index.proto.Slot;
import io.listguard.server.namespace.IndexedDirectory;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Reports what the index and the store each hold for a path. */
public record Explainer(
    Scheduler scheduler,
    ReconcilerConfig config,
    Index index,
    RowFinder rowFinder,
    StoreProbe probe) {
  public CompletableFuture<Explanation> explainPath(NamespacePath path, boolean indexOnly) {
    var explanation = Explanation.newBuilder().setStoreKey(path.toKey());
    return index
        .takeTimestamp()
        .thenCompose(
            timestamp -> describeIndex(IndexedDirectory.ROOT, path, timestamp, explanation))
        .thenCompose(
            unused ->
                indexOnly || path.isRoot() ? completedFuture(null) : describeStore(explanation))
        .thenApply(unused -> explanation.build());
  }

  private CompletableFuture<Void> describeIndex(
      IndexedDirectory directory,
      NamespacePath path,
      long timestamp,
      Explanation.Builder explanation) {
    List<String> remaining =
        path.getNames().subList(directory.pathIds().size(), path.getNames().size());
    return index
        .getDirectories()
        .getSlots(directory.getId(), remaining.stream().limit(1).toList(), timestamp, timestamp)
        .thenComposeAsync(
            read -> {
              if (remaining.isEmpty()) {
                explanation
                    .setDecidingPath(path.toString())
                    .setIndexState(
                        read.merged()
                            ? Explanation.IndexState.MERGED_DIRECTORY
                            : Explanation.IndexState.AUTHORITATIVE_DIRECTORY)
                    .setObjectKey(read.merged() ? directory.getBackingPrefix() : "");
                return completedFuture(null);
              }
              Slot slot = read.slots().get(0).getSlot();
              if (slot.getEntry().hasDirectory()) {
                return describeIndex(
                    directory.resolveChild(remaining.get(0), slot.getEntry()),
                    path,
                    timestamp,
                    explanation);
              }
              explanation
                  .setDecidingPath(directory.path().resolve(remaining.get(0)).toString())
                  .setIndexState(getState(slot, read.merged()))
                  .setObjectKey(slot.getEntry().getFile().getObjectKey());
              if (read.merged() && !slot.hasEntry()) {
                explanation.setStoreKey(directory.getBackingPrefix() + String.join("/", remaining));
              }
              return completedFuture(null);
            },
            scheduler);
  }

  private static Explanation.IndexState getState(Slot slot, boolean merged) {
    return switch (slot.getStateCase()) {
      case ENTRY -> Explanation.IndexState.FILE;
      case TOMBSTONE -> Explanation.IndexState.TOMBSTONE;
      case STATE_NOT_SET ->
          merged ? Explanation.IndexState.UNINDEXED : Explanation.IndexState.ABSENT;
    };
  }

  private CompletableFuture<Void> describeStore(Explanation.Builder explanation) {
    String key = explanation.getStoreKey();
    return probe
        .observeNames(ReconcilerKeys.getParentPrefix(key), List.of(key))
        .thenAccept(
            observation ->
                explanation
                    .setStoreShowsObject(observation.contains(key))
                    .setStoreShowsPrefix(observation.contains(key + "/")))
        .thenCompose(
            unused ->
                Futures.mapAll(
                    ReconcilerKeys.getKeyForms(key),
                    form ->
                        ClaimRows.findClaim(rowFinder, form)
                            .thenApply(found -> found.map(claim -> describeClaim(form, claim)))))
        .thenAccept(notes -> notes.forEach(note -> note.ifPresent(explanation::addNotes)))
        .thenCompose(unused -> rowFinder.isPrefixLocked(key + "/"))
        .thenAccept(
            locked -> {
              if (locked) {
                explanation.addNotes(
                    "Nothing is copied to this key until a renamed or deleted directory above it has been imported");
              }
            });
  }

  private String describeClaim(String key, Claim claim) {
    if (!claim.getProblem().isEmpty()) {
      return claim.getProblem();
    }
    return "Attempt %d to %s '%s' is verified after %s by the store's clock"
        .formatted(
            claim.getAttemptCount(),
            claim.hasWrite() ? "write" : "delete",
            key,
            Instant.ofEpochSecond(claim.getDeadlineEpochSecond())
                .plus(config.getVisibilityDelay()));
  }
}
