import java.nio.ByteBuffer;
import java.util.*;
import java.util.concurrent.*;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.*;

/** Usage: HadoopChecks CHECK URI. Prints "result: success", or what went wrong. */
public final class HadoopChecks {
  static final int MEBIBYTE = 1 << 20, FILE_LENGTH = 128 * MEBIBYTE;

  static void checkEqual(String description, Object expected, Object actual) {
    if (!expected.equals(actual)) throw new AssertionError("%s: expected %.300s, got %.300s".formatted(description, expected, actual));
  }

  static byte computeByte(long offset) { return (byte) (offset * 0x9E3779B97F4A7C15L >>> 56); }

  static void checkBytes(ByteBuffer buffer, long offset) {
    for (; buffer.hasRemaining(); offset++) if (buffer.get() != computeByte(offset)) throw new AssertionError("wrong byte at offset " + offset);
  }

  static void checkReads(FileSystem fileSystem, Path path) throws Exception {
    try (var output = new java.io.BufferedOutputStream(fileSystem.create(path))) { for (long offset = 0; offset < FILE_LENGTH; offset++) output.write(computeByte(offset)); }
    try (FSDataInputStream input = fileSystem.open(path)) {
      byte[] bytes = new byte[FILE_LENGTH];
      input.readFully(7, bytes, 7, FILE_LENGTH - 7);
      checkBytes(ByteBuffer.wrap(bytes, 7, FILE_LENGTH - 7), 7);
      checkEqual("length of a read across the end", 10, input.read(FILE_LENGTH - 10, bytes, 0, 100));
      bytes = null;
      var ranges = new ArrayList<FileRange>();
      for (int index = 0; index < 16; index++) ranges.add(FileRange.createFileRange(7L * MEBIBYTE * index + index, 8 * MEBIBYTE - 100));
      input.readVectored(ranges, ByteBuffer::allocate);
      for (FileRange range : ranges) { checkEqual("length of a range", range.getLength(), range.getData().get().remaining()); checkBytes(range.getData().get(), range.getOffset()); }
    }
  }

  /** Returns the count and an order-independent hash of the remaining files. */
  static List<Long> summarizeFiles(RemoteIterator<LocatedFileStatus> files) throws Exception {
    long count = 0, hash = 0;
    for (; files.hasNext(); count++) { var file = files.next(); hash += (file.getPath().toUri().getPath() + file.getLen()).hashCode(); }
    return List.of(count, hash);
  }

  /** The iterators are idle for longer than the history retention, while their tree loses directories. */
  static void checkIdleIterators(FileSystem fileSystem, Path path) throws Exception {
    List<Long> expected = summarizeFiles(fileSystem.listFiles(path, true));
    var iterators = List.of(fileSystem.listFiles(path, true), FileContext.getFileContext(path.toUri()).util().listFiles(path, true));
    for (var iterator : iterators) iterator.hasNext();
    FileStatus[] days = fileSystem.globStatus(new Path(path, "*/day=2*"));
    fileSystem.delete(days[days.length - 1].getPath(), true);
    fileSystem.rename(days[days.length - 2].getPath(), new Path(path, "a-renamed"));
    fileSystem.delete(fileSystem.listStatus(days[days.length - 3].getPath())[0].getPath(), false);
    for (int second = 0; second < 130; second += 10) { System.gc(); Thread.sleep(10_000); }
    for (var iterator : iterators) checkEqual("files of the snapshot", expected, summarizeFiles(iterator));
    System.out.println("file count: " + expected.get(0));
  }

  /** The plain wrapper has Hadoop's own glob, which lists one directory at a time. */
  static void checkGlobs(FileSystem fileSystem, Path path) throws Exception {
    for (String pattern : List.of("*/day=2*/*", "*/day={1,2}*/*0*", "*/day=1[3-9]?/part-0000[0-3]*", "*/*")) {
      FileStatus[] expected = new FilterFileSystem(fileSystem).globStatus(new Path(path, pattern));
      checkEqual(pattern, Arrays.stream(expected).map(file -> file.getPath() + " " + file.getLen()).toList(),
          Arrays.stream(fileSystem.globStatus(new Path(path, pattern))).map(file -> file.getPath() + " " + file.getLen()).toList());
      System.out.println(expected.length + " matches of " + pattern);
    }
  }

  public static void main(String[] arguments) throws Exception {
    var path = new Path(arguments[1]);
    FileSystem fileSystem = path.getFileSystem(new Configuration());
    try {
      switch (arguments[0]) {
        case "reads" -> checkReads(fileSystem, path);
        case "idle-iterators" -> checkIdleIterators(fileSystem, path);
        case "globs" -> checkGlobs(fileSystem, path);
        default -> throw new IllegalArgumentException("unknown check " + arguments[0]);
      }
      System.out.println("result: success");
    } catch (Exception | AssertionError | OutOfMemoryError failure) {
      System.out.println("result: " + failure);
    }
    System.exit(0);
  }
}
