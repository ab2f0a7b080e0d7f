package io.listguard.verification.scale;

import static io.listguard.simulator.GeneratedObjects.BUCKETS_PER_DAY;
import static io.listguard.simulator.GeneratedObjects.getBucketFileCount;

import io.listguard.client.DeleteMode;
import io.listguard.simulator.GeneratedObjects;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One version of a partition: 100 bucket directories, each with the files of one task. */
abstract class PartitionFiles {
  static final int FILE_COUNT =
      IntStream.range(0, BUCKETS_PER_DAY).map(GeneratedObjects::getBucketFileCount).sum();

  /**
   * For each bucket, how many of its files have been deleted, in order. One more than all means
   * that the directory has been too. Null until the first delete.
   */
  private volatile @Nullable List<Timeline<Integer>> deletions;

  abstract String getName(int bucket, int fileIndex);

  abstract byte[] getContent(int bucket, int fileIndex);

  /** Returns the files of a job. */
  static PartitionFiles fromSeed(long seed) {
    var files = new JobFiles(seed);
    return new PartitionFiles() {
      @Override
      String getName(int bucket, int fileIndex) {
        return files.getName(fileIndex * BUCKETS_PER_DAY + bucket);
      }

      @Override
      byte[] getContent(int bucket, int fileIndex) {
        return files.getContent(fileIndex * BUCKETS_PER_DAY + bucket);
      }

      @Override
      int getLength(int bucket, int fileIndex) {
        return files.getLength(fileIndex * BUCKETS_PER_DAY + bucket);
      }
    };
  }

  /** Returns the files that the store generates for one day of a partitioned table. */
  static PartitionFiles fromStore(GeneratedObjects objects, long table, int dayIndex) {
    return new PartitionFiles() {
      private long getIndex(int bucket, int fileIndex) {
        return objects.getDirectory(table, dayIndex * BUCKETS_PER_DAY + bucket).firstIndex()
            + fileIndex;
      }

      @Override
      String getName(int bucket, int fileIndex) {
        String key = objects.getKey(getIndex(bucket, fileIndex));
        return key.substring(key.lastIndexOf('/') + 1);
      }

      @Override
      byte[] getContent(int bucket, int fileIndex) {
        return objects.getContent(getIndex(bucket, fileIndex));
      }
    };
  }

  int getLength(int bucket, int fileIndex) {
    return getContent(bucket, fileIndex).length;
  }

  /** Returns the path of a file, relative to the partition. */
  final String getPath(int bucket, int fileIndex) {
    return GeneratedObjects.getBucketName(bucket) + "/" + getName(bucket, fileIndex);
  }

  /**
   * Deletes a file under {@code partitionPath}, and the bucket after its last file. The calls for
   * one bucket must be in the order of {@code fileIndex}.
   */
  final CompletableFuture<Void> deleteFile(
      String partitionPath,
      int bucket,
      int fileIndex,
      BiFunction<String, DeleteMode, CompletableFuture<Void>> delete) {
    Timeline<Integer> timeline = getDeletions().get(bucket);
    CompletableFuture<Void> deleted =
        timeline.applyChange(
            fileIndex + 1,
            () -> delete.apply(partitionPath + "/" + getPath(bucket, fileIndex), DeleteMode.FILE));
    return fileIndex + 1 < getBucketFileCount(bucket)
        ? deleted
        : timeline.applyChange(
            fileIndex + 2,
            () ->
                delete.apply(
                    partitionPath + "/" + GeneratedObjects.getBucketName(bucket),
                    DeleteMode.EMPTY_DIRECTORY));
  }

  private synchronized List<Timeline<Integer>> getDeletions() {
    if (deletions == null) {
      deletions =
          IntStream.range(0, BUCKETS_PER_DAY).mapToObj(bucket -> new Timeline<>(0)).toList();
    }
    return deletions;
  }

  private boolean allowsDeletedCount(int bucket, Timeline.Interval read, IntPredicate test) {
    List<Timeline<Integer>> timelines = deletions;
    return timelines == null ? test.test(0) : timelines.get(bucket).allowsState(read, test::test);
  }

  /** {@code digest} is that of the bucket's listing, or empty if the bucket was absent. */
  final boolean allowsBucketDigest(int bucket, OptionalLong digest, Timeline.Interval read) {
    return allowsDeletedCount(
        bucket, read, deletedCount -> hashBucket(bucket, deletedCount).equals(digest));
  }

  final boolean allowsBucketExistence(int bucket, boolean exists, Timeline.Interval read) {
    return allowsDeletedCount(
        bucket, read, deletedCount -> exists == (deletedCount <= getBucketFileCount(bucket)));
  }

  final boolean allowsFileExistence(
      int bucket, int fileIndex, boolean exists, Timeline.Interval read) {
    return allowsDeletedCount(bucket, read, deletedCount -> exists == (deletedCount <= fileIndex));
  }

  private OptionalLong hashBucket(int bucket, int deletedCount) {
    int fileCount = getBucketFileCount(bucket);
    long digest = 0;
    for (int fileIndex = deletedCount; fileIndex < fileCount; fileIndex++) {
      digest += ListingDigest.hashEntry(getName(bucket, fileIndex), getLength(bucket, fileIndex));
    }
    return deletedCount > fileCount ? OptionalLong.empty() : OptionalLong.of(digest);
  }
}
