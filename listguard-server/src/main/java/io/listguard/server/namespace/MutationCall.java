package io.listguard.server.namespace;

import io.listguard.common.Futures;
import io.listguard.common.Scheduler;
import io.listguard.protocol.RequestException;
import io.listguard.protocol.wire.Delete;
import io.listguard.protocol.wire.ErrorCode;
import io.listguard.protocol.wire.MutationGuard;
import io.listguard.protocol.wire.MutationRequest;
import io.listguard.protocol.wire.MutationResponse;
import io.listguard.protocol.wire.RequestId;
import io.listguard.protocol.wire.Response;
import io.listguard.server.index.common.ConflictException;
import io.listguard.server.index.coordinator.Index;
import io.listguard.server.index.coordinator.Reservation;
import io.listguard.server.index.coordinator.Transaction;
import io.listguard.server.index.format.DirectoryIds;
import io.listguard.server.index.format.Layout;
import io.listguard.server.index.format.Rows;
import io.listguard.server.index.format.SlotKey;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs one mutation request until it has a logged result.
 *
 * <p>Invariant: a request id has at most one result. The result is written with the mutation's
 * effects, on condition that the id has none, in the first name's shard. A split moves that name,
 * but no result can be logged under the old layout after it. So an id from before a split is first
 * looked up in the old shard.
 *
 * <p>The first attempt plans at the node's latest timestamp, which may be stale; its conditions are
 * checked when it commits. A failure has no conditions, so it is logged only if it was found at a
 * timestamp taken after the request arrived. A create or delete of one file is first sent to {@link
 * LeaderPlanner} instead, which saves the read of its slot.
 *
 * <p>A large batch reserves its names before each attempt. Of its copies on several nodes, only the
 * oldest plans, and the others poll until its result is logged or its reservation ends. A small
 * mutation that meets a reserved name takes a shared reservation, so later batches cannot starve
 * it.
 */
final class MutationCall {

  private static final int MIN_ATTEMPT_COUNT = 4;
  private static final Duration INITIAL_DELAY = Duration.ofMillis(1);
  private static final Duration MAX_DELAY = Duration.ofMillis(100);

  /** Each poll of a waiting batch sends a hash of every name. */
  private static final Duration MAX_DELAY_PER_OPERAND = Duration.ofNanos(5_000);

  private record Plan(Transaction transaction, Response result) {}

  private final Scheduler scheduler;
  private final NamespaceService namespace;
  private final NamespaceListener listener;
  private final Index index;
  private final MutationRequest request;
  private final RequestId requestId;
  private final MutationPlanner.Caller caller;
  private final @Nullable MutationGuard guard;
  private final List<MutationStep> steps;
  private final List<MutationInputs.Operand> operands = new ArrayList<>();
  private final SlotKey firstSlot;
  private final long startNanos;
  private final Duration conflictTimeout;
  private final boolean isLargeBatch;
  private boolean needsReservation;
  private int attemptCount;
  private boolean planAttempted;
  private boolean commitAttempted;
  private @Nullable Reservation reservation;
  private ObservedAbsences absences = new ObservedAbsences();

  MutationCall(
      Scheduler scheduler,
      NamespaceService namespace,
      NamespaceListener listener,
      MutationRequest request,
      MutationPlanner.Caller caller,
      Duration conflictTimeout) {
    this.conflictTimeout = conflictTimeout;
    this.scheduler = scheduler;
    this.namespace = namespace;
    this.listener = listener;
    this.index = namespace.getIndex();
    this.request = request;
    this.requestId = request.getRequestId();
    this.caller = caller;
    this.guard = request.hasGuard() ? request.getGuard() : null;
    if (requestId.getTimestamp() <= 0) {
      throw new RequestException(ErrorCode.INVALID_ARGUMENT, "request_id has no timestamp");
    }
    steps = MutationStep.parse(request);
    steps.forEach(
        step -> step.getOperands().forEach(operand -> operands.add(operand.toChildOfHandle())));
    firstSlot =
        new SlotKey(operands.get(0).handle().getDirectoryId(), operands.get(0).path().getName());
    isLargeBatch = steps.size() > 1 && index.needsReservation(operands.size());
    needsReservation = isLargeBatch;
    startNanos = scheduler.nanoTime();
  }

