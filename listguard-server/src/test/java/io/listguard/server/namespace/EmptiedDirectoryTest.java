package io.listguard.server.namespace;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.listguard.protocol.NamespacePath;
import io.listguard.protocol.RequestException;
import io.listguard.protocol.wire.Delete;
import io.listguard.protocol.wire.ErrorCode;
import io.listguard.protocol.wire.FileEntry;
import io.listguard.protocol.wire.MutationRequest;
import io.listguard.server.index.coordinator.Index;
import io.listguard.server.index.coordinator.Transaction;
import io.listguard.server.index.format.SlotKey;
import io.listguard.server.namespace.LargeBatchTest.Services;
import io.listguard.server.testing.NamespaceFixture;
import io.listguard.server.testing.SimulatedCluster;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The condition {@code Delete.removed_child_names}, after /a/file has been deleted. */
class EmptiedDirectoryTest extends NamespaceFixture<Services> {
  private static final NamespacePath DIRECTORY = NamespacePath.parse("/a");

  private final SimulatedCluster<Services> cluster = LargeBatchTest.createPassiveCluster(world);
  private final Index index = cluster.getNode(0).services().namespace().getIndex();
  private long directoryId;

  EmptiedDirectoryTest() {
    super(1);
  }

  @BeforeEach
  void createAndDeleteFile() {
    createDirectory("/a");
    directoryId = lookUp(DIRECTORY).getDirectory().getDirectoryId();
    commitFile("/a/file", FileEntry.newBuilder());
    deletePath("/a/file");
  }

  @Test
  void nameThatNeverExistedKeepsTheDirectory() {
    assertKept("removed_child_names", "other");
  }

  @Test
  void remainingEntryKeepsTheDirectory() {
    commitFile("/a/other", FileEntry.newBuilder());
    assertKept("not empty", "file");
  }

  @Test
  void tombstoneCountsAfterASplit() {
    assertThat(world.await(index.splitIfLarge(directoryId, Integer.MAX_VALUE))).isTrue();
    assertKept("removed_child_names", "other");
    assertDeleted("other", "file");
  }

  @Test
  void recentPruneCounts() {
    world.runFor(Duration.ofMinutes(2));
    pruneTombstone();
    world.runFor(Duration.ofSeconds(50));
    assertDeleted("file");
  }

  @Test
  void oldPruneKeepsTheDirectory() {
    pruneTombstone();
    world.runFor(Duration.ofMinutes(1));
    assertKept("removed_child_names", "file");
  }

  private void pruneTombstone() {
    Transaction transaction = index.beginTransaction();
    transaction.clearSlot(new SlotKey(directoryId, "file"));
    world.await(transaction.commit());
  }

  private void assertKept(String expectedMessage, String childName) {
    assertThatThrownBy(() -> deleteDirectory(childName)).hasMessageContaining(expectedMessage);
    assertThat(lookUp(DIRECTORY).hasDirectory()).isTrue();
  }

  private void assertDeleted(String... childNames) {
    deleteDirectory(childNames);
    assertThatThrownBy(() -> lookUp(DIRECTORY))
        .cause()
        .isInstanceOfSatisfying(
            RequestException.class,
            failure -> assertThat(failure.getCode()).isEqualTo(ErrorCode.NOT_FOUND));
  }

  private void deleteDirectory(String... childNames) {
    var delete =
        Delete.newBuilder()
            .setTarget(resolveTarget("/a"))
            .setExpectedKind(Delete.Kind.DIRECTORY)
            .addAllRemovedChildNames(List.of(childNames));
    applyMutation(MutationRequest.newBuilder().setDelete(delete));
  }

  @Override
  protected SimulatedCluster<Services> getCluster() {
    return cluster;
  }
}
