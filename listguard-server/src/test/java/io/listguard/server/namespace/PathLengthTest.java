package io.listguard.server.namespace;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.listguard.protocol.NamespacePath;
import io.listguard.server.namespace.LargeBatchTest.Services;
import io.listguard.server.testing.NamespaceFixture;
import io.listguard.server.testing.SimulatedCluster;
import io.listguard.testing.KnownIssue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Renames that nest a tree until its deepest path exceeds the limit. */
class PathLengthTest extends NamespaceFixture<Services> {
  private static final String REFUSAL = "the refusal of the rename";

  private final SimulatedCluster<Services> cluster = LargeBatchTest.createPassiveCluster(world);

  PathLengthTest() {
    super(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {10, 100, 1000})
  void renamePastTheKeyLimitIsRefused(int nameLength) {
    assertThat(nestPastLimit(nameLength)).hasMessageContaining("longer than 1024 bytes");
  }

  @Test
  void renameOfASmallTreeByOneByteIsRefused() {
    assertLongKeyIsFoundBeside(7);
  }

  @Test
  @KnownIssue(id = "key-too-long", failure = REFUSAL)
  void renameOfALargeTreeByOneByteIsRefused() {
    assertLongKeyIsFoundBeside(300);
  }

  /** The key of 1,024 bytes is under the shortest name, whose directory is read last. */
  private void assertLongKeyIsFoundBeside(int directoryCount) {
    createDirectory("/tree");
    createDirectory("/tree/a");
    createDirectory("/tree/a/" + "n".repeat(NamespacePath.MAX_KEY_BYTES - "tree/a/".length()));
    for (int i = 0; i < directoryCount; i++) {
      createDirectory("/tree/day=" + i);
    }

    assertThat(catchThrowable(() -> renamePath("/tree", "/tree2")))
        .as(REFUSAL)
        .isNotNull()
        .hasMessageContaining("longer than 1024 bytes");
  }

  private Throwable nestPastLimit(int nameLength) {
    String destination = "/next/" + "n".repeat(nameLength);
    createDirectory("/tree");
    createDirectory("/next");
    for (int length = destination.length() - 1;
        length <= NamespacePath.MAX_KEY_BYTES;
        length += nameLength + 1) {
      renamePath("/tree", destination);
      renamePath("/next", "/tree");
      createDirectory("/next");
    }
    return catchThrowable(() -> renamePath("/tree", destination));
  }

  @Override
  protected SimulatedCluster<Services> getCluster() {
    return cluster;
  }
}
