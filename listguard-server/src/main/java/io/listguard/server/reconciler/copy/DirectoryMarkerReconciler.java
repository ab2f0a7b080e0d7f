package io.listguard.server.reconciler.copy;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.listguard.common.Futures;
import io.listguard.common.Scheduler;
import io.listguard.objectstore.ObjectHead;
import io.listguard.objectstore.ObjectMetadata;
import io.listguard.objectstore.ObjectStoreException;
import io.listguard.protocol.DirectoryMarkers;
import io.listguard.protocol.wire.DirectoryEntry.MarkerState;
import io.listguard.protocol.wire.Entry;
import io.listguard.server.bucket.ReconcilerConfig;
import io.listguard.server.bucket.marker.MarkerFinder;
import io.listguard.server.bucket.marker.MarkerRows;
import io.listguard.server.bucket.proto.Claim;
import io.listguard.server.bucket.proto.Marker;
import io.listguard.server.bucket.queue.PendingSlot;
import io.listguard.server.bucket.queue.Problems;
import io.listguard.server.bucket.queue.WorkRecorder;
import io.listguard.server.bucket.read.StoreProbe;
import io.listguard.server.bucket.rows.ChangeBatch;
import io.listguard.server.bucket.rows.CopyOrigin;
import io.listguard.server.bucket.rows.DirectoryView;
import io.listguard.server.bucket.rows.ReconcilerKeys;
import io.listguard.server.bucket.rows.RowFinder;
import io.listguard.server.bucket.rows.StagingKeys;
import io.listguard.server.bucket.rows.StoredRow;
import io.listguard.server.bucket.write.ClaimAttempt;
import io.listguard.server.bucket.write.ClaimSender;
import io.listguard.server.bucket.write.ObjectWriter;
import io.listguard.server.index.common.ConflictException;
import io.listguard.server.index.coordinator.Index;
import io.listguard.server.index.coordinator.Transaction;
import io.listguard.server.index.format.DirectoryIds;
import io.listguard.server.index.format.SlotKey;
import io.listguard.server.index.proto.Slot;
import io.listguard.server.namespace.IndexedDirectory;
import io.listguard.server.namespace.NamespaceService;
import io.listguard.server.namespace.PathResolver;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Gives each empty directory a marker at its path. It releases the markers that a rename left
 * behind, and its own marker once the directory has a child.
 */
public final class DirectoryMarkerReconciler {
  private static final int MAX_CHECKED_DIRECTORIES = 10_000;

  private final Scheduler scheduler;
  private final ReconcilerConfig config;
  private final NamespaceService namespace;
  private final Index index;

  private final WorkRecorder recorder;
  private final RowFinder rowFinder;
  private final StoreProbe probe;
  private final KeyInspector inspector;
  private final ClaimSender sender;

  /** The timestamp of each directory's last check, which covered every earlier change of a slot. */
  private final Cache<Long, Long> checkTimestamps =
      Caffeine.newBuilder().maximumSize(MAX_CHECKED_DIRECTORIES).executor(Runnable::run).build();

  public DirectoryMarkerReconciler(
      Scheduler scheduler,
      ReconcilerConfig config,
      NamespaceService namespace,
      Index index,
      WorkRecorder recorder,
      RowFinder rowFinder,
      StoreProbe probe,
      ClaimSender sender) {
    this.scheduler = scheduler;
    this.config = config;
    this.namespace = namespace;
    this.index = index;

    this.recorder = recorder;
    this.rowFinder = rowFinder;
    this.probe = probe;
    this.inspector = new KeyInspector(rowFinder, probe);
    this.sender = sender;
  }

