import java.net.URI;
import java.util.*;
import java.util.concurrent.*;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.*;
import org.apache.hadoop.mapreduce.*;
import org.apache.hadoop.mapreduce.lib.output.FileOutputCommitter;
import org.apache.hadoop.mapreduce.task.TaskAttemptContextImpl;

/** Commits one job for each argument with version 1 of Hadoop's stock committer. */
public class StockJobCommitCases {
  public static void main(String[] arguments) throws Exception {
    var configuration = new Configuration();
    configuration.setInt("mapreduce.fileoutputcommitter.algorithm.version", 1);
    FileSystem fileSystem = FileSystem.get(URI.create(System.getenv("LISTGUARD_URI")), configuration);
    boolean isControl = "1".equals(System.getenv("CONTROL"));
    ExecutorService executor = Executors.newFixedThreadPool(200);
    boolean passed = true;
    for (String name : arguments) {
      boolean isLarge = name.equals("large");
      String padding = isLarge && !isControl ? ("/" + "x".repeat(199)).repeat(4) : "";
      Path output = fileSystem.makeQualified(new Path("/" + name + "-" + ProcessHandle.current().pid() + padding));
      FileOutputCommitter committer = null;
      TaskAttemptContext context = null;
      if (name.equals("file-at-directory") && !isControl) fileSystem.create(new Path(output, "day")).close();
      if (name.equals("directory-at-file") && !isControl) fileSystem.create(new Path(output, "part-0-0/data")).close();
      for (int task = 0; task < (isLarge ? 10 : 2); task++) {
        context = new TaskAttemptContextImpl(configuration, new TaskAttemptID("1", 1, TaskType.MAP, task, 0));
        committer = new FileOutputCommitter(output, context);
        if (task == 0) committer.setupJob(context);
        Path directory = name.equals("file-at-directory") ? new Path(committer.getWorkPath(), "day") : committer.getWorkPath();
        fileSystem.mkdirs(directory);
        List<Callable<Void>> writes = new ArrayList<>();
        int fileCount = isLarge ? 4000 : name.equals("empty-task") && task == 1 && !isControl ? 0 : 1;
        for (int index = 0; index < fileCount; index++) {
          Path file = new Path(directory, "part-" + task + "-" + index);
          writes.add(() -> { fileSystem.create(file).close(); return null; });
        }
        for (Future<Void> write : executor.invokeAll(writes)) write.get();
        committer.commitTask(context);
      }
      try {
        System.out.println(name + ": committing");
        committer.commitJob(context);
        System.out.println(name + ": committed " + fileSystem.getContentSummary(output).getFileCount() + " files");
      } catch (Exception e) {
        System.out.println(name + ": " + e.toString().replaceAll("x{199}", "X"));
        passed = false;
      }
      fileSystem.delete(output, true);
    }
    System.out.println("RESULT: " + (passed ? "pass" : "fail"));
    System.exit(0);
  }
}
