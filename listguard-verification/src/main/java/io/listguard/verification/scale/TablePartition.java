package io.listguard.verification.scale;

import static io.listguard.simulator.GeneratedObjects.BUCKETS_PER_DAY;

import io.listguard.simulator.GeneratedObjects;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * The model of one {@code day} directory of a partitioned table. Each check throws a wrong answer.
 */
record TablePartition(String path, Timeline<Optional<PartitionFiles>> versions) {
  static final List<String> BUCKET_NAMES =
      IntStream.range(0, BUCKETS_PER_DAY).mapToObj(GeneratedObjects::getBucketName).toList();

  private static final Set<String> BUCKET_NAME_SET = Set.copyOf(BUCKET_NAMES);

  String getName() {
    return path.substring(path.lastIndexOf('/') + 1);
  }

  String getBucketPath(int bucket) {
    return path + "/" + BUCKET_NAMES.get(bucket);
  }

  /** {@code absent} says whether the answer fits a partition that does not exist. */
  private void checkVersion(
      String subject, Timeline.Interval read, boolean absent, Predicate<PartitionFiles> test) {
    if (!versions.allowsState(read, version -> version.map(test::test).orElse(absent))) {
      throw ViolationException.forWrongAnswer(subject + " matches no expected state of " + path);
    }
  }

  void checkExistence(boolean exists, Timeline.Interval read) {
    checkVersion("The parent's listing", read, !exists, files -> exists);
  }

  /** Checks a listing of the partition itself, which is empty if the partition was absent. */
  void checkBucketNames(Optional<Set<String>> listed, Timeline.Interval read) {
    checkVersion(
        "The listing",
        read,
        listed.isEmpty(),
        files ->
            listed.isPresent()
                && BUCKET_NAME_SET.containsAll(listed.get())
                && IntStream.range(0, BUCKETS_PER_DAY)
                    .allMatch(
                        bucket ->
                            files.allowsBucketExistence(
                                bucket, listed.get().contains(BUCKET_NAMES.get(bucket)), read)));
  }

  void checkBucketDigest(int bucket, OptionalLong digest, Timeline.Interval read) {
    checkVersion(
        "The listing of " + BUCKET_NAMES.get(bucket),
        read,
        digest.isEmpty(),
        files -> files.allowsBucketDigest(bucket, digest, read));
  }

  /** Checks a recursive listing's digests by bucket name. All must be of one version. */
  void checkSnapshot(Optional<Map<String, Long>> digests, Timeline.Interval read) {
    checkVersion(
        "The recursive listing",
        read,
        digests.isEmpty(),
        files ->
            digests.isPresent()
                && BUCKET_NAME_SET.containsAll(digests.get().keySet())
                && IntStream.range(0, BUCKETS_PER_DAY)
                    .allMatch(
                        bucket -> {
                          Long digest = digests.get().get(BUCKET_NAMES.get(bucket));
                          return files.allowsBucketDigest(
                              bucket,
                              digest == null ? OptionalLong.empty() : OptionalLong.of(digest),
                              read);
                        }));
  }

  /**
   * Checks the answer for the file {@code name}, which is empty if the file was absent. {@code
   * expected} returns the answer for the file with an index in a version.
   */
  <T> void checkFile(
      int bucket,
      String name,
      Optional<T> answer,
      Timeline.Interval read,
      BiFunction<PartitionFiles, Integer, T> expected) {
    checkVersion(
        "The file " + name,
        read,
        answer.isEmpty(),
        files -> {
          for (int index = 0; index < GeneratedObjects.getBucketFileCount(bucket); index++) {
            if (files.getName(bucket, index).equals(name)) {
              return files.allowsFileExistence(bucket, index, answer.isPresent(), read)
                  && (answer.isEmpty()
                      || Objects.deepEquals(answer.get(), expected.apply(files, index)));
            }
          }
          return answer.isEmpty();
        });
  }
}
