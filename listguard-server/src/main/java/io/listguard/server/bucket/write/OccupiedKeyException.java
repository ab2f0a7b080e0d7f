package io.listguard.server.bucket.write;

/**
 * A claim's request was not applied because of the object at its key, which the resolver judges.
 */
final class OccupiedKeyException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  OccupiedKeyException(String key) {
    super("The store has an unexpected object at '" + key + "'");
  }
}
