package io.listguard.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.listguard.client.FakeIndex.Fault;
import io.listguard.protocol.wire.Endpoints;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The clients are configured with nodes 0, 1 and 2. */
class DiscoveryTest {
  private final FakeIndex index = new FakeIndex(1);
  private final Set<Integer> unreachableNodes = new HashSet<>();
  private List<ListGuardClient> clients = createClients(index.configureClient());

  @Test
  void addedNodeGetsItsShareOfClients() {
    advertiseNodes(1, 0, 1, 2, 3);
    assertThat(countAttemptsByNode().entrySet())
        .hasSize(4)
        .allSatisfy(node -> assertThat(node.getCount()).isBetween(30, 70));
  }

  @Test
  void removedNodesAreNotTriedAgain() {
    advertiseNodes(1, 0, 1, 2);
    advertiseNodes(2, 3, 4);
    unreachableNodes.add(3);
    assertThat(countAttemptsByNode()).containsOnly(3, 4);
  }

  @Test
  void olderVersionIsAdoptedOnlyFromAnotherIncarnation() {
    advertiseNodes(2, 3);
    advertiseNodes(1, 4);
    assertThat(countAttemptsByNode()).containsOnly(3);
    index.incarnation++;
    advertiseNodes(1, 4);
    assertThat(countAttemptsByNode()).containsOnly(4);
  }

  @Test
  void configuredEndpointsServeIfAdvertisedOnesAreUnreachable() {
    advertiseNodes(1, 3);
    unreachableNodes.add(3);
    countAttemptsByNode();
    assertThat(countAttemptsByNode()).isSubsetOf(0, 1, 2);
  }

  @Test
  void fixedEndpointsAreKept() {
    clients = createClients(index.configureClient().fixedEndpoints("node:1"));
    advertiseNodes(1, 0, 1, 2);
    assertThat(countAttemptsByNode()).containsOnly(1);
  }

  private static List<ListGuardClient> createClients(ClientBuilder builder) {
    return Stream.generate(builder::build).limit(200).toList();
  }

  private void advertiseNodes(long version, int... nodes) {
    index.endpoints =
        Endpoints.newBuilder()
            .setVersion(version)
            .addAllAddresses(IntStream.of(nodes).mapToObj(node -> "node:" + node).toList())
            .build();
    countAttemptsByNode();
  }

  /** Runs one lookup, which must succeed, on each client. */
  private Multiset<Integer> countAttemptsByNode() {
    Multiset<Integer> attempts = HashMultiset.create();
    index.faultOfNode =
        node -> {
          attempts.add(node);
          return unreachableNodes.contains(node) ? Fault.CONNECTION_REFUSED : Fault.NONE;
        };
    clients.forEach(client -> index.scheduler.await(client.lookupAsync("/file")));
    return attempts;
  }
}
