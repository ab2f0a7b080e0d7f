package io.listguard.simulator;

import com.google.common.collect.ImmutableList;
import com.google.common.net.HostAndPort;
import io.listguard.common.Setting;
import io.listguard.common.Settings;
import io.listguard.common.Units;
import io.listguard.common.ValueType;
import io.listguard.objectstore.s3.S3Config;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/** The settings of a simulator process. Those in {@link #BEHAVIOR} can change while it runs. */
public final class SimulatorSettings {
  public static final Setting<HostAndPort> ADDRESS =
      Setting.required("simulator.address", ValueType.ADDRESS, "Listens for S3 requests.");
  public static final Setting<List<HostAndPort>> PEERS =
      Setting.required(
          "simulator.peers",
          ValueType.ADDRESS.toList(),
          "The peer and control address of every simulator process. Their number is fixed.");
  public static final Setting<Integer> SHARD_INDEX =
      Setting.ofInt("simulator.index", 0, 0, 1023, "This process's position in `simulator.peers`.");
  public static final Setting<Integer> THREAD_COUNT =
      Setting.ofInt(
          "simulator.threads",
          6,
          1,
          256,
          "The number of network threads and of listing threads. Half as many run batch deletes.");

  /**
   * Under a steady load, batches take less CPU (journal/232-store-and-client-cost.md). It is off
   * because it would slow down a caller that waits for each response.
   */
  public static final Setting<Duration> POLL_INTERVAL =
      Setting.ofDuration(
          "simulator.poll-interval",
          "0s",
          "How long a network thread collects requests before it serves them. It saves CPU under a steady load.");

  public static final Setting<Path> DATA_DIRECTORY =
      Setting.ofPath("simulator.data-directory", "data", "Holds the objects and `requests.log`.");
  public static final Setting<Boolean> LOG_REQUESTS =
      Setting.ofBoolean(
          "simulator.log-requests",
          false,
          "Appends every access to a key or a key range to `requests.log`.");
  public static final Setting<Long> GENERATED_OBJECTS =
      Setting.ofLong(
          "simulator.generated-objects",
          0,
          0,
          GeneratedObjects.MAX_OBJECT_COUNT,
          "The number of pre-existing objects under `warehouse/`, generated on demand.");
  public static final Setting<Long> GENERATED_SEED =
      Setting.ofLong(
          "simulator.generated-seed",
          1,
          0,
          Long.MAX_VALUE,
          "Determines the names and bytes of the generated objects.");
  public static final Setting<Long> FIRST_PARTITIONED_TABLE =
      Setting.ofLong(
          "simulator.first-partitioned-table",
          GeneratedObjects.MAX_TABLE_COUNT,
          0,
          GeneratedObjects.MAX_TABLE_COUNT,
          "From this generated table on, the objects are in 25,000 small directories each.");

  public static final Setting<LagMode> LAG_MODE =
      Setting.ofEnum(
          "simulator.lag-mode",
          LagMode.RANDOM,
          "How the lag of each write is drawn from its bound.");
  public static final Setting<Duration> LIST_LAG =
      Setting.ofDuration("simulator.list-lag", "90s", "How long listings may miss a write.");
  public static final Setting<Duration> DELETE_LAG =
      Setting.ofDuration(
          "simulator.delete-lag", "90s", "How long a deleted object may be listed and read.");
  public static final Setting<Duration> OVERWRITE_LAG =
      Setting.ofDuration(
          "simulator.overwrite-lag",
          "90s",
          "How long reads may show the state before an overwrite or a re-creation, or a cached 404.");
  public static final Setting<Duration> ABSENCE_CACHE_TIME =
      Setting.ofDuration("simulator.absence-cache-time", "20s", "How long a 404 is cached.");
  public static final Setting<Boolean> RENEW_ABSENCE_CACHE =
      Setting.ofBoolean(
          "simulator.renew-absence-cache", true, "Whether each cached 404 renews the cache.");
  public static final Setting<Duration> LATENCY =
      Setting.ofDuration("simulator.latency", "0s", "The mean delay of a response.");
  public static final Setting<Duration> CLOCK_SKEW =
      new Setting<>(
          "simulator.clock-skew", ValueType.SIGNED_DURATION, "0s", "Added to the store's clock.");
  public static final Setting<Integer> PREFIX_RATE_LIMIT =
      Setting.ofInt(
          "simulator.prefix-rate-limit",
          0,
          0,
          Integer.MAX_VALUE,
          "Requests a second that a process admits per key prefix before it answers 503. 0 means no limit.");
  public static final Setting<Double> THROTTLE_RATE = declareRate("throttle", "get a 503");
  public static final Setting<Double> ERROR_RATE =
      declareRate("error", "get a 500 and have no effect; 1 is an outage");
  public static final Setting<Double> LOST_REPLY_RATE =
      declareRate("lost-reply", "take effect and get no response");
  public static final Setting<Double> LATE_REQUEST_RATE =
      declareRate("late-request", "get no response and take effect later");
  public static final Setting<Double> DELETE_FAILURE_RATE =
      declareRate("delete-failure", "fail to delete a key, drawn for each key");
  public static final Setting<Duration> LATE_REQUEST_DELAY =
      Setting.ofDuration(
          "simulator.late-request-delay", "20s", "The longest delay of a late request.");

