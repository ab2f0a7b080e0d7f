package io.listguard.server.reconciler;

import io.listguard.protocol.wire.FileEntry;
import io.listguard.server.index.coordinator.Transaction;
import io.listguard.server.reconciler.proto.Claim;
import java.util.function.Consumer;

/**
 * A store request that may be sent once its claim is committed with a new deadline.
 *
 * @param source the file to write; the default instance for a marker or a delete
 * @param change adds the conditions of the claim, and the writes that go with it
 */
record ClaimAttempt(String key, Claim claim, FileEntry source, Consumer<Transaction> change) {
  ClaimAttempt withClaim(Claim.Builder replacement) {
    return new ClaimAttempt(key, replacement.build(), source, change);
  }
}
