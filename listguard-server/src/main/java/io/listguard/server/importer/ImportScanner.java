package io.listguard.server.importer;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import io.listguard.common.ConcurrencyLimiter;
import io.listguard.common.Futures;
import io.listguard.common.Scheduler;
import io.listguard.objectstore.ListPage;
import io.listguard.objectstore.ListRequest;
import io.listguard.objectstore.ObjectSummary;
import io.listguard.protocol.wire.Entry;
import io.listguard.server.bucket.marker.MarkerFinder;
import io.listguard.server.bucket.marker.MarkerRows;
import io.listguard.server.bucket.proto.ImportTask;
import io.listguard.server.bucket.proto.RetainedTombstone;
import io.listguard.server.bucket.queue.ReconcilerMonitor;
import io.listguard.server.bucket.queue.WorkRecorder;
import io.listguard.server.bucket.read.HiddenObjectRegistry;
import io.listguard.server.bucket.read.ListedKeyBuffer;
import io.listguard.server.bucket.read.StoreClock;
import io.listguard.server.bucket.read.StoreFilter;
import io.listguard.server.bucket.read.StoreProbe;
import io.listguard.server.bucket.rows.ReconcilerKeys;
import io.listguard.server.bucket.rows.RetainedTombstones;
import io.listguard.server.bucket.rows.RowFinder;
import io.listguard.server.bucket.rows.StoredRow;
import io.listguard.server.index.common.ConflictException;
import io.listguard.server.index.coordinator.DirectoryReader;
import io.listguard.server.index.coordinator.Index;
import io.listguard.server.index.coordinator.Transaction;
import io.listguard.server.index.format.SlotKey;
import io.listguard.server.index.format.Table;
import io.listguard.server.index.proto.Slot;
import io.listguard.server.namespace.NamespaceService;
import io.listguard.server.namespace.StoreView;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Continues the scan of one prefix, and adopts what it shows under the observation rule.
 *
 * <p>Invariant: the entries of a batch of pages commit with the scan's position, and the directory
 * becomes authoritative only after the last page. Every commit requires the task's row to be
 * unchanged, so a scan that another node has taken over inserts nothing.
 */
