package io.listguard.server.replication;

import com.google.common.collect.Comparators;
import com.google.common.net.HostAndPort;
import io.listguard.common.Setting;
import io.listguard.common.Settings;
import io.listguard.common.ValueType;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/** The settings of {@link ReplicaHost}. */
public final class ReplicationSettings {
  private static final ValueType<Long> BUFFER_SIZE =
      ValueType.SIZE.filter("a size of at least 1MiB", bytes -> bytes >= 1 << 20);

  public static final Setting<Duration> ELECTION_TIMEOUT =
      new Setting<>(
          "replication.election-timeout",
          ValueType.DURATION.filter(
              "a duration from 100ms to 1m",
              timeout -> timeout.toMillis() >= 100 && timeout.toMillis() <= 60_000),
          "400ms",
          "How long a node may be silent before its groups elect other leaders. Slow pings extend it.");
  public static final Setting<Duration> REBUILD_DELAY =
      new Setting<>(
          "replication.rebuild-delay",
          ValueType.POSITIVE_DURATION,
          "10m",
          "How long a node may be down before its replicas are rebuilt on other nodes.");
  public static final Setting<Boolean> SPARE_NODES =
      Setting.ofBoolean(
          "replication.spare-nodes",
          true,
          "Whether a cluster of six or more nodes keeps its clients and leaders on a few of them while those can carry the load.");
  public static final Setting<Long> LOG_SIZE =
      new Setting<>(
          "replication.log-size",
          BUFFER_SIZE,
          "1GiB",
          "Raft log kept per node. It grows while a replica is down or catches up.");
  public static final Setting<Optional<HostAndPort>> ADVERTISED_ADDRESS =
      new Setting<>(
          "node.advertised-address",
          ValueType.ADDRESS.toOptional(),
          "",
          "Where clients reach this node. By default `node.client-address`, or if that is a wildcard, its port on this node's host in `cluster.peers`.");
  public static final Setting<Long> SNAPSHOT_RATE =
      new Setting<>(
          "replication.snapshot-rate",
          BUFFER_SIZE,
          "128MiB",
          "Snapshot bytes that a node sends per second.");
  public static final Setting<Path> MARK_DIRECTORY =
      Setting.ofPath(
          "replication.mark-directory",
          "/dev/shm",
          "Holds the high-water mark. Must be in memory, never on a disk that can be restored.");
  public static final Setting<String> ZONE =
      Setting.ofString(
          "replication.zone",
          "",
          "This node's failure zone. A group's replicas spread over as many zones as possible.");
  public static final Setting<Long> BLOCK_CACHE_SIZE =
      new Setting<>(
          "storage.block-cache-size",
          BUFFER_SIZE,
          "1GiB",
          "Native memory for cached rows, indexes and filters of all groups.");
  public static final Setting<Long> WRITE_BUFFER_SIZE =
      new Setting<>(
          "storage.write-buffer-size",
          BUFFER_SIZE,
          "768MiB",
          "Native memory for the unflushed rows of all groups.");

  public static final List<Setting<?>> ALL =
      List.of(
          ELECTION_TIMEOUT,
          REBUILD_DELAY,
          SPARE_NODES,
          LOG_SIZE,
          SNAPSHOT_RATE,
          ADVERTISED_ADDRESS,
          MARK_DIRECTORY,
          ZONE,
          BLOCK_CACHE_SIZE,
          WRITE_BUFFER_SIZE);

  private static final Duration MIN_ROUND_TIMEOUT = Duration.ofMillis(750);

  private ReplicationSettings() {}

  /**
   * Returns the time allowed for one election or query, which includes syncs. The other timers of
   * replication are multiples of it.
   */
  public static Duration getRoundTimeout(Settings settings) {
    return Comparators.max(settings.get(ELECTION_TIMEOUT), MIN_ROUND_TIMEOUT);
  }
}