  public static final Setting<Double> SLOW_BODY_RATE =
      declareRate(
          "slow-body",
          "get no response and take effect up to `simulator.slow-body-delay` later, drawn for each request with a body");
  public static final Setting<Duration> SLOW_BODY_DELAY =
      Setting.ofDuration("simulator.slow-body-delay", "10m", "The longest delay of a slow body.");
  public static final Setting<ConditionMode> CONDITIONS =
      Setting.ofEnum(
          "simulator.conditions",
          ConditionMode.IGNORE,
          "What the store does with If-Match and If-None-Match on a write or a delete.");

  public static final Setting<List<String>> DROPPED_HEADERS =
      new Setting<>(
          "simulator.dropped-headers",
          ValueType.STRING.toList(),
          "",
          "The attributes that a write loses without an error, such as `x-amz-tagging`.");
  public static final Setting<List<String>> ARCHIVE_CLASSES =
      new Setting<>(
          "simulator.archive-classes",
          ValueType.STRING.toList(),
          "",
          "The storage classes whose objects cannot be read or copied, such as `GLACIER`.");

  public static final Setting<List<Quirk>> QUIRKS =
      new Setting<>(
          "simulator.quirks",
          ValueType.ofEnum(Quirk.class).toList(),
          "",
          "The deviations of real stores that it imitates.");

  public static final List<Setting<?>> BEHAVIOR =
      List.of(
          LAG_MODE,
          LIST_LAG,
          DELETE_LAG,
          OVERWRITE_LAG,
          ABSENCE_CACHE_TIME,
          RENEW_ABSENCE_CACHE,
          LATENCY,
          CLOCK_SKEW,
          PREFIX_RATE_LIMIT,
          THROTTLE_RATE,
          ERROR_RATE,
          LOST_REPLY_RATE,
          LATE_REQUEST_RATE,
          DELETE_FAILURE_RATE,
          LATE_REQUEST_DELAY,
          SLOW_BODY_RATE,
          SLOW_BODY_DELAY,
          CONDITIONS,
          DROPPED_HEADERS,
          ARCHIVE_CLASSES,
          QUIRKS);

  public static final List<Setting<?>> ALL =
      ImmutableList.<Setting<?>>builder()
          .add(
              ADDRESS,
              PEERS,
              SHARD_INDEX,
              DATA_DIRECTORY,
              THREAD_COUNT,
              POLL_INTERVAL,
              LOG_REQUESTS,
              GENERATED_OBJECTS,
              GENERATED_SEED,
              FIRST_PARTITIONED_TABLE)
          .add(S3Config.BUCKET, S3Config.ACCESS_KEY, S3Config.SECRET_KEY)
          .addAll(BEHAVIOR)
          .build();

  private SimulatorSettings() {}

  private static Setting<Double> declareRate(String name, String effect) {
    return Setting.ofDouble(
        "simulator." + name + "-rate", 0, 0, 1, "The share of requests that " + effect + ".");
  }

  /** Sets the list, delete and overwrite lag. */
  public static Settings withLag(Settings settings, Duration lag) {
    String text = Units.formatDuration(lag);
    return settings.with(LIST_LAG, text).with(DELETE_LAG, text).with(OVERWRITE_LAG, text);
  }
}
