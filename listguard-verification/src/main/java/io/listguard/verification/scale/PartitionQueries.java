package io.listguard.verification.scale;

import static io.listguard.simulator.GeneratedObjects.BUCKETS_PER_DAY;

import com.google.common.collect.Lists;
import io.listguard.client.ListGuardClient;
import io.listguard.client.listing.ListOptions;
import io.listguard.client.listing.Listing;
import io.listguard.client.listing.SiblingLister;
import io.listguard.common.ConcurrencyLimiter;
import io.listguard.common.Futures;
import io.listguard.protocol.listing.ListingEntry;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Checked listings of partitioned tables. A query reads a whole day, small region or large region,
 * alternately by one recursive listing or level by level, with the {@link SiblingLister} of
 * Hadoop's glob.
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

  private record Bucket(TablePartition partition, int index, String path) {}

  private record Children(List<ListingEntry> entries, Timeline.Interval read) {}

  /** One query of one client, whose cache is cleared afterwards. */
  final class Query {
    private final ListGuardClient client;
    private final boolean recursive;
    private final long scheduledNanos;
    private final Map<String, Children> prefetched = new ConcurrentHashMap<>();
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
          : globPartitions(List.of(partition)).thenRun(() -> recordLatency(100));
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
                return globPartitions(
                    names.stream()
                        .map(name -> Objects.requireNonNull(region.partitions().get(name)))
                        .toList());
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

    /** Reads the last two levels of a glob for all files. */
    private CompletableFuture<Void> globPartitions(List<TablePartition> partitions) {
      return prefetchSiblings(
              Lists.transform(partitions, TablePartition::path), /* levelCount= */ 2)
          .thenCompose(unused -> Futures.mapAll(partitions, this::readBuckets))
          .thenCompose(
              lists -> {
                List<Bucket> buckets = lists.stream().flatMap(List::stream).toList();
                return prefetchSiblings(Lists.transform(buckets, Bucket::path), /* levelCount= */ 1)
                    .thenCompose(unused -> Futures.runAll(buckets, this::checkBucket));
              });
    }

    private CompletableFuture<Void> prefetchSiblings(List<String> paths, int levelCount) {
      long startNanos = System.nanoTime();
      // The lister would hide a failed page, and no call of the profile may fail.
      Queue<CompletableFuture<Void>> pages = new ConcurrentLinkedQueue<>();
      return SiblingLister.listSiblings(
              (path, options) -> {
                CompletableFuture<Listing> page = client.listPageAsync(path, options);
                pages.add(
                    ClientPool.toOptional(page).thenRun(() -> client.clearListingCache(path)));
                return page;
              },
              paths.stream().filter(path -> !prefetched.containsKey(path)).toList(),
              levelCount)
          .thenAccept(
              childrenByPath -> {
                Timeline.Interval read = Timeline.Interval.since(startNanos);
                childrenByPath.forEach(
                    (path, children) -> prefetched.put(path, new Children(children, read)));
              })
          .thenCompose(unused -> Futures.runAll(pages, page -> page));
    }

    private CompletableFuture<List<Bucket>> readBuckets(TablePartition partition) {
      Children children = prefetched.remove(partition.path());
      CompletableFuture<Optional<Set<String>>> listed;
      if (children == null) {
        listed = limitListing(partition.path(), () -> listPartition(client, partition));
      } else {
        Optional<Set<String>> names =
            Optional.of(TableRegion.readDirectoryNames(children.entries()));
        partition.checkBucketNames(names, children.read());
        queriedDirectoryCount.increment();
        listed = CompletableFuture.completedFuture(names);
      }
      return listed.thenApply(
          names ->
              IntStream.range(0, BUCKETS_PER_DAY)
                  .filter(
                      index ->
                          names.isPresent()
                              && names.get().contains(TablePartition.BUCKET_NAMES.get(index)))
                  .mapToObj(index -> new Bucket(partition, index, partition.getBucketPath(index)))
                  .toList());
    }

    private CompletableFuture<Void> checkBucket(Bucket bucket) {
      Children children = prefetched.remove(bucket.path());
      if (children == null) {
        return limitListing(
            bucket.path(), () -> listBucket(client, bucket.partition(), bucket.index()));
      }
      long digest = 0;
      for (ListingEntry entry : children.entries()) {
        digest +=
            ListingDigest.hashEntry(
                TableRegion.getLastName(entry),
                entry.isDirectory() ? ListingDigest.DIRECTORY_LENGTH : entry.length());
      }
      bucket
          .partition()
          .checkBucketDigest(bucket.index(), OptionalLong.of(digest), children.read());
      queriedDirectoryCount.increment();
      return CompletableFuture.completedFuture(null);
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