  CompletableFuture<MutationResponse> run() {
    long newest = requestId.getTimestamp();
    for (MutationInputs.Operand operand : operands) {
      newest = Math.max(newest, operand.handle().getResolvedTimestamp());
    }
    CompletableFuture<Long> caughtUp = index.catchUpTo(newest);
    CompletableFuture<Response> firstAttempt =
        isLargeBatch
                || isUsuallyRefused()
                || isMarkerDelete()
                || mayAdoptBeforeRefusal()
                || request.hasUndelete()
                || guard != null
            ? caughtUp
                .thenCompose(unused -> index.takeTimestamp())
                .thenCompose(this::attemptUnlessLogged)
            : caughtUp.thenCompose(this::runOptimisticAttempt);
    CompletableFuture<Response> logged =
        retryConflicts(firstAttempt).whenComplete((result, failure) -> releaseReservation());
    return logged.thenApply(
        result -> {
          if (result.hasFailure()) {
            throw new RequestException(result.getFailure());
          }
          return result.getMutation();
        });
  }

  /**
   * The gateway tries the parent of every deleted object. An optimistic refusal is planned twice.
   */
  private boolean isUsuallyRefused() {
    return steps.get(0) instanceof MutationStep.Deletion step
        && step.request().getMarkerPolicy() == Delete.MarkerPolicy.NO_MARKER;
  }

  /** Its effect depends on the directory having a child, which is no condition of the commit. */
  private boolean isMarkerDelete() {
    return steps.get(0) instanceof MutationStep.Deletion step
        && step.request().getMarkerPolicy() == Delete.MarkerPolicy.ANY_MARKER;
  }

  /**
   * A stale plan would adopt one operand from the store although another has since been removed.
   */
  private boolean mayAdoptBeforeRefusal() {
    return operands.size() > 1
        && operands.stream()
            .anyMatch(operand -> DirectoryIds.isBacked(operand.handle().getDirectoryId()));
  }

  private CompletableFuture<Response> retryConflicts(CompletableFuture<Response> attempt) {
    return Futures.recover(
        attempt,
        ConflictException.class,
        conflict -> {
          if (++attemptCount >= MIN_ATTEMPT_COUNT
              && scheduler.nanoTime() - startNanos > conflictTimeout.toNanos()) {
            throw new RequestException(
                ErrorCode.OVERLOADED,
                "Contention on %s: %d attempts conflicted, and nothing was changed; retry later (%s)"
                    .formatted(operands.get(0).path(), attemptCount, conflict.getMessage()));
          }
          needsReservation |= conflict.isNameReserved();
          CompletableFuture<Void> delay =
              attemptCount == 1
                  ? CompletableFuture.completedFuture(null)
                  : Futures.backOff(
                      scheduler,
                      attemptCount - 2,
                      INITIAL_DELAY,
                      MAX_DELAY.plus(MAX_DELAY_PER_OPERAND.multipliedBy(operands.size())));
          return retryConflicts(
              delay
                  .thenCompose(unused -> index.takeTimestamp())
                  .thenCompose(this::attemptUnlessLogged));
        });
  }

  private CompletableFuture<Response> attemptUnlessLogged(long timestamp) {
    // A commit conflicts with a logged result, so a small mutation reads it only after a conflict.
    if (!commitAttempted && !needsReservation) {
      return runAttempt(timestamp, /* optimistic= */ false);
    }
    return readResultOrRun(timestamp, () -> reserveAndAttempt(timestamp));
  }

  private CompletableFuture<Response> readResultOrRun(
      long timestamp, Supplier<CompletableFuture<Response>> action) {
    return readResultOrRun(
        index.getLayout(firstSlot.directoryId()).getPartition(firstSlot.name()), timestamp, action);
  }

  private CompletableFuture<Response> readResultOrRun(
      int partition, long timestamp, Supplier<CompletableFuture<Response>> action) {
    return index
        .getRow(partition, ResultLog.getKey(requestId), timestamp)
        .thenCompose(
            logged ->
                logged.isPresent()
                    ? CompletableFuture.completedFuture(Rows.parse(Response.parser(), logged.get()))
                    : action.get());
  }

