package io.listguard.server.reconciler;

import static org.assertj.core.api.Assertions.assertThat;

import io.listguard.protocol.wire.PendingRename;
import io.listguard.protocol.wire.WorkSurvey;
import io.listguard.server.testing.SimulatedCluster;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class BacklogSamplerTest {
  private final ReconcilerFixture fixture = new ReconcilerFixture(1, 100, Map.of(), bucket -> {});

  private WorkSurvey takeSurvey() {
    return fixture.awaitCall(node -> node.reconciler().getSurvey());
  }

  @Test
  void followsARenameAcrossRestartsUntilTheLastFileHasMoved() {
    List.of("/old", "/old/nested", "/other").forEach(fixture::createDirectory);
    List.of("/old/a", "/old/nested/b", "/other/c").forEach(path -> fixture.putFile(path, path));
    fixture.renamePath("/old", "/new");
    fixture.bucket.putObject("new/nested/b", "blocks the copy");
    // A quiet partition postpones writing the rows of a small transaction, which the survey counts.
    fixture.world.runFor(Duration.ofSeconds(1));
    var expected = PendingRename.newBuilder().setPath("/new").setFileCount(2);
    assertThat(takeSurvey())
        .isEqualTo(WorkSurvey.newBuilder().setTombstoneCount(1).addRenames(expected).build());

    fixture.awaitIdle("/");
    SimulatedCluster.NODE_IDS.forEach(fixture.cluster::restartNode);
    assertThat(takeSurvey().getRenamesList())
        .containsExactly(expected.setMovedFileCount(1).build());

    fixture.bucket.deleteObject("new/nested/b");
    fixture.world.runFor(Duration.ofMinutes(2));
    assertThat(takeSurvey()).isEqualTo(WorkSurvey.getDefaultInstance());
  }
}
