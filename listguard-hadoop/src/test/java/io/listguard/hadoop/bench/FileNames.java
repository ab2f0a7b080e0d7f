package io.listguard.hadoop.bench;

import java.util.SplittableRandom;
import java.util.UUID;
import java.util.stream.IntStream;
import org.apache.hadoop.fs.FileStatus;

/** Spark-style file names, and a hash of a set of names that checks a listing. */
final class FileNames {
  private FileNames() {}

  static String getName(int index) {
    var random = new SplittableRandom(index);
    var uuid = new UUID(random.nextLong(), random.nextLong());
    return "part-" + (10_000 + index) + "-" + uuid + "-c000.snappy.parquet";
  }

  /** Maps consecutive operation indexes to scattered file indexes. */
  static int scatterIndex(int index, int fileCount) {
    return (int) (index * 1_000_003L % fileCount);
  }

  static long hashNames(IntStream indexes) {
    return indexes.mapToLong(index -> hashName(getName(index))).sum();
  }

  static long hashNames(FileStatus[] listing) {
    long hash = 0;
    for (FileStatus status : listing) {
      hash += hashName(status.getPath().getName());
    }
    return hash;
  }

  static long hashName(String name) {
    long hash = name.hashCode() * 0x9E3779B97F4A7C15L;
    return hash ^ (hash >>> 29);
  }

  static void checkEqual(Object subject, Object expected, Object actual) {
    if (!expected.equals(actual)) {
      throw new IllegalStateException(subject + ": expected " + expected + ", got " + actual);
    }
  }
}
