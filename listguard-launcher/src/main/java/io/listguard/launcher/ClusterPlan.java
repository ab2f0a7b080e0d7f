package io.listguard.launcher;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.stream.Collectors.joining;

import com.google.common.base.Joiner;
import com.google.common.io.BaseEncoding;
import com.google.common.net.HostAndPort;
import io.listguard.common.Settings;
import io.listguard.common.Units;
import io.listguard.gateway.GatewaySettings;
import io.listguard.objectstore.s3.S3Config;
import io.listguard.protocol.rpc.TlsSettings;
import io.listguard.server.IndexNode;
import io.listguard.server.NodeSettings;
import io.listguard.server.replication.ReplicationSettings;
import io.listguard.server.rpc.TokenSigner;
import io.listguard.simulator.SimulatorSettings;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** Generates the addresses, credentials and settings of a new cluster. */
final class ClusterPlan {
  static final int MAX_PER_ROLE = 32;

  private static final String BUCKET = "data";
  private static final SecureRandom RANDOM = new SecureRandom();

  private final Path directory;
  private final Map<ProcessRole, List<String>> hosts;
  private final int basePort;
  private final Duration maxLag;
  private final long incarnation = RANDOM.nextLong(1, Long.MAX_VALUE);
  private final String accessKey = generateSecret(10);
  private final String secretKey = generateSecret(25);
  private final String clusterSecret = generateSecret(32);

  ClusterPlan(Path directory, Map<ProcessRole, List<String>> hosts, int basePort, Duration maxLag) {
    this.directory = directory;
    this.hosts = hosts;
    this.basePort = basePort;
    this.maxLag = maxLag;
  }

  private static String generateSecret(int byteCount) {
    byte[] bytes = new byte[byteCount];
    RANDOM.nextBytes(bytes);
    return BaseEncoding.base32().omitPadding().encode(bytes);
  }

  Map<ClusterProcess, Settings> createSettings() {
    Map<ClusterProcess, Settings> result = new LinkedHashMap<>();
    for (ProcessRole role : ProcessRole.values()) {
      for (int index = 0; index < getHosts(role).size(); index++) {
        var process = new ClusterProcess(directory, role, index);
        Settings empty = Settings.of(process.getName(), Map.of());
        result.put(
            process,
            switch (role) {
              case GATEWAY -> addGatewaySettings(empty, index);
              case STORE -> addStoreSettings(empty, index);
              case INDEX -> addIndexSettings(empty, index);
            });
      }
    }
    return result;
  }

  private Settings addIndexSettings(Settings base, int nodeId) {
    String peers =
        IntStream.range(0, getHosts(ProcessRole.INDEX).size())
            .mapToObj(id -> id + "=" + formatAddress(ProcessRole.INDEX, id, 1))
            .collect(joining(","));
    HostAndPort address = HostAndPort.fromString(formatAddress(ProcessRole.INDEX, nodeId, 0));
    return addIdentity(addStoreAccess(base), nodeId, address.getHost(), address.getPort())
        .with(NodeSettings.DATA_DIRECTORY, "data")
        .with(NodeSettings.THREAD_COUNT, String.valueOf(getThreadCount(nodeId)))
        .with(NodeSettings.PEERS, peers)
        .with(NodeSettings.INCARNATION, String.valueOf(incarnation))
        .with(NodeSettings.SECRET, clusterSecret)
        .with(NodeSettings.LAG_BOUND, Units.formatDuration(maxLag))
        .with(NodeSettings.LONGEST_REQUEST, Units.formatDuration(getLongestRequest()));
  }

  private static Settings addIdentity(Settings base, int nodeId, String host, int firstPort) {
    return base.with(NodeSettings.NODE_ID, String.valueOf(nodeId))
        .with(NodeSettings.CLIENT_ADDRESS, HostAndPort.fromParts(host, firstPort).toString())
        .with(NodeSettings.PEER_ADDRESS, HostAndPort.fromParts(host, firstPort + 1).toString())
        .with(NodeSettings.HTTP_ADDRESS, HostAndPort.fromParts(host, firstPort + 2).toString());
  }

