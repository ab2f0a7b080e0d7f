package io.listguard.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.listguard.launcher.LocalCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the scripts of examples/adoption with {@code aws} from PATH. */
@Tag("external-clients")
class AdoptionExampleIT {
  private static final String SCRIPT =
      """
      set -e
      PATH=$(echo "$PWD"/target/distribution/*/bin):$PATH
      ../examples/adoption/adopt.sh
      ../examples/adoption/leave.sh ~/cluster ~/bucket
      cd ~/bucket
      grep -r '' * | sort
      """;

  @Test
  void bucketKeepsTheChangesAfterLeaving(@TempDir Path home) throws Exception {
    try (LocalCluster cluster =
        LocalCluster.builder(home.resolve("cluster"))
            .setIndexNodeCount(1)
            .setStoreNodeCount(1)
            .setGatewayCount(0)
            .setMaxLag(Duration.ofSeconds(2))
            .start()) {
      var builder =
          new ProcessBuilder("bash", "-c", SCRIPT)
              .redirectOutput(home.resolve("output").toFile())
              .redirectError(home.resolve("errors").toFile());
      // The developer's own profiles, credentials and proxies must not reach the AWS CLI.
      builder.environment().keySet().retainAll(List.of("PATH", "JAVA_HOME"));
      builder.environment().putAll(cluster.getEnvironment());
      builder.environment().put("HOME", home.toString());
      Process shell = builder.start();
      try {
        assertThat(shell.waitFor(10, TimeUnit.MINUTES)).isTrue();
      } finally {
        shell.descendants().forEach(ProcessHandle::destroyForcibly);
      }

      assertThat(shell.exitValue()).as(Files.readString(home.resolve("errors"))).isZero();
      assertThat(Files.readAllLines(home.resolve("output")))
          .containsExactly(
              "/sales/day=2/",
              "/sales/day=3/",
              "/sales/day=4/",
              "Checked 7 entries.",
              "sales/day=2/part-0:rows of day 2",
              "sales/day=3/part-0:rows of day 3",
              "sales/day=4/part-0:rows of day 4");
    }
  }
}
