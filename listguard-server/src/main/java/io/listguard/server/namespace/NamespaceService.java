package io.listguard.server.namespace;

import com.google.common.base.Utf8;
import com.google.common.collect.Iterables;
import io.listguard.common.Futures;
import io.listguard.common.Scheduler;
import io.listguard.objectstore.ObjectStore;
import io.listguard.protocol.NamespacePath;
import io.listguard.protocol.RequestException;
import io.listguard.protocol.wire.DirectoryHandle;
import io.listguard.protocol.wire.Entry;
import io.listguard.protocol.wire.ErrorCode;
import io.listguard.protocol.wire.MutationRequest;
import io.listguard.protocol.wire.MutationResponse;
import io.listguard.protocol.wire.RequestId;
import io.listguard.protocol.wire.Response;
import io.listguard.server.index.common.Caller;
import io.listguard.server.index.common.ConflictException;
import io.listguard.server.index.common.SharedCaller;
import io.listguard.server.index.coordinator.Index;
import io.listguard.server.index.format.SlotKey;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/** Lookups and mutations. Futures fail with a {@link RequestException}. */
public final class NamespaceService {
  private static final int MAX_RESOLVE_CONFLICTS = 50;
  private static final int MAX_UPCOMING_NAME_COUNT = 4;
  private static final Duration INITIAL_DELAY = Duration.ofMillis(1);
  private static final Duration MAX_DELAY = Duration.ofMillis(100);
  private static final Duration MAX_JOIN_DELAY = Duration.ofSeconds(1);

  private record BatchKey(RequestId requestId, String principal) {}

  private record RunningBatch(SharedCaller callers, CompletableFuture<MutationResponse> result) {}

  private final Scheduler scheduler;
  private final Index index;
  private final NamespaceListener listener;
  private final PathResolver paths;
  private final StoreView storeView;
  private final Overlay overlay;
  private final ProtectedPaths protectedPaths;
  private final HistoryCache history;
  private final EarlyLookups earlyLookups;
  private final Map<BatchKey, RunningBatch> runningBatches = new ConcurrentHashMap<>();
  private final Map<SlotKey, CompletableFuture<Boolean>> runningAdoptions =
      new ConcurrentHashMap<>();

  /** {@code store} should retry transient failures for a few seconds. */
  public NamespaceService(
      Scheduler scheduler, Index index, ObjectStore store, NamespaceListener listener) {
    this.scheduler = scheduler;
    this.index = index;
    this.listener = listener;
    this.paths = new PathResolver(index);
    this.storeView = new StoreView(store, index, listener, StoreRecords.NO_CUTOFF);
    this.history = new HistoryCache(index);
    this.earlyLookups = new EarlyLookups(scheduler);
    this.overlay = new Overlay(index, paths, storeView, history, listener);
    this.protectedPaths = new ProtectedPaths(index, this);

    index.setOperationPlanner(new LeaderPlanner(scheduler, index, listener));
  }

  public CompletableFuture<Entry> lookUp(NamespacePath path) {
    return lookUp(path, Caller.NONE);
  }

  /** Charges the store requests of the lookup to {@code caller}. */
  public CompletableFuture<Entry> lookUp(NamespacePath path, Caller caller) {
    return index
        .takeTimestamp()
        .thenCompose(timestamp -> overlay.lookUp(path, timestamp, caller))
        .thenApply(
            entry -> entry.orElseThrow(() -> NamespaceErrors.create(ErrorCode.NOT_FOUND, path)));
  }

  /** Returns a handle for mutations in a directory, after adopting its store-only ancestors. */
  public CompletableFuture<DirectoryHandle> resolve(NamespacePath path) {
    return resolve(path, /* upcomingNames= */ List.of());
  }

  /** As {@link #resolve(NamespacePath)}, for a mutation that will read {@code upcomingNames}. */
  public CompletableFuture<DirectoryHandle> resolve(
      NamespacePath path, List<String> upcomingNames) {
    return resolve(path, upcomingNames, 0);
  }

  /** Resolves the parent of {@code child} and looks up {@code child}, in one timestamp round. */
  public CompletableFuture<Response> resolveWithChild(NamespacePath child) {
    CompletableFuture<Long> round = index.takeTimestamp();
    return resolve(child.getParent(), /* upcomingNames= */ List.of(), 0, round)
        .thenCombine(
            round.thenCompose(timestamp -> overlay.lookUp(child, timestamp)),
            (handle, entry) -> {
              Response.Builder response = Response.newBuilder().setResolve(handle);
              entry.ifPresent(response::setResolvedChild);
              return response.build();
            });
  }

