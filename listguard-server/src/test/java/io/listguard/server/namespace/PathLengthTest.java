package io.listguard.server.namespace;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.listguard.protocol.NamespacePath;
import io.listguard.server.namespace.LargeBatchTest.Services;
import io.listguard.server.testing.NamespaceFixture;
import io.listguard.server.testing.SimulatedCluster;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Renames that nest a tree until its deepest path exceeds the limit. */
class PathLengthTest extends NamespaceFixture<Services> {
  private final SimulatedCluster<Services> cluster = LargeBatchTest.createPassiveCluster(world);

  PathLengthTest() {
    super(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {10, 100, 1000})
  void renamePastTheKeyLimitIsRefused(int nameLength) {
    assertThat(nestPastLimit(nameLength)).hasMessageContaining("longer than 1024 bytes");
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
