package io.listguard.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.net.HostAndPort;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import io.listguard.protocol.rpc.RpcChannel;
import io.listguard.protocol.rpc.RpcException;
import io.listguard.protocol.rpc.RpcMessage;
import io.listguard.protocol.rpc.RpcService;
import io.listguard.protocol.wire.Request;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** How a client moves between nodes on what its channels report. */
class FailoverTest {
  private final FakeIndex index = new FakeIndex(1);
  private final List<Channel> channels = new ArrayList<>();
  private boolean standbyAllowed = true;
  private boolean throwsError;
  private boolean callsAwaitHandshake;
  private Duration handshakeDuration = Duration.ZERO;

  private final class Channel implements RpcChannel {
    final int node;
    final RpcChannel delegate;
    final List<Request> requests = new ArrayList<>();
    final List<Runnable> suspicionListeners = new ArrayList<>();
    State state = State.DISCONNECTED;
    boolean suspected;

    Channel(HostAndPort address) {
      node = address.getPort();
      delegate = index.openChannel(address);
      channels.add(this);
    }

    void suspect() {
      suspected = true;
      suspicionListeners.forEach(Runnable::run);
    }

    @Override
    public <T extends MessageLite> CompletableFuture<RpcMessage<T>> call(
        RpcService service, RpcMessage<?> request, Parser<T> parser, Duration timeout) {
      if (throwsError) {
        throw new NoClassDefFoundError("The class loader is closed");
      }
      connect();
      if (state == State.CONNECTING && callsAwaitHandshake) {
        return index
            .scheduler
            .sleep(handshakeDuration)
            .thenCompose(unused -> call(service, request, parser, timeout));
      }
      if (state == State.CONNECTING) {
        return CompletableFuture.failedFuture(RpcException.neverSent("no reply to the handshake"));
      }
      requests.add((Request) request.message());
      return delegate.call(service, request, parser, timeout);
    }

    @Override
    public <T extends MessageLite> CompletableFuture<RpcMessage<T>> call(
        RpcService service,
        RpcMessage<?> request,
        Parser<T> parser,
        Duration timeout,
        Runnable onSuspected) {
      suspicionListeners.add(onSuspected);
      return call(service, request, parser, timeout);
    }

    @Override
    public void connect() {
      if (state == State.DISCONNECTED) {
        state = handshakeDuration.isZero() ? State.CONNECTED : State.CONNECTING;
        index.scheduler.schedule(handshakeDuration, () -> state = State.CONNECTED);
      }
    }

    @Override
    public State getState() {
      return state;
    }

    @Override
    public boolean isSuspected() {
      return suspected;
    }

    @Override
    public boolean allowsStandby() {
      return standbyAllowed;
    }

    @Override
    public void close() {}
  }

  @Test
  void callsLeaveASuspectedNodeAtOnceAndNotAsHedges() {
    ListGuardClient client = createClient();
    lookUpFile(client);
    Channel first = listConnectedChannels().get(0);
    index.faultOfNode =
        node -> node == first.node ? FakeIndex.Fault.REQUEST_LOST : FakeIndex.Fault.NONE;
    List<CompletableFuture<FileInfo>> calls =
        Stream.generate(() -> client.lookupAsync("/file")).limit(100).toList();

    first.suspect();
    CompletableFuture<FileInfo> laterCall = client.lookupAsync("/file");
    index.scheduler.runFor(Duration.ofMillis(10));

    assertThat(calls).allSatisfy(call -> assertThat(call).isCompleted());
    assertThat(laterCall).isCompleted();
    assertThat(first.requests).hasSize(101);
    assertThat(channels).flatMap(channel -> channel.requests).noneMatch(Request::getHedge);
  }

