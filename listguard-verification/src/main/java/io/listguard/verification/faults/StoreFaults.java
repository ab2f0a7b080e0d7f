package io.listguard.verification.faults;

import static com.google.common.util.concurrent.Uninterruptibles.sleepUninterruptibly;

import com.google.common.collect.Maps;
import io.listguard.common.Setting;
import io.listguard.simulator.SimulatorSettings;
import java.io.IOException;
import java.util.List;
import java.util.Map;

/** Request faults of the simulated store. */
final class StoreFaults {
  private StoreFaults() {}

  static void failAllRequests(FaultContext context) throws IOException {
    holdRates(context, List.of(SimulatorSettings.ERROR_RATE), "1");
  }

  static void failSomeRequests(FaultContext context) throws IOException {
    holdRates(
        context,
        List.of(
            SimulatorSettings.THROTTLE_RATE,
            SimulatorSettings.ERROR_RATE,
            SimulatorSettings.LOST_REPLY_RATE,
            SimulatorSettings.LATE_REQUEST_RATE,
            SimulatorSettings.DELETE_FAILURE_RATE),
        "0.1");
  }

  /** The delay is held for an upload lease, which is longer than a claim. */
  static void delayReplies(FaultContext context) throws IOException {
    String key = SimulatorSettings.LATENCY.key();
    try (var control = context.cluster().connectSimulator()) {
      control.configure(Map.of(key, context.pickElement(List.of("40ms", "200ms"))));
      sleepUninterruptibly(context.getLongestLease());
      control.configure(Map.of(key, "0s"));
    }
  }

  private static void holdRates(FaultContext context, List<Setting<Double>> settings, String rate)
      throws IOException {
    List<String> keys = settings.stream().map(Setting::key).toList();
    try (var control = context.cluster().connectSimulator()) {
      control.configure(Maps.toMap(keys, key -> rate));
      context.holdFault();
      control.configure(Maps.toMap(keys, key -> "0"));
    }
  }
}
