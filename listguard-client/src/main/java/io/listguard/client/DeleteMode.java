package io.listguard.client;

/** What a delete may remove. On anything else it fails and removes nothing. */
public enum DeleteMode {
  FILE,
  EMPTY_DIRECTORY,
  FILE_OR_EMPTY_DIRECTORY,
  /** A file, or a directory with everything under it, in one atomic step. */
  RECURSIVE,
  /** As {@link #RECURSIVE}, but not a file. */
  RECURSIVE_DIRECTORY
}