  @Test
  void errorInALaterAttemptEndsTheCall() {
    ListGuardClient client = createClient();
    index.faultOfNode = node -> FakeIndex.Fault.CONNECTION_REFUSED;
    CompletableFuture<FileInfo> call = client.lookupAsync("/file");

    throwsError = true;
    index.scheduler.runFor(Duration.ofSeconds(1));

    assertThat(call)
        .failsWithin(Duration.ZERO)
        .withThrowableThat()
        .withMessageContaining("NoClassDefFoundError");
  }

  @Test
  void suspectedNodesServeIfNoOtherDoes() {
    ListGuardClient client = createClient();
    channels.get(0).suspect();
    index.faultOfNode =
        node ->
            node == channels.get(0).node
                ? FakeIndex.Fault.NONE
                : FakeIndex.Fault.CONNECTION_REFUSED;
    lookUpFile(client);

    channels.forEach(Channel::suspect);
    lookUpFile(client);
    assertThat(channels.get(0).requests).hasSize(2);
  }

  @Test
  void clientsReturnGraduallyAndOnlyToANodeThatIsNoLongerSuspected() {
    List<ListGuardClient> clients = Stream.generate(this::createClient).limit(200).toList();
    clients.forEach(this::lookUpFile);
    List<Channel> firstChannels = listConnectedChannels();
    firstChannels.forEach(Channel::suspect);
    for (int second = 0; second < 60; second++) {
      runSecond(clients);
    }
    assertThat(firstChannels).allMatch(channel -> channel.requests.size() == 1);

    firstChannels.forEach(channel -> channel.suspected = false);
    long returnedCount = 0;
    for (int second = 0; second < 31; second++) {
      runSecond(clients);
      long previousCount = returnedCount;
      returnedCount = firstChannels.stream().filter(channel -> channel.requests.size() > 1).count();
      assertThat(returnedCount - previousCount).isLessThan(40);
    }
    assertThat(returnedCount).isEqualTo(200);
  }

  @Test
  void lastingClientConnectsToItsNextNodeIfThatIsAllowed() {
    standbyAllowed = false;
    List<ListGuardClient> clients = List.of(createClient());
    for (int second = 0; second < 20; second++) {
      runSecond(clients);
    }
    standbyAllowed = true;
    for (int second = 0; second < 4; second++) {
      runSecond(clients);
    }
    assertThat(listConnectedChannels()).hasSize(1);
    Channel first = listConnectedChannels().get(0);

    for (int second = 0; second < 30; second++) {
      runSecond(clients);
    }
    assertThat(listConnectedChannels()).hasSize(2);
    first.suspect();
    runSecond(clients);
    assertThat(listConnectedChannels()).hasSize(2).allMatch(channel -> !channel.requests.isEmpty());
  }

  @Test
  void slowHandshakesOpenNoThirdConnection() {
    handshakeDuration = Duration.ofSeconds(3);
    lookUpFile(createClient());

    assertThat(listConnectedChannels()).hasSize(2);
  }

  @Test
  void callThatItsChannelHoldsForAHandshakeIsNotHedged() {
    handshakeDuration = Duration.ofMillis(3200);
    callsAwaitHandshake = true;
    lookUpFile(createClient());

    assertThat(channels)
        .filteredOn(channel -> channel.state != RpcChannel.State.DISCONNECTED)
        .hasSize(1);
  }

  private ListGuardClient createClient() {
    return index.configureClient().transport(Channel::new).build();
  }

  private void lookUpFile(ListGuardClient client) {
    index.scheduler.await(client.lookupAsync("/file"));
  }

  private void runSecond(List<ListGuardClient> clients) {
    List<CompletableFuture<FileInfo>> calls =
        clients.stream().map(client -> client.lookupAsync("/file")).toList();
    index.scheduler.runFor(Duration.ofSeconds(1));
    assertThat(calls).allSatisfy(call -> assertThat(call).isCompleted());
  }

  private List<Channel> listConnectedChannels() {
    return channels.stream()
        .filter(channel -> channel.state != RpcChannel.State.DISCONNECTED)
        .toList();
  }
}
