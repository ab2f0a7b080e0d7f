package io.listguard.server.replication;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import com.google.common.collect.Iterables;
import com.google.common.io.MoreFiles;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.listguard.common.PortRange;
import io.listguard.common.Settings;
import io.listguard.server.replication.log.HighWaterMark;
import io.listguard.server.replication.proto.Topology;
import io.listguard.server.replication.proto.TopologyFile;
import io.listguard.server.storage.DurableFiles;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.awaitility.Awaitility;
import org.awaitility.core.ConditionFactory;

/** Runs {@link ReplicaProcess}es with a small log, and injects faults. */
final class ReplicaCluster implements AutoCloseable {
  static final ConditionFactory AWAIT =
      Awaitility.await()
          .atMost(Duration.ofSeconds(60))
          .pollInterval(Duration.ofMillis(25))
          .pollInSameThread();

  private final Path directory;
  private final int groupCount;
  private final PortRange portRange = PortRange.reserveFreeRange();
  private final Set<String> ports = new LinkedHashSet<>();
  private final Map<Integer, Process> processes = new TreeMap<>();
  private final Set<Integer> pausedNodeIds = new HashSet<>();

  ReplicaCluster(Path directory, int nodeCount, int groupCount) throws IOException {
    this(directory, nodeCount, groupCount, Settings.DEFAULTS);
  }

  ReplicaCluster(Path directory, int nodeCount, int groupCount, Settings settings)
      throws IOException {
    this.directory = directory;
    this.groupCount = groupCount;
    reservePorts(nodeCount);
    Files.writeString(
        directory.resolve("node.properties"),
        settings
            .with(ReplicationSettings.MARK_DIRECTORY, directory.toString())
            .with(ReplicationSettings.LOG_SIZE, "2MiB")
            .toPropertiesText());
    startNodes(IntStream.range(0, nodeCount).toArray());
  }

  /** Nodes that start after this call have {@code nodeCount} peers in their settings. */
  void reservePorts(int nodeCount) {
    while (ports.size() < nodeCount) {
      ports.add(String.valueOf(portRange.getBasePort() + ports.size()));
    }
  }

  String getAddress(int nodeId) {
    return "127.0.0.1:" + List.copyOf(ports).get(nodeId);
  }

