package io.listguard.server.reconciler.copy;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.Multimap;
import com.google.protobuf.ByteString;
import io.listguard.common.Futures;
import io.listguard.common.Scheduler;
import io.listguard.protocol.wire.DirectoryEntry;
import io.listguard.protocol.wire.Entry;
import io.listguard.protocol.wire.FileEntry;
import io.listguard.server.bucket.ReconcilerConfig;
import io.listguard.server.bucket.proto.SlotTask;
import io.listguard.server.bucket.queue.PendingSlot;
import io.listguard.server.bucket.queue.Problems;
import io.listguard.server.bucket.queue.WorkRecorder;
import io.listguard.server.bucket.read.StoreClock;
import io.listguard.server.bucket.read.StoreProbe;
import io.listguard.server.bucket.rows.ChangeBatch;
import io.listguard.server.bucket.rows.CopyOrigin;
import io.listguard.server.bucket.rows.DirectoryView;
import io.listguard.server.bucket.rows.DirectoryViewReader;
import io.listguard.server.bucket.rows.ReconcilerKeys;
import io.listguard.server.bucket.rows.RowAddress;
import io.listguard.server.bucket.rows.RowFinder;
import io.listguard.server.bucket.rows.StagingKeys;
import io.listguard.server.bucket.rows.StoredRow;
import io.listguard.server.bucket.write.ClaimAttempt;
import io.listguard.server.bucket.write.ClaimSender;
import io.listguard.server.bucket.write.CopyAttributes;
import io.listguard.server.importer.DirectChanges;
import io.listguard.server.index.coordinator.Index;
import io.listguard.server.index.coordinator.Transaction;
import io.listguard.server.index.format.DirectoryIds;
import io.listguard.server.index.proto.NamedSlot;
import io.listguard.server.index.proto.Slot;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;

/**
 * Starts the copy of each file to its natural key.
 *
 * <p>Invariant: a copy overwrites nothing and lands neither under nor above a locked prefix. Its
 * key is found unowned and then absent from the store, and the claim commits only if the key is
 * still unowned and the file's slot and path are unchanged. No other file can have claimed the key
 * in between.
 */
