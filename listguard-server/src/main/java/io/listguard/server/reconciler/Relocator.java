package io.listguard.server.reconciler;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.listguard.common.Futures;
import io.listguard.protocol.wire.Entry;
import io.listguard.server.transaction.proto.NamedSlot;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Starts the copy of each file to its natural key.
 *
 * <p>Invariant: a copy overwrites nothing and lands under no held prefix. Its key is found unowned
 * and then absent from the store, and the claim commits only if the key is still unowned and the
 * file's slot and path are unchanged. No other file can have claimed the key in between.
 */
record Relocator(ReconcilerContext context, ClaimSender sender) {
  private static final String SUCCESS_NAME = "_SUCCESS";

  /** Allows for the clocks of the nodes that dated {@code _SUCCESS} and its siblings. */
  private static final long MODIFICATION_TIME_MARGIN_MILLIS = 5000;

  static boolean isDisplaced(Entry entry, String naturalKey) {
    return entry.hasFile() && !entry.getFile().getObjectKey().equals(naturalKey);
  }

  CompletableFuture<Void> relocateFiles(
      DirectoryView view, List<PendingSlot> files, ChangeBatch changes) {
    if (files.isEmpty()) {
      return completedFuture(null);
    }
    return context
        .rows()
        .isHeld(view.prefix())
        .thenCompose(
            held -> held ? completedFuture(null) : new Relocation(view, files, changes).run());
  }

  /** Narrows the files of one directory down to those that can be copied now. */
  private final class Relocation {
    private final DirectoryView view;
    private final ChangeBatch changes;
    private final Map<String, PendingSlot> candidates = new LinkedHashMap<>();
    private final List<ClaimAttempt> attempts = new ArrayList<>();

    Relocation(DirectoryView view, List<PendingSlot> files, ChangeBatch changes) {
      this.view = view;
      this.changes = changes;
      // In partition order, so that a batch of claims involves few partitions.
      files.stream()
          .sorted(Comparator.comparingInt(file -> file.row().address().partition()))
          .forEach(file -> candidates.put(view.prefix() + file.name(), file));
    }

    CompletableFuture<Void> run() {
      List.copyOf(candidates.keySet()).stream()
          .filter(key -> !StoreProbe.isWithinKeyLimit(key))
          .forEach(key -> reject(key, Problems.describeLongKey(key)));
      return deferEarlySuccessFile()
          .thenCompose(
              unused -> context.rows().findRows(candidates.keySet(), context.schema()::locateOwned))
          .thenAccept(owned -> owned.keySet().forEach(this::defer))
          .thenCompose(unused -> context.probe().observeKeys(view.prefix(), candidates.keySet()))
          .thenCompose(
              observation -> {
                observation
                    .objects()
                    .keySet()
                    .forEach(key -> reject(key, Problems.describeForeignObject(key)));
                candidates.forEach(this::addAttempt);
                return sender.startAttempts(attempts, view::requireUnmoved);
              });
    }

    private CompletableFuture<Void> deferEarlySuccessFile() {
      String key = view.prefix() + SUCCESS_NAME;
      if (!candidates.containsKey(key)) {
        return completedFuture(null);
      }
      long createdMillis = view.getSlot(SUCCESS_NAME).getEntry().getModificationTimeMillis();
      return isOutputInPlace(
              view.directory().getId(),
              view.prefix(),
              createdMillis + MODIFICATION_TIME_MARGIN_MILLIS)
          .thenAccept(
              inPlace -> {
                if (!inPlace) {
                  defer(key);
                }
              });
    }

    /** A file that waits for long while it occupies another natural key may be part of a cycle. */
    private void defer(String key) {
      PendingSlot file = requireNonNull(candidates.remove(key));
      if (!occupiesNaturalKey(file)) {
        return;
      }
      long blockedTimestamp = file.task().getBlockedTimestamp();
      if (blockedTimestamp == 0) {
        changes.replaceRow(
            file.row(), file.task().toBuilder().setBlockedTimestamp(view.timestamp()).build());
      } else if (view.timestamp() - blockedTimestamp > context.config().getDeleteTime().toNanos()) {
        moveToStagingKey(file);
      }
    }

    private void reject(String key, String problem) {
      PendingSlot file = requireNonNull(candidates.remove(key));
      if (occupiesNaturalKey(file)) {
        moveToStagingKey(file);
      } else {
        file.reportProblem(context, changes, problem);
      }
    }

    private boolean occupiesNaturalKey(PendingSlot file) {
      return StagingKeys.isNaturalKey(
          view.getSlot(file.name()).getEntry().getFile().getObjectKey());
    }

    private void moveToStagingKey(PendingSlot file) {
      addAttempt(
          new StagingKeys(context.config().incarnation())
              .createUnleasedKey(context.scheduler().getRandom()),
          file);
    }

    private void addAttempt(String key, PendingSlot file) {
      attempts.add(
          ClaimAttempt.createWrite(
              context,
              view,
              file.name(),
              key,
              transaction -> {
                view.requireUnchanged(transaction, file.name());
                file.row().delete(transaction);
              }));
    }
  }

  /** Returns whether the subtree's files up to {@code latestMillis} are at their natural keys. */
  private CompletableFuture<Boolean> isOutputInPlace(
      long directoryId, String prefix, long latestMillis) {
    return context.scanSlots(
        directoryId,
        /* tombstones= */ false,
        page -> {
          Queue<NamedSlot> subdirectories = new ArrayDeque<>();
          for (NamedSlot named : page) {
            Entry entry = named.getSlot().getEntry();
            if (named.getName().equals(SUCCESS_NAME)
                || WorkRecorder.isTemporaryName(named.getName())
                || entry.getModificationTimeMillis() > latestMillis) {
              continue;
            }
            if (entry.hasDirectory()) {
              subdirectories.add(named);
            } else if (isDisplaced(entry, prefix + named.getName())) {
              return completedFuture(false);
            }
          }
          var inPlace = new AtomicBoolean(true);
          return Futures.repeatWhile(
                  () -> {
                    NamedSlot child = subdirectories.poll();
                    if (child == null) {
                      return completedFuture(false);
                    }
                    long childId = child.getSlot().getEntry().getDirectory().getDirectoryId();
                    return isOutputInPlace(childId, prefix + child.getName() + "/", latestMillis)
                        .thenAccept(inPlace::set)
                        .thenApply(unused -> inPlace.get());
                  })
              .thenApply(unused -> inPlace.get());
        });
  }
}
