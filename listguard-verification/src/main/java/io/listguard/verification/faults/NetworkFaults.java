package io.listguard.verification.faults;

import com.google.common.base.Joiner;
import com.google.common.collect.Lists;
import com.google.common.net.HostAndPort;
import com.google.common.util.concurrent.Uninterruptibles;
import io.listguard.common.Settings;
import io.listguard.launcher.ClusterProcess;
import io.listguard.objectstore.s3.S3Config;
import io.listguard.server.NodeSettings;
import io.listguard.verification.faults.ProxyNetwork.Route;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * Partitions between index nodes. A deposed leader is still reached by clients, and reaches the
 * store.
 */
final class NetworkFaults {
  private static final String STORE = "store";

  private NetworkFaults() {}

  /** Makes each node, from its next start, reach the other nodes and the store through proxies. */
  static void installProxies(ProxyNetwork network, List<ClusterProcess> nodes, Duration peerDelay)
      throws IOException {
    for (ClusterProcess node : nodes) {
      Settings settings = node.getSettings();
      Map<Integer, HostAndPort> peers = new TreeMap<>(settings.get(NodeSettings.PEERS));
      for (Map.Entry<Integer, HostAndPort> peer : peers.entrySet()) {
        var route = new Route(node.getName(), nodes.get(peer.getKey()).getName());
        if (!route.sender().equals(route.receiver())) {
          network.delayRoute(route, peerDelay);
          peer.setValue(network.addProxy(route, peer.getValue().getPort()));
        }
      }
      HostAndPort store =
          network.addProxy(
              new Route(node.getName(), STORE), settings.get(S3Config.ENDPOINT).getPort());
      node.updateSettings(
          Map.of(
              NodeSettings.PEERS.key(),
              Joiner.on(',').withKeyValueSeparator('=').join(peers),
              S3Config.ENDPOINT.key(),
              "http://" + store));
    }
  }

  /** Holds a node's store requests until their claims have ended, and then delivers them. */
  static void delayStoreRequests(FaultContext context) throws IOException {
    context.network().blockRoutes(new Route(context.getTarget().getName(), STORE)::equals);
    Uninterruptibles.sleepUninterruptibly(context.getLongestLease());
    context.network().unblockRoutes();
  }

  static void isolateNode(FaultContext context) throws IOException {
    String name = context.getTarget().getName();
    blockPeerRoutes(context, route -> route.involvesProcess(name));
    context.holdToleratedFault(context.pickDuration());
    healPartition(context);
  }

  /** With more than three nodes, each side can have the majority of some groups. */
  static void splitCluster(FaultContext context) throws IOException {
    List<String> side =
        Lists.transform(
            context.nodes().subList(0, context.nodes().size() / 2), ClusterProcess::getName);
    holdPartition(
        context, route -> side.contains(route.sender()) != side.contains(route.receiver()));
  }

  static void blockOneDirection(FaultContext context) throws IOException {
    String name = context.getTarget().getName();
    boolean outbound = context.random().nextBoolean();
    holdPartition(context, route -> (outbound ? route.sender() : route.receiver()).equals(name));
  }

  static void cutOneLink(FaultContext context) throws IOException {
    var link = new Route(context.getTarget().getName(), context.getOthers().get(0).getName());
    holdPartition(context, route -> route.equals(link) || route.equals(link.reverse()));
  }

  static void delayLinks(FaultContext context) throws IOException {
    holdLinkFault(context, LinkFault.SLOW);
  }

  static void dropPackets(FaultContext context) throws IOException {
    holdLinkFault(context, LinkFault.LOSSY);
  }

  private static void holdLinkFault(FaultContext context, LinkFault fault) throws IOException {
    String name = context.getTarget().getName();
    context
        .network()
        .setExtraDelays(
            route ->
                route.involvesProcess(name) && !route.involvesProcess(STORE)
                    ? fault.drawDelay()
                    : Duration.ZERO);
    context.holdGrayFault();
    context.network().setExtraDelays(route -> Duration.ZERO);
  }

  static void isolateAllNodes(FaultContext context) throws IOException {
    context.network().blockRoutes(route -> true);
    context.holdOutage();
    healPartition(context);
  }

  private static void holdPartition(FaultContext context, Predicate<Route> routes)
      throws IOException {
    blockPeerRoutes(context, routes);
    context.holdFault();
    healPartition(context);
  }

  private static void blockPeerRoutes(FaultContext context, Predicate<Route> routes) {
    context.network().blockRoutes(routes.and(route -> !route.involvesProcess(STORE)));
  }

  /** Either drops the held messages or delivers them late. */
  private static void healPartition(FaultContext context) throws IOException {
    if (context.random().nextBoolean()) {
      context.network().resetConnections();
    }
    context.network().unblockRoutes();
  }
}
