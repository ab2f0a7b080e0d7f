package io.listguard.client;

import io.listguard.protocol.NamespacePath;
import io.listguard.protocol.wire.DirectoryHandle;

/**
 * The directory that {@code path} once led to, and the incarnation in which its handle is valid.
 *
 * @param missingCount if not 0, {@code path} did not exist, and {@code handle} is that of its
 *     nearest ancestor, which is this many levels higher
 */
record ResolvedDirectory(
    NamespacePath path, DirectoryHandle handle, long incarnation, int missingCount) {
  ResolvedDirectory(NamespacePath path, DirectoryHandle handle, long incarnation) {
    this(path, handle, incarnation, /* missingCount= */ 0);
  }

  ResolvedDirectory toMissingChild(NamespacePath child) {
    return new ResolvedDirectory(child, handle, incarnation, missingCount + 1);
  }
}
