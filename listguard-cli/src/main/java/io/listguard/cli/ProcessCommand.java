package io.listguard.cli;

import io.listguard.common.Settings;
import io.listguard.server.NodeSettings;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Runs one process of a cluster in the foreground, until it receives a signal. */
abstract class ProcessCommand implements Callable<Integer> {
  @Option(
      names = "--config",
      required = true,
      paramLabel = "FILE",
      description = "The process's .properties file.")
  String settingsFile = "";

  abstract void runMain(String... arguments) throws Exception;

  @Override
  public final Integer call() throws Exception {
    runMain("--config", settingsFile);
    Thread.currentThread().join();
    return 0;
  }

  @Command(name = "simulator", description = "Run a node of the simulated store in the foreground.")
  static final class Simulator extends ProcessCommand {
    @Override
    void runMain(String... arguments) throws Exception {
      io.listguard.simulator.Simulator.main(arguments);
    }
  }

  @Command(name = "gateway", description = "Run an S3 gateway in the foreground.")
  static final class Gateway extends ProcessCommand {
    @Override
    void runMain(String... arguments) throws Exception {
      io.listguard.gateway.Gateway.main(arguments);
    }
  }

  @Command(name = "server", description = "Run an index node in the foreground.")
  static final class Server extends ProcessCommand {
    @Override
    void runMain(String... arguments) throws Exception {
      NewClusterCheck.checkStoreIfNew(Settings.loadFromArguments(arguments, NodeSettings.ALL));
      io.listguard.server.IndexNode.main(arguments);
    }
  }
}
