package io.listguard.server.namespace;

import io.listguard.objectstore.ListPage;
import io.listguard.protocol.wire.DirectoryEntry;
import io.listguard.server.transaction.proto.Removal;
import java.util.concurrent.CompletableFuture;

/** What the reconciler's rows add to the store's answers. */
public interface StoreRecords {
  /** The cutoff of a directory that is at its backing prefix. */
  long NO_CUTOFF = 0;

  /**
   * Returns {@code page} without the deleted objects, the objects dated after {@code cutoffSecond},
   * and the common prefixes that have no others.
   *
   * @param since a timestamp from before the store was asked
   */
  CompletableFuture<ListPage> filterPage(ListPage page, long cutoffSecond, long since);

  /** Returns whether a directory has a marker that a removal of {@code kind} must not delete. */
  CompletableFuture<Boolean> hasProtectedMarker(
      DirectoryEntry directory, Removal.Kind kind, long timestamp);
}
