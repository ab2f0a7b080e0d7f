package io.listguard.protocol.rpc;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.net.HostAndPort;
import com.google.protobuf.StringValue;
import io.listguard.protocol.wire.Failure;
import io.listguard.protocol.wire.Handshake;
import io.listguard.protocol.wire.HandshakeReply;
import io.listguard.protocol.wire.Principal;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class WireVersionsTest {
  /** What 0.1.0 sends. */
  private static final Handshake VERSION_2 = Handshake.newBuilder().setMaxWireVersion(2).build();

  private final EventLoops loops = new EventLoops("server", 1);

  @AfterEach
  void closeLoops() {
    loops.close();
  }

  @ParameterizedTest
  @CsvSource({"3, 3, 3, 4, 3", "3, 4, 3, 3, 3", "3, 5, 4, 6, 5", "2, 6, 3, 4, 4"})
  void selectsTheHighestCommonVersion(
      int serverMin, int serverMax, int callerMin, int callerMax, int expected) throws IOException {
    var handshake =
        Handshake.newBuilder().setMinWireVersion(callerMin).setMaxWireVersion(callerMax).build();
    byte[] reply =
        sendHandshake(new WireVersions(serverMin, serverMax), handshake, FrameHeader.REPLY);
    assertThat(HandshakeReply.parseFrom(reply).getWireVersion()).isEqualTo(expected);
  }

  @Test
  void refusesVersions2And3FromAClient() throws IOException {
    var version3 = Handshake.newBuilder().setMinWireVersion(3).setMaxWireVersion(3).build();
    for (Handshake handshake : List.of(VERSION_2, version3)) {
      byte[] failure =
          sendHandshake(WireVersions.ACCEPTED_FROM_CLIENTS, handshake, FrameHeader.FAILURE);
      assertThat(Failure.parseFrom(failure).getMessage())
          .contains(
              "The caller has wire version " + handshake.getMaxWireVersion(), "Upgrade the caller");
    }
  }

  @Test
  void acceptsVersion4FromAClientButNotFromANode() throws IOException {
    var handshake = Handshake.newBuilder().setMinWireVersion(4).setMaxWireVersion(4).build();
    byte[] reply = sendHandshake(WireVersions.ACCEPTED_FROM_CLIENTS, handshake, FrameHeader.REPLY);
    assertThat(HandshakeReply.parseFrom(reply).getWireVersion()).isEqualTo(4);
    byte[] failure = sendHandshake(WireVersions.CURRENT, handshake, FrameHeader.FAILURE);
    assertThat(Failure.parseFrom(failure).getMessage()).contains("The caller has wire version 4");
  }

  @Test
  void callsALaterServerOnlyIfThatSupportsThisVersion() throws IOException {
    int current = WireVersions.CURRENT.max();
    assertThat(sendText(new WireVersions(current, current + 1), "echo")).isEqualTo("echo");
    assertThatThrownBy(() -> sendText(new WireVersions(current + 1, current + 2), "echo"))
        .hasMessageContaining("Upgrade the caller");
  }

  private HostAndPort startServer(WireVersions versions) throws IOException {
    return RpcServer.builder(loops, token -> Principal.getDefaultInstance())
        .setWireVersions(versions)
        .addService(
            RpcService.CLIENT,
            StringValue.parser(),
            (principal, request) -> completedFuture(request))
        .start(HostAndPort.fromParts("127.0.0.1", 0))
        .getAddress();
  }

  private String sendText(WireVersions serverVersions, String text) throws IOException {
    try (RpcChannel channel =
        new NettyTransport("token").openChannel(startServer(serverVersions))) {
      var request = RpcMessage.of(StringValue.of(text));
      return channel
          .call(RpcService.CLIENT, request, StringValue.parser(), Duration.ofMinutes(1))
          .join()
          .message()
          .getValue();
    }
  }

  private byte[] sendHandshake(
      WireVersions serverVersions, Handshake handshake, int expectedFrameType) throws IOException {
    HostAndPort address = startServer(serverVersions);
    try (var socket = new Socket(address.getHost(), address.getPort())) {
      byte[] body = handshake.toByteArray();
      ByteBuf frame = Unpooled.buffer();
      new FrameHeader(Integer.BYTES + body.length, 0, FrameHeader.HANDSHAKE, 1).writeTo(frame);
      socket
          .getOutputStream()
          .write(ByteBufUtil.getBytes(frame.writeInt(body.length).writeBytes(body)));
      var input = new DataInputStream(socket.getInputStream());
      ByteBuf header = Unpooled.wrappedBuffer(input.readNBytes(FrameHeader.LENGTH));
      assertThat(FrameHeader.readFrom(header).type()).isEqualTo(expectedFrameType);
      return input.readNBytes(input.readInt());
    }
  }
}
