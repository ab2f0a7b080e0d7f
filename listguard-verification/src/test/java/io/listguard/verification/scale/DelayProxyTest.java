package io.listguard.verification.scale;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Stopwatch;
import com.google.common.net.HostAndPort;
import com.google.common.primitives.Bytes;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.Random;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;

class DelayProxyTest {
  private static final Duration ROUND_TRIP = Duration.ofMillis(40);

  @Test
  void delaysRoundTripAndDeliversEveryByteBeforeTheClose() throws Exception {
    byte[] reply = new byte[16 << 20];
    new Random(1).nextBytes(reply);
    try (var proxy = new DelayProxy(ROUND_TRIP);
        var server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
        var client = connectThroughProxy(proxy, server)) {
      Future<Integer> request = answerRequest(server, reply);
      var stopwatch = Stopwatch.createStarted();
      client.getOutputStream().write(7);

      byte[] firstByte = client.getInputStream().readNBytes(1);
      assertThat(stopwatch.elapsed()).isGreaterThanOrEqualTo(ROUND_TRIP);
      assertThat(Bytes.concat(firstByte, client.getInputStream().readAllBytes())).isEqualTo(reply);
      assertThat(request.get()).isEqualTo(7);
    }
  }

  private static Socket connectThroughProxy(DelayProxy proxy, ServerSocket server)
      throws IOException {
    HostAndPort address =
        proxy.addListener(
            HostAndPort.fromParts(server.getInetAddress().getHostAddress(), server.getLocalPort()));
    return new Socket(address.getHost(), address.getPort());
  }

  private static Future<Integer> answerRequest(ServerSocket server, byte[] reply) {
    var task =
        new FutureTask<>(
            () -> {
              try (Socket socket = server.accept()) {
                int request = socket.getInputStream().read();
                socket.getOutputStream().write(reply);
                return request;
              }
            });
    new Thread(task).start();
    return task;
  }
}
