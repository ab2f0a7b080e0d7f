package io.listguard.server;

import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableSortedMap;
import com.google.common.net.HostAndPort;
import com.google.common.net.InetAddresses;
import io.listguard.common.Setting;
import io.listguard.common.Settings;
import io.listguard.common.ValueType;
import io.listguard.objectstore.s3.S3Config;
import io.listguard.protocol.rpc.RpcLimits;
import io.listguard.protocol.rpc.TlsSettings;
import io.listguard.server.backup.BackupSchedule;
import io.listguard.server.bucket.ReconcilerConfig;
import io.listguard.server.index.slots.SlotStoreConfig;
import io.listguard.server.listing.ListingConfig;
import io.listguard.server.replication.ReplicationSettings;
import java.nio.file.Path;
import java.time.Duration;

/** The settings of an index node. */
public final class NodeSettings {
  private static final ValueType<Integer> NODE_ID_TYPE = ValueType.ofInt(0, 65_535);

  public static final Setting<Integer> NODE_ID =
      Setting.required("node.id", NODE_ID_TYPE, "This node's id in `cluster.peers`.");
  public static final Setting<Path> DATA_DIRECTORY =
      Setting.required("node.data-directory", ValueType.PATH, "Holds the Raft logs and the rows.");
  public static final Setting<HostAndPort> CLIENT_ADDRESS =
      new Setting<>(
          "node.client-address", ValueType.ADDRESS, "127.0.0.1:7400", "Listens for clients.");
  public static final Setting<HostAndPort> PEER_ADDRESS =
      new Setting<>(
          "node.peer-address", ValueType.ADDRESS, "127.0.0.1:7401", "Listens for index nodes.");
  public static final Setting<HostAndPort> HTTP_ADDRESS =
      new Setting<>(
          "node.http-address",
          ValueType.ADDRESS,
          "127.0.0.1:7402",
          "Serves the status page, metrics, liveness and readiness.");
  public static final Setting<Integer> THREAD_COUNT =
      Setting.ofInt(
          "node.threads",
          0,
          0,
          1024,
          "The number of cores for which the thread pools are sized. 0 means all.");

  public static final Setting<ImmutableSortedMap<Integer, HostAndPort>> PEERS =
      Setting.required(
          "cluster.peers",
          new ValueType<>("a comma-separated list of ID=HOST:PORT", NodeSettings::parsePeers),
          "The peer address of every index node, including this one.");
  public static final Setting<Long> INCARNATION =
      Setting.required(
          "cluster.incarnation",
          ValueType.ofLong(1, Long.MAX_VALUE),
          "A random number that identifies the cluster. The same on every node.");
  public static final Setting<String> SECRET =
      Setting.required(
          "cluster.secret",
          ValueType.STRING,
          "At least 32 random characters that sign all tokens. The same on every node.");
  public static final Setting<Integer> PARTITION_COUNT =
      Setting.ofInt(
          "cluster.partitions",
          18,
          1,
          1024,
          "The number of partitions, fixed when the cluster is created.");
  public static final Setting<Integer> REPLICA_COUNT =
      Setting.ofInt(
          "cluster.replicas",
          3,
          1,
          7,
          "Replicas of each partition, capped at the number of nodes. Fixed when the cluster is created.");

  public static final Setting<Duration> LAG_BOUND =
      Setting.ofDuration(
          "store.lag-bound",
          "90s",
          "The longest time for which the store may show stale data after a write or delete.");
  public static final Setting<Duration> LONGEST_REQUEST =
      Setting.ofDuration(
          "store.longest-request",
          "30s",
          "The longest time after admitting a request at which the store may apply it.");

  public static final Setting<Duration> HISTORY_RETENTION =
      new Setting<>(
          "index.history-retention",
          // A request id may be a minute old at its first attempt.
          ValueType.DURATION.filter("a duration of at least 90s", value -> value.toSeconds() >= 90),
          "3m",
          "How long old versions and the results of mutations are kept.");
  public static final Setting<Integer> SPLIT_THRESHOLD =
      Setting.ofInt(
          "index.split-threshold",
          2048,
          1,
          1_000_000,
          "The number of entries and tombstones above which a directory splits. Half as many creates within 100 ms split it too.");
  public static final Setting<Integer> BLOCK_SLOT_COUNT =
      Setting.ofInt(
          "index.block-slots",
          SlotStoreConfig.DEFAULT_BLOCK_SLOT_COUNT,
          2,
          1024,
          "The most entries or tombstones in one stored block.");
  public static final Setting<Duration> WRITE_BACK_DELAY =
      Setting.ofDuration(
          "index.write-back-delay",
          "1m",
          "How long writes stay only in the history and in memory before they are merged into blocks.");
  public static final Setting<Integer> SPLIT_FAN_OUT =
      Setting.ofInt(
          "index.split-fan-out",
          18,
          1,
          1024,
          "The number of partitions over which a directory splits.");

