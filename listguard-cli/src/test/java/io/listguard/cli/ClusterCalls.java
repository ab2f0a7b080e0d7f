package io.listguard.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.listguard.client.ListGuardClient;
import io.listguard.client.listing.ListOptions;
import io.listguard.launcher.LocalCluster;
import io.listguard.protocol.listing.ListingEntry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Uses a running cluster through the command line and the Java client. */
final class ClusterCalls {
  private ClusterCalls() {}

  /** Returns the standard output of a command that must succeed. */
  @CanIgnoreReturnValue
  static String runCommand(LocalCluster cluster, String... arguments) throws IOException {
    var builder =
        new ProcessBuilder(
            System.getProperty("java.home") + "/bin/java",
            "-XX:TieredStopAtLevel=1",
            Main.class.getName());
    builder.command().addAll(List.of(arguments));
    builder.environment().putAll(cluster.getEnvironment());
    builder.environment().put("CLASSPATH", System.getProperty("java.class.path"));
    return readOutput(builder, cluster.getDirectory());
  }

  @CanIgnoreReturnValue
  static String readOutput(ProcessBuilder builder, Path logDirectory) throws IOException {
    Path errors = Files.createTempFile(logDirectory, "errors", ".log");
    Process process = builder.redirectError(errors.toFile()).start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(process.onExit().join().exitValue())
        .as("%s%s", output, Files.readString(errors))
        .isZero();
    return output;
  }

  /** Returns the content of every file, by path. */
  static Map<String, String> readFiles(ListGuardClient client) throws IOException {
    Map<String, String> contents = new TreeMap<>();
    for (ListingEntry entry : client.list("/", ListOptions.RECURSIVE)) {
      String path = "/" + entry.toKey();
      if (!path.endsWith("/")) {
        contents.put(path, new String(client.get(path), UTF_8));
      }
    }
    return contents;
  }
}
