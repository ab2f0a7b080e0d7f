package io.listguard.server.reconciler;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.listguard.common.Futures;
import io.listguard.objectstore.ObjectHead;
import io.listguard.objectstore.ObjectMetadata;
import io.listguard.protocol.DirectoryMarkers;
import io.listguard.protocol.wire.Entry;
import io.listguard.protocol.wire.FileEntry;
import io.listguard.server.index.common.ConflictException;
import io.listguard.server.index.coordinator.Transaction;
import io.listguard.server.index.format.Rows;
import io.listguard.server.index.proto.Slot;
import io.listguard.server.reconciler.proto.Claim;
import io.listguard.server.reconciler.proto.Marker;
import io.listguard.server.reconciler.proto.ReleasedVersions;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Gives each empty directory a marker at its path. It releases the markers that a rename left
 * behind, and its own marker once the directory has a child.
 */
final class DirectoryMarkerReconciler {
  private static final int MAX_CHECKED_DIRECTORIES = 10_000;

  private final ReconcilerContext context;
  private final ClaimSender sender;

  /** The timestamp of each directory's last check, which covered every earlier change of a slot. */
  private final Cache<Long, Long> checkTimestamps =
      Caffeine.newBuilder().maximumSize(MAX_CHECKED_DIRECTORIES).executor(Runnable::run).build();

  DirectoryMarkerReconciler(ReconcilerContext context, ClaimSender sender) {
    this.context = context;
    this.sender = sender;
  }

  /** Returns the keys at which a directory with {@code prefix} can have a marker. */
  static List<String> getMarkerKeys(String prefix) {
    return prefix.isEmpty()
        ? List.of()
        : List.of(
            prefix, prefix.substring(0, prefix.length() - 1) + DirectoryMarkers.LEGACY_SUFFIX);
  }

  static void adoptMarker(
      Transaction transaction,
      ReconcilerKeys rowKeys,
      long directoryId,
      String key,
      Marker.Builder marker) {
    rowKeys.locateOwnershipRow(key).putEmpty(transaction);
    ReconcilerKeys.locateMarker(directoryId, key).put(transaction, marker.setAdopted(true).build());
  }

  /** Also releases any other version that is dated before {@code anyBeforeSecond}. */
  static void releaseMarker(
      Transaction transaction, WorkRecorder recorder, StoredRow marker, long anyBeforeSecond) {
    marker.delete(transaction);
    String key = getObjectKey(marker);
    Marker value = marker.parse(Marker.parser());
    recorder.releaseObjects(
        transaction,
        marker.address().partition(),
        Map.of(key, value.getEtag()),
        Map.of(
            key,
            ReleasedVersions.newBuilder()
                .setEpochSecond(value.getEpochSecond())
                .setAnyBeforeEpochSecond(anyBeforeSecond)
                .build()));
  }

  /** Returns {@code marker} as the source of a copy. */
  static FileEntry toSource(StoredRow marker) {
    Marker value = marker.parse(Marker.parser());
    return FileEntry.newBuilder()
        .setObjectKey(getObjectKey(marker))
        .setEtag(value.getEtag())
        .setObjectEtag(value.getEtag())
        .setLength(value.getLength())
        .build();
  }

  static String getObjectKey(StoredRow marker) {
    return Rows.getText(marker.address().key(), 1);
  }

  /** Runs the directory's marker {@code task}. Without one, it queues one if any work is needed. */
  CompletableFuture<Void> reconcileMarkers(DirectoryView view, @Nullable PendingSlot task) {
    long directoryId = view.directory().getId();
    Long checkTimestamp = checkTimestamps.getIfPresent(directoryId);
    // After a mass delete, an emptiness check for each page would skip every delete marker again.
    if (task == null
        && checkTimestamp != null
        && view.slots().values().stream()
            .allMatch(slot -> slot.getVersion() != 0 && slot.getVersion() <= checkTimestamp)) {
      return completedFuture(null);
    }
    CompletableFuture<Void> reconciled =
        context
            .rows()
            .readMarkers(directoryId)
            .thenCompose(
                markers ->
                    needsMarker(view)
                        .thenCompose(
                            needed ->
                                findMarkersToCopy(view, markers)
                                    .thenCompose(
                                        sources ->
                                            sources.isEmpty()
                                                ? applyDecision(view, task, markers, needed)
                                                : copyMarker(view, task, markers, sources.get(0)))))
            .thenRun(
                () -> {
                  if (task == null) {
                    checkTimestamps.put(directoryId, view.timestamp());
                  }
                });
    // The emptiness of a busy merged directory stays unknown, which must not stop its other tasks.
    return Futures.recover(
        reconciled, ConflictException.class, conflict -> queueTask(view, List.of()));
  }