  /** Runs the directory's marker {@code task}. Without one, it queues one if any work is needed. */
  public CompletableFuture<Void> reconcileMarkers(DirectoryView view, @Nullable PendingSlot task) {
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
        rowFinder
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
        ObjectStoreException.recover(
            reconciled,
            ObjectStoreException.Kind.REJECTED,
            rejection -> reportRejection(view, task, rejection)),
        ConflictException.class,
        conflict -> queueTask(view, List.of()));
  }

  private CompletableFuture<Void> reportRejection(
      DirectoryView view, @Nullable PendingSlot task, ObjectStoreException rejection) {
    if (task == null) {
      return queueTask(view, List.of());
    }
    var changes = new ChangeBatch(index);
    task.reportProblem(recorder, changes, Problems.describeRejectedRead(view.prefix(), rejection));
    return changes.commitAll("The marker task of " + view.prefix());
  }

  private CompletableFuture<Boolean> needsMarker(DirectoryView view) {
    if (PathResolver.findRootPath(view.directory().getId()) != null
        || view.slots().values().stream().anyMatch(Slot::hasEntry)) {
      return completedFuture(false);
    }
    return namespace.getOverlay().isEmpty(view.directory(), view.timestamp());
  }

  /** Returns the markers that a rename left behind and that have content or attributes. */
  private CompletableFuture<List<StoredRow>> findMarkersToCopy(
      DirectoryView view, List<StoredRow> markers) {
    return Futures.filterAll(
        markers,
        row -> {
          Marker marker = row.parse(Marker.parser());
          if (!marker.getAdopted()
              || MarkerFinder.isDeleted(
                  row, view.directory().entry().getDirectory().getMarkerDeletedEpochSecond())
              || MarkerRows.getMarkerKeys(view.prefix()).contains(MarkerRows.getObjectKey(row))) {
            return completedFuture(false);
          }
          return marker.getLength() > 0
              ? completedFuture(true)
              : probe
                  .findHead(MarkerRows.getObjectKey(row))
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
    String sourceKey = MarkerRows.getObjectKey(source);
    String markerKey =
        MarkerRows.getMarkerKeys(view.prefix())
            .get(sourceKey.endsWith(DirectoryMarkers.LEGACY_SUFFIX) ? 1 : 0);
    long observedNanos = scheduler.nanoTime();
    return inspector
        .isAvailable(markerKey)
        .thenCompose(
            available ->
                probe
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
                                new StagingKeys(config.incarnation())
                                    .createUnleasedKey(
                                        CopyOrigin.ofFile(
                                            Entry.newBuilder()
                                                .setFile(MarkerRows.toSource(source))
                                                .build()),
                                        scheduler.getRandom()));
                          }
                          var changes = new ChangeBatch(index);
                          // An import may have adopted the foreign marker, which then stays.
                          if (available
                              || markers.stream()
                                  .map(MarkerRows::getObjectKey)
                                  .anyMatch(markerKey::equals)) {
                            task.reportProblem(
                                recorder,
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
        sender.createWrite(view, ReconcilerKeys.MARKER_NAME, key, task.row()::delete);
    Claim.Builder claim = write.claim().toBuilder();
    claim.getWriteBuilder().setSourceMarkerKey(MarkerRows.getObjectKey(source));
    var attempt = new ClaimAttempt(key, claim.build(), MarkerRows.toSource(source), write.change());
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
                    !MarkerRows.getMarkerKeys(view.prefix())
                            .contains(MarkerRows.getObjectKey(marker))
                        || !(needed || marker.parse(Marker.parser()).getAdopted()))
            .toList();
    if (view.directory().entry().getDirectory().getMarkerState() == MarkerState.UNMARKED
        && obsolete.stream().anyMatch(marker -> marker.parse(Marker.parser()).getAdopted())) {
      // The next task releases the marker, once readers no longer depend on its row.
      return markDirectory(view).thenCompose(unused -> queueTask(view, List.of()));
    }
    boolean missing = needed && obsolete.size() == markers.size();
    if (!obsolete.isEmpty() || (missing && task == null)) {
      // The new task checks again, since the directory may have become empty meanwhile.
      return queueTask(view, obsolete);
    }
    if (task == null) {
      return completedFuture(null);
    }
    var changes = new ChangeBatch(index);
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

  /**
   * Records in the directory's entry that it has an explicit marker, which a rename does not copy.
   */
  private CompletableFuture<Long> markDirectory(DirectoryView view) {
    IndexedDirectory directory = view.directory();
    List<Long> ancestorIds = directory.pathIds().subList(0, directory.pathIds().size() - 1);
    var key =
        new SlotKey(
            ancestorIds.isEmpty() ? DirectoryIds.ROOT : ancestorIds.get(ancestorIds.size() - 1),
            directory.path().getName());
    return index
        .getDirectories()
        .getSlots(key.directoryId(), List.of(key.name()), view.timestamp(), view.timestamp())
        .thenCompose(
            read -> {
              Slot slot = read.slots().get(0).getSlot();
              Entry.Builder entry = slot.getEntry().toBuilder();
              entry
                  .getDirectoryBuilder()
                  .setMarkerState(MarkerState.MARKED)
                  .setHadAdoptedMarker(true);
              Transaction transaction = index.beginBackgroundTransaction();
              transaction.requireUnmoved(ancestorIds, view.timestamp());
              transaction.requireVersion(key, slot.getVersion());
              transaction.putEntry(key, entry.build());
              // Nodes cache a directory's entry until it is invalidated.
              transaction.recordInvalidation(directory.getId());
              return transaction.commit();
            });
  }

  private CompletableFuture<Void> queueTask(DirectoryView view, List<StoredRow> obsoleteMarkers) {
    Transaction transaction = index.beginBackgroundTransaction();
    obsoleteMarkers.forEach(
        marker ->
            MarkerRows.releaseMarker(transaction, recorder, marker, /* anyBeforeSecond= */ 0));
    recorder.addMarkerTask(transaction, view.directory().getId(), Duration.ZERO);
    return transaction.commit().thenRun(() -> {});
  }

  /** Returns false if {@code task} has to run again. */
  private CompletableFuture<Boolean> writeMarker(
      DirectoryView view, PendingSlot task, ChangeBatch changes) {
    String key = view.prefix();
    if (!StoreProbe.isWithinKeyLimit(key)) {
      task.reportProblem(recorder, changes, Problems.describeLongKey(key));
      return completedFuture(true);
    }
    return claimMarker(
        view, inspector, task.row()::delete, () -> acceptForeignMarker(key, task, changes));
  }

  /**
   * Starts the marker of an empty directory that has neither a marker row nor a marker task.
   * Returns false if it needs that task.
   */
  CompletableFuture<Boolean> startMarkerWrite(DirectoryView view, KeyInspector subtree) {
    return StoreProbe.isWithinKeyLimit(view.prefix())
        ? claimMarker(view, subtree, transaction -> {}, () -> completedFuture(false))
        : completedFuture(false);
  }

  /** Returns whether a claim committed with {@code change}, or else the result of the handler. */
  private CompletableFuture<Boolean> claimMarker(
      DirectoryView view,
      KeyInspector keys,
      Consumer<Transaction> change,
      Supplier<CompletableFuture<Boolean>> existingObjectHandler) {
    String key = view.prefix();
    long observedNanos = keys.getObservationNanos();
    return keys.isAvailable(key)
        .thenCompose(
            available ->
                !available
                    ? completedFuture(false)
                    : keys.observeKeys(key, List.of(key))
                        .thenCompose(
                            observation -> {
                              if (observation.objects().containsKey(key)) {
                                return existingObjectHandler.get();
                              }
                              ClaimAttempt attempt =
                                  sender.createWrite(view, ReconcilerKeys.MARKER_NAME, key, change);
                              return sender
                                  .startAttempts(
                                      List.of(List.of(attempt)),
                                      observedNanos,
                                      view::requireUnmoved)
                                  .thenApply(started -> !started.isEmpty());
                            }));
  }

  /**
   * A direct writer's marker serves as well. But a listing that lags past the bound can show one
   * that was deleted.
   */
  private CompletableFuture<Boolean> acceptForeignMarker(
      String key, PendingSlot task, ChangeBatch changes) {
    return probe
        .findHead(key)
        .thenApply(
            head -> {
              if (head.isPresent()) {
                changes.deleteRow(task.row());
              }
              return head.isPresent();
            });
  }
}
