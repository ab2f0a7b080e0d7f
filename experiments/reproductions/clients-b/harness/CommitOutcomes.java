import io.listguard.client.OutcomeUnknownException;
import io.listguard.hadoop.commit.AtomicCommitter;
import java.io.IOException;
import java.util.*;
import java.util.concurrent.*;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.*;
import org.apache.hadoop.mapreduce.*;
import org.apache.hadoop.mapreduce.task.TaskAttemptContextImpl;

/** Appends jobs to one table with a short client timeout, lost task attempts and interrupts. Pause nodes meanwhile. The argument is the duration in seconds. */
public class CommitOutcomes {
  static final Map<String, Set<String>> filesByJob = new ConcurrentHashMap<>();
  static final Map<String, String> outcomesByJob = new ConcurrentHashMap<>();
  static final Map<String, Integer> counts = new ConcurrentSkipListMap<>();
  static final ScheduledExecutorService timer = Executors.newScheduledThreadPool(1);

  interface Call {
    void run() throws IOException;
  }

  static void runWithInterrupt(Call call) throws IOException {
    Thread thread = Thread.currentThread();
    boolean[] running = {Math.random() < 0.25};
    timer.schedule(() -> { synchronized (running) { if (running[0]) thread.interrupt(); } }, (long) (Math.random() * 400), TimeUnit.MILLISECONDS);
    try {
      call.run();
    } finally {
      synchronized (running) { running[0] = false; Thread.interrupted(); }
    }
  }

  static void runJob(Configuration configuration, Path output) throws IOException {
    String job = UUID.randomUUID().toString().substring(0, 8);
    var context = new TaskAttemptContextImpl(configuration, new TaskAttemptID(job, 0, TaskType.MAP, 0, 0));
    var driver = new AtomicCommitter(output, context, job);
    Set<String> files = new TreeSet<>();
    boolean committing = false;
    outcomesByJob.put(job, "failed");
    try {
      driver.setupJob(context);
      for (int task = 0; task < 2; task++) {
        for (int attempt = 0; ; attempt++) {
          var taskContext = new TaskAttemptContextImpl(configuration, new TaskAttemptID(job, 0, TaskType.MAP, task, attempt));
          var committer = new AtomicCommitter(output, taskContext, job);
          String name = "p=" + (int) (Math.random() * 3) + "/" + job + "-" + task + "-" + attempt % 2;
          try {
            committer.setupTask(taskContext);
            output.getFileSystem(configuration).create(new Path(committer.getWorkPath(), name)).close();
            runWithInterrupt(() -> committer.commitTask(taskContext));
            if (Math.random() < 0.7) {
              files.add(name);
              break;
            }
            counts.merge("attempt lost", 1, Integer::sum);
          } catch (IOException e) {
            counts.merge("attempt " + e.getClass().getSimpleName(), 1, Integer::sum);
            if (attempt > 8) throw new IOException(e);
          }
        }
      }
      filesByJob.put(job, files);
      committing = true;
      runWithInterrupt(() -> driver.commitJob(context));
      outcomesByJob.put(job, "succeeded");
    } catch (IOException e) {
      outcomesByJob.put(job, committing && e instanceof OutcomeUnknownException ? "unknown" : "failed");
      if (Math.random() < 0.5) driver.abortJob(context, JobStatus.State.FAILED);
    }
  }

  static boolean checkListing(FileSystem fileSystem, Path output, boolean isFinal) throws IOException {
    Map<String, String> earlierOutcomes = Map.copyOf(outcomesByJob);
    Map<String, Set<String>> listed = new HashMap<>();
    for (var files = fileSystem.listFiles(output, true); files.hasNext(); ) {
      Path path = files.next().getPath();
      if (!path.getName().startsWith("_")) listed.computeIfAbsent(path.getName().substring(0, 8), unused -> new TreeSet<>()).add(path.getParent().getName() + "/" + path.getName());
    }
    boolean correct = true;
    for (String job : outcomesByJob.keySet()) {
      if (listed.containsKey(job) ? !listed.get(job).equals(filesByJob.get(job)) || (isFinal && outcomesByJob.get(job).equals("failed")) : "succeeded".equals(earlierOutcomes.get(job))) {
        System.out.println("VIOLATION " + job + " " + outcomesByJob.get(job) + " expected " + filesByJob.get(job) + " got " + listed.get(job));
        correct = false;
      }
      if (isFinal) counts.merge("job " + outcomesByJob.get(job) + (listed.containsKey(job) ? " published" : ""), 1, Integer::sum);
    }
    return correct;
  }

  public static void main(String[] arguments) throws Exception {
    var output = new Path(System.getenv("LISTGUARD_URI") + "/commits" + System.nanoTime() + "/table");
    FileSystem reader = FileSystem.newInstance(output.toUri(), new Configuration());
    reader.mkdirs(output);
    var configuration = new Configuration();
    configuration.set("fs.listguard.timeout", "1500ms");
    long deadline = System.nanoTime() + Long.parseLong(arguments[0]) * 1_000_000_000;
    ExecutorService jobs = Executors.newCachedThreadPool();
    for (int index = 0; index < 6; index++) {
      jobs.execute(() -> {
        while (System.nanoTime() < deadline) {
          try { runJob(configuration, output); } catch (IOException e) { counts.merge("abort failed", 1, Integer::sum); }
        }
      });
    }
    jobs.shutdown();
    boolean correct = true;
    while (!jobs.awaitTermination(500, TimeUnit.MILLISECONDS) && correct) {
      try { correct = checkListing(reader, output, false); } catch (IOException e) { counts.merge("listing failed", 1, Integer::sum); }
    }
    correct = correct && checkListing(reader, output, true);
    System.out.println(counts + "\nRESULT: " + (correct ? "pass" : "fail"));
    System.exit(0);
  }
}
