package io.listguard.client;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Lists;
import io.listguard.client.transport.RequestSender;
import io.listguard.client.transport.RequestSender.ClusterTime;
import io.listguard.client.transport.RetryPolicy;
import io.listguard.common.Futures;
import io.listguard.common.Scheduler;
import io.listguard.protocol.NamespacePath;
import io.listguard.protocol.RequestException;
import io.listguard.protocol.wire.Entry;
import io.listguard.protocol.wire.ErrorCode;
import io.listguard.protocol.wire.FallbackRequest;
import io.listguard.protocol.wire.LookupRequest;
import io.listguard.protocol.wire.ModeChange;
import io.listguard.protocol.wire.MutationGuard;
import io.listguard.protocol.wire.OverlayRequest;
import io.listguard.protocol.wire.OverlayResponse;
import io.listguard.protocol.wire.Request;
import io.listguard.protocol.wire.RequestId;
import io.listguard.protocol.wire.ResolveRequest;
import io.listguard.protocol.wire.Response;
import io.listguard.protocol.wire.UnlistedDelete;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Lookups and mutations.
 *
 * <p>Invariant: a mutation gets a new request id only after the previous id is known not to have
 * been applied, so one call applies it at most once.
 */
final class NamespaceClient {
  private static final int MAX_TIMEOUTS_PER_MEMORY_WAIT = 10;
  private static final Duration INITIAL_MEMORY_DELAY = Duration.ofMillis(500);

  /** A larger batch adds to it, because each attempt sends the whole batch again. */
  private static final Duration MAX_MEMORY_DELAY = Duration.ofSeconds(1);

  private static final Duration MAX_TIMESTAMP_AGE = Duration.ofSeconds(30);
  private static final int MAX_CONCURRENT_RESOLUTIONS = 128;

  /** Only a call whose own deadline is not earlier may wait for {@code end}. */
  private record PendingCreation(long deadline, CompletableFuture<Void> end) {}

  private final RequestSender sender;
  private final Scheduler scheduler;
  private final HandleCache handles;
  private final boolean guarded;
  private final Map<NamespacePath, PendingCreation> pendingCreations;

  NamespaceClient(RequestSender sender) {
    this.sender = sender;
    this.scheduler = sender.getScheduler();
    handles = new HandleCache();
    guarded = false;
    pendingCreations = new ConcurrentHashMap<>();
  }

  /** Shares the caches of {@code origin}. */
  NamespaceClient(RequestSender sender, NamespaceClient origin) {
    this(sender, origin, origin.guarded);
  }

  /**
   * If {@code sender} adds a guard to each mutation, set {@code guarded}. A mutation then creates
   * its missing parents in its own transaction.
   */
  NamespaceClient(RequestSender sender, NamespaceClient origin, boolean guarded) {
    this.sender = sender;
    this.guarded = guarded;
    scheduler = origin.scheduler;
    handles = origin.handles;
    pendingCreations = origin.pendingCreations;
  }

  CompletableFuture<Entry> lookup(NamespacePath path) {
    return sender
        .send(Request.newBuilder().setLookup(LookupRequest.newBuilder().setPath(path.toString())))
        .thenApply(reply -> reply.message().getLookup());
  }

  CompletableFuture<Boolean> checkExists(NamespacePath path) {
    return Calls.recover(
        lookup(path).thenApply(unused -> true), ErrorCode.NOT_FOUND, () -> completedFuture(false));
  }

  /** As {@link #checkExists}. The handle of a directory at {@code path} is cached afterwards. */
  CompletableFuture<Boolean> resolveIfExists(NamespacePath path) {
    return Futures.recover(
        resolveDirectory(path, /* createMissing= */ false).thenApply(unused -> true),
        RequestException.class,
        failure ->
            switch (failure.getCode()) {
              case NOT_FOUND -> completedFuture(false);
              case NOT_A_DIRECTORY, PERMISSION_DENIED -> checkExists(path);
              default -> throw failure;
            });
  }

  /** Returns the directory that {@code path} leads to at some instant during the call. */
  CompletableFuture<ResolvedDirectory> resolveDirectory(NamespacePath path, boolean createMissing) {
    return resolve(path, createMissing, sender.createDeadline());
  }

