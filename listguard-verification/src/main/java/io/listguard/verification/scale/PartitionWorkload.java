package io.listguard.verification.scale;

import static io.listguard.simulator.GeneratedObjects.BUCKETS_PER_DAY;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.math.IntMath;
import com.google.common.primitives.Ints;
import io.listguard.client.ListGuardClient;
import io.listguard.common.Futures;
import io.listguard.protocol.NamespacePath;
import io.listguard.simulator.GeneratedObjects;
import java.io.IOException;
import java.math.RoundingMode;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** The nightly cycle in adopted tables of small directories. Each call checks its answer. */
final class PartitionWorkload implements JobWorkload {
  static final double QUERY_SHARE = 0.2;

  /** Enough for the jobs of a full run to replace no partition twice. */
  private static final int PRELOADED_FILES_PER_TABLE = 125_000;

  private static final int MEAN_BUCKET_FILES = PartitionFiles.FILE_COUNT / BUCKETS_PER_DAY;

  private final Latencies latencies = new Latencies(RateSchedule.BURSTS);
  private final ScenarioContext context;
  private final ClientPool writers;
  private final ClientPool readers;
  private final ImportedTables importedTables;
  private final JobParents mergedParents;
  private final PartitionedTables tables;
  private final PartitionJobs jobs;
  private final PartitionQueries queries;
  private final List<ChangingDirectory> changingDirectories;

  PartitionWorkload(
      ScenarioContext context,
      ClientPool writers,
      ClientPool readers,
      ImportedTables importedTables,
      int preloadedFileCount,
      int changingDirectoryCount,
      int maxQuerySize) {
    this.context = context;
    this.writers = writers;
    this.readers = readers;
    this.importedTables = importedTables;
    mergedParents = new JobParents(context.getGenerator());
    // The direct reader's probe uses table 0.
    tables =
        new PartitionedTables(
            1, Ints.constrainToRange(preloadedFileCount / PRELOADED_FILES_PER_TABLE, 1, 9999));
    jobs = new PartitionJobs(context, writers, tables, latencies);
    queries = new PartitionQueries(context, tables, jobs, latencies, maxQuerySize);
    changingDirectories =
        IntStream.range(0, changingDirectoryCount * NightlyWorkload.SIZE_CLASS_COUNT)
            .mapToObj(
                index ->
                    new ChangingDirectory(
                        tables.tablePaths.get(index % tables.tablePaths.size())
                            + "/region=streaming/day=today/bucket="
                            + index,
                        MEAN_BUCKET_FILES))
            .toList();
  }

  @Override
  public void preload(int fileCount) throws IOException {
    PartitionProbe.checkDirectReaderIsCaught(
        context, new PartitionedTables(0, 1).existingPartitions.get(0));
    mergedParents.createDirectories(context);
    context.logProgress("adopting " + tables.tablePaths.size() + " tables");
    ListGuardClient client = context.getClient();
    Futures.runAll(
            tables.tablePaths,
            table ->
                client
                    .adoptAsync(table)
                    .thenCompose(
                        unused ->
                            client.createDirectoryAsync(table + "/" + JobParents.TEMPORARY_NAME)))
        .join();
    for (ChangingDirectory directory : changingDirectories) {
      directory.createFiles(context, writers);
    }
    int jobCount =
        Math.max(2, IntMath.divide(fileCount, PartitionFiles.FILE_COUNT, RoundingMode.UP));
    context.logProgress("committing " + jobCount + " jobs of " + BUCKETS_PER_DAY + " tasks");
    context.putFigure(
        "preload_creates_per_second",
        context.runCalls(
            jobCount * PartitionFiles.FILE_COUNT,
            NightlyWorkload.getPreloadConcurrency(writers),
            unused -> jobs.createNextFile()));
    context.addCount(
        NightlyWorkload.PRELOADED_FILE_COUNT, (long) jobCount * PartitionFiles.FILE_COUNT);
  }

  @Override
  public void waitForPreloadCopies() throws IOException {
    context.waitForEmptyBacklog(
        NamespacePath.parse(tables.tablePaths.get(0)).getParent().toString());
  }

  @Override
  public Latencies getLatencies() {
    return latencies;
  }

  @Override
  public List<Arrivals> listArrivals(NightlyRates rates) {
    List<Arrivals> streams =
        Lists.newArrayList(
            new Arrivals(
                "listing_pair",
                (1 - QUERY_SHARE) * rates.listings() / 2,
                2,
                (number, nanos) -> listTwice(nanos)),
            queries.createArrivals(QUERY_SHARE * rates.listings(), readers),
            new Arrivals("lookup", rates.lookups(), 1, (number, nanos) -> lookUpFile(number)),
            new Arrivals("create", rates.creates(), 0, (number, nanos) -> jobs.createNextFile()),
            // The commits that replace a partition delete the other half.
            new Arrivals(
                "delete", rates.deletes() / 2, 0, (number, nanos) -> jobs.deleteNextFile()),
            new Arrivals("open", rates.opens(), 1, (number, nanos) -> readFile()),
            new Arrivals(
                "merged_listing",
                rates.mergedListings(),
                1,
                (number, nanos) -> mergedParents.checkMergedListing(readers, number)),
            new Arrivals(
                "directory_change",
                rates.directoryChanges(),
                0,
                (number, nanos) ->
                    changingDirectories
                        .get(number % changingDirectories.size())
                        .applyNextChange(writers)));
    streams.addAll(importedTables.listArrivals(rates, readers, latencies));
    return streams;
  }

