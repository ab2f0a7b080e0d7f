package io.listguard.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import io.listguard.launcher.ClusterBuilder;
import io.listguard.launcher.ClusterProcess;
import io.listguard.server.NodeSettings;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

class ClusterCommandTest {
  @Test
  void maxLagDoesNotShortenTheRequestsOfARealStore(@TempDir Path directory) throws IOException {
    ClusterCommand.Start start =
        CommandLine.populateCommand(
            new ClusterCommand.Start(),
            "--directory=" + directory,
            "--max-lag=PT1S",
            "--set=store.endpoint=http://127.0.0.1:1",
            "--set=store.bucket=data",
            "--set=store.access-key=key",
            "--set=store.secret-key=secret");
    ClusterBuilder builder =
        start.createClusterBuilder(0).setStoreNodeCount(0).setIndexNodeCount(1);

    ClusterProcess node = Iterables.getOnlyElement(builder.writeHostFiles().keySet());

    assertThat(node.getSettings().get(NodeSettings.LONGEST_REQUEST)).hasSeconds(30);
  }
}
