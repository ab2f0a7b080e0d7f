package io.listguard.server.importer;

import com.google.common.collect.Collections2;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.Multimap;
import com.google.common.collect.Multimaps;
import io.listguard.common.Futures;
import io.listguard.objectstore.ObjectMetadata;
import io.listguard.objectstore.ObjectSummary;
import io.listguard.protocol.NamespacePath;
import io.listguard.protocol.wire.Entry;
import io.listguard.protocol.wire.FallbackObject;
import io.listguard.protocol.wire.FallbackRequest;
import io.listguard.protocol.wire.FileEntry;
import io.listguard.protocol.wire.OverlayResponse;
import io.listguard.server.bucket.ReconcilerConfig;
import io.listguard.server.bucket.proto.FallbackCopy;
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
import io.listguard.server.bucket.rows.CopyEtags;
import io.listguard.server.bucket.rows.DirectoryView;
import io.listguard.server.bucket.rows.FallbackCopies;
import io.listguard.server.bucket.rows.ReconcilerKeys;
import io.listguard.server.bucket.rows.RowAddress;
import io.listguard.server.bucket.rows.RowFinder;
import io.listguard.server.bucket.rows.StagingKeys;
import io.listguard.server.index.coordinator.Index;
import io.listguard.server.index.coordinator.Transaction;
import io.listguard.server.index.format.SlotKey;
import io.listguard.server.index.format.Table;
import io.listguard.server.index.proto.NamedSlot;
import io.listguard.server.index.proto.Removal;
import io.listguard.server.index.proto.Slot;
import io.listguard.server.namespace.KeyAbsence;
import io.listguard.server.namespace.Location;
import io.listguard.server.namespace.PathResolver;
import io.listguard.server.namespace.Position;
import io.listguard.server.namespace.StoreRecords;
import io.listguard.server.namespace.StoreTime;
import io.listguard.server.namespace.StoreView;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Function;
import java.util.function.LongPredicate;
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
                findPreservedNames(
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

  /**
   * Returns those of the renamed files {@code names} that have a fallback copy, and whose keys have
   * no version of theirs in {@code objects}.
   */
  public CompletableFuture<Set<String>> findPreservedNames(
      DirectoryView view, Collection<String> names, Map<String, ObjectSummary> objects) {
    return findFallbackCopies(
            view,
            Collections2.filter(
                names,
                name -> {
                  Slot slot = view.getSlot(name);
                  ObjectSummary object = objects.get(slot.getEntry().getFile().getObjectKey());
                  return view.directory().getRenameSecond(slot.getEntry()) != 0
                      && (object == null || wasWrittenWithoutFile(view, name, object));
                }))
        .thenApply(Map::keySet);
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
              && !followsRename(view, suspect.name(), object))) {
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
    long copySecond = slot.getEntry().getFile().getCopyEpochSecond();
    boolean copied =
        copySecond != 0 && !clock.isSettled(copySecond + config.tombstoneRetention().toSeconds());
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
   * Returns the objects that replaced the sources of the renamed files {@code names} before their
   * rename, when the store did not show them yet.
   */
  public CompletableFuture<Map<String, ObjectSummary>> findReplacedSources(
      DirectoryView view, List<String> names) {
    return findCoveredSources(view, names)
        .thenCombine(
            findFallbackCopies(view, names),
            (shown, copies) -> {
              Map<String, ObjectSummary> sources =
                  new LinkedHashMap<>(
                      Maps.transformValues(copies, FallbackCopies::toSourceSummary));
              sources.putAll(shown);
              return Maps.filterEntries(
                  sources,
                  source ->
                      !matchesEntry(source.getValue(), view.getSlot(source.getKey()))
                          && !predatesEntry(source.getValue(), view.getSlot(source.getKey())));
            });
  }

  /**
   * Returns the objects at the old keys of the renamed files {@code names} that precede their
   * rename.
   */
  private CompletableFuture<Map<String, ObjectSummary>> findCoveredSources(
      DirectoryView view, List<String> names) {
    Function<String, String> getSourceKey =
        name -> view.getSlot(name).getEntry().getFile().getObjectKey();
    Map<String, ObjectSummary> sources = new ConcurrentSkipListMap<>();
    return Futures.runAll(
            Multimaps.index(
                    Collections2.filter(
                        names, name -> StagingKeys.isNaturalKey(getSourceKey.apply(name))),
                    name -> ReconcilerKeys.getParentPrefix(getSourceKey.apply(name)))
                .asMap()
                .entrySet(),
            siblings ->
                probe
                    .observeKeys(
                        siblings.getKey(), siblings.getValue().stream().map(getSourceKey).toList())
                    .thenAccept(
                        observation -> {
                          for (String name : siblings.getValue()) {
                            ObjectSummary object =
                                observation.objects().get(getSourceKey.apply(name));
                            if (object != null && !followsRename(view, name, object)) {
                              sources.put(name, object);
                            }
                          }
                        }))
        .thenApply(unused -> sources);
  }

  /**
   * Returns the source to copy for each of the renamed files {@code names} that has a fallback
   * copy. While its old key has a version that precedes the rename, that is the source, up to the
   * date in its {@code rename_epoch_second}.
   */
  public CompletableFuture<Map<String, FileEntry>> findFallbackSources(
      DirectoryView view, Collection<String> names) {
    Map<String, FileEntry> sources = new LinkedHashMap<>();
    return findFallbackCopies(view, names)
        .thenCompose(
            copies -> {
              copies.forEach(
                  (name, copy) -> {
                    FileEntry file = view.getSlot(name).getEntry().getFile();
                    if (copy.getSourceEtag().equals(StoreView.getObjectEtag(file))) {
                      sources.put(name, FallbackCopies.redirectToCopy(file, copy));
                    }
                  });
              return findCoveredSources(view, List.copyOf(sources.keySet()));
            })
        .thenApply(
            covered -> {
              for (String name : covered.keySet()) {
                Entry entry = view.getSlot(name).getEntry();
                sources.put(
                    name,
                    entry.getFile().toBuilder()
                        .setRenameEpochSecond(view.directory().getRenameSecond(entry))
                        .build());
              }
              return sources;
            });
  }

  /** Returns the copy of the latest version that each of the renamed files {@code names} had. */
  private CompletableFuture<Map<String, FallbackCopy>> findFallbackCopies(
      DirectoryView view, Collection<String> names) {
    Map<String, Entry> files =
        Maps.filterValues(
            Maps.toMap(names, name -> view.getSlot(name).getEntry()),
            entry -> StagingKeys.isNaturalKey(entry.getFile().getObjectKey()));
    return new FallbackCopies(new RowFinder(probe.scheduler(), index, rowKeys))
        .findCopies(files.values().stream().map(entry -> entry.getFile().getObjectKey()).toList())
        .thenApply(
            copies -> {
              Map<String, FallbackCopy> selected = new LinkedHashMap<>();
              files.forEach(
                  (name, entry) ->
                      FallbackCopies.selectForFile(
                              copies.get(entry.getFile().getObjectKey()),
                              entry,
                              view.directory().getRenameSecond(entry),
                              findAbsence(view, name))
                          .ifPresent(copy -> selected.put(name, copy)));
              return selected;
            });
  }

  /** Returns another object with the bytes of the version that a reader has not found. */
  public CompletableFuture<OverlayResponse.Builder> findFallbackObject(
      FallbackRequest request, PathResolver paths) {
    if (request.getReadsAttributes()) {
      return findAttributeSource(request, paths).thenApply(DirectChanges::toResponse);
    }
    if (request.getFileEtag().isEmpty()) {
      return findFallbackCopy(request, paths);
    }
    return new CopyEtags(new RowFinder(probe.scheduler(), index, rowKeys))
        .findCopyEtag(request.getObjectKey(), request.getFileEtag())
        .thenCompose(
            etag -> {
              if (etag.isEmpty()) {
                return findFallbackCopy(request, paths);
              }
              FallbackObject copy =
                  FallbackObject.newBuilder()
                      .setObjectKey(request.getObjectKey())
                      .setObjectEtag(etag.get())
                      .build();
              return findFallbackCopy(request.toBuilder().setObjectEtag(etag.get()).build(), paths)
                  .thenApply(
                      response ->
                          response.hasFallbackObject()
                              ? response
                              : OverlayResponse.newBuilder().setFallbackObject(copy));
            });
  }

  /**
   * Returns a fallback copy of the version that a reader has not found. There is none if a direct
   * overwrite preceded the rename, because the file then has the newer bytes. A write while the
   * file was away from its key is no such overwrite.
   */
  private CompletableFuture<OverlayResponse.Builder> findFallbackCopy(
      FallbackRequest request, PathResolver paths) {
    String key = request.getObjectKey();
    return new FallbackCopies(new RowFinder(probe.scheduler(), index, rowKeys))
        .findCopies(List.of(key))
        .thenApply(
            copies ->
                FallbackCopies.selectLatest(
                    copies.get(key), copy -> copy.getSourceEtag().equals(request.getObjectEtag())))
        .thenCompose(
            found ->
                found.isEmpty() || found.get().getCutoffEpochSecond() == 0
                    ? CompletableFuture.completedFuture(toResponse(found))
                    : probe
                        .findObject(key)
                        .thenCompose(
                            shown ->
                                shown.isPresent() && hasLaterBytes(shown.get(), found.get())
                                    ? supersedes(shown.get(), found.get(), request, paths)
                                    : CompletableFuture.completedFuture(false))
                        .thenApply(
                            superseded ->
                                superseded
                                    ? OverlayResponse.newBuilder().setSuperseded(true)
                                    : toResponse(found)));
  }

  /** Returns whether {@code object} is a version of the file of which {@code copy} was made. */
  private CompletableFuture<Boolean> supersedes(
      ObjectSummary object, FallbackCopy copy, FallbackRequest request, PathResolver paths) {
    long second = object.lastModified().getEpochSecond();
    boolean precedesRename = second <= copy.getCutoffEpochSecond();
    return index
        .takeTimestamp()
        .thenCompose(timestamp -> paths.locate(NamespacePath.parse(request.getPath()), timestamp))
        .thenApply(
            location -> {
              if (!(location instanceof Location.File file
                  && file.slot().getEntry().getFile().getObjectKey().equals(object.key()))) {
                return precedesRename;
              }
              Entry entry = file.slot().getEntry();
              long renameSecond = file.position().parent().getRenameSecond(entry);
              // Without a rename, the entry may be that of another file at the old key.
              boolean followsReturn =
                  renameSecond != 0
                      && (file.position().hasKey(object.key()) || second <= renameSecond);
              return (precedesRename || followsReturn)
                  && !KeyAbsence.find(file.position(), entry).contains(second);
            });
  }

  private static OverlayResponse.Builder toResponse(Optional<FallbackCopy> found) {
    var response = OverlayResponse.newBuilder();
    found.ifPresent(
        copy ->
            response
                .getFallbackObjectBuilder()
                .setObjectKey(copy.getStagingKey())
                .setObjectEtag(copy.getStagingEtag()));
    return response;
  }

  private static boolean hasLaterBytes(ObjectSummary object, FallbackCopy copy) {
    return !object.etag().equals(copy.getSourceEtag()) && isLaterVersion(object, copy);
  }

  private static boolean isLaterVersion(ObjectSummary object, FallbackCopy copy) {
    long second = object.lastModified().getEpochSecond();
    return object.etag().equals(copy.getSourceEtag())
        ? second > copy.getSourceEpochSecond()
        : second >= copy.getSourceEpochSecond();
  }

  /**
   * Returns the fallback copy that has the attributes of a renamed file, also if it is back at its
   * key. That key may have a write of the same bytes that is no version of the file.
   */
  private CompletableFuture<Optional<FallbackCopy>> findAttributeSource(
      FallbackRequest request, PathResolver paths) {
    String key = request.getObjectKey();
    NamespacePath path = NamespacePath.parse(request.getPath());
    return new FallbackCopies(new RowFinder(probe.scheduler(), index, rowKeys))
        .findCopies(List.of(key))
        .thenCompose(
            rows -> {
              List<FallbackCopy> copies =
                  rows.get(key).stream()
                      .filter(copy -> copy.getSourceEtag().equals(request.getObjectEtag()))
                      .toList();
              return copies.isEmpty()
                  ? CompletableFuture.completedFuture(Optional.empty())
                  : index
                      .takeTimestamp()
                      .thenCompose(timestamp -> paths.locate(path, timestamp))
                      .thenCompose(
                          location ->
                              selectAttributeSource(
                                  key, key.equals(path.toKey()), location, copies));
            });
  }

  private CompletableFuture<Optional<FallbackCopy>> selectAttributeSource(
      String key, boolean atKey, Location location, List<FallbackCopy> copies) {
    if (location instanceof Location.File file
        && file.slot().getEntry().getFile().getObjectKey().equals(key)) {
      Entry entry = file.slot().getEntry();
      long renameSecond = file.position().parent().getRenameSecond(entry);
      KeyAbsence absence = KeyAbsence.find(file.position(), entry);
      return removeIfSuperseded(
          FallbackCopies.selectForFile(copies, entry, renameSecond, absence),
          second -> (atKey || second <= renameSecond) && !absence.contains(second));
    }
    boolean renamed =
        !atKey
            || (location instanceof Location.Unindexed unindexed
                && unindexed.boundary().parent().getCutoffSecond() != StoreRecords.NO_CUTOFF);
    // A file without an entry has the version that its directory's first rename covers.
    Optional<FallbackCopy> firstCopy =
        copies.stream()
            .filter(unused -> renamed)
            .max(
                Comparator.comparingLong(FallbackCopy::getSourceEpochSecond)
                    .thenComparingLong(copy -> -copy.getCutoffEpochSecond()));
    long cutoffSecond = firstCopy.map(FallbackCopy::getCutoffEpochSecond).orElse(0L);
    return removeIfSuperseded(firstCopy, second -> second <= cutoffSecond);
  }

  /**
   * Returns nothing if the store lists a later version of the file than {@code found}.
   *
   * @param isFileVersion tests the store's date of a write at the source key
   */
  private CompletableFuture<Optional<FallbackCopy>> removeIfSuperseded(
      Optional<FallbackCopy> found, LongPredicate isFileVersion) {
    if (found.isEmpty()) {
      return CompletableFuture.completedFuture(found);
    }
    FallbackCopy copy = found.get();
    return probe
        .findObject(copy.getSourceKey())
        .thenApply(
            shown ->
                shown.isPresent()
                        && isLaterVersion(shown.get(), copy)
                        && isFileVersion.test(shown.get().lastModified().getEpochSecond())
                    ? Optional.empty()
                    : found);
  }

  /**
   * Returns whether {@code object} was written at the key of a file after a rename took it away.
   */
  private static boolean followsRename(DirectoryView view, String name, ObjectSummary object) {
    long renameSecond = view.directory().getRenameSecond(view.getSlot(name).getEntry());
    long second = object.lastModified().getEpochSecond();
    return renameSecond != 0 && (second > renameSecond || findAbsence(view, name).contains(second));
  }

  /** As {@link #followsRename}, but not if the file had returned to its key by then. */
  private static boolean wasWrittenWithoutFile(
      DirectoryView view, String name, ObjectSummary object) {
    return DirectoryView.needsCopy(view.getSlot(name).getEntry(), view.prefix() + name)
        ? followsRename(view, name, object)
        : findAbsence(view, name).contains(object.lastModified().getEpochSecond());
  }

  private static KeyAbsence findAbsence(DirectoryView view, String name) {
    return KeyAbsence.find(new Position(view.directory(), name), view.getSlot(name).getEntry());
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
    if (object != null && !(renamed && followsRename(view, name, object))) {
      Entry.Builder entry = StoreView.toFile(object, ObjectMetadata.EMPTY).toBuilder();
      long renameSecond = view.directory().getRenameSecond(current.getEntry());
      if (renameSecond != 0 && !followsRename(view, name, object)) {
        KeyAbsence absence = findAbsence(view, name);
        absence.writeTo(entry.getFileBuilder());
        entry
            .getFileBuilder()
            .setRenameEpochSecond(renameSecond)
            .setRollbackEpochSecond(renamed ? 0 : Math.max(renameSecond, absence.endSecond()));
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
