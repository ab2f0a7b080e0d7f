package io.listguard.server.reconciler;

import com.google.common.collect.Lists;
import io.listguard.objectstore.ObjectMetadata;
import io.listguard.objectstore.ObjectSummary;
import io.listguard.server.namespace.StoreView;
import io.listguard.server.reconciler.proto.SlotTask;
import io.listguard.server.transaction.SlotKey;
import io.listguard.server.transaction.Transaction;
import io.listguard.server.transaction.proto.NamedSlot;
import io.listguard.server.transaction.proto.Slot;
import java.time.Duration;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Lets an import pick up objects that were deleted or overwritten in the bucket.
 *
 * <p>Invariant: an entry changes only if its object is at its natural key, two listings a lag bound
 * apart disagree with it, and its version is unchanged. No object is deleted. Lag past the bound
 * can deceive both listings, so an entry never changes to an older object, and an entry whose
 * object the reconciler wrote is reported instead of removed.
 */
record DirectChanges(ReconcilerContext context) {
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
    return context
        .probe()
        .observeKeys(view.prefix(), files.keySet())
        .thenCompose(
            observation -> {
              var changes = new ChangeBatch(context.index());
              files.forEach(
                  (key, named) -> {
                    if (!matchesEntry(observation.objects().get(key), named.getSlot())) {
                      SlotTask task =
                          context
                              .recorder()
                              .createSlotTask(context.config().getSettleTime())
                              .setSuspectVersion(named.getSlot().getVersion())
                              .build();
                      changes.add(
                          context.schema().getPartition(key),
                          transaction ->
                              Schema.locateSlotTask(transaction, view.getSlotKey(named.getName()))
                                  .put(transaction, task));
                    }
                  });
              return changes.commit();
            });
  }

  static boolean matchesEntry(@Nullable ObjectSummary object, Slot slot) {
    return object != null
        && object.etag().equals(WorkRecorder.getObjectEtag(slot.getEntry().getFile()));
  }

  CompletableFuture<Void> confirmSuspects(
      DirectoryView view, List<PendingSlot> suspects, ChangeBatch changes) {
    return context
        .probe()
        .observeKeys(
            view.prefix(), Lists.transform(suspects, suspect -> view.prefix() + suspect.name()))
        .thenAccept(
            observation -> {
              for (PendingSlot suspect : suspects) {
                ObjectSummary object = observation.objects().get(view.prefix() + suspect.name());
                resolveSuspect(view, suspect, object, changes);
              }
            });
  }

  private void resolveSuspect(
      DirectoryView view,
      PendingSlot suspect,
      @Nullable ObjectSummary object,
      ChangeBatch changes) {
    Slot slot = view.getSlot(suspect.name());
    boolean copied = slot.getEntry().getFile().getCopyEpochSecond() != 0;
    if (matchesEntry(object, slot)) {
      changes.deleteRow(suspect.row());
    } else if (object != null && predatesEntry(object, slot)) {
      context
          .monitor()
          .reportLagViolation("the store shows an old version of '" + object.key() + "'");
      changes.deleteRow(suspect.row());
    } else if (object == null && copied) {
      suspect.reportProblem(
          context, changes, Problems.describeMissingObject(view.prefix() + suspect.name()));
    } else {
      changes.add(
          suspect.row(),
          transaction -> {
            suspect.row().delete(transaction);
            view.requireUnchanged(transaction, suspect.name());
            applyChange(transaction, view, suspect.name(), object);
          });
    }
  }

  /** Returns whether {@code object} is older than the one that the entry refers to. */
  static boolean predatesEntry(ObjectSummary object, Slot slot) {
    long copyEpochSecond = slot.getEntry().getFile().getCopyEpochSecond();
    return object
        .lastModified()
        .isBefore(
            copyEpochSecond == 0
                ? Instant.ofEpochMilli(slot.getEntry().getModificationTimeMillis())
                : Instant.ofEpochSecond(copyEpochSecond));
  }

  /** Makes the file {@code name} follow its natural key, which has {@code object} or nothing. */
  void applyChange(
      Transaction transaction, DirectoryView view, String name, @Nullable ObjectSummary object) {
    SlotKey slot = view.getSlotKey(name);
    if (object != null) {
      transaction.putEntry(slot, StoreView.toFile(object, ObjectMetadata.EMPTY));
    } else {
      if (view.merged()) {
        transaction.putTombstone(slot);
      } else {
        // A tombstone would hide the object from later imports if the store showed it again.
        transaction.clearSlot(slot);
      }
      context.schema().locateOwned(view.prefix() + name).delete(transaction);
      context.recorder().addSlotTask(transaction, slot, Duration.ZERO);
    }
  }
}
