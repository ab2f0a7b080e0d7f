package io.listguard.server.importer;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.Multimap;
import com.google.common.collect.Multimaps;
import io.listguard.objectstore.ObjectMetadata;
import io.listguard.objectstore.ObjectSummary;
import io.listguard.protocol.wire.Entry;
import io.listguard.protocol.wire.FileEntry;
import io.listguard.server.bucket.ReconcilerConfig;
import io.listguard.server.bucket.proto.ImportTask;
import io.listguard.server.bucket.proto.SlotTask;
import io.listguard.server.bucket.queue.PendingSlot;
import io.listguard.server.bucket.queue.Problems;
import io.listguard.server.bucket.queue.ReconcilerMonitor;
import io.listguard.server.bucket.queue.WorkRecorder;
import io.listguard.server.bucket.read.StoreClock;
import io.listguard.server.bucket.read.StoreFilter;
import io.listguard.server.bucket.read.StoreProbe;
import io.listguard.server.bucket.rows.ChangeBatch;
import io.listguard.server.bucket.rows.DirectoryView;
import io.listguard.server.bucket.rows.ReconcilerKeys;
import io.listguard.server.bucket.rows.RowAddress;
import io.listguard.server.bucket.rows.RowFinder;
import io.listguard.server.index.coordinator.Index;
import io.listguard.server.index.coordinator.Transaction;
import io.listguard.server.index.format.SlotKey;
import io.listguard.server.index.format.Table;
import io.listguard.server.index.proto.NamedSlot;
import io.listguard.server.index.proto.Removal;
import io.listguard.server.index.proto.Slot;
import io.listguard.server.namespace.KeyAbsence;
import io.listguard.server.namespace.StoreRecords;
import io.listguard.server.namespace.StoreTime;
import io.listguard.server.namespace.StoreView;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Lets an import, a failed read or a pending rename pick up objects that were deleted or
 * overwritten in the bucket.
 *
 * <p>Invariant: an entry changes only if its object is at a natural key, two reads disagree with
 * it, and its version is unchanged. The reads are a lag bound apart, unless the dates of the
 * objects give their order. No object is deleted. Lag past the bound can deceive both listings, so
 * an entry never changes to an older object, and an entry whose object the reconciler wrote within
 * the retention of tombstones is reported instead of removed.
 */
