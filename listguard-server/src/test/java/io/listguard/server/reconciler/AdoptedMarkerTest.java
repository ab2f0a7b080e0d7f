package io.listguard.server.reconciler;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.listguard.protocol.rpc.RpcMessage;
import io.listguard.protocol.wire.Delete;
import io.listguard.protocol.wire.ListRequest;
import io.listguard.protocol.wire.ListResponse;
import io.listguard.protocol.wire.MutationRequest;
import io.listguard.server.index.format.Table;
import io.listguard.simulator.SimulatorSettings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A direct writer's directory marker is listed until a client deletes it, and no longer. */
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

  @ParameterizedTest
  @ValueSource(ints = {0, 2, 4, 8, 25})
  void markerThatStopsListGuardsOwnFollowsARename(int renameDelaySeconds) {
    fixture.bucket.getControl().configure(Map.of(SimulatorSettings.LAG_MODE.key(), "worst-case"));
    fixture.bucket.putObject("a/c/f", "f");
    fixture.world.runFor(ReconcilerFixture.LAG.multipliedBy(3));
    fixture.deletePath("/a/c/f");
    // This HEAD follows the claim for ListGuard's own marker, and prevents its PUT.
    var written = new AtomicBoolean();
    fixture.bucket.setCallListener(
        (method, arguments) -> {
          if (method.getName().equals("headObject")
              && arguments[0].equals("a/c/")
              && !written.getAndSet(true)) {
            fixture.bucket.putObject("a/c/", "content");
          }
        });
    assertThat(fixture.world.runUntil(written::get, Duration.ofMinutes(2))).isTrue();
    assertThat(fixture.cluster.countRows(Table.CLAIM)).isPositive();
    fixture.world.runFor(Duration.ofSeconds(renameDelaySeconds));

    fixture.renamePath("/a", "/b");

    fixture.assertConvergesTo(Map.of("b/c/", "content"));
  }

  /** The first delay decides whether the claim of ListGuard's own marker has ended. */
  @ParameterizedTest
  @CsvSource({"0, 0", "0, 4", "0, 8", "20, 0", "20, 8"})
  void markerThatReplacesListGuardsOwnFollowsARename(
      int overwriteDelaySeconds, int renameDelaySeconds) {
    fixture.bucket.getControl().configure(Map.of(SimulatorSettings.LAG_MODE.key(), "worst-case"));
    fixture.bucket.putObject("a/c/f", "f");
    fixture.world.runFor(ReconcilerFixture.LAG.multipliedBy(3));
    fixture.deletePath("/a/c/f");
    assertThat(
            fixture.world.runUntil(
                () -> !fixture.bucket.getControl().listTruth("a/c/").isEmpty(),
                Duration.ofMinutes(2)))
        .isTrue();
    fixture.world.runFor(Duration.ofSeconds(overwriteDelaySeconds));
    fixture.bucket.putObject("a/c/", "content");
    fixture.world.runFor(Duration.ofSeconds(renameDelaySeconds));

    fixture.renamePath("/a", "/b");

    fixture.assertConvergesTo(Map.of("b/c/", "content"));
  }

  @Test
  void laterPageKeepsTheMarkerOfARenamedDirectory() {
    addDirectory("");
    fixture.bucket.putObject("a", "a");
    fixture.world.runFor(ReconcilerFixture.LAG);
    fixture.renamePath("/t", "/u");

    assertThat(listAround(() -> {}, /* pauseLagCount= */ 4))
        .containsExactly("u/d/", "u/d/f", "u/kept");
  }

  @ParameterizedTest
  @CsvSource({
    "rename, 0",
    "rename, 6",
    "delete, 0",
    "delete, 3",
    "delete, 6",
    "delete adopted, 6",
    "delete parent, 0",
    "delete parent, 6"
  })
  void laterPageKeepsTheMarkerOfADirectoryThatIsRemovedMeanwhile(String call, int pauseLagCount) {
    fixture.bucket.putObject("a", "a");
    fixture.bucket.putObject("t/e/f", "f");
    addDirectory("");
    if (call.equals("delete adopted")) {
      fixture.resolveTarget("/t/d/f");
    }
    Runnable removal =
        switch (call) {
          case "rename" -> () -> fixture.renamePath("/t/d", "/u");
          case "delete parent" -> () -> fixture.deletePath("/t");
          default -> () -> fixture.deletePath("/t/d");
        };

    assertThat(listAround(removal, pauseLagCount))
        .containsExactly("t/d/", "t/d/f", "t/e/f", "t/kept");
  }

  /** Some snapshots are between the plan of the removal and its commit. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void listingBesideTheRemovalOfADirectoryKeepsItsMarker(boolean renamed) {
    addDirectory("");
    fixture.resolveTarget("/t/d/f");
    MutationRequest.Builder removal = MutationRequest.newBuilder();
    if (renamed) {
      removal
          .getRenameBuilder()
          .setSource(fixture.resolveTarget("/t/d"))
          .setDestination(fixture.resolveTarget("/u"));
    } else {
      removal.getDeleteBuilder().setTarget(fixture.resolveTarget("/t/d")).setRecursive(true);
    }
    var request = ListRequest.newBuilder().setPath("/t").setRecursive(true).setMarkers(true);
    List<CompletableFuture<RpcMessage<ListResponse>>> pages = new ArrayList<>();
    for (int delayMillis = 0; delayMillis < 500; delayMillis++) {
      pages.add(
          fixture
              .world
              .sleep(Duration.ofMillis(delayMillis))
              .thenCompose(
                  unused ->
                      fixture.callWithRetries(node -> node.listings().list(request.build()))));
    }
    fixture.world.runFor(Duration.ofMillis(20));
    fixture.applyMutation(removal);

    assertThat(pages.stream().map(page -> decodeKeys(fixture.world.await(page))).distinct())
        .containsExactlyInAnyOrder(List.of("d/", "d/f", "kept"), List.of("kept"));
  }

  private static List<String> decodeKeys(RpcMessage<ListResponse> page) {
    return ReconcilerFixture.decodeEntries(page).stream().map(entry -> entry.toKey()).toList();
  }

  /** Returns the second page of a listing, which follows {@code change} and a pause. */
  private List<String> listAround(Runnable change, int pauseLagCount) {
    var request = ListRequest.newBuilder().setPath("/").setRecursive(true).setMarkers(true);
    var token =
        fixture
            .awaitCall(node -> node.listings().list(request.clone().setLimit(1).build()))
            .message()
            .getContinuationToken();
    change.run();
    fixture.world.runFor(ReconcilerFixture.LAG.multipliedBy(pauseLagCount));
    var page =
        fixture.awaitCall(
            node -> node.listings().list(request.setContinuationToken(token).build()));
    return decodeKeys(page);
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
