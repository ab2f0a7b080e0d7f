package io.listguard.launcher;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.listguard.objectstore.s3.S3Config;
import io.listguard.objectstore.s3.SignatureV4;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.Writer;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** One signed request on its own socket, whose body the test sends when it chooses. */
final class RawS3Request implements AutoCloseable {
  private final Socket socket;
  private final BufferedReader input;

  /**
   * Sends the head of a request for {@code key} to the cluster's gateway. A negative {@code
   * contentLength} is omitted.
   */
  RawS3Request(
      LocalCluster cluster,
      String method,
      String key,
      Map<String, String> headers,
      int contentLength)
      throws IOException {
    S3Config config = S3Config.fromEnvironment(cluster.getEnvironment());
    URI endpoint = URI.create(cluster.getEnvironment().get("LISTGUARD_GATEWAY_ENDPOINT"));
    String path = "/" + config.bucket() + "/" + key;
    String time = headers.getOrDefault("x-amz-date", SignatureV4.TIME_FORMAT.format(Instant.now()));
    String scope =
        time.substring(0, time.indexOf('T')) + "/" + config.region() + "/s3/aws4_request";
    var signed = new TreeMap<>(headers);
    signed.put("host", endpoint.getRawAuthority());
    signed.put("x-amz-content-sha256", SignatureV4.UNSIGNED_PAYLOAD);
    signed.put("x-amz-date", time);
    var query = new TreeMap<String, String>();
    if (headers.containsKey("x-amz-rename-source")) {
      query.put("renameObject", "");
    }
    String hash =
        SignatureV4.hashRequest(method, path, query, signed, SignatureV4.UNSIGNED_PAYLOAD);
    signed.put(
        "authorization",
        "%s Credential=%s/%s, SignedHeaders=%s, Signature=%s"
            .formatted(
                SignatureV4.ALGORITHM,
                config.accessKey(),
                scope,
                String.join(";", signed.keySet()),
                new SignatureV4(config.secretKey())
                    .computeSignature(SignatureV4.ALGORITHM, time, scope, hash)));
    if (contentLength >= 0) {
      signed.put("content-length", String.valueOf(contentLength));
    }
    var head =
        new StringBuilder(
            method + " " + path + "?" + SignatureV4.encodeQuery(query) + " HTTP/1.1\r\n");
    signed.forEach((name, value) -> head.append(name + ": " + value + "\r\n"));
    socket = new Socket();
    // An unread download then stalls early.
    socket.setReceiveBufferSize(4096);
    socket.connect(new InetSocketAddress(InetAddress.getLoopbackAddress(), endpoint.getPort()));
    input = new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8));
    sendBytes((head + "\r\n").getBytes(UTF_8));
  }

  void sendBytes(byte[] bytes) throws IOException {
    socket.getOutputStream().write(bytes);
  }

  /** Reads the head of the next response. */
  int readStatus() {
    List<String> lines = input.lines().takeWhile(line -> !line.isEmpty()).toList();
    return Integer.parseInt(lines.get(0).split(" ", 3)[1]);
  }

  /** Discards ASCII text up to the end of the connection, and returns its length. */
  long skipBody() throws IOException {
    return input.transferTo(Writer.nullWriter());
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }
}
