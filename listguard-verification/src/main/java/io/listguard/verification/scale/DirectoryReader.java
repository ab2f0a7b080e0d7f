package io.listguard.verification.scale;

import java.util.concurrent.CompletableFuture;

/** One simulated client that lists directories through one of the product's interfaces. */
interface DirectoryReader {
  enum Interface {
    JAVA,
    HADOOP,
    GATEWAY
  }

  /** {@code byteCount} is the encoded size, or 0 if the interface hides it. */
  record Summary(long entryCount, long digest, long byteCount) {}

  /** Completes after the name, length and type of every entry were read. */
  CompletableFuture<Summary> listDirectory(String path);

  /** Makes the next listing of {@code path} a first listing. */
  void clearCache(String path);
}