  private CompletableFuture<Boolean> needsMarker(DirectoryView view) {
    if (view.prefix().isEmpty() || view.slots().values().stream().anyMatch(Slot::hasEntry)) {
      return completedFuture(false);
    }
    return context.namespace().getOverlay().isEmpty(view.directory(), view.timestamp());
  }

  /** Returns the markers that a rename left behind and that have content or attributes. */
  private CompletableFuture<List<StoredRow>> findMarkersToCopy(
      DirectoryView view, List<StoredRow> markers) {
    return Futures.filterAll(
        markers,
        row -> {
          Marker marker = row.parse(Marker.parser());
          if (!marker.getAdopted() || getMarkerKeys(view.prefix()).contains(getObjectKey(row))) {
            return completedFuture(false);
          }
          return marker.getLength() > 0
              ? completedFuture(true)
              : context
                  .probe()
                  .findHead(getObjectKey(row))
                  .thenApply(
                      found ->
                          found
                              .filter(
                                  head ->
                                      head.summary().etag().equals(marker.getEtag())
                                          && hasOwnData(head))
                              .isPresent());
        });
  }

  /** Every marker has a content type, and may have the bucket's default encryption. */
  private static boolean hasOwnData(ObjectHead head) {
    return head.summary().size() > 0
        || head.tagCount() > 0
        || !Map.of(ObjectMetadata.ENCRYPTION, "AES256")
            .entrySet()
            .containsAll(head.metadata().headers().entrySet())
        || !Set.of(ObjectWriter.STAMP_NAME).containsAll(head.metadata().userMetadata().keySet());
  }

  /**
   * Starts the copy of {@code source}, whose switch queues the next task. A marker that is blocked
   * moves to a staging key, as a file does, since it may itself block another.
   */
  private CompletableFuture<Void> copyMarker(
      DirectoryView view, @Nullable PendingSlot task, List<StoredRow> markers, StoredRow source) {
    if (task == null) {
      return queueTask(view, List.of());
    }
    String sourceKey = getObjectKey(source);
    String markerKey =
        getMarkerKeys(view.prefix())
            .get(sourceKey.endsWith(DirectoryMarkers.LEGACY_SUFFIX) ? 1 : 0);
    long observedNanos = context.scheduler().nanoTime();
    return isAvailable(markerKey)
        .thenCompose(
            available ->
                context
                    .probe()
                    .findObject(markerKey)
                    .thenCompose(
                        existing -> {
                          if (available
                              && existing.isEmpty()
                              && StoreProbe.isWithinKeyLimit(markerKey)) {
                            return startMarkerCopy(view, task, source, observedNanos, markerKey);
                          }
                          if (StagingKeys.isNaturalKey(sourceKey)) {
                            return startMarkerCopy(
                                view,
                                task,
                                source,
                                observedNanos,
                                new StagingKeys(context.config().incarnation())
                                    .createUnleasedKey(
                                        CopyOrigin.ofFile(
                                            Entry.newBuilder().setFile(toSource(source)).build()),
                                        context.scheduler().getRandom()));
                          }
                          var changes = new ChangeBatch(context.index());
                          // An import may have adopted the foreign marker, which then stays.
                          if (available
                              || markers.stream()
                                  .map(DirectoryMarkerReconciler::getObjectKey)
                                  .anyMatch(markerKey::equals)) {
                            task.reportProblem(
                                context,
                                changes,
                                StoreProbe.isWithinKeyLimit(markerKey)
                                    ? Problems.describeForeignObject(markerKey)
                                    : Problems.describeLongKey(markerKey));
                          }
                          return changes.commit();
                        }));
  }

