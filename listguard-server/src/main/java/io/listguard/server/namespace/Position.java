package io.listguard.server.namespace;

import io.listguard.protocol.NamespacePath;
import io.listguard.server.index.format.SlotKey;

/** A name in a resolved directory. */
public record Position(IndexedDirectory parent, String name) {
  public SlotKey toSlotKey() {
    return new SlotKey(parent.getId(), name);
  }

  public NamespacePath toPath() {
    return parent.path().resolve(name);
  }

  /** Returns whether {@code objectKey} is the natural key of a file at this position. */
  public boolean hasKey(String objectKey) {
    return objectKey.endsWith(name) && objectKey.equals(toPath().toKey());
  }
}
