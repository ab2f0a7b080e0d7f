package io.listguard.verification.scale;

import static com.google.common.util.concurrent.Uninterruptibles.sleepUninterruptibly;

import io.listguard.client.ListGuardException;
import io.listguard.client.listing.ListOptions;
import io.listguard.launcher.ClusterProcess;
import io.listguard.protocol.wire.Explanation;
import io.listguard.protocol.wire.NodeStatus;
import io.listguard.protocol.wire.ReconcilerStatus;
import io.listguard.s3api.S3Operation;
import io.listguard.simulator.LagMode;
import io.listguard.simulator.SimulatorSettings;
import io.listguard.verification.history.Violation;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code listguard verify pruning}. */
@Command(
    name = "pruning",
    description = "Delete many files under readers, and check that none reappears.")
public final class PruningCommand extends ScenarioCommand {
  private static final int REMAINING_FILE_COUNT = 100;
  private static final int TIMED_LISTING_COUNT = 51;
  private static final int FILE_READ_CONCURRENCY = 64;

  private enum Phase {
    AUTHORITATIVE,
    MERGED,
    FAULTS,
    ALARM
  }

  @Option(
      names = "--files",
      description =
          "Deletes in the authoritative directory (2000, full: 1000000). The merged directory has"
              + " a tenth, and those of the other phases have a fiftieth.")
  private @Nullable Integer deleteCountOption;

  @Option(names = "--writers", description = "Writing clients (32, full: 1000).")
  private @Nullable Integer writerCount;

  @Option(names = "--lookup-rate", description = "Lookups a second (100, full: 2000).")
  private @Nullable Integer lookupRate;

  @Option(names = "--phases", split = ",", paramLabel = "PHASE", description = "The phases to run.")
  private Set<Phase> phases = EnumSet.allOf(Phase.class);

  @Override
  void runScenario(ScenarioContext context) throws IOException {
    var run = new Run(context);
    int deleteCount = selectValue(deleteCountOption, 2000, 1_000_000);
    for (Phase phase : EnumSet.copyOf(phases)) {
      switch (phase) {
        case AUTHORITATIVE -> run.pruneAuthoritative(deleteCount);
        case MERGED -> run.pruneMerged(Math.max(1, deleteCount / 10));
        case FAULTS -> run.pruneUnderFaults(Math.max(REMAINING_FILE_COUNT, deleteCount / 50));
        case ALARM -> run.exceedLagBound(Math.max(REMAINING_FILE_COUNT, deleteCount / 50));
      }
    }
  }

  /** Work during which readers run. */
  private interface Action {
    void run() throws IOException;
  }

  private final class Run {
    private final ScenarioContext context;
    private final ClientPool writers;
    private final ClientPool readers;

    Run(ScenarioContext context) {
      this.context = context;
      writers = context.createClients(selectValue(writerCount, 32, 1000));
      readers = context.createClients(FILE_READ_CONCURRENCY);
    }

    void pruneAuthoritative(int deleteCount) throws IOException {
      long initialRequestCount = context.countStoreRequests(S3Operation.values());
      CheckedDirectory reference =
          CheckedDirectory.createAuthoritative(
              context,
              new DirectoryModel("/reference", REMAINING_FILE_COUNT, /* emptyFiles= */ false));
      reference.toggleFiles(writers, REMAINING_FILE_COUNT);
      CheckedDirectory directory =
          createIndexed("/authoritative", deleteCount + REMAINING_FILE_COUNT);
      // The same files and shards as after the deletes. The reference directory has one shard.
      context.putFigure(
          "listing_before_deletes_ms",
          measureListing(directory, DirectoryModel.formatName(deleteCount - 1)));
      deleteAndPrune("authoritative", directory, deleteCount);
      context.putFigure(
          "store_requests_per_file_lifetime",
          (context.countStoreRequests(S3Operation.values()) - initialRequestCount)
              / (double) deleteCount);
      context.putFigure("reference_listing_ms", measureListing(reference, "a"));
      context.putFigure("listing_after_deletes_ms", measureListing(directory, "a"));
    }

