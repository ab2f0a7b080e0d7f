package io.listguard.verification.faults;

import com.google.common.io.Resources;
import io.listguard.launcher.ClusterProcess;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/** Clock and disk faults inside a node's process, through the preloaded {@code host_faults.c}. */
public final class HostFaults {
  private static final String SOURCE_NAME = "host_faults.c";
  private static final List<Long> CLOCK_OFFSETS_SECONDS = List.of(-86_400L, -60L, 60L, 86_400L);

  /** The 64-bit fields of the control file. */
  private enum Parameter {
    CLOCK_OFFSET_SECONDS(0),
    SYNC_DELAY_MILLIS(8),
    DISK_FULL(16),
    DELAYED_SYNC_COUNT(24);

    private final int byteOffset;

    Parameter(int byteOffset) {
      this.byteOffset = byteOffset;
    }
  }

  private HostFaults() {}

  /** Compiles the library with {@code cc}, and preloads it at every later start of the nodes. */
  public static void installLibrary(Path directory, List<ClusterProcess> nodes) throws IOException {
    Path source =
        Files.write(
            directory.resolve(SOURCE_NAME),
            Resources.toByteArray(Resources.getResource(HostFaults.class, SOURCE_NAME)));
    String library = directory.resolve("host_faults.so").toString();
    ProcessFaults.runCommand("cc", "-shared", "-fPIC", "-O2", "-o", library, source.toString());
    for (ClusterProcess node : nodes) {
      Files.write(getControlFile(node), new byte[Parameter.values().length * Long.BYTES]);
      node.setEnvironment(
          Map.of(
              "LD_PRELOAD", library,
              "LISTGUARD_FAULT_CONTROL_FILE", getControlFile(node).toString(),
              "LISTGUARD_FAULT_DATA_DIRECTORY", node.getDataDirectory().toString()));
    }
  }

  static void jumpClock(FaultContext context) throws IOException {
    long offsetSeconds = context.pickElement(CLOCK_OFFSETS_SECONDS);
    holdParameter(context, Parameter.CLOCK_OFFSET_SECONDS, offsetSeconds);
  }

  static void delaySyncs(FaultContext context) throws IOException {
    holdParameter(context, Parameter.SYNC_DELAY_MILLIS, context.random().nextLong(50, 2000));
    long syncCount =
        ByteBuffer.wrap(Files.readAllBytes(getControlFile(context.getTarget())))
            .order(ByteOrder.nativeOrder())
            .getLong(Parameter.DELAYED_SYNC_COUNT.byteOffset);
    writeParameter(context.getTarget(), Parameter.DELAYED_SYNC_COUNT, 0);
    context.findings().addCount("delayed_sync_count", syncCount);
  }

  /** Adds {@code delay} to each sync of {@code node}, until the result is closed. */
  public static Closeable startSyncDelay(ClusterProcess node, Duration delay) throws IOException {
    writeParameter(node, Parameter.SYNC_DELAY_MILLIS, delay.toMillis());
    return () -> writeParameter(node, Parameter.SYNC_DELAY_MILLIS, 0);
  }

  /** A node may stop when a write fails, so it is restarted once there is space again. */
  static void fillDisk(FaultContext context) throws IOException {
    holdParameter(context, Parameter.DISK_FULL, 1);
    context.getTarget().kill();
  }

  private static void holdParameter(FaultContext context, Parameter parameter, long value)
      throws IOException {
    writeParameter(context.getTarget(), parameter, value);
    context.holdFault();
    writeParameter(context.getTarget(), parameter, 0);
  }

  private static void writeParameter(ClusterProcess node, Parameter parameter, long value)
      throws IOException {
    try (var file = FileChannel.open(getControlFile(node), StandardOpenOption.WRITE)) {
      file.write(
          ByteBuffer.allocate(Long.BYTES).order(ByteOrder.nativeOrder()).putLong(0, value),
          parameter.byteOffset);
    }
  }

  private static Path getControlFile(ClusterProcess node) {
    return node.getDirectory().resolve("host-faults");
  }
}
