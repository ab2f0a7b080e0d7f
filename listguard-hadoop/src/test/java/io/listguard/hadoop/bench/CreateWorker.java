package io.listguard.hadoop.bench;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Scanner;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;

/**
 * Creates files in a JVM of its own. The HDFS client starts a thread for each file, so one JVM
 * cannot saturate a NameNode.
 */
final class CreateWorker {
  /** Creates of empty files from {@code firstIndex} on, in numbered subdirectories of a tree. */
  record Task(String tree, int directoryCount, int firstIndex, ClosedLoop loop) {
    ClosedLoop.Result run(BenchOptions options, List<FileSystem> fileSystems) throws Exception {
      String prefix = options.resolvePath(tree) + "/";
      return loop.run(
          (caller, offset) -> {
            int index = firstIndex + offset;
            var path = new Path(prefix + index % directoryCount + "/" + FileNames.getName(index));
            fileSystems.get(caller % fileSystems.size()).create(path, false).close();
          });
    }
  }

  private final Process process;
  private final Scanner results;

  CreateWorker(BenchOptions options) throws IOException {
    List<String> command =
        new ArrayList<>(
            List.of(
                System.getProperty("java.home") + "/bin/java",
                "-Xms512m",
                "-Xmx1g",
                "-XX:+UseParallelGC",
                "-XX:+UseTransparentHugePages",
                "-Dlog4j.configuration=" + System.getProperty("log4j.configuration"),
                "-cp",
                System.getProperty("java.class.path"),
                CreateWorker.class.getName()));
    command.addAll(options.getArguments());
    int instanceCount = options.getInteger("instances") / options.getInteger("create-processes");
    command.add("--instances=" + Math.max(1, instanceCount));
    process = new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.INHERIT).start();
    results = new Scanner(process.getInputStream(), UTF_8);
  }

  void startTask(Task task) throws IOException {
    process
        .outputWriter()
        .append(task.tree() + " " + task.directoryCount() + " " + task.firstIndex() + " ")
        .append(task.loop().callerCount() + " " + task.loop().duration() + "\n")
        .flush();
  }

  int awaitCreatedCount() {
    return Integer.parseInt(results.nextLine());
  }

  public static void main(String[] arguments) throws Exception {
    FsBench.exitOnUncaughtFailure();
    var options = new BenchOptions(arguments);
    List<FileSystem> fileSystems = options.openFileSystems();
    var tasks = new Scanner(System.in, UTF_8);
    while (tasks.hasNext()) {
      var task =
          new Task(
              tasks.next(),
              tasks.nextInt(),
              tasks.nextInt(),
              new ClosedLoop(tasks.nextInt(), Duration.parse(tasks.next())));
      System.out.println(task.run(options, fileSystems).count());
    }
    System.exit(0);
  }
}
