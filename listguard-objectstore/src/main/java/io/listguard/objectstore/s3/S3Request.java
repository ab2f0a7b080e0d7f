package io.listguard.objectstore.s3;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.listguard.objectstore.WriteMode;
import io.netty.handler.codec.http.HttpMethod;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** One request to the bucket, before encoding and signing. */
final class S3Request {
  final HttpMethod method;

  /** Empty for a request to the bucket itself. */
  final String key;

  final @Nullable Instant deadline;
  final SortedMap<String, String> parameters = new TreeMap<>();
  final SortedMap<String, String> headers = new TreeMap<>();
  ByteBuffer body = ByteBuffer.allocate(0);

  S3Request(HttpMethod method, String key, @Nullable Instant deadline) {
    this.method = method;
    this.key = key;
    this.deadline = deadline;
  }

  /** Adds a query parameter, unless {@code value} is null. */
  @CanIgnoreReturnValue
  S3Request addParameter(String name, @Nullable Object value) {
    if (value != null) {
      parameters.put(name, value.toString());
    }
    return this;
  }

  /** Adds a header with a lower-case {@code name}, unless {@code value} is null. */
  @CanIgnoreReturnValue
  S3Request addHeader(String name, @Nullable String value) {
    if (value != null) {
      headers.put(name, value);
    }
    return this;
  }

  @CanIgnoreReturnValue
  S3Request addHeaders(Map<String, String> values) {
    headers.putAll(values);
    return this;
  }

  @CanIgnoreReturnValue
  S3Request setBody(ByteBuffer content) {
    body = content.slice();
    return this;
  }

  @CanIgnoreReturnValue
  S3Request setWriteMode(WriteMode mode) {
    return addHeader("if-none-match", mode == WriteMode.CREATE ? "*" : null);
  }

  boolean isConditionalMutation() {
    return isMutation()
        && (headers.containsKey("if-match") || headers.containsKey("if-none-match"));
  }

  boolean isMutation() {
    return !method.equals(HttpMethod.GET) && !method.equals(HttpMethod.HEAD);
  }

  @Override
  public String toString() {
    return method + " '" + key + "'";
  }
}
