package io.listguard.s3api;

import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.HttpHeaders;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** A response whose body is either {@code document} or {@code range} of {@code source}. */
final class S3Response {
  final int status;
  final HttpHeaders headers = new DefaultHttpHeaders();
  final byte[] document;
  S3Backend.@Nullable ObjectReader source;
  ByteRange range;

  /** Runs once the body has been sent or has failed. */
  Runnable bufferRelease = () -> {};

  BooleanSupplier isMemoryLow = () -> false;

  S3Response(int status) {
    this(status, new byte[0]);
  }

  S3Response(int status, byte[] document) {
    this.status = status;
    this.document = document;
    this.range = new ByteRange(0, document.length);
  }

  static String quoteEtag(String etag) {
    return '"' + etag + '"';
  }
}