public record DirectChanges(
    ReconcilerConfig config,
    Index index,
    ReconcilerKeys rowKeys,
    WorkRecorder recorder,
    StoreProbe probe,
    StoreClock clock,
    ReconcilerMonitor monitor,
    StoreFilter filter) {
  /** The {@code suspect_version} of a task that makes the first check of a file. */
  public static final long UNCHECKED_VERSION = -1;

  public RenamedSources getRenamedSources() {
    return new RenamedSources(new RowFinder(probe.scheduler(), index, rowKeys), probe);
  }

  /**
   * Makes the first check for a {@code page} of entries, and queues the second. Skips the entries
   * that the scan, or a concurrent operation, wrote after {@code scanStartTimestamp}.
   */
  CompletableFuture<Void> queueSuspects(
      DirectoryView view, List<NamedSlot> page, long scanStartTimestamp) {
    Map<String, NamedSlot> files = new LinkedHashMap<>();
    for (NamedSlot named : page) {
      String key = view.prefix() + named.getName();
      if (named.getSlot().getVersion() <= scanStartTimestamp
          && named.getSlot().getEntry().getFile().getObjectKey().equals(key)) {
        files.put(key, named);
      }
    }
    return probe
        .observeKeys(view.prefix(), files.keySet())
        .thenCompose(
            observation -> {
              var changes = new ChangeBatch(index);
              files.forEach(
                  (key, named) -> {
                    if (!matchesEntry(observation.objects().get(key), named.getSlot())) {
                      SlotTask task = createSuspectTask(named.getSlot());
                      changes.add(
                          rowKeys.getPartition(key),
                          transaction ->
                              ReconcilerKeys.locateSlotTask(
                                      transaction, view.getSlotKey(named.getName()))
                                  .put(transaction, task));
                    }
                  });
              return changes.commit();
            });
  }

  /** Makes the first check for one file, and queues the second if a later object has its key. */
  CompletableFuture<Void> queueIfReplaced(SlotKey key, Slot slot) {
    return probe
        .findObject(slot.getEntry().getFile().getObjectKey())
        .thenCompose(
            found -> {
              if (found.isEmpty()
                  || matchesEntry(found.get(), slot)
                  || predatesEntry(found.get(), slot)) {
                return CompletableFuture.completedFuture(null);
              }
              SlotTask.Builder task = createSuspectTask(slot).toBuilder();
              // Only an object whose date does not prove it to be the later one can be a stale
              // answer.
              if (found.get().lastModified().minus(config.clockMargin()).getEpochSecond()
                  > StoreView.getObjectSecond(slot.getEntry())) {
                task.setDueTimestamp(recorder.getDueTimestamp(Duration.ZERO)).setEarlyCheck(true);
              }
              Transaction transaction = index.beginBackgroundTransaction();
              RowAddress address = ReconcilerKeys.locateSlotTask(transaction, key);
              // A replaced task would be postponed by every failing read.
              transaction.putRowIfAbsent(
                  address.partition(), address.key(), task.build().toByteString());
              return transaction.commit().thenRun(() -> {});
            });
  }

  SlotTask createSuspectTask(Slot slot) {
    return recorder
        .createSlotTask(config.getVisibilityDelay())
        .setSuspectVersion(slot.getVersion())
        .build();
  }

  public static boolean matchesEntry(@Nullable ObjectSummary object, Slot slot) {
    return object != null
        && object.etag().equals(StoreView.getObjectEtag(slot.getEntry().getFile()));
  }

  /**
   * Makes the second check, or the first for a task that is not marked as a suspect's.
   *
   * @param restorer gets the files that were renamed back, and whose bytes only a fallback copy has
   */
  public CompletableFuture<Void> checkSuspects(
      DirectoryView view,
      List<PendingSlot> tasks,
      ChangeBatch changes,
      Function<List<PendingSlot>, CompletableFuture<Void>> restorer) {
    List<PendingSlot> suspects =
        tasks.stream().filter(task -> isSettled(view, task.name())).toList();
    List<String> keys = Lists.transform(suspects, suspect -> view.prefix() + suspect.name());
    return probe
        .observeNames(view.prefix(), keys)
        .thenCompose(listed -> probe.addUnlisted(listed, keys))
        .thenCompose(
            observation ->
                getRenamedSources()
                    .findPreservedNames(
                        view, Lists.transform(suspects, PendingSlot::name), observation.objects())
                    .thenCompose(
                        names -> {
                          Multimap<Boolean, PendingSlot> byPreservation =
                              Multimaps.index(suspects, suspect -> names.contains(suspect.name()));
                          return CompletableFuture.allOf(
                              restorer.apply(List.copyOf(byPreservation.get(true))),
                              resolveSuspects(
                                  view, byPreservation.get(false), observation, changes));
                        }));
  }

  /**
   * Within a lag bound of a file's return, the store may not show what changed while it was away.
   */
  private boolean isSettled(DirectoryView view, String name) {
    Entry file = view.getSlot(name).getEntry();
    return view.directory().getRenameSecond(file) == 0
        || clock.isSettled(view.directory().getRenameDates().findLastRename(file));
  }

  private CompletableFuture<Void> resolveSuspects(
      DirectoryView view,
      Collection<PendingSlot> suspects,
      StoreProbe.Observation observation,
      ChangeBatch changes) {
    List<PendingSlot> changed = new ArrayList<>();
    List<ObjectSummary> replacements = new ArrayList<>();
    List<PendingSlot> returned = new ArrayList<>();
    for (PendingSlot suspect : suspects) {
      ObjectSummary object = observation.objects().get(view.prefix() + suspect.name());
      Slot slot = view.getSlot(suspect.name());
      if (matchesEntry(object, slot) && view.directory().getRenameSecond(slot.getEntry()) != 0) {
        returned.add(suspect);
      } else if (object == null
          || matchesEntry(object, slot)
          || predatesEntry(object, slot)
          // It left the key with the file, so the key's tombstones are not its own.
          || (view.directory().getRenameSecond(slot.getEntry()) != 0
              && !RenamedSources.followsRename(view, suspect.name(), object))) {
        resolveSuspect(view, suspect, object, observation, changes);
      } else {
        changed.add(suspect);
        replacements.add(object);
      }
    }
    // A replacement may have been deleted while the file had another path.
    return filter
        .filterObjects(replacements, StoreRecords.NO_CUTOFF, /* since= */ 0)
        .thenApply(visible -> Maps.uniqueIndex(visible, ObjectSummary::key))
        .thenAccept(
            visible ->
                changed.forEach(
                    suspect ->
                        resolveSuspect(
                            view,
                            suspect,
                            visible.get(view.prefix() + suspect.name()),
                            observation,
                            changes)))
        .thenCompose(unused -> recordReturns(view, returned, changes));
  }

  /**
   * Records that {@code files} are back at their keys, so that their next rename covers the direct
   * overwrites up to its own date. That date must be later than those of the earlier renames.
   */
  private CompletableFuture<Void> recordReturns(
      DirectoryView view, List<PendingSlot> files, ChangeBatch changes) {
    if (files.isEmpty()) {
      return CompletableFuture.completedFuture(null);
    }
    return probe
        .store()
        .readClock()
        .thenAcceptAsync(
            now -> {
              for (PendingSlot file : files) {
                Entry entry = view.getSlot(file.name()).getEntry();
                long second = view.directory().getRenameDates().findLastRename(entry);
                if (second < now.minus(config.clockMargin()).getEpochSecond()) {
                  Entry.Builder returned = entry.toBuilder();
                  returned.getFileBuilder().clearRenameEpochSecond().setReturnedEpochSecond(second);
                  changes.add(
                      file.row(),
                      transaction -> {
                        file.row().delete(transaction);
                        view.requireUnchanged(transaction, file.name());
                        transaction.relocateEntry(view.getSlotKey(file.name()), returned.build());
                      });
                }
              }
            },
            probe.scheduler());
  }

  private void resolveSuspect(
      DirectoryView view,
      PendingSlot suspect,
      @Nullable ObjectSummary object,
      StoreProbe.Observation observation,
      ChangeBatch changes) {
    Slot slot = view.getSlot(suspect.name());
    boolean copied = isRecentCopy(slot);
    if (matchesEntry(object, slot)) {
      changes.deleteRow(suspect.row());
    } else if (slot.getVersion() != suspect.task().getSuspectVersion()
        || (suspect.task().getEarlyCheck() && (object == null || predatesEntry(object, slot)))) {
      changes.replaceRow(suspect.row(), createSuspectTask(slot));
    } else if (object != null && predatesEntry(object, slot)) {
      monitor.reportLagViolation("the store shows an old version of '" + object.key() + "'");
      changes.deleteRow(suspect.row());
    } else if (object == null && copied) {
      suspect.reportProblem(
          recorder, changes, Problems.describeMissingObject(view.prefix() + suspect.name()));
    } else {
      changes.add(
          suspect.row().address().partition(),
          transaction -> {
            suspect.row().delete(transaction);
            view.requireUnchanged(transaction, suspect.name());
            applyChange(transaction, view, suspect.name(), object);
            if (object == null && observation.contains(view.prefix() + suspect.name() + "/")) {
              repeatImport(transaction, view);
            }
          },
          () -> {
            if (object == null) {
              monitor.reportMissingObject(view.prefix() + suspect.name());
            }
          });
    }
  }

  /** Returns whether the reconciler wrote the file's object within the retention of tombstones. */
  boolean isRecentCopy(Slot slot) {
    long copySecond = slot.getEntry().getFile().getCopyEpochSecond();
    return copySecond != 0
        && !clock.isSettled(copySecond + config.tombstoneRetention().toSeconds());
  }

  /** Queues the import that adds the directories whose names the removed files had. */
  private static void repeatImport(Transaction transaction, DirectoryView view) {
    ReconcilerKeys.locateImport(Table.IMPORT, view.prefix(), view.timestamp())
        .put(
            transaction,
            ImportTask.newBuilder()
                .setDirectoryId(view.directory().getId())
                .setPrefix(view.prefix())
                .build());
  }

  /** Returns whether {@code object} is older than the one that the entry refers to. */
  public static boolean predatesEntry(ObjectSummary object, Slot slot) {
    return object.lastModified().getEpochSecond() < StoreView.getObjectSecond(slot.getEntry());
  }

  /**
   * Makes the file {@code name} follow its object's key, which has {@code object} or nothing. A
   * renamed file whose old key was written again has lost its bytes.
   */
  public void applyChange(
      Transaction transaction, DirectoryView view, String name, @Nullable ObjectSummary object) {
    Slot current = view.getSlot(name);
    SlotKey slot = view.getSlotKey(name);
    FileEntry file = current.getEntry().getFile();
    boolean renamed = !file.getObjectKey().equals(view.prefix() + name);
    if (object != null && !(renamed && RenamedSources.followsRename(view, name, object))) {
      Entry.Builder entry = StoreView.toFile(object, ObjectMetadata.EMPTY).toBuilder();
      long renameSecond = view.directory().getRenameSecond(current.getEntry());
      if (renameSecond != 0 && !RenamedSources.followsRename(view, name, object)) {
        KeyAbsence absence = RenamedSources.findAbsence(view, name);
        absence.writeTo(entry.getFileBuilder());
        entry
            .getFileBuilder()
            .setRenameEpochSecond(renameSecond)
            .setRollbackEpochSecond(renamed ? 0 : Math.max(renameSecond, absence.endSecond()));
      }
      if (file.hasLineage()) {
        // A snapshot that has left the slot must not get other bytes, so the file id ends here.
        entry.getFileBuilder().setLineage(file.getLineage().toBuilder().clearFileId());
      }
      transaction.putEntry(slot, entry.build());
    } else {
      if (view.merged()) {
        long second = StoreView.getObjectSecond(current.getEntry());
        transaction.putTombstone(slot, new StoreTime(second, second).toRemoval(Removal.Kind.FILE));
      } else {
        // A tombstone would hide the object from later imports if the store showed it again.
        transaction.clearSlot(slot);
      }
      rowKeys.locateOwnershipRow(file.getObjectKey()).delete(transaction);
    }
    recorder.addSlotTask(transaction, slot, Duration.ZERO);
  }
}
