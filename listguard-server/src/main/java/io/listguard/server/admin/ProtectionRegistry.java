package io.listguard.server.admin;

import io.listguard.common.Futures;
import io.listguard.protocol.NamespacePath;
import io.listguard.protocol.RequestException;
import io.listguard.protocol.wire.ErrorCode;
import io.listguard.protocol.wire.ProtectedPath;
import io.listguard.server.namespace.ProtectedPaths;
import io.listguard.server.ownership.ProtectionObjects;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Changes the protections in the index, and then in the bucket. */
public record ProtectionRegistry(ProtectedPaths paths, ProtectionObjects objects) {
  private static final Logger LOG = LoggerFactory.getLogger(ProtectionRegistry.class);

  /** Succeeds only once a restore would keep the protection. */
  public CompletableFuture<Void> protectPath(ProtectedPath request, long changeToken) {
    return paths
        .protect(request, changeToken)
        .thenCompose(
            unused ->
                objects
                    .putSnapshot()
                    .exceptionally(
                        failure -> {
                          throw new RequestException(
                              ErrorCode.OUTCOME_UNKNOWN,
                              "%s is protected, but a restore could lose that protection. Repeat the command once the bucket can be written: %s"
                                  .formatted(
                                      request.getPath(), Futures.unwrap(failure).getMessage()));
                        }));
  }

  /** Does not wait for the bucket, because a restore that misses the change is only stricter. */
  public CompletableFuture<Void> unprotectPath(NamespacePath path, long changeToken) {
    return paths
        .unprotect(path, changeToken)
        .thenRun(
            () -> {
              var unused =
                  objects
                      .putSnapshot()
                      .exceptionally(
                          failure -> {
                            LOG.warn(
                                "A restore could protect {} again: {}",
                                path,
                                Futures.unwrap(failure).getMessage());
                            return null;
                          });
            });
  }
}
