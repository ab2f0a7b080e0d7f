package io.listguard.simulator;

import io.listguard.common.Settings;
import java.time.Duration;
import java.util.List;

/** The parsed form of {@link SimulatorSettings#BEHAVIOR}. */
record Behavior(
    Settings settings,
    LagMode lagMode,
    long listLagMillis,
    long deleteLagMillis,
    long overwriteLagMillis,
    long absenceCacheMillis,
    boolean renewAbsenceCache,
    Duration latency,
    Duration clockSkew,
    int prefixRateLimit,
    double throttleRate,
    double errorRate,
    double lostReplyRate,
    double lateRequestRate,
    double deleteFailureRate,
    Duration lateRequestDelay,
    double slowBodyRate,
    Duration slowBodyDelay,
    ConditionMode conditions,
    List<String> droppedHeaders,
    List<String> archiveClasses,
    List<Quirk> quirks) {

  static Behavior parse(Settings settings) {
    return new Behavior(
        settings,
        settings.get(SimulatorSettings.LAG_MODE),
        settings.get(SimulatorSettings.LIST_LAG).toMillis(),
        settings.get(SimulatorSettings.DELETE_LAG).toMillis(),
        settings.get(SimulatorSettings.OVERWRITE_LAG).toMillis(),
        settings.get(SimulatorSettings.ABSENCE_CACHE_TIME).toMillis(),
        settings.get(SimulatorSettings.RENEW_ABSENCE_CACHE),
        settings.get(SimulatorSettings.LATENCY),
        settings.get(SimulatorSettings.CLOCK_SKEW),
        settings.get(SimulatorSettings.PREFIX_RATE_LIMIT),
        settings.get(SimulatorSettings.THROTTLE_RATE),
        settings.get(SimulatorSettings.ERROR_RATE),
        settings.get(SimulatorSettings.LOST_REPLY_RATE),
        settings.get(SimulatorSettings.LATE_REQUEST_RATE),
        settings.get(SimulatorSettings.DELETE_FAILURE_RATE),
        settings.get(SimulatorSettings.LATE_REQUEST_DELAY),
        settings.get(SimulatorSettings.SLOW_BODY_RATE),
        settings.get(SimulatorSettings.SLOW_BODY_DELAY),
        settings.get(SimulatorSettings.CONDITIONS),
        settings.get(SimulatorSettings.DROPPED_HEADERS),
        settings.get(SimulatorSettings.ARCHIVE_CLASSES),
        settings.get(SimulatorSettings.QUIRKS));
  }
}