  /** Returns the directory that the parent of {@code path} leads to, or has recently led to. */
  CompletableFuture<ResolvedDirectory> resolveParent(NamespacePath path) {
    return resolveThroughCache(
            List.of(path.getParent()),
            unused -> List.of(),
            /* createMissing= */ false,
            sender.createDeadline())
        .thenApply(resolved -> resolved.get(0));
  }

  /** Resolves the parent of {@code path}, and fails if a file cannot be committed there now. */
  CompletableFuture<ResolvedDirectory> resolveParentIfWritable(
      NamespacePath path, CreateOptions options) {
    Consumer<Entry> check =
        existing -> {
          if (existing.hasDirectory()) {
            throw new RequestException(ErrorCode.IS_A_DIRECTORY, path + " is a directory");
          }
          if (!options.overwrite()) {
            throw new RequestException(ErrorCode.ALREADY_EXISTS, path + " already exists");
          }
        };
    return resolve(
        path.getParent(),
        ResolveRequest.newBuilder().setChildName(path.getName()),
        check,
        options.createParents(),
        sender.createDeadline());
  }

  CompletableFuture<ResolvedDirectory> createDirectory(NamespacePath path) {
    return createDirectory(path, /* createParents= */ false, sender.createDeadline());
  }

  private CompletableFuture<ResolvedDirectory> createDirectory(
      NamespacePath path, boolean createParents, long deadline) {
    path.checkCreatable();
    return resolveAndApply(Mutation.createDirectory(path), createParents, deadline)
        .thenApply(
            response ->
                handles.add(
                    new ResolvedDirectory(
                        path,
                        response.getMutation().getCreatedDirectory(),
                        response.getIncarnation())));
  }

  /** Creates the missing directories of {@code path}, with the likelier request first. */
  CompletableFuture<ResolvedDirectory> createDirectories(NamespacePath path) {
    boolean probablyAbsent =
        !path.isRoot() && handles.get(path) == null && handles.get(path.getParent()) != null;
    return probablyAbsent
        ? createUnlessPresent(path, sender.createDeadline())
        : resolveDirectory(path, /* createMissing= */ true);
  }

  /** Applies {@code mutation} in the directories that its paths lead to during the call. */
  CompletableFuture<Response> apply(Mutation mutation, boolean createParents) {
    return applyWhenAdmitted(mutation, createParents, scheduler.nanoTime(), 0);
  }

  /** The time for which a batch waits behind other batches does not count toward its timeout. */
  private CompletableFuture<Response> applyWhenAdmitted(
      Mutation mutation, boolean createParents, long startNanos, int attempt) {
    long deadline = sender.createDeadline() + mutation.getProcessingTime().toNanos();
    long maxWaitNanos = (deadline - scheduler.nanoTime()) * MAX_TIMEOUTS_PER_MEMORY_WAIT;
    CompletableFuture<Response> applied = resolveAndApply(mutation, createParents, deadline);
    return !mutation.isBatch()
        ? applied
        : Futures.recover(
            applied,
            RequestException.class,
            refusal ->
                refusal.getCode() == ErrorCode.OVERLOADED
                        && refusal.getFailure().getMemoryFull()
                        && !sender.isClosed()
                        && scheduler.nanoTime() - startNanos < maxWaitNanos
                    ? Futures.backOff(
                            scheduler,
                            attempt,
                            INITIAL_MEMORY_DELAY,
                            MAX_MEMORY_DELAY.plus(mutation.getProcessingTime().dividedBy(10)))
                        .thenCompose(
                            unused ->
                                applyWhenAdmitted(mutation, createParents, startNanos, attempt + 1))
                    : applied);
  }

  /**
   * Applies {@code delete}, and returns false if {@code target} is absent. The store may have an
   * object that it does not list yet, so the index must rule that out.
   */
  CompletableFuture<Boolean> deleteIfExists(Mutation delete, UnlistedDelete target) {
    Supplier<CompletableFuture<Boolean>> attempt =
        () ->
            Calls.recover(
                apply(delete, /* createParents= */ false).thenApply(unused -> true),
                ErrorCode.NOT_FOUND,
                () -> completedFuture(false));
    CompletableFuture<Boolean> firstAttempt = attempt.get();
    // A directory at the key, or a file above it, may be hiding an object until it is removed.
    return Futures.recover(
            firstAttempt,
            RequestException.class,
            failure ->
                !target.getMarker()
                        && (failure.getCode() == ErrorCode.IS_A_DIRECTORY
                            || failure.getCode() == ErrorCode.NOT_A_DIRECTORY)
                    ? completedFuture(false)
                    : firstAttempt)
        .thenCompose(
            deleted ->
                deleted
                    ? completedFuture(true)
                    : deleteUnlisted(target.toBuilder())
                        .thenCompose(found -> found ? attempt.get() : firstAttempt));
  }

