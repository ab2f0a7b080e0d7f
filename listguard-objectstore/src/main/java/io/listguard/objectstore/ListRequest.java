package io.listguard.objectstore;

import org.jspecify.annotations.Nullable;

/**
 * The parameters of one listing page.
 *
 * @param delimiter groups keys into common prefixes; empty for a recursive listing
 * @param startAfter only greater keys are considered, so a common prefix equal to {@code
 *     startAfter} is returned again if it has such keys; empty to start at the first key
 * @param continuationToken from the previous page; overrides {@code startAfter}
 */
public record ListRequest(
    String prefix,
    String delimiter,
    String startAfter,
    @Nullable String continuationToken,
    int maxKeys) {

  /** Lists every key that starts with {@code prefix}. */
  public static ListRequest ofPrefix(String prefix) {
    return new ListRequest(prefix, "", "", null, ObjectStore.MAX_KEYS_PER_REQUEST);
  }

  /** Lists one level below {@code prefix}, with the delimiter {@code /}. */
  public static ListRequest ofDirectory(String prefix) {
    return new ListRequest(prefix, "/", "", null, ObjectStore.MAX_KEYS_PER_REQUEST);
  }

  public ListRequest withStartAfter(String key) {
    return new ListRequest(prefix, delimiter, key, continuationToken, maxKeys);
  }

  public ListRequest withContinuationToken(@Nullable String token) {
    return new ListRequest(prefix, delimiter, startAfter, token, maxKeys);
  }

  public ListRequest withMaxKeys(int keyCount) {
    return new ListRequest(prefix, delimiter, startAfter, continuationToken, keyCount);
  }
}
