package io.listguard.server.reconciler;

import io.listguard.server.reconciler.proto.Claim;

/** A claim whose effects the store shows. {@code row} grants the key, and may grant others too. */
record SettledClaim(String key, Claim claim, StoredRow row) {
  SettledClaim withClaim(Claim.Builder replacement) {
    return new SettledClaim(key, replacement.build(), row);
  }
}