  private CompletableFuture<Response> reserveAndAttempt(long timestamp) {
    if (!needsReservation) {
      return runAttempt(timestamp, /* optimistic= */ false);
    }
    return getOrCreateReservation(timestamp)
        .thenCompose(Reservation::reserveSlots)
        .thenCompose(unused -> index.takeTimestamp())
        // The previous holder may have been a copy of this request.
        .thenCompose(
            later ->
                readResultOrRun(later, () -> runAttempt(later, /* optimistic= */ !planAttempted)));
  }

  private CompletableFuture<Reservation> getOrCreateReservation(long timestamp) {
    if (reservation != null) {
      return CompletableFuture.completedFuture(reservation);
    }
    return Futures.recover(
            MutationInputs.locateSlots(namespace.getPaths(), operands, timestamp),
            RequestException.class,
            failure -> {
              throw failure.getCode() == ErrorCode.SNAPSHOT_EXPIRED
                  ? new ConflictException("The paths were resolved at an expired timestamp")
                  : failure;
            })
        .thenCompose(slots -> splitLargeDirectories(slots).thenApply(unused -> slots))
        .thenApply(
            slots -> {
              reservation =
                  index.createReservation(
                      isLargeBatch ? Reservation.Mode.EXCLUSIVE : Reservation.Mode.SHARED,
                      slots,
                      timestamp,
                      conflictTimeout);
              return reservation;
            });
  }

  /** A split after the batch would have to move all its slots while it blocks other writers. */
  private CompletableFuture<Void> splitLargeDirectories(List<SlotKey> slots) {
    Map<Long, Integer> slotCounts = new TreeMap<>();
    slots.forEach(slot -> slotCounts.merge(slot.directoryId(), 1, Integer::sum));
    return Futures.runAll(
        slotCounts.entrySet(),
        directory -> index.splitIfLarge(directory.getKey(), directory.getValue()));
  }

  private void releaseReservation() {
    if (reservation != null) {
      reservation.releaseSlots();
    }
  }

  private CompletableFuture<Response> runOptimisticAttempt(long timestamp) {
    if (!OperationSender.isOperation(request, caller)) {
      return runAttempt(timestamp, /* optimistic= */ true);
    }
    Layout layout = index.getLayout(firstSlot.directoryId());
    return readEarlierResultOrRun(layout, () -> sendOperation(layout, timestamp));
  }

  private CompletableFuture<Response> sendOperation(Layout layout, long timestamp) {
    var sender = new OperationSender(index, namespace.getPaths(), namespace.getHistory(), listener);
    return Futures.recover(
            Futures.call(
                () ->
                    sender.prepareOperation(
                        request, operands.get(0), caller.principal(), timestamp, layout)),
            RequestException.class,
            refusal -> {
              checkConclusive(refusal, /* optimistic= */ true);
              throw refusal;
            })
        .thenCompose(
            routed ->
                routed.isPresent()
                    ? applyOperation(routed.get())
                    : runAttempt(timestamp, /* optimistic= */ true));
  }

  private CompletableFuture<Response> applyOperation(OperationSender.Routed routed) {
    planAttempted = true;
    commitAttempted = true;
    return Futures.recover(
        index
            .applyOperation(routed.partition(), routed.operation())
            .thenApply(response -> Response.newBuilder().setMutation(response).build()),
        ConflictException.class,
        conflict -> {
          // The unsplit shard reports its split only to an operation of which it has no result.
          long epoch = conflict.getConflict().getHeader().getSplitTimestamp();
          Layout layout = index.getLayout(firstSlot.directoryId());
          if (routed.operation().getEpoch() != 0 || epoch == 0 || layout.epoch() != epoch) {
            throw conflict;
          }
          return sendOperation(layout, routed.operation().getResolvedTimestamp());
        });
  }

