package io.listguard.server.bucket.write;

import com.google.common.collect.Comparators;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.Multimaps;
import com.google.common.math.IntMath;
import com.google.common.math.LongMath;
import com.google.common.primitives.Longs;
import io.listguard.common.ConcurrencyLimiter;
import io.listguard.common.Futures;
import io.listguard.common.Scheduler;
import io.listguard.objectstore.ObjectStore;
import io.listguard.objectstore.ObjectStoreException;
import io.listguard.protocol.wire.Entry;
import io.listguard.server.bucket.ReconcilerConfig;
import io.listguard.server.bucket.proto.Claim;
import io.listguard.server.bucket.proto.FallbackCopy;
import io.listguard.server.bucket.queue.ReconcilerMonitor;
import io.listguard.server.bucket.queue.WorkRecorder;
import io.listguard.server.bucket.read.StoreClock;
import io.listguard.server.bucket.rows.ChangeBatch;
import io.listguard.server.bucket.rows.ClaimRows;
import io.listguard.server.bucket.rows.CopyOrigin;
import io.listguard.server.bucket.rows.DirectoryView;
import io.listguard.server.bucket.rows.ReconcilerKeys;
import io.listguard.server.bucket.rows.RowAddress;
import io.listguard.server.bucket.rows.StagingKeys;
import io.listguard.server.bucket.rows.StoredRow;
import io.listguard.server.bucket.rows.SubtreeRows;
import io.listguard.server.index.coordinator.Index;
import io.listguard.server.index.coordinator.Transaction;
import io.listguard.server.index.format.DirectoryIds;
import io.listguard.server.index.proto.Slot;
import io.listguard.server.namespace.DirectoryMode;
import io.listguard.server.namespace.ModeCache;
import io.listguard.server.namespace.StoreTime;
import io.listguard.server.namespace.StoreView;
import java.math.RoundingMode;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;

/**
 * The only code that changes natural keys.
 *
 * <p>Invariant: a request is sent only after a claim with its deadline is committed, and is signed
 * so that the store rejects it after that deadline. A paused node can therefore do no harm.
 */
public final class ClaimSender {
  private static final int MAX_WRITES_PER_BATCH = 256;
  private static final int MAX_WINDOW_DOUBLINGS = 3;
  private static final long ASSUMED_COPY_BYTES_PER_SECOND = 16 << 20;
  private static final Duration MAX_WINDOW = ObjectStore.MAX_DEADLINE_DISTANCE.minusMinutes(1);

  /**
   * Deletes and small copies are sent in sequences that share a permit, which is also held during
   * the claim's commit.
   */
  private static final int MIN_SEQUENCE_LENGTH = 4;

  /**
   * Under a backlog a sequence takes about this long, so that a busy index's commit takes a small
   * part of the permit's time (journal/1013-reconciler-limits.md).
   */
  private static final Duration BACKLOG_SEQUENCE_DURATION = Duration.ofSeconds(1);

  private static final int MAX_SEQUENCE_LENGTH = 64;

  private static final long MAX_SMALL_FILE_BYTES = 1 << 20;

  /** The least time that a request holds a permit, with its share of the commit. */
  private static final long MIN_REQUEST_MILLIS = 10;

  private static final int MAX_LIMITER_WEIGHT = 1 << 30;

  /** What the claims of one row have in common. Their windows differ by less than a factor of 2. */
  private record BatchKey(String scope, boolean writing, int windowLog2) {}

  /** Committed attempts, and the row of their claims. */
  private record ClaimedBatch(StoredRow row, List<ClaimAttempt> attempts) {}

  private final Scheduler scheduler;
  private final ReconcilerConfig config;
  private final Index index;
  private final ReconcilerKeys rowKeys;
  private final WorkRecorder recorder;
  private final StoreClock clock;
  private final ReconcilerMonitor monitor;
  private final WritePermits permits;

  /** Weighs the listed keys that wait for permits by the milliseconds of their requests. */
  private final ConcurrencyLimiter listedKeyLimiter;

