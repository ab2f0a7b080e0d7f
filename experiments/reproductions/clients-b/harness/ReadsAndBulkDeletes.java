import java.io.*;
import java.nio.ByteBuffer;
import java.util.*;
import java.util.concurrent.*;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.*;
import org.apache.hadoop.fs.FileSystem;

/** Checks vectored, positioned and interrupted reads while files are copied and replaced, bulk deletes, and renames. Requires Hadoop 3.4.1. */
public class ReadsAndBulkDeletes {
  static byte[] writeFile(FileSystem fileSystem, Path path, int length) throws IOException {
    byte[] content = new byte[length];
    new Random().nextBytes(content);
    try (var stream = fileSystem.create(path, true)) {
      stream.write(content);
    }
    return content;
  }

  public static void main(String[] arguments) throws Exception {
    var root = new Path(System.getenv("LISTGUARD_URI") + "/reads" + System.nanoTime());
    FileSystem fileSystem = root.getFileSystem(new Configuration());
    var counts = new TreeMap<String, Integer>();
    var random = new Random();
    for (int length : new int[] {100_000, 18 << 20}) {
      var path = new Path(root, "file" + length);
      byte[] content = writeFile(fileSystem, path, length);
      try (var input = fileSystem.open(path)) {
        for (int round = 0; round < 60; round++) {
          String phase = round < 40 ? "current " : "replaced ";
          if (round == 40) writeFile(fileSystem, path, length);
          List<FileRange> ranges = new ArrayList<>();
          for (int index = 0; index < 8; index++) ranges.add(FileRange.createFileRange(index * (length / 8) + random.nextInt(5000), random.nextInt(7000)));
          input.readVectored(ranges, round % 2 == 0 ? ByteBuffer::allocateDirect : size -> ByteBuffer.allocate(size + 9).position(5).slice());
          for (FileRange range : ranges) {
            try {
              counts.merge(phase + (range.getData().get().equals(ByteBuffer.wrap(content, (int) range.getOffset(), range.getLength())) ? "correct" : "WRONG"), 1, Integer::sum);
            } catch (ExecutionException e) {
              counts.merge(phase + "failed", 1, Integer::sum);
            }
          }
          byte[] buffer = new byte[20_000];
          int offset = random.nextInt(length - buffer.length);
          for (boolean interrupted : new boolean[] {true, false}) {
            try {
              if (interrupted) Thread.currentThread().interrupt();
              if (round % 2 == 0) input.readFully(offset + (interrupted ? 1 : 0), buffer, 0, 19_000);
              else {
                input.seek(offset + (interrupted ? 1 : 0));
                input.readFully(buffer, 0, 19_000);
              }
              if (!interrupted) {
                Thread.sleep(200);
                counts.merge(phase + (Arrays.equals(buffer, 0, 19_000, content, offset, offset + 19_000) ? "correct" : "WRONG"), 1, Integer::sum);
              }
            } catch (IOException e) {
              if (!interrupted) counts.merge(phase + "failed", 1, Integer::sum);
            }
            Thread.interrupted();
          }
        }
      }
    }
    System.out.println(counts);
    for (String implementation : List.of("ListGuardFileSystem", "BulkDeleteFileSystem")) {
      var configuration = new Configuration();
      configuration.set("fs.listguard.impl", "io.listguard.hadoop." + implementation);
      FileSystem bulk = FileSystem.newInstance(root.toUri(), configuration);
      var base = new Path(root, implementation);
      for (String name : "a/1 a/2 b/1 b/2 file kept".split(" ")) writeFile(bulk, new Path(base, name), 1);
      BulkDelete operation = bulk.createBulkDelete(base);
      List<Path> paths = Arrays.stream("a/1 a/2 a/2 a b/1 b absent absent/x kept/x file".split(" ")).map(name -> new Path(base, name)).toList();
      List<Object> failures = new ArrayList<>();
      for (int index = 0; index < paths.size(); index += operation.pageSize()) {
        operation.bulkDelete(paths.subList(index, Math.min(paths.size(), index + operation.pageSize()))).forEach(failure -> failures.add(failure.getKey().getName()));
      }
      System.out.print(implementation + " failures " + failures + " remaining");
      for (var files = bulk.listFiles(base, true); files.hasNext(); ) System.out.print(" " + files.next().getPath().toString().substring(base.toString().length()));
      System.out.println();
    }
    for (String name : "r/s/x r/d/s r/f r/e/f/x".split(" ")) writeFile(fileSystem, new Path(root, name), 1);
    for (String pair : "s:d f:e s:f s:s f:f s:. s/x:f/y s/x:s d/s:d".split(" ")) {
      System.out.print(pair + "=" + fileSystem.rename(new Path(root, "r/" + pair.split(":")[0]), new Path(root, "r/" + pair.split(":")[1])) + " ");
    }
    System.out.println("\nRESULT: " + (counts.keySet().stream().anyMatch(key -> key.contains("WRONG") || key.equals("current failed")) ? "fail" : "pass"));
    System.exit(0);
  }
}
