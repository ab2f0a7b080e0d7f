package io.listguard.server.bucket.write;

import io.listguard.protocol.wire.FileEntry;
import io.listguard.server.bucket.proto.Claim;
import io.listguard.server.index.coordinator.Transaction;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A store request that may be sent once its claim is committed with a new deadline.
 *
 * @param source the file to write; the default instance for a marker or a delete. If it has a
 *     {@code rename_epoch_second}, a later version of its natural key is not copied.
 * @param change adds the conditions of the claim, and the writes that go with it
 * @param failure why the request has failed, in the result of {@link ClaimSender#runAttempts}
 */
public record ClaimAttempt(
    String key,
    Claim claim,
    FileEntry source,
    Consumer<Transaction> change,
    @Nullable Throwable failure) {
  public ClaimAttempt(String key, Claim claim, FileEntry source, Consumer<Transaction> change) {
    this(key, claim, source, change, null);
  }

  /** Returns {@code file} as a source of which any version with its ETag may be copied. */
  public static FileEntry toSource(FileEntry file) {
    return file.getRenameEpochSecond() == 0
        ? file
        : file.toBuilder().clearRenameEpochSecond().build();
  }

  ClaimAttempt withFailure(Throwable cause) {
    return new ClaimAttempt(key, claim, source, change, cause);
  }

  ClaimAttempt withClaim(Claim.Builder replacement) {
    return new ClaimAttempt(key, replacement.build(), source, change);
  }
}
