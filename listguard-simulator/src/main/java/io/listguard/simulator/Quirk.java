package io.listguard.simulator;

/** A deviation from S3 that was observed on a real store (docs/operating/stores.md). */
public enum Quirk {
  /** Versioned MinIO, SeaweedFS: a common prefix stays listed after its last object is deleted. */
  EMPTY_PREFIXES,
  /** MinIO: the prefix of a listing of uploads matches only a whole key. */
  EXACT_UPLOAD_PREFIX,
  /** Swift, SeaweedFS: a multipart ETag never matches as the condition on a copy's source. */
  MULTIPART_ETAG_MISMATCH,
  /** Ceph 16: the conditions on a copy's source are ignored. */
  IGNORED_COPY_CONDITIONS,
  /** SeaweedFS: a backslash in a key becomes a slash. */
  BACKSLASH_AS_SLASH,
  /** MinIO: while the object {@code a} exists, no key under {@code a/} is listed. */
  OBJECT_HIDES_PREFIX,
  /** MinIO: a listing gets 400 if its prefix or start key has the component "." or "..". */
  REJECTED_DOT_COMPONENTS,
  /** SeaweedFS: a page is sorted name by name, which puts {@code a/b} before {@code a-}. */
  DIRECTORY_ORDER,
  /**
   * Amazon S3 itself, by its documentation: a multipart object has the date of its upload's start.
   */
  UPLOAD_START_DATE
}
