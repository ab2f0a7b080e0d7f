package io.listguard.server.bucket.marker;

import io.listguard.protocol.DirectoryMarkers;
import io.listguard.protocol.wire.FileEntry;
import io.listguard.server.bucket.proto.Marker;
import io.listguard.server.bucket.proto.ReleasedVersions;
import io.listguard.server.bucket.proto.RetainedTombstone;
import io.listguard.server.bucket.queue.WorkRecorder;
import io.listguard.server.bucket.rows.ReconcilerKeys;
import io.listguard.server.bucket.rows.StoredRow;
import io.listguard.server.index.coordinator.Transaction;
import io.listguard.server.index.format.DirectoryIds;
import io.listguard.server.index.format.Rows;
import java.util.List;
import java.util.Map;

/** The rows that record the marker objects of a directory. */
public final class MarkerRows {
  private MarkerRows() {}

  /** Returns the keys at which a directory with {@code prefix} can have a marker. */
  public static List<String> getMarkerKeys(String prefix) {
    return prefix.isEmpty()
        ? List.of()
        : List.of(
            prefix, prefix.substring(0, prefix.length() - 1) + DirectoryMarkers.LEGACY_SUFFIX);
  }

  public static void adoptMarker(
      Transaction transaction,
      ReconcilerKeys rowKeys,
      long directoryId,
      String key,
      Marker.Builder marker) {
    putMarker(transaction, rowKeys, directoryId, key, marker.setAdopted(true));
  }

  public static void putMarker(
      Transaction transaction,
      ReconcilerKeys rowKeys,
      long directoryId,
      String key,
      Marker.Builder marker) {
    rowKeys.locateOwnershipRow(key).putEmpty(transaction);
    ReconcilerKeys.locateMarker(directoryId, key).put(transaction, marker.build());
  }

  /**
   * The row has no history, so that of a direct writer's marker leaves a record for paged listings.
   */
  public static void deleteRow(Transaction transaction, WorkRecorder recorder, StoredRow marker) {
    marker.delete(transaction);
    if (marker.parse(Marker.parser()).getAdopted()) {
      recorder
          .rowKeys()
          .locateRemovedMarker(ReconcilerKeys.getId(marker))
          .put(
              transaction,
              RetainedTombstone.newBuilder()
                  .setCreatedTimestamp(recorder.index().getLatestTimestamp())
                  .build());
    }
  }

  /** Also releases any other version that is dated before {@code anyBeforeSecond}. */
  public static void releaseMarker(
      Transaction transaction, WorkRecorder recorder, StoredRow marker, long anyBeforeSecond) {
    deleteRow(transaction, recorder, marker);
    String key = getObjectKey(marker);
    recorder.releaseObjects(
        transaction,
        marker.address().partition(),
        Map.of(key, marker.parse(Marker.parser()).getEtag()),
        Map.of(key, getVersions(marker, anyBeforeSecond)));
  }

  /** Returns the versions that {@link #releaseMarker} releases. */
  public static ReleasedVersions getVersions(StoredRow marker, long anyBeforeSecond) {
    Marker value = marker.parse(Marker.parser());
    return ReleasedVersions.newBuilder()
        .setEpochSecond(value.getEpochSecond())
        .setAnyBeforeEpochSecond(anyBeforeSecond)
        .setAdopted(value.getAdopted())
        .setNeedsHeadCheck(DirectoryIds.isBacked(ReconcilerKeys.getId(marker)))
        .build();
  }

  /** Returns {@code marker} as the source of a copy. */
  public static FileEntry toSource(StoredRow marker) {
    Marker value = marker.parse(Marker.parser());
    return FileEntry.newBuilder()
        .setObjectKey(getObjectKey(marker))
        .setEtag(value.getEtag())
        .setObjectEtag(value.getEtag())
        .setLength(value.getLength())
        .build();
  }

  public static String getObjectKey(StoredRow marker) {
    return Rows.getText(marker.address().key(), 1);
  }
}