  @Override
  public Map<String, Double> readTotals() {
    return ImmutableMap.of(
        "deletes_per_second", jobs.replacedFileCount.doubleValue(),
        "queried_directories_per_second", queries.queriedDirectoryCount.doubleValue());
  }

  /** Of ten pairs, one lists a changing directory, one a partition and eight a bucket. */
  private CompletableFuture<Void> listTwice(long scheduledNanos) {
    ThreadLocalRandom random = ThreadLocalRandom.current();
    ListGuardClient client = readers.takeNextClient();
    int decile = random.nextInt(10);
    if (decile == 0) {
      ChangingDirectory directory =
          changingDirectories.get(random.nextInt(changingDirectories.size()));
      return listTwice(
          client,
          directory.getPath(),
          MEAN_BUCKET_FILES,
          scheduledNanos,
          () -> listChangingDirectory(client, directory));
    }
    TablePartition partition = jobs.choosePopularCommit().partition();
    int bucket = random.nextInt(BUCKETS_PER_DAY);
    return decile == 1
        ? listTwice(
            client,
            partition.path(),
            BUCKETS_PER_DAY,
            scheduledNanos,
            () -> PartitionQueries.listPartition(client, partition))
        : listTwice(
            client,
            partition.getBucketPath(bucket),
            MEAN_BUCKET_FILES,
            scheduledNanos,
            () -> PartitionQueries.listBucket(client, partition, bucket));
  }

  private CompletableFuture<Void> listTwice(
      ListGuardClient client,
      String path,
      int sizeClass,
      long scheduledNanos,
      Supplier<CompletableFuture<?>> listing) {
    client.clearListingCache(path);
    return listing
        .get()
        .thenCompose(
            unused -> {
              latencies.recordSince("first_listing_" + sizeClass, scheduledNanos);
              long repeatNanos = System.nanoTime() + NightlyWorkload.REPEAT_DELAY.toNanos();
              return context
                  .getClientLoops()
                  .sleep(NightlyWorkload.REPEAT_DELAY)
                  .thenCompose(elapsed -> listing.get())
                  .thenRun(
                      () -> latencies.recordSince("repeated_listing_" + sizeClass, repeatNanos));
            })
        .thenRun(() -> client.clearListingCache(path));
  }

  private CompletableFuture<Void> listChangingDirectory(
      ListGuardClient client, ChangingDirectory directory) {
    LongPredicate isExpectedDigest = directory.startListing();
    return new JavaReader(client, context.getScheduler())
        .listDirectory(directory.getPath())
        .thenAccept(listing -> directory.checkListing(isExpectedDigest, listing));
  }

  /** One lookup in twenty is of a file that was renamed away. */
  private CompletableFuture<Void> lookUpFile(int number) {
    if (number % 20 == 0) {
      PartitionJobs.Commit commit = jobs.choosePopularCommit();
      String path =
          commit.temporaryPath()
              + (number % 40 == 0
                  ? "/" + commit.files().getPath(0, 0)
                  : "-task-0/" + commit.files().getName(0, 0));
      return readers
          .takeNextClient()
          .existsAsync(path)
          .thenAccept(
              exists -> ViolationException.checkAnswer("The existence of " + path, false, exists));
    }
    return checkPopularFile(
        (client, path) ->
            client
                .lookupAsync(path)
                .thenApply(info -> info.isDirectory() ? -1 : (int) info.length()),
        content -> content.length);
  }

  private CompletableFuture<Void> readFile() {
    return checkPopularFile(ListGuardClient::getAsync, content -> content);
  }

  private <T> CompletableFuture<Void> checkPopularFile(
      BiFunction<ListGuardClient, String, CompletableFuture<T>> read,
      Function<byte[], T> toExpectedAnswer) {
    PartitionJobs.Commit commit = jobs.choosePopularCommit();
    int bucket = ThreadLocalRandom.current().nextInt(BUCKETS_PER_DAY);
    String name =
        commit
            .files()
            .getName(
                bucket,
                ThreadLocalRandom.current().nextInt(GeneratedObjects.getBucketFileCount(bucket)));
    long startNanos = System.nanoTime();
    return ClientPool.toOptional(
            read.apply(
                readers.takeNextClient(), commit.partition().getBucketPath(bucket) + "/" + name))
        .thenAccept(
            answer ->
                commit
                    .partition()
                    .checkFile(
                        bucket,
                        name,
                        answer,
                        Timeline.Interval.since(startNanos),
                        (files, index) -> toExpectedAnswer.apply(files.getContent(bucket, index))));
  }

  @Override
  public void checkConvergence() throws IOException {
    context.runCalls(
        jobs.countUnwrittenFiles(),
        NightlyWorkload.getPreloadConcurrency(writers),
        unused -> jobs.createNextFile());
    writers.close();
    long startNanos = System.nanoTime();
    context.waitForEmptyBacklog("/");
    context.putFigure("convergence_seconds", (System.nanoTime() - startNanos) / 1e9);
    context.logProgress("comparing the bucket and the namespace with the model");
    for (TableRegion region : Iterables.concat(tables.smallRegions, tables.largeRegions)) {
      region
          .partitions()
          .values()
          .forEach(
              partition -> PartitionProbe.checkStoreListing(context.getInspector(), partition));
    }
    for (PartitionJobs.Commit commit : jobs.listCommits()) {
      queries.new Query(context.getClient(), /* recursive= */ true, System.nanoTime())
          .readPartition(commit.partition())
          .join();
    }
  }
}
