import java.net.URI;
import java.util.Arrays;
import java.util.List;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.BulkDelete;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;

/** The arguments are a command that writes the key appended to it directly to the store. */
public class BulkDeleteMissesDirectWrite {
  static void putDirectly(String[] command, String key) throws Exception {
    String[] arguments = Arrays.copyOf(command, command.length + 1);
    arguments[command.length] = key;
    if (new ProcessBuilder(arguments).inheritIO().start().waitFor() != 0) {
      throw new IllegalStateException("Cannot write " + key);
    }
  }

  public static void main(String[] arguments) throws Exception {
    var configuration = new Configuration();
    if ("1".equals(System.getenv("CONTROL"))) {
      configuration.set("fs.listguard.impl", "io.listguard.hadoop.BulkDeleteFileSystem");
    }
    FileSystem fileSystem = FileSystem.get(URI.create(System.getenv("LISTGUARD_URI")), configuration);
    String directory = "incoming-" + System.nanoTime();
    Path base = new Path("/" + directory);
    putDirectly(arguments, directory + "/kept");
    Thread.sleep(7_000);
    try (BulkDelete deletion = fileSystem.createBulkDelete(base)) {
      for (int index = 0; index < 10; index++) {
        putDirectly(arguments, directory + "/part-" + index);
        var failures = deletion.bulkDelete(List.of(new Path(base, "part-" + index)));
        if (!failures.isEmpty()) {
          throw new IllegalStateException("bulkDelete reported " + failures);
        }
      }
    }
    Thread.sleep(7_000);
    List<String> names = Arrays.stream(fileSystem.listStatus(base)).map(status -> status.getPath().getName()).toList();
    System.out.println("expected [kept], got " + names);
    System.out.println("RESULT: " + (names.equals(List.of("kept")) ? "pass" : "fail"));
  }
}
