package io.listguard.s3api;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import io.listguard.objectstore.MultipartUpload;
import io.listguard.objectstore.ObjectMetadata;
import io.listguard.objectstore.ObjectStore;
import io.listguard.objectstore.s3.SignatureV4;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** The decoded request line and headers of a path-style request. */
record RequestHead(
    String method,
    String encodedPath,
    String bucket,
    String key,
    SortedMap<String, String> parameters,
    HttpHeaders headers) {
  private static final Set<String> SIGNATURE_PARAMETERS =
      Set.of(
          "x-amz-algorithm",
          "x-amz-credential",
          "x-amz-date",
          "x-amz-expires",
          "x-amz-signedheaders",
          "x-amz-signature",
          "x-amz-content-sha256");
  private static final Splitter VERSION_SPLITTER = Splitter.on("?versionId=").limit(2);

  private static final CharMatcher ETAG_PADDING = CharMatcher.anyOf("\" ");

  /** The headers that say what a call does, and that an SDK repeats in each attempt. */
  private static final Pattern CALL_HEADER =
      Pattern.compile(
          "(?i)if-.*|content-md5|x-amz-(rename-source|listguard-.*|copy-source|content-sha256|checksum-.*)");

  /** SDKs whose forked processes generate the same sequence of amz-sdk-invocation-id values. */
  private static final Pattern FORK_UNSAFE_USER_AGENT = Pattern.compile("aws-sdk-(cpp|rust)/");

  /** Throws IllegalArgumentException or {@link S3Exception} for a malformed target. */
  static RequestHead parse(HttpRequest request) {
    var target =
        new QueryStringDecoder(
            request.uri(), StandardCharsets.UTF_8, true, 64, /* semicolonIsNormalChar= */ true);
    SortedMap<String, String> parameters = new TreeMap<>();
    target.parameters().forEach((name, values) -> parameters.put(name, values.get(0)));
    String[] components = target.path().split("/", 3);
    String key = components.length > 2 ? components[2] : "";
    return new RequestHead(
        request.method().name(),
        SignatureV4.PATH_ESCAPER.escape(target.path()),
        components.length > 1 ? components[1] : "",
        key,
        parameters,
        request.headers());
  }

  /** Adds the x-amz- parameters of a presigned URL to the headers, as S3 does. */
  void copyParametersToHeaders() {
    parameters.forEach(
        (name, value) -> {
          String header = Ascii.toLowerCase(name);
          if (header.startsWith("x-amz-") && !SIGNATURE_PARAMETERS.contains(header)) {
            headers.set(header, encodeAsBytes(value));
          }
        });
  }

  /** Returns {@code text} in UTF-8 with one character for each byte, as a header holds it. */
  static String encodeAsBytes(String text) {
    return new String(text.getBytes(StandardCharsets.UTF_8), StandardCharsets.ISO_8859_1);
  }

  /** Returns the operation that the method and the subresource select. */
  S3Operation getOperation() {
    boolean part = parameters.containsKey("uploadId");
    boolean uploads = parameters.containsKey("uploads");
    boolean copy = headers.contains("x-amz-copy-source");
    S3Operation operation =
        switch (key.isEmpty() ? method + " bucket" : method) {
          case "HEAD bucket" -> S3Operation.HEAD_BUCKET;
          // Creating the bucket that exists succeeds, which rclone relies on.
          case "PUT bucket" -> parameters.isEmpty() ? S3Operation.HEAD_BUCKET : null;
          case "GET bucket" -> {
            if (bucket.isEmpty()) {
              yield S3Operation.LIST_BUCKETS;
            }
            if (parameters.containsKey("versioning")) {
              yield S3Operation.GET_VERSIONING;
            }
            yield parameters.containsKey("location")
                ? S3Operation.GET_LOCATION
                : uploads ? S3Operation.LIST_UPLOADS : S3Operation.LIST;
          }
          case "POST bucket" ->
              parameters.containsKey("delete") ? S3Operation.DELETE_OBJECTS : null;
          case "GET" -> parameters.containsKey("tagging") ? S3Operation.GET_TAGS : S3Operation.GET;
          case "HEAD" -> S3Operation.HEAD;
          case "DELETE" -> part ? S3Operation.ABORT_UPLOAD : S3Operation.DELETE;
          case "POST" ->
              uploads ? S3Operation.CREATE_UPLOAD : part ? S3Operation.COMPLETE_UPLOAD : null;
          case "PUT" -> {
            if (part) {
              yield copy ? S3Operation.COPY_PART : S3Operation.UPLOAD_PART;
            }
            yield parameters.containsKey("renameObject")
                ? S3Operation.RENAME
                : copy ? S3Operation.COPY : S3Operation.PUT;
          }
          default -> null;
        };
    if (operation == null) {
      throw new S3Exception(
          S3Exception.Code.NOT_IMPLEMENTED,
          method + " with the parameters " + parameters.keySet() + " is not supported");
    }
    return operation;
  }

  String getParameter(String name) {
    return parameters.getOrDefault(name, "");
  }

  /**
   * Returns what identifies the attempts of one call, or an empty string. A token that is reused
   * with other arguments is another call.
   */
  String getRetryId() {
    String invocationId =
        !headers.contains("amz-sdk-invocation-id")
                || FORK_UNSAFE_USER_AGENT.matcher(headers.get("user-agent", "")).find()
            ? ""
            : headers.get("amz-sdk-invocation-id", "");
    String token = headers.get("x-amz-client-token", invocationId);
    return token.isEmpty()
        ? ""
        : headers.entries().stream()
            .filter(header -> CALL_HEADER.matcher(header.getKey()).matches())
            .map(header -> Ascii.toLowerCase(header.getKey()) + ":" + header.getValue())
            .sorted()
            .collect(
                Collectors.joining("\n", String.join("\n", token, method, encodedPath, ""), ""));
  }

  MultipartUpload getUpload() {
    return new MultipartUpload(key, PartChecksums.getBackendId(getParameter("uploadId")));
  }

  int getPartNumber() {
    int partNumber = Integer.parseInt(getParameter("partNumber"));
    if (partNumber < 1 || partNumber > ObjectStore.MAX_PART_COUNT) {
      throw new IllegalArgumentException(
          "partNumber " + partNumber + " is not between 1 and " + ObjectStore.MAX_PART_COUNT);
    }
    return partNumber;
  }

  /** Encodes a key for the response to a listing. */
  String encodeKey(String listedKey) {
    return getParameter("encoding-type").equals("url")
        ? SignatureV4.PATH_ESCAPER.escape(listedKey)
        : listedKey;
  }

  /**
   * Decodes a header that holds a path, without its leading slash. Some clients do not encode the
   * path, so "?" and "#" do not end it: that would name another object. As in S3, "+" is a space.
   */
  String getPathHeader(String name) {
    List<String> fields = VERSION_SPLITTER.splitToList(headers.get(name, ""));
    if (fields.size() > 1 && !fields.get(1).equals("null")) {
      throw new S3Exception(
          S3Exception.Code.NOT_IMPLEMENTED,
          "The only versionId that " + name + " supports is null");
    }
    // The HTTP decoder made one character of each byte.
    String text =
        new String(fields.get(0).getBytes(StandardCharsets.ISO_8859_1), StandardCharsets.UTF_8);
    String path = QueryStringDecoder.decodeComponent(text);
    return path.startsWith("/") ? path.substring(1) : path;
  }

  static String unquoteEtag(String etag) {
    return ETAG_PADDING.trimFrom(etag);
  }

  S3Backend.WriteCondition getWriteCondition() {
    String expected = headers.get("if-match");
    if (expected != null && headers.contains("if-none-match")) {
      throw new S3Exception(
          S3Exception.Code.NOT_IMPLEMENTED,
          "A write supports If-Match or If-None-Match, but not both");
    }
    return new S3Backend.WriteCondition(
        expected == null ? null : unquoteEtag(expected), headers.contains("if-none-match"));
  }

  ObjectMetadata getMetadata() {
    return AttributeHeaders.parseRequest(headers);
  }

  S3Backend.DeleteTarget getDeleteTarget() {
    return new S3Backend.DeleteTarget(key, getWriteCondition().expectedEtag());
  }
}
