package io.listguard.verification.guarantees;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.listguard.launcher.LocalCluster;
import io.listguard.launcher.ProcessRole;
import io.listguard.server.replication.ReplicationSettings;
import io.listguard.simulator.SimulatorControl;
import io.listguard.simulator.SimulatorSettings;
import io.listguard.verification.faults.ClusterInspector;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.ParameterContext;
import org.junit.jupiter.api.extension.support.TypeBasedParameterResolver;

/** The cluster of this package's tests. Every write to its store lags by the whole bound. */
final class SharedCluster implements AutoCloseable {
  static final Duration LAG = Duration.ofSeconds(1);

  private static final Path DIRECTORY = Path.of("target", "guarantees-cluster").toAbsolutePath();

  /** Starts the cluster on first use. JUnit closes it after the last test. */
  static final class Resolver extends TypeBasedParameterResolver<SharedCluster> {
    @Override
    public SharedCluster resolveParameter(ParameterContext parameter, ExtensionContext context) {
      return context
          .getRoot()
          .getStore(ExtensionContext.Namespace.GLOBAL)
          .getOrComputeIfAbsent(SharedCluster.class);
    }
  }

  final LocalCluster processes;
  final ClusterInspector inspector;
  final SimulatorControl simulator;

  SharedCluster() throws IOException {
    MoreFiles.deleteDirectoryContents(
        Files.createDirectories(DIRECTORY), RecursiveDeleteOption.ALLOW_INSECURE);
    processes =
        LocalCluster.builder(DIRECTORY)
            .setMaxLag(LAG)
            .set("cluster.partitions", "4")
            .set(SimulatorSettings.LAG_MODE.key(), "worst-case")
            .set(SimulatorSettings.LOG_REQUESTS.key(), "true")
            .set(ReplicationSettings.MARK_DIRECTORY.key(), DIRECTORY.toString())
            .addJvmOptions(ProcessRole.INDEX, "-Xmx512m", "-XX:TieredStopAtLevel=1")
            .addJvmOptions(ProcessRole.STORE, "-Xmx512m", "-XX:TieredStopAtLevel=1")
            .start();
    inspector = new ClusterInspector(processes.getEnvironment());
    simulator = processes.connectSimulator();
  }

  @Override
  public void close() throws IOException {
    simulator.close();
    inspector.close();
    processes.close();
  }
}
