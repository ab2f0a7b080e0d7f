package io.listguard.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.listguard.common.Settings;
import io.listguard.common.SystemScheduler;
import io.listguard.simulator.InMemoryObjectStore;
import io.listguard.simulator.SimulatorSettings;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StoreCheckTest {
  @ParameterizedTest
  @CsvSource({
    "'', 0s, ''",
    "'', 1h, ''",
    "backslash-as-slash, 1h, backslash",
    "directory-order, 0s, listing order"
  })
  void quickProbesFailOnlyIfTheStoreChangesOrMisordersKeys(
      String quirks, String listLag, String expectedFailures) {
    Settings settings =
        SimulatorSettings.withLag(Settings.DEFAULTS, Duration.ZERO)
            .with(SimulatorSettings.LIST_LAG, listLag)
            .with(SimulatorSettings.QUIRKS, quirks);
    try (var scheduler = new SystemScheduler("store", 1);
        var check =
            new StoreCheck(
                new InMemoryObjectStore(scheduler, settings, request -> {}),
                () -> CompletableFuture.completedFuture(false),
                Duration.ofMinutes(1))) {
      assertThat(
              check.runProbes(/* quick= */ true).stream()
                  .filter(result -> result.verdict() == StoreCheck.Verdict.FAILURE)
                  .map(StoreCheck.Result::probe)
                  .collect(Collectors.joining(",")))
          .isEqualTo(expectedFailures);
    }
  }
}