  private final ObjectWriter writer;
  private final ModeCache modes;
  private final LongSupplier storeRetryCounter;
  private final Duration requestWindow;

  public ClaimSender(
      Scheduler scheduler,
      ReconcilerConfig config,
      Index index,
      ReconcilerKeys rowKeys,
      WorkRecorder recorder,
      StoreClock clock,
      ReconcilerMonitor monitor,
      ObjectWriter writer,
      ModeCache modes,
      LongSupplier storeRetryCounter) {
    this.modes = modes;
    this.storeRetryCounter = storeRetryCounter;
    this.scheduler = scheduler;
    this.config = config;
    this.index = index;
    this.rowKeys = rowKeys;
    this.recorder = recorder;
    this.clock = clock;
    this.monitor = monitor;
    this.permits =
        new WritePermits(
            scheduler,
            config.getInitialStoreRequests(),
            config.maxStoreRequests(),
            storeRetryCounter);
    this.listedKeyLimiter =
        new ConcurrencyLimiter(
            scheduler,
            (int)
                Math.min(
                    config.getInitialStoreRequests() * config.getRequestWindow().toMillis() / 4,
                    MAX_LIMITER_WEIGHT));
    this.writer = writer;
    this.requestWindow = config.getRequestWindow();
  }

  /** Returns the first attempt to write a file, or a marker, at an unowned {@code key}. */
  public ClaimAttempt createWrite(
      DirectoryView view, String name, String key, Consumer<Transaction> change) {
    Slot slot = view.getSlot(name);
    var write =
        Claim.Write.newBuilder()
            .setDirectoryId(view.directory().getId())
            .setName(name)
            .setSlotVersion(slot.getVersion());
    RowAddress owned = rowKeys.locateOwnershipRow(key);
    return new ClaimAttempt(
        key,
        Claim.newBuilder()
            .setId(CopyOrigin.ofFile(slot.getEntry()).createClaimId(scheduler.getRandom()))
            .setWrite(write)
            .build(),
        ClaimAttempt.toSource(slot.getEntry().getFile()),
        change.andThen(owned::requireAbsent).andThen(owned::putEmpty));
  }

  /**
   * Returns the attempt to copy the object of {@code file} to a new staging key. The claim belongs
   * to no slot, so it outlasts further renames.
   *
   * @param cutoffSecond see {@code FallbackCopy.cutoff_epoch_second}
   */
  public ClaimAttempt createFallback(Entry file, long cutoffSecond) {
    CopyOrigin origin = CopyOrigin.ofFile(file);
    String key =
        new StagingKeys(config.incarnation()).createUnleasedKey(origin, scheduler.getRandom());
    var claim = Claim.newBuilder().setId(origin.createClaimId(scheduler.getRandom()));
    claim
        .getWriteBuilder()
        .setDirectoryId(DirectoryIds.ROOT)
        .getFallbackCopyBuilder()
        .setSourceKey(file.getFile().getObjectKey())
        .setSourceEtag(StoreView.getObjectEtag(file.getFile()))
        .setSourceEpochSecond(StoreView.getObjectSecond(file))
        .setLength(file.getFile().getLength())
        .setCutoffEpochSecond(cutoffSecond)
        .setStagingKey(key);
    RowAddress owned = rowKeys.locateOwnershipRow(key);
    FallbackCopy pending = claim.getWrite().getFallbackCopy();
    return new ClaimAttempt(
        key,
        claim.build(),
        ClaimAttempt.toSource(file.getFile()),
        transaction -> {
          owned.requireAbsent(transaction);
          owned.putEmpty(transaction);
          rowKeys.locateFallback(pending).put(transaction, pending);
        });
  }

