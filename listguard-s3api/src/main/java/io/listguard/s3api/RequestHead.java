package io.listguard.s3api;

import com.google.common.base.CharMatcher;
import com.google.common.base.Utf8;
import io.listguard.objectstore.MultipartUpload;
import io.listguard.objectstore.ObjectMetadata;
import io.listguard.objectstore.ObjectStore;
import io.listguard.objectstore.s3.SignatureV4;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.nio.charset.StandardCharsets;
import java.util.Collections;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/** The decoded request line and headers of a path-style request. */
record RequestHead(
    String method,
    String encodedPath,
    String bucket,
    String key,
    SortedMap<String, String> parameters,
    HttpHeaders headers) {
  /** Throws IllegalArgumentException or {@link S3Exception} for a malformed target. */
  static RequestHead parse(HttpRequest request) {
    var target =
        new QueryStringDecoder(
            request.uri(), StandardCharsets.UTF_8, true, 64, /* semicolonIsNormalChar= */ true);
    SortedMap<String, String> parameters = new TreeMap<>();
    target.parameters().forEach((name, values) -> parameters.put(name, values.get(0)));
    String[] components = target.path().split("/", 3);
    String key = components.length > 2 ? components[2] : "";
    if (Utf8.encodedLength(key) > ObjectStore.MAX_KEY_BYTES) {
      throw new S3Exception(
          S3Exception.Code.KEY_TOO_LONG_ERROR,
          "The key is longer than " + ObjectStore.MAX_KEY_BYTES + " bytes");
    }
    return new RequestHead(
        request.method().name(),
        SignatureV4.PATH_ESCAPER.escape(target.path()),
        components.length > 1 ? components[1] : "",
        key,
        parameters,
        request.headers());
  }

  /** Subresources that would otherwise be mistaken for the object or the listing itself. */
  private static final List<String> UNSUPPORTED_PARAMETERS =
      List.of(
          "acl",
          "attributes",
          "cors",
          "encryption",
          "legal-hold",
          "lifecycle",
          "location",
          "policy",
          "retention",
          "tagging",
          "torrent",
          "versionId",
          "versioning",
          "versions");

  S3Operation getOperation() {
    if (method.equals("GET") && !key.isEmpty() && parameters.containsKey("tagging")) {
      return S3Operation.GET_TAGS;
    }
    boolean part = parameters.containsKey("uploadId");
    boolean uploads = parameters.containsKey("uploads");
    boolean copy = headers.contains("x-amz-copy-source");
    S3Operation operation =
        switch (key.isEmpty() ? method + " bucket" : method) {
          case "HEAD bucket" -> S3Operation.HEAD_BUCKET;
          // Creating the bucket that exists succeeds, which rclone relies on.
          case "PUT bucket" -> parameters.isEmpty() ? S3Operation.HEAD_BUCKET : null;
          case "GET bucket" -> uploads ? S3Operation.LIST_UPLOADS : S3Operation.LIST;
          case "POST bucket" ->
              parameters.containsKey("delete") ? S3Operation.DELETE_OBJECTS : null;
          case "GET" -> part ? null : S3Operation.GET;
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
    if (operation == null || !Collections.disjoint(UNSUPPORTED_PARAMETERS, parameters.keySet())) {
      throw new S3Exception(
          S3Exception.Code.NOT_IMPLEMENTED,
          method + " with the parameters " + parameters.keySet() + " is not supported");
    }
    // Ignoring a condition would change an object that the caller meant to protect.
    if ((operation == S3Operation.RENAME
        && headers.names().stream()
            .anyMatch(name -> name.matches("(?i)x-amz-rename-source-if-.*|if-.*-since")))) {
      throw new S3Exception(
          S3Exception.Code.NOT_IMPLEMENTED, operation + " does not support this condition");
    }
    return operation;
  }

  String getParameter(String name) {
    return parameters.getOrDefault(name, "");
  }

  MultipartUpload getUpload() {
    return new MultipartUpload(key, getParameter("uploadId"));
  }

  int getPartNumber() {
    int partNumber = Integer.parseInt(getParameter("partNumber"));
    if (partNumber < 1 || partNumber > ObjectStore.MAX_PART_COUNT) {
      throw new IllegalArgumentException(
          "partNumber " + partNumber + " is not between 1 and " + ObjectStore.MAX_PART_COUNT);
    }
    return partNumber;
  }

  /** Decodes a header that holds a path, without its leading slash. */
  String getPathHeader(String name) {
    String path = new QueryStringDecoder(headers.get(name, "")).path();
    return path.startsWith("/") ? path.substring(1) : path;
  }

  static String unquoteEtag(String etag) {
    return CharMatcher.anyOf("\" ").trimFrom(etag);
  }

  S3Backend.WriteCondition getWriteCondition() {
    String expected = headers.get("if-match");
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
