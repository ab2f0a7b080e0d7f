package io.listguard.client.listing;

import org.jspecify.annotations.Nullable;

/**
 * Selects the entries of a listing.
 *
 * @param recursive whether each directory's entry is followed by its contents
 * @param includeEtags whether files carry their ETags, which about doubles a listing's size
 * @param namePrefix selects the children of the listed directory whose names start with it
 * @param startAfter selects the entries whose keys, relative to the listed directory, are greater
 * @param pageSize the most entries in one page, or 0 for the server's maximum
 * @param continuationToken from the previous page of the same path, recursive and namePrefix
 * @param markers whether directories are listed as S3 lists their markers. A recursive listing then
 *     omits those that have children and no marker, and the listed directory's own marker is the
 *     entry {@link io.listguard.protocol.DirectoryMarkers#OWN_KEY}.
 */
public record ListOptions(
    boolean recursive,
    boolean includeEtags,
    String namePrefix,
    String startAfter,
    int pageSize,
    @Nullable String continuationToken,
    boolean markers) {
  public static final ListOptions CHILDREN = new ListOptions(false, false, "", "", 0, null);
  public static final ListOptions RECURSIVE = new ListOptions(true, false, "", "", 0, null);

  public ListOptions(
      boolean recursive,
      boolean includeEtags,
      String namePrefix,
      String startAfter,
      int pageSize,
      @Nullable String continuationToken) {
    this(
        recursive,
        includeEtags,
        namePrefix,
        startAfter,
        pageSize,
        continuationToken,
        /* markers= */ false);
  }

  public ListOptions withEtags() {
    return new ListOptions(
        recursive, true, namePrefix, startAfter, pageSize, continuationToken, markers);
  }

  public ListOptions withNamePrefix(String prefix) {
    return new ListOptions(
        recursive, includeEtags, prefix, startAfter, pageSize, continuationToken, markers);
  }

  public ListOptions withStartAfter(String key) {
    return new ListOptions(
        recursive, includeEtags, namePrefix, key, pageSize, continuationToken, markers);
  }

  public ListOptions withPageSize(int entryCount) {
    return new ListOptions(
        recursive, includeEtags, namePrefix, startAfter, entryCount, continuationToken, markers);
  }

  public ListOptions withContinuationToken(@Nullable String token) {
    return new ListOptions(
        recursive, includeEtags, namePrefix, startAfter, pageSize, token, markers);
  }
}
