package io.listguard.objectstore;

import com.google.common.collect.ImmutableSortedMap;
import java.util.Map;

/**
 * The headers stored with an object.
 *
 * @param contentType empty for the store's default
 * @param userMetadata lower-case names without {@code x-amz-meta-}, and their values
 * @param headers every other attribute, by the lower-case name of the PutObject header that sets
 *     it, such as {@code cache-control} or {@code x-amz-storage-class}
 */
public record ObjectMetadata(
    String contentType, Map<String, String> userMetadata, Map<String, String> headers) {
  public static final ObjectMetadata EMPTY = new ObjectMetadata("", Map.of());

  public ObjectMetadata {
    userMetadata = ImmutableSortedMap.copyOf(userMetadata);
    headers = ImmutableSortedMap.copyOf(headers);
  }

  public ObjectMetadata(String contentType, Map<String, String> userMetadata) {
    this(contentType, userMetadata, Map.of());
  }
}