  private CompletableFuture<Boolean> deleteUnlisted(UnlistedDelete.Builder target) {
    Function<OverlayRequest.Builder, CompletableFuture<OverlayResponse>> send =
        request ->
            sender
                .send(
                    Request.newBuilder().setOverlay(request),
                    RetryPolicy.forMutation(sender.createDeadline()))
                .thenApply(reply -> reply.message().getOverlay());
    return send.apply(OverlayRequest.newBuilder().setGetStoreTime(target.getPath()))
        .thenCompose(
            time ->
                send.apply(
                    OverlayRequest.newBuilder()
                        .setDeleteUnlisted(target.setEpochSecond(time.getStoreEpochSecond()))))
        .thenApply(OverlayResponse::getFoundUnlisted);
  }

  /** Completes when the mode of the subtree at {@code path} is in effect on every node. */
  CompletableFuture<Void> changeMode(NamespacePath path, boolean exclusive) {
    var change =
        ModeChange.newBuilder()
            .setPath(path.toString())
            .setExclusive(exclusive)
            .setChangeToken(scheduler.getRandom().nextLong());
    return sender
        .send(
            Request.newBuilder().setOverlay(OverlayRequest.newBuilder().setChangeMode(change)),
            RetryPolicy.forMutation(sender.createDeadline()))
        .thenRun(() -> {});
  }

  /**
   * Asks the index to follow a direct overwrite of {@code path}. Never fails, since the caller
   * repeats it.
   */
  CompletableFuture<Void> refreshFile(NamespacePath path) {
    var request = OverlayRequest.newBuilder().setRefreshFile(path.toString());
    return sender
        .send(
            Request.newBuilder().setOverlay(request), RetryPolicy.forRead(sender.createDeadline()))
        .handle((reply, failure) -> null);
  }

  /** Returns whether the object at the key of {@code path} is known to be deleted. Never fails. */
  CompletableFuture<Boolean> isObjectMissing(NamespacePath path) {
    var request = OverlayRequest.newBuilder().setCheckMissingObject(path.toString());
    return sender
        .send(Request.newBuilder().setOverlay(request))
        .handle(
            (reply, failure) -> failure == null && reply.message().getOverlay().getObjectMissing());
  }

  /** Asks the index for a fallback copy of the version in {@code request}. Never fails. */
  CompletableFuture<OverlayResponse> findFallback(FallbackRequest request) {
    return sender
        .send(Request.newBuilder().setOverlay(OverlayRequest.newBuilder().setFindFallback(request)))
        .handle(
            (reply, failure) ->
                failure == null
                    ? reply.message().getOverlay()
                    : OverlayResponse.getDefaultInstance());
  }

  /**
   * Applies {@code mutation} in {@code parent}, or fails with {@code DIRECTORY_MOVED}. A parent
   * that a gateway removed with its last child, and that no caller named, is created again.
   */
  CompletableFuture<Response> applyIn(ResolvedDirectory parent, Mutation mutation) {
    CompletableFuture<Response> bound = send(mutation, List.of(parent), sender.createDeadline());
    return Calls.recover(
        bound,
        ErrorCode.DIRECTORY_MOVED,
        () ->
            Futures.recover(
                applyUnlessRemoved(parent, mutation),
                RequestException.class,
                failure -> {
                  // The new parent refuses a slot-owned key, and the caller uploads again.
                  if (failure.getCode() == ErrorCode.OUTCOME_UNKNOWN
                      || failure.getCode() == ErrorCode.LEASE_EXPIRED) {
                    throw failure;
                  }
                  return bound;
                }));
  }

  private CompletableFuture<Response> applyUnlessRemoved(
      ResolvedDirectory parent, Mutation mutation) {
    MutationGuard guard =
        MutationGuard.newBuilder()
            .setUnchangedSince(parent.handle().getResolvedTimestamp())
            .setWrittenPath(parent.path().toString())
            .build();
    var guardedSender =
        new RequestSender(sender, request -> GatewayClient.addGuard(request, () -> guard));
    return new NamespaceClient(guardedSender, this).apply(mutation, /* createParents= */ true);
  }