  public static final Setting<Integer> MAX_CONNECTIONS =
      Setting.ofInt(
          "limits.connections",
          RpcLimits.DEFAULTS.maxConnections(),
          1,
          Integer.MAX_VALUE,
          "Client connections to this node. A low limit of open files reduces it.");
  public static final Setting<Long> MAX_REQUEST_SIZE =
      Setting.ofSize("limits.request-size", "64MiB", "The size of one client request.");
  public static final Setting<Integer> MAX_IN_FLIGHT_HEAP_PERCENT =
      Setting.ofInt(
          "limits.in-flight-heap-percent",
          10,
          1,
          100,
          "The encoded size of all unanswered client requests, as a share of the maximum heap.");
  public static final Setting<Integer> MAX_CALLS_PER_CONNECTION =
      Setting.ofInt(
          "limits.requests-per-connection",
          RpcLimits.DEFAULTS.maxCallsPerConnection(),
          1,
          Integer.MAX_VALUE,
          "Unanswered requests on one client connection.");

  public static final Setting<Path> AUDIT_DIRECTORY =
      Setting.ofPath("audit.directory", "audit", "Holds the audit log.");
  public static final Setting<Long> AUDIT_LOG_SIZE =
      Setting.ofSize(
          "audit.max-size", "2GiB", "The total size of the audit log files, oldest dropped first.");

  /** Every setting that a node's file may contain. */
  public static final ImmutableList<Setting<?>> ALL =
      ImmutableList.<Setting<?>>builder()
          .add(NODE_ID, DATA_DIRECTORY, CLIENT_ADDRESS, PEER_ADDRESS, HTTP_ADDRESS, THREAD_COUNT)
          .add(PEERS, INCARNATION, SECRET, PARTITION_COUNT, REPLICA_COUNT)
          .addAll(TlsSettings.ALL)
          .addAll(S3Config.SETTINGS)
          .add(LAG_BOUND, LONGEST_REQUEST)
          .addAll(ReplicationSettings.ALL)
          .add(HISTORY_RETENTION, SPLIT_THRESHOLD, SPLIT_FAN_OUT)
          .add(BLOCK_SLOT_COUNT, WRITE_BACK_DELAY)
          .addAll(ListingConfig.SETTINGS)
          .addAll(ReconcilerConfig.SETTINGS)
          .addAll(BackupSchedule.SETTINGS)
          .add(MAX_CONNECTIONS, MAX_REQUEST_SIZE)
          .add(MAX_IN_FLIGHT_HEAP_PERCENT, MAX_CALLS_PER_CONNECTION)
          .add(AUDIT_DIRECTORY, AUDIT_LOG_SIZE)
          .build();

  private NodeSettings() {}

  /** Returns the address at which clients reach the node. */
  public static HostAndPort getAdvertisedAddress(Settings settings) {
    return settings
        .get(ReplicationSettings.ADVERTISED_ADDRESS)
        .orElse(getReachableAddress(settings, CLIENT_ADDRESS));
  }

  /** Returns the address of {@code listener}, with the node's peer host instead of a wildcard. */
  public static HostAndPort getReachableAddress(Settings settings, Setting<HostAndPort> listener) {
    HostAndPort address = settings.get(listener);
    String host = address.getHost();
    if (isWildcard(host)) {
      host = settings.get(PEERS).getOrDefault(settings.get(NODE_ID), address).getHost();
    }
    return HostAndPort.fromParts(host, address.getPort());
  }

  public static boolean isWildcard(String host) {
    return InetAddresses.isInetAddress(host) && InetAddresses.forString(host).isAnyLocalAddress();
  }

  private static ImmutableSortedMap<Integer, HostAndPort> parsePeers(String text) {
    var peers = ImmutableSortedMap.<Integer, HostAndPort>naturalOrder();
    Splitter.on(',')
        .withKeyValueSeparator('=')
        .split(text)
        .forEach(
            (id, address) -> peers.put(NODE_ID_TYPE.parse(id), ValueType.ADDRESS.parse(address)));
    return peers.buildOrThrow();
  }
}
