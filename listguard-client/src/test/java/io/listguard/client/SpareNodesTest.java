package io.listguard.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.net.HostAndPort;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import io.listguard.client.FakeIndex.Fault;
import io.listguard.protocol.rpc.RpcChannel;
import io.listguard.protocol.rpc.RpcMessage;
import io.listguard.protocol.rpc.RpcService;
import io.listguard.protocol.wire.Endpoints;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** How the clients of nine nodes follow a change of the spares, which are nodes 3 to 8. */
class SpareNodesTest {
  private static final int CLIENT_COUNT = 180;
  private static final List<String> ADDRESSES =
      IntStream.range(0, 9).mapToObj(node -> "node:" + node).toList();

  private final FakeIndex index = new FakeIndex(1);
  private final List<Channel> channels = new ArrayList<>();
  private final Set<Integer> unreachableNodes = new HashSet<>();
  private final List<ListGuardClient> clients =
      Stream.generate(
              () ->
                  index
                      .configureClient()
                      .endpoints(String.join(",", ADDRESSES))
                      .transport(Channel::new)
                      .build())
          .limit(CLIENT_COUNT)
          .toList();
  private int unconnectedCallCount;

  private final class Channel implements RpcChannel {
    final RpcChannel delegate;
    State state = State.DISCONNECTED;

    Channel(HostAndPort address) {
      delegate = index.openChannel(address);
      channels.add(this);
    }

    @Override
    public <T extends MessageLite> CompletableFuture<RpcMessage<T>> call(
        RpcService service, RpcMessage<?> request, Parser<T> parser, Duration timeout) {
      unconnectedCallCount += state == State.CONNECTED ? 0 : 1;
      connect();
      return delegate.call(service, request, parser, timeout);
    }

    @Override
    public void connect() {
      if (state == State.DISCONNECTED) {
        state = State.CONNECTING;
        index.scheduler.schedule(Duration.ofMillis(100), () -> state = State.CONNECTED);
      }
    }

    @Override
    public void disconnectIfIdle() {
      state = State.DISCONNECTED;
    }

    @Override
    public State getState() {
      return state;
    }

    @Override
    public boolean allowsStandby() {
      return true;
    }

    @Override
    public void close() {}
  }

  @BeforeEach
  void connectClients() {
    advertiseSpares(List.of());
    runCalls(Duration.ofSeconds(15));
    unconnectedCallCount = 0;
  }

  @Test
  void clientsLeaveTheSparesAndReturnWithoutWaitingForAHandshake() {
    Multiset<Integer> spreadCounts = countAttemptsByNode();
    assertThat(spreadCounts.elementSet()).hasSize(ADDRESSES.size());

    advertiseSpares(ADDRESSES.subList(3, 9));
    runCalls(Duration.ofSeconds(4));
    assertThat(countAttemptsByNode()).isEqualTo(spreadCounts);
    runCalls(Duration.ofSeconds(8));
    assertThat(countAttemptsByNode().entrySet())
        .hasSize(3)
        .allSatisfy(node -> assertThat(node.getElement()).isLessThan(3))
        .allSatisfy(node -> assertThat(node.getCount()).isBetween(40, 80));

    advertiseSpares(List.of());
    runCalls(Duration.ofSeconds(1));
    assertThat(countAttemptsByNode()).isEqualTo(spreadCounts);
    runCalls(Duration.ofSeconds(15));
    assertThat(unconnectedCallCount).isZero();
  }

  @Test
  void sparesAnswerWhenNoOtherNodeDoes() {
    advertiseSpares(ADDRESSES.subList(3, 9));
    runCalls(Duration.ofSeconds(15));

    unreachableNodes.addAll(List.of(0, 1, 2));
    countAttemptsByNode();

    assertThat(countAttemptsByNode()).isNotEmpty().doesNotContain(0, 1, 2);
  }

  private void advertiseSpares(List<String> spareAddresses) {
    index.endpoints =
        Endpoints.newBuilder()
            .setVersion(index.endpoints.getVersion() + 1)
            .addAllAddresses(ADDRESSES)
            .addAllSpareAddresses(spareAddresses)
            .build();
  }

  /** Also checks that the clients keep two connections each. */
  private void runCalls(Duration duration) {
    long endNanos = index.scheduler.nanoTime() + duration.toNanos();
    while (index.scheduler.nanoTime() < endNanos) {
      countAttemptsByNode();
      assertThat(
              channels.stream().filter(channel -> channel.state != RpcChannel.State.DISCONNECTED))
          .hasSizeLessThanOrEqualTo(2 * CLIENT_COUNT);
    }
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
