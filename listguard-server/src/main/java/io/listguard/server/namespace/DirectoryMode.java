package io.listguard.server.namespace;

/** Who writes the bucket's keys under a path. */
public enum DirectoryMode {
  /** Direct writers may write. Calls wait and make copies, so that no such write is lost. */
  SHARED,

  /** Only ListGuard writes, as {@code listguard adopt} has declared. A direct write is hidden. */
  EXCLUSIVE
}
