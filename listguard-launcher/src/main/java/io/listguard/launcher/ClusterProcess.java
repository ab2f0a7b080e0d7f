package io.listguard.launcher;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Maps;
import com.google.common.io.Resources;
import com.google.common.net.HostAndPort;
import com.google.common.primitives.Longs;
import io.listguard.common.PortRange;
import io.listguard.common.Settings;
import io.listguard.common.SettingsException;
import io.listguard.server.IndexNode;
import java.io.File;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.UncheckedIOException;
import java.net.HttpURLConnection;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Properties;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** One process of a cluster and its directory. Another JVM may have started it. */
public final class ClusterProcess {
  private static final Duration START_TIMEOUT = Duration.ofMinutes(3);
  private static final Duration STOP_TIMEOUT = Duration.ofSeconds(30);
  private static final int POLL_INTERVAL_MILLIS = 50;
  private static final int LOG_TAIL_BYTES = 2000;

  private final ProcessRole role;
  private final int index;
  private final String name;
  private final Path directory;
  private volatile Map<String, String> extraEnvironment = Map.of();
  private volatile @Nullable Process child;

  ClusterProcess(Path clusterDirectory, ProcessRole role, int index) {
    this.role = role;
    this.index = index;
    this.name = role.formatName(index);
    this.directory = clusterDirectory.resolve(name);
  }

  public ProcessRole getRole() {
    return role;
  }

  int getIndex() {
    return index;
  }

  /** Returns a name such as {@code index-0}. */
  public String getName() {
    return name;
  }

  public Path getDirectory() {
    return directory;
  }

  public Path getDataDirectory() {
    return directory.resolve("data");
  }

  public Path getLogFile() {
    return directory.resolve(name + ".log");
  }

  public Path getSettingsFile() {
    return directory.resolve(name + ".properties");
  }

  /** Returns the file that holds the JVM's options, one a line. */
  public Path getJvmOptionsFile() {
    return directory.resolve("jvm.options");
  }

  /** Returns the file with a gateway's host, which a wildcard address does not name. */
  Path getHostFile() {
    return directory.resolve("host");
  }

  private Path getPidFile() {
    return directory.resolve("pid");
  }

  public Settings getSettings() throws IOException {
    return Settings.load(getSettingsFile(), role.getDeclarations());
  }

  /** Changes the settings file, which the process reads at its next start. */
  public void updateSettings(Map<String, String> values) throws IOException {
    Settings updated = getSettings().withAll(values);
    updated.validate(role.getDeclarations());
    PrivateFiles.writeText(getSettingsFile(), updated.toPropertiesText());
  }

  /** Adds environment variables to later starts by this object. */
  public void setEnvironment(Map<String, String> variables) {
    extraEnvironment = Map.copyOf(variables);
  }