  private CompletableFuture<ResolvedDirectory> resolve(
      NamespacePath path, boolean createMissing, long deadline) {
    return resolve(path, ResolveRequest.newBuilder(), unused -> {}, createMissing, deadline);
  }

  /**
   * Passes the entry at the child name of {@code request}, if there is one, to {@code childCheck}.
   */
  private CompletableFuture<ResolvedDirectory> resolve(
      NamespacePath path,
      ResolveRequest.Builder request,
      Consumer<Entry> childCheck,
      boolean createMissing,
      long deadline) {
    request.setPath(path.toString());
    CompletableFuture<ResolvedDirectory> resolved =
        sender
            .send(Request.newBuilder().setResolve(request), RetryPolicy.forRead(deadline))
            .thenApply(
                reply -> {
                  Response response = reply.message();
                  if (response.hasResolvedChild()) {
                    childCheck.accept(response.getResolvedChild());
                  }
                  return handles.add(
                      new ResolvedDirectory(
                          path, response.getResolve(), response.getIncarnation()));
                });
    return createMissing
        ? Calls.recover(resolved, ErrorCode.NOT_FOUND, () -> createUnlessPresent(path, deadline))
        : resolved;
  }

  /**
   * Concurrent calls wait for one creation, instead of contending for the name. They do not share
   * its result, which may be from before they began, but resolve {@code path} again.
   */
  private CompletableFuture<ResolvedDirectory> createUnlessPresent(
      NamespacePath path, long deadline) {
    var own = new PendingCreation(deadline, new CompletableFuture<>());
    PendingCreation first =
        pendingCreations.merge(
            path, own, (running, unused) -> running.deadline() - deadline <= 0 ? running : own);
    Supplier<CompletableFuture<ResolvedDirectory>> resolveAgain =
        () -> resolve(path, /* createMissing= */ true, deadline);
    if (!first.equals(own)) {
      return first.end().thenCompose(unused -> resolveAgain.get());
    }
    return Calls.recover(
        Futures.call(() -> createDirectory(path, /* createParents= */ true, deadline))
            .whenComplete(
                (created, failure) -> {
                  pendingCreations.remove(path, own);
                  own.end().complete(null);
                }),
        ErrorCode.ALREADY_EXISTS,
        resolveAgain);
  }

  private CompletableFuture<Response> resolveAndApply(
      Mutation mutation, boolean createParents, long deadline) {
    List<NamespacePath> parents = mutation.getParents();
    CompletableFuture<List<ResolvedDirectory>> resolution =
        createParents && guarded
            ? Futures.mapAll(parents, parent -> resolveForWrite(mutation, parent, deadline))
            : resolveThroughCache(parents, mutation::getUpcomingNames, createParents, deadline);
    return Calls.recover(
            resolution,
            ErrorCode.PERMISSION_DENIED,
            () ->
                mutation.getRemovedPaths().isEmpty()
                    ? resolution
                    : reportRefusal(mutation, deadline).thenCompose(unused -> resolution))
        .thenCompose(
            resolved ->
                Futures.recover(
                    send(mutation, resolved, deadline),
                    RequestException.class,
                    refusal -> {
                      if (!isStaleBinding(refusal.getCode())) {
                        throw refusal;
                      }
                      parents.forEach(parent -> handles.removeSubtree(parent.toString()));
                      return resolveAndApply(mutation, createParents, deadline);
                    }));
  }

  private CompletableFuture<ResolvedDirectory> resolveForWrite(
      Mutation mutation, NamespacePath parent, long deadline) {
    CompletableFuture<ResolvedDirectory> resolved =
        resolveThroughCache(
                List.of(parent), mutation::getUpcomingNames, /* createMissing= */ false, deadline)
            .thenApply(directories -> directories.get(0));
    return mutation.removesFrom(parent) ? resolved : recoverAtAncestor(resolved, parent, deadline);
  }

  /** An ancestor's handle is not taken from the cache, where a refusal would leave it. */
  private CompletableFuture<ResolvedDirectory> recoverAtAncestor(
      CompletableFuture<ResolvedDirectory> resolved, NamespacePath path, long deadline) {
    return Calls.recover(
        resolved,
        ErrorCode.NOT_FOUND,
        () ->
            recoverAtAncestor(
                    resolve(path.getParent(), /* createMissing= */ false, deadline),
                    path.getParent(),
                    deadline)
                .thenApply(ancestor -> ancestor.toMissingChild(path)));
  }

