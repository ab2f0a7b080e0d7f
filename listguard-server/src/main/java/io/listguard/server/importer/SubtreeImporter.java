package io.listguard.server.importer;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import io.listguard.common.ConcurrencyLimiter;
import io.listguard.common.Futures;
import io.listguard.common.Scheduler;
import io.listguard.objectstore.ListPage;
import io.listguard.objectstore.ObjectSummary;
import io.listguard.protocol.DirectoryMarkers;
import io.listguard.protocol.wire.DirectoryEntry;
import io.listguard.protocol.wire.Entry;
import io.listguard.server.bucket.ReconcilerConfig;
import io.listguard.server.bucket.marker.MarkerFinder;
import io.listguard.server.bucket.marker.MarkerRows;
import io.listguard.server.bucket.queue.ReconcilerMonitor;
import io.listguard.server.bucket.read.StoreFilter;
import io.listguard.server.bucket.read.StoreProbe;
import io.listguard.server.bucket.rows.ReconcilerKeys;
import io.listguard.server.bucket.rows.RowFinder;
import io.listguard.server.index.common.ConflictException;
import io.listguard.server.index.coordinator.Index;
import io.listguard.server.index.coordinator.SmallDirectoryReader;
import io.listguard.server.index.coordinator.Transaction;
import io.listguard.server.index.format.Rows;
import io.listguard.server.index.format.SlotKey;
import io.listguard.server.index.format.Table;
import io.listguard.server.index.proto.NamedSlot;
import io.listguard.server.namespace.FlatScanner;
import io.listguard.server.namespace.StoreTree;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Imports small subdirectories with everything under them. A run of siblings takes a few flat LIST
 * requests and one transaction, and needs no task.
 *
 * <p>Invariant: a subtree is imported only if no slot of its top directory has ever been written
 * when the transaction commits. Every mutation below that directory writes one first, so the import
 * cannot add a file that was deleted while the store was read.
 */
public final class SubtreeImporter {
  private static final int RUNS_PER_SCAN = 2;

  enum Origin {
    PREFIX_LOCK,
    OPERATOR,
    /** Nothing waits for it, and its transactions delay those of callers. */
    FIRST_USE
  }

  /**
   * The directory whose subdirectories are imported.
   *
   * @param filter applies {@code cutoffSecond} to the store's answers
   * @param origin what the import is for
   * @param precondition is added to each transaction
   */
  record Parent(
      long directoryId,
      String prefix,
      StoreFilter filter,
      long cutoffSecond,
      Origin origin,
      Consumer<Transaction> precondition) {}

  private record Candidate(NamedSlot named, String prefix) {
    long getDirectoryId() {
      return named.getSlot().getEntry().getDirectory().getDirectoryId();
    }

    String getLegacyMarkerKey() {
      return prefix.substring(0, prefix.length() - 1) + DirectoryMarkers.LEGACY_SUFFIX;
    }
  }

  private record Subtree(Candidate candidate, StoreTree tree) {}

  private record NewDirectory(long id, StoreTree tree) {}

  private final ImportScanner scanner;
  private final Index index;

  /** Bounds the keys in memory, over all tasks of this node. */
  private final ConcurrencyLimiter runLimiter;

  private final ConcurrencyLimiter firstUseLimiter;

  public SubtreeImporter(ImportScanner scanner, ReconcilerConfig config) {
    this.scanner = scanner;
    index = scanner.index();
    firstUseLimiter = new ConcurrencyLimiter(scanner.scheduler(), 1);
    runLimiter =
        new ConcurrencyLimiter(scanner.scheduler(), RUNS_PER_SCAN * config.maxImportScans());
  }

  /**
   * Imports some of {@code subdirectories}, and returns their key counts by id. The others need
   * tasks: they are large, have changed, or have keys that an import must report.
   */
  CompletableFuture<Map<Long, Integer>> importSubtrees(
      Parent parent, List<NamedSlot> subdirectories) {
    return selectCandidates(parent, subdirectories, SubtreeImporter::isUnwritten)
        .thenCompose(this::selectUnreferenced)
        .thenCompose(selected -> new Job(parent).run(selected));
  }

