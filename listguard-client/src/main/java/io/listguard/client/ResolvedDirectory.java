package io.listguard.client;

import io.listguard.protocol.NamespacePath;
import io.listguard.protocol.wire.DirectoryHandle;

/**
 * The directory that {@code path} once led to, and the incarnation in which its handle is valid.
 */
record ResolvedDirectory(NamespacePath path, DirectoryHandle handle, long incarnation) {}
