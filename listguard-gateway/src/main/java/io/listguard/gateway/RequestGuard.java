package io.listguard.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.hash.Hashing;
import io.listguard.client.GatewayClient;
import io.listguard.client.ListGuardClient;
import io.listguard.client.NotAppliedException;
import io.listguard.client.transport.RequestSender.ClusterTime;
import io.listguard.common.Futures;
import io.listguard.common.Scheduler;
import io.listguard.protocol.NamespacePath;
import io.listguard.protocol.RequestException;
import io.listguard.protocol.wire.ErrorCode;
import io.listguard.protocol.wire.MutationGuard;
import io.listguard.s3api.S3Backend.MutationContext;
import io.listguard.s3api.S3Exception;
import io.listguard.s3api.S3Operation;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one S3 request from undoing later calls, and from being applied twice.
 *
 * <p>Invariant: each mutation is conditional on its paths being unchanged since a timestamp from
 * the request's arrival, and is sent only while the client is connected. If that timestamp may be
 * late, an earlier one replaces it.
 */
final class RequestGuard {
  /** Well below the minimum history retention. */
  private static final Duration RENEWAL_INTERVAL = Duration.ofSeconds(20);

  /** Only an {@code exact} time is known to be from after the request was sent. */
  private record Arrival(ClusterTime time, boolean exact) {}

  private final ListGuardClient client;
  private final GatewayClient index;
  private final Scheduler scheduler;
  private final MutationContext context;
  private final String userId;
  private final CompletableFuture<Arrival> arrival;
  private volatile long renewedTimestamp;
  private volatile @Nullable NotAppliedException renewalRefusal;

  RequestGuard(
      ListGuardClient client,
      Scheduler scheduler,
      StallMonitor stalls,
      MutationContext context,
      String userId) {
    this.client = client.createDeferringView();
    this.index = client.getGatewayClient();
    this.scheduler = scheduler;
    this.context = context;
    this.userId = userId;
    if (context.age().compareTo(StallMonitor.MAX_DELAY) > 0) {
      // No timestamp from before the arrival is known any more.
      throw new S3Exception(
          S3Exception.Code.SERVICE_UNAVAILABLE,
          "The request waited too long for its authentication; repeat it");
    }
    ClusterTime knownTime = index.getKnownTime();
    long deadline = scheduler.nanoTime() + StallMonitor.MAX_DELAY.minus(context.age()).toNanos();
    ClusterTime timeBeforeStall = stalls.getTimeBeforeStall(context.age());
    arrival =
        timeBeforeStall != null
            ? completedFuture(new Arrival(timeBeforeStall, /* exact= */ false))
            : stalls
                .takeTimestamp()
                .thenApply(
                    time -> {
                      boolean exact = scheduler.nanoTime() - deadline < 0;
                      return new Arrival(exact ? time : knownTime, exact);
                    });
  }

  /** Returns the client for the request's further mutations, which {@link #awaitWaits} covers. */
  ListGuardClient getClient() {
    return client;
  }

  /** Returns {@code result} after one wait for all deletes and renames of the request. */
  <T> CompletableFuture<T> awaitWaits(CompletableFuture<T> result) {
    return result
        .handle((value, failure) -> null)
        .thenCompose(unused -> client.awaitDeferredWaitsAsync())
        .thenCompose(unused -> result);
  }

  /** A read that starts after this sees no state from before the guard's timestamp. */
  CompletableFuture<Void> awaitTimestamp() {
    return arrival.thenRun(() -> {});
  }

  /** Lets a write of the request's key take longer than the index keeps its history. */
  void scheduleRenewal(NamespacePath path) {
    Scheduler.Timer timer = scheduler.scheduleTimeout(RENEWAL_INTERVAL, () -> renewGuard(path));
    Futures.addCallback(context.end(), unused -> timer.cancel(), failure -> timer.cancel());
  }

  private void renewGuard(NamespacePath path) {
    var paths = MutationGuard.newBuilder().setWrittenPath(path.toString()).build();
    Futures.addCallback(
        arrival.thenCompose(unused -> index.checkGuard(createGuard(paths, isUnconditionalPut()))),
        timestamp -> {
          renewedTimestamp = timestamp;
          scheduleRenewal(path);
        },
        failure -> {
          if (failure instanceof NotAppliedException refusal
              && (refusal.getCode() == ErrorCode.SUPERSEDED
                  || refusal.getCode() == ErrorCode.CONCURRENT_CHANGE)) {
            renewalRefusal = refusal;
          } else {
            scheduleRenewal(path);
          }
        });
  }

  /** As {@link #applyMutation}, for a write of {@code path} whose content has {@code etag}. */
  CompletableFuture<String> applyWrite(
      NamespacePath path, String etag, Function<ListGuardClient, CompletableFuture<String>> write) {
    return applyMutation(
        MutationGuard.newBuilder().setWrittenPath(path.toString()),
        context.key(),
        isUnconditionalPut(),
        write,
        appliedEtag -> appliedEtag.isEmpty() ? etag : appliedEtag);
  }

