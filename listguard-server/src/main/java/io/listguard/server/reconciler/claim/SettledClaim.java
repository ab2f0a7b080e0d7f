package io.listguard.server.reconciler.claim;

import io.listguard.server.bucket.proto.Claim;
import io.listguard.server.bucket.rows.StoredRow;

/** A claim whose effects the store shows. {@code row} grants the key, and may grant others too. */
record SettledClaim(String key, Claim claim, StoredRow row) {
  SettledClaim withClaim(Claim.Builder replacement) {
    return new SettledClaim(key, replacement.build(), row);
  }
}