  /**
   * Sends {@code mutation} unbound, so that the audit log has its refusal. A token that may not
   * resolve a parent has no write right under it. Never fails.
   */
  private CompletableFuture<Void> reportRefusal(Mutation mutation, long deadline) {
    return sender
        .send(
            Request.newBuilder()
                .setMutation(mutation.bind(RequestId.getDefaultInstance(), List.of())),
            RetryPolicy.forRead(deadline))
        .handle((reply, failure) -> null);
  }

  private static boolean isStaleBinding(ErrorCode code) {
    return code == ErrorCode.DIRECTORY_MOVED
        || code == ErrorCode.WRONG_INCARNATION
        || code == ErrorCode.REQUEST_EXPIRED;
  }

  private CompletableFuture<List<ResolvedDirectory>> resolveThroughCache(
      List<NamespacePath> paths,
      Function<NamespacePath, List<String>> upcomingNames,
      boolean createMissing,
      long deadline) {
    List<ResolvedDirectory> resolved = new ArrayList<>(paths.size());
    List<NamespacePath> misses = new ArrayList<>();
    long incarnation = sender.getClusterTime().incarnation();
    for (NamespacePath path : paths) {
      ResolvedDirectory cached = handles.get(path);
      if (cached != null && cached.incarnation() == incarnation) {
        resolved.add(cached);
      } else {
        misses.add(path);
      }
    }
    if (misses.isEmpty()) {
      return completedFuture(resolved);
    }
    Iterator<List<NamespacePath>> groups =
        Lists.partition(misses, MAX_CONCURRENT_RESOLUTIONS).iterator();
    return Futures.repeatWhile(
            () ->
                Futures.mapAll(
                        groups.next(),
                        path ->
                            resolve(
                                path,
                                ResolveRequest.newBuilder()
                                    .addAllUpcomingNames(upcomingNames.apply(path)),
                                unused -> {},
                                createMissing,
                                deadline))
                    .thenAccept(resolved::addAll)
                    .thenApply(unused -> groups.hasNext()))
        .thenApply(unused -> resolved);
  }

  private CompletableFuture<Response> send(
      Mutation mutation, List<ResolvedDirectory> parents, long deadline) {
    return getRecentTime(parents.get(0).path(), deadline)
        .thenCompose(
            time -> {
              if (scheduler.nanoTime() - deadline >= 0) {
                throw new RequestException(
                    ErrorCode.UNAVAILABLE, "Timed out while resolving " + parents.get(0).path());
              }
              return sender.send(
                  createRequest(mutation, parents, time),
                  mutation.isBatch()
                      ? RetryPolicy.forLongMutation(deadline)
                      : RetryPolicy.forMutation(deadline));
            })
        .thenApply(
            reply -> {
              mutation.getRemovedPaths().forEach(handles::removeSubtree);
              return reply.message();
            });
  }

  private Request.Builder createRequest(
      Mutation mutation, List<ResolvedDirectory> parents, ClusterTime time) {
    for (ResolvedDirectory parent : parents) {
      if (parent.incarnation() != time.incarnation()) {
        throw new RequestException(
            ErrorCode.WRONG_INCARNATION,
            "The cluster was restored after " + parent.path() + " was resolved");
      }
    }
    RequestId requestId =
        RequestId.newBuilder()
            .setTimestamp(time.timestamp())
            .setRandomHigh(scheduler.getRandom().nextLong())
            .setRandomLow(scheduler.getRandom().nextLong())
            .build();
    return Request.newBuilder()
        .setIncarnation(time.incarnation())
        .setMutation(mutation.bind(requestId, parents));
  }

  /** After an idle period, any answer about {@code path} brings a timestamp, even a failure. */
  private CompletableFuture<ClusterTime> getRecentTime(NamespacePath path, long deadline) {
    ClusterTime known = sender.getClusterTime();
    if (scheduler.nanoTime() - known.receivedNanos() < MAX_TIMESTAMP_AGE.toNanos()) {
      return completedFuture(known);
    }
    return Futures.recover(
        resolve(path, /* createMissing= */ false, deadline)
            .thenApply(unused -> sender.getClusterTime()),
        RequestException.class,
        failure ->
            sender.getClusterTime().equals(known)
                ? CompletableFuture.failedFuture(failure)
                : completedFuture(sender.getClusterTime()));
  }
}
