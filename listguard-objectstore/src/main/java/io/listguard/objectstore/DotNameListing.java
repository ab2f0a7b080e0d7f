package io.listguard.objectstore;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;

/**
 * Lists with a prefix or start key whose last name is "." or "..", such as the common prefix of two
 * dotfiles. MinIO rejects those, also with surrounding whitespace, so a wider range is requested
 * and the page is filtered.
 */
final class DotNameListing {
  private static final Pattern DOT_NAME = Pattern.compile("\\s*\\.\\.?\\s*");

  private DotNameListing() {}

  static CompletableFuture<ListPage> listObjects(ObjectStore store, ListRequest request) {
    String prefix = request.prefix();
    if (!endsInDotName(prefix) && !endsInDotName(request.startAfter())) {
      return store.listObjects(request);
    }
    String startAfter =
        endsInDotName(prefix) && compareKeys(request.startAfter(), prefix) < 0
            ? prefix
            : request.startAfter();
    return store
        .listObjects(
            new ListRequest(
                endsInDotName(prefix) ? prefix.substring(0, prefix.lastIndexOf('/') + 1) : prefix,
                request.delimiter(),
                endsInDotName(startAfter) ? getLowerKey(startAfter) : startAfter,
                request.continuationToken(),
                request.maxKeys()))
        .thenApply(page -> filterPage(request, page));
  }

  private static boolean endsInDotName(String key) {
    return DOT_NAME.matcher(key.substring(key.lastIndexOf('/') + 1)).matches();
  }

  /** Returns a key shortly before {@code key}, whose last character is ASCII. */
  private static String getLowerKey(String key) {
    int lastIndex = key.length() - 1;
    return key.substring(0, lastIndex) + (char) (key.charAt(lastIndex) - 1) + "~";
  }

  private static int compareKeys(String left, String right) {
    return Arrays.compareUnsigned(left.getBytes(UTF_8), right.getBytes(UTF_8));
  }

  private static ListPage filterPage(ListRequest request, ListPage page) {
    String prefix = request.prefix();
    String startAfter = request.startAfter();
    boolean passedPrefix =
        page.streamKeys().anyMatch(key -> !key.startsWith(prefix) && compareKeys(key, prefix) > 0);
    return new ListPage(
        page.objects().stream()
            .filter(
                object ->
                    object.key().startsWith(prefix) && compareKeys(object.key(), startAfter) > 0)
            .toList(),
        page.commonPrefixes().stream()
            .filter(
                key ->
                    key.startsWith(prefix)
                        && (compareKeys(key, startAfter) > 0 || startAfter.startsWith(key)))
            .toList(),
        passedPrefix ? null : page.nextContinuationToken());
  }
}
