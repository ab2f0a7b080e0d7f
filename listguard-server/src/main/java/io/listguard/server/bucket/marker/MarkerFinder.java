package io.listguard.server.bucket.marker;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.listguard.common.Futures;
import io.listguard.objectstore.ObjectSummary;
import io.listguard.server.bucket.proto.Claim;
import io.listguard.server.bucket.proto.Marker;
import io.listguard.server.bucket.read.StoreFilter;
import io.listguard.server.bucket.read.StoreProbe;
import io.listguard.server.bucket.rows.ClaimRows;
import io.listguard.server.bucket.rows.RowFinder;
import io.listguard.server.bucket.rows.StoredRow;
import io.listguard.server.index.format.DirectoryIds;
import io.listguard.server.index.proto.Removal;
import io.listguard.server.namespace.IndexedDirectory;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Finds the markers of directories, in the index and in the store. */
public record MarkerFinder(RowFinder rows, StoreProbe probe, StoreFilter filter) {
  private static final String EMPTY_CONTENT_ETAG = "d41d8cd98f00b204e9800998ecf8427e";

  /** Returns whether a removal of {@code kind} must leave {@code marker} in the bucket. */
  public static boolean isProtected(Marker marker, Removal.Kind kind) {
    boolean hasContent =
        marker.hasLength() ? marker.getLength() > 0 : !marker.getEtag().equals(EMPTY_CONTENT_ETAG);
    return marker.getAdopted()
        && (kind == Removal.Kind.EMPTIED_PARENT
            || (kind == Removal.Kind.EMPTY_DIRECTORY && hasContent));
  }

  /**
   * Returns whether a client's delete of its directory's marker at {@code second}, or 0, covered
   * it.
   */
  private static boolean isDeleted(String key, Marker marker, long second) {
    return second != 0 && key.endsWith("/") && marker.getEpochSecond() <= second;
  }

  public static boolean isDeleted(StoredRow marker, long second) {
    return isDeleted(MarkerRows.getObjectKey(marker), marker.parse(Marker.parser()), second);
  }

  public static Marker.Builder describeMarker(ObjectSummary object) {
    return Marker.newBuilder()
        .setEtag(object.etag())
        .setLength(object.size())
        .setEpochSecond(object.lastModified().getEpochSecond());
  }

  /**
   * Returns the directory's marker rows and, if it is merged, the markers that it would adopt. It
   * omits those that a client has deleted.
   */
  public CompletableFuture<List<Marker>> findMarkers(IndexedDirectory directory, long timestamp) {
    long id = directory.getId();
    long deletedSecond = directory.entry().getDirectory().getMarkerDeletedEpochSecond();
    return rows.index()
        .getDirectories()
        .isMerged(id, timestamp)
        .thenCompose(
            merged ->
                merged
                    ? findUnowned(directory.getBackingPrefix(), directory.getCutoffSecond())
                    : completedFuture(List.of()))
        .thenCompose(
            unowned ->
                // An import may adopt a marker at any time. If it is owned, its row is read later.
                rows.readMarkers(id)
                    .thenApply(indexed -> mergeMarkers(unowned, indexed, deletedSecond)));
  }

  private static List<Marker> mergeMarkers(
      List<ObjectSummary> unowned, List<StoredRow> indexed, long deletedSecond) {
    return Stream.concat(
            unowned.stream()
                .filter(
                    object ->
                        !isDeleted(object.key(), describeMarker(object).build(), deletedSecond))
                .map(object -> describeMarker(object).setAdopted(true).build()),
            indexed.stream()
                .filter(row -> !isDeleted(row, deletedSecond))
                .map(row -> row.parse(Marker.parser())))
        .toList();
  }

  /**
   * Returns whether a release or a claim that will end has a marker key of {@code prefix}. Until
   * then {@link #findUnowned} skips that key, which may have a direct writer's marker.
   *
   * @param displaced whether the directory has left {@code prefix}, which also ends a write claim
   *     that has a problem
   */
  public CompletableFuture<Boolean> hasPendingWork(
      long directoryId, String prefix, boolean displaced) {
    int partition = DirectoryIds.getLinkPartition(directoryId);
    Predicate<Claim> willEnd =
        claim -> claim.getProblem().isEmpty() || (displaced && claim.hasWrite());
    Function<String, CompletableFuture<Boolean>> isPending =
        key ->
            rows.findRows(List.of(key), unused -> rows.rowKeys().locateRelease(partition, key))
                .thenCompose(
                    releases ->
                        releases.isEmpty()
                            ? ClaimRows.findClaim(rows, key)
                                .thenApply(claim -> claim.filter(willEnd).isPresent())
                            : completedFuture(true));
    return rows.findOwned(MarkerRows.getMarkerKeys(prefix))
        .thenCompose(owned -> Futures.mapAll(owned.keySet(), isPending))
        .thenApply(results -> results.contains(true));
  }

  /**
   * Returns the objects that a direct writer wrote over {@code markers} up to {@code cutoffSecond}.
   */
  public CompletableFuture<List<ObjectSummary>> findReplacements(
      List<StoredRow> markers, long cutoffSecond) {
    long since = rows.index().getLatestTimestamp();
    return Futures.mapAll(
            markers,
            row ->
                probe
                    .findObject(MarkerRows.getObjectKey(row))
                    .thenApply(
                        found ->
                            found.filter(object -> replaces(object, row.parse(Marker.parser())))))
        .thenCompose(
            found ->
                filter.filterObjects(
                    found.stream().flatMap(Optional::stream).toList(), cutoffSecond, since));
  }

  private static boolean replaces(ObjectSummary object, Marker marker) {
    long second = object.lastModified().getEpochSecond();
    return marker.getEpochSecond() != 0
        && (second > marker.getEpochSecond()
            || (second == marker.getEpochSecond() && !object.etag().equals(marker.getEtag())));
  }

  /**
   * Returns the markers of {@code prefix} that a direct writer wrote up to {@code cutoffSecond}.
   */
  public CompletableFuture<List<ObjectSummary>> findUnowned(String prefix, long cutoffSecond) {
    List<String> keys = MarkerRows.getMarkerKeys(prefix);
    long since = rows.index().getLatestTimestamp();
    return rows.findOwned(keys)
        .thenCompose(
            owned ->
                Futures.mapAll(
                    keys.stream().filter(key -> !owned.containsKey(key)).toList(),
                    probe::findObject))
        .thenCompose(
            found ->
                filter.filterObjects(
                    found.stream().flatMap(Optional::stream).toList(), cutoffSecond, since));
  }
}
