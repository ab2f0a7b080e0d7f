package io.listguard.launcher;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import io.listguard.common.Settings;
import io.listguard.objectstore.s3.S3Config;
import io.listguard.objectstore.s3.S3ObjectStore;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.BufferedReader;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A virtual-hosted store with a private CA, whose name only a loopback proxy can resolve. */
class StoreAccessTest {
  private static final InetAddress LOOPBACK = InetAddress.getLoopbackAddress();

  private final List<String> proxyLines = new CopyOnWriteArrayList<>();
  private final List<String> storeTargets = new CopyOnWriteArrayList<>();
  @TempDir Path directory;
  private HttpsServer server;
  private ServerSocket proxy;

  @BeforeEach
  void startServers() throws IOException {
    var authority = new CertificateAuthority();
    var identity = authority.issueIdentity(List.of("bucket.store.test"));
    Files.writeString(directory.resolve("ca.pem"), authority.getIdentity().certificate());
    var tls =
        (JdkSslContext)
            SslContextBuilder.forServer(
                    new ByteArrayInputStream(identity.certificate().getBytes(UTF_8)),
                    new ByteArrayInputStream(identity.privateKey().getBytes(UTF_8)))
                .sslProvider(SslProvider.JDK)
                .build();
    server = HttpsServer.create(new InetSocketAddress(LOOPBACK, 0), 0);
    server.setHttpsConfigurator(new HttpsConfigurator(tls.context()));
    server.createContext(
        "/",
        exchange -> {
          storeTargets.add(
              exchange.getRequestHeaders().getFirst("host") + exchange.getRequestURI());
          exchange.sendResponseHeaders(204, -1);
          exchange.close();
        });
    server.start();
    proxy = new ServerSocket(0, 1, LOOPBACK);
    new Thread(this::tunnelConnection).start();
  }

  @AfterEach
  void stopServers() throws IOException {
    proxy.close();
    server.stop(0);
  }

  private void tunnelConnection() {
    try (Socket client = proxy.accept();
        var target = new Socket(LOOPBACK, server.getAddress().getPort())) {
      var reader = new BufferedReader(new InputStreamReader(client.getInputStream(), UTF_8));
      reader.lines().takeWhile(line -> !line.isEmpty()).forEach(proxyLines::add);
      client.getOutputStream().write("HTTP/1.1 200 OK\r\n\r\n".getBytes(UTF_8));
      new Thread(() -> copyBytes(target, client)).start();
      copyBytes(client, target);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static void copyBytes(Socket source, Socket destination) {
    try {
      source.getInputStream().transferTo(destination.getOutputStream());
    } catch (IOException expected) {
      // Either side has closed the tunnel.
    }
  }

  private void deleteObject(Map<String, String> overrides) {
    Settings settings =
        Settings.DEFAULTS
            .with(S3Config.ENDPOINT, "https://store.test")
            .with(S3Config.BUCKET, "bucket")
            .with(S3Config.ACCESS_KEY, "access")
            .with(S3Config.SECRET_KEY, "secret")
            .with(S3Config.ADDRESSING, "virtual-hosted")
            .with(S3Config.CA_CERTIFICATE, directory.resolve("ca.pem").toString())
            .with(S3Config.PROXY, "http://user:password@127.0.0.1:" + proxy.getLocalPort());
    try (var store = new S3ObjectStore(S3Config.fromSettings(settings.withAll(overrides)))) {
      store.deleteObject("a/b c", null).join();
    }
  }

  @Test
  void requestReachesTheBucketsHostThroughTheProxy() {
    deleteObject(Map.of());
    assertThat(proxyLines)
        .contains(
            "CONNECT bucket.store.test:443 HTTP/1.1",
            "proxy-authorization: Basic dXNlcjpwYXNzd29yZA==");
    assertThat(storeTargets).containsExactly("bucket.store.test/a/b%20c");
  }

  @Test
  void untrustedCertificateGetsNoRequest() {
    assertThatThrownBy(() -> deleteObject(Map.of("store.ca-certificate", "")))
        .hasStackTraceContaining("PKIX");
    assertThat(storeTargets).isEmpty();
  }

  @Test
  void certificateOfAnotherHostGetsNoRequest() {
    assertThatThrownBy(() -> deleteObject(Map.of("store.bucket", "other")))
        .hasStackTraceContaining("other.store.test");
    assertThat(storeTargets).isEmpty();
  }
}
