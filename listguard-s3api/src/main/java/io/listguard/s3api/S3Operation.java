package io.listguard.s3api;

/** The supported request types. */
public enum S3Operation {
  GET,
  HEAD,
  GET_TAGS,
  LIST,
  LIST_UPLOADS,
  LIST_BUCKETS,
  HEAD_BUCKET,
  GET_LOCATION,
  GET_VERSIONING,
  PUT,
  COPY,
  RENAME,
  DELETE,
  DELETE_OBJECTS,
  CREATE_UPLOAD,
  UPLOAD_PART,
  COPY_PART,
  COMPLETE_UPLOAD,
  ABORT_UPLOAD;

  public boolean isMutation() {
    return compareTo(PUT) >= 0;
  }
}
