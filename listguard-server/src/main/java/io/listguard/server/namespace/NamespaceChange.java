package io.listguard.server.namespace;

import io.listguard.protocol.wire.Entry;
import io.listguard.server.index.format.SlotKey;
import io.listguard.server.index.proto.Removal;

/** One effect of a transaction on the namespace. */
public sealed interface NamespaceChange {
  /** A client created a file or a directory. It replaced any tombstone at {@code position}. */
  record Created(Position position, Entry entry) implements NamespaceChange {}

  /**
   * A directory was created at, or renamed to, a shared path in a merged directory. It hides the
   * objects under that path, which the store may have had up to {@code epochSecond} without listing
   * them.
   */
  record PrefixHidden(Position position, long directoryId, long epochSecond)
      implements NamespaceChange {}

  /** A file or directory that existed only in the store got an entry. */
  record Adopted(SlotKey slot, Entry entry) implements NamespaceChange {}

  /** An entry was deleted, which left a tombstone, or another entry is about to replace it. */
  record Removed(Position position, Entry entry, Removal removal, boolean replaced)
      implements NamespaceChange {}

  /** An entry was renamed, which left a tombstone at {@code source}. */
  record Moved(Position source, Position destination, Entry entry, Removal removal)
      implements NamespaceChange {}
}
