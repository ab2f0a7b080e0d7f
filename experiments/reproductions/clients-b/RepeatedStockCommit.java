import java.io.IOException;
import java.util.Arrays;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.*;
import org.apache.hadoop.mapreduce.*;
import org.apache.hadoop.mapreduce.lib.output.FileOutputCommitter;
import org.apache.hadoop.mapreduce.task.TaskAttemptContextImpl;

/** Repeats a job commit of the stock version 1 committer after an outage. The arguments are the ids of two index nodes' processes. */
public class RepeatedStockCommit {
  static final int TASK_COUNT = 100;

  static void sendSignal(String signal, String[] pids) throws Exception {
    new ProcessBuilder("bash", "-c", "kill " + signal + " " + String.join(" ", pids)).start().waitFor();
  }

  public static void main(String[] pids) throws Exception {
    var configuration = new Configuration();
    configuration.setInt(FileOutputCommitter.FILEOUTPUTCOMMITTER_ALGORITHM_VERSION, 1);
    var output = new Path(System.getenv("LISTGUARD_URI") + "/case-" + System.nanoTime() + "/output");
    FileSystem fileSystem = output.getFileSystem(configuration);
    var job = new TaskAttemptContextImpl(configuration, new TaskAttemptID("job", 1, TaskType.MAP, 0, 0));
    var committer = new FileOutputCommitter(output, job);
    committer.setupJob(job);
    for (int index = 0; index < TASK_COUNT; index++) {
      var task = new TaskAttemptContextImpl(configuration, new TaskAttemptID("job", 1, TaskType.MAP, index, 0));
      try (var stream = fileSystem.create(new Path(committer.getTaskAttemptPath(task), "part-" + index))) {
        stream.write(1);
      }
      committer.commitTask(task);
    }
    var tenthFile = new Path(committer.getJobAttemptPath(job), "task_job_0001_m_000009/part-9");
    var outage = new Thread(() -> {
      try {
        while (fileSystem.exists(tenthFile)) {}
        sendSignal("-STOP", pids);
        Thread.sleep(15_000);
        sendSignal("-CONT", pids);
      } catch (Exception e) {
        e.printStackTrace();
      }
    });
    if (!"1".equals(System.getenv("CONTROL"))) {
      outage.start();
    }
    try {
      committer.commitJob(job);
    } catch (IOException e) {
      System.out.println("The first commitJob failed: " + e);
      outage.join();
      Thread.sleep(5_000);
      committer.commitJob(job);
    }
    outage.join();
    long fileCount = Arrays.stream(fileSystem.listStatus(output)).filter(status -> status.getPath().getName().startsWith("part-")).count();
    System.out.printf("commitJob succeeded with %d of %d files; _SUCCESS exists: %b; _temporary exists: %b%n", fileCount, TASK_COUNT,
        fileSystem.exists(new Path(output, "_SUCCESS")), fileSystem.exists(new Path(output, "_temporary")));
    System.out.println("RESULT: " + (fileCount == TASK_COUNT ? "pass" : "fail"));
    System.exit(0);
  }
}
