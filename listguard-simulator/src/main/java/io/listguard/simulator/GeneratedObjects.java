package io.listguard.simulator;

import com.google.common.base.Strings;
import com.google.protobuf.ByteString;
import io.listguard.simulator.proto.StoredObject;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Pre-existing objects that are computed from a seed and take no space. They are numbered in key
 * order and named {@code warehouse/table-T/day=D/part-P-UUID.parquet}. Each table has 200,000 files
 * in 227 directories: one of 100,000 files, then 6 of 10,000, 30 of 1,000, 90 of 100 and 100 of 10.
 *
 * @param firstPartitionedTable from this table on, the files are in 25,000 directories {@code
 *     region=R/day=D/bucket=B} of 1 to 25 files, 8 on average
 */
public record GeneratedObjects(long objectCount, long seed, long firstPartitionedTable) {
  public static final int FILES_PER_TABLE = 200_000;
  public static final long MAX_TABLE_COUNT = 100_000;
  public static final long MAX_OBJECT_COUNT = MAX_TABLE_COUNT * FILES_PER_TABLE;
  public static final int BUCKETS_PER_DAY = 100;

  /** The days of each region of a partitioned table. */
  public static final List<Integer> REGION_DAY_COUNTS = List.of(100, 100, 10, 10, 10, 10, 10);

  private static final List<Integer> BUCKET_FILE_COUNTS = List.of(1, 2, 4, 8, 25);
  private static final List<String> DAY_PATHS =
      IntStream.range(0, REGION_DAY_COUNTS.size())
          .boxed()
          .flatMap(
              region ->
                  IntStream.range(0, REGION_DAY_COUNTS.get(region))
                      .mapToObj(day -> "region=" + region + "/day=" + padNumber(day, 3)))
          .toList();
  private static final int[] BUCKET_STARTS = computeBucketStarts();

  private static final String ROOT_PREFIX = "warehouse/table-";
  private static final ByteString ROOT_PREFIX_BYTES = ByteString.copyFromUtf8(ROOT_PREFIX);
  private static final Pattern DIRECTORY_PREFIX =
      Pattern.compile(ROOT_PREFIX + "(\\d{5})/(?:day=(\\d{3})/)?");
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

  /** No table is partitioned. */
  public GeneratedObjects(long objectCount, long seed) {
    this(objectCount, seed, MAX_TABLE_COUNT);
  }

  private static int[] computeBucketStarts() {
    int[] starts = new int[DAY_PATHS.size() * BUCKETS_PER_DAY + 1];
    for (int index = 1; index < starts.length; index++) {
      starts[index] = starts[index - 1] + getBucketFileCount(index - 1);
    }
    return starts;
  }

  public static int getBucketFileCount(int bucket) {
    return BUCKET_FILE_COUNTS.get(bucket % BUCKET_FILE_COUNTS.size());
  }

  public static String getBucketName(int bucket) {
    return "bucket=" + padNumber(bucket, 2);
  }

  private int[] getDirectoryStarts(long table) {
    return table < firstPartitionedTable ? DIRECTORY_STARTS : BUCKET_STARTS;
  }

  /** {@code directoryIndex} counts the table's directories that have files, in key order. */
  public Directory getDirectory(long table, int directoryIndex) {
    int[] starts = getDirectoryStarts(table);
    long firstIndex = table * FILES_PER_TABLE + starts[directoryIndex];
    long fileCount =
        Math.min(
            starts[directoryIndex + 1] - starts[directoryIndex],
            Math.max(0, objectCount - firstIndex));
    String path =
        table < firstPartitionedTable
            ? "day=" + padNumber(directoryIndex, 3)
            : DAY_PATHS.get(directoryIndex / BUCKETS_PER_DAY)
                + "/"
                + getBucketName(directoryIndex % BUCKETS_PER_DAY);
    return new Directory(
        ROOT_PREFIX + padNumber(table, 5) + "/" + path + "/", firstIndex, (int) fileCount);
  }

  private Directory findDirectory(long index) {
    long table = index / FILES_PER_TABLE;
    int position = Arrays.binarySearch(getDirectoryStarts(table), (int) (index % FILES_PER_TABLE));
    return getDirectory(table, position >= 0 ? position : -position - 2);
  }

  public String getKey(long index) {
    return getKey(findDirectory(index), index);
  }

  private String getKey(Directory directory, long index) {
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
    Matcher directory = DIRECTORY_PREFIX.matcher(key.toStringUtf8());
    if (directory.lookingAt()) {
      // Each step of the search formats a key, so it is confined to the directory, or the table.
      long table = Long.parseLong(directory.group(1));
      String day = directory.group(2);
      if (day != null
          && table < firstPartitionedTable
          && Integer.parseInt(day) < DIRECTORY_STARTS.length - 1) {
        Directory range = getDirectory(table, Integer.parseInt(day));
        low = Math.min(objectCount, range.firstIndex());
        high = low + range.fileCount();
      } else {
        low = Math.min(objectCount, table * FILES_PER_TABLE);
        high = Math.min(objectCount, low + FILES_PER_TABLE);
      }
      // Most keys that are not generated sort before or after all that are.
      if (low == high || compareKey(low, key) >= 0) {
        return low;
      } else if (compareKey(high - 1, key) < 0) {
        return high;
      }
    }
    while (low < high) {
      long middle = (low + high) >>> 1;
      if (compareKey(middle, key) < 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  /**
   * Returns the first index from {@code startIndex} on whose key passes {@code test}, or {@code
   * objectCount}. The keys of a directory are tested in one array, in which only their number
   * changes.
   */
  long findMatchingKey(long startIndex, Predicate<byte[]> test) {
    long index = startIndex;
    while (index < objectCount) {
      Directory directory = findDirectory(index);
      byte[] key = getKey(directory, index).getBytes(StandardCharsets.US_ASCII);
      int lastDigitOffset = directory.prefix().length() + "part-00000".length() - 1;
      for (; index < directory.firstIndex() + directory.fileCount(); index++) {
        if (test.test(key)) {
          return index;
        }
        int offset = lastDigitOffset;
        for (; key[offset] == '9'; offset--) {
          key[offset] = '0';
        }
        key[offset]++;
      }
    }
    return objectCount;
  }

  private int compareKey(long index, ByteString key) {
    return Keys.ORDER.compare(ByteString.copyFromUtf8(getKey(index)), key);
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
