package io.listguard.objectstore;

import com.google.common.collect.ImmutableSortedMap;
import java.util.Map;

/**
 * The headers stored with an object.
 *
 * @param contentType empty for the store's default
 * @param userMetadata lower-case names without {@code x-amz-meta-}, and their values
 */
public record ObjectMetadata(String contentType, Map<String, String> userMetadata) {
  public static final ObjectMetadata EMPTY = new ObjectMetadata("", Map.of());

  public ObjectMetadata {
    userMetadata = ImmutableSortedMap.copyOf(userMetadata);
  }
}