public record Relocator(
    Scheduler scheduler,
    ReconcilerConfig config,
    Index index,
    WorkRecorder recorder,
    RowFinder rowFinder,
    DirectoryViewReader views,
    StoreProbe probe,
    StoreClock clock,
    DirectChanges directChanges,
    ClaimSender sender) {
  static final String SUCCESS_NAME = "_SUCCESS";

  /**
   * A tool that uploads a tree concurrently may commit {@code _SUCCESS} just before its siblings.
   */
  private static final Duration CONCURRENT_UPLOAD_MARGIN = Duration.ofSeconds(5);

  /** The check is repeated at every scan, and usually ends at its first file. */
  private static final int OUTPUT_CHECK_PAGE_SIZE = 256;

  KeyInspector createInspector() {
    return new KeyInspector(rowFinder, probe);
  }

  public CompletableFuture<Void> relocateFiles(
      DirectoryView view, List<PendingSlot> files, ChangeBatch changes) {
    return new Relocation(
            view,
            files,
            changes,
            (transaction, file) -> file.row().delete(transaction),
            createInspector())
        .run()
        .thenRun(() -> {});
  }

  /**
   * Moves {@code files}, which are back at keys that no longer have their objects, from their
   * fallback copies to staging keys.
   */
  public CompletableFuture<Void> restoreFiles(DirectoryView view, List<PendingSlot> files) {
    return new Relocation(
            view,
            files,
            new ChangeBatch(index),
            (transaction, file) -> file.row().delete(transaction),
            createInspector())
        .moveToStagingKeys();
  }

  /**
   * Starts the copies that nothing blocks among the slots of {@code view}, and returns the names. A
   * claim supersedes any task of the same slot version. The caller queues tasks for the other
   * files.
   */
  CompletableFuture<Set<String>> relocateUnblockedFiles(
      DirectoryView view, Multimap<String, RowAddress> tasksByName, KeyInspector inspector) {
    Transaction locator = index.beginBackgroundTransaction();
    List<PendingSlot> files = new ArrayList<>();
    view.slots()
        .forEach(
            (name, slot) -> {
              if (DirectoryView.needsCopy(slot.getEntry(), view.prefix() + name)
                  && !WorkRecorder.isTemporaryName(name)) {
                var row =
                    new StoredRow(
                        ReconcilerKeys.locateSlotTask(locator, view.getSlotKey(name)),
                        ByteString.EMPTY);
                files.add(new PendingSlot(row, name, SlotTask.getDefaultInstance()));
              }
            });
    BiConsumer<Transaction, PendingSlot> deleteTask =
        (transaction, file) ->
            tasksByName.get(file.name()).forEach(task -> task.delete(transaction));
    var discardedChanges = new ChangeBatch(index);
    return new Relocation(view, files, discardedChanges, deleteTask, inspector)
        .run()
        .thenApply(
            started ->
                started.stream()
                    .map(attempt -> attempt.claim().getWrite().getName())
                    .collect(Collectors.toSet()));
  }

  /** Narrows the files of one directory down to those that can be copied now. */
  private final class Relocation {
    private final DirectoryView view;
    private final ChangeBatch changes;
    private final KeyInspector inspector;
    private final BiConsumer<Transaction, PendingSlot> deleteTask;
    private final Map<String, PendingSlot> candidates = new LinkedHashMap<>();
    private final List<ClaimAttempt> attempts = new ArrayList<>();
    private Map<String, FileEntry> fallbackSources = Map.of();

    Relocation(
        DirectoryView view,
        List<PendingSlot> files,
        ChangeBatch changes,
        BiConsumer<Transaction, PendingSlot> deleteTask,
        KeyInspector inspector) {
      this.inspector = inspector;
      this.deleteTask = deleteTask;
      this.view = view;
      this.changes = changes;
      // In partition order, so that a batch of claims involves few partitions.
      files.stream()
          .filter(this::hasSettledSource)
          .sorted(Comparator.comparingInt(file -> file.row().address().partition()))
          .forEach(file -> candidates.put(view.prefix() + file.name(), file));
    }

    /** Within the lag bound of a direct overwrite, a copy could still read the replaced version. */
    private boolean hasSettledSource(PendingSlot file) {
      return !occupiesNaturalKey(file)
          || clock.isSettled(
              view.directory().getRenameSecond(view.getSlot(file.name()).getEntry()));
    }

    /** Returns the attempts that were started. */
    CompletableFuture<List<ClaimAttempt>> run() {
      if (candidates.isEmpty()) {
        return completedFuture(List.of());
      }
      return inspector
          .isPrefixLocked(view.prefix())
          .thenCompose(
              locked ->
                  locked
                      ? completedFuture(List.of())
                      : readFallbackSources().thenCompose(unused -> claimFreeKeys()));
    }

    CompletableFuture<Void> moveToStagingKeys() {
      return readFallbackSources()
          .thenCompose(
              unused -> {
                candidates.values().forEach(this::moveToStagingKey);
                return sender.startAttempts(
                    Lists.transform(attempts, List::of),
                    scheduler.nanoTime(),
                    view::requireUnmoved);
              })
          .thenRun(() -> {});
    }

    private CompletableFuture<Void> readFallbackSources() {
      return directChanges
          .getRenamedSources()
          .findFallbackSources(view, candidates.values().stream().map(PendingSlot::name).toList())
          .thenAccept(sources -> fallbackSources = sources);
    }

    private CompletableFuture<List<ClaimAttempt>> claimFreeKeys() {
      List.copyOf(candidates.keySet()).stream()
          .filter(key -> !StoreProbe.isWithinKeyLimit(key))
          .forEach(key -> rejectCopy(key, Problems.describeLongKey(key)));
      return deferEarlySuccessFile()
          .thenCompose(unused -> deferKeysUnderOwnedObject())
          .thenCompose(unused -> deferReferencedKeys())
          .thenCompose(
              unused ->
                  candidates.isEmpty()
                      ? claimAbsentKeys()
                      : sender.runWhenAdmitted(candidates.size(), this::claimAbsentKeys));
    }

    /**
     * MinIO lists nothing under an object's key, so a copy waits for the work under its key too.
     */
    private CompletableFuture<Void> deferReferencedKeys() {
      List<String> keys = List.copyOf(candidates.keySet());
      return inspector
          .findUnreferencedInBackground(keys)
          .thenApply(HashSet::new)
          .thenAccept(
              unreferenced ->
                  keys.stream()
                      .filter(key -> !unreferenced.contains(key))
                      .forEach(this::deferCopy));
    }

    /** MinIO would not list the copy of a file whose source may be what keeps that object owned. */
    private CompletableFuture<Void> deferKeysUnderOwnedObject() {
      List<String> keys =
          List.copyOf(Maps.filterValues(candidates, this::occupiesNaturalKey).keySet());
      if (keys.isEmpty()) {
        return completedFuture(null);
      }
      return rowFinder
          .findOwned(ReconcilerKeys.getAncestorKeys(view.prefix()))
          .thenAccept(
              owned -> {
                if (!owned.isEmpty()) {
                  keys.forEach(this::deferCopy);
                }
              });
    }

    private CompletableFuture<List<ClaimAttempt>> claimAbsentKeys() {
      long observedNanos = inspector.getObservationNanos();
      return inspector
          .observeKeys(view.prefix(), candidates.keySet())
          .thenCompose(
              observation -> {
                observation
                    .objects()
                    .keySet()
                    .forEach(key -> rejectCopy(key, Problems.describeForeignObject(key)));
                candidates.forEach(this::addAttempt);
                return sender.startAttempts(
                    Lists.transform(attempts, List::of), observedNanos, view::requireUnmoved);
              });
    }

    private CompletableFuture<Void> deferEarlySuccessFile() {
      String key = view.prefix() + SUCCESS_NAME;
      if (!candidates.containsKey(key)) {
        return completedFuture(null);
      }
      return areFilesAtNaturalKeys(
              view.directory().entry().getDirectory(),
              view.prefix(),
              view.getSlot(SUCCESS_NAME).getVersion() + CONCURRENT_UPLOAD_MARGIN.toNanos())
          .thenAccept(
              atNaturalKeys -> {
                if (!atNaturalKeys) {
                  deferCopy(key);
                }
              });
    }

    /** A file that waits for long while it occupies another natural key may be part of a cycle. */
    private void deferCopy(String key) {
      PendingSlot file = requireNonNull(candidates.remove(key));
      if (!occupiesNaturalKey(file)) {
        return;
      }
      long blockedTimestamp = file.task().getBlockedTimestamp();
      if (blockedTimestamp == 0) {
        changes.replaceRow(
            file.row(), file.task().toBuilder().setBlockedTimestamp(view.timestamp()).build());
      } else if (view.timestamp() - blockedTimestamp > config.getDeleteDuration().toNanos()) {
        moveToStagingKey(file);
      }
    }

    private void rejectCopy(String key, String problem) {
      PendingSlot file = requireNonNull(candidates.remove(key));
      if (occupiesNaturalKey(file)) {
        moveToStagingKey(file);
      } else {
        file.reportProblem(recorder, changes, problem);
      }
    }

    private boolean occupiesNaturalKey(PendingSlot file) {
      return StagingKeys.isNaturalKey(
          view.getSlot(file.name()).getEntry().getFile().getObjectKey());
    }

    private void moveToStagingKey(PendingSlot file) {
      addAttempt(
          new StagingKeys(config.incarnation())
              .createUnleasedKey(
                  CopyOrigin.ofFile(view.getSlot(file.name()).getEntry()), scheduler.getRandom()),
          file);
    }

    private void addAttempt(String key, PendingSlot file) {
      ClaimAttempt write =
          sender.createWrite(
              view,
              file.name(),
              key,
              transaction -> {
                view.requireUnchanged(transaction, file.name());
                deleteTask.accept(transaction, file);
              });
      attempts.add(
          new ClaimAttempt(
              key,
              write.claim(),
              fallbackSources.getOrDefault(file.name(), write.source()),
              write.change()));
    }
  }

  /**
   * Returns whether the subtree's files, except the uploads after {@code latestVersion}, are at
   * their natural keys.
   */
  private CompletableFuture<Boolean> areFilesAtNaturalKeys(
      DirectoryEntry directory, String prefix, long latestVersion) {
    long id = directory.getDirectoryId();
    CompletableFuture<Boolean> awaitsImport =
        DirectoryIds.isBacked(id) && !directory.getBackingPrefix().equals(prefix)
            ? index
                .takeTimestamp()
                .thenCompose(timestamp -> index.getDirectories().isMerged(id, timestamp))
            : completedFuture(false);
    return awaitsImport.thenCompose(
        merged ->
            merged ? completedFuture(false) : areEntriesAtNaturalKeys(id, prefix, latestVersion));
  }

  /**
   * A rename, an import or a copy also gives a slot a new version, so only that of an upload dates
   * its file.
   */
  private static boolean isUploadAfter(Slot slot, long version) {
    return slot.getVersion() > version
        && slot.getEntry().hasFile()
        && slot.getEntry().getFile().getRenameEpochSecond() == 0
        && CopyAttributes.isClientUpload(slot.getEntry().getFile());
  }

  private CompletableFuture<Boolean> areEntriesAtNaturalKeys(
      long directoryId, String prefix, long latestVersion) {
    return views.scanSlots(
        directoryId,
        /* tombstones= */ false,
        OUTPUT_CHECK_PAGE_SIZE,
        page -> {
          Queue<NamedSlot> subdirectories = new ArrayDeque<>();
          for (NamedSlot named : page) {
            Entry entry = named.getSlot().getEntry();
            if (named.getName().equals(SUCCESS_NAME)
                || WorkRecorder.isTemporaryName(named.getName())
                || isUploadAfter(named.getSlot(), latestVersion)) {
              continue;
            }
            if (entry.hasDirectory()) {
              subdirectories.add(named);
            } else if (DirectoryView.needsCopy(entry, prefix + named.getName())) {
              return completedFuture(false);
            }
          }
          var atNaturalKeys = new AtomicBoolean(true);
          return Futures.repeatWhile(
                  () -> {
                    NamedSlot child = subdirectories.poll();
                    if (child == null) {
                      return completedFuture(false);
                    }
                    return areFilesAtNaturalKeys(
                            child.getSlot().getEntry().getDirectory(),
                            prefix + child.getName() + "/",
                            latestVersion)
                        .thenAccept(atNaturalKeys::set)
                        .thenApply(unused -> atNaturalKeys.get());
                  })
              .thenApply(unused -> atNaturalKeys.get());
        });
  }
}
