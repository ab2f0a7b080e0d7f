package io.listguard.verification.scale;

import static io.listguard.simulator.GeneratedObjects.BUCKETS_PER_DAY;

import io.listguard.client.ListGuardClient;
import io.listguard.client.listing.ListOptions;
import io.listguard.common.ConcurrencyLimiter;
import io.listguard.common.Futures;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Checked listings of partitioned tables. A query reads a whole day, small region or large region,
 * alternately by one recursive listing or, as Hadoop's glob does, by one listing of each directory.
 */
final class PartitionQueries {
  /** As in {@code globStatus} of the Hadoop file system. */
  private static final int GLOB_CONCURRENCY = 256;

  private static final int DIRECTORIES_PER_DAY = 1 + BUCKETS_PER_DAY;

  final LongAdder queriedDirectoryCount = new LongAdder();

  private final ScenarioContext context;
  private final PartitionedTables tables;
  private final PartitionJobs jobs;
  private final Latencies latencies;
  private final int maxQuerySize;

  PartitionQueries(
      ScenarioContext context,
      PartitionedTables tables,
      PartitionJobs jobs,
      Latencies latencies,
      int maxQuerySize) {
    this.maxQuerySize = maxQuerySize;
    this.context = context;
    this.tables = tables;
    this.jobs = jobs;
    this.latencies = latencies;
  }

  /**
   * Returns a stream that lists {@code directoryRate} directories a second, a third in each size.
   */
  MeasuredWorkload.Arrivals createArrivals(double directoryRate, ClientPool readers) {
    double dayRate = directoryRate / 3 / DIRECTORIES_PER_DAY;
    double smallRate =
        maxQuerySize >= 1000 ? directoryRate / 3 / getMeanDirectoryCount(tables.smallRegions) : 0;
    double rate =
        dayRate
            + smallRate
            + (maxQuerySize >= 10_000
                ? directoryRate / 3 / getMeanDirectoryCount(tables.largeRegions)
                : 0);
    return new MeasuredWorkload.Arrivals(
        "query",
        rate,
        directoryRate / rate,
        (number, scheduledNanos) -> {
          ThreadLocalRandom random = ThreadLocalRandom.current();
          double draw = random.nextDouble(rate);
          var query = new Query(readers.takeNextClient(), random.nextBoolean(), scheduledNanos);
          if (draw < dayRate) {
            return query.readPartition(jobs.choosePopularCommit().partition());
          }
          boolean small = draw < dayRate + smallRate;
          List<TableRegion> regions = small ? tables.smallRegions : tables.largeRegions;
          return query.readRegion(
              regions.get(random.nextInt(regions.size())), small ? 1000 : 10_000);
        });
  }

  private static double getMeanDirectoryCount(List<TableRegion> regions) {
    long dayCount =
        regions.stream()
            .flatMap(region -> region.partitions().values().stream())
            .filter(partition -> partition.versions().getAcknowledgedState().isPresent())
            .count();
    return 1 + (double) dayCount * DIRECTORIES_PER_DAY / regions.size();
  }

  /** Returns the checked names, or nothing if the partition is absent. */
  static CompletableFuture<Optional<Set<String>>> listPartition(
      ListGuardClient client, TablePartition partition) {
    long startNanos = System.nanoTime();
    return ClientPool.toOptional(client.listAsync(partition.path()))
        .thenApply(
            listing -> {
              Optional<Set<String>> names = listing.map(TableRegion::readDirectoryNames);
              partition.checkBucketNames(names, Timeline.Interval.since(startNanos));
              return names;
            });
  }

  static CompletableFuture<Void> listBucket(
      ListGuardClient client, TablePartition partition, int bucket) {
    long startNanos = System.nanoTime();
    return ClientPool.toOptional(client.listAsync(partition.getBucketPath(bucket)))
        .thenAccept(
            listing ->
                partition.checkBucketDigest(
                    bucket,
                    listing.isEmpty()
                        ? OptionalLong.empty()
                        : OptionalLong.of(ListingDigest.hashListing(listing.get())),
                    Timeline.Interval.since(startNanos)));
  }

