package io.listguard.server.reconciler.copy;

import io.listguard.protocol.wire.Entry;
import io.listguard.server.bucket.proto.FallbackCopy;
import io.listguard.server.bucket.rows.FallbackCopies;
import io.listguard.server.bucket.write.ClaimSender;
import io.listguard.server.namespace.StoreView;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Copies objects to staging keys, before a producer or an early DELETE can destroy them. */
public record FallbackCopier(FallbackCopies fallbacks, ClaimSender sender) {
  /** A file at a natural key, and the {@code FallbackCopy.cutoff_epoch_second} of its copy. */
  public record Source(Entry file, long cutoffSecond) {
    private String getKey() {
      return file.getFile().getObjectKey();
    }

    /** LIST and HEAD may round one date differently. */
    private boolean isPreservedBy(FallbackCopy copy) {
      return copy.getSourceEtag().equals(StoreView.getObjectEtag(file.getFile()))
          && copy.getSourceEpochSecond() + 1 >= StoreView.getObjectSecond(file)
          && copy.getCutoffEpochSecond() >= cutoffSecond;
    }
  }

  /**
   * Copies each of {@code sources} that has no copy, and completes when the requests have ended.
   * Concurrent attempts of one request make their own copies, so none depends on another's node.
   */
  public CompletableFuture<Void> copyObjects(List<Source> sources) {
    return fallbacks
        .findCopies(sources.stream().map(Source::getKey).toList())
        .thenCompose(
            copies ->
                sender.runAttempts(
                    sources.stream()
                        .filter(
                            source ->
                                copies.get(source.getKey()).stream()
                                    .noneMatch(source::isPreservedBy))
                        .map(
                            source ->
                                List.of(
                                    sender.createFallback(source.file(), source.cutoffSecond())))
                        .toList()))
        .thenRun(() -> {});
  }
}
