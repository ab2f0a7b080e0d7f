package io.listguard.server.reconciler;

import static io.listguard.server.reconciler.ReconcilerFixture.LAG;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import io.listguard.protocol.NamespacePath;
import io.listguard.protocol.wire.HistoryRequest;
import io.listguard.protocol.wire.HistoryResponse;
import io.listguard.protocol.wire.MutationRequest;
import io.listguard.protocol.wire.OverlayRequest;
import io.listguard.protocol.wire.RemovedItem;
import io.listguard.protocol.wire.SnapshotCreation;
import io.listguard.protocol.wire.Undelete;
import io.listguard.server.backup.BackupWriter;
import io.listguard.server.backup.Difference;
import io.listguard.server.backup.Restore;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Retention rules and removals across a restore. */
class RestoreOfHistoryTest {
  private static final String LOST_AND_FOUND = "/lost+found-2";

  @TempDir Path directory;
  private final ReconcilerFixture fixture =
      new ReconcilerFixture(1, 100, Map.of("reconciler.ownership-grace", "10s"), bucket -> {});
  private final FixtureBackupConnection connection = new FixtureBackupConnection(() -> fixture);
  private final List<Difference> differences = Collections.synchronizedList(new ArrayList<>());

  @BeforeEach
  void createRetainedTable() {
    fixture.world.runFor(LAG.multipliedBy(3));
    List.of("/w", "/w/t", "/w/t/empty").forEach(fixture::createDirectory);
    fixture.putFile("/w/t/a", "a");
    fixture.putFile("/w/t/b", "b");
    sendHistory("/w", HistoryRequest.newBuilder().setSetKeepSeconds(3600));
  }

  @CanIgnoreReturnValue
  private HistoryResponse sendHistory(String path, HistoryRequest.Builder request) {
    return fixture
        .sendOverlay(OverlayRequest.newBuilder().setHistory(request.setPath(path)))
        .getHistory();
  }

  private List<String> listRemovedPaths() {
    return Lists.transform(
        sendHistory("/", HistoryRequest.newBuilder().setListRemovals(ByteString.EMPTY))
            .getRemovalsList(),
        RemovedItem::getPath);
  }

  private void undelete(String path, String destination) {
    String topLevel = NamespacePath.parse(destination).getAncestor(1).toString();
    fixture.applyMutation(
        MutationRequest.newBuilder()
            .setUndelete(
                Undelete.newBuilder()
                    .setPath(path)
                    .setDestination(destination)
                    .setTopLevel(fixture.resolveTarget(topLevel))));
  }

  private void awaitSweep() {
    fixture.world.runFor(LAG.multipliedBy(3));
    assertThat(fixture.awaitIdle("/")).isEmpty();
  }

  private void writeBackup() throws IOException {
    BackupWriter.writeBackup(connection, directory.resolve("backup"));
  }

  private void restoreBackup() throws IOException {
    fixture.killCluster();
    fixture.world.runFor(LAG.multipliedBy(2));
    fixture.startEmptyCluster(2);
    Restore.restoreBackup(connection, directory.resolve("backup"), differences::add);
    awaitSweep();
  }

  @Test
  void removalsKeepTheirPathsAndOrder() throws IOException {
    fixture.putFile("/w/f", "first");
    fixture.deletePath("/w/f");
    fixture.putFile("/w/f", "second");
    fixture.deletePath("/w/f");
    fixture.deletePath("/w/t");
    awaitSweep();
    writeBackup();
    restoreBackup();

    assertThat(differences).isEmpty();
    assertThat(fixture.listKeys()).containsExactly("w/");
    fixture.putFile("/w/f", "third");
    fixture.deletePath("/w/f");
    List.of("/w/3", "/w/2", "/w/1").forEach(destination -> undelete("/w/f", destination));
    undelete("/w/t", "/w/t");
    fixture.assertConvergesTo(
        Map.of(
            "w/",
            "",
            "w/1",
            "first",
            "w/2",
            "second",
            "w/3",
            "third",
            "w/t/a",
            "a",
            "w/t/b",
            "b",
            "w/t/empty/",
            ""));
  }

  @Test
  void partOfARemovalAndALaterOneAreInLostAndFoundForAWeek() throws IOException {
    fixture.putFile("/w/f", "f");
    fixture.deletePath("/w/t");
    awaitSweep();
    writeBackup();
    undelete("/w/t/a", "/w/a");
    fixture.deletePath("/w/f");
    awaitSweep();
    restoreBackup();
    sendHistory("/w", HistoryRequest.newBuilder().setSetKeepSeconds(0));
    awaitSweep();

    List<String> paths = listRemovedPaths();
    assertThat(paths)
        .hasSize(2)
        .allMatch(path -> path.startsWith(LOST_AND_FOUND))
        .endsWith(LOST_AND_FOUND + "/w/t");
    assertThat(differences)
        .filteredOn(found -> found.kind() == Difference.Kind.RETAINED)
        .hasSize(2);
    assertThat(fixture.listKeys()).containsExactly("w/", "w/a");
    undelete(paths.get(0), "/w/f");
    undelete(paths.get(1), "/w/t");
    fixture.assertConvergesTo(Map.of("w/a", "a", "w/f", "f", "w/t/b", "b", "w/t/empty/", ""));
  }

  @Test
  void undeletedFileKeepsItsRetainedObjectForItself() throws IOException {
    fixture.deletePath("/w/t/a");
    awaitSweep();
    undelete("/w/t/a", "/w/t/a");
    writeBackup();
    restoreBackup();

    assertThat(listRemovedPaths()).isEmpty();
    fixture.assertConvergesTo(Map.of("w/t/a", "a", "w/t/b", "b", "w/t/empty/", ""));
  }

  @Test
  void lostSnapshotIsReportedAndLeavesNoLineage() throws IOException {
    sendHistory(
        "/w",
        HistoryRequest.newBuilder().setCreateSnapshot(SnapshotCreation.newBuilder().setName("s")));
    fixture.putFile("/w/f", "f");
    awaitSweep();
    assertThat(fixture.lookUp(NamespacePath.parse("/w/f")).getFile().hasLineage()).isTrue();
    writeBackup();
    restoreBackup();

    assertThat(differences)
        .containsExactly(new Difference(Difference.Kind.REMOVED, "/w/.snapshot/s/", ""));
    assertThat(fixture.lookUp(NamespacePath.parse("/w/f")).getFile().hasLineage()).isFalse();
  }
}
