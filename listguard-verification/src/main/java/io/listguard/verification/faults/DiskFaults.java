package io.listguard.verification.faults;

import static com.google.common.io.RecursiveDeleteOption.ALLOW_INSECURE;
import static com.google.common.util.concurrent.Uninterruptibles.sleepUninterruptibly;

import com.google.common.io.MoreFiles;
import io.listguard.launcher.ClusterProcess;
import io.listguard.server.replication.ReplicationSettings;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Changes what a node finds on its disk when it restarts. */
final class DiskFaults {
  private static final int MAX_DAMAGED_BYTES = 200;
  private static final int MAX_SNAPSHOT_ATTEMPTS = 4;
  private static final Duration SNAPSHOT_ATTEMPT_DURATION = Duration.ofSeconds(5);

  /** Logs, tables and manifests. Most other files, such as RocksDB's LOG, are never read. */
  private static final String DATA_FILE_PATTERN = ".*\\.(log|sst)|MANIFEST-.*";

  private DiskFaults() {}

  /** Stands for the host's shared memory, which holds the node's high-water mark. */
  static Path getMarkDirectory(ClusterProcess node) {
    return node.getDirectory().resolve("marks");
  }

  static void rebootNode(FaultContext context) throws IOException {
    context.getTarget().kill();
    clearDirectory(getMarkDirectory(context.getTarget()));
    context.holdFault();
  }

  static void rebootAllNodes(FaultContext context) throws IOException {
    ProcessFaults.killProcesses(context.nodes());
    for (ClusterProcess node : context.nodes()) {
      clearDirectory(getMarkDirectory(node));
    }
  }

  static void eraseDisk(FaultContext context) throws IOException {
    ClusterProcess node = context.getTarget();
    node.kill();
    clearDirectory(node.getDataDirectory());
    if (context.random().nextBoolean()) {
      clearDirectory(getMarkDirectory(node));
    }
  }

  static void restoreOldDisk(FaultContext context) throws IOException {
    saveDisk(context);
    context.holdFault();
    restoreSavedDisk(context);
  }

  static void crashDuringRecovery(FaultContext context) throws IOException {
    eraseDisk(context);
    context.startUntilListening(List.of(context.getTarget()));
    context.sleepUpToMillis(1500);
    context.getTarget().kill();
  }

  /**
   * One node misses some writes, the target forgets them, and every node that has them is down. The
   * two that run are a majority of three, and must not serve.
   */
  static void formStaleMajority(FaultContext context) throws IOException {
    boolean oldDisk = context.random().nextBoolean();
    if (oldDisk) {
      saveDisk(context);
    }
    ClusterProcess lagging = context.getOthers().get(0);
    lagging.kill();
    context.getTarget().awaitReady();
    context.holdFault();
    ProcessFaults.killProcesses(context.nodes());
    if (oldDisk) {
      restoreSavedDisk(context);
    } else {
      eraseDisk(context);
    }
    context.startUntilListening(List.of(context.getTarget(), lagging));
    context.holdOutage();
  }

  /** Replaces the end of the log's last records with random bytes of another length. */
  static void tearLogTail(FaultContext context) throws IOException {
    context.getTarget().kill();
    List<Path> logFiles = listNonEmptyFiles(context.getTarget().getDataDirectory().resolve("log"));
    Path path = logFiles.get(logFiles.size() - 1);
    try (var file = new RandomAccessFile(path.toFile(), "rw")) {
      file.setLength(
          Math.max(0, getUnpaddedLength(path) - context.random().nextInt(1, MAX_DAMAGED_BYTES)));
      writeRandomBytes(context, file, file.length());
    }
  }

  /** The node runs on the corrupt file or stops. Then its disk is replaced, as documented. */
  static void corruptFile(FaultContext context) throws IOException {
    ClusterProcess node = context.getTarget();
    node.kill();
    // Each group has a manifest, so a uniform choice would rarely be the shared log.
    Path directory = node.getDataDirectory().resolve(context.random().nextBoolean() ? "log" : "");
    Path path =
        context.pickElement(
            listNonEmptyFiles(directory).stream()
                .filter(file -> file.getFileName().toString().matches(DATA_FILE_PATTERN))
                .toList());
    context.findings().logEvent("corrupting " + path);
    try (var file = new RandomAccessFile(path.toFile(), "rw")) {
      writeRandomBytes(context, file, context.random().nextLong(getUnpaddedLength(path)));
    }
    context.startUntilListening(List.of(node));
    context.holdFault();
    eraseDisk(context);
  }

