package io.listguard.s3api;

import static io.listguard.objectstore.ObjectMetadata.ENCRYPTION;
import static io.listguard.objectstore.ObjectMetadata.ENCRYPTION_CONTEXT;
import static io.listguard.objectstore.ObjectMetadata.METADATA_PREFIX;
import static io.listguard.objectstore.ObjectMetadata.STORAGE_CLASS;
import static io.listguard.objectstore.ObjectMetadata.TAGGING;

import com.google.common.base.Ascii;
import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Maps;
import io.listguard.objectstore.ObjectHead;
import io.listguard.objectstore.ObjectMetadata;
import io.netty.handler.codec.http.HttpHeaders;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** An object's attributes in the headers of requests and responses. */
final class AttributeHeaders {
  private static final String KMS_KEY_ID = ENCRYPTION + "-aws-kms-key-id";

  private static final String REDIRECT = "x-amz-website-redirect-location";
  private static final String CONTENT_ENCODING = "content-encoding";
  private static final int MAX_METADATA_BYTES = 4096;

  /** With the content type and user metadata, what the metadata directive of a copy governs. */
  static final Set<String> CONTENT_HEADERS =
      Set.of(
          "cache-control", "content-disposition", CONTENT_ENCODING, "content-language", "expires");

  /** The response headers that a {@code response-} parameter replaces. */
  static final Set<String> OVERRIDABLE =
      ImmutableSet.<String>builder().addAll(CONTENT_HEADERS).add("content-type").build();

  static final Set<String> ENCRYPTION_HEADERS =
      Set.of(ENCRYPTION, KMS_KEY_ID, ENCRYPTION_CONTEXT, ENCRYPTION + "-bucket-key-enabled");

  /** The names that {@link ObjectMetadata#headers} can have. */
  static final Set<String> NAMES =
      ImmutableSet.<String>builder()
          .addAll(CONTENT_HEADERS)
          .addAll(ENCRYPTION_HEADERS)
          .add(TAGGING, STORAGE_CLASS, REDIRECT)
          .build();

  private AttributeHeaders() {}

  /** Returns the attributes that a PutObject or CreateMultipartUpload request sets. */
  static ObjectMetadata parseRequest(HttpHeaders request) {
    Map<String, String> userMetadata = new HashMap<>();
    Map<String, String> headers = new HashMap<>();
    for (Map.Entry<String, String> header : request) {
      String name = Ascii.toLowerCase(header.getKey());
      if (name.startsWith(METADATA_PREFIX)) {
        userMetadata.merge(
            name.substring(METADATA_PREFIX.length()),
            header.getValue(),
            AttributeHeaders::joinValues);
      } else if (NAMES.contains(name)) {
        headers.merge(name, header.getValue(), AttributeHeaders::joinValues);
      }
    }
    if (userMetadata.isEmpty() && headers.isEmpty()) {
      return new ObjectMetadata(request.get("content-type", ""), Map.of(), Map.of());
    }
    headers.computeIfPresent(CONTENT_ENCODING, (name, value) -> removeChunkedCoding(value));
    headers.values().removeIf(String::isEmpty);
    headers.remove(STORAGE_CLASS, "STANDARD");
    int byteCount =
        userMetadata.entrySet().stream()
            .mapToInt(entry -> entry.getKey().length() + entry.getValue().length())
            .sum();
    if (byteCount > MAX_METADATA_BYTES) {
      throw new S3Exception(
          S3Exception.Code.METADATA_TOO_LARGE,
          "User metadata exceeds " + MAX_METADATA_BYTES + " bytes");
    }
    ObjectTags.checkLimits(headers.getOrDefault(TAGGING, ""));
    checkEncryption(headers);
    return new ObjectMetadata(request.get("content-type", ""), userMetadata, headers);
  }

  private static String joinValues(String first, String second) {
    return first + "," + second;
  }

