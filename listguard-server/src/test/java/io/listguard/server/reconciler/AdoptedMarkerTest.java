package io.listguard.server.reconciler;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.listguard.protocol.wire.Delete;
import io.listguard.protocol.wire.MutationRequest;
import io.listguard.simulator.SimulatorSettings;
import io.listguard.testing.KnownIssue;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Another producer's directory marker is listed until a client deletes it, and no longer. */
class AdoptedMarkerTest {
  private final ReconcilerFixture fixture = new ReconcilerFixture(1, 200, Map.of(), bucket -> {});

  private void addDirectory(String markerContent) {
    fixture.bucket.putObject("t/d/", markerContent);
    fixture.bucket.putObject("t/d/f", "f");
    fixture.bucket.putObject("t/kept", "kept");
    fixture.world.runFor(ReconcilerFixture.LAG.multipliedBy(3));
  }

  private void deleteDirectory(String path, Delete.MarkerPolicy policy) {
    fixture.applyMutation(
        MutationRequest.newBuilder()
            .setDelete(
                Delete.newBuilder()
                    .setTarget(fixture.resolveTarget(path))
                    .setExpectedKind(Delete.Kind.DIRECTORY)
                    .setMarkerPolicy(policy)));
  }

  private void deleteLastChild(String directory) {
    fixture.deletePath(directory + "/f");
    deleteDirectory(directory, Delete.MarkerPolicy.NO_MARKER);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deletedMarkerWithContentDoesNotOutliveTheLastChild(boolean renamed) {
    addDirectory("content");
    deleteDirectory("/t/d", Delete.MarkerPolicy.ANY_MARKER);
    if (renamed) {
      fixture.renamePath("/t/d", "/t/e");
      fixture.awaitIdle("/");
    }
    deleteLastChild(renamed ? "/t/e" : "/t/d");
    fixture.assertConvergesTo(Map.of("t/kept", "kept"));
    assertThat(fixture.listKeys()).containsExactly("t/", "t/kept");
  }

  @Test
  void markerThatIsWrittenAgainOutlivesTheLastChild() {
    addDirectory("content");
    deleteDirectory("/t/d", Delete.MarkerPolicy.ANY_MARKER);
    fixture.world.runFor(ReconcilerFixture.LAG);
    addDirectory("later");
    assertThatThrownBy(() -> deleteLastChild("/t/d")).hasMessageContaining("not empty");
    fixture.assertConvergesTo(Map.of("t/d/", "later", "t/kept", "kept"));
  }

  @Test
  @KnownIssue(id = "simulation 1", failure = "the bucket after the rename")
  void markerThatFollowsTheLastChildsDeleteFollowsARename() {
    fixture.bucket.getControl().configure(Map.of(SimulatorSettings.LAG_MODE.key(), "worst-case"));
    fixture.bucket.putObject("a/c/f", "f");
    fixture.world.runFor(ReconcilerFixture.LAG.multipliedBy(3));
    fixture.deletePath("/a/c/f");
    fixture.bucket.putObject("a/c/", "content");
    // This HEAD follows the claim for ListGuard's own marker.
    var claimed = new AtomicBoolean();
    fixture.bucket.setCallListener(
        (method, arguments) -> {
          if (method.getName().equals("headObject") && arguments[0].equals("a/c/")) {
            claimed.set(true);
          }
        });
    fixture.world.runUntil(claimed::get, Duration.ofMinutes(1));
    fixture.renamePath("/a", "/b");
    fixture.awaitIdle("/");
    assertThat(fixture.bucket.getContents())
        .as("the bucket after the rename")
        .isEqualTo(Map.of("b/c/", "content"));
  }

  @ParameterizedTest
  @CsvSource({"/t, /u, /u/d", "/t/d, /t/e, /t/e"})
  void emptyMarkerStaysExplicitAfterARename(String source, String destination, String directory) {
    addDirectory("");
    fixture.renamePath(source, destination);
    assertThat(fixture.awaitIdle("/")).isEmpty();
    assertThatThrownBy(() -> deleteLastChild(directory)).hasMessageContaining("not empty");
  }
}
