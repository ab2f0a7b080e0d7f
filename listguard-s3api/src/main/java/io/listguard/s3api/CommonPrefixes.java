package io.listguard.s3api;

import io.listguard.objectstore.ListRequest;
import org.jspecify.annotations.Nullable;

/** How a listing with a delimiter groups keys. */
public final class CommonPrefixes {
  private CommonPrefixes() {}

  /** Returns the common prefix that stands for {@code key} in the listing, if there is one. */
  public static @Nullable String find(ListRequest request, String key) {
    int index = key.indexOf(request.delimiter(), request.prefix().length());
    return request.delimiter().isEmpty() || index < 0 || !key.startsWith(request.prefix())
        ? null
        : key.substring(0, index + request.delimiter().length());
  }

  /**
   * Returns a start that skips the keys under {@code prefix}. The caller must still drop those that
   * continue with the greatest character.
   */
  public static String skipKeys(String prefix) {
    return prefix + Character.toString(Character.MAX_CODE_POINT);
  }
}