  /** {@code aws-chunked} describes the request's framing, and not the object. */
  private static String removeChunkedCoding(String codings) {
    return Splitter.on(',')
        .splitToStream(codings)
        .filter(coding -> !Ascii.equalsIgnoreCase(coding.strip(), "aws-chunked"))
        .collect(Collectors.joining(","))
        .strip();
  }

  private static void checkEncryption(Map<String, String> headers) {
    if ((headers.containsKey(KMS_KEY_ID) || headers.containsKey(ENCRYPTION_CONTEXT))
        && !headers.getOrDefault(ENCRYPTION, "").startsWith("aws:kms")) {
      throw new IllegalArgumentException(
          "A KMS key id or context requires " + ENCRYPTION + ": aws:kms");
    }
  }

  /**
   * Returns the attributes of a copy. The directives select the origin of the metadata and of the
   * tags. The storage class, the encryption and the redirect are never taken from the source.
   */
  static ObjectMetadata parseCopyRequest(HttpHeaders request, ObjectMetadata source) {
    ObjectMetadata requested = parseRequest(request);
    ObjectMetadata content = isReplaced(request, "metadata") ? requested : source;
    if (requested.headers().isEmpty() && source.headers().isEmpty()) {
      return content;
    }
    ObjectMetadata tagged = isReplaced(request, "tagging") ? requested : source;
    Map<String, String> headers = new HashMap<>(requested.headers());
    headers.keySet().removeAll(CONTENT_HEADERS);
    headers.remove(TAGGING);
    headers.putAll(Maps.filterKeys(content.headers(), CONTENT_HEADERS::contains));
    headers.putAll(Maps.filterKeys(tagged.headers(), TAGGING::equals));
    return new ObjectMetadata(content.contentType(), content.userMetadata(), headers);
  }

  static boolean changesAttributes(HttpHeaders copyRequest) {
    return isReplaced(copyRequest, "metadata")
        || isReplaced(copyRequest, "tagging")
        || Stream.of(STORAGE_CLASS, ENCRYPTION, REDIRECT).anyMatch(copyRequest::contains);
  }

  /** Returns whether the {@code metadata} or {@code tagging} directive is {@code REPLACE}. */
  static boolean isReplaced(HttpHeaders request, String directive) {
    return request.contains("x-amz-" + directive + "-directive", "REPLACE", true);
  }

  /** Sets the headers of a GetObject or HeadObject response. */
  static void formatResponse(ObjectHead head, HttpHeaders response) {
    ObjectMetadata metadata = head.metadata();
    response.set(
        "content-type",
        metadata.contentType().isEmpty() ? "binary/octet-stream" : metadata.contentType());
    metadata.userMetadata().forEach((name, value) -> response.set(METADATA_PREFIX + name, value));
    metadata.headers().forEach(response::set);
    response.remove(ENCRYPTION_CONTEXT).remove(TAGGING);
    if (head.missingMetadataCount() > 0) {
      response.set("x-amz-missing-meta", head.missingMetadataCount());
    }
    int tagCount =
        Math.max(
            head.tagCount(), ObjectTags.parse(metadata.headers().getOrDefault(TAGGING, "")).size());
    if (tagCount > 0) {
      response.set("x-amz-tagging-count", tagCount);
    }
  }

  static void applyOverrides(RequestHead request, HttpHeaders response) {
    if (request.parameters().isEmpty()) {
      return;
    }
    for (String name : OVERRIDABLE) {
      String value = request.parameters().get("response-" + name);
      if (value != null) {
        response.set(name, RequestHead.encodeAsBytes(value));
      }
    }
  }

  /** Confirms, in the response to a write, the encryption that the request asked for. */
  static S3Response confirmEncryption(HttpHeaders request, S3Response response) {
    for (String name : ENCRYPTION_HEADERS) {
      if (request.contains(name)) {
        response.headers.set(name, request.get(name));
      }
    }
    return response;
  }
}
