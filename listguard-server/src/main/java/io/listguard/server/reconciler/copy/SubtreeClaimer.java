package io.listguard.server.reconciler.copy;

import com.google.common.collect.Lists;
import com.google.common.collect.Multimap;
import io.listguard.protocol.wire.Entry;
import io.listguard.server.bucket.queue.WorkRecorder;
import io.listguard.server.bucket.read.StoreProbe;
import io.listguard.server.bucket.rows.DirectoryView;
import io.listguard.server.bucket.rows.ReconcilerKeys;
import io.listguard.server.bucket.rows.RowAddress;
import io.listguard.server.bucket.rows.StagingKeys;
import io.listguard.server.bucket.write.ClaimAttempt;
import io.listguard.server.bucket.write.ClaimSender;
import io.listguard.server.index.coordinator.Transaction;
import io.listguard.server.index.format.Rows;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * Starts the copies and markers of many small directories with shared claim rows.
 *
 * <p>Invariant: that of {@link Relocator}. Each directory is in a subtree that was found free, and
 * each claim commits only if its key is still unowned and its slot and path are unchanged.
 */
final class SubtreeClaimer {
  private final ClaimSender sender;
  private final List<ClaimAttempt> attempts = new ArrayList<>();
  private long observedNanos;

  SubtreeClaimer(ClaimSender sender, long nowNanos) {
    this.sender = sender;
    observedNanos = nowNanos;
  }

  /** Returns whether no key of {@code view} needs a check beyond those of {@code inspector}. */
  static boolean canClaim(DirectoryView view, KeyInspector inspector) {
    return inspector.isFree()
        && StoreProbe.isWithinKeyLimit(view.prefix())
        && view.slots().entrySet().stream()
            .allMatch(slot -> canClaim(view.prefix(), slot.getKey(), slot.getValue().getEntry()));
  }

  private static boolean canClaim(String prefix, String name, Entry entry) {
    return !entry.hasFile()
        || (!StagingKeys.isNaturalKey(entry.getFile().getObjectKey())
            && !name.equals(Relocator.SUCCESS_NAME)
            && !WorkRecorder.isTemporaryName(name)
            && StoreProbe.isWithinKeyLimit(prefix + name));
  }

  /** Adds the files of a directory that passed {@link #canClaim}. Each claim deletes its tasks. */
  void addFiles(
      DirectoryView view, Multimap<String, RowAddress> tasksByName, KeyInspector inspector) {
    for (String name : view.slots().keySet()) {
      if (view.getSlot(name).getEntry().hasFile()) {
        addAttempt(
            view,
            name,
            inspector,
            transaction -> {
              view.requireUnchanged(transaction, name);
              tasksByName.get(name).forEach(task -> task.delete(transaction));
            });
      }
    }
  }

  /** Adds the marker of an empty directory that has neither a marker row nor a marker task. */
  void addMarker(DirectoryView view, KeyInspector inspector) {
    addAttempt(view, ReconcilerKeys.MARKER_NAME, inspector, transaction -> {});
  }

  private void addAttempt(
      DirectoryView view, String name, KeyInspector inspector, Consumer<Transaction> change) {
    if (inspector.getObservationNanos() - observedNanos < 0) {
      observedNanos = inspector.getObservationNanos();
    }
    attempts.add(
        sender.createWrite(view, name, view.prefix() + name, change.andThen(view::requireUnmoved)));
  }

  /** Returns the keys whose claims were committed. */
  CompletableFuture<Set<String>> startAttempts() {
    attempts.sort(Comparator.comparing(ClaimAttempt::key, Rows::compareText));
    return sender
        .startSubtreeAttempts(attempts, observedNanos)
        .thenApply(started -> new HashSet<>(Lists.transform(started, ClaimAttempt::key)));
  }
}