  /** Starts a process whose host waits for the request "start". */
  void launchNode(int nodeId, String... commandPrefix) throws IOException {
    List<String> command =
        new ArrayList<>(
            List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx256m",
                "-XX:TieredStopAtLevel=1",
                "-XX:+UseSerialGC",
                "-cp",
                System.getProperty("java.class.path"),
                ReplicaProcess.class.getName(),
                directory.toString(),
                String.valueOf(nodeId),
                String.valueOf(groupCount)));
    command.addAll(0, List.of(commandPrefix));
    command.addAll(ports);
    processes.put(
        nodeId,
        new ProcessBuilder(command)
            .redirectError(Redirect.appendTo(getErrorFile(nodeId).toFile()))
            .start());
  }

  void startNodes(int... nodeIds) throws IOException {
    for (int nodeId : nodeIds) {
      launchNode(nodeId);
    }
    for (int nodeId : nodeIds) {
      runRequest(nodeId, "start");
    }
  }

  String sendRequest(int nodeId, String request) throws IOException {
    writeRequest(nodeId, request);
    return readReply(nodeId);
  }

  void runRequest(int nodeId, String request) throws IOException {
    assertThat(sendRequest(nodeId, request)).as("node %s: %s", nodeId, request).isEqualTo("ok");
  }

  void writeRequest(int nodeId, String request) throws IOException {
    processes.get(nodeId).outputWriter(UTF_8).append(request).append('\n').flush();
  }

  String readReply(int nodeId) throws IOException {
    String reply = processes.get(nodeId).inputReader(UTF_8).readLine();
    if (reply == null) {
      throw new IOException(
          "Node " + nodeId + " exited: " + Files.readString(getErrorFile(nodeId)));
    }
    return reply;
  }

  List<String> getRoles(int nodeId) throws IOException {
    return Splitter.on(' ').splitToList(sendRequest(nodeId, "roles"));
  }

  record Reply(int nodeId, String text) {}

  /** Returns the replies of the nodes on which {@code request} succeeds. */
  List<Reply> broadcastRequest(String request) throws IOException {
    List<Reply> replies = new ArrayList<>();
    for (int nodeId : processes.keySet()) {
      String text = pausedNodeIds.contains(nodeId) ? "error" : sendRequest(nodeId, request);
      if (!text.startsWith("error")) {
        replies.add(new Reply(nodeId, text));
      }
    }
    return replies;
  }

  /** Repeats {@code request} on every node until it succeeds on one. */
  @CanIgnoreReturnValue
  Reply awaitReply(String request) {
    return AWAIT
        .alias(request)
        .until(() -> broadcastRequest(request), replies -> !replies.isEmpty())
        .get(0);
  }

  void assertReplicasEqual(int groupId) {
    List<String> checksums = Splitter.on(' ').splitToList(awaitReply("compare " + groupId).text());
    assertThat(checksums).hasSize(Math.min(3, ports.size())).containsOnly(checksums.get(0));
  }

  /** Overwrites one row until node 0 has deleted every log segment that it has now. */
  void overflowLog() throws IOException {
    Path segment = Iterables.getLast(listLogSegments(0));
    AWAIT.until(
        () -> {
          awaitReply("fill 0 large 200000");
          return !Files.exists(segment);
        });
  }

  List<String> readAcknowledgements() throws IOException {
    return Files.readAllLines(directory.resolve("acknowledgements"));
  }

  void killNodes(int... nodeIds) {
    for (int nodeId : nodeIds) {
      processes.remove(nodeId).destroyForcibly().onExit().join();
    }
  }

  /** Closes the node's standard input, which shuts it down cleanly, and returns its exit status. */
  int stopNode(int nodeId) throws IOException {
    processes.get(nodeId).getOutputStream().close();
    processes.get(nodeId).onExit().orTimeout(60, TimeUnit.SECONDS).join();
    return processes.remove(nodeId).exitValue();
  }

  void pauseNode(int nodeId) throws IOException {
    runTool("sh", "-c", "kill -STOP " + processes.get(nodeId).pid());
    pausedNodeIds.add(nodeId);
    // kill returns before the threads have stopped.
    Path threads = Path.of("/proc/" + processes.get(nodeId).pid() + "/task");
    AWAIT
        .ignoreExceptionsInstanceOf(IOException.class)
        .untilAsserted(
            () -> {
              for (Path thread : MoreFiles.listFiles(threads)) {
                assertThat(Files.readString(thread.resolve("stat"))).contains(") T ");
              }
            });
  }

  void resumeNode(int nodeId) throws IOException {
    runTool("sh", "-c", "kill -CONT " + processes.get(nodeId).pid());
    pausedNodeIds.remove(nodeId);
  }

  /** Makes every write past {@code fileBytes} fail, as on a full disk. */
  void limitFileSize(int nodeId, long fileBytes) throws IOException {
    runTool("prlimit", "--pid=" + processes.get(nodeId).pid(), "--fsize=" + fileBytes);
  }

  private static void runTool(String... command) throws IOException {
    assertThat(new ProcessBuilder(command).start().onExit().join().exitValue()).isZero();
  }

  /** Has the effect of a reboot on a killed node. */
  void deleteMark(int nodeId) throws IOException {
    Files.delete(findMarkFile(nodeId));
  }

  boolean isMarkedCurrent(int nodeId, int groupId) throws IOException {
    return new HighWaterMark(findMarkFile(nodeId), groupCount).isCurrent(groupId);
  }

  private Path findMarkFile(int nodeId) throws IOException {
    try (var marks = Files.newDirectoryStream(directory, "listguard-*-" + nodeId + ".mark")) {
      return marks.iterator().next();
    }
  }

  void eraseDisk(int nodeId) throws IOException {
    DurableFiles.deleteDirectory(getDataDirectory(nodeId));
  }

  void backUpDisk(int nodeId) throws IOException {
    runTool("cp", "-R", getDataDirectory(nodeId).toString(), directory + "/backup");
  }

  void deleteBackup() throws IOException {
    DurableFiles.deleteDirectory(directory.resolve("backup"));
  }

  void restoreDisk(int nodeId) throws IOException {
    eraseDisk(nodeId);
    Files.move(directory.resolve("backup"), getDataDirectory(nodeId));
  }

  List<Path> listLogSegments(int nodeId) throws IOException {
    return MoreFiles.listFiles(getDataDirectory(nodeId).resolve("log")).stream().sorted().toList();
  }

  Topology readTopology(int nodeId) throws IOException {
    Path file = getDataDirectory(nodeId).resolve("topology");
    return TopologyFile.parseFrom(Files.readAllBytes(file)).getTopology();
  }

  Path getDataDirectory(int nodeId) {
    return directory.resolve("data-" + nodeId);
  }

  Path getErrorFile(int nodeId) {
    return directory.resolve("node-" + nodeId + ".log");
  }

  @Override
  public void close() throws IOException {
    List.copyOf(processes.keySet()).forEach(this::killNodes);
    portRange.close();
  }
}
