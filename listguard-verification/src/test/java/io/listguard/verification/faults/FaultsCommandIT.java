package io.listguard.verification.faults;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import com.google.common.collect.Iterables;
import io.listguard.common.Units;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.time.Duration;
import java.util.List;
import org.apache.hadoop.fs.FileSystem;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;

/**
 * Runs {@code verify faults} with committer jobs, which need Hadoop. The system property {@code
 * faults.options} replaces the options of the short run.
 */
class FaultsCommandIT {
  private static final List<String> SHORT_RUN_OPTIONS =
      List.of(
          "--duration=60s",
          "--workers=4",
          "--seed=1",
          "--set=cluster.partitions=4",
          "--set=index.split-threshold=50",
          // A restore waits this long. It exceeds every store fault of this run.
          "--set=reconciler.ownership-grace=10s",
          "--faults=kill,pause,stale-majority,partition,one-way-partition,store-errors");

  @AfterEach
  void closeFileSystems() throws IOException {
    FileSystem.closeAll();
  }

  @Test
  void findsNoViolation() {
    String customOptions = System.getProperty("faults.options");
    Iterable<String> options =
        customOptions == null
            ? SHORT_RUN_OPTIONS
            : Splitter.on(' ').omitEmptyStrings().split(customOptions);
    var output = new StringWriter();
    int exitStatus =
        new CommandLine(new FaultsCommand(CommitterJobs::addWorkers))
            .registerConverter(Duration.class, Units::parseDuration)
            .setOut(new PrintWriter(output))
            .setErr(new PrintWriter(output))
            .execute(Iterables.toArray(options, String.class));
    System.out.print(output);

    assertThat(output.toString()).endsWith("violation_count 0\n");
    assertThat(exitStatus).isZero();
  }
}