  /** Returns the ids of some of {@code subdirectories} that need no repeated import. */
  CompletableFuture<Set<Long>> findUnchanged(Parent parent, List<NamedSlot> subdirectories) {
    Set<Long> unchangedIds = ConcurrentHashMap.newKeySet();
    return selectCandidates(parent, subdirectories, summary -> !summary.merged())
        .thenCompose(candidates -> selectWithoutUnownedLegacyMarker(parent, candidates))
        .thenCompose(
            candidates ->
                FlatRuns.scanAll(
                    candidates,
                    createRunner(
                        parent,
                        (page, since) -> completedFuture(page),
                        (subtrees, since) ->
                            compareSubtrees(subtrees).thenAccept(unchangedIds::addAll))))
        .thenApply(unused -> unchangedIds);
  }

  private CompletableFuture<Set<Long>> compareSubtrees(List<Subtree> subtrees) {
    List<SubtreeComparer.Directory> tops = new ArrayList<>();
    for (Subtree subtree : subtrees) {
      long id = subtree.candidate().getDirectoryId();
      tops.add(new SubtreeComparer.Directory(id, id, subtree.tree()));
    }
    return new SubtreeComparer(index, scanner.rowFinder()).findUnchanged(tops);
  }

  private CompletableFuture<List<Candidate>> selectWithoutUnownedLegacyMarker(
      Parent parent, List<Candidate> candidates) {
    return listLegacyMarkers(parent, candidates)
        .thenCompose(
            markers ->
                scanner
                    .rowFinder()
                    .findOwned(markers.keySet())
                    .thenApply(owned -> Sets.difference(markers.keySet(), owned.keySet())))
        .thenApply(
            unowned ->
                candidates.stream()
                    .filter(candidate -> !unowned.contains(candidate.getLegacyMarkerKey()))
                    .toList());
  }

  /** Those keys are outside the directories' own ranges. */
  private CompletableFuture<Map<String, ObjectSummary>> listLegacyMarkers(
      Parent parent, List<Candidate> candidates) {
    return scanner
        .probe()
        .observeKeys(parent.prefix(), Lists.transform(candidates, Candidate::getLegacyMarkerKey))
        .thenApply(StoreProbe.Observation::objects);
  }

  /** Both functions get a timestamp from before the run's first request. */
  private FlatRuns.Runner<Candidate> createRunner(
      Parent parent,
      BiFunction<ListPage, Long, CompletableFuture<ListPage>> filter,
      BiFunction<List<Subtree>, Long, CompletableFuture<Void>> handler) {
    return (run, minKeyCount, resultListener) -> {
      Function<Long, CompletableFuture<Void>> scan =
          since ->
              new FlatScanner(scanner.probe()::listPage, page -> filter.apply(page, since))
                  .scanRun(Lists.transform(run, Candidate::prefix), minKeyCount)
                  .thenCompose(
                      result -> {
                        resultListener.accept(result);
                        return handler.apply(pairTrees(run, result), since);
                      });
      Supplier<CompletableFuture<Void>> limited =
          () -> runLimiter.run(() -> index.takeTimestamp().thenCompose(scan));
      return scanner
          .awaitSnapshotTransfers(parent.origin() != Origin.PREFIX_LOCK)
          .thenCompose(
              unused ->
                  parent.origin() == Origin.FIRST_USE ? runBehindCallers(limited) : limited.get());
    };
  }

  private CompletableFuture<Void> runBehindCallers(Supplier<CompletableFuture<Void>> run) {
    Scheduler scheduler = scanner.scheduler();
    return firstUseLimiter.run(
        () -> {
          long startNanos = scheduler.nanoTime();
          return run.get()
              .thenCompose(
                  unused ->
                      scheduler.yieldToCallers(
                          Duration.ofNanos(scheduler.nanoTime() - startNanos)));
        });
  }

  private static List<Subtree> pairTrees(List<Candidate> run, FlatScanner.Result result) {
    List<Subtree> subtrees = new ArrayList<>();
    for (int i = 0; i < result.trees().size(); i++) {
      Candidate candidate = run.get(i);
      result.trees().get(i).ifPresent(tree -> subtrees.add(new Subtree(candidate, tree)));
    }
    return subtrees;
  }

