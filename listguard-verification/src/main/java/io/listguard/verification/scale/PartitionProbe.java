package io.listguard.verification.scale;

import static io.listguard.simulator.GeneratedObjects.BUCKETS_PER_DAY;

import io.listguard.common.Futures;
import io.listguard.objectstore.ObjectSummary;
import io.listguard.simulator.GeneratedObjects;
import io.listguard.verification.faults.ClusterInspector;
import io.listguard.verification.history.Violation;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * Shows that the check of a partition fails for a reader of the store, after a direct replacement.
 */
final class PartitionProbe {
  private PartitionProbe() {}

  /** {@code partition} must be unchanged, and outside the adopted tables. */
  static void checkDirectReaderIsCaught(ScenarioContext context, TablePartition partition) {
    ClusterInspector inspector = context.getInspector();
    checkStoreListing(inspector, partition);
    List<String> oldKeys =
        listKeys(partition, partition.versions().getAcknowledgedState().orElseThrow());
    PartitionFiles files = PartitionFiles.fromSeed(1);
    partition
        .versions()
        .applyChange(
            Optional.of(files),
            () ->
                inspector
                    .getStore()
                    .deleteObjects(oldKeys, null)
                    .thenCompose(
                        unused ->
                            Futures.runAll(
                                IntStream.range(0, BUCKETS_PER_DAY).boxed().toList(),
                                bucket -> putBucket(inspector, partition, files, bucket))))
        .join();
    try {
      checkStoreListing(inspector, partition);
    } catch (ViolationException expected) {
      context.putFigure("direct_reader_wrong_query_count", 1);
      return;
    }
    throw new ViolationException(
        Violation.Kind.INCONCLUSIVE, "A direct reader's query was right, so the store did not lag");
  }

  private static List<String> listKeys(TablePartition partition, PartitionFiles files) {
    return IntStream.range(0, BUCKETS_PER_DAY)
        .boxed()
        .flatMap(
            bucket ->
                IntStream.range(0, GeneratedObjects.getBucketFileCount(bucket))
                    .mapToObj(
                        index ->
                            partition.path().substring(1) + "/" + files.getPath(bucket, index)))
        .toList();
  }

  private static CompletableFuture<Void> putBucket(
      ClusterInspector inspector, TablePartition partition, PartitionFiles files, int bucket) {
    return Futures.runAll(
        IntStream.range(0, GeneratedObjects.getBucketFileCount(bucket)).boxed().toList(),
        index ->
            inspector.putObjectAsync(
                partition.path() + "/" + files.getPath(bucket, index),
                files.getContent(bucket, index)));
  }

  static void checkStoreListing(ClusterInspector inspector, TablePartition partition) {
    long startNanos = System.nanoTime();
    var snapshot = new TableRegion.Snapshot();
    Set<String> directories = new HashSet<>();
    for (ObjectSummary object : inspector.listObjects(partition.path().substring(1) + "/")) {
      String path = partition.getName() + object.key().substring(partition.path().length() - 1);
      for (String directory :
          List.of(partition.getName(), path.substring(0, path.lastIndexOf('/')))) {
        if (directories.add(directory)) {
          snapshot.addEntry(directory, ListingDigest.DIRECTORY_LENGTH);
        }
      }
      snapshot.addEntry(path, object.size());
    }
    partition.checkSnapshot(
        snapshot.findPartition(partition.getName()), Timeline.Interval.since(startNanos));
  }
}
