package io.listguard.server.importer;

import io.listguard.objectstore.ObjectSummary;
import io.listguard.protocol.NamespacePath;
import io.listguard.protocol.wire.Entry;
import io.listguard.protocol.wire.FallbackObject;
import io.listguard.protocol.wire.FallbackRequest;
import io.listguard.protocol.wire.OverlayResponse;
import io.listguard.server.bucket.proto.FallbackCopy;
import io.listguard.server.bucket.read.StoreProbe;
import io.listguard.server.bucket.rows.CopyEtags;
import io.listguard.server.bucket.rows.FallbackCopies;
import io.listguard.server.bucket.rows.RowFinder;
import io.listguard.server.namespace.KeyAbsence;
import io.listguard.server.namespace.Location;
import io.listguard.server.namespace.PathResolver;
import io.listguard.server.namespace.StoreRecords;
import io.listguard.server.namespace.StoreView;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongPredicate;

/** Answers a reader that has not found a file's version at its key with another object. */
public record FallbackFinder(RowFinder rowFinder, StoreProbe probe, PathResolver paths) {
  /** Returns another object with the bytes of the version that a reader has not found. */
  public CompletableFuture<OverlayResponse.Builder> findFallbackObject(FallbackRequest request) {
    if (request.getReadsAttributes()) {
      return findAttributeSource(request).thenApply(FallbackFinder::toResponse);
    }
    if (request.getFileEtag().isEmpty()) {
      return findFallbackCopy(request);
    }
    return new CopyEtags(rowFinder)
        .findCopyEtag(request.getObjectKey(), request.getFileEtag())
        .thenCompose(
            etag -> {
              if (etag.isEmpty()) {
                return findFallbackCopy(request);
              }
              FallbackObject copy =
                  FallbackObject.newBuilder()
                      .setObjectKey(request.getObjectKey())
                      .setObjectEtag(etag.get())
                      .build();
              return findFallbackCopy(request.toBuilder().setObjectEtag(etag.get()).build())
                  .thenApply(
                      response ->
                          response.hasFallbackObject()
                              ? response
                              : OverlayResponse.newBuilder().setFallbackObject(copy));
            });
  }

  /**
   * Returns a fallback copy of the version that a reader has not found. There is none if a direct
   * overwrite preceded the rename, because the file then has the newer bytes. A write while the
   * file was away from its key is no such overwrite.
   */
  private CompletableFuture<OverlayResponse.Builder> findFallbackCopy(FallbackRequest request) {
    String key = request.getObjectKey();
    return new FallbackCopies(rowFinder)
        .findCopies(List.of(key))
        .thenApply(
            copies ->
                FallbackCopies.selectLatest(
                    copies.get(key), copy -> copy.getSourceEtag().equals(request.getObjectEtag())))
        .thenCompose(
            found ->
                found.isEmpty() || found.get().getCutoffEpochSecond() == 0
                    ? CompletableFuture.completedFuture(toResponse(found))
                    : probe
                        .findObject(key)
                        .thenCompose(
                            shown ->
                                shown.isPresent() && hasLaterBytes(shown.get(), found.get())
                                    ? supersedes(shown.get(), found.get(), request)
                                    : CompletableFuture.completedFuture(false))
                        .thenApply(
                            superseded ->
                                superseded
                                    ? OverlayResponse.newBuilder().setSuperseded(true)
                                    : toResponse(found)));
  }

  /** Returns whether {@code object} is a version of the file of which {@code copy} was made. */
  private CompletableFuture<Boolean> supersedes(
      ObjectSummary object, FallbackCopy copy, FallbackRequest request) {
    long second = object.lastModified().getEpochSecond();
    boolean precedesRename = second <= copy.getCutoffEpochSecond();
    return rowFinder
        .index()
        .takeTimestamp()
        .thenCompose(timestamp -> paths.locate(NamespacePath.parse(request.getPath()), timestamp))
        .thenApply(
            location -> {
              if (!(location instanceof Location.File file
                  && file.slot().getEntry().getFile().getObjectKey().equals(object.key()))) {
                return precedesRename;
              }
              Entry entry = file.slot().getEntry();
              long renameSecond = file.position().parent().getRenameSecond(entry);
              // Without a rename, the entry may be that of another file at the old key.
              boolean followsReturn =
                  renameSecond != 0
                      && (file.position().hasKey(object.key()) || second <= renameSecond);
              return (precedesRename || followsReturn)
                  && !StoreView.isConcurrentWrite(entry.getFile(), object.etag(), second)
                  && !KeyAbsence.find(file.position(), entry).contains(second);
            });
  }

