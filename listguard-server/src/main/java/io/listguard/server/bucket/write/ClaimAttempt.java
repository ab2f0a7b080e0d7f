package io.listguard.server.bucket.write;

import io.listguard.protocol.wire.FileEntry;
import io.listguard.server.bucket.proto.Claim;
import io.listguard.server.index.coordinator.Transaction;
import java.util.function.Consumer;

/**
 * A store request that may be sent once its claim is committed with a new deadline.
 *
 * @param source the file to write; the default instance for a marker or a delete
 * @param change adds the conditions of the claim, and the writes that go with it
 */
public record ClaimAttempt(
    String key, Claim claim, FileEntry source, Consumer<Transaction> change) {
  ClaimAttempt withClaim(Claim.Builder replacement) {
    return new ClaimAttempt(key, replacement.build(), source, change);
  }
}
