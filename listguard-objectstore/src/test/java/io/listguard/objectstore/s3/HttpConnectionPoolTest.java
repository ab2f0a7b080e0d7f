package io.listguard.objectstore.s3;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Ticker;
import com.google.common.io.Closer;
import com.google.common.util.concurrent.Uninterruptibles;
import io.listguard.protocol.rpc.EventLoops;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpVersion;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A pool with one connection on each event loop, to a server that never responds. */
class HttpConnectionPoolTest {
  private final AtomicLong nanos = new AtomicLong();
  @AutoClose private final Closer resources = Closer.create();
  private ServerSocket server;

  @BeforeEach
  void startServer() throws IOException {
    server = resources.register(new ServerSocket(0, 0, InetAddress.getLoopbackAddress()));
    server.setSoTimeout(30_000);
  }

  @Test
  void queuedRequestTimesOutWithoutAnotherEvent() throws IOException {
    HttpConnectionPool pool = createPool(1, Duration.ofSeconds(3));
    occupyConnection(pool);

    assertThatThrownBy(() -> sendRequest(pool).get(30, SECONDS))
        .hasMessageContaining("all connections are busy");
  }

  @Test
  void requestUsesAnEventLoopThatHasAFreeConnection() throws IOException {
    HttpConnectionPool pool = createPool(2, Duration.ofHours(1));

    occupyConnection(pool);
    occupyConnection(pool);
  }

  @Test
  void backgroundRequestUsesTheOtherLoopsOnlyWhenItsOwnAreFull() throws IOException {
    HttpConnectionPool pool =
        createPool(
            createLoops("prompt", 1),
            createLoops("background", 1),
            2,
            Duration.ofHours(1),
            "127.0.0.1",
            "1h");
    List<CompletableFuture<String>> threadNames = new ArrayList<>();
    List<Socket> sockets = new ArrayList<>();
    for (int index = 0; index < 2; index++) {
      var reader =
          new ResponseReader<>(
              new S3Request(HttpMethod.HEAD, "key", null),
              (headers, body) -> Thread.currentThread().getName());
      pool.sendBackgroundRequest(
          new DefaultFullHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.HEAD, "/"), reader);
      threadNames.add(reader.result);
      sockets.add(resources.register(server.accept()));
      sockets.get(index).getInputStream().skipNBytes(1);
    }

    for (Socket socket : sockets) {
      socket.getOutputStream().write("HTTP/1.1 200 OK\r\n\r\n".getBytes(StandardCharsets.US_ASCII));
    }

