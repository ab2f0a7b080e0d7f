package io.listguard.server.reconciler;

import static io.listguard.server.reconciler.ReconcilerFixture.LAG;
import static org.assertj.core.api.Assertions.assertThat;

import io.listguard.protocol.wire.Explanation;
import io.listguard.server.index.format.Table;
import io.listguard.simulator.SimulatorSettings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The waits of the reconciler, each in a schedule in which no other margin replaces it. */
class SettlingTest {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  private final ReconcilerFixture fixture =
      new ReconcilerFixture(
          1,
          100,
          Map.of(
              "reconciler.copy-delay-percent", "0",
              "reconciler.temporary-copy-delay-percent", "100000"),
          bucket -> {});

  private void putSettledFile(String key) {
    fixture.putFile("/" + key, "old");
    fixture.assertConvergesTo(Map.of(key, "old"));
    fixture.bucket.getControl().configure(Map.of(SimulatorSettings.LAG_MODE.key(), "worst-case"));
  }

  /** Returns the list to which the time of each later call of a store method is added. */
  private List<Long> recordCallNanos(String methodName) {
    List<Long> callNanos = new ArrayList<>();
    fixture.bucket.setCallListener(
        (method, arguments) -> {
          if (method.getName().equals(methodName)) {
            callNanos.add(fixture.world.nanoTime());
          }
        });
    return callNanos;
  }

  @Test
  void copyOfARenamedFileWaitsForAnEarlierOverwrite() {
    putSettledFile("f");
    fixture.bucket.putObject("f", "new");
    long visibleNanos = fixture.world.nanoTime() + LAG.toNanos();
    fixture.renamePath("/f", "/g");

    while (fixture.world.nanoTime() < visibleNanos) {
      assertThat(fixture.explainPath("/g").getNotesList()).as("the claims on g").isEmpty();
      fixture.world.runFor(POLL_INTERVAL);
    }
    fixture.assertConvergesTo(Map.of("g", "new"));
  }

  @Test
  void claimOutlivesTheLastEffectOfItsRequest() {
    putSettledFile("f");
    List<Long> deleteNanos = recordCallNanos("deleteObject");
    fixture.deletePath("/f");
    fixture.world.runUntil(() -> !deleteNanos.isEmpty(), Duration.ofMinutes(1));
    // The request window of 3 s ends at a whole second, and so at least 2 s after the request.
    long effectEndNanos =
        deleteNanos.get(0) + LAG.plus(ReconcilerFixture.LONGEST_REQUEST).plusSeconds(2).toNanos();

    while (fixture.world.nanoTime() < effectEndNanos) {
      assertThat(fixture.getBacklog("/f").getClaimCount()).isOne();
      fixture.world.runFor(POLL_INTERVAL);
    }
    fixture.assertConvergesTo(Map.of());
  }

  @Test
  void deletesOfDiscardedCopiesShareAClaimRow() {
    fixture.createDirectory("/_temporary");
    fixture.createDirectory("/_temporary/job");
    List<String> names = IntStream.range(0, 20).mapToObj(number -> "file-" + number).toList();
    names.forEach(name -> fixture.putFile("/_temporary/job/" + name, "content"));
    fixture.world.runFor(LAG.multipliedBy(2));
    List<Long> copyNanos = recordCallNanos("copyObject");
    fixture.renamePath("/_temporary/job", "/job");
    fixture.world.runUntil(() -> copyNanos.size() == names.size(), Duration.ofMinutes(1));
    names.subList(1, names.size()).forEach(name -> fixture.deletePath("/job/" + name));
    List<Long> deleteNanos = recordCallNanos("deleteObject");

    while (deleteNanos.isEmpty()) {
      // The other row is that of the temporary directory's marker.
      assertThat(fixture.cluster.countRows(Table.CLAIM)).isBetween(1, 2);
      fixture.world.runFor(POLL_INTERVAL);
    }
    fixture.deletePath("/_temporary");
    fixture.assertConvergesTo(Map.of("job/file-0", "content"));
  }

  /** LIST and HEAD both miss the object, so only its ownership row keeps the tombstone. */
  @Test
  void tombstoneStaysWhileItsKeyIsOwned() {
    putSettledFile("f");
    fixture.renamePath("/f", "/_tmp.f");
    fixture.bucket.deleteObject("f");
    fixture.world.runFor(LAG.multipliedBy(20));

    assertThat(fixture.explainPath("/f").getIndexState())
        .isEqualTo(Explanation.IndexState.TOMBSTONE);
  }
}
