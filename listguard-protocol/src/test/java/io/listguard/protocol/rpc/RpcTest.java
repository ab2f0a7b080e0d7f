package io.listguard.protocol.rpc;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.awaitility.Awaitility.await;

import com.google.common.io.Closer;
import com.google.common.net.HostAndPort;
import com.google.protobuf.StringValue;
import io.listguard.common.Futures;
import io.listguard.protocol.RequestException;
import io.listguard.protocol.wire.ErrorCode;
import io.listguard.protocol.wire.Principal;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.io.IOException;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class RpcTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(5);
  private static final RpcLimits LIMITS = new RpcLimits(2, 100_000, 150_000, 2);

  private final EventLoops serverLoops = new EventLoops("server", 1);
  private final EventLoops controlLoops = new EventLoops("control", 1);
  private final Set<String> handledRequests = ConcurrentHashMap.newKeySet();
  private final CompletableFuture<Void> release = new CompletableFuture<>();
  private RpcServer server;
  private HostAndPort address = HostAndPort.fromParts("127.0.0.1", 0);

  @BeforeEach
  void startServer() throws IOException {
    server =
        RpcServer.builder(serverLoops, RpcTest::authenticate)
            .setLimits(LIMITS)
            .setControlLoops(controlLoops)
            .addService(RpcService.CLIENT, StringValue.parser(), this::handleRequest)
            .addService(RpcService.PEER, StringValue.parser(), this::handleRequest)
            .start(address);
    address = server.getAddress();
  }

  @AfterEach
  void stopServer() {
    release.complete(null);
    serverLoops.close();
    controlLoops.close();
  }

  private static Principal authenticate(String token) {
    if (token.equals("wrong")) {
      throw new RequestException(ErrorCode.UNAUTHENTICATED, "Invalid token");
    }
    return Principal.newBuilder().setIndexNode(token.equals("node")).build();
  }

  private CompletableFuture<RpcMessage<StringValue>> handleRequest(
      Principal principal, RpcMessage<StringValue> request) {
    String command = request.message().getValue().strip();
    handledRequests.add(command);
    return switch (command) {
      case "delay" -> release.thenApply(unused -> request);
      case "block event loop" -> completedFuture(release.thenApply(unused -> request).join());
      case "refuse" -> throw new RequestException(ErrorCode.NOT_FOUND, "Absent");
      case "throw" -> throw new IllegalStateException("Expected by the test");
      default -> completedFuture(request);
    };
  }

  private RpcChannel openChannel(String token) {
    return openChannel(token, TIMEOUT);
  }

  private RpcChannel openChannel(String token, Duration heartbeatTimeout) {
    return new NettyTransport(EventLoops.getShared(), token, null, heartbeatTimeout)
        .openChannel(address);
  }

  private static CompletableFuture<String> sendText(RpcChannel channel, String text) {
    return sendText(channel, RpcService.CLIENT, text, TIMEOUT);
  }

  private static CompletableFuture<String> sendText(
      RpcChannel channel, RpcService service, String text, Duration timeout) {
    return channel
        .call(service, RpcMessage.of(StringValue.of(text)), StringValue.parser(), timeout)
        .thenApply(reply -> reply.message().getValue());
  }

  private static ErrorCode getErrorCode(CompletableFuture<?> call) {
    return ((RequestException) Futures.unwrap(catchThrowable(call::join))).getCode();
  }

  private static void awaitConnection(RpcChannel channel) {
    await().ignoreExceptions().until(() -> sendText(channel, "echo").join().equals("echo"));
  }

  @Test
  void onlyAnIdleConnectionIsDisconnectedAndItsServerIsNotSuspected() {
    RpcChannel channel = openChannel("client");
    var delayed = sendObservedText(channel, "delay", new CompletableFuture<>());
    awaitConnection(channel);

    channel.disconnectIfIdle();
    release.complete(null);
    assertThat(delayed.join().message().getValue()).isEqualTo("delay");
    assertThat(channel.getState()).isEqualTo(RpcChannel.State.CONNECTED);

    channel.disconnectIfIdle();
    await().until(() -> server.getConnectionCount() == 0 && !channel.isSuspected());
    assertThat(sendText(channel, "echo").join()).isEqualTo("echo");
  }

  @Test
  void avoidedServerIsSuspectedByOldAndNewCallersAndStillAnswers() {
    RpcChannel channel = openChannel("client");
    var suspicion = new CompletableFuture<Void>();
    var delayed = sendObservedText(channel, "delay", suspicion);
    awaitConnection(channel);
    assertThat(channel.isSuspected()).isFalse();

    server.setAvoided(true);
    await().until(suspicion::isDone);
    RpcChannel later = openChannel("client");
    later.connect();
    await().until(later::isSuspected);
    assertThat(later.getState()).isEqualTo(RpcChannel.State.CONNECTED);
    release.complete(null);
    assertThat(delayed.join().message().getValue()).isEqualTo("delay");

    server.setAvoided(false);
    await().until(() -> !channel.isSuspected() && !later.isSuspected());
  }

  @Test
  void silentServerIsSuspectedBeforeItsCallsFailAndASlowHandlerIsNot() {
    RpcChannel channel = openChannel("node", Duration.ofSeconds(2));
    awaitConnection(channel);
    var suspicion = new CompletableFuture<Void>();
    var delayed = sendObservedText(channel, "delay", suspicion);
    await().during(Duration.ofMillis(1500)).until(() -> !suspicion.isDone());

    var released = suspicion.thenRun(() -> release.complete(null));
    var blocked = sendText(channel, "block event loop");
    assertThat(blocked.join()).isEqualTo("block event loop");
    assertThat(CompletableFuture.allOf(released, delayed)).succeedsWithin(TIMEOUT);
    assertThat(channel.isSuspected()).isFalse();
  }

  private static CompletableFuture<RpcMessage<StringValue>> sendObservedText(
      RpcChannel channel, String text, CompletableFuture<Void> suspicion) {
    return channel.call(
        RpcService.CLIENT,
        RpcMessage.of(StringValue.of(text)),
        StringValue.parser(),
        TIMEOUT,
        () -> suspicion.complete(null));
  }

  @Test
  void matchesConcurrentRepliesToTheirCalls() {
    RpcChannel channel = openChannel("node");
    var delayed = sendText(channel, "delay");
    List<String> texts = IntStream.range(0, 20_000).mapToObj(String::valueOf).toList();

    assertThat(Futures.mapAll(texts, text -> sendText(channel, text)).join()).isEqualTo(texts);
    assertThat(delayed).isNotDone();
    release.complete(null);
    assertThat(delayed.join()).isEqualTo("delay");
  }

  @Test
  void sendsTheSameAttachmentsRepeatedlyPastTheWriteBufferLimit() {
    var random = new Random(1);
    var attachments = new ArrayList<ByteBuffer>();
    for (int length : new int[] {0, 1, 2047, 2048, 1 << 20}) {
      byte[] bytes = new byte[length + 3];
      random.nextBytes(bytes);
      attachments.add(ByteBuffer.wrap(bytes).position(3));
      attachments.add(ByteBuffer.wrap(bytes).asReadOnlyBuffer());
      attachments.add(ByteBuffer.allocateDirect(bytes.length).put(bytes).position(3));
    }
    var request = new RpcMessage<>(StringValue.of("echo"), attachments);
    RpcChannel channel = openChannel("node");

    var replies =
        Futures.mapAll(
            IntStream.range(0, 12).boxed().toList(),
            unused -> channel.call(RpcService.PEER, request, StringValue.parser(), TIMEOUT));

    assertThat(replies.join()).hasSize(12).allMatch(request::equals);
  }

  @Test
  void smallReplyOvertakesLargeOnes() {
    var blocks = Collections.nCopies(LargeReplyQueue.MIN_ATTACHMENT_COUNT, ByteBuffer.allocate(9));
    RpcChannel channel = openChannel("node");
    List<Integer> order = new CopyOnWriteArrayList<>();
    var replies =
        Futures.runAll(
            IntStream.range(0, 21).boxed().toList(),
            number -> {
              var request =
                  new RpcMessage<>(StringValue.of("delay"), number == 10 ? List.of() : blocks);
              return channel
                  .call(RpcService.CLIENT, request, StringValue.parser(), TIMEOUT)
                  .thenRun(() -> order.add(number));
            });
    sendText(channel, "echo").join();
    serverLoops.getGroup().execute(() -> release.complete(null));
    replies.join();
    assertThat(order).hasSize(21).startsWith(10);
  }

  @Test
  void passesOnRefusalsAndReportsHandlerErrorsAsUnknownOutcomes() {
    RpcChannel channel = openChannel("client");

    assertThat(getErrorCode(sendText(channel, "refuse"))).isEqualTo(ErrorCode.NOT_FOUND);
    assertThat(getErrorCode(sendText(channel, "throw"))).isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
  }

  @Test
  void runsNoHandlerWithoutTheRequiredToken() {
    assertThat(getErrorCode(sendText(openChannel("wrong"), "a")))
        .isEqualTo(ErrorCode.UNAUTHENTICATED);
    assertThat(getErrorCode(sendText(openChannel("client"), RpcService.PEER, "b", TIMEOUT)))
        .isEqualTo(ErrorCode.PERMISSION_DENIED);
    assertThat(handledRequests).isEmpty();
  }

  @Test
  void distinguishesUnansweredFromNeverSentAndReconnects() throws IOException {
    RpcChannel channel = openChannel("client");
    var unanswered = sendText(channel, "delay");
    await().until(() -> handledRequests.contains("delay"));
    server.close();

    assertThat(getErrorCode(unanswered)).isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
    assertThat(getErrorCode(sendText(channel, "never sent"))).isEqualTo(ErrorCode.UNAVAILABLE);
    startServer();
    assertThat(sendText(channel, "echo").join()).isEqualTo("echo");
    assertThat(handledRequests).containsOnly("delay", "echo");
  }

  @Test
  void detectsAPausedServerAndNeverSendsARejectedCall() {
    RpcChannel channel = openChannel("client", NettyTransport.DEFAULT_HEARTBEAT_TIMEOUT);
    awaitConnection(channel);

    assertThat(getErrorCode(sendText(channel, "block event loop")))
        .isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
    assertThat(getErrorCode(sendText(channel, "never sent"))).isEqualTo(ErrorCode.UNAVAILABLE);
    release.complete(null);
    awaitConnection(channel);
    assertThat(handledRequests).doesNotContain("never sent");
  }

  @Test
  void controlChannelIsServedWhileTheOtherLoopsAreBlocked() {
    RpcChannel control =
        new NettyTransport(EventLoops.getShared(), "node", null, TIMEOUT)
            .openControlChannel(address);
    awaitConnection(control);
    var blocking = sendText(openChannel("node"), "block event loop");
    await().until(() -> handledRequests.contains("block event loop"));

    assertThat(sendText(control, "ping").join()).isEqualTo("ping");
    assertThat(blocking).isNotDone();
  }

  private RpcChannel openBatchChannel(String token, Duration maxReplyDelay) {
    EventLoops loops = EventLoops.getShared();
    RpcChannel channel =
        new NettyTransport(loops, token, null, TIMEOUT)
            .openBatchChannel(address, loops.chooseLoop(), maxReplyDelay);
    awaitConnection(channel);
    return channel;
  }

  /** Returns a call whose handler has finished after the server had read it. */
  private CompletableFuture<String> finishLateCall(RpcChannel channel) {
    var call = sendText(channel, "delay");
    await().until(() -> handledRequests.contains("delay"));
    serverLoops.getGroup().submit(() -> release.complete(null)).syncUninterruptibly();
    return call;
  }

  @Test
  void lateReplyOfABatchChannelLeavesWithThatOfTheNextRequest() {
    RpcChannel channel = openBatchChannel("node", TIMEOUT);
    var late = finishLateCall(channel);
    awaitConnection(openChannel("node"));
    assertThat(late).isNotDone();

    assertThat(sendText(channel, "next").join()).isEqualTo("next");

    assertThat(late).isCompletedWithValue("delay");
  }

  @Test
  void lateReplyOfABatchChannelLeavesAfterItsDelay() {
    assertThat(finishLateCall(openBatchChannel("node", Duration.ofMillis(5))).join())
        .isEqualTo("delay");
  }

  @Test
  void clientCannotDelayItsReplies() {
    assertThat(finishLateCall(openBatchChannel("client", TIMEOUT)).join()).isEqualTo("delay");
  }

  @Test
  void aSlowHandlerFailsOnlyTheCallWhoseTimeoutHasPassed() {
    RpcChannel channel = openChannel("client", NettyTransport.DEFAULT_HEARTBEAT_TIMEOUT);
    awaitConnection(channel);
    var longCall = sendText(channel, "delay");
    var shortCall = sendText(channel, RpcService.CLIENT, "delay", Duration.ofMillis(100));
    CompletableFuture.delayedExecutor(2, TimeUnit.SECONDS).execute(() -> release.complete(null));

    assertThat(getErrorCode(shortCall)).isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
    assertThat(longCall.join()).isEqualTo("delay");
  }

  @Test
  void refusesRequestsPastEachLimitAndKeepsTheConnection() {
    RpcChannel channel = openChannel("client");
    String large = "delay" + " ".repeat(90_000);

    assertThat(getErrorCode(sendText(channel, "x".repeat(5 << 20))))
        .isEqualTo(ErrorCode.LIMIT_EXCEEDED);
    var first = sendText(channel, large);
    assertThat(getErrorCode(sendText(channel, large))).isEqualTo(ErrorCode.OVERLOADED);
    var second = sendText(channel, "delay");
    assertThat(getErrorCode(sendText(channel, "third"))).isEqualTo(ErrorCode.OVERLOADED);
    release.complete(null);
    CompletableFuture.allOf(first, second).join();
    assertThat(sendText(channel, large).join()).isEqualTo(large);
  }

  @Test
  void acceptsConnectionsWhileEveryLoopIsBlocked() throws IOException {
    var acceptedCount = new AtomicInteger();
    var listener =
        serverLoops.openListener(HostAndPort.fromParts("127.0.0.1", 0), null, socket -> {});
    listener
        .pipeline()
        .addFirst(
            new ChannelInboundHandlerAdapter() {
              @Override
              public void channelRead(ChannelHandlerContext context, Object socket) {
                context.fireChannelRead(socket);
                acceptedCount.incrementAndGet();
              }
            });
    var blocking = sendText(openChannel("node"), "block event loop");
    await().until(() -> handledRequests.contains("block event loop"));
    for (int i = 0; i < 100; i++) {
      SocketChannel.open(listener.localAddress()).close();
    }

    await().until(() -> acceptedCount.get() == 100);
    assertThat(blocking).isNotDone();
  }

  @Test
  void refusesConnectionsPastTheLimit() {
    RpcChannel first = openChannel("client");
    awaitConnection(first);
    awaitConnection(openChannel("client"));
    RpcChannel third = openChannel("client");

    assertThat(getErrorCode(sendText(third, "echo"))).isEqualTo(ErrorCode.OVERLOADED);
    first.close();
    awaitConnection(third);
    assertThat(getErrorCode(sendText(first, "echo"))).isEqualTo(ErrorCode.UNAVAILABLE);
  }

  @Test
  void closesSocketsPastTheLimitBeforeTheirHandshake() throws IOException {
    List<Socket> sockets = new ArrayList<>();
    try (Closer closer = Closer.create()) {
      HostAndPort address = server.getAddress();
      for (int i = 0; i <= LIMITS.maxConnections() + RpcServer.MAX_REFUSED_CONNECTIONS; i++) {
        sockets.add(closer.register(new Socket(address.getHost(), address.getPort())));
      }
      Socket last = sockets.get(sockets.size() - 1);
      last.setSoTimeout((int) RpcServer.HANDSHAKE_TIMEOUT.toMillis() / 2);
      assertThat(last.getInputStream().read()).isEqualTo(-1);
    }
    awaitConnection(openChannel("client"));
  }
}
