package io.listguard.server.reconciler;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import io.listguard.common.Futures;
import io.listguard.protocol.NamespacePath;
import io.listguard.protocol.RequestException;
import io.listguard.protocol.wire.BackupSlot;
import io.listguard.protocol.wire.DirectoryEntry.MarkerState;
import io.listguard.protocol.wire.Entry;
import io.listguard.protocol.wire.ErrorCode;
import io.listguard.protocol.wire.RestoredPage;
import io.listguard.server.bucket.marker.MarkerRows;
import io.listguard.server.bucket.proto.Marker;
import io.listguard.server.bucket.queue.WorkRecorder;
import io.listguard.server.bucket.rows.ReconcilerKeys;
import io.listguard.server.bucket.rows.StagingKeys;
import io.listguard.server.index.coordinator.DirectoryRead;
import io.listguard.server.index.coordinator.Index;
import io.listguard.server.index.coordinator.Transaction;
import io.listguard.server.index.format.DirectoryIds;
import io.listguard.server.index.format.Rows;
import io.listguard.server.index.format.SlotKey;
import io.listguard.server.index.proto.NamedSlot;
import io.listguard.server.index.proto.Removal;
import io.listguard.server.index.proto.Slot;
import io.listguard.server.namespace.Lineages;
import io.listguard.server.namespace.NamespaceChange;
import io.listguard.server.namespace.PathResolver;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * Writes pages of a restore in one transaction. It skips the slots that an earlier copy of the
 * request, or another worker, has written.
 */
final class RestoredPageWriter {
  private static final int MIN_BULK_SLOT_COUNT = 256;

  private final Index index;
  private final ReconcilerKeys rowKeys;
  private final WorkRecorder recorder;
  private final List<RestoredPage> pages;
  private final List<Long> subdirectoryIds = new ArrayList<>();
  private long nextDirectoryNumber;

  /** Workers share their ancestors, whose locks would make them conflict for nothing. */
  private boolean hasWrites;

  /** Throws if a page is invalid. */
  RestoredPageWriter(
      Index index, ReconcilerKeys rowKeys, WorkRecorder recorder, List<RestoredPage> pages) {
    this.index = index;
    this.rowKeys = rowKeys;
    this.recorder = recorder;
    this.pages = pages;
    if (pages.stream().map(RestoredPage::getDirectoryId).distinct().count() < pages.size()) {
      throw new RequestException(ErrorCode.INVALID_ARGUMENT, "pages repeat a directory_id");
    }
    pages.forEach(RestoredPageWriter::checkPage);
  }

  private static void checkPage(RestoredPage page) {
    if (!getNames(page).stream().allMatch(NamespacePath::isValidName)) {
      throw new RequestException(ErrorCode.INVALID_ARGUMENT, "slots must have valid names");
    }
    if (!page.getReleasedKeysList().stream().allMatch(StagingKeys::isStagingKey)) {
      throw new RequestException(
          ErrorCode.INVALID_ARGUMENT, "released_keys must start with " + StagingKeys.PREFIX);
    }
  }

  private static List<String> getNames(RestoredPage page) {
    return Lists.transform(page.getSlotsList(), BackupSlot::getName);
  }

  /** Returns the ids of the subdirectories, in the order of the pages and of their slots. */
  CompletableFuture<List<Long>> writePages(Consumer<Transaction> precondition) {
    return Futures.mapAll(
            pages, page -> index.splitIfLarge(page.getDirectoryId(), page.getExpectedSlotCount()))
        .thenCompose(unused -> index.takeTimestamp())
        .thenCompose(now -> writePages(precondition, now));
  }

  private CompletableFuture<List<Long>> writePages(Consumer<Transaction> precondition, long now) {
    long directoryCount =
        pages.stream()
            .flatMap(page -> page.getSlotsList().stream())
            .filter(slot -> slot.getEntry().hasDirectory())
            .count();
    return Futures.mapAll(
            pages,
            page ->
                index.getDirectories().getSlots(page.getDirectoryId(), getNames(page), now, now))
        .thenCompose(
            reads ->
                index
                    .allocateNumbers((int) directoryCount)
                    .thenComposeAsync(
                        firstNumber -> {
                          nextDirectoryNumber = firstNumber;
                          Transaction transaction = beginTransaction();
                          precondition.accept(transaction);
                          for (int i = 0; i < pages.size(); i++) {
                            addPage(transaction, pages.get(i), reads.get(i), now);
                          }
                          return hasWrites ? transaction.commit() : completedFuture(now);
                        },
                        index.getScheduler()))
        .thenApply(unused -> subdirectoryIds);
  }