  /**
   * Runs {@code action}, which lists {@code keyCount} keys and then calls {@link #startAttempts},
   * when few other listed keys wait for permits. A listing that is older than a request window
   * costs a HEAD for each key, which would halve the rate just when there is a backlog.
   */
  public <T> CompletableFuture<T> runWhenAdmitted(
      int keyCount, Supplier<CompletableFuture<T>> action) {
    long millis = keyCount * getRequestMillis();
    return listedKeyLimiter.run((int) Math.min(millis, MAX_LIMITER_WEIGHT), action);
  }

  /**
   * Claims keys of one directory, and returns the attempts whose claims were committed. Their
   * requests continue.
   *
   * @param groups each is committed as a whole, and has only writes or only deletes
   * @param observedNanos when the store was asked about the keys. After a request window each key
   *     is checked again before its request, because a direct writer may have written it since.
   */
  public CompletableFuture<List<ClaimAttempt>> startAttempts(
      List<List<ClaimAttempt>> groups, long observedNanos, Consumer<Transaction> precondition) {
    return startBatches(
        groups,
        ClaimSender::getScope,
        observedNanos,
        precondition,
        UnaryOperator.identity(),
        /* awaitsResults= */ false);
  }

  /** As {@link #startAttempts}, but consecutive {@code attempts} of any directories share a row. */
  public CompletableFuture<List<ClaimAttempt>> startSubtreeAttempts(
      List<ClaimAttempt> attempts, long observedNanos) {
    return startBatches(
        Lists.transform(attempts, List::of),
        group -> "",
        observedNanos,
        transaction -> {},
        UnaryOperator.identity(),
        /* awaitsResults= */ false);
  }

  private static String getScope(List<ClaimAttempt> group) {
    return SubtreeRows.getScope(Lists.transform(group, ClaimAttempt::key));
  }

  /**
   * As {@link #startAttempts}, but completes only after the requests have ended, with their
   * results.
   *
   * @param windowAdjuster is applied to the request window when a claim is written
   */
  public CompletableFuture<List<ClaimAttempt>> runAttempts(
      List<List<ClaimAttempt>> groups,
      Consumer<Transaction> precondition,
      UnaryOperator<Duration> windowAdjuster) {
    return startBatches(
        groups,
        ClaimSender::getScope,
        scheduler.nanoTime(),
        precondition,
        windowAdjuster,
        /* awaitsResults= */ true);
  }

  private CompletableFuture<List<ClaimAttempt>> startBatches(
      List<List<ClaimAttempt>> groups,
      Function<List<ClaimAttempt>, String> scopeGetter,
      long observedNanos,
      Consumer<Transaction> precondition,
      UnaryOperator<Duration> windowAdjuster,
      boolean awaitsResults) {
    int writeBatchSize = Math.min(MAX_WRITES_PER_BATCH, config.maxStoreRequests());
    List<List<List<ClaimAttempt>>> batches = new ArrayList<>();
    Multimaps.asMap(
            Multimaps.index(groups, group -> getBatchKey(scopeGetter.apply(group), group.get(0))))
        .forEach(
            (key, similar) ->
                batches.addAll(
                    ChangeBatch.partitionByWeight(
                        similar,
                        List::size,
                        key.writing() ? writeBatchSize : ObjectStore.MAX_KEYS_PER_REQUEST)));
    return Futures.mapAll(
            batches,
            batch -> startBatch(batch, observedNanos, precondition, windowAdjuster, awaitsResults))
        .thenApply(
            results ->
                results.stream()
                    .flatMap(List::stream)
                    .flatMap(batch -> batch.attempts().stream())
                    .toList());
  }

  private BatchKey getBatchKey(String scope, ClaimAttempt attempt) {
    return new BatchKey(
        scope,
        attempt.claim().hasWrite(),
        LongMath.log2(getWindow(attempt).toSeconds(), RoundingMode.FLOOR));
  }

  private Duration getWindow(ClaimAttempt attempt) {
    Duration firstWindow =
        requestWindow.plusSeconds(attempt.source().getLength() / ASSUMED_COPY_BYTES_PER_SECOND);
    int doublingCount = Math.min(attempt.claim().getAttemptCount() / 2, MAX_WINDOW_DOUBLINGS);
    return Comparators.min(firstWindow.multipliedBy(1L << doublingCount), MAX_WINDOW);
  }

