package io.listguard.server.bucket.write;

import io.listguard.server.bucket.ReconcilerConfig;
import io.listguard.server.bucket.proto.Claim;
import io.listguard.server.bucket.rows.StagingKeys;
import io.listguard.server.index.format.DirectoryIds;
import io.listguard.server.namespace.StoreTime;
import io.listguard.server.namespace.StoreView;

/**
 * The rules for a final copy: an upload's copy whose only request was acknowledged. Its entry may
 * switch to it before the claim has settled (journal/1110-final-copies.md).
 *
 * <p>Invariant: at that switch the store shows the copy, and applies no request of the claim any
 * more. If a proxy has repeated the request, both versions have the same bytes and ETag, and both
 * precede every later DELETE of the key.
 */
final class FinalCopies {
  private FinalCopies() {}

  /** The caller also checks that the store's client has not repeated the request. */
  static boolean isFinal(ClaimAttempt sent) {
    Claim claim = sent.claim();
    return claim.getAcknowledged()
        && claim.getAttemptCount() == 1
        && claim.getFenced()
        && !DirectoryIds.isBacked(claim.getWrite().getDirectoryId())
        && StagingKeys.isNaturalKey(sent.key())
        && StagingKeys.isStagingKey(sent.source().getObjectKey())
        && claim.getEtag().equals(StoreView.getObjectEtag(sent.source()));
  }

  /** Returns the second after which the store's clock allows the switch of a final copy. */
  static long getSwitchSecond(ReconcilerConfig config, Claim claim, StoreTime acknowledged) {
    return Math.max(
        acknowledged.latestSecond() + config.getLagSeconds() + config.clockMargin().toSeconds(),
        config.getLatestWriteSecond(claim.getDeadlineEpochSecond()));
  }
}
