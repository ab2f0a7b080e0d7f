package io.listguard.testrunner;

import com.google.common.base.Joiner;
import com.google.common.base.Splitter;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** A job's process, in a new Linux session, which also contains its orphaned descendants. */
final class PinnedProcess {
  private static final String AFFINITY_FIELD = "Cpus_allowed_list:";
  private static final Duration KILL_POLL_INTERVAL = Duration.ofMillis(20);

  private final Process process;

  PinnedProcess(Job job, List<Integer> cores) throws IOException {
    var builder = new ProcessBuilder("setsid", "taskset", "-c", Joiner.on(',').join(cores));
    builder.command().addAll(job.command());
    builder.environment().putAll(job.environment());
    process =
        builder
            .directory(job.workingDirectory().toFile())
            .redirectErrorStream(true)
            .redirectOutput(job.getLogFile().toFile())
            .start();
    process.getOutputStream().close();
  }

  /** Returns the cores of this process's affinity mask, but no more than its CPU quota allows. */
  static List<Integer> readAllowedCores() throws IOException {
    List<Integer> cores = new ArrayList<>();
    for (String line : Files.readAllLines(Path.of("/proc/self/status"))) {
      if (line.startsWith(AFFINITY_FIELD)) {
        for (String range : Splitter.on(',').split(line.substring(AFFINITY_FIELD.length()))) {
          List<String> bounds = Splitter.on('-').trimResults().splitToList(range);
          IntStream.rangeClosed(
                  Integer.parseInt(bounds.get(0)), Integer.parseInt(bounds.get(bounds.size() - 1)))
              .forEach(cores::add);
        }
      }
    }
    return cores.stream().limit(Runtime.getRuntime().availableProcessors()).toList();
  }

  boolean isAlive() {
    return process.isAlive();
  }

  int getExitStatus() {
    return process.onExit().join().exitValue();
  }

  /** Makes a JVM write its threads' stacks to the log. */
  void requestThreadDump() throws IOException {
    new ProcessBuilder("sh", "-c", "kill -QUIT " + process.pid()).start().onExit().join();
  }

  /** Kills every process of the session, and returns when they have released their cores. */
  void killSession() {
    process.destroyForcibly();
    for (List<ProcessHandle> members = listMembers(); !members.isEmpty(); members = listMembers()) {
      members.forEach(ProcessHandle::destroyForcibly);
      Uninterruptibles.sleepUninterruptibly(KILL_POLL_INTERVAL);
    }
  }

  private List<ProcessHandle> listMembers() {
    return ProcessHandle.allProcesses().filter(this::isLiveMember).toList();
  }

  private boolean isLiveMember(ProcessHandle candidate) {
    String status;
    try {
      status =
          Files.readString(
              Path.of("/proc/" + candidate.pid() + "/stat"), StandardCharsets.ISO_8859_1);
    } catch (IOException e) {
      return false; // The process has exited.
    }
    // After the command name: state, parent, process group, session.
    List<String> fields =
        Splitter.on(' ').splitToList(status.substring(status.lastIndexOf(')') + 2));
    return !fields.get(0).equals("Z") && Long.parseLong(fields.get(3)) == process.pid();
  }
}