    void pruneMerged(int deleteCount) throws IOException {
      deleteAndPrune(
          "merged", createMerged("/merged", deleteCount + REMAINING_FILE_COUNT), deleteCount);
      // Readers of a merged directory send store requests too, so this directory has none.
      CheckedDirectory unread = createMerged("/merged-unread", deleteCount + REMAINING_FILE_COUNT);
      long initialRequestCount = countVerificationRequests();
      unread.toggleFiles(writers, deleteCount);
      context.waitForEmptyBacklog(unread.model().getPath());
      context.putFigure(
          "merged_unread_lists_and_heads_per_tombstone",
          (countVerificationRequests() - initialRequestCount) / (double) deleteCount);
    }

    private void deleteAndPrune(String name, CheckedDirectory directory, int deleteCount)
        throws IOException {
      long initialRequestCount = countVerificationRequests();
      long initialPrunedCount = sumOverNodes(ReconcilerStatus::getPrunedTombstoneCount);
      NavigableMap<Long, Long> nanosByPrunedCount = new TreeMap<>();
      runUnderReaders(
          List.of(directory),
          () -> {
            var deletes =
                CompletableFuture.supplyAsync(() -> directory.toggleFiles(writers, deleteCount));
            context.waitUntil(
                deleteCount + " files are deleted and their tombstones pruned",
                () -> {
                  long prunedCount =
                      sumOverNodes(ReconcilerStatus::getPrunedTombstoneCount) - initialPrunedCount;
                  nanosByPrunedCount.merge(
                      prunedCount, System.nanoTime(), prunedCount == 0 ? Math::max : Math::min);
                  return deletes.isDone() && prunedCount >= deleteCount * 99L / 100;
                });
            context.putFigure(name + "_deletes_per_second", deletes.join());
            context.waitForEmptyBacklog(directory.model().getPath());
          });
      context.putFigure(
          name + "_prunes_per_second",
          nanosByPrunedCount.lastKey()
              * 1e9
              / (nanosByPrunedCount.lastEntry().getValue()
                  - nanosByPrunedCount.firstEntry().getValue()));
      context.putFigure(
          name + "_lists_and_heads_per_tombstone",
          (countVerificationRequests() - initialRequestCount) / (double) deleteCount);
      checkConverged(directory);
    }

    /** Deletes and re-creates names while deletes fail in the store and a pruner is paused. */
    void pruneUnderFaults(int fileCount) throws IOException {
      List<CheckedDirectory> directories =
          List.of(
              createMerged("/faults/merged", fileCount),
              createIndexed("/faults/authoritative", fileCount));
      String failureRate = SimulatorSettings.DELETE_FAILURE_RATE.key();
      runUnderReaders(
          directories,
          () -> {
            long initialDeleteCount = countDeleteRequests();
            context.getSimulator().configure(Map.of(failureRate, "0.5"));
            for (int count : List.of(fileCount, fileCount / 2, fileCount / 4)) {
              directories.forEach(directory -> directory.toggleFiles(writers, count));
            }
            context.waitUntil(
                "the store receives deletes", () -> countDeleteRequests() > initialDeleteCount);
            ClusterProcess pruner = context.findBusiestReconciler();
            context.logProgress("pausing " + pruner + " until its claims have expired");
            pruner.pause();
            directories.forEach(directory -> directory.toggleFiles(writers, fileCount / 8));
            sleepUninterruptibly(context.getMaxLag().multipliedBy(2).plusSeconds(6));
            pruner.resume();
            context.getSimulator().configure(Map.of(failureRate, "0"));
            context.waitForEmptyBacklog("/faults");
          });
      for (CheckedDirectory directory : directories) {
        checkConverged(directory);
      }
    }

