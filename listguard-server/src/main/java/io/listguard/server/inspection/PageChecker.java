package io.listguard.server.inspection;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.base.Strings;
import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import io.listguard.common.ConcurrencyLimiter;
import io.listguard.common.Futures;
import io.listguard.common.Scheduler;
import io.listguard.objectstore.ListPage;
import io.listguard.objectstore.ObjectSummary;
import io.listguard.protocol.NamespacePath;
import io.listguard.protocol.wire.CheckRequest;
import io.listguard.protocol.wire.CheckResult;
import io.listguard.protocol.wire.Entry;
import io.listguard.protocol.wire.Finding;
import io.listguard.server.bucket.ReconcilerConfig;
import io.listguard.server.bucket.queue.WorkRecorder;
import io.listguard.server.bucket.read.HiddenObjectRegistry;
import io.listguard.server.bucket.read.StoreFilter;
import io.listguard.server.bucket.read.StoreProbe;
import io.listguard.server.bucket.rows.ChangeBatch;
import io.listguard.server.bucket.rows.DirectoryView;
import io.listguard.server.bucket.rows.DirectoryViewReader;
import io.listguard.server.bucket.rows.ReconcilerKeys;
import io.listguard.server.bucket.rows.RowAddress;
import io.listguard.server.bucket.rows.RowFinder;
import io.listguard.server.bucket.rows.SlotOwnedKeys;
import io.listguard.server.bucket.rows.StagingKeys;
import io.listguard.server.bucket.rows.StoredRow;
import io.listguard.server.importer.DirectChanges;
import io.listguard.server.index.coordinator.Index;
import io.listguard.server.index.coordinator.SnapshotPinner;
import io.listguard.server.index.coordinator.Transaction;
import io.listguard.server.index.format.Table;
import io.listguard.server.index.proto.NamedSlot;
import io.listguard.server.index.proto.ParentLink;
import io.listguard.server.namespace.IndexedDirectory;
import io.listguard.server.namespace.Location;
import io.listguard.server.namespace.NamespaceService;
import io.listguard.server.namespace.PathResolver;
import io.listguard.server.namespace.StoreView;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Checks one page of a directory against the rest of the index and against the bucket.
 *
 * <p>Invariant: a repair deletes no object, and applies only if the slot and its path are as the
 * caller's earlier check found them.
 */
