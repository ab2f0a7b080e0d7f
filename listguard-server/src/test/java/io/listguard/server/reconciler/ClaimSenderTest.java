package io.listguard.server.reconciler;

import static org.assertj.core.api.Assertions.assertThat;

import io.listguard.common.Setting;
import io.listguard.server.bucket.rows.ClaimRows;
import io.listguard.server.bucket.rows.RowAddress;
import io.listguard.server.bucket.rows.StoredRow;
import io.listguard.server.index.format.Table;
import io.listguard.server.storage.RowBatch;
import io.listguard.simulator.SimulatorSettings;
import java.lang.reflect.Method;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ClaimSenderTest {
  private record KeyDeadline(String key, Instant deadline) {}

  private static final List<String> KEYS = List.of("a", "b");

  private final ReconcilerFixture fixture =
      new ReconcilerFixture(
          1, 200, Map.of(), bucket -> KEYS.forEach(key -> bucket.putObject(key, key)));
  private final List<KeyDeadline> claims = new ArrayList<>();
  private final List<KeyDeadline> sentDeletes = new ArrayList<>();

  /** A key that has failed more often gets a longer request window. */
  @Test
  void deleteIsSignedWithTheDeadlineOfEachOfItsClaims() {
    fixture.cluster.getGroups().forEach(group -> group.addCommitListener(this::recordClaims));
    fixture.bucket.setCallListener(this::recordDeletes);
    setRate(SimulatorSettings.DELETE_FAILURE_RATE, "1");
    fixture.deletePath("/a");
    fixture.world.runFor(Duration.ofSeconds(40));
    fixture.deletePath("/b");
    fixture.world.runFor(ReconcilerFixture.LAG.multipliedBy(2).plusSeconds(1));
    assertThat(claims).extracting(KeyDeadline::key).containsAll(KEYS);

    // Both claims settle during a store outage, so one scan renews them together.
    setRate(SimulatorSettings.ERROR_RATE, "1");
    fixture.world.runFor(Duration.ofMinutes(1));
    setRate(SimulatorSettings.DELETE_FAILURE_RATE, "0");
    setRate(SimulatorSettings.ERROR_RATE, "0");

    fixture.assertConvergesTo(Map.of());
    assertThat(sentDeletes).isNotEmpty().isSubsetOf(claims);
  }

  private void setRate(Setting<Double> setting, String rate) {
    fixture.bucket.getControl().configure(Map.of(setting.key(), rate));
  }

  private void recordClaims(RowBatch batch) {
    for (RowBatch.Write write : batch.getWrites()) {
      if (write instanceof RowBatch.Put put && Table.CLAIM.contains(put.key())) {
        ClaimRows.parseClaims(new StoredRow(new RowAddress(0, put.key()), put.value()))
            .forEach(
                (key, claim) ->
                    claims.add(
                        new KeyDeadline(
                            key, Instant.ofEpochSecond(claim.getDeadlineEpochSecond()))));
      }
    }
  }

  private void recordDeletes(Method method, Object[] arguments) {
    if (method.getName().equals("deleteObject")) {
      sentDeletes.add(new KeyDeadline((String) arguments[0], (Instant) arguments[1]));
    }
  }
}
