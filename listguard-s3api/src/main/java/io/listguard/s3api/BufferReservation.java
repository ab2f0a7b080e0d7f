package io.listguard.s3api;

/** The memory of one buffer, which is charged to a backend. */
final class BufferReservation {
  private final S3Backend backend;
  private long reservedBytes;

  BufferReservation(S3Backend backend) {
    this.backend = backend;
  }

  /** Throws {@link S3Exception} if the backend has too little memory. */
  synchronized void growTo(long byteCount) {
    if (byteCount > reservedBytes) {
      backend.resizeBuffer(reservedBytes, byteCount);
      reservedBytes = byteCount;
    }
  }

  synchronized void releaseMemory() {
    if (reservedBytes > 0) {
      backend.resizeBuffer(reservedBytes, 0);
      reservedBytes = 0;
    }
  }
}
