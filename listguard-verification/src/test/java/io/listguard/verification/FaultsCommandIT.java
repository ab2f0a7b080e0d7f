package io.listguard.verification;

import static org.assertj.core.api.Assertions.assertThat;

import io.listguard.common.Units;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;

class FaultsCommandIT {
  @Test
  void findsNoViolationInShortRun() {
    var output = new StringWriter();
    int exitStatus =
        new CommandLine(new VerifyCommand())
            .registerConverter(Duration.class, Units::parseDuration)
            .setOut(new PrintWriter(output))
            .setErr(new PrintWriter(output))
            .execute(
                "faults",
                "--duration=60s",
                "--workers=4",
                "--seed=1",
                "--set=cluster.partitions=4",
                "--set=index.split-threshold=50",
                "--faults=kill,pause,stale-majority,partition,one-way-partition,store-errors");

    assertThat(output.toString()).endsWith("violation_count 0\n");
    assertThat(exitStatus).isZero();
  }
}
