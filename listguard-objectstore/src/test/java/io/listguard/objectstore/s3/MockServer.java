package io.listguard.objectstore.s3;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpServer;
import io.listguard.common.Settings;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Function;

/** An HTTP server on loopback that records its requests. */
final class MockServer implements AutoCloseable {
  record Request(String target, Headers headers) {}

  record Reply(int status, String body) {
    static final Reply EMPTY = new Reply(200, "");

    static Reply ofError(int status, String code, String message) {
      return new Reply(
          status, "<Error><Code>" + code + "</Code><Message>" + message + "</Message></Error>");
    }
  }

  final List<Request> requests = new CopyOnWriteArrayList<>();
  volatile Function<Request, Reply> handler = request -> Reply.EMPTY;
  volatile String requestId = "1";
  volatile Map<String, String> replyHeaders = Map.of();
  private final HttpServer server;

  MockServer() throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/",
        exchange -> {
          try (exchange) {
            exchange.getRequestBody().readAllBytes();
            var request =
                new Request(exchange.getRequestURI().toString(), exchange.getRequestHeaders());
            requests.add(request);
            Reply reply = handler.apply(request);
            exchange.getResponseHeaders().add("etag", "\"etag\"");
            exchange.getResponseHeaders().add("x-amz-request-id", requestId);
            replyHeaders.forEach(exchange.getResponseHeaders()::add);
            exchange.sendResponseHeaders(reply.status(), 0);
            exchange.getResponseBody().write(reply.body().getBytes(UTF_8));
          }
        });
    server.start();
  }

  String getEndpoint() {
    return "http://127.0.0.1:" + server.getAddress().getPort();
  }

  S3Config createConfig(Map<String, String> overrides) {
    return S3Config.fromSettings(
        Settings.DEFAULTS
            .with(S3Config.ENDPOINT, getEndpoint())
            .with(S3Config.BUCKET, "bucket")
            .with(S3Config.ACCESS_KEY, "access")
            .with(S3Config.SECRET_KEY, "secret")
            .withAll(overrides));
  }

  Request getLastRequest() {
    return requests.get(requests.size() - 1);
  }

  @Override
  public void close() {
    server.stop(0);
  }
}
