package io.listguard.s3api;

import com.google.common.base.CaseFormat;

/** An error response of the S3 protocol. */
public final class S3Exception extends RuntimeException {
  /** S3's error codes with their HTTP status. */
  public enum Code {
    ACCESS_DENIED(403),
    BAD_DIGEST(400),
    ENTITY_TOO_LARGE(400),
    ENTITY_TOO_SMALL(400),
    INCOMPLETE_BODY(400),
    INTERNAL_ERROR(500),
    INVALID_ACCESS_KEY_ID(403),
    INVALID_ARGUMENT(400),
    INVALID_DIGEST(400),
    INVALID_OBJECT_STATE(403),
    INVALID_PART(400),
    INVALID_PART_NUMBER(416),
    INVALID_PART_ORDER(400),
    INVALID_RANGE(416),
    INVALID_REQUEST(400),
    INVALID_STORAGE_CLASS(400),
    INVALID_TAG(400),
    KEY_TOO_LONG_ERROR(400),
    MALFORMED_X_M_L(400),
    METADATA_TOO_LARGE(400),
    MISSING_CONTENT_LENGTH(411),
    NO_SUCH_BUCKET(404),
    NO_SUCH_KEY(404),
    NO_SUCH_UPLOAD(404),
    NOT_IMPLEMENTED(501),
    PRECONDITION_FAILED(412),
    REQUEST_TIME_TOO_SKEWED(403),
    REQUEST_TIMEOUT(400),
    SERVICE_UNAVAILABLE(503),
    SIGNATURE_DOES_NOT_MATCH(403),
    SLOW_DOWN(503),
    /** Closes the connection without a response. */
    NO_RESPONSE(0);

    private final int httpStatus;

    Code(int httpStatus) {
      this.httpStatus = httpStatus;
    }

    public int getHttpStatus() {
      return httpStatus;
    }

    String getWireName() {
      return CaseFormat.UPPER_UNDERSCORE.to(CaseFormat.UPPER_CAMEL, name());
    }
  }

  private final Code code;

  public S3Exception(Code code, String message) {
    super(message, null, /* enableSuppression= */ false, /* writableStackTrace= */ false);
    this.code = code;
  }

  public Code getCode() {
    return code;
  }
}
