package io.listguard.server.reconciler;

import static org.assertj.core.api.Assertions.assertThat;

import io.listguard.objectstore.ListRequest;
import io.listguard.protocol.wire.Explanation;
import io.listguard.server.index.format.Table;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Neither a slow store nor a key whose requests fail stops the work on other keys. */
class ScanProgressTest {
  private static ReconcilerFixture startCluster(List<String> keys) {
    return new ReconcilerFixture(
        1, 2000, Map.of(), bucket -> keys.forEach(key -> bucket.putObject(key, "old")));
  }

  @Test
  void scatteredChangesReachASlowStore() {
    List<String> keys =
        IntStream.range(1000, 1600).mapToObj(number -> "d/" + number + "f").toList();
    ReconcilerFixture fixture = startCluster(keys);
    Map<String, String> expected = new TreeMap<>();
    keys.forEach(key -> expected.put(key, "old"));
    for (int i = 0; i < keys.size(); i += 4) {
      fixture.deletePath("/" + keys.get(i));
      expected.remove(keys.get(i));
      fixture.putFile("/" + keys.get(i) + "-new", "");
      expected.put(keys.get(i) + "-new", "");
    }
    // Each changed key now needs a LIST of its own.
    fixture.bucket.setMaxPageSize(2);
    fixture.replyDelays.put("listObjects", Duration.ofMillis(100));
    fixture.assertConvergesTo(expected);
  }

  /** Amazon S3 answers 400 to a HEAD of an object that is encrypted with a customer's key. */
  @Test
  void rejectedHeadStopsNoDeleteOfASibling() {
    ReconcilerFixture fixture = startCluster(List.of("d/a", "d/b", "d/kept"));
    fixture.world.runFor(ReconcilerFixture.LAG.multipliedBy(3));
    fixture.deletePath("/d/a");
    fixture.deletePath("/d/b");
    rejectHead(fixture, "d/a");
    assertThat(fixture.awaitIdle("/d")).singleElement().asString().contains("'d/a'");
    assertThat(fixture.explainPath("/d/b").getIndexState())
        .isEqualTo(Explanation.IndexState.UNINDEXED);
    fixture.isRejected = (methodName, argument) -> false;
    fixture.world.runFor(ReconcilerFixture.LAG.multipliedBy(3));
    fixture.assertConvergesTo(Map.of("d/kept", "old"));
  }

  @Test
  void rejectedHeadStopsNoCopyOfASibling() {
    ReconcilerFixture fixture = startCluster(List.of("d/a", "d/b"));
    fixture.renamePath("/d", "/e");
    fixture.world.runUntil(
        () -> fixture.bucket.getControl().listTruth("e/").size() == 2, Duration.ofMinutes(1));
    fixture.bucket.putObject("e/a", "direct");
    rejectHead(fixture, "e/a");
    assertThat(fixture.awaitIdle("/e")).singleElement().asString().contains("'e/a'");
    assertThat(fixture.explainPath("/e/b").getObjectKey()).isEqualTo("e/b");
  }

  private static void rejectHead(ReconcilerFixture fixture, String key) {
    fixture.isRejected =
        (methodName, argument) -> methodName.equals("headObject") && argument.equals(key);
  }

  @Test
  void rejectedListingStopsNoSweepOfAnotherDirectory() {
    List<String> keys = IntStream.range(10, 30).mapToObj(number -> number + "/file").toList();
    ReconcilerFixture fixture = startCluster(keys);
    keys.forEach(key -> fixture.deletePath("/" + key));
    fixture.awaitIdle("/");
    fixture.isRejected =
        (methodName, argument) ->
            argument instanceof ListRequest request && request.prefix().startsWith("10/");
    fixture.world.runFor(ReconcilerFixture.LAG.multipliedBy(300));
    assertThat(fixture.cluster.countRows(Table.RETAINED_TOMBSTONE)).isEqualTo(1);
  }

  /** MinIO rejects every request for a key with a name of more than 255 bytes. */
  @Test
  void keyThatTheStoreRejectsStopsNoLaterCopyOfASibling() {
    ReconcilerFixture fixture = startCluster(List.of("d/kept"));
    fixture.putFile("/d/rejected", "");
    fixture.isRejected = (methodName, argument) -> argument.equals("d/rejected");
    fixture.world.runFor(Duration.ofMinutes(5));
    fixture.putFile("/d/later", "content");
    assertThat(fixture.awaitIdle("/d")).singleElement().asString().contains("'d/rejected'");
    assertThat(fixture.explainPath("/d/later").getObjectKey()).isEqualTo("d/later");
  }
}
