package io.listguard.verification.scale;

import io.listguard.objectstore.ObjectStore;
import java.io.IOException;
import java.util.Optional;
import java.util.function.Supplier;
import picocli.CommandLine.Option;

/** Selects the interface through which the nightly cycle lists the jobs' directories. */
final class InterfaceOptions {
  @Option(
      names = "--interface",
      description = "Lists the jobs' directories through: java, hadoop, gateway.")
  private DirectoryReader.Interface selected = DirectoryReader.Interface.JAVA;

  @Option(
      names = "--hadoop-classpath",
      description = "For --interface hadoop: $(hadoop classpath --glob):$(listguard classpath)")
  private String hadoopClasspath = "";

  boolean isJava() {
    return selected == DirectoryReader.Interface.JAVA;
  }

  boolean needsGateway() {
    return selected == DirectoryReader.Interface.GATEWAY;
  }

  Optional<String> findUsageError(boolean noClientCache, boolean tlsEnabled) {
    if ((selected == DirectoryReader.Interface.HADOOP) == hadoopClasspath.isEmpty()) {
      return Optional.of("--interface hadoop and --hadoop-classpath need each other");
    }
    if (noClientCache && selected != DirectoryReader.Interface.JAVA) {
      return Optional.of("--no-client-cache needs --interface java");
    }
    // The store client trusts only the JVM's certificate authorities.
    return tlsEnabled && needsGateway()
        ? Optional.of("--interface gateway excludes --tls and --profile production")
        : Optional.empty();
  }

  /** Returns a source of as many readers as {@code clients} has, which take calls in turn. */
  Supplier<DirectoryReader> openReaders(ScenarioContext context, ClientPool clients)
      throws IOException {
    return switch (selected) {
      case JAVA -> () -> new JavaReader(clients.takeNextClient(), context.getScheduler());
      case HADOOP -> openHadoop(context, clients)::takeNextReader;
      case GATEWAY -> {
        ObjectStore gateway = context.getClientLoops().connectGateway(context.getEnvironment());
        context.registerResource(gateway::close);
        yield () -> new GatewayReader(gateway);
      }
    };
  }

  private HadoopReaders openHadoop(ScenarioContext context, ClientPool clients) throws IOException {
    try {
      var readers = new HadoopReaders(hadoopClasspath);
      context.registerResource(readers);
      readers.openFileSystems(
          clients.getClientCount(), context.getEnvironment(), clients.getPolicy().timeout());
      return readers;
    } catch (ReflectiveOperationException | LinkageError e) {
      throw new IOException(
          "Cannot open a file system from --hadoop-classpath: "
              + (e.getCause() == null ? e : e.getCause()),
          e);
    }
  }
}
