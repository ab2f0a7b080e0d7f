package io.listguard.server.namespace;

import io.listguard.server.index.proto.Slot;

/** What the index alone says about a path at one timestamp. */
public sealed interface Location {
  record Directory(IndexedDirectory directory) implements Location {}

  record File(Position position, Slot slot) implements Location {}

  /** Nothing is at the path. {@code underFile} says that an ancestor is a file. */
  record Absent(boolean underFile) implements Location {}

  /**
   * Only the store knows.
   *
   * @param boundary the first name on the path with an empty slot; its parent is merged
   * @param key the store key of the whole path
   */
  record Unindexed(Position boundary, String key) implements Location {}
}