  /** One query of one client, whose cache is cleared afterwards. */
  final class Query {
    private final ListGuardClient client;
    private final boolean recursive;
    private final long scheduledNanos;
    private final ConcurrencyLimiter limiter =
        new ConcurrencyLimiter(context.getClientLoops().chooseLoop(), GLOB_CONCURRENCY);

    Query(ListGuardClient client, boolean recursive, long scheduledNanos) {
      this.client = client;
      this.recursive = recursive;
      this.scheduledNanos = scheduledNanos;
    }

    CompletableFuture<Void> readPartition(TablePartition partition) {
      String name = partition.getName();
      return recursive
          ? readSnapshot(
              partition.path(),
              name,
              100,
              (snapshot, read) -> partition.checkSnapshot(snapshot.findPartition(name), read))
          : globPartition(partition).thenRun(() -> recordLatency(100));
    }

    CompletableFuture<Void> readRegion(TableRegion region, int sizeClass) {
      if (recursive) {
        return readSnapshot(region.path(), "", sizeClass, region::checkSnapshot);
      }
      long startNanos = System.nanoTime();
      return limitListing(region.path(), () -> client.listAsync(region.path()))
          .thenCompose(
              listing -> {
                Set<String> names = TableRegion.readDirectoryNames(listing);
                region.checkPartitionNames(names, Timeline.Interval.since(startNanos));
                return Futures.runAll(
                    names,
                    name -> globPartition(Objects.requireNonNull(region.partitions().get(name))));
              })
          .thenRun(() -> recordLatency(sizeClass));
    }

    /**
     * {@code partitionName} is empty for a region. The expected digests are computed after the
     * timing.
     */
    private CompletableFuture<Void> readSnapshot(
        String path,
        String partitionName,
        int sizeClass,
        BiConsumer<TableRegion.Snapshot, Timeline.Interval> check) {
      long startNanos = System.nanoTime();
      return ClientPool.toOptional(client.listAsync(path, ListOptions.RECURSIVE))
          .thenAcceptAsync(
              listing -> {
                Timeline.Interval read = Timeline.Interval.since(startNanos);
                var snapshot = new TableRegion.Snapshot();
                if (listing.isPresent() && !partitionName.isEmpty()) {
                  snapshot.addEntry(partitionName, ListingDigest.DIRECTORY_LENGTH);
                }
                listing.ifPresent(
                    found ->
                        snapshot.addListing(
                            partitionName.isEmpty() ? "" : partitionName + "/", found));
                recordLatency(sizeClass);
                client.clearListingCache(path);
                check.accept(snapshot, read);
                queriedDirectoryCount.add(snapshot.countDirectories());
              },
              context.getScheduler());
    }

    private CompletableFuture<Void> globPartition(TablePartition partition) {
      return limitListing(partition.path(), () -> listPartition(client, partition))
          .thenCompose(
              names ->
                  Futures.runAll(
                      IntStream.range(0, BUCKETS_PER_DAY)
                          .filter(
                              bucket ->
                                  names.isPresent()
                                      && names
                                          .get()
                                          .contains(TablePartition.BUCKET_NAMES.get(bucket)))
                          .boxed()
                          .toList(),
                      bucket ->
                          limitListing(
                              partition.getBucketPath(bucket),
                              () -> listBucket(client, partition, bucket))));
    }

    private <T> CompletableFuture<T> limitListing(
        String path, Supplier<CompletableFuture<T>> listing) {
      return limiter
          .run(listing)
          .thenApply(
              result -> {
                client.clearListingCache(path);
                queriedDirectoryCount.increment();
                return result;
              });
    }

    private void recordLatency(int sizeClass) {
      latencies.recordSince(
          (recursive ? "recursive_query_" : "glob_query_") + sizeClass, scheduledNanos);
    }
  }
}
