package io.listguard.objectstore.s3;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.net.InetAddresses;
import io.listguard.protocol.rpc.EventLoops;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpVersion;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The store's name has two addresses, of which one accepts connections and never responds. */
class SilentAddressTest {
  private static final int REQUEST_COUNT = 8;
  private static final String RESPONSE =
      "HTTP/1.1 200 OK\r\ncontent-length: 0\r\nconnection: close\r\n\r\n";

  @Test
  void addressIsSkippedAfterItsFirstTimeout(@TempDir Path directory) throws Exception {
    Path hostsFile = directory.resolve("hosts");
    Files.writeString(hostsFile, "127.0.0.1 store.test\n127.0.0.2 store.test\n");
    Path resultFile = directory.resolve("result");
    // A JVM reads jdk.net.hosts.file only once.
    var builder =
        new ProcessBuilder(
            System.getProperty("java.home") + "/bin/java",
            "-Djdk.net.hosts.file=" + hostsFile,
            SilentAddressTest.class.getName(),
            resultFile.toString());
    builder.environment().put("CLASSPATH", System.getProperty("java.class.path"));
    Path logFile = directory.resolve("log");
    Process process = builder.redirectErrorStream(true).redirectOutput(logFile.toFile()).start();
    try {
      assertThat(process.waitFor(120, SECONDS)).isTrue();
    } finally {
      process.destroyForcibly();
    }

    assertThat(process.exitValue()).as("%s", Files.readString(logFile)).isZero();
    assertThat(Integer.parseInt(Files.readString(resultFile)))
        .as("the requests that timed out")
        .isLessThanOrEqualTo(1);
  }

  /** Sends each request on a new connection, and writes the failure count to the given file. */
  public static void main(String[] arguments) throws IOException {
    try (var healthy = new ServerSocket(0, 50, InetAddresses.forString("127.0.0.1"));
        var silent =
            new ServerSocket(healthy.getLocalPort(), 50, InetAddresses.forString("127.0.0.2"));
        var loops = new EventLoops("test", 1)) {
      var unused = CompletableFuture.runAsync(() -> answerRequests(healthy));
      S3Config config =
          S3Config.fromEnvironment(
              Map.of(
                  "LISTGUARD_STORE_ENDPOINT",
                  "http://store.test:" + silent.getLocalPort(),
                  "LISTGUARD_BUCKET",
                  "bucket",
                  "AWS_REGION",
                  "us-east-1",
                  "AWS_ACCESS_KEY_ID",
                  "access",
                  "AWS_SECRET_ACCESS_KEY",
                  "secret",
                  S3Config.getVariable(S3Config.IDLE_TIMEOUT.key()),
                  "2s"));
      var pool = new HttpConnectionPool(config, loops, loops);
      int failureCount = 0;
      for (int index = 0; index < REQUEST_COUNT; index++) {
        var reader =
            new ResponseReader<>(
                new S3Request(HttpMethod.HEAD, "key", null), (headers, body) -> body);
        pool.sendRequest(
            new DefaultFullHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.HEAD, "/"), reader);
        failureCount += reader.result.handle((body, failure) -> failure == null ? 0 : 1).join();
      }
      Files.writeString(Path.of(arguments[0]), Integer.toString(failureCount));
    }
    System.exit(0);
  }

  private static void answerRequests(ServerSocket server) {
    while (!server.isClosed()) {
      try (Socket socket = server.accept()) {
        var lines = new BufferedReader(new InputStreamReader(socket.getInputStream(), US_ASCII));
        if (lines.lines().anyMatch(String::isEmpty)) {
          socket.getOutputStream().write(RESPONSE.getBytes(US_ASCII));
        }
      } catch (IOException closed) {
        return;
      }
    }
  }
}