  /** The deadline is chosen after the wait for permits, so that no request expires in a queue. */
  private CompletableFuture<List<ClaimedBatch>> startBatch(
      List<List<ClaimAttempt>> groups,
      long observedNanos,
      Consumer<Transaction> precondition,
      UnaryOperator<Duration> windowAdjuster,
      boolean awaitsResults) {
    List<ClaimAttempt> attempts = groups.stream().flatMap(List::stream).toList();
    int sequenceLength = selectSequenceLength(attempts.size(), awaitsResults);
    int permitCount = splitIntoSequences(attempts, sequenceLength).size();
    var claims = new ChangeBatch(index, precondition);
    var claimed = new CompletableFuture<List<ClaimedBatch>>();
    var results = new ChangeBatch(index);
    Function<ClaimedBatch, CompletableFuture<ClaimedBatch>> sendRequests =
        batch -> {
          long retryCount = storeRetryCounter.getAsLong();
          return sendAttempts(batch.attempts(), sequenceLength, observedNanos)
              .thenApply(
                  sent -> {
                    recordResults(
                        batch.row(),
                        sent,
                        /* sentOnce= */ storeRetryCounter.getAsLong() == retryCount,
                        results);
                    return new ClaimedBatch(batch.row(), sent);
                  });
        };
    CompletableFuture<List<ClaimedBatch>> ended =
        permits.runWithPermits(
            permitCount,
            () -> {
              Futures.forward(
                  Futures.call(clock::readTime)
                      .thenCompose(
                          now ->
                              claims.commitTogether(
                                  groups,
                                  (part, transaction) ->
                                      writeClaims(transaction, part, now, windowAdjuster))),
                  claimed);
              return claimed.thenComposeAsync(
                  batches -> Futures.mapAll(batches, sendRequests), scheduler);
            });
    CompletableFuture<Void> recorded =
        ended.thenCompose(unused -> results.commit()).exceptionally(monitor::reportFailure);
    return awaitsResults ? recorded.thenCompose(unused -> ended) : claimed;
  }

  private ClaimedBatch writeClaims(
      Transaction transaction,
      List<List<ClaimAttempt>> groups,
      Instant now,
      UnaryOperator<Duration> windowAdjuster) {
    List<ClaimAttempt> planned = groups.stream().flatMap(List::stream).toList();
    Duration window =
        Comparators.min(
            windowAdjuster.apply(Collections.max(Lists.transform(planned, this::getWindow))),
            MAX_WINDOW);
    long deadline = now.plus(window).getEpochSecond();
    long dueTimestamp = recorder.getDueTimestamp(window.plus(config.getVisibilityDelay()));
    List<ClaimAttempt> attempts =
        planned.stream()
            .map(
                attempt ->
                    attempt.withClaim(
                        attempt.claim().toBuilder()
                            .setDeadlineEpochSecond(deadline)
                            .setStartEpochSecond(
                                attempt.claim().getAttemptCount() == 0
                                    ? now.getEpochSecond()
                                    : attempt.claim().getStartEpochSecond())
                            .setDueTimestamp(dueTimestamp)
                            .setAttemptCount(attempt.claim().getAttemptCount() + 1)
                            .setFenced(
                                attempt.claim().hasWrite()
                                    && !writer.isCopiedInParts(attempt.source()))
                            .clearAcknowledged()))
            .toList();
    StoredRow row = createRow(attempts);
    // An attempt that renews a claim in this row replaces the condition with its own.
    row.address().requireAbsent(transaction);
    attempts.forEach(attempt -> attempt.change().accept(transaction));
    row.put(transaction);
    return new ClaimedBatch(row, attempts);
  }

  private StoredRow createRow(List<ClaimAttempt> attempts) {
    return ClaimRows.createRow(
        rowKeys,
        Maps.transformValues(Maps.uniqueIndex(attempts, ClaimAttempt::key), ClaimAttempt::claim));
  }