  /**
   * Flips one bit of a snapshot's metadata or of another of its files, which a structural check may
   * not notice. A node has no snapshot until half of {@code replication.log-size} is written, so
   * the target has the minimum size during this fault.
   */
  static void corruptSnapshot(FaultContext context) throws IOException {
    ClusterProcess node = context.getTarget();
    String originalSettings = Files.readString(node.getSettingsFile());
    node.kill();
    node.updateSettings(Map.of(ReplicationSettings.LOG_SIZE.key(), "1MiB"));
    runWithCorruptSnapshot(context);
    Files.writeString(node.getSettingsFile(), originalSettings);
  }

  /** The target is down before and after. */
  private static void runWithCorruptSnapshot(FaultContext context) throws IOException {
    ClusterProcess node = context.getTarget();
    String pattern = context.random().nextBoolean() ? "__raft_snapshot_meta" : ".*";
    List<Path> files = listSnapshotFiles(node, pattern);
    for (int i = 0; files.isEmpty() && i < MAX_SNAPSHOT_ATTEMPTS; i++) {
      context.startUntilListening(List.of(node));
      sleepUninterruptibly(SNAPSHOT_ATTEMPT_DURATION);
      node.kill();
      files = listSnapshotFiles(node, pattern);
    }
    if (files.isEmpty()) {
      context.findings().logEvent(node + " has no snapshot to corrupt");
      return;
    }
    Path path = context.pickElement(files);
    context.findings().logEvent("corrupting " + path);
    context.findings().incrementCount("corrupt_snapshot_count");
    byte[] bytes = Files.readAllBytes(path);
    bytes[context.random().nextInt(bytes.length)] ^=
        (byte) (1 << context.random().nextInt(Byte.SIZE));
    Files.write(path, bytes);
    context.startUntilListening(List.of(node));
    // The damaged replica gets a chance to win an election.
    ClusterProcess other = context.getOthers().get(0);
    other.pause();
    context.holdFault();
    other.resume();
    eraseDisk(context);
  }

  private static List<Path> listSnapshotFiles(ClusterProcess node, String namePattern)
      throws IOException {
    return listNonEmptyFiles(node.getDataDirectory()).stream()
        .filter(file -> file.toString().matches(".*/snapshots/snapshot_\\d+/" + namePattern))
        .toList();
  }

  /** A log file ends in up to 512 KiB of zeros, where damage has no effect. */
  private static int getUnpaddedLength(Path path) throws IOException {
    byte[] bytes = Files.readAllBytes(path);
    int length = bytes.length;
    while (length > 1 && bytes[length - 1] == 0) {
      length--;
    }
    return length;
  }

  private static void writeRandomBytes(FaultContext context, RandomAccessFile file, long offset)
      throws IOException {
    byte[] bytes = new byte[context.random().nextInt(1, MAX_DAMAGED_BYTES)];
    context.random().nextBytes(bytes);
    file.seek(offset);
    file.write(bytes);
  }

  private static void saveDisk(FaultContext context) throws IOException {
    ClusterProcess node = context.getTarget();
    node.kill();
    ProcessFaults.runCommand(
        "cp", "-a", node.getDataDirectory().toString(), getSavedDisk(node).toString());
    node.start();
    node.awaitReady();
  }

  private static void restoreSavedDisk(FaultContext context) throws IOException {
    eraseDisk(context);
    Files.delete(context.getTarget().getDataDirectory());
    Files.move(getSavedDisk(context.getTarget()), context.getTarget().getDataDirectory());
  }

  private static Path getSavedDisk(ClusterProcess node) {
    return node.getDirectory().resolve("saved-data");
  }

  private static List<Path> listNonEmptyFiles(Path directory) throws IOException {
    try (Stream<Path> files =
        Files.find(
            directory,
            Integer.MAX_VALUE,
            (path, attributes) -> attributes.isRegularFile() && attributes.size() > 0)) {
      return files.sorted().toList();
    }
  }

  static void clearDirectory(Path directory) throws IOException {
    MoreFiles.deleteDirectoryContents(directory, ALLOW_INSECURE);
  }
}
