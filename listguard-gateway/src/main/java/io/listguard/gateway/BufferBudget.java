package io.listguard.gateway;

import io.listguard.s3api.S3Exception;

/** Bounds the memory of all uploads in progress. */
final class BufferBudget {
  private final long limit;
  private long used;

  BufferBudget(long limit) {
    this.limit = limit;
  }

  /** Changes one upload's reservation from {@code oldBytes} to {@code newBytes}, or throws. */
  synchronized void resize(long oldBytes, long newBytes) {
    if (newBytes > limit) {
      throw new S3Exception(
          S3Exception.Code.ENTITY_TOO_LARGE,
          "The part needs more than gateway.buffer-limit, " + limit + " bytes; use smaller parts");
    }
    if (used - oldBytes + newBytes > limit) {
      throw new S3Exception(S3Exception.Code.SLOW_DOWN, "The gateway's upload buffers are full");
    }
    used += newBytes - oldBytes;
  }
}
