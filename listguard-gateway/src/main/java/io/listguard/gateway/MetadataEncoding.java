package io.listguard.gateway;

import com.google.common.collect.Maps;
import io.listguard.objectstore.ObjectMetadata;
import io.listguard.objectstore.s3.AttributeFormat;
import java.util.HashMap;
import java.util.Map;

/**
 * Converts between a file's attributes, whose content type and user metadata are any text, and the
 * header values of an S3 client.
 *
 * <p>Invariant: the gateway and the store return a value with the bytes that its writer sent.
 */
final class MetadataEncoding {
  private static final String CONTENT_TYPE = "content-type";

  private MetadataEncoding() {}

  /** Adds a verbatim header for each value that would otherwise be encoded a second time. */
  static ObjectMetadata fromRequest(ObjectMetadata sent) {
    Map<String, String> values = new HashMap<>(Map.of(CONTENT_TYPE, sent.contentType()));
    sent.userMetadata()
        .forEach((name, value) -> values.put(ObjectMetadata.METADATA_PREFIX + name, value));
    Map<String, String> encoded = AttributeFormat.toHeaders(sent);
    values.entrySet().removeAll(encoded.entrySet());
    return sent.withHeaders(values);
  }

  static ObjectMetadata toResponse(ObjectMetadata stored) {
    Map<String, String> headers = new HashMap<>(AttributeFormat.toHeaders(stored));
    Map<String, String> userMetadata = new HashMap<>();
    var userHeaders =
        Maps.filterKeys(headers, name -> name.startsWith(ObjectMetadata.METADATA_PREFIX));
    userHeaders.forEach(
        (name, value) ->
            userMetadata.put(name.substring(ObjectMetadata.METADATA_PREFIX.length()), value));
    userHeaders.clear();
    String contentType = headers.remove(CONTENT_TYPE);
    return new ObjectMetadata(contentType == null ? "" : contentType, userMetadata, headers);
  }
}