  private CompletableFuture<DirectoryHandle> resolve(
      NamespacePath path, List<String> upcomingNames, int conflictCount) {
    return resolve(path, upcomingNames, conflictCount, index.takeTimestamp());
  }

  private CompletableFuture<DirectoryHandle> resolve(
      NamespacePath path,
      List<String> upcomingNames,
      int conflictCount,
      CompletableFuture<Long> round) {
    return round.thenCompose(
        timestamp ->
            paths
                .locate(path, timestamp)
                .thenCompose(
                    location -> {
                      if (location instanceof Location.Directory found) {
                        return CompletableFuture.completedFuture(
                            found.directory().toHandle(timestamp).build());
                      }
                      if (location instanceof Location.Unindexed unindexed) {
                        return Futures.recover(
                            joinOrAdoptBoundary(
                                    path, upcomingNames, unindexed.boundary(), timestamp)
                                .thenCompose(unused -> resolve(path, upcomingNames, conflictCount)),
                            ConflictException.class,
                            conflict -> {
                              if (conflictCount == MAX_RESOLVE_CONFLICTS) {
                                throw new RequestException(
                                    ErrorCode.OVERLOADED,
                                    "Contention on " + path + "; retry later");
                              }
                              return Futures.backOff(
                                      scheduler, conflictCount, INITIAL_DELAY, MAX_DELAY)
                                  .thenCompose(
                                      unused -> resolve(path, upcomingNames, conflictCount + 1));
                            });
                      }
                      boolean missing =
                          location instanceof Location.Absent absent && !absent.underFile();
                      throw NamespaceErrors.create(
                          missing ? ErrorCode.NOT_FOUND : ErrorCode.NOT_A_DIRECTORY, path);
                    }));
  }

  /**
   * The calls of one job share their ancestors. One that joins an adoption learns only that it has
   * ended, because its answer may precede that call.
   */
  private CompletableFuture<Void> joinOrAdoptBoundary(
      NamespacePath path, List<String> upcomingNames, Position boundary, long timestamp) {
    Supplier<CompletableFuture<Void>> adoption =
        () ->
            adoptBoundary(
                path,
                boundary.toPath().equals(path) ? upcomingNames : List.of(),
                boundary,
                timestamp);
    var adopted = new CompletableFuture<Boolean>();
    SlotKey slot = boundary.toSlotKey();
    CompletableFuture<Boolean> running = runningAdoptions.putIfAbsent(slot, adopted);
    if (running != null) {
      return running.thenCompose(
          found -> found ? CompletableFuture.completedFuture(null) : adoption.get());
    }
    Consumer<Boolean> release =
        found -> {
          runningAdoptions.remove(slot, adopted);
          adopted.complete(found);
        };
    Scheduler.Timer timer = scheduler.scheduleTimeout(MAX_JOIN_DELAY, () -> release.accept(false));
    return Futures.call(adoption)
        .whenComplete(
            (unused, failure) -> {
              timer.cancel();
              release.accept(failure == null);
            });
  }

  /** {@code upcomingNames} are children of {@code boundary}. */
  private CompletableFuture<Void> adoptBoundary(
      NamespacePath path, List<String> upcomingNames, Position boundary, long timestamp) {
    var unindexed =
        new Location.Unindexed(boundary, boundary.parent().getBackingPrefix() + boundary.name());
    StoreView view = storeView.forMutation().forDirectory(boundary.parent());
    String prefix = unindexed.key() + "/";
    Map<String, EarlyLookups.Lookup> lookups = new ConcurrentHashMap<>();
    return listener
        .readModes()
        .thenCompose(
            modes -> {
              if (modes.getKeyMode(prefix, listener.estimateStoreTime()) == DirectoryMode.SHARED) {
                return view.lookUp(unindexed.key());
              }
              CompletableFuture<Optional<Entry>> directory = view.lookUpDirectory(unindexed.key());
              for (String name : Iterables.limit(upcomingNames, MAX_UPCOMING_NAME_COUNT)) {
                if (NamespacePath.isValidName(name)
                    && Utf8.encodedLength(prefix + name) <= ObjectStore.MAX_KEY_BYTES) {
                  lookups.put(name, view.startFlatLookup(prefix + name, timestamp));
                }
              }
              return directory;
            })
        .thenCompose(
            entry -> {
              if (entry.isPresent() && entry.get().hasDirectory()) {
                return overlay
                    .adoptNow(boundary.parent(), Map.of(boundary.name(), entry.get()), timestamp)
                    .thenAccept(
                        adopted -> {
                          long directoryId = adopted.get(0).getDirectory().getDirectoryId();
                          lookups.forEach(
                              (name, lookup) ->
                                  earlyLookups.addLookup(new SlotKey(directoryId, name), lookup));
                        });
              }
              return index
                  .takeTimestamp()
                  .thenCompose(later -> overlay.isStillUnindexed(path, unindexed, timestamp, later))
                  .thenAccept(
                      valid -> {
                        throw valid
                            ? NamespaceErrors.create(
                                entry.isEmpty() ? ErrorCode.NOT_FOUND : ErrorCode.NOT_A_DIRECTORY,
                                path)
                            : new ConflictException("A name was written after the observation");
                      });
            });
  }