public record ImportScanner(
    Scheduler scheduler,
    NamespaceService namespace,
    Index index,
    ReconcilerKeys rowKeys,
    WorkRecorder recorder,
    RowFinder rowFinder,
    StoreProbe probe,
    StoreClock clock,
    ReconcilerMonitor monitor,
    RetainedTombstones retainedTombstones,
    StoreFilter filter,
    HiddenObjectRegistry hiddenObjects,
    ConcurrencyLimiter adoptionLimiter) {
  /** After this many batches, other imports get their turn. */
  private static final int MAX_BATCHES_PER_RUN = 64;

  /** A commit in a split directory costs two log appends per shard, whatever its size. */
  private static final int MAX_PAGES_PER_BATCH = 4;

  private static final int MAX_COMMIT_ATTEMPTS = 4;
  private static final Duration INITIAL_RETRY_DELAY = Duration.ofMillis(20);
  private static final Duration MAX_RETRY_DELAY = Duration.ofMillis(100);
  private static final Duration SNAPSHOT_POLL_INTERVAL = Duration.ofSeconds(1);

  /** Consecutive pages that the store showed after the timestamp {@code since}. */
  private record Batch(ListPage listing, long since) {}

  /**
   * Continues the scan of the task in {@code row}, and returns the task's row if the scan is
   * complete.
   *
   * @param merged false for a repeated import of an authoritative directory
   * @param cutoff objects that the store dates after this second are a direct writer's, and are
   *     skipped
   */
  CompletableFuture<Optional<StoredRow>> continueScan(
      StoredRow row,
      String prefix,
      boolean merged,
      long cutoff,
      Consumer<Transaction> precondition) {
    return new ImportScan(row, prefix, merged, cutoff, precondition).run();
  }

  /**
   * A {@code requested} import would truncate the log before a large snapshot has arrived, so that
   * its replica never catches up. A prefix lock does not wait, because it blocks copies.
   */
  CompletableFuture<Void> awaitSnapshotTransfers(boolean requested) {
    return Futures.repeatWhile(
        () ->
            requested && index.isSendingSnapshot()
                ? scheduler.sleep(SNAPSHOT_POLL_INTERVAL).thenApply(unused -> true)
                : completedFuture(false));
  }

  /** One run of a scan. */
  private final class ImportScan {
    private final ImportTask.Builder task;
    private final String prefix;
    private final boolean merged;
    private final long cutoff;
    private final Consumer<Transaction> precondition;
    private final ListRequest firstRequest;

    /** The names of the current batch whose slots do not account for what the store shows. */
    private final Map<String, Slot> mismatchedSlots = new LinkedHashMap<>();

    private BatchLister lister;
    private StoredRow row;

    ImportScan(
        StoredRow row,
        String prefix,
        boolean merged,
        long cutoff,
        Consumer<Transaction> precondition) {
      this.row = row;
      this.task = row.parse(ImportTask.parser()).toBuilder();
      this.prefix = prefix;
      this.merged = merged;
      this.cutoff = cutoff;
      this.precondition = precondition;
      String resumeAfter = task.getResumeAfter();
      firstRequest =
          ListRequest.ofDirectory(prefix)
              .withStartAfter(resumeAfter.isEmpty() ? "" : prefix + resumeAfter);
      lister = createLister();
    }

    private BatchLister createLister() {
      return new BatchLister(probe::listPage, firstRequest, MAX_PAGES_PER_BATCH);
    }

    private CompletableFuture<Batch> restartListing() {
      lister = createLister();
      return listBatch();
    }

    CompletableFuture<Optional<StoredRow>> run() {
      if (!StoreProbe.isWithinKeyLimit(prefix)) {
        return completedFuture(Optional.of(row));
      }
      return listBatch()
          .thenCompose(
              batch ->
                  index
                      .splitIfLarge(task.getDirectoryId(), batch.listing().getKeyCount())
                      // The new shards have no history against which to check an earlier listing.
                      .thenCompose(split -> split ? restartListing() : completedFuture(batch)))
          .thenCompose(
              batch ->
                  recordStart(batch.since())
                      .thenComposeAsync(unused -> importBatches(batch, 1), scheduler));
    }

    private CompletableFuture<Void> recordStart(long since) {
      if (task.getScanStartTimestamp() != 0) {
        return completedFuture(null);
      }
      task.setScanStartTimestamp(since);
      if (!merged || !isRequested()) {
        return completedFuture(null);
      }
      return index
          .getDirectories()
          .scanPage(task.getDirectoryId(), /* tombstones= */ false, "", 1, since)
          .thenAccept(
              page -> task.setOnlyNewFiles(page.slots().isEmpty() && page.resumeAfter() == null));
    }

    /** Imports {@code batch} and its successors. Each is listed while its predecessor commits. */
    private CompletableFuture<Optional<StoredRow>> importBatches(Batch batch, int batchNumber) {
      if (batch.listing().nextContinuationToken() == null) {
        return importBatch(batch).thenCompose(unused -> finishScan());
      }
      if (batchNumber == MAX_BATCHES_PER_RUN) {
        return importBatch(batch).thenApply(unused -> Optional.empty());
      }
      long startNanos = scheduler.nanoTime();
      CompletableFuture<Batch> nextBatch = listBatch();
      return importBatch(batch)
          .thenCompose(
              unused ->
                  isRequested()
                      ? scheduler.yieldToCallers(
                          Duration.ofNanos(scheduler.nanoTime() - startNanos))
                      : completedFuture(null))
          .thenCompose(unused -> nextBatch)
          .thenComposeAsync(next -> importBatches(next, batchNumber + 1), scheduler);
    }

    private CompletableFuture<Batch> listBatch() {
      return awaitSnapshotTransfers(isRequested())
          .thenCompose(unused -> index.takeTimestamp())
          .thenCompose(since -> lister.readBatch().thenApply(listing -> new Batch(listing, since)));
    }

    private boolean isRequested() {
      return Table.IMPORT.contains(row.address().key());
    }

    private CompletableFuture<Void> importBatch(Batch batch) {
      ListPage listing = batch.listing();
      String token = listing.nextContinuationToken();
      Map<String, Entry> children = StoreView.getChildren(prefix, listing);
      mismatchedSlots.clear();
      String lastKey = StoreProbe.getLastKey(listing);
      if (!lastKey.isEmpty()) {
        task.setResumeAfter(lastKey.substring(prefix.length()));
      }
      if (children.values().stream().anyMatch(Entry::hasDirectory)) {
        task.clearOnlyNewFiles();
      }
      task.setScannedKeyCount(task.getScannedKeyCount() + listing.getKeyCount());
      return (merged ? CompletableFuture.<Void>completedFuture(null) : removeIndexedNames(children))
          .thenCompose(
              unused -> merged ? completedFuture(null) : removeReferencedNames(children, batch))
          .thenCompose(unused -> removeFilteredNames(children, batch))
          .thenCompose(unused -> merged ? completedFuture(null) : retainEarlierRemovals(children))
          .thenCompose(
              unused ->
                  token == null
                      ? completedFuture(null)
                      : findShadowingDirectories(children, lastKey))
          .thenComposeAsync(
              unused ->
                  adoptionLimiter.run(
                      children.size(), () -> adoptUnindexedChildren(children, batch.since(), 0)),
              scheduler)
          .thenCompose(unused -> reportHiddenKeys(children, listing))
          .thenCompose(unused -> checkMismatchedSlots(listing));
    }

    /** Names the keys that a slot hides, and looks for directories that files have replaced. */
    private CompletableFuture<Void> checkMismatchedSlots(ListPage listing) {
      if (mismatchedSlots.isEmpty() || !isRequested() || task.getShallow()) {
        return completedFuture(null);
      }
      List<String> suspects = new ArrayList<>();
      List<CompletableFuture<Void>> checks = new ArrayList<>();
      for (String key : listing.streamKeys().toList()) {
        Slot slot = mismatchedSlots.get(StoreView.getName(prefix, key));
        if (slot != null && slot.hasTombstone() && key.endsWith("/")) {
          checks.add(hiddenObjects.recordSubtree(key));
        } else if (slot != null) {
          suspects.add(key);
          checks.add(DirectoryReplacer.queueIfEmptied(ImportScanner.this, key, slot.getEntry()));
        }
      }
      checks.add(hiddenObjects.recordSuspects(suspects));
      return Futures.runAll(checks, check -> check);
    }

    /**
     * A subdirectory is added as a merged one, so what earlier directories of its path left behind
     * must be retained first, as the prune of their tombstones would have done.
     */
    private CompletableFuture<Void> retainEarlierRemovals(Map<String, Entry> children) {
      List<String> prefixes =
          Maps.filterValues(children, Entry::hasDirectory).keySet().stream()
              .map(name -> prefix + name + "/")
              .toList();
      if (prefixes.isEmpty()) {
        return completedFuture(null);
      }
      return retainedTombstones
          .findPrefixes(ReconcilerKeys.getDirectoryPrefixes(prefix))
          .thenCompose(
              above -> {
                long second =
                    above.values().stream()
                        .mapToLong(RetainedTombstone::getEpochSecond)
                        .max()
                        .orElse(0);
                return retainedTombstones.retainPrefixes(
                    Maps.toMap(prefixes, unused -> second), Set.of());
              });
    }

    private CompletableFuture<Void> removeFilteredNames(Map<String, Entry> children, Batch batch) {
      Predicate<String> isCandidate = key -> children.containsKey(StoreView.getName(prefix, key));
      var candidates =
          new ListPage(
              batch.listing().objects().stream()
                  .filter(object -> isCandidate.test(object.key()))
                  .toList(),
              batch.listing().commonPrefixes().stream().filter(isCandidate).toList(),
              null);
      // Only an operator's import adds the direct writes that an exclusive directory hides.
      return (isRequested() && !task.getShallow() ? filter : filter.withModes())
          .filterPage(candidates, cutoff, batch.since())
          .thenAccept(
              visible -> {
                if (!visible.equals(candidates)) {
                  children.clear();
                  children.putAll(StoreView.getChildren(prefix, visible));
                }
              });
    }

    /** Names what the import cannot add, and what it has added to an authoritative directory. */
    private CompletableFuture<Void> reportHiddenKeys(
        Map<String, Entry> children, ListPage listing) {
      Set<String> suspects = new LinkedHashSet<>(ListedKeyBuffer.findHiddenKeyCandidates(listing));
      listing.objects().stream()
          .map(ObjectSummary::key)
          .filter(
              key ->
                  children
                      .getOrDefault(key.substring(prefix.length()), Entry.getDefaultInstance())
                      .hasDirectory())
          .forEach(suspects::add);
      // If the index has the file "x", it is "x/" that is hidden.
      listing.commonPrefixes().stream()
          .filter(key -> suspects.contains(prefix + StoreView.getName(prefix, key)))
          .forEach(suspects::add);
      Stream<String> addedKeys =
          merged
              ? Stream.of()
              : children.entrySet().stream()
                  .map(
                      child ->
                          prefix + child.getKey() + (child.getValue().hasDirectory() ? "/" : ""));
      return CompletableFuture.allOf(
          hiddenObjects.recordSuspects(suspects),
          hiddenObjects.recordListedKeys(),
          hiddenObjects.recordImported(addedKeys));
    }

    /**
     * Few names of a merged directory are indexed, and the commit checks every slot. So slots are
     * read only after a conflict.
     */
    private CompletableFuture<Void> adoptUnindexedChildren(
        Map<String, Entry> children, long since, int attempt) {
      return Futures.recover(
          adoptChildren(children, since),
          ConflictException.class,
          conflict -> {
            if (attempt + 1 == MAX_COMMIT_ATTEMPTS) {
              throw conflict;
            }
            // The callers that have requested a first-use import keep adopting its names.
            CompletableFuture<Void> reduced =
                task.getShallow()
                    ? new ContendedAdoption(
                            index,
                            namespace.getOverlay(),
                            task.getDirectoryId(),
                            children,
                            since,
                            precondition)
                        .adoptByShard()
                    : Futures.backOff(scheduler, attempt, INITIAL_RETRY_DELAY, MAX_RETRY_DELAY);
            return reduced
                .thenCompose(unused -> removeIndexedNames(children))
                .thenComposeAsync(
                    unused -> adoptUnindexedChildren(children, since, attempt + 1), scheduler);
          });
    }

    private CompletableFuture<Void> removeIndexedNames(Map<String, Entry> children) {
      List<String> names = List.copyOf(children.keySet());
      DirectoryReader directories = index.getDirectories();
      return index
          .takeTimestamp()
          .thenCompose(
              timestamp -> directories.getSlots(task.getDirectoryId(), names, timestamp, timestamp))
          .thenAccept(
              read ->
                  read.slots().stream()
                      .filter(named -> named.getSlot().getVersion() != 0)
                      .forEach(
                          named -> {
                            Entry shown = requireNonNull(children.remove(named.getName()));
                            Entry entry = named.getSlot().getEntry();
                            if (shown.hasDirectory()
                                ? !entry.hasDirectory()
                                : !entry
                                    .getFile()
                                    .getObjectKey()
                                    .equals(prefix + named.getName())) {
                              mismatchedSlots.put(named.getName(), named.getSlot());
                            }
                          }));
    }

    /**
     * An authoritative directory has no tombstones for what an earlier directory left at its path.
     * So a name counts only if the store still shows it after it was found unreferenced.
     */
    private CompletableFuture<Void> removeReferencedNames(
        Map<String, Entry> children, Batch batch) {
      return rowFinder
          .findUnreferenced(children.keySet().stream().map(name -> prefix + name).toList())
          .thenCompose(
              keys ->
                  deferReferencedNames(children, Set.copyOf(keys), batch)
                      .thenCompose(unused -> probe.observeNames(prefix, keys)))
          .thenAccept(
              observation ->
                  children
                      .keySet()
                      .removeIf(name -> observation.findShownForm(prefix + name).isEmpty()));
    }

    /**
     * Defers the import of a referenced name that may also have a direct write. A deferred import
     * ends its run with a {@link ConflictException} until the earlier directory's objects are gone.
     */
    private CompletableFuture<Void> deferReferencedNames(
        Map<String, Entry> children, Set<String> unreferencedKeys, Batch batch) {
      Map<String, Entry> referenced =
          new LinkedHashMap<>(
              Maps.filterKeys(children, name -> !unreferencedKeys.contains(prefix + name)));
      return removeFilteredNames(referenced, batch)
          .thenCompose(
              unused -> {
                if (referenced.isEmpty()) {
                  return completedFuture(null);
                }
                if (DeferredImports.isDeferred(task.build())) {
                  throw new ConflictException(
                      "Work of an earlier directory is pending under '" + prefix + "'");
                }
                return DeferredImports.queueImport(recorder, task.build());
              });
    }

    /** Replaces a file {@code x} by the directory {@code x/} that a later page would show. */
    private CompletableFuture<Void> findShadowingDirectories(
        Map<String, Entry> children, String lastKey) {
      List<String> names =
          children.entrySet().stream()
              .filter(
                  child ->
                      child.getValue().hasFile() && lastKey.startsWith(prefix + child.getKey()))
              .map(Map.Entry::getKey)
              .toList();
      return Futures.mapAll(
              names, name -> namespace.getStoreView().withCutoff(cutoff).lookUp(prefix + name))
          .thenAccept(
              entries -> {
                for (int i = 0; i < names.size(); i++) {
                  String name = names.get(i);
                  entries
                      .get(i)
                      .filter(Entry::hasDirectory)
                      .ifPresent(directory -> children.put(name, directory));
                }
              });
    }

    private CompletableFuture<Void> adoptChildren(Map<String, Entry> children, long since) {
      Transaction transaction = index.beginBackgroundTransaction();
      precondition.accept(transaction);
      StoredRow advanced = row.replace(transaction, task.build());
      if (!merged) {
        // The cutoff of a renamed ancestor applies to its old prefix.
        long second = clock.estimateTime().latestSecond();
        children.replaceAll(
            (name, entry) ->
                entry.hasDirectory()
                    ? entry.toBuilder()
                        .setDirectory(entry.getDirectory().toBuilder().setCutoffEpochSecond(second))
                        .build()
                    : entry);
      }
      return namespace
          .getOverlay()
          .adopt(transaction, task.getDirectoryId(), children, since)
          .thenCompose(
              adopted -> {
                if (!merged) {
                  children
                      .keySet()
                      .forEach(
                          name ->
                              transaction.requireMerged(
                                  new SlotKey(task.getDirectoryId(), name), false));
                  // The rename of an ancestor without a backing prefix would record no prefix lock
                  // for them.
                  adopted.forEach(
                      entry -> recorder.lockBackingPrefix(transaction, entry.getDirectory()));
                  if (!adopted.isEmpty()) {
                    // The directory may have been empty, in which case its marker is now obsolete.
                    recorder.addSlotTask(
                        transaction,
                        new SlotKey(task.getDirectoryId(), ReconcilerKeys.MARKER_NAME),
                        Duration.ZERO);
                  }
                }
                return transaction.commit();
              })
          .thenRun(
              () -> {
                row = advanced;
                monitor.countEvents(ReconcilerMonitor.Event.IMPORTED_ENTRY, children.size());
              });
    }

    /** A prefix lock's scan is the last one, so it also looks at the marker keys that are owned. */
    private CompletableFuture<Optional<StoredRow>> finishScan() {
      if (isRequested()) {
        return adoptMarkers(List.of());
      }
      List<String> keys = MarkerRows.getMarkerKeys(prefix);
      return rowFinder
          .readMarkers(task.getDirectoryId())
          .thenApply(
              rows ->
                  rows.stream()
                      .filter(marker -> keys.contains(MarkerRows.getObjectKey(marker)))
                      .toList())
          .thenCompose(
              indexed ->
                  hasPendingMarkerWork()
                      .thenCompose(
                          pending ->
                              pending ? completedFuture(Optional.empty()) : adoptMarkers(indexed)));
    }

    private CompletableFuture<Boolean> hasPendingMarkerWork() {
      return index
          .takeTimestamp()
          .thenCompose(
              timestamp -> namespace.getPaths().findDirectory(task.getDirectoryId(), timestamp))
          .thenCompose(
              found ->
                  new MarkerFinder(rowFinder, probe, filter)
                      .hasPendingWork(
                          task.getDirectoryId(),
                          prefix,
                          found.isEmpty() || !found.get().path().toPrefix().equals(prefix)));
    }

    /**
     * Adopts the unowned markers and those that have replaced {@code indexed}, and ends the scan.
     */
    private CompletableFuture<Optional<StoredRow>> adoptMarkers(List<StoredRow> indexed) {
      var finder = new MarkerFinder(rowFinder, probe, filter);
      return finder
          .findUnowned(prefix, cutoff)
          .thenCombine(
              finder.findReplacements(indexed, cutoff),
              (unowned, replacements) -> {
                Transaction transaction = index.beginBackgroundTransaction();
                precondition.accept(transaction);
                row.requireUnchanged(transaction);
                indexed.forEach(marker -> marker.requireUnchanged(transaction));
                unowned.forEach(
                    marker -> rowKeys.locateOwnershipRow(marker.key()).requireAbsent(transaction));
                Iterables.concat(unowned, replacements)
                    .forEach(marker -> adoptMarker(transaction, marker));
                if (merged) {
                  transaction.markImported(task.getDirectoryId());
                }
                return transaction;
              })
          .thenCompose(Transaction::commit)
          .thenApply(unused -> Optional.of(row));
    }

    private void adoptMarker(Transaction transaction, ObjectSummary marker) {
      MarkerRows.adoptMarker(
          transaction,
          rowKeys,
          task.getDirectoryId(),
          marker.key(),
          MarkerFinder.describeMarker(marker));
    }
  }
}
