package io.listguard.server.reconciler;

import io.listguard.protocol.wire.FileEntry;
import io.listguard.server.index.coordinator.Transaction;
import io.listguard.server.index.proto.Slot;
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

  /** Returns the first attempt to write a file, or a marker, at an unowned {@code key}. */
  static ClaimAttempt createWrite(
      ReconcilerContext context,
      DirectoryView view,
      String name,
      String key,
      Consumer<Transaction> change) {
    Slot slot = view.getSlot(name);
    var write =
        Claim.Write.newBuilder()
            .setDirectoryId(view.directory().getId())
            .setName(name)
            .setSlotVersion(slot.getVersion());
    RowAddress owned = context.rowKeys().locateOwnershipRow(key);
    return new ClaimAttempt(
        key,
        Claim.newBuilder()
            .setId(
                CopyOrigin.ofFile(slot.getEntry()).createClaimId(context.scheduler().getRandom()))
            .setWrite(write)
            .build(),
        slot.getEntry().getFile(),
        change.andThen(owned::requireAbsent).andThen(owned::putEmpty));
  }
}