  /** Returns the settings of a new node, given those of a {@code member} of its cluster. */
  static Settings deriveNodeSettings(Settings member, int nodeId, String host, int firstPort) {
    Settings settings = addIdentity(member, nodeId, host, firstPort);
    var peers = new TreeMap<>(member.get(NodeSettings.PEERS));
    HostAndPort peerAddress = settings.get(NodeSettings.PEER_ADDRESS);
    checkArgument(
        !peers.containsValue(peerAddress),
        "Another node has the peer address %s; use another host or base port",
        peerAddress);
    peers.put(nodeId, peerAddress);
    return settings
        .with(
            NodeSettings.REPLICA_COUNT,
            String.valueOf(IndexNode.createReplicationConfig(member).replicationFactor()))
        .with(NodeSettings.PEERS, Joiner.on(',').withKeyValueSeparator('=').join(peers))
        .with(ReplicationSettings.ADVERTISED_ADDRESS, "")
        .with(ReplicationSettings.ZONE, "")
        .with(TlsSettings.CERTIFICATE, "");
  }

  private Settings addStoreSettings(Settings base, int shardIndex) {
    String peers =
        IntStream.range(0, getHosts(ProcessRole.STORE).size())
            .mapToObj(index -> formatAddress(ProcessRole.STORE, index, 1))
            .collect(joining(","));
    return SimulatorSettings.withLag(addAccount(base), maxLag)
        .with(SimulatorSettings.ADDRESS, formatAddress(ProcessRole.STORE, shardIndex, 0))
        .with(SimulatorSettings.PEERS, peers)
        .with(SimulatorSettings.SHARD_INDEX, String.valueOf(shardIndex))
        .with(
            SimulatorSettings.LATE_REQUEST_DELAY,
            Units.formatDuration(Duration.ofMillis(getLongestRequest().toMillis() / 2)));
  }

  private Settings addGatewaySettings(Settings base, int index) {
    String endpoints =
        IntStream.range(0, getHosts(ProcessRole.INDEX).size())
            .mapToObj(id -> formatAddress(ProcessRole.INDEX, id, 0))
            .collect(joining(","));
    return addStoreAccess(base)
        .with(GatewaySettings.ADDRESS, formatAddress(ProcessRole.GATEWAY, index, 0))
        .with(GatewaySettings.ENDPOINTS, endpoints)
        .with(GatewaySettings.TOKEN, createGatewayToken(clusterSecret));
  }

  static String createGatewayToken(String clusterSecret) {
    return new TokenSigner(clusterSecret).createToken(TokenSigner.GATEWAY);
  }

  private Settings addAccount(Settings base) {
    return base.with(S3Config.BUCKET, BUCKET)
        .with(S3Config.ACCESS_KEY, accessKey)
        .with(S3Config.SECRET_KEY, secretKey);
  }

  /**
   * Nodes on one host divide its cores, because waking an idle thread costs more than a request.
   */
  private int getThreadCount(int nodeId) {
    List<String> indexHosts = getHosts(ProcessRole.INDEX);
    int nodesOnHost = Collections.frequency(indexHosts, indexHosts.get(nodeId));
    return nodesOnHost == 1
        ? 0
        : Math.max(2, Runtime.getRuntime().availableProcessors() / (2 * nodesOnHost));
  }

  private Duration getLongestRequest() {
    return Duration.ofMillis(Math.max(1000, maxLag.toMillis() / 3));
  }

  /** Points a process at the simulated store, if the cluster has one. */
  private Settings addStoreAccess(Settings base) {
    return getHosts(ProcessRole.STORE).isEmpty()
        ? base
        : addAccount(base)
            .with(S3Config.ENDPOINT, "http://" + formatAddress(ProcessRole.STORE, 0, 0));
  }

  private List<String> getHosts(ProcessRole role) {
    return hosts.getOrDefault(role, List.of());
  }

  private String formatAddress(ProcessRole role, int index, int portIndex) {
    String host = getHosts(role).get(index);
    int indexOnHost = Collections.frequency(getHosts(role).subList(0, index), host);
    int offset =
        switch (role) {
          case INDEX -> 3 * indexOnHost;
          case STORE -> 100 + 2 * indexOnHost;
          case GATEWAY -> 165 + indexOnHost;
        };
    return HostAndPort.fromParts(host, basePort + offset + portIndex).toString();
  }
}
