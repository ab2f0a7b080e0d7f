import java.net.URI;
import java.util.TreeSet;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileContext;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;

/** Prints the files of the bucket that each of Hadoop's listing calls finds. */
public final class ListThroughHadoop {
  public static void main(String[] arguments) throws Exception {
    var configuration = new Configuration();
    var root = new Path(arguments[0] + "/");
    FileSystem fileSystem = root.getFileSystem(configuration);
    var listed = new TreeSet<String>();
    for (var files = fileSystem.listFiles(root, true); files.hasNext(); ) {
      listed.add(files.next().getPath().toUri().getPath());
    }
    System.out.println("listFiles: " + String.join(" ", listed));

    listed.clear();
    FileContext context = FileContext.getFileContext(URI.create(arguments[0]), configuration);
    for (var files = context.util().listFiles(root, true); files.hasNext(); ) {
      listed.add(files.next().getPath().toUri().getPath());
    }
    System.out.println("FileContext: " + String.join(" ", listed));

    listed.clear();
    for (String pattern :
        new String[] {
          "*", "*/*", "*/*/*", "*/*/*/*", "*/.*/*/*", ".*/*/*", "*/.snap*/*/*", "*/*/.s*/*/*"
        }) {
      for (FileStatus status : fileSystem.globStatus(new Path(root, pattern))) {
        if (status.isFile()) {
          listed.add(status.getPath().toUri().getPath());
        }
      }
    }
    System.out.println("globStatus: " + String.join(" ", listed));
    System.out.println("file count: " + fileSystem.getContentSummary(root).getFileCount());
  }
}
