package io.listguard.server.reconciler.claim;

import io.listguard.server.bucket.proto.Claim;
import io.listguard.server.bucket.rows.StoredRow;

/**
 * A claim whose effects the store shows. {@code row} grants the key, and may grant others too.
 *
 * @param allowsOnlySwitch whether the claim is a final copy whose visibility delay has not passed
 */
record SettledClaim(String key, Claim claim, StoredRow row, boolean allowsOnlySwitch) {
  SettledClaim(String key, Claim claim, StoredRow row) {
    this(key, claim, row, /* allowsOnlySwitch= */ false);
  }

  SettledClaim withClaim(Claim.Builder replacement) {
    return new SettledClaim(key, replacement.build(), row, allowsOnlySwitch);
  }
}