    assertThat(threadNames.get(0).join()).startsWith("background");
    assertThat(threadNames.get(1).join()).startsWith("prompt");
  }

  @Test
  void avoidsAnAddressThatStopsAnswering() throws IOException {
    InetAddress spareAddress = InetAddress.getByName("127.0.0.2");
    var spare = resources.register(new ServerSocket(server.getLocalPort(), 0, spareAddress));
    spare.setSoTimeout(10_000);
    HttpConnectionPool pool =
        createPool(
            1, 8, Duration.ofHours(1), "store.test", "2s", server.getInetAddress(), spareAddress);
    List<CompletableFuture<byte[]>> replies = new ArrayList<>();
    List<Socket> sockets = new ArrayList<>();
    for (ServerSocket listener : List.of(server, spare, server)) {
      replies.add(sendRequest(pool));
      sockets.add(resources.register(listener.accept()));
    }
    sockets.get(1).close();
    assertThatThrownBy(replies.get(1)::join).isNotNull();
    // The request on the first connection times out while the third connection is still idle.
    Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(1500));
    sockets
        .get(2)
        .getOutputStream()
        .write("HTTP/1.1 200 OK\r\nContent-Length: 0\r\n\r\n".getBytes(StandardCharsets.US_ASCII));
    assertThatThrownBy(replies.get(0)::join).hasMessageContaining("no response");

    for (int i = 0; i < 3; i++) {
      var unused = sendRequest(pool);
      resources.register(spare.accept()).getInputStream().skipNBytes(1);
    }
  }

  @Test
  void silentAddressGetsCallersOnlyAfterItHasAnsweredAProbe() throws IOException {
    InetAddress spareAddress = InetAddress.getByName("127.0.0.2");
    var spare = resources.register(new ServerSocket(server.getLocalPort(), 0, spareAddress));
    spare.setSoTimeout(10_000);
    HttpConnectionPool pool =
        createPool(
            1, 8, Duration.ofHours(1), "store.test", "2s", server.getInetAddress(), spareAddress);
    CompletableFuture<byte[]> unanswered = sendRequest(pool);
    resources.register(server.accept());
    assertThatThrownBy(unanswered::join).hasMessageContaining("no response");
    nanos.addAndGet(Duration.ofMinutes(2).toNanos());

    for (int i = 0; i < 2; i++) {
      CompletableFuture<byte[]> reply = sendRequest(pool);
      answerAndClose(spare);
      assertThat(reply.join()).isEmpty();
    }
    answerAndClose(server);

    List<CompletableFuture<byte[]>> replies = List.of(sendRequest(pool), sendRequest(pool));
    answerAndClose(server);
    answerAndClose(spare);
    replies.forEach(reply -> assertThat(reply.join()).isEmpty());
  }

  /** Returns once the pool has read the response and closed the connection. */
  private static void answerAndClose(ServerSocket listener) throws IOException {
    try (Socket socket = listener.accept()) {
      socket.getInputStream().skipNBytes(1);
      socket
          .getOutputStream()
          .write(
              "HTTP/1.1 200 OK\r\nContent-Length: 0\r\nConnection: close\r\n\r\n"
                  .getBytes(StandardCharsets.US_ASCII));
      socket.getInputStream().transferTo(OutputStream.nullOutputStream());
    }
  }

  private HttpConnectionPool createPool(int loopCount, Duration queueTimeout) {
    return createPool(loopCount, loopCount, queueTimeout, "127.0.0.1", "1h");
  }

  private HttpConnectionPool createPool(
      int loopCount,
      int maxConnections,
      Duration queueTimeout,
      String host,
      String idleTimeout,
      InetAddress... addresses) {
    EventLoops loops = createLoops("test", loopCount);
    return createPool(loops, loops, maxConnections, queueTimeout, host, idleTimeout, addresses);
  }

  private EventLoops createLoops(String name, int loopCount) {
    var loops = new EventLoops(name, loopCount);
    resources.register(loops::close);
    return loops;
  }

  private HttpConnectionPool createPool(
      EventLoops loops,
      EventLoops backgroundLoops,
      int maxConnections,
      Duration queueTimeout,
      String host,
      String idleTimeout,
      InetAddress... addresses) {
    S3Config config =
        S3Config.fromEnvironment(
            Map.of(
                "LISTGUARD_STORE_ENDPOINT",
                "http://" + host + ":" + server.getLocalPort(),
                "LISTGUARD_BUCKET",
                "bucket",
                "AWS_ACCESS_KEY_ID",
                "access",
                "AWS_SECRET_ACCESS_KEY",
                "secret",
                S3Config.getVariable(S3Config.IDLE_TIMEOUT.key()),
                idleTimeout));
    var pool =
        new HttpConnectionPool(
            config,
            loops,
            backgroundLoops,
            maxConnections,
            queueTimeout,
            unused -> addresses,
            new Ticker() {
              @Override
              public long read() {
                return nanos.get();
              }
            });
    resources.register(pool::close);
    return pool;
  }

  /** Returns once the server has received a request on a new connection. */
  private void occupyConnection(HttpConnectionPool pool) throws IOException {
    var unused = sendRequest(pool);
    resources.register(server.accept()).getInputStream().skipNBytes(1);
  }

  private static CompletableFuture<byte[]> sendRequest(HttpConnectionPool pool) {
    var reader =
        new ResponseReader<>(new S3Request(HttpMethod.HEAD, "key", null), (headers, body) -> body);
    pool.sendRequest(
        new DefaultFullHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.HEAD, "/"), reader);
    return reader.result;
  }
}
