package io.listguard.verification.scale;

import com.google.common.base.Strings;
import io.listguard.client.DeleteMode;
import io.listguard.client.FileInfo;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** The names and bytes of one job's files, computed from a seed. */
record JobFiles(long seed) {
  enum NameStyle {
    SPARK,
    TRINO,
    HIVE
  }

  static JobFiles withStyle(NameStyle style) {
    long seed;
    do {
      seed = ThreadLocalRandom.current().nextLong();
    } while (drawStyle(new SplittableRandom(seed)) != style);
    return new JobFiles(seed);
  }

  /** Half of all seeds give Spark's names, 30% Trino's and 20% Hive's. */
  private static NameStyle drawStyle(RandomGenerator job) {
    int decile = job.nextInt(10);
    return decile < 5 ? NameStyle.SPARK : decile < 8 ? NameStyle.TRINO : NameStyle.HIVE;
  }

  String getName(int fileIndex) {
    var job = new SplittableRandom(seed);
    NameStyle style = drawStyle(job);
    String number = Strings.padStart(Integer.toString(fileIndex), 5, '0');
    if (style == NameStyle.SPARK) {
      return "part-"
          + number
          + "-"
          + new UUID(job.nextLong(), job.nextLong())
          + "-c000.snappy.parquet";
    }
    RandomGenerator file = createRandom(~fileIndex);
    return style == NameStyle.TRINO
        ? "20270108_"
            + job.nextInt(100_000, 240_000)
            + "_"
            + job.nextInt(10_000, 100_000)
            + "_kq3xe_"
            + new UUID(file.nextLong(), file.nextLong())
        : "0" + number + "_0";
  }

  int getLength(int fileIndex) {
    return createRandom(fileIndex).nextInt(1, 512);
  }

  byte[] getContent(int fileIndex) {
    byte[] content = new byte[getLength(fileIndex)];
    createRandom(fileIndex).nextBytes(content);
    return content;
  }

  long hashFile(int fileIndex) {
    return ListingDigest.hashEntry(getName(fileIndex), getLength(fileIndex));
  }

  long hashFiles(int fileCount) {
    return IntStream.range(0, fileCount).mapToLong(this::hashFile).sum();
  }

  CompletableFuture<FileInfo> createFile(ClientPool writers, String directory, int fileIndex) {
    return writers.createFile(directory + "/" + getName(fileIndex), getContent(fileIndex));
  }

  CompletableFuture<Void> deleteFile(ClientPool writers, String directory, int fileIndex) {
    return writers.call(
        client -> client.deleteAsync(directory + "/" + getName(fileIndex), DeleteMode.FILE));
  }

  private RandomGenerator createRandom(int fileIndex) {
    return new SplittableRandom(seed + 1 + 2L * fileIndex);
  }
}