  private void recordResults(
      StoredRow row, List<ClaimAttempt> sent, boolean sentOnce, ChangeBatch results) {
    ClaimAttempt last = sent.get(sent.size() - 1);
    if (last.claim().getAcknowledged()) {
      monitor.reportStoreChange(last.key(), last.claim().hasWrite());
    }
    StoredRow updated =
        sentOnce && sent.stream().allMatch(FinalCopies::isFinal)
            ? markFinal(createRow(sent), last.claim())
            : createRow(sent);
    if (!updated.equals(row) || last.claim().getWrite().hasFallbackCopy()) {
      results.add(
          row,
          transaction -> {
            row.requireUnchanged(transaction);
            updated.put(transaction);
            sent.forEach(attempt -> recordFallback(transaction, attempt.claim()));
          });
    }
  }

  private StoredRow markFinal(StoredRow row, Claim claim) {
    StoreTime now = clock.estimateTime();
    long switchSecond = FinalCopies.getSwitchSecond(config, claim, now);
    long dueTimestamp =
        recorder.getDueTimestamp(Duration.ofSeconds(now.getSecondsUntilAfter(switchSecond)));
    return ClaimRows.markFinal(row, switchSecond, Math.min(dueTimestamp, claim.getDueTimestamp()));
  }

  private void recordFallback(Transaction transaction, Claim claim) {
    if (!claim.getWrite().hasFallbackCopy()) {
      return;
    }
    FallbackCopy copy = claim.getWrite().getFallbackCopy();
    RowAddress address = rowKeys.locateFallback(copy);
    if (claim.getAcknowledged()) {
      address.put(transaction, copy.toBuilder().setStagingEtag(claim.getEtag()).build());
    } else {
      address.delete(transaction);
    }
  }

  /** A row can have more deletes than there are permits, and its sequences are then longer. */
  private int selectSequenceLength(int attemptCount, boolean hasWaitingCaller) {
    int length = MIN_SEQUENCE_LENGTH;
    if (!hasWaitingCaller && permits.hasWaiters()) {
      long millis =
          Comparators.min(BACKLOG_SEQUENCE_DURATION, requestWindow.dividedBy(6)).toMillis();
      long maxLength =
          Longs.constrainToRange(millis / getRequestMillis(), length, MAX_SEQUENCE_LENGTH);
      // The permits are returned together, so the sequences should end together.
      length = divideUp(attemptCount, divideUp(attemptCount, (int) maxLength));
    }
    return Math.max(length, divideUp(attemptCount, config.getInitialStoreRequests()));
  }

  private static int divideUp(int dividend, int divisor) {
    return IntMath.divide(dividend, divisor, RoundingMode.CEILING);
  }

  private long getRequestMillis() {
    return Math.max(MIN_REQUEST_MILLIS, permits.getRecentLatency().toMillis());
  }

  private static List<List<ClaimAttempt>> splitIntoSequences(
      List<ClaimAttempt> attempts, int length) {
    return ChangeBatch.partitionByWeight(
        attempts, attempt -> isSmall(attempt) ? 1 : length, length);
  }

  private static boolean isSmall(ClaimAttempt attempt) {
    return attempt.source().getLength() <= MAX_SMALL_FILE_BYTES;
  }

  /** Returns {@code attempts} with the result of each in its claim. */
  private CompletableFuture<List<ClaimAttempt>> sendAttempts(
      List<ClaimAttempt> attempts, int sequenceLength, long observedNanos) {
    return Futures.mapAll(
            splitIntoSequences(attempts, sequenceLength),
            sequence -> sendSequence(sequence, observedNanos))
        .thenApply(sequences -> sequences.stream().flatMap(List::stream).toList());
  }

