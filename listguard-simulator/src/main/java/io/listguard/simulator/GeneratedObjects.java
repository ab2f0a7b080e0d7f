package io.listguard.simulator;

import com.google.common.base.Strings;
import com.google.protobuf.ByteString;
import io.listguard.simulator.proto.StoredObject;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Pre-existing objects that are computed from a seed and take no space. They are numbered in key
 * order and named {@code warehouse/table-T/day=D/part-P-UUID.parquet}. Each table has 200,000 files
 * in 227 directories: one of 100,000 files, then 6 of 10,000, 30 of 1,000, 90 of 100 and 100 of 10.
 */
public record GeneratedObjects(long objectCount, long seed) {
  public static final int FILES_PER_TABLE = 200_000;
  public static final long MAX_OBJECT_COUNT = 100_000L * FILES_PER_TABLE;

  private static final String ROOT_PREFIX = "warehouse/table-";
  private static final ByteString ROOT_PREFIX_BYTES = ByteString.copyFromUtf8(ROOT_PREFIX);
  private static final long LAST_MODIFIED_SECONDS = 1_700_000_000;
  private static final int[] DIRECTORY_STARTS =
      IntStream.iterate(
              0,
              start -> start <= FILES_PER_TABLE,
              start ->
                  start
                      + (start == 0
                          ? 100_000
                          : start < 160_000
                              ? 10_000
                              : start < 190_000 ? 1000 : start < 199_000 ? 100 : 10))
          .toArray();

  /** The files numbered {@code firstIndex} to {@code firstIndex + fileCount - 1}. */
  public record Directory(String prefix, long firstIndex, int fileCount) {}

  public Directory getDirectory(long table, int day) {
    long firstIndex = table * FILES_PER_TABLE + DIRECTORY_STARTS[day];
    long fileCount =
        Math.min(
            DIRECTORY_STARTS[day + 1] - DIRECTORY_STARTS[day],
            Math.max(0, objectCount - firstIndex));
    return new Directory(
        ROOT_PREFIX + padNumber(table, 5) + "/day=" + padNumber(day, 3) + "/",
        firstIndex,
        (int) fileCount);
  }

  private Directory findDirectory(long index) {
    int position = Arrays.binarySearch(DIRECTORY_STARTS, (int) (index % FILES_PER_TABLE));
    return getDirectory(index / FILES_PER_TABLE, position >= 0 ? position : -position - 2);
  }

  public String getKey(long index) {
    Directory directory = findDirectory(index);
    RandomGenerator random = createRandom(~directory.firstIndex());
    return directory.prefix()
        + "part-"
        + padNumber(index - directory.firstIndex(), 5)
        + "-"
        + new UUID(random.nextLong(), random.nextLong())
        + ".parquet";
  }

  public byte[] getContent(long index) {
    RandomGenerator random = createRandom(index);
    byte[] content = new byte[random.nextInt(16, 256)];
    random.nextBytes(content);
    return content;
  }

  private RandomGenerator createRandom(long index) {
    return new SplittableRandom(seed * MAX_OBJECT_COUNT * 2 + index);
  }

  private static String padNumber(long number, int width) {
    return Strings.padStart(Long.toString(number), width, '0');
  }

  /** Returns the index of the first key at or after {@code key}, or {@code objectCount}. */
  long findCeiling(ByteString key) {
    if (!key.startsWith(ROOT_PREFIX_BYTES)) {
      return Keys.ORDER.compare(key, ROOT_PREFIX_BYTES) < 0 ? 0 : objectCount;
    }
    long low = 0;
    long high = objectCount;
    while (low < high) {
      long middle = (low + high) >>> 1;
      if (Keys.ORDER.compare(ByteString.copyFromUtf8(getKey(middle)), key) < 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  /**
   * Returns the index of the first key after those under {@code prefix}, given that none before
   * {@code minIndex} is.
   */
  long skipPrefix(ByteString prefix, long minIndex) {
    if (minIndex == objectCount) {
      return minIndex;
    }
    Directory directory = findDirectory(minIndex);
    if (directory.prefix().equals(prefix.toStringUtf8())) {
      return directory.firstIndex() + directory.fileCount();
    }
    ByteString endKey = Keys.getPrefixEnd(prefix);
    return Keys.ORDER.compare(ByteString.copyFromUtf8(directory.prefix()), endKey) > 0
        ? minIndex
        : findCeiling(endKey);
  }

  @Nullable StoredObject findObject(ByteString key) {
    long index = key.startsWith(ROOT_PREFIX_BYTES) ? findCeiling(key) : objectCount;
    return index < objectCount && getKey(index).equals(key.toStringUtf8())
        ? getObject(index)
        : null;
  }

  StoredObject getObject(long index) {
    byte[] content = getContent(index);
    return StoredObject.newBuilder()
        .setSize(content.length)
        .setEtag(ContentWriter.MD5.hashBytes(content).toString())
        .setLastModifiedSeconds(LAST_MODIFIED_SECONDS)
        .setContent(ByteString.copyFrom(content))
        .build();
  }
}
