package io.listguard.server.listing;

import io.listguard.protocol.NamespacePath;

/**
 * The selection of one page. Requests with equal queries can share a result.
 *
 * @param omitsUnmarked whether a directory that has children and no marker gets no entry
 */
record PageQuery(
    NamespacePath path,
    boolean recursive,
    boolean includeEtags,
    boolean omitsUnmarked,
    String namePrefix,
    String startAfter,
    int maxEntryCount,
    long maxByteCount) {

  /** Returns whether the page starts at the first child and may go on to the last. */
  boolean selectsAllChildren() {
    return !recursive && namePrefix.isEmpty() && startAfter.isEmpty();
  }

  PageQuery withStartAfter(String key) {
    return new PageQuery(
        path, recursive, includeEtags, omitsUnmarked, namePrefix, key, maxEntryCount, maxByteCount);
  }

  boolean isPageFull(BlockWriter page) {
    return page.getEntryCount() >= maxEntryCount || page.getByteCount() >= maxByteCount;
  }
}