  private boolean isUnconditionalPut() {
    return context.operation() != S3Operation.COMPLETE_UPLOAD
        && !context.conditional()
        && !context.key().endsWith("/");
  }

  /** As {@link #applyMutation}, for a delete of {@code key} that returns whether it existed. */
  CompletableFuture<Boolean> applyDelete(
      String key,
      boolean conditional,
      Function<ListGuardClient, CompletableFuture<Boolean>> delete) {
    return applyMutation(
        MutationGuard.newBuilder().setRemovedPath(NamespacePath.parse("/" + key).toString()),
        key,
        !conditional && !key.endsWith("/"),
        delete,
        unused -> true);
  }

  /**
   * Returns a client for a further step of an applied delete of {@code path}. Its mutations fail
   * with {@code CONCURRENT_CHANGE} if {@code path} has been created again.
   */
  ListGuardClient createFollowUpView(NamespacePath path) {
    var template = MutationGuard.newBuilder().setRemovedPath(path.toString()).build();
    return client.createGuardedView(() -> createGuard(template, /* unconditional= */ false));
  }

  /** As {@link #applyMutation}, for a rename. */
  CompletableFuture<Void> applyRename(
      NamespacePath source,
      NamespacePath destination,
      Function<ListGuardClient, CompletableFuture<Void>> rename) {
    return applyMutation(
            MutationGuard.newBuilder()
                .setRemovedPath(source.toString())
                .setWrittenPath(destination.toString()),
            context.key(),
            /* unconditional= */ false,
            guarded -> rename.apply(guarded).thenApply(unused -> true),
            unused -> true)
        .thenRun(() -> {});
  }

  /**
   * Passes a guarded client to {@code mutation}.
   *
   * @param supersededResult gives the result if an earlier attempt of the call was applied, from
   *     the ETag of its file, or if a later put has replaced this one's effect, from an empty
   *     string
   */
  private <T> CompletableFuture<T> applyMutation(
      MutationGuard.Builder paths,
      String key,
      boolean unconditional,
      Function<ListGuardClient, CompletableFuture<T>> mutation,
      Function<String, T> supersededResult) {
    long token = createRetryToken(key);
    MutationGuard template = paths.setRetryToken(token).build();
    CompletableFuture<T> result =
        arrival.thenCompose(
            unused -> {
              checkConnected();
              return mutation.apply(
                  client.createGuardedView(() -> createGuard(template, unconditional)));
            });
    return recoverAppliedCall(result, token, supersededResult);
  }

  /** The source of a retried copy may have changed since an attempt that was applied. */
  CompletableFuture<String> recoverAppliedCopy(CompletableFuture<String> etag) {
    return recoverAppliedCall(
        etag,
        createRetryToken(context.key()),
        appliedEtag -> appliedEtag.isEmpty() ? GatewayBucket.EMPTY_CONTENT_ETAG : appliedEtag);
  }

  /** Returns 0 if the request has no retry id. */
  private long createRetryToken(String key) {
    return context.retryId().isEmpty()
        ? 0
        : Hashing.sha256()
            .hashString(String.join("\0", userId, context.retryId(), key), UTF_8)
            .asLong();
  }

  private <T> CompletableFuture<T> recoverAppliedCall(
      CompletableFuture<T> result, long token, Function<String, T> supersededResult) {
    return Futures.recover(
        result,
        Exception.class,
        failure -> {
          boolean superseded =
              failure instanceof NotAppliedException refusal
                  && refusal.getCode() == ErrorCode.SUPERSEDED;
          CompletableFuture<Optional<String>> appliedEtag =
              token != 0 && (superseded || GatewayErrors.isClientError(failure))
                  ? index.findRetryToken(token)
                  : completedFuture(Optional.empty());
          return appliedEtag.thenCompose(
              etag ->
                  superseded || etag.isPresent()
                      ? completedFuture(supersededResult.apply(etag.orElse("")))
                      : result);
        });
  }

  private void checkConnected() {
    if (context.end().isDone()) {
      throw new RequestException(ErrorCode.UNAVAILABLE, "The client has disconnected");
    }
  }

  /** Requires that {@link #arrival} is complete. */
  private MutationGuard createGuard(MutationGuard template, boolean unconditional) {
    checkConnected();
    NotAppliedException refusal = renewalRefusal;
    if (refusal != null) {
      throw new RequestException(refusal.getCode(), String.valueOf(refusal.getMessage()));
    }
    ClusterTime time = arrival.join().time();
    if (time.timestamp() == 0 || time.incarnation() != index.getKnownTime().incarnation()) {
      throw new RequestException(
          ErrorCode.UNAVAILABLE, "The index was unavailable when the request arrived; repeat it");
    }
    return template.toBuilder()
        .setUnchangedSince(Math.max(time.timestamp(), renewedTimestamp))
        .setArrivalTimestamp(unconditional && arrival.join().exact() ? time.timestamp() : 0)
        .build();
  }
}
