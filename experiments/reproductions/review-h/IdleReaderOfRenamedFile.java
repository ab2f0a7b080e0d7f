import java.io.IOException;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FSDataInputStream;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;

/** Arguments: a directory with the files old-0 to old-7, and the seconds for which the readers stay idle. */
public class IdleReaderOfRenamedFile {
  public static void main(String[] arguments) throws Exception {
    FileSystem fileSystem = FileSystem.get(URI.create(System.getenv("LISTGUARD_URI")), new Configuration());
    List<FSDataInputStream> streams = new ArrayList<>();
    for (int index = 0; index < 8; index++) {
      Path path = new Path(arguments[0], "new-" + index);
      fileSystem.rename(new Path(arguments[0], "old-" + index), path);
      streams.add(fileSystem.open(path));
    }
    new ProcessBuilder(System.getenv("LISTGUARD"), "await-converged", arguments[0]).inheritIO().start().waitFor();
    Thread.sleep(Long.parseLong(arguments[1]) * 1000);
    int failureCount = 0;
    for (int index = 0; index < 8; index++) {
      Path path = new Path(arguments[0], "new-" + index);
      if ("1".equals(System.getenv("CONTROL"))) {
        streams.set(index, fileSystem.open(path));
      }
      long startNanos = System.nanoTime();
      if (index % 2 == 0) {
        fileSystem.delete(path, false);
      } else {
        fileSystem.create(path, true).close();
      }
      String outcome = "succeeded";
      try {
        streams.get(index).readFully(1000, new byte[100]);
      } catch (IOException e) {
        outcome = e.toString();
      }
      long elapsedMillis = (System.nanoTime() - startNanos) / 1_000_000;
      if (!outcome.equals("succeeded") && elapsedMillis < 2000) {
        failureCount++;
      }
      System.out.printf("read %d ms after the start of the %s: %s%n", elapsedMillis, index % 2 == 0 ? "delete" : "overwrite", outcome);
    }
    System.out.println("RESULT: " + (failureCount == 0 ? "pass" : "fail"));
    System.exit(0);
  }
}