  private CompletableFuture<List<Candidate>> selectCandidates(
      Parent parent,
      List<NamedSlot> subdirectories,
      Predicate<SmallDirectoryReader.Summary> condition) {
    return selectBySummary(
        subdirectories.stream()
            .map(named -> new Candidate(named, parent.prefix() + named.getName() + "/"))
            .filter(SubtreeImporter::isAsAdopted)
            .sorted(Comparator.comparing(Candidate::prefix, Rows::compareText))
            .toList(),
        condition);
  }

  private static boolean isUnwritten(SmallDirectoryReader.Summary summary) {
    return summary.merged() && summary.version() == 0;
  }

  /** Returns whether the entry has had no rename and no change of its marker. */
  private static boolean isAsAdopted(Candidate candidate) {
    DirectoryEntry directory = candidate.named().getSlot().getEntry().getDirectory();
    return FlatScanner.canScan(candidate.getLegacyMarkerKey())
        && directory.equals(
            DirectoryEntry.newBuilder()
                .setDirectoryId(directory.getDirectoryId())
                .setBackingPrefix(candidate.prefix())
                .build());
  }

  private CompletableFuture<List<Candidate>> selectBySummary(
      List<Candidate> candidates, Predicate<SmallDirectoryReader.Summary> condition) {
    if (candidates.isEmpty()) {
      return completedFuture(candidates);
    }
    return index
        .takeTimestamp()
        .thenCompose(
            timestamp ->
                index
                    .getDirectories()
                    .getSmallDirectories()
                    .readSummaries(
                        Lists.transform(candidates, Candidate::getDirectoryId), timestamp))
        .thenApply(
            summaries ->
                IntStream.range(0, candidates.size())
                    .filter(i -> condition.test(summaries.get(i)))
                    .mapToObj(candidates::get)
                    .toList());
  }

  /** A prefix lock has a cutoff of its own, and an owned marker may have pending work. */
  private CompletableFuture<List<Candidate>> selectUnreferenced(List<Candidate> candidates) {
    if (candidates.isEmpty()) {
      return completedFuture(candidates);
    }
    RowFinder rows = scanner.rowFinder();
    return rows.findFirstRows(
            ReconcilerKeys.GLOBAL_PARTITION,
            Maps.toMap(
                Lists.transform(candidates, Candidate::prefix),
                prefix -> RowFinder.createRangeQuery(Table.PREFIX_LOCK.newKey().add(prefix), 1)))
        .thenCombine(
            rows.findOwned(
                candidates.stream()
                    .flatMap(candidate -> MarkerRows.getMarkerKeys(candidate.prefix()).stream())
                    .toList()),
            (locks, owned) ->
                candidates.stream()
                    .filter(
                        candidate ->
                            !locks.containsKey(candidate.prefix())
                                && !owned.containsKey(candidate.prefix())
                                && !owned.containsKey(candidate.getLegacyMarkerKey()))
                    .toList());
  }

  /** The import of one page of subdirectories. */
  private final class Job {
    private final Parent parent;
    private final Map<Long, Integer> keyCountsById = new ConcurrentHashMap<>();
    private final Map<String, ObjectSummary> legacyMarkers = new HashMap<>();

    Job(Parent parent) {
      this.parent = parent;
    }

    CompletableFuture<Map<Long, Integer>> run(List<Candidate> candidates) {
      if (candidates.isEmpty()) {
        return completedFuture(keyCountsById);
      }
      FlatRuns.Runner<Candidate> runner =
          createRunner(
              parent,
              (page, since) -> parent.filter().filterPage(page, parent.cutoffSecond(), since),
              (subtrees, since) ->
                  Futures.recover(
                      commitSubtrees(subtrees, since),
                      ConflictException.class,
                      conflict -> commitUnwritten(subtrees, since)));
      return findLegacyMarkers(candidates)
          .thenCompose(unused -> FlatRuns.scanAll(candidates, runner))
          .thenCompose(unused -> scanner.hiddenObjects().recordListedKeys())
          .thenApply(unused -> keyCountsById);
    }

    private CompletableFuture<Void> findLegacyMarkers(List<Candidate> candidates) {
      long since = index.getLatestTimestamp();
      return listLegacyMarkers(parent, candidates)
          .thenCompose(
              shown -> parent.filter().filterObjects(shown.values(), parent.cutoffSecond(), since))
          .thenAccept(
              markers -> markers.forEach(marker -> legacyMarkers.put(marker.key(), marker)));
    }

