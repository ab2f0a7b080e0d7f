package io.listguard.client;

import io.listguard.protocol.RequestException;
import io.listguard.protocol.wire.ErrorCode;
import java.util.concurrent.CompletableFuture;

/**
 * A rename that also replaces a directory with children. Only one of its mutations is applied.
 *
 * @param createParents whether to create the missing parents of {@code destination}
 */
record Replacement(
    NamespaceClient namespace, String source, String destination, boolean createParents) {
  /** Each further attempt needs other callers to remove the destination and to fill it again. */
  private static final int MAX_ATTEMPT_COUNT = 8;

  CompletableFuture<Void> replaceDestination() {
    return Calls.start(() -> renameOrReplace(1));
  }

  private CompletableFuture<Void> renameOrReplace(int attempt) {
    if (attempt > MAX_ATTEMPT_COUNT) {
      throw new RequestException(
          ErrorCode.CONCURRENT_CHANGE,
          "Other calls kept removing and creating " + destination + "; repeat the call");
    }
    return Calls.recover(
        applyBatch(new Batch().rename(source, destination, /* overwrite= */ true), createParents),
        ErrorCode.DIRECTORY_NOT_EMPTY,
        () ->
            Calls.recover(
                applyBatch(
                    new Batch()
                        .delete(destination, DeleteMode.RECURSIVE_DIRECTORY)
                        .rename(source, destination, /* overwrite= */ false),
                    /* withParents= */ false),
                ErrorCode.NOT_FOUND,
                () -> renameOrReplace(attempt + 1)));
  }

  private CompletableFuture<Void> applyBatch(Batch batch, boolean withParents) {
    return namespace.apply(Mutation.of(batch), withParents).thenRun(() -> {});
  }
}