  /** Only a background transaction packs runs of files, and only a small one waits for others. */
  private Transaction beginTransaction() {
    return pages.stream().mapToInt(RestoredPage::getSlotsCount).sum() >= MIN_BULK_SLOT_COUNT
        ? index.beginBackgroundTransaction()
        : index.beginTransaction();
  }

  private void addPage(
      Transaction transaction, RestoredPage page, DirectoryRead current, long readTimestamp) {
    long directoryId = page.getDirectoryId();
    Map<String, NamedSlot> existingSlots = Maps.uniqueIndex(current.slots(), NamedSlot::getName);
    for (BackupSlot restored : page.getSlotsList()) {
      var key = new SlotKey(directoryId, restored.getName());
      Slot existing = requireNonNull(existingSlots.get(key.name())).getSlot();
      Entry entry;
      if (existing.getVersion() == 0) {
        transaction.requireEmptySince(key, readTimestamp);
        entry = writeSlot(transaction, key, restored);
      } else {
        transaction.requireVersion(key, existing.getVersion());
        entry = existing.getEntry();
        updateSlot(transaction, key, entry, restored.getEntry());
      }
      if (entry.hasDirectory()) {
        subdirectoryIds.add(entry.getDirectory().getDirectoryId());
      } else if (!entry.getFile().getObjectKey().equals(page.getPrefix() + key.name())) {
        recorder.addSlotTask(transaction, key, Duration.ZERO);
      }
    }
    page.getMarkerEtagsByKeyMap()
        .forEach(
            (key, etag) ->
                MarkerRows.putMarker(
                    transaction,
                    rowKeys,
                    directoryId,
                    key,
                    Marker.newBuilder()
                        .setEtag(etag)
                        .setAdopted(!(page.getHasOwnMarker() && key.equals(page.getPrefix())))));
    if (page.getReleasedKeysCount() > 0) {
      recorder.releaseObjects(
          transaction,
          transaction.getLayout(directoryId).getShardPartition(0),
          Maps.toMap(page.getReleasedKeysList(), key -> ""));
    }
    if (page.getMarkImported() && current.merged()) {
      transaction.markImported(directoryId);
    }
    if (page.getSlotsCount() == 0) {
      queueMarkerTask(transaction, directoryId);
    }
    hasWrites |=
        page.getSlotsCount() == 0
            || page.getMarkImported()
            || page.getMarkerEtagsByKeyCount() + page.getReleasedKeysCount() > 0;
  }

  private void updateSlot(Transaction transaction, SlotKey key, Entry existing, Entry restored) {
    if (existing.getKindCase() != restored.getKindCase()
        || !existing.getFile().getObjectKey().equals(restored.getFile().getObjectKey())) {
      throw new RequestException(
          ErrorCode.PRECONDITION_FAILED,
          "The bucket has changed at '"
              + key.name()
              + "' since an earlier attempt; restore into a new cluster");
    }
    if (restored.getDirectory().getMarkerState() == MarkerState.MARKED
        && existing.getDirectory().getMarkerState() == MarkerState.UNMARKED) {
      Entry.Builder marked = existing.toBuilder();
      marked.getDirectoryBuilder().setMarkerState(MarkerState.MARKED);
      transaction.putEntry(key, marked.build());
      hasWrites = true;
    }
  }

  private Entry writeSlot(Transaction transaction, SlotKey key, BackupSlot slot) {
    hasWrites = true;
    Entry entry = Lineages.clearLineage(slot.getEntry());
    if (entry.hasDirectory()) {
      boolean backed = !entry.getDirectory().getBackingPrefix().isEmpty();
      long id = DirectoryIds.create(nextDirectoryNumber++, backed, transaction.getPartition(key));
      entry =
          entry.toBuilder()
              .setDirectory(entry.getDirectory().toBuilder().setDirectoryId(id))
              .build();
      PathResolver.putLink(transaction, id, key);
      if (!slot.getNeedsNoMarker()) {
        queueMarkerTask(transaction, id);
      }
    } else if (!entry.hasFile()) {
      transaction.putTombstone(key, Rows.parse(Removal.parser(), slot.getRemoval()));
      return entry;
    } else if (!entry.getFile().getObjectKey().isEmpty()) {
      recorder.recordChange(transaction, new NamespaceChange.Adopted(key, entry));
    }
    transaction.putEntry(key, entry);
    return entry;
  }

  private void queueMarkerTask(Transaction transaction, long directoryId) {
    recorder.addSlotTask(
        transaction, new SlotKey(directoryId, ReconcilerKeys.MARKER_NAME), Duration.ZERO);
  }
}