  private CompletableFuture<Response> runAttempt(long timestamp, boolean optimistic) {
    planAttempted = true;
    Transaction transaction = index.beginTransaction();
    absences = absences.createForNextAttempt();
    CompletableFuture<Plan> plan =
        namespace
            .getHistory()
            .readTable(timestamp)
            .thenCompose(
                table ->
                    takeRemovalTimestamp(table, timestamp, optimistic)
                        .thenApply(
                            removalTimestamp ->
                                new HistoryPlanner(
                                    table,
                                    transaction,
                                    requestId,
                                    scheduler,
                                    timestamp,
                                    removalTimestamp)))
            .thenCompose(
                history ->
                    new MutationPlanner(
                            scheduler,
                            namespace,
                            listener,
                            steps,
                            transaction,
                            history,
                            timestamp,
                            absences)
                        .plan(
                            operands,
                            caller,
                            guard == null ? null : new GuardChecker(namespace, guard, timestamp),
                            optimistic))
            .thenCompose(
                response ->
                    new PathLengthCheck(namespace, timestamp)
                        .checkSteps(steps)
                        .thenApply(unused -> response))
            .thenApply(
                response ->
                    new Plan(transaction, Response.newBuilder().setMutation(response).build()));
    return Futures.recover(
            plan,
            RequestException.class,
            refusal -> CompletableFuture.completedFuture(planRefusal(refusal, optimistic)))
        .thenCompose(planned -> commit(planned.transaction(), planned.result()));
  }

  /**
   * A stale timestamp could order a directory's removal before an earlier one in that directory.
   */
  private CompletableFuture<Long> takeRemovalTimestamp(
      HistoryTable table, long timestamp, boolean optimistic) {
    return optimistic
            && !table.isEmpty()
            && operands.stream().anyMatch(operand -> table.coversSubtree(operand.path()))
        ? index.takeTimestamp()
        : CompletableFuture.completedFuture(timestamp);
  }

  private static void checkConclusive(RequestException refusal, boolean optimistic) {
    if (refusal.getCode() == ErrorCode.SNAPSHOT_EXPIRED
        || (optimistic && isResult(refusal.getCode()))) {
      throw new ConflictException("The mutation was planned at a stale timestamp");
    }
  }

  private Plan planRefusal(RequestException refusal, boolean optimistic) {
    checkConclusive(refusal, optimistic);
    if (!isResult(refusal.getCode())) {
      throw refusal;
    }
    return new Plan(
        index.beginTransaction(),
        Response.newBuilder().setFailure(refusal.getFailure().toBuilder().setLogged(true)).build());
  }

  /** Returns whether the code describes the namespace, and not the cluster's condition. */
  private static boolean isResult(ErrorCode code) {
    return switch (code) {
      case NOT_FOUND,
          ALREADY_EXISTS,
          NOT_A_DIRECTORY,
          IS_A_DIRECTORY,
          DIRECTORY_NOT_EMPTY,
          DIRECTORY_MOVED,
          PRECONDITION_FAILED,
          LEASE_EXPIRED,
          CONCURRENT_CHANGE,
          SUPERSEDED,
          PERMISSION_DENIED,
          INVALID_ARGUMENT ->
          true;
      default -> false;
    };
  }

  private CompletableFuture<Response> commit(Transaction transaction, Response result) {
    return readEarlierResultOrRun(
        transaction.getLayout(firstSlot.directoryId()),
        () -> commitWithResult(transaction, result));
  }

  /** Runs {@code action} unless a result was logged before the split of {@code layout}. */
  private CompletableFuture<Response> readEarlierResultOrRun(
      Layout layout, Supplier<CompletableFuture<Response>> action) {
    if (requestId.getTimestamp() >= layout.epoch()) {
      return action.get();
    }
    int oldPartition = layout.getShardPartition(0);
    return oldPartition == layout.getPartition(firstSlot.name())
        ? action.get()
        : index
            .catchUpTo(layout.epoch())
            .thenCompose(timestamp -> readResultOrRun(oldPartition, timestamp, action));
  }

  private CompletableFuture<Response> commitWithResult(Transaction transaction, Response result) {
    commitAttempted = true;
    ResultLog.logResult(transaction, firstSlot, requestId, result);
    if (reservation != null) {
      transaction.useReservation(reservation);
    }
    return transaction.commit().thenApply(unused -> result);
  }
}
