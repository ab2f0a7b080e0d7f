package io.listguard.server.bucket.rows;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.google.common.collect.Multimaps;
import com.google.protobuf.ByteString;
import io.listguard.server.bucket.proto.ReleasedObject;
import io.listguard.server.bucket.proto.ReleasedVersions;
import io.listguard.server.index.format.Compression;
import io.listguard.server.storage.Row;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * The encoding of releases. Objects that are released together share the row of the first ({@link
 * SubtreeRows}). Its due timestamp and the number of siblings stay uncompressed, because every scan
 * of the queue reads them.
 */
public final class ReleaseRows {
  /** The frame of fewer siblings would be about as large as their maps. */
  private static final int MIN_COMPRESSED_SIBLING_COUNT = 2;

  /** Fewer directories are probably large, so that a flat LIST would mostly show other objects. */
  private static final int MIN_MERGED_DIRECTORY_COUNT = 4;

  /** {@code versions} is the default instance for a staging key. */
  public record Release(String etag, ReleasedVersions versions) {}

  private ReleaseRows() {}

  /**
   * Returns the value for the row of the first key in {@code etags}.
   *
   * @param versions by object key; may have further keys
   */
  public static ReleasedObject createValue(
      long dueTimestamp, Map<String, String> etags, Map<String, ReleasedVersions> versions) {
    var maps = ReleasedObject.newBuilder();
    Iterables.skip(etags.entrySet(), 1)
        .forEach(sibling -> maps.putSiblingEtags(sibling.getKey(), sibling.getValue()));
    int prefixLength = SubtreeRows.getRootPrefix(etags.keySet()).length();
    for (String key : etags.keySet()) {
      ReleasedVersions ofKey = versions.get(key);
      if (ofKey != null) {
        maps.putVersions(key.substring(prefixLength), ofKey);
      }
    }
    ReleasedObject.Builder value =
        maps.getSiblingEtagsCount() < MIN_COMPRESSED_SIBLING_COUNT
            ? maps
            : ReleasedObject.newBuilder()
                .setCompressedSiblingCount(maps.getSiblingEtagsCount())
                .setCompressedMaps(Compression.compressMessage(maps.build()));
    return value.setDueTimestamp(dueTimestamp).setEtag(etags.values().iterator().next()).build();
  }

  /**
   * Merges unwritten {@code rows} of one partition, each of one object, into one row for each
   * parent prefix. Many sibling directories share one, and with it their claims and LIST requests.
   */
  public static List<Row> mergeSiblings(ReconcilerKeys rowKeys, List<Row> rows) {
    Map<String, List<StoredRow>> rowsByPrefix = new LinkedHashMap<>();
    for (Row row : rows) {
      var release = new StoredRow(new RowAddress(/* partition= */ 0, row.key()), row.value());
      rowsByPrefix
          .computeIfAbsent(
              ReconcilerKeys.getParentPrefix(ReconcilerKeys.getObjectKey(release)),
              unused -> new ArrayList<>())
          .add(release);
    }
    List<Row> merged = new ArrayList<>();
    for (List<String> prefixes :
        Multimaps.asMap(Multimaps.index(rowsByPrefix.keySet(), ReconcilerKeys::getListingPrefix))
            .values()) {
      Stream<List<StoredRow>> directories = prefixes.stream().map(rowsByPrefix::get);
      if (prefixes.size() >= MIN_MERGED_DIRECTORY_COUNT
          && prefixes.stream().noneMatch(StagingKeys::isStagingKey)) {
        merged.add(mergeDirectories(rowKeys, directories.flatMap(List::stream).toList()));
      } else {
        directories.forEach(
            siblings ->
                merged.add(new Row(siblings.get(0).address().key(), mergeValues(siblings))));
      }
    }
    return merged;
  }

  private static Row mergeDirectories(ReconcilerKeys rowKeys, List<StoredRow> releases) {
    List<String> keys = releases.stream().map(ReconcilerKeys::getObjectKey).toList();
    String rowName = SubtreeRows.getRowName(keys.get(0), keys);
    return new Row(rowKeys.locateRelease(/* partition= */ 0, rowName).key(), mergeValues(releases));
  }

  /** The merged row is due when the last of {@code siblings} would have been. */
  private static ByteString mergeValues(List<StoredRow> siblings) {
    if (siblings.size() == 1) {
      return siblings.get(0).value();
    }
    long dueTimestamp = 0;
    Map<String, Release> releases = new LinkedHashMap<>();
    for (StoredRow sibling : siblings) {
      dueTimestamp =
          Math.max(dueTimestamp, sibling.parse(ReleasedObject.parser()).getDueTimestamp());
      releases.putAll(parseReleases(sibling));
    }
    return createValue(
            dueTimestamp,
            Maps.transformValues(releases, Release::etag),
            Maps.transformValues(
                Maps.filterKeys(releases, StagingKeys::isNaturalKey), Release::versions))
        .toByteString();
  }

  /** Returns the releases of {@code row} by object key. */
  public static Map<String, Release> parseReleases(StoredRow row) {
    ReleasedObject first = row.parse(ReleasedObject.parser());
    ReleasedObject maps =
        first.getCompressedMaps().isEmpty()
            ? first
            : Compression.parseFrame(ReleasedObject.parser(), first.getCompressedMaps());
    Map<String, Release> releases = new LinkedHashMap<>();
    String firstKey = SubtreeRows.getFirstKey(row);
    int prefixLength = SubtreeRows.getRootPrefix(row).length();
    releases.put(firstKey, createRelease(maps, firstKey.substring(prefixLength), first.getEtag()));
    maps.getSiblingEtagsMap()
        .forEach(
            (key, etag) ->
                releases.put(key, createRelease(maps, key.substring(prefixLength), etag)));
    return releases;
  }

  private static Release createRelease(ReleasedObject maps, String relativeKey, String etag) {
    return new Release(
        etag, maps.getVersionsOrDefault(relativeKey, ReleasedVersions.getDefaultInstance()));
  }
}
