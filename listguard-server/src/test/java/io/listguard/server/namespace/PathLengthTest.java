package io.listguard.server.namespace;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.listguard.protocol.NamespacePath;
import io.listguard.server.namespace.LargeBatchTest.Services;
import io.listguard.server.testing.NamespaceFixture;
import io.listguard.server.testing.SimulatedCluster;
import io.listguard.testing.KnownIssue;
import org.junit.jupiter.api.Test;

/** Renames that nest a tree until its deepest path exceeds the limit. */
class PathLengthTest extends NamespaceFixture<Services> {
  private final SimulatedCluster<Services> cluster = LargeBatchTest.createPassiveCluster(world);

  PathLengthTest() {
    super(1);
  }

  @Test
  void renameUnderALongNameIsRefused() {
    assertThat(nestPastLimit(1000)).hasMessageContaining("longer than 8192 characters");
  }

  @Test
  @KnownIssue(id = "gateway 12", failure = "the last rename")
  void renameUnderAShortNameIsRefused() {
    assertThat(nestPastLimit(100)).as("the last rename").isNotNull();
  }

  private Throwable nestPastLimit(int nameLength) {
    String destination = "/next/" + "n".repeat(nameLength);
    createDirectory("/tree");
    createDirectory("/next");
    for (int length = destination.length();
        length <= NamespacePath.MAX_PATH_CHARS;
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