  private static OverlayResponse.Builder toResponse(Optional<FallbackCopy> found) {
    var response = OverlayResponse.newBuilder();
    found.ifPresent(
        copy ->
            response
                .getFallbackObjectBuilder()
                .setObjectKey(copy.getStagingKey())
                .setObjectEtag(copy.getStagingEtag()));
    return response;
  }

  private static boolean hasLaterBytes(ObjectSummary object, FallbackCopy copy) {
    return !object.etag().equals(copy.getSourceEtag()) && isLaterVersion(object, copy);
  }

  private static boolean isLaterVersion(ObjectSummary object, FallbackCopy copy) {
    long second = object.lastModified().getEpochSecond();
    return object.etag().equals(copy.getSourceEtag())
        ? second > copy.getSourceEpochSecond()
        : second >= copy.getSourceEpochSecond();
  }

  /**
   * Returns the fallback copy that has the attributes of a renamed file, also if it is back at its
   * key. That key may have a write of the same bytes that is no version of the file.
   */
  private CompletableFuture<Optional<FallbackCopy>> findAttributeSource(FallbackRequest request) {
    String key = request.getObjectKey();
    NamespacePath path = NamespacePath.parse(request.getPath());
    return new FallbackCopies(rowFinder)
        .findCopies(List.of(key))
        .thenCompose(
            rows -> {
              List<FallbackCopy> copies =
                  rows.get(key).stream()
                      .filter(copy -> copy.getSourceEtag().equals(request.getObjectEtag()))
                      .toList();
              return copies.isEmpty()
                  ? CompletableFuture.completedFuture(Optional.empty())
                  : rowFinder
                      .index()
                      .takeTimestamp()
                      .thenCompose(timestamp -> paths.locate(path, timestamp))
                      .thenCompose(
                          location ->
                              selectAttributeSource(
                                  key, key.equals(path.toKey()), location, copies));
            });
  }

  private CompletableFuture<Optional<FallbackCopy>> selectAttributeSource(
      String key, boolean atKey, Location location, List<FallbackCopy> copies) {
    if (location instanceof Location.File file
        && file.slot().getEntry().getFile().getObjectKey().equals(key)) {
      Entry entry = file.slot().getEntry();
      long renameSecond = file.position().parent().getRenameSecond(entry);
      KeyAbsence absence = KeyAbsence.find(file.position(), entry);
      return removeIfSuperseded(
          FallbackCopies.selectForFile(copies, entry, renameSecond, absence),
          second -> (atKey || second <= renameSecond) && !absence.contains(second));
    }
    boolean renamed =
        !atKey
            || (location instanceof Location.Unindexed unindexed
                && unindexed.boundary().parent().getCutoffSecond() != StoreRecords.NO_CUTOFF);
    // A file without an entry has the version that its directory's first rename covers.
    Optional<FallbackCopy> firstCopy =
        copies.stream()
            .filter(unused -> renamed)
            .max(
                Comparator.comparingLong(FallbackCopy::getSourceEpochSecond)
                    .thenComparingLong(copy -> -copy.getCutoffEpochSecond()));
    long cutoffSecond = firstCopy.map(FallbackCopy::getCutoffEpochSecond).orElse(0L);
    return removeIfSuperseded(firstCopy, second -> second <= cutoffSecond);
  }

  /**
   * Returns nothing if the store lists a later version of the file than {@code found}.
   *
   * @param isFileVersion tests the store's date of a write at the source key
   */
  private CompletableFuture<Optional<FallbackCopy>> removeIfSuperseded(
      Optional<FallbackCopy> found, LongPredicate isFileVersion) {
    if (found.isEmpty()) {
      return CompletableFuture.completedFuture(found);
    }
    FallbackCopy copy = found.get();
    return probe
        .findObject(copy.getSourceKey())
        .thenApply(
            shown ->
                shown.isPresent()
                        && isLaterVersion(shown.get(), copy)
                        && isFileVersion.test(shown.get().lastModified().getEpochSecond())
                    ? Optional.empty()
                    : found);
  }
}
