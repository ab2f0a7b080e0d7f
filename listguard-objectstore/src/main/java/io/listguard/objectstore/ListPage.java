package io.listguard.objectstore;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One page of a listing. A page may be short or empty and still have a successor.
 *
 * @param commonPrefixes full prefixes, each ending with the delimiter
 * @param nextContinuationToken null only on the last page
 */
public record ListPage(
    List<ObjectSummary> objects,
    List<String> commonPrefixes,
    @Nullable String nextContinuationToken) {

  /** Joins one or more consecutive {@code pages}. */
  public static ListPage concatenate(List<ListPage> pages) {
    return new ListPage(
        pages.stream().flatMap(page -> page.objects.stream()).toList(),
        pages.stream().flatMap(page -> page.commonPrefixes.stream()).toList(),
        pages.get(pages.size() - 1).nextContinuationToken);
  }

  /** Returns the number of objects and common prefixes. */
  public int getKeyCount() {
    return objects.size() + commonPrefixes.size();
  }

  /** Returns the objects' keys, and then the common prefixes. */
  public Stream<String> streamKeys() {
    return Stream.concat(objects.stream().map(ObjectSummary::key), commonPrefixes.stream());
  }
}