  /** Runs {@link #commitMutation} and {@link #finishMutation}, each with {@code timeout}. */
  public CompletableFuture<MutationResponse> mutate(
      MutationRequest request, String principal, boolean fromGateway, Duration timeout) {
    long startNanos = scheduler.nanoTime();
    return commitMutation(request, principal, fromGateway, timeout, Caller.NONE)
        .thenCompose(response -> finishMutation(request, response, startNanos, timeout));
  }

  /**
   * Applies a mutation at most once. The response must pass {@link #finishMutation}.
   *
   * @param principal names the authenticated caller
   * @param fromGateway whether a delete is subject to {@link ProtectedPaths#checkS3Delete}
   * @param conflictTimeout how long conflicts are retried before the result is {@code OVERLOADED}
   * @param caller once it and the callers of a batch's copies have left, the scans of the store
   *     stop
   */
  public CompletableFuture<MutationResponse> commitMutation(
      MutationRequest request,
      String principal,
      boolean fromGateway,
      Duration conflictTimeout,
      Caller caller) {
    Function<Caller, CompletableFuture<MutationResponse>> call =
        waiter ->
            new MutationCall(
                    scheduler,
                    this,
                    listener,
                    request,
                    new MutationPlanner.Caller(principal, fromGateway, waiter),
                    conflictTimeout)
                .run();
    return request.hasBatch() || request.hasUndelete()
        ? joinOrStartBatch(new BatchKey(request.getRequestId(), principal), caller, call)
        : Futures.call(() -> call.apply(caller));
  }

  /**
   * Waits for the copies and deletes that must precede the reply to a removal in a shared
   * directory, and adds its return delay.
   *
   * @param startNanos when the request arrived, from which {@code replyTimeout} counts
   */
  public CompletableFuture<MutationResponse> finishMutation(
      MutationRequest request, MutationResponse response, long startNanos, Duration replyTimeout) {
    return response.getSharedRemoval()
        ? new SharedRemoval(scheduler, listener, request, startNanos, replyTimeout)
            .finishCall(response)
        : CompletableFuture.completedFuture(response);
  }

  /** A resent batch shares the result of its running copy, because planning it takes seconds. */
  private CompletableFuture<MutationResponse> joinOrStartBatch(
      BatchKey key, Caller caller, Function<Caller, CompletableFuture<MutationResponse>> call) {
    var batch = new RunningBatch(new SharedCaller(caller), new CompletableFuture<>());
    RunningBatch running = runningBatches.putIfAbsent(key, batch);
    if (running != null) {
      running.callers().addCaller(caller);
      return running.result().copy();
    }
    // Planning a batch can take too long for a network thread.
    Futures.forward(
        CompletableFuture.completedFuture(batch.callers())
            .thenComposeAsync(call, scheduler)
            .whenComplete((response, failure) -> runningBatches.remove(key, batch)),
        batch.result());
    return batch.result().copy();
  }

  public ProtectedPaths getProtectedPaths() {
    return protectedPaths;
  }

  public HistoryCache getHistory() {
    return history;
  }

  EarlyLookups getEarlyLookups() {
    return earlyLookups;
  }

  public Index getIndex() {
    return index;
  }

  public PathResolver getPaths() {
    return paths;
  }

  public StoreView getStoreView() {
    return storeView;
  }

  public Overlay getOverlay() {
    return overlay;
  }
}
