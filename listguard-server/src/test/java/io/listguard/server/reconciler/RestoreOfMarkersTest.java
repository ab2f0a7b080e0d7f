package io.listguard.server.reconciler;

import static io.listguard.server.reconciler.ReconcilerFixture.LAG;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.listguard.protocol.wire.Delete;
import io.listguard.protocol.wire.MutationRequest;
import io.listguard.server.backup.BackupWriter;
import io.listguard.server.backup.Restore;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The marker that the reconciler wrote for an empty directory, across a restore. */
class RestoreOfMarkersTest {
  @TempDir Path directory;
  private final ReconcilerFixture fixture =
      new ReconcilerFixture(1, 100, Map.of("reconciler.ownership-grace", "10s"), bucket -> {});

  @BeforeEach
  void createEmptyDirectory() {
    fixture.world.runFor(LAG.multipliedBy(3));
    fixture.createDirectory("/d");
    fixture.assertConvergesTo(Map.of("d/", ""));
  }

  private void deleteEmptiedParent() {
    fixture.applyMutation(
        MutationRequest.newBuilder()
            .setDelete(
                Delete.newBuilder()
                    .setTarget(fixture.resolveTarget("/d"))
                    .setExpectedKind(Delete.Kind.DIRECTORY)
                    .setMarkerPolicy(Delete.MarkerPolicy.NO_MARKER)));
  }

  /** Sends the mutations of a gateway's put and delete of the directory's only key. */
  private void assertEmptiedDirectoryStaysDeleted() {
    fixture.putFile("/d/file", "rows");
    fixture.deletePath("/d/file");
    deleteEmptiedParent();
    assertThat(fixture.listKeys()).isEmpty();

    fixture.world.runFor(LAG.multipliedBy(20));
    assertThat(fixture.listKeys()).as("the keys after the prune").isEmpty();
    fixture.assertConvergesTo(Map.of());
  }

  @Test
  void emptiedDirectoryStaysDeleted() {
    assertEmptiedDirectoryStaysDeleted();
  }

  @Test
  void emptiedDirectoryStaysDeletedAfterARestore() throws IOException {
    restoreBackup(() -> {});

    assertEmptiedDirectoryStaysDeleted();
  }

  /** The restore cannot tell this marker from a direct writer's, so it must keep the directory. */
  @Test
  void directoryThatGotItsMarkerAfterTheBackupIsNoEmptiedParent() throws IOException {
    fixture.putFile("/d/earlier", "rows");
    fixture.assertConvergesTo(Map.of("d/earlier", "rows"));
    restoreBackup(
        () -> {
          fixture.deletePath("/d/earlier");
          fixture.assertConvergesTo(Map.of("d/", ""));
        });
    fixture.putFile("/d/file", "rows");
    fixture.deletePath("/d/file");

    assertThatThrownBy(this::deleteEmptiedParent).hasMessageContaining("not empty: /d");
    fixture.assertConvergesTo(Map.of("d/", ""));
  }

  private void restoreBackup(Runnable changesAfterBackup) throws IOException {
    var connection = new FixtureBackupConnection(() -> fixture);
    BackupWriter.writeBackup(connection, directory.resolve("backup"));
    changesAfterBackup.run();
    fixture.killCluster();
    fixture.world.runFor(LAG.multipliedBy(2));
    fixture.startEmptyCluster(2);
    Restore.restoreBackup(connection, directory.resolve("backup"), difference -> {});
  }
}