public record PageChecker(
    Scheduler scheduler,
    ReconcilerConfig config,
    NamespaceService namespace,
    Index index,
    ReconcilerKeys rowKeys,
    WorkRecorder recorder,
    RowFinder rowFinder,
    DirectoryViewReader views,
    StoreProbe probe,
    StoreFilter filter,
    HiddenObjectRegistry hiddenObjects,
    DirectChanges directChanges,
    ConcurrencyLimiter directoryLimiter,
    SnapshotPinner pinner) {
  private static final int PAGE_SIZE = 1024;

  /** Returns an empty result if the directory is no longer under the request's path. */
  public CompletableFuture<CheckResult> checkPage(CheckRequest request) {
    NamespacePath root = NamespacePath.parse(request.getPath());
    var result =
        CheckResult.newBuilder().setRecheckDelayMillis(config.getVisibilityDelay().toMillis());
    var storeKeys = new StoreKeyCheck(probe, filter, hiddenObjects.finder(), request, result);
    return selectTimestamp(request)
        .thenCompose(
            timestamp ->
                locatePage(request, root, timestamp)
                    .thenCompose(
                        location -> {
                          result.setTimestamp(timestamp);
                          if (request.getDirectoryId() == 0 && !request.getStoreOnly()) {
                            return storeKeys.checkRoot(root, location);
                          }
                          if (location instanceof Location.Directory found) {
                            return views
                                .readSlots(found.directory(), List.of(), timestamp)
                                .thenCompose(
                                    view ->
                                        new PageCheck(
                                                request, view.orElseThrow(), storeKeys, result)
                                            .run());
                          }
                          return location instanceof Location.Unindexed unindexed
                              ? storeKeys.checkStoreOnlyPage(unindexed.key() + "/")
                              : completedFuture(null);
                        }))
        .thenApply(unused -> result.build());
  }

  private CompletableFuture<Long> selectTimestamp(CheckRequest request) {
    long snapshot = request.getSnapshotTimestamp();
    CompletableFuture<Long> now = index.takeTimestamp();
    return snapshot == 0 || request.getSkipsEntries() || request.getFindingsToRepairCount() > 0
        ? now
        : now.thenCompose(
            current ->
                pinner
                    .renewPin(snapshot)
                    .thenApply(unused -> request.getStorePage() ? current : snapshot));
  }

  /** The names come first, because the parent links that lead from an id may be broken. */
  private CompletableFuture<Location> locatePage(
      CheckRequest request, NamespacePath root, long timestamp) {
    PathResolver paths = namespace.getPaths();
    long id = request.getDirectoryId();
    NamespacePath lastPath = resolveNames(root, request.getIndexedNamesList());
    return paths
        .locate(lastPath, timestamp)
        .thenCompose(
            location ->
                id == 0
                        || (location instanceof Location.Directory found
                            && found.directory().getId() == id)
                    ? completedFuture(Optional.of(lastPath))
                    : paths
                        .findDirectory(id, timestamp)
                        .thenApply(found -> found.map(IndexedDirectory::path)))
        .thenCompose(
            path ->
                path.isPresent() && path.get().startsWith(root)
                    ? paths.locate(
                        resolveNames(path.get(), request.getStoreOnlyNamesList()), timestamp)
                    : completedFuture(new Location.Absent(/* underFile= */ false)));
  }

  private static NamespacePath resolveNames(NamespacePath start, List<String> names) {
    NamespacePath path = start;
    for (String name : names) {
      path = path.resolve(name);
    }
    return path;
  }

  /** The check of one page. */
  private final class PageCheck {
    private final CheckRequest request;
    private final DirectoryView view;
    private final StoreKeyCheck storeKeys;
    private final CheckResult.Builder result;
    private final Set<Finding> findingsToRepair;
    private final ChangeBatch repairs;

    private PageCheck(
        CheckRequest request,
        DirectoryView view,
        StoreKeyCheck storeKeys,
        CheckResult.Builder result) {
      this.storeKeys = storeKeys;
      this.result = result;
      this.request = request;
      this.view = view;
      findingsToRepair = new HashSet<>(request.getFindingsToRepairList());
      repairs = new ChangeBatch(index, view::requireUnmoved);
    }

    private CompletableFuture<Void> run() {
      return (request.getStorePage() ? checkStorePage() : checkEntryPage())
          .thenCompose(unused -> repairs.commit());
    }

    private CompletableFuture<Void> checkEntryPage() {
      return index
          .getDirectories()
          .scanPage(
              view.directory().getId(),
              /* tombstones= */ false,
              request.getCursor(),
              PAGE_SIZE,
              view.timestamp())
          .thenComposeAsync(
              page -> {
                result
                    .setEntryCount(page.slots().size())
                    .setLastKey(Strings.nullToEmpty(page.resumeAfter()))
                    .addNextRequests(
                        storeKeys
                            .createNextRequest()
                            .setStorePage(page.resumeAfter() == null)
                            .setCursor(Strings.nullToEmpty(page.resumeAfter())));
                List<NamedSlot> files = new ArrayList<>();
                List<NamedSlot> directories = new ArrayList<>();
                page.slots()
                    .forEach(
                        named ->
                            (named.getSlot().getEntry().hasFile() ? files : directories)
                                .add(named));
                directories.forEach(
                    named ->
                        result.addNextRequests(
                            storeKeys
                                .createNextRequest()
                                .setDirectoryId(
                                    named.getSlot().getEntry().getDirectory().getDirectoryId())
                                .addIndexedNames(named.getName())));
                if (request.getSkipsEntries()) {
                  return completedFuture(null);
                }
                files.removeIf(this::isUnchanged);
                directories.removeIf(this::isUnchanged);
                files.forEach(this::checkPlacement);
                return CompletableFuture.allOf(
                    checkLinks(directories),
                    checkOwnership(files),
                    directoryLimiter.runGroups(
                        files,
                        file -> ReconcilerKeys.getParentPrefix(getObjectKey(file)),
                        this::checkObjects));
              },
              scheduler);
    }

    private boolean isUnchanged(NamedSlot named) {
      return named.getSlot().getVersion() <= request.getChangedSince();
    }

    private void checkPlacement(NamedSlot file) {
      if (!StoreProbe.isWithinKeyLimit(getNaturalKey(file))) {
        addFinding(Finding.Kind.KEY_TOO_LONG, file, null);
      } else if (request.getIdle() && !getObjectKey(file).equals(getNaturalKey(file))) {
        addFinding(
            Finding.Kind.STALLED_COPY,
            file,
            transaction ->
                recorder.addSlotTask(transaction, view.getSlotKey(file.getName()), Duration.ZERO));
      }
    }

    private CompletableFuture<Void> checkLinks(List<NamedSlot> directories) {
      Function<NamedSlot, RowAddress> locateLink =
          named ->
              ReconcilerKeys.locateById(
                  Table.PARENT_LINK, named.getSlot().getEntry().getDirectory().getDirectoryId());
      return rowFinder
          .findRows(directories, locateLink)
          .thenAccept(
              links -> {
                for (NamedSlot directory : directories) {
                  var expected =
                      ParentLink.newBuilder()
                          .setParentId(view.directory().getId())
                          .setName(directory.getName())
                          .build();
                  StoredRow link = links.get(directory);
                  if (link == null || !link.parse(ParentLink.parser()).equals(expected)) {
                    addFinding(
                        Finding.Kind.BROKEN_PARENT_LINK,
                        directory,
                        transaction -> locateLink.apply(directory).put(transaction, expected));
                  }
                }
              });
    }

    private CompletableFuture<Void> checkOwnership(List<NamedSlot> allFiles) {
      List<NamedSlot> files =
          allFiles.stream()
              .filter(file -> !SlotOwnedKeys.isOwnedBySlot(file.getSlot().getEntry().getFile()))
              .toList();
      return rowFinder
          .findOwnershipRows(
              files, PageCheck::getObjectKey, file -> rowKeys.getPartition(getObjectKey(file)))
          .thenAccept(
              owned -> {
                for (NamedSlot file : files) {
                  if (!getObjectKey(file).isEmpty() && !owned.containsKey(file)) {
                    addFinding(
                        Finding.Kind.UNOWNED_OBJECT,
                        file,
                        rowKeys.locateOwnershipRow(getObjectKey(file))::putEmpty);
                  }
                }
              });
    }

    private CompletableFuture<Void> checkObjects(String prefix, List<NamedSlot> files) {
      List<NamedSlot> stored =
          files.stream().filter(file -> !getObjectKey(file).isEmpty()).toList();
      List<String> keys = Lists.transform(stored, PageCheck::getObjectKey);
      return probe
          .observeKeys(prefix, keys)
          .thenCompose(listed -> probe.addUnlisted(listed, keys))
          .thenCompose(
              observation -> {
                Function<NamedSlot, @Nullable ObjectSummary> getObject =
                    file -> observation.objects().get(getObjectKey(file));
                List<NamedSlot> changed =
                    stored.stream()
                        .filter(
                            file ->
                                !DirectChanges.matchesEntry(getObject.apply(file), file.getSlot()))
                        .toList();
                return new PendingCopyFinder(rowFinder, probe)
                    .findCopiedNames(view, changed)
                    .thenCombine(
                        directChanges
                            .getRenamedSources()
                            .findPreservedNames(
                                view.withSlots(changed),
                                Lists.transform(changed, NamedSlot::getName),
                                observation.objects()),
                        Sets::union)
                    .thenAccept(
                        copiedNames ->
                            changed.stream()
                                .filter(file -> !copiedNames.contains(file.getName()))
                                .forEach(file -> reportChangedObject(file, getObject.apply(file))));
              });
    }

    private synchronized void reportChangedObject(NamedSlot file, @Nullable ObjectSummary object) {
      if (!getObjectKey(file).equals(getNaturalKey(file))) {
        // A copy can read the replaced source for one lag bound, and is listed within another.
        result.setRecheckDelayMillis(config.getVisibilityDelay().multipliedBy(2).toMillis());
      }
      addFinding(
          object == null ? Finding.Kind.MISSING_OBJECT : Finding.Kind.REPLACED_OBJECT,
          file,
          StagingKeys.isNaturalKey(getObjectKey(file))
                  && (object == null || !DirectChanges.predatesEntry(object, file.getSlot()))
              ? transaction ->
                  directChanges.applyChange(
                      transaction, view.withSlots(List.of(file)), file.getName(), object)
              : null);
    }

    private CompletableFuture<Void> checkStorePage() {
      String prefix = view.getHiddenPrefix();
      return storeKeys
          .listPage(prefix)
          .thenCompose(
              page -> {
                Map<String, Entry> children = StoreView.getChildren(prefix, page);
                return index
                    .getDirectories()
                    .getSlots(
                        view.directory().getId(),
                        children.keySet(),
                        view.timestamp(),
                        view.timestamp())
                    .thenCompose(read -> checkStoreChildren(page, children, read.slots()))
                    .thenCompose(unused -> storeKeys.checkUnshownKeys(page, view.merged()));
              });
    }

    private CompletableFuture<Void> checkStoreChildren(
        ListPage page, Map<String, Entry> children, List<NamedSlot> slots) {
      Set<String> objectKeys = new HashSet<>(Lists.transform(page.objects(), ObjectSummary::key));
      Map<String, NamedSlot> hidden = new LinkedHashMap<>();
      Map<String, NamedSlot> shadowed = new LinkedHashMap<>();
      List<String> prefixesOfFiles = new ArrayList<>();
      for (NamedSlot named : slots) {
        String key = view.getHiddenPrefix() + named.getName();
        boolean storeDecides = view.merged() && named.getSlot().getVersion() == 0;
        Entry shown =
            storeDecides
                ? requireNonNull(children.get(named.getName()))
                : named.getSlot().getEntry();
        if (storeDecides && shown.hasDirectory()) {
          storeKeys.addStoreOnlyDirectory(named.getName());
        }
        if (shown.hasDirectory() && objectKeys.contains(key)) {
          shadowed.put(key, named);
        } else if (!shown.hasDirectory() && !shown.hasFile()) {
          hidden.put(key, named);
        } else if (shown.hasFile()
            && requireNonNull(children.get(named.getName())).hasDirectory()) {
          prefixesOfFiles.add(key + "/");
        }
      }
      return rowFinder
          .isPrefixLocked(view.getHiddenPrefix())
          .thenCompose(
              locked ->
                  locked
                      ? completedFuture(null)
                      : removeEmptyPrefixes(hidden.keySet(), objectKeys)
                          .thenCompose(unused -> reportUnowned(hidden, shadowed))
                          .thenCompose(
                              unused -> storeKeys.addFindings(completedFuture(prefixesOfFiles))));
    }

    /**
     * Removes those of {@code keys} that the store lists only as a common prefix without objects.
     */
    private CompletableFuture<Void> removeEmptyPrefixes(Set<String> keys, Set<String> objectKeys) {
      return Futures.filterAll(
              List.copyOf(keys),
              key ->
                  Collections.disjoint(objectKeys, ReconcilerKeys.getKeyForms(key))
                      ? probe.hasObject(key + "/")
                      : completedFuture(true))
          .thenAccept(occupied -> keys.retainAll(new HashSet<>(occupied)));
    }

    /** An owned object is no fault: it belongs to a renamed file, or is about to be deleted. */
    private CompletableFuture<Void> reportUnowned(
        Map<String, NamedSlot> hidden, Map<String, NamedSlot> shadowed) {
      return rowFinder
          .findUnreferenced(List.copyOf(hidden.keySet()))
          .thenAcceptBoth(
              rowFinder.findRows(shadowed.keySet(), rowKeys::locateOwnershipRow),
              (unreferenced, owned) -> {
                hidden.keySet().retainAll(new HashSet<>(unreferenced));
                hidden
                    .values()
                    .forEach(named -> addFinding(Finding.Kind.UNINDEXED_OBJECT, named, null));
                shadowed.keySet().removeAll(owned.keySet());
                shadowed
                    .values()
                    .forEach(named -> addFinding(Finding.Kind.SHADOWED_OBJECT, named, null));
              });
    }

    private synchronized void addFinding(
        Finding.Kind kind, NamedSlot named, @Nullable Consumer<Transaction> repair) {
      long version = named.getSlot().getVersion();
      var finding =
          Finding.newBuilder()
              .setKind(kind)
              .setPath("/" + getNaturalKey(named))
              .setVersion(version)
              .setObjectKey(getObjectKey(named))
              .build();
      result.addFindings(finding);
      if (kind == Finding.Kind.UNINDEXED_OBJECT || kind == Finding.Kind.SHADOWED_OBJECT) {
        probe.listedKeyBuffer().addHiddenKeyCandidate(getNaturalKey(named));
        probe.listedKeyBuffer().addHiddenKeyCandidate(getNaturalKey(named) + "/");
      }
      if (repair != null && findingsToRepair.contains(finding)) {
        repairs.add(
            rowKeys.getPartition(view.prefix()),
            repair.andThen(
                transaction ->
                    transaction.requireVersion(view.getSlotKey(named.getName()), version)),
            () -> addRepaired(finding));
      }
    }

    private synchronized void addRepaired(Finding finding) {
      result.addRepaired(finding);
    }

    private String getNaturalKey(NamedSlot named) {
      return view.prefix() + named.getName();
    }

    private static String getObjectKey(NamedSlot file) {
      return file.getSlot().getEntry().getFile().getObjectKey();
    }
  }
}
