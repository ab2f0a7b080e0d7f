package io.listguard.verification.faults;

import com.google.common.hash.Hashing;
import io.listguard.objectstore.s3.S3Config;
import io.listguard.objectstore.s3.SignatureV4;
import io.listguard.objectstore.s3.XmlElement;
import io.listguard.protocol.rpc.Tls;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Sends single signed S3 requests and never repeats a mutation. It shares no header handling with
 * the product's store client, so it notices an attribute that the product drops.
 */
final class S3HttpClient {
  static final String GATEWAY_VARIABLE = "LISTGUARD_GATEWAY_ENDPOINT";

  private final HttpClient http;
  private final URI endpoint;
  private final S3Config config;
  private final SignatureV4 signer;

  private S3HttpClient(HttpClient.Builder builder, URI endpoint, S3Config config) {
    http = builder.version(HttpClient.Version.HTTP_1_1).proxy(HttpClient.Builder.NO_PROXY).build();
    this.endpoint = endpoint;
    this.config = config;
    signer = new SignatureV4(config.secretKey());
  }

  static S3HttpClient connectToStore(Map<String, String> environment) {
    S3Config config = S3Config.fromEnvironment(environment);
    return new S3HttpClient(HttpClient.newBuilder(), config.endpoint(), config);
  }

  static S3HttpClient connectToGateway(Map<String, String> environment) {
    HttpClient.Builder builder = HttpClient.newBuilder();
    String caCertificate = environment.get("LISTGUARD_CA_CERTIFICATE");
    if (caCertificate != null) {
      try {
        builder.sslContext(Tls.createJdkClientContext(Path.of(caCertificate)));
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
    URI endpoint = URI.create(Objects.requireNonNull(environment.get(GATEWAY_VARIABLE)));
    return new S3HttpClient(builder, endpoint, S3Config.fromEnvironment(environment));
  }

  /** Returns the S3 error code of a failed response, or the empty string if it has no body. */
  static String parseErrorCode(HttpResponse<byte[]> response) {
    return response.body().length == 0
        ? ""
        : XmlElement.parseDocument(response.body()).getText("Code");
  }

  /** Returns the bucket and the key of {@code path}, as a URI or a source header has them. */
  String encodePath(String path) {
    return "/" + config.bucket() + SignatureV4.PATH_ESCAPER.escape(path);
  }

  HttpResponse<byte[]> sendRequest(String method, String path, Map<String, String> parameters)
      throws IOException {
    return sendRequest(method, path, parameters, Map.of(), new byte[0]);
  }

  /**
   * Returns the response, whatever its status.
   *
   * @param path the key with a leading slash, or empty for the bucket
   * @param headers with lower-case names
   */
  HttpResponse<byte[]> sendRequest(
      String method,
      String path,
      Map<String, String> parameters,
      Map<String, String> headers,
      byte[] body)
      throws IOException {
    return sendRequest(method, path, parameters, headers, body, Subtree.CALL_TIMEOUT);
  }

  /** Closes the connection and throws if no response has arrived after {@code timeout}. */
  HttpResponse<byte[]> sendRequest(
      String method,
      String path,
      Map<String, String> parameters,
      Map<String, String> headers,
      byte[] body,
      Duration timeout)
      throws IOException {
    String time = SignatureV4.TIME_FORMAT.format(Instant.now());
    String scope =
        time.substring(0, time.indexOf('T')) + "/" + config.region() + "/s3/aws4_request";
    String payloadHash = Hashing.sha256().hashBytes(body).toString();
    SortedMap<String, String> query = new TreeMap<>(parameters);
    SortedMap<String, String> signedHeaders = new TreeMap<>(headers);
    signedHeaders.put("x-amz-content-sha256", payloadHash);
    signedHeaders.put("x-amz-date", time);
    if (!config.credentials().sessionToken().isEmpty()) {
      signedHeaders.put("x-amz-security-token", config.credentials().sessionToken());
    }

    String target =
        encodePath(path) + (query.isEmpty() ? "" : "?" + SignatureV4.encodeQuery(query));
    HttpRequest.Builder request =
        HttpRequest.newBuilder(endpoint.resolve(target))
            .timeout(timeout)
            .method(method, HttpRequest.BodyPublishers.ofByteArray(body));
    signedHeaders.forEach(request::header);
    // HttpClient sets this header itself.
    signedHeaders.put("host", endpoint.getRawAuthority());
    String requestHash =
        SignatureV4.hashRequest(method, encodePath(path), query, signedHeaders, payloadHash);
    request.header(
        "authorization",
        "%s Credential=%s/%s, SignedHeaders=%s, Signature=%s"
            .formatted(
                SignatureV4.ALGORITHM,
                config.accessKey(),
                scope,
                String.join(";", signedHeaders.keySet()),
                signer.computeSignature(SignatureV4.ALGORITHM, time, scope, requestHash)));
    try {
      return http.send(request.build(), HttpResponse.BodyHandlers.ofByteArray());
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("Interrupted during " + method + " " + path);
    }
  }

  @Override
  public String toString() {
    return endpoint.toString();
  }
}
