package io.listguard.launcher;

import com.google.common.collect.Lists;
import com.google.common.io.Closer;
import io.listguard.common.Units;
import io.listguard.objectstore.ObjectMetadata;
import io.listguard.objectstore.s3.S3Config;
import io.listguard.objectstore.s3.S3ObjectStore;
import io.listguard.simulator.SimulatorControl;
import io.listguard.simulator.SimulatorSettings;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A cluster of separate processes on this machine. The processes that this object starts are killed
 * when the JVM exits, unless it is {@linkplain #detach detached}.
 */
public final class LocalCluster implements Closeable {
  private final Path directory;
  private final List<ClusterProcess> processes;
  private @Nullable Map<String, String> environment;
  private final Closeable portReservation;
  private final Set<ClusterProcess> startedProcesses = ConcurrentHashMap.newKeySet();

  LocalCluster(Path clusterDirectory, Closeable portReservation) throws IOException {
    this.directory = clusterDirectory.toRealPath();
    this.portReservation = portReservation;
    this.processes =
        Stream.of(ProcessRole.values()).flatMap(role -> findProcesses(directory, role)).toList();

    Runtime.getRuntime().addShutdownHook(new Thread(this::signalStartedProcesses));
  }

  private static Stream<ClusterProcess> findProcesses(Path directory, ProcessRole role) {
    return IntStream.range(0, ClusterPlan.MAX_PER_ROLE)
        .mapToObj(index -> new ClusterProcess(directory, role, index))
        .filter(process -> Files.exists(process.getSettingsFile()));
  }

  public static ClusterBuilder builder(Path directory) {
    return new ClusterBuilder(directory);
  }

  /** Returns whether {@code directory} holds a cluster, running or not. */
  public static boolean exists(Path directory) {
    return findProcesses(directory, ProcessRole.INDEX).findAny().isPresent();
  }

  /** Opens an existing cluster, and starts nothing. */
  public static LocalCluster open(Path directory) throws IOException {
    if (!exists(directory)) {
      throw new NoSuchFileException(directory.toString(), null, "holds no cluster");
    }
    return new LocalCluster(directory, () -> {});
  }

  public Path getDirectory() {
    return directory;
  }

  /** Returns the variables of {@code cluster.env}. */
  public synchronized Map<String, String> getEnvironment() {
    if (environment == null) {
      try {
        environment = ClientFiles.createEnvironment(directory, processes);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
    return environment;
  }

  public List<ClusterProcess> getProcesses() {
    return processes;
  }

  public List<ClusterProcess> getProcesses(ProcessRole role) {
    return processes.stream().filter(process -> process.getRole() == role).toList();
  }

  public ClusterProcess getProcess(String name) {
    return processes.stream()
        .filter(process -> process.getName().equals(name))
        .findAny()
        .orElseThrow(() -> new IllegalArgumentException(name + " is not one of " + processes));
  }

  public SimulatorControl connectSimulator() throws IOException {
    return SimulatorControl.connect(getProcesses(ProcessRole.STORE).get(0).getSettings());
  }

  /** Writes an empty object at each key, directly to the simulator, which lists it at once. */
  public void writeListedObjects(List<String> keys) throws IOException {
    Duration lag =
        getProcesses(ProcessRole.STORE).get(0).getSettings().get(SimulatorSettings.LIST_LAG);
    try (var simulator = connectSimulator();
        var store = new S3ObjectStore(S3Config.fromEnvironment(getEnvironment()))) {
      simulator.configure(Map.of(SimulatorSettings.LIST_LAG.key(), "0s"));
      for (String key : keys) {
        store.putObject(key, ByteBuffer.allocate(0), ObjectMetadata.EMPTY, null).join();
      }
      simulator.configure(Map.of(SimulatorSettings.LIST_LAG.key(), Units.formatDuration(lag)));
    }
  }

  /** Starts the processes that are not running, and waits until all serve requests. */
  public void start() throws IOException {
    startProcesses(processes);
  }

  /** As {@link #start}, for some of the processes. */
  public void startProcesses(List<ClusterProcess> selected) throws IOException {
    for (ClusterProcess process : selected) {
      if (!process.isRunning()) {
        startedProcesses.add(process);
        process.start();
      }
    }
    for (ClusterProcess process : selected) {
      process.awaitReady(selected);
    }
  }

  /** Kills what {@link #start} started, and leaves the processes that were already running. */
  void abortStart() throws IOException {
    for (ClusterProcess process : startedProcesses) {
      process.kill();
    }
    detach();
  }

  private void signalStartedProcesses() {
    startedProcesses.forEach(
        process -> process.findHandle().ifPresent(ProcessHandle::destroyForcibly));
  }

  /** Lets the processes outlive this JVM. */
  public void detach() throws IOException {
    startedProcesses.clear();
    portReservation.close();
  }

  /** Shuts every process down cleanly, each before those that it depends on. */
  public void stop() throws IOException {
    for (ClusterProcess process : Lists.reverse(processes)) {
      process.stop();
    }
  }

  private void deleteHighWaterMarks() throws IOException {
    for (ClusterProcess node : getProcesses(ProcessRole.INDEX)) {
      node.deleteHighWaterMark();
    }
  }

  /** Kills every process and frees their shared memory, as a reboot would. The directory stays. */
  @Override
  public void close() throws IOException {
    try (var closer = Closer.create()) {
      closer.register(this::detach);
      closer.register(this::deleteHighWaterMarks);
      processes.forEach(process -> closer.register(process::kill));
    }
  }
}
