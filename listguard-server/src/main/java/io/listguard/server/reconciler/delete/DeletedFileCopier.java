package io.listguard.server.reconciler.delete;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Lists;
import io.listguard.common.ConcurrencyLimiter;
import io.listguard.common.Futures;
import io.listguard.objectstore.ObjectHead;
import io.listguard.objectstore.ObjectMetadata;
import io.listguard.objectstore.ObjectStoreException;
import io.listguard.protocol.wire.Entry;
import io.listguard.protocol.wire.FileEntry;
import io.listguard.server.bucket.read.StoreProbe;
import io.listguard.server.bucket.write.ClaimAttempt;
import io.listguard.server.index.common.Coalescer;
import io.listguard.server.namespace.StoreView;
import io.listguard.server.reconciler.copy.FallbackCopier;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Makes the fallback copies that precede early DELETEs. Concurrent calls with a few small files
 * share their claims, in whichever directories they are. Thread-safe.
 */
public final class DeletedFileCopier {
  private static final Duration MAX_BATCH_DELAY = Duration.ofMillis(200);

  /** The calls of a batch wait for each other's copies. */
  private static final long MAX_BATCHED_FILE_BYTES = 16 << 20;

  private static final int MAX_BATCHED_FILE_COUNT = 128;

  private record Request(
      List<FallbackCopier.Source> sources, Duration timeout, CompletableFuture<Void> result) {}

  private final FallbackCopier copier;
  private final StoreProbe probe;
  private final Coalescer<Request> batches;

  public DeletedFileCopier(FallbackCopier copier) {
    this.copier = copier;
    // With its own permits, no client waits behind the reads of the backlog.
    probe =
        new StoreProbe(
            copier.scheduler(),
            copier.probe().store(),
            new ConcurrencyLimiter(copier.scheduler(), copier.config().getInitialStoreRequests()),
            copier.probe().listedKeyBuffer());
    batches =
        new Coalescer<>(
            copier.scheduler(), /* undelayedBatchCount= */ 1, MAX_BATCH_DELAY, this::copyBatch);
  }

  /** Copies the objects that {@code deletes} remove, and retries for about {@code timeout}. */
  CompletableFuture<Void> copyObjects(List<ClaimAttempt> deletes, Duration timeout) {
    return Futures.mapAll(deletes, this::findFile)
        .thenCompose(
            found -> {
              List<FallbackCopier.Source> sources =
                  found.stream()
                      .flatMap(Optional::stream)
                      .map(file -> new FallbackCopier.Source(file, /* cutoffSecond= */ 0))
                      .toList();
              if (sources.isEmpty()) {
                return completedFuture(null);
              }
              var request = new Request(sources, timeout, new CompletableFuture<>());
              if (sources.size() > MAX_BATCHED_FILE_COUNT
                  || sources.stream()
                      .anyMatch(
                          source -> source.file().getFile().getLength() > MAX_BATCHED_FILE_BYTES)) {
                return copyBatch(List.of(request));
              }
              batches.add(request);
              return request.result();
            });
  }

  private CompletableFuture<Void> copyBatch(List<Request> requests) {
    List<Duration> timeouts = Lists.transform(requests, Request::timeout);
    CompletableFuture<Void> copied =
        copier
            .copyObjects(
                requests.stream()
                    .flatMap(request -> request.sources().stream())
                    .distinct()
                    .toList(),
                /* takeoverDelay= */ Collections.min(timeouts).dividedBy(2),
                /* retryDuration= */ Collections.max(timeouts))
            .lastRound();
    requests.forEach(request -> Futures.forward(copied, request.result()));
    return copied;
  }

  /** Returns the file that {@code attempt} deletes. A release does not record its length. */
  private CompletableFuture<Optional<Entry>> findFile(ClaimAttempt attempt) {
    return ObjectStoreException.recover(
            probe.findHead(attempt.key()),
            ObjectStoreException.Kind.REJECTED,
            rejection -> completedFuture(Optional.empty()))
        .thenApply(
            found ->
                found
                    .filter(head -> head.summary().etag().equals(attempt.claim().getEtag()))
                    .map(head -> describeFile(head, attempt.source())));
  }

  /**
   * Returns the file with the attributes that its copy needs, unless it has tags. Open readers need
   * no ACL.
   *
   * @param known the file's entry, which alone has its encryption context, or the default instance
   */
  private static Entry describeFile(ObjectHead head, FileEntry known) {
    Entry.Builder file = StoreView.toFile(head.summary(), head.metadata()).toBuilder();
    String context = known.getHeadersOrDefault(ObjectMetadata.ENCRYPTION_CONTEXT, "");
    if (head.tagCount() > 0 || !context.isEmpty()) {
      file.getFileBuilder().putAllHeaders(known.getHeadersMap());
    } else {
      file.getFileBuilder()
          .putAllHeaders(head.metadata().withHeaders(head.verbatimHeaders()).headers())
          .setHasAllAttributes(true);
    }
    return file.build();
  }
}
