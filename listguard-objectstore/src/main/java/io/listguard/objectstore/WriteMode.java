package io.listguard.objectstore;

/** What a write does to an object that is already at its key. */
public enum WriteMode {
  REPLACE,
  /** Sends the condition {@code If-None-Match: *}. See {@link ObjectStore}. */
  CREATE
}