    /** Skips the subtrees that callers have changed. After a second conflict all get tasks. */
    private CompletableFuture<Void> commitUnwritten(List<Subtree> subtrees, long since) {
      return Futures.recover(
          selectBySummary(
                  Lists.transform(subtrees, Subtree::candidate), SubtreeImporter::isUnwritten)
              .thenApply(Set::copyOf)
              .thenCompose(
                  unwritten ->
                      commitSubtrees(
                          subtrees.stream()
                              .filter(subtree -> unwritten.contains(subtree.candidate()))
                              .toList(),
                          since)),
          ConflictException.class,
          conflict -> completedFuture(null));
    }

    private CompletableFuture<Void> commitSubtrees(List<Subtree> subtrees, long since) {
      if (subtrees.isEmpty()) {
        return completedFuture(null);
      }
      int keyCount = subtrees.stream().mapToInt(subtree -> subtree.tree().getKeyCount() + 1).sum();
      return scanner
          .adoptionLimiter()
          .run(
              keyCount,
              () -> {
                Transaction transaction = index.beginBackgroundTransaction();
                Queue<NewDirectory> directories = addTopDirectories(transaction, subtrees);
                var entryCount = new AtomicInteger();
                return Futures.repeatWhile(
                        () ->
                            addEntries(transaction, directories, since)
                                .thenApply(
                                    count -> {
                                      entryCount.addAndGet(count);
                                      return !directories.isEmpty();
                                    }))
                    .thenCompose(unused -> transaction.commit())
                    .thenApply(unused -> entryCount.get());
              })
          .thenAcceptAsync(
              entryCount -> {
                subtrees.forEach(
                    subtree ->
                        keyCountsById.put(
                            subtree.candidate().getDirectoryId(), subtree.tree().getKeyCount()));
                scanner.monitor().countEvents(ReconcilerMonitor.Event.IMPORTED_ENTRY, entryCount);
              },
              scanner.scheduler());
    }

    private Queue<NewDirectory> addTopDirectories(Transaction transaction, List<Subtree> subtrees) {
      parent.precondition().accept(transaction);
      Queue<NewDirectory> directories = new ArrayDeque<>();
      for (Subtree subtree : subtrees) {
        Candidate candidate = subtree.candidate();
        long id = candidate.getDirectoryId();
        transaction.requireVersion(
            new SlotKey(parent.directoryId(), candidate.named().getName()),
            candidate.named().getSlot().getVersion());
        transaction.requireUnchanged(id, /* timestamp= */ 0);
        addMarker(transaction, id, legacyMarkers.get(candidate.getLegacyMarkerKey()));
        directories.add(new NewDirectory(id, subtree.tree()));
      }
      return directories;
    }

    /** Imports the first of {@code directories}, adds its subdirectories and counts its entries. */
    private CompletableFuture<Integer> addEntries(
        Transaction transaction, Queue<NewDirectory> directories, long since) {
      NewDirectory directory = directories.remove();
      StoreTree tree = directory.tree();
      transaction.markImported(directory.id());
      addMarker(transaction, directory.id(), tree.getMarker());
      addMarker(transaction, directory.id(), tree.getLegacyMarker());
      return scanner
          .namespace()
          .getOverlay()
          .adopt(transaction, directory.id(), tree.toChildren(), since)
          .thenApply(
              entries -> {
                // The subdirectories follow the files, in the order of the subtrees.
                Iterator<Entry> adopted = entries.listIterator(tree.getFiles().size());
                for (StoreTree subtree : tree.getSubtrees().values()) {
                  directories.add(
                      new NewDirectory(adopted.next().getDirectory().getDirectoryId(), subtree));
                }
                return entries.size();
              });
    }

    private void addMarker(
        Transaction transaction, long directoryId, @Nullable ObjectSummary marker) {
      if (marker != null) {
        scanner.rowKeys().locateOwnershipRow(marker.key()).requireAbsent(transaction);
        MarkerRows.adoptMarker(
            transaction,
            scanner.rowKeys(),
            directoryId,
            marker.key(),
            MarkerFinder.describeMarker(marker));
      }
    }
  }
}