  private CompletableFuture<List<ClaimAttempt>> sendSequence(
      List<ClaimAttempt> attempts, long observedNanos) {
    List<ClaimAttempt> sent = new ArrayList<>();
    return Futures.repeatWhile(
            () ->
                sendAttempt(attempts.get(sent.size()), observedNanos)
                    .thenAccept(sent::add)
                    .thenApply(unused -> sent.size() < attempts.size()))
        .thenApply(unused -> sent);
  }

  /** HEAD can show a direct write that LIST does not show yet. */
  private CompletableFuture<Void> checkKey(ClaimAttempt attempt, long observedNanos) {
    if (!StagingKeys.isNaturalKey(attempt.key())) {
      return CompletableFuture.completedFuture(null);
    }
    if (scheduler.nanoTime() - observedNanos > requestWindow.toNanos()) {
      return writer.requireUnchangedKey(attempt);
    }
    Claim claim = attempt.claim();
    if (!DirectoryIds.isBacked(claim.getWrite().getDirectoryId())
        && !claim.getVersions().getNeedsHeadCheck()) {
      return CompletableFuture.completedFuture(null);
    }
    return modes
        .readTable()
        .thenCompose(
            table ->
                table.getKeyMode(attempt.key(), clock.estimateTime()) == DirectoryMode.SHARED
                    ? checkSharedKey(attempt)
                    : CompletableFuture.completedFuture(null));
  }

  private CompletableFuture<Void> checkSharedKey(ClaimAttempt attempt) {
    // HEAD is rejected for an object with a customer's encryption key, which can still be deleted.
    return attempt.claim().hasWrite()
        ? writer.requireUnchangedKey(attempt)
        : ObjectStoreException.recover(
            writer.requireUnchangedKey(attempt),
            ObjectStoreException.Kind.REJECTED,
            rejection -> CompletableFuture.completedFuture(null));
  }

  private CompletableFuture<ClaimAttempt> sendAttempt(ClaimAttempt attempt, long observedNanos) {
    return Futures.call(() -> checkKey(attempt, observedNanos))
        .thenCompose(unchanged -> sendRequest(attempt))
        .handle(
            (claim, failure) ->
                failure == null
                    ? attempt.withClaim(claim)
                    : recordFailure(attempt, Futures.unwrap(failure))
                        .withFailure(Futures.unwrap(failure)));
  }

  /** The latency excludes {@link #checkKey}, whose HEAD a backlog adds even on an idle store. */
  private CompletableFuture<Claim.Builder> sendRequest(ClaimAttempt attempt) {
    long startNanos = scheduler.nanoTime();
    CompletableFuture<Claim.Builder> result =
        attempt.claim().hasWrite()
            ? writer.writeObject(attempt).thenApply(etag -> acknowledge(attempt).setEtag(etag))
            : writer.deleteObject(attempt).thenApply(unused -> acknowledge(attempt));
    return isSmall(attempt)
        ? result.whenComplete(
            (claim, failure) -> permits.recordRequest(attempt.claim().hasWrite(), startNanos))
        : result;
  }

  private static Claim.Builder acknowledge(ClaimAttempt attempt) {
    return attempt.claim().toBuilder().setAcknowledged(true).clearProblem();
  }

  /** The claim is renewed in any case. A first attempt may just have met a lagging source. */
  private ClaimAttempt recordFailure(ClaimAttempt attempt, Throwable failure) {
    monitor.countEvent(ReconcilerMonitor.Event.FAILED_REQUEST);
    boolean temporary =
        failure instanceof OccupiedKeyException
            || (failure instanceof ObjectStoreException e
                && (e.isTransient() || e.getKind() == ObjectStoreException.Kind.EXPIRED));
    if (!temporary && attempt.claim().getAttemptCount() > 1) {
      String action =
          attempt.claim().hasWrite()
              ? "copy '" + attempt.source().getObjectKey() + "' to"
              : "delete";
      String problem = "Cannot %s '%s': %s".formatted(action, attempt.key(), failure.getMessage());
      return attempt.withClaim(attempt.claim().toBuilder().setProblem(problem));
    }
    return attempt;
  }
}
