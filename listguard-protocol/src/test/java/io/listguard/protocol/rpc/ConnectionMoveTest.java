package io.listguard.protocol.rpc;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.net.HostAndPort;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.StringValue;
import io.listguard.common.Futures;
import io.listguard.protocol.wire.Principal;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import java.io.IOException;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class ConnectionMoveTest {
  private static final int LOOP_COUNT = 4;
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  private final EventLoops handshakeLoops = new EventLoops("handshake", 1);
  private final Set<Integer> handlerLoopIndexes = ConcurrentHashMap.newKeySet();
  private final Set<Integer> handshakeLoopIndexes = ConcurrentHashMap.newKeySet();

  @AfterEach
  void closeLoops() {
    handshakeLoops.close();
  }

  /** Starts a server that echoes each request, and returns one channel for each loop. */
  private List<RpcChannel> openChannels(EventLoops loops) throws IOException {
    RpcServer server =
        RpcServer.builder(
                loops,
                token -> {
                  handshakeLoopIndexes.add(handshakeLoops.findCurrentIndex());
                  return Principal.newBuilder().setIndexNode(true).build();
                })
            .setHandshakeLoops(handshakeLoops)
            .addService(
                RpcService.CLIENT,
                StringValue.parser(),
                (principal, request) -> {
                  handlerLoopIndexes.add(loops.findCurrentIndex());
                  String command = request.message().getValue();
                  if (command.equals("block")) {
                    Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(5));
                  }
                  return command.startsWith("async")
                      ? CompletableFuture.supplyAsync(() -> request)
                      : completedFuture(request);
                })
            .start(HostAndPort.fromParts("127.0.0.1", 0));
    var transport = new NettyTransport(EventLoops.getShared(), "", null, TIMEOUT);
    return Stream.generate(() -> transport.openChannel(server.getAddress()))
        .limit(LOOP_COUNT)
        .toList();
  }

  private static CompletableFuture<Void> checkEcho(
      RpcChannel channel, String text, List<ByteBuffer> attachments) {
    var request = new RpcMessage<>(StringValue.of(text), attachments);
    return channel
        .call(RpcService.CLIENT, request, StringValue.parser(), TIMEOUT)
        .thenAccept(reply -> assertThat(reply.equals(request)).as(text).isTrue());
  }

  /** The largest replies exceed the socket's buffer, so some moves have unsent bytes. */
  @Test
  void everyReplyArrivesWhileConnectionsMove() throws IOException {
    var random = new Random(1);
    byte[] bytes = new byte[256 << 10];
    random.nextBytes(bytes);
    List<ByteBuffer> blocks =
        Collections.nCopies(LargeReplyQueue.MIN_ATTACHMENT_COUNT, ByteBuffer.wrap(bytes));
    try (var loops = new EventLoops("server", LOOP_COUNT)) {
      List<RpcChannel> channels = openChannels(loops);
      for (int round = 0; round < 30; round++) {
        List<CompletableFuture<Void>> calls = new ArrayList<>();
        for (int number = 0; number < 500; number++) {
          loops.getBalancer().setActiveCount(1 + random.nextInt(LOOP_COUNT));
          calls.add(
              checkEcho(
                  channels.get(random.nextInt(LOOP_COUNT)),
                  (random.nextBoolean() ? "async " : "") + round + " " + number,
                  number % 250 == 0 ? blocks : List.of()));
          if (number % 20 == 19) {
            calls.get(number - 1).join();
          }
        }
        calls.forEach(CompletableFuture::join);
      }
      channels.forEach(RpcChannel::close);
    }
    assertThat(handlerLoopIndexes).containsExactlyInAnyOrder(0, 1, 2, 3);
    assertThat(handshakeLoopIndexes).containsExactly(0);
  }

  @Test
  void unsentBytesLeaveAfterAMoveWithoutAnotherWrite() throws Exception {
    int byteCount = 32 << 20;
    var moved = new CompletableFuture<Void>();
    try (var targetLoops = new EventLoops("target", 1);
        var caller = new Socket()) {
      Channel listener =
          handshakeLoops.openListener(
              HostAndPort.fromParts("127.0.0.1", 0),
              null,
              socket ->
                  socket
                      .eventLoop()
                      .execute(
                          () -> {
                            var unused =
                                socket.writeAndFlush(Unpooled.wrappedBuffer(new byte[byteCount]));
                            new MovableSocket(socket)
                                .moveTo(targetLoops.chooseLoop(), () -> moved.complete(null));
                          }));
      caller.setSoTimeout((int) TIMEOUT.toMillis());
      caller.connect(listener.localAddress());
      moved.get(TIMEOUT.toSeconds(), TimeUnit.SECONDS);

      assertThat(caller.getInputStream().readNBytes(byteCount).length).isEqualTo(byteCount);
    }
  }

  @Test
  void connectionsSpreadUnderLoadAndReturnToOneLoop() throws IOException {
    try (var loops =
        EventLoops.createBalanced(
            "server", LOOP_COUNT, Duration.ofMillis(1), /* minPacedCallerCount= */ 200)) {
      List<RpcChannel> channels = openChannels(loops);
      await()
          .atMost(TIMEOUT)
          .until(() -> findHandlerLoops(channels, "block", 20).size() == LOOP_COUNT);
      await().atMost(TIMEOUT).until(() -> findHandlerLoops(channels, "echo", 1).equals(Set.of(0)));
      channels.forEach(RpcChannel::close);
    }
  }

  private Set<Integer> findHandlerLoops(List<RpcChannel> channels, String command, int callCount) {
    handlerLoopIndexes.clear();
    Futures.runAll(
            IntStream.range(0, callCount * channels.size()).boxed().toList(),
            number -> checkEcho(channels.get(number % channels.size()), command, List.of()))
        .join();
    return handlerLoopIndexes;
  }
}
