package io.listguard.server.ownership;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.listguard.common.Futures;
import io.listguard.objectstore.ObjectSummary;
import io.listguard.protocol.wire.OwnershipTerms;
import io.listguard.protocol.wire.ProtectedPath;
import io.listguard.protocol.wire.ProtectedPathList;
import io.listguard.protocol.wire.TokenList;
import io.listguard.server.bucket.ReconcilerConfig;
import io.listguard.server.bucket.rows.ReconcilerKeys;
import io.listguard.server.index.coordinator.Index;
import io.listguard.server.index.format.Rows;
import io.listguard.server.index.format.Table;
import io.listguard.server.ownership.OwnershipObjects.Listing;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Copies the protected paths and the revocations into the ownership object, for a restore.
 *
 * <p>Invariant: the object of a revocation, or a snapshot of the protections, is deleted only once
 * every takeover, and every later version of the ownership object, will have that revocation, or
 * protections at least as recent.
 */
record AccessRules(ReconcilerConfig config, Index index, OwnershipObjects objects) {
  /**
   * Returns {@code required} with the current rules.
   *
   * @param recorded the revocations of the ownership object's version in {@code listing}
   */
  CompletableFuture<OwnershipTerms> updateTerms(
      OwnershipTerms required, List<String> recorded, Listing listing) {
    return readRow(Table.TOKENS)
        .thenApply(row -> Rows.parse(TokenList.parser(), row.orElse(null)).getRevokedIdsList())
        .thenCompose(ids -> collectRevocations(ids, required, recorded, listing))
        .thenCompose(
            revocations ->
                collectProtections(required, listing)
                    .thenApply(
                        protections ->
                            required.toBuilder()
                                .clearRevocations()
                                .addAllRevocations(
                                    OwnershipObjects.getUnion(
                                        required.getRevocationsList(), revocations))
                                .clearProtectedPaths()
                                .addAllProtectedPaths(protections)
                                .build()));
  }

  /** A revocation of the index has no object if an earlier release made it, or it was recorded. */
  private CompletableFuture<List<String>> collectRevocations(
      List<String> revokedIds, OwnershipTerms required, List<String> recorded, Listing listing) {
    // Only this cluster's revocations and its predecessors' can have objects.
    if (revokedIds.isEmpty() && required.getPredecessorsCount() == 0) {
      return completedFuture(List.of());
    }
    List<String> indexed =
        Lists.transform(
            revokedIds, id -> RevocationObjects.formatRevocation(config.secretFingerprint(), id));
    return RevocationObjects.listRevocations(objects.probe())
        .thenCompose(
            listed ->
                deleteRecorded(listed, recorded, listing)
                    .thenApply(unused -> OwnershipObjects.getUnion(listed, indexed)));
  }

  private CompletableFuture<List<ProtectedPath>> collectProtections(
      OwnershipTerms required, Listing listing) {
    return readRow(Table.PROTECTED_PATHS)
        .thenCompose(
            row -> {
              List<ProtectedPath> indexed =
                  Rows.parse(ProtectedPathList.parser(), row.orElse(null)).getPathsList();
              // Only this cluster's changes and its predecessors' can have snapshots.
              return (row.isPresent() || required.getPredecessorsCount() > 0)
                      && indexed.equals(required.getProtectedPathsList())
                      && isSettledOwner(listing)
                  ? deleteSnapshots(listing).thenApply(unused -> indexed)
                  : completedFuture(indexed);
            });
  }

  /** A node that read the index before a recent snapshot may still write the ownership object. */
  private CompletableFuture<Void> deleteSnapshots(Listing listing) {
    return ProtectionObjects.listSnapshots(objects.probe())
        .thenCompose(
            snapshots ->
                Futures.runAll(
                    snapshots.stream().filter(snapshot -> isSettled(snapshot, listing)).toList(),
                    snapshot -> objects.store().deleteObject(snapshot.key(), null)));
  }

  private boolean isSettledOwner(Listing listing) {
    return listing.others().isEmpty()
        && listing.own().filter(own -> isSettled(own, listing)).isPresent();
  }

  /**
   * A node that read an earlier version did so within a lag bound of this one. It has written its
   * own object, or another version, within three request windows, which {@code listing} would show.
   */
  private boolean isSettled(ObjectSummary object, Listing listing) {
    Duration minAge =
        config
            .lagBound()
            .plus(config.clockMargin())
            .multipliedBy(2)
            .plus(config.getRequestWindow().multipliedBy(3));
    return !object.lastModified().plus(minAge).isAfter(listing.startTime());
  }

  private CompletableFuture<Void> deleteRecorded(
      List<String> listed, List<String> recorded, Listing listing) {
    if (!isSettledOwner(listing)) {
      return completedFuture(null);
    }
    var revocations = ImmutableSet.copyOf(recorded);
    return Futures.runAll(
        listed.stream().filter(revocations::contains).toList(),
        revocation -> objects.store().deleteObject(RevocationObjects.PREFIX + revocation, null));
  }

  private CompletableFuture<Optional<ByteString>> readRow(Table table) {
    return index
        .takeTimestamp()
        .thenCompose(
            now -> index.getRow(ReconcilerKeys.GLOBAL_PARTITION, table.newKey().build(), now));
  }
}
