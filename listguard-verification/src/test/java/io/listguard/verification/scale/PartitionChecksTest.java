package io.listguard.verification.scale;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import io.listguard.simulator.GeneratedObjects;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;

/** The checks of the profile {@code partitions} accept each possible answer, and no other. */
class PartitionChecksTest {
  private static final long DIRECTORY = ListingDigest.DIRECTORY_LENGTH;

  private final PartitionFiles oldFiles = PartitionFiles.fromSeed(1);
  private final PartitionFiles newFiles = PartitionFiles.fromSeed(1_000_000);
  private final TableRegion region = new TableRegion("/table/region=0");
  private final TablePartition partition = region.addPartition("day=0", Optional.of(oldFiles));

  private static Map<String, Long> listEntries(PartitionFiles files) {
    Map<String, Long> entries = new LinkedHashMap<>(Map.of("day=0", DIRECTORY));
    for (int bucket = 0; bucket < GeneratedObjects.BUCKETS_PER_DAY; bucket++) {
      entries.put("day=0/" + GeneratedObjects.getBucketName(bucket), DIRECTORY);
      for (int index = 0; index < GeneratedObjects.getBucketFileCount(bucket); index++) {
        entries.put("day=0/" + files.getPath(bucket, index), (long) files.getLength(bucket, index));
      }
    }
    return entries;
  }

  /** Returns a read that starts after every earlier call. */
  private static Timeline.Interval startRead() {
    return new Timeline.Interval(System.nanoTime() + 1, System.nanoTime() + 1);
  }

  private void checkEntries(Map<String, Long> entries) {
    var snapshot = new TableRegion.Snapshot();
    entries.forEach(snapshot::addEntry);
    region.checkSnapshot(snapshot, startRead());
  }

  private static void assertWrongAnswer(ThrowingCallable check) {
    assertThatThrownBy(check).isInstanceOf(ViolationException.class);
  }

  @Test
  void anyMissingExtraOrResizedEntryIsWrong() {
    checkEntries(listEntries(oldFiles));
    for (String path : listEntries(oldFiles).keySet()) {
      Map<String, Long> entries = listEntries(oldFiles);
      entries.merge(path, 1L, Long::sum);
      assertWrongAnswer(() -> checkEntries(entries));
      entries.remove(path);
      assertWrongAnswer(() -> checkEntries(entries));
    }
    for (String path : Set.of("day=1", "day=0/bucket=x", "day=0/bucket=00/x")) {
      for (long length : new long[] {DIRECTORY, 1}) {
        Map<String, Long> entries = listEntries(oldFiles);
        entries.put(path, length);
        assertWrongAnswer(() -> checkEntries(entries));
      }
    }
  }

  @Test
  void replacementShowsOneWholeVersionAndFinallyOnlyTheNewOne() {
    assertWrongAnswer(() -> checkEntries(listEntries(newFiles)));
    var reply = new CompletableFuture<Void>();
    CompletableFuture<Void> commit =
        partition.versions().applyChange(Optional.of(newFiles), () -> reply);
    Map<String, Long> mixed = listEntries(oldFiles);
    mixed.remove("day=0/" + oldFiles.getPath(0, 0));
    mixed.put("day=0/" + newFiles.getPath(0, 0), (long) newFiles.getLength(0, 0));

    checkEntries(listEntries(oldFiles));
    checkEntries(listEntries(newFiles));
    assertWrongAnswer(() -> checkEntries(mixed));
    assertWrongAnswer(() -> checkEntries(Map.of()));

    reply.complete(null);
    commit.join();
    checkEntries(listEntries(newFiles));
    assertWrongAnswer(() -> checkEntries(listEntries(oldFiles)));
  }

  @Test
  void deletedFileAndBucketAreWrongInEveryKindOfAnswer() {
    String name = oldFiles.getName(0, 0);
    Optional<Integer> length = Optional.of(oldFiles.getLength(0, 0));
    OptionalLong digest = OptionalLong.of(ListingDigest.hashEntry(name, length.get()));
    Set<String> remainingBuckets = new HashSet<>(TablePartition.BUCKET_NAMES.subList(1, 100));
    partition.checkBucketDigest(0, digest, startRead());
    partition.checkFile(0, name, length, startRead(), (files, index) -> files.getLength(0, index));
    assertWrongAnswer(
        () -> partition.checkFile(0, name, Optional.empty(), startRead(), (files, index) -> 0));
    assertWrongAnswer(() -> partition.checkFile(0, name, length, startRead(), (files, index) -> 0));
    assertWrongAnswer(() -> partition.checkBucketNames(Optional.of(remainingBuckets), startRead()));

    oldFiles.deleteFile(partition.path(), 0, 0, (path, mode) -> completedFuture(null)).join();

    partition.checkBucketDigest(0, OptionalLong.empty(), startRead());
    partition.checkBucketNames(Optional.of(remainingBuckets), startRead());
    assertWrongAnswer(() -> checkEntries(listEntries(oldFiles)));
    assertWrongAnswer(() -> partition.checkBucketDigest(0, digest, startRead()));
    assertWrongAnswer(() -> partition.checkBucketDigest(0, OptionalLong.of(0), startRead()));
    assertWrongAnswer(
        () ->
            partition.checkBucketNames(
                Optional.of(Set.copyOf(TablePartition.BUCKET_NAMES)), startRead()));
    assertWrongAnswer(
        () ->
            partition.checkFile(
                0, name, length, startRead(), (files, index) -> files.getLength(0, index)));
  }

  @Test
  void burstTriplesTheRatesForTenSecondsAndExemptsTwenty() {
    long[] nanos = LongStream.range(0, 145).map(second -> second * 1_000_000_000).toArray();

    assertThat(LongStream.of(nanos).mapToDouble(RateSchedule.BURSTS::getFactor).sum())
        .isEqualTo(145 + 2 * 25);
    assertThat(RateSchedule.BURSTS.getMeanFactor(145_000_000_000L) * 145)
        .isCloseTo(195, within(1e-9));
    assertThat(LongStream.of(nanos).filter(RateSchedule.BURSTS::isExempt).count()).isEqualTo(45);
    assertThat(LongStream.of(nanos).filter(RateSchedule.STEADY::isExempt).count()).isZero();
  }

  @Test
  void slowMissingOrTooFewQueriesFailTheirConditions() {
    Map<String, Number> figures =
        new HashMap<>(
            Map.of(
                "dropped_call_count",
                0,
                "deleted_at_natural_key_percent",
                100,
                "queried_directories_per_second",
                1000));
    for (String size : Set.of("100", "1000", "10000")) {
      figures.put("glob_query_" + size + "_p99_ms", 500);
      figures.put("recursive_query_" + size + "_p99_ms", 500);
    }
    assertThat(listFailures(figures)).isEmpty();

    figures.put("glob_query_1000_p99_ms", 501);
    assertThat(listFailures(figures)).containsExactly("query_latency");
    figures.remove("glob_query_1000_p99_ms");
    figures.put("queried_directories_per_second", 650);
    assertThat(listFailures(figures)).containsExactly("query_latency", "query_rate");
  }

  private static List<String> listFailures(Map<String, Number> figures) {
    var conditions = new NightlyConditions(figures);
    conditions.checkQueries(1000, 600);
    return conditions.listFailures();
  }
}