  /** Returns the running process. A pid that another program has reused does not count. */
  public Optional<ProcessHandle> findHandle() {
    Process started = child;
    if (started != null && started.isAlive()) {
      return Optional.of(started.toHandle());
    }
    try {
      return Optional.ofNullable(Longs.tryParse(Files.readString(getPidFile()).strip()))
          .flatMap(ProcessHandle::of)
          .filter(this::usesSettingsFile);
    } catch (NoSuchFileException e) {
      return Optional.empty();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private boolean usesSettingsFile(ProcessHandle handle) {
    return handle.info().commandLine().orElse("").endsWith("--config " + getSettingsFile());
  }

  public boolean isRunning() {
    return findHandle().isPresent();
  }

  /** Starts the process with this JVM's class path, unless it is running. Does not wait. */
  public synchronized void start() throws IOException {
    if (isRunning()) {
      return;
    }
    checkPortsFree(getSettings());
    var builder = new ProcessBuilder(System.getProperty("java.home") + "/bin/java");
    Files.readAllLines(getJvmOptionsFile()).stream()
        .map(String::strip)
        .filter(line -> !line.isEmpty() && !line.startsWith("#"))
        .forEach(builder.command()::add);
    builder
        .command()
        .addAll(List.of(role.getMainClassName(), "--config", getSettingsFile().toString()));
    // As an argument, the class path would pass the 4 KiB that ProcessHandle.info() reads.
    builder.environment().put("CLASSPATH", getAbsoluteClassPath());
    loadDefaultEnvironment().forEach(builder.environment()::putIfAbsent);
    builder.environment().put("AWS_EC2_METADATA_DISABLED", "true");

    builder.environment().putAll(extraEnvironment);
    Process started =
        builder
            .directory(directory.toFile())
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.appendTo(getLogFile().toFile()))
            .start();
    child = started;
    started.getOutputStream().close();
    PrivateFiles.writeText(getPidFile(), started.pid() + "\n");
  }

  private static Map<String, String> loadDefaultEnvironment() throws IOException {
    var variables = new Properties();
    try (var file = Resources.getResource(ClusterProcess.class, "/process.env").openStream()) {
      variables.load(file);
    }
    return Maps.fromProperties(variables);
  }

  void checkPortsFree(Settings settings) throws IOException {
    for (HostAndPort address : role.getListenAddresses(settings)) {
      if (!PortRange.isFree(address.getPort())) {
        throw new IOException("Cannot start " + name + ": " + address + " is in use");
      }
    }
  }

  private static String getAbsoluteClassPath() {
    return Arrays.stream(System.getProperty("java.class.path").split(File.pathSeparator))
        .map(entry -> new File(entry).getAbsolutePath())
        .collect(Collectors.joining(File.pathSeparator));
  }

  /** Waits until the process serves requests, which for an index node needs every quorum. */
  public void awaitReady() throws IOException {
    awaitReady(List.of(this));
  }

  /** Fails early if one of {@code required} exits. */
  void awaitReady(List<ClusterProcess> required) throws IOException {
    Settings settings = getSettings();
    boolean inTime =
        waitUntil(
            () -> !required.stream().allMatch(ClusterProcess::isRunning) || role.isReady(settings),
            START_TIMEOUT);
    for (ClusterProcess process : required) {
      if (!process.isRunning()) {
        throw process.createStartError("has exited");
      }
    }
    if (!inTime) {
      throw createStartError("is not ready after " + START_TIMEOUT.toSeconds() + " s");
    }
  }

  private IOException createStartError(String problem) throws IOException {
    try (var log = Files.newInputStream(getLogFile())) {
      log.skipNBytes(Math.max(0, Files.size(getLogFile()) - LOG_TAIL_BYTES));
      String tail = new String(log.readAllBytes(), UTF_8).strip();
      return new IOException(name + " " + problem + ". " + getLogFile() + " ends with:\n" + tail);
    }
  }

  /** Returns an index node's metrics in the text format of Prometheus. */
  public String readMetrics(String token) throws IOException {
    HttpURLConnection connection = ProcessRole.openHttpConnection(getSettings(), "/metrics");
    connection.setRequestProperty("Authorization", "Bearer " + token);
    try (var body = connection.getInputStream()) {
      return new String(body.readAllBytes(), UTF_8);
    }
  }

  /** Sends SIGKILL and waits for the process to end. */
  public synchronized void kill() throws IOException {
    Optional<ProcessHandle> handle = findHandle();
    handle.ifPresent(ProcessHandle::destroyForcibly);
    if (handle.isPresent() && !awaitExit(handle.get())) {
      throw new IOException(name + " is still running after SIGKILL");
    }
    Files.deleteIfExists(getPidFile());
  }

  /** Sends SIGTERM, and SIGKILL if the process has not ended in time. */
  public synchronized void stop() throws IOException {
    Optional<ProcessHandle> handle = findHandle();
    if (handle.isPresent()) {
      resume();
      handle.get().destroy();
      awaitExit(handle.get());
    }
    kill();
  }

  // An orphan that nobody reaps, as in many containers, stays alive as a zombie. Its command line
  // disappears before its files are closed, so its port shows when it has really ended.
  private boolean awaitExit(ProcessHandle handle) throws IOException {
    return waitUntil(() -> !isRunning() && (!handle.isAlive() || arePortsFree()), STOP_TIMEOUT);
  }

  private boolean arePortsFree() {
    try {
      return role.getListenAddresses(getSettings()).stream()
          .allMatch(address -> PortRange.isFree(address.getPort()));
    } catch (IOException | SettingsException e) {
      return true; // A damaged settings file must not prevent a stop.
    }
  }

  /** Has the effect of a reboot on a stopped index node. */
  public void deleteHighWaterMark() throws IOException {
    Files.deleteIfExists(IndexNode.createReplicationConfig(getSettings()).getMarkFile());
  }

  public void pause() throws IOException {
    sendSignal("STOP");
  }

  public void resume() throws IOException {
    sendSignal("CONT");
  }

  private void sendSignal(String signal) throws IOException {
    Optional<ProcessHandle> handle = findHandle();
    if (handle.isPresent()) {
      Process kill =
          new ProcessBuilder("sh", "-c", "kill -" + signal + " " + handle.get().pid()).start();
      if (kill.onExit().join().exitValue() != 0 && isRunning()) {
        throw new IOException("Cannot send SIG" + signal + " to " + name);
      }
    }
  }

  private static boolean waitUntil(BooleanSupplier condition, Duration timeout) throws IOException {
    long startNanos = System.nanoTime();
    try {
      while (!condition.getAsBoolean()) {
        if (System.nanoTime() - startNanos > timeout.toNanos()) {
          return false;
        }
        Thread.sleep(POLL_INTERVAL_MILLIS);
      }
      return true;
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("Interrupted while waiting for a process");
    }
  }

  @Override
  public String toString() {
    return name;
  }
}