  private CompletableFuture<Void> startMarkerCopy(
      DirectoryView view, PendingSlot task, StoredRow source, long observedNanos, String key) {
    ClaimAttempt write =
        ClaimAttempt.createWrite(
            context, view, ReconcilerKeys.MARKER_NAME, key, task.row()::delete);
    Claim.Builder claim = write.claim().toBuilder();
    claim.getWriteBuilder().setSourceMarkerKey(getObjectKey(source));
    var attempt = new ClaimAttempt(key, claim.build(), toSource(source), write.change());
    return sender
        .startAttempts(List.of(List.of(attempt)), observedNanos, view::requireUnmoved)
        .thenRun(() -> {});
  }

  private CompletableFuture<Void> applyDecision(
      DirectoryView view, @Nullable PendingSlot task, List<StoredRow> markers, boolean needed) {
    List<StoredRow> obsolete =
        markers.stream()
            .filter(
                marker ->
                    !getMarkerKeys(view.prefix()).contains(getObjectKey(marker))
                        || !(needed || marker.parse(Marker.parser()).getAdopted()))
            .toList();
    boolean missing = needed && obsolete.size() == markers.size();
    if (!obsolete.isEmpty() || (missing && task == null)) {
      // The new task checks again, since the directory may have become empty meanwhile.
      return queueTask(view, obsolete);
    }
    if (task == null) {
      return completedFuture(null);
    }
    var changes = new ChangeBatch(context.index());
    if (!missing) {
      changes.deleteRow(task.row());
      return changes.commit();
    }
    return writeMarker(view, task, changes)
        .thenCompose(
            handled ->
                // A late commit of an earlier check can still delete this task. So it is rewritten
                // before
                // the tasks of the slots that emptied the directory end.
                handled || view.slots().isEmpty() ? changes.commit() : queueTask(view, List.of()));
  }

  private CompletableFuture<Void> queueTask(DirectoryView view, List<StoredRow> obsoleteMarkers) {
    Transaction transaction = context.index().beginBackgroundTransaction();
    obsoleteMarkers.forEach(
        marker -> releaseMarker(transaction, context.recorder(), marker, /* anyBeforeSecond= */ 0));
    context
        .recorder()
        .addSlotTask(transaction, view.getSlotKey(ReconcilerKeys.MARKER_NAME), Duration.ZERO);
    return transaction.commit().thenRun(() -> {});
  }

  /** Returns false if {@code task} has to run again. */
  private CompletableFuture<Boolean> writeMarker(
      DirectoryView view, PendingSlot task, ChangeBatch changes) {
    String key = view.prefix();
    if (!StoreProbe.isWithinKeyLimit(key)) {
      task.reportProblem(context, changes, Problems.describeLongKey(key));
      return completedFuture(true);
    }
    long observedNanos = context.scheduler().nanoTime();
    return isAvailable(key)
        .thenCompose(
            available ->
                !available
                    ? completedFuture(false)
                    : context
                        .probe()
                        .findObject(key)
                        .thenCompose(
                            existing -> {
                              if (existing.isPresent()) {
                                // Another producer's marker serves as well.
                                changes.deleteRow(task.row());
                                return completedFuture(true);
                              }
                              ClaimAttempt attempt =
                                  ClaimAttempt.createWrite(
                                      context,
                                      view,
                                      ReconcilerKeys.MARKER_NAME,
                                      key,
                                      task.row()::delete);
                              return sender
                                  .startAttempts(
                                      List.of(List.of(attempt)),
                                      observedNanos,
                                      view::requireUnmoved)
                                  .thenApply(started -> !started.isEmpty());
                            }));
  }

  private CompletableFuture<Boolean> isAvailable(String key) {
    return context
        .rows()
        .isPrefixLocked(key)
        .thenCompose(
            locked ->
                locked
                    ? completedFuture(false)
                    : context
                        .rows()
                        .findRows(List.of(key), context.rowKeys()::locateOwnershipRow)
                        .thenApply(Map::isEmpty));
  }
}
