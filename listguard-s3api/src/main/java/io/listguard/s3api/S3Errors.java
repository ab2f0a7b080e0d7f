package io.listguard.s3api;

import io.listguard.common.Futures;
import java.time.DateTimeException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Turns failures into error documents. */
final class S3Errors {
  private static final Logger LOG = LoggerFactory.getLogger(S3Errors.class);

  private S3Errors() {}

  static S3Exception convert(Throwable wrapped) {
    Throwable failure = Futures.unwrap(wrapped);
    if (failure instanceof S3Exception error) {
      return error;
    }
    if (failure instanceof IllegalArgumentException || failure instanceof DateTimeException) {
      return new S3Exception(
          S3Exception.Code.INVALID_ARGUMENT, String.valueOf(failure.getMessage()));
    }
    LOG.error("Request failed", failure);
    return new S3Exception(S3Exception.Code.INTERNAL_ERROR, "Internal error; see the server's log");
  }

  static XmlBuilder describe(XmlBuilder xml, S3Exception error) {
    return xml.add("Code", error.getCode().getWireName())
        .add(
            "Message",
            XmlBuilder.INVALID_CHARACTERS.replaceFrom(String.valueOf(error.getMessage()), '?'));
  }
}