    /**
     * Deletes half of the files while the store shows deleted objects for longer than its bound.
     */
    void exceedLagBound(int fileCount) throws IOException {
      CheckedDirectory directory = createMerged("/alarm", fileCount);
      ViolationException.checkAnswer(
          "Lag violations within the bound",
          0L,
          sumOverNodes(ReconcilerStatus::getLagViolationCount));
      Duration excessiveLag = context.getMaxLag().multipliedBy(2).plusSeconds(8);
      runUnderReaders(
          List.of(directory),
          () -> {
            context.configureLag(LagMode.WORST_CASE, excessiveLag);
            directory.toggleFiles(writers, fileCount / 2);
            directory.toggleFiles(writers, fileCount / 4);
            context.waitUntil(
                "the lag alarm is raised",
                () -> sumOverNodes(ReconcilerStatus::getLagViolationCount) > 0);
            context.configureLag(LagMode.RANDOM, context.getMaxLag());
            sleepUninterruptibly(excessiveLag);
            context.waitForEmptyBacklog("/alarm");
          });
      context.putFigure("lag_alarm_count", sumOverNodes(ReconcilerStatus::getLagViolationCount));
      checkConverged(directory);
    }

    /** Returns once every file is at its natural key. */
    private CheckedDirectory createIndexed(String path, int fileCount) throws IOException {
      context.logProgress("creating " + fileCount + " files in " + path);
      var model = new DirectoryModel(path, fileCount, /* emptyFiles= */ false);
      CheckedDirectory directory = CheckedDirectory.createAuthoritative(context, model);
      directory.toggleFiles(writers, fileCount);
      context.waitForEmptyBacklog(path);
      return directory;
    }

    private CheckedDirectory createMerged(String path, int fileCount) {
      context.logProgress("writing " + fileCount + " objects under " + path);
      return CheckedDirectory.createInStore(
          context, new DirectoryModel(path, fileCount, /* emptyFiles= */ false));
    }

    private void runUnderReaders(List<CheckedDirectory> directories, Action action)
        throws IOException {
      List<OpenLoop> loads = new ArrayList<>();
      for (CheckedDirectory directory : directories) {
        double listingRate = Math.min(10, 1e6 / directory.model().getFileCount());
        loads.add(new OpenLoop(context, listingRate, 2, unused -> directory.checkListing(readers)));
        loads.add(
            new OpenLoop(
                context,
                selectValue(lookupRate, 100, 2000),
                readers.getClientCount(),
                unused -> directory.checkLookup(readers, directory.chooseFileIndex())));
      }
      action.run();
      loads.forEach(OpenLoop::stop);
    }

    /** Checks the listing, the bucket, the bytes of every file, and a sample for tombstones. */
    private void checkConverged(CheckedDirectory directory) throws IOException {
      DirectoryModel model = directory.model();
      directory.checkListing(readers).join();
      context.checkBucket(model.getPath());
      int[] existing =
          IntStream.range(0, model.getFileCount())
              .filter(fileIndex -> model.getAcknowledgedVersion(fileIndex) % 2 == 1)
              .toArray();
      context.runCalls(
          existing.length,
          FILE_READ_CONCURRENCY,
          i -> directory.checkContent(readers, existing[i]));
      for (int i = 0; i < REMAINING_FILE_COUNT; i++) {
        String path = model.getFilePath(directory.chooseFileIndex());
        if (context.getIndexState(path) == Explanation.IndexState.TOMBSTONE) {
          throw new ViolationException(
              Violation.Kind.BUCKET_NOT_CONVERGED, path + " still has a tombstone");
        }
      }
    }

    /** Returns the median time of a listing whose distinct range makes it scan the index. */
    private double measureListing(CheckedDirectory directory, String startAfter) {
      return ScenarioContext.measureMedianMillis(
          TIMED_LISTING_COUNT,
          i ->
              context
                  .getClient()
                  .listPageAsync(
                      directory.model().getPath(),
                      ListOptions.CHILDREN
                          .withEtags()
                          .withStartAfter(startAfter + i)
                          .withPageSize(1000)));
    }

    private long countVerificationRequests() {
      return context.countStoreRequests(S3Operation.LIST, S3Operation.HEAD);
    }

    private long countDeleteRequests() {
      return context.countStoreRequests(S3Operation.DELETE, S3Operation.DELETE_OBJECTS);
    }

    private long sumOverNodes(ToLongFunction<ReconcilerStatus> counter) throws ListGuardException {
      return context.getInspector().getStatus().getNodesList().stream()
          .map(NodeStatus::getReconciler)
          .mapToLong(counter)
          .sum();
    }
  }
}
