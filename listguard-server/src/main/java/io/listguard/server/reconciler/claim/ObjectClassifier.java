package io.listguard.server.reconciler.claim;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.listguard.objectstore.ObjectStoreException;
import io.listguard.objectstore.ObjectSummary;
import io.listguard.server.bucket.ReconcilerConfig;
import io.listguard.server.bucket.proto.Claim;
import io.listguard.server.bucket.queue.Problems;
import io.listguard.server.bucket.read.StoreProbe;
import io.listguard.server.bucket.write.ObjectWriter;
import io.listguard.server.reconciler.claim.ClaimObservation.ObjectState;
import java.time.Instant;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Decides whether the object at a claimed key is the one that the claim wrote or is to delete. */
public record ObjectClassifier(ReconcilerConfig config, StoreProbe probe) {
  /** Each attempt takes more than a lag bound. After this many, lag is an unlikely cause. */
  private static final int MAX_UNLISTED_ATTEMPTS = 6;

  CompletableFuture<ClaimObservation> classifyObject(
      SettledClaim settled, @Nullable ObjectSummary object) {
    if (object == null) {
      return isUnlistedCopy(settled)
          .thenApply(
              unlisted ->
                  new ClaimObservation(
                      settled,
                      unlisted ? ObjectState.UNLISTED : ObjectState.NONE,
                      new ObjectSummary(settled.key(), 0, "", Instant.EPOCH)));
    }
    return recoverRejection(
        settled,
        object,
        findState(settled.claim(), object)
            .thenApply(state -> new ClaimObservation(settled, state, object)));
  }

  private CompletableFuture<Boolean> isUnlistedCopy(SettledClaim settled) {
    Claim claim = settled.claim();
    return claim.hasWrite() && claim.getAttemptCount() >= MAX_UNLISTED_ATTEMPTS
        ? ObjectStoreException.recover(
            probe
                .findHead(settled.key())
                .thenApply(head -> head.isPresent() && ObjectWriter.hasStamp(head.get(), claim)),
            ObjectStoreException.Kind.REJECTED,
            rejection -> completedFuture(false))
        : completedFuture(false);
  }

  private static CompletableFuture<ClaimObservation> recoverRejection(
      SettledClaim settled,
      ObjectSummary object,
      CompletableFuture<ClaimObservation> classification) {
    return ObjectStoreException.recover(
        classification,
        ObjectStoreException.Kind.REJECTED,
        rejection ->
            completedFuture(
                new ClaimObservation(
                    settled.withClaim(
                        settled.claim().toBuilder()
                            .setProblem(Problems.describeRejectedRead(object.key(), rejection))),
                    ObjectState.UNREADABLE,
                    object)));
  }

  /**
   * Reclassifies an expected copy as foreign if HEAD shows that version without the claim's stamp.
   */
  CompletableFuture<ClaimObservation> classifyByStamp(ClaimObservation observed) {
    SettledClaim settled = observed.settled();
    return recoverRejection(
        settled,
        observed.object(),
        probe
            .findHead(settled.key())
            .thenApply(
                head ->
                    head.isPresent()
                            && head.get().summary().lastModified().getEpochSecond()
                                >= observed.getEpochSecond()
                            && !ObjectWriter.hasStamp(head.get(), settled.claim())
                        ? new ClaimObservation(settled, ObjectState.FOREIGN, observed.object())
                        : observed));
  }

  /** An ETag does not identify a version, since a direct writer may store the same bytes again. */
  private CompletableFuture<ObjectState> findState(Claim claim, ObjectSummary object) {
    long second = object.lastModified().getEpochSecond();
    if (second < claim.getVersions().getAnyBeforeEpochSecond()) {
      return completedFuture(ObjectState.EXPECTED);
    }
    if (claim.hasWrite() ? predatesWrite(claim, second) : second > getLatestOwnSecond(claim)) {
      return completedFuture(ObjectState.FOREIGN);
    }
    if (second > claim.getVersions().getKeptStartEpochSecond()
        && second <= claim.getVersions().getKeptEndEpochSecond()) {
      return completedFuture(ObjectState.FOREIGN);
    }
    if (isEmptyMarker(claim, object) || object.etag().equals(claim.getEtag())) {
      return completedFuture(ObjectState.EXPECTED);
    }
    return probe
        .findHead(object.key())
        .thenApply(
            head -> {
              if (head.isPresent()
                  && head.get().summary().etag().equals(object.etag())
                  && ObjectWriter.hasStamp(head.get(), claim)) {
                return ObjectState.EXPECTED;
              }
              // LIST and HEAD may round one date differently.
              boolean showsListedVersion =
                  head.isPresent()
                      && Math.abs(head.get().summary().lastModified().getEpochSecond() - second)
                          <= 1;
              return showsListedVersion || !claim.hasWrite()
                  ? ObjectState.FOREIGN
                  : ObjectState.UNREADABLE;
            });
  }

  /**
   * Returns whether a version dated {@code second} is one that only a stale answer can show: the
   * acknowledged write of {@code claim} replaced it, or the key was found absent a lag bound after
   * it.
   */
  boolean predatesWrite(Claim claim, long second) {
    long unseenSeconds =
        claim.getEtag().isEmpty()
            ? config.getLagSeconds() + config.getRequestWindow().toSeconds()
            : 0;
    return claim.getStartEpochSecond() != 0
        && second + unseenSeconds + config.clockMargin().toSeconds() + 1
            < claim.getStartEpochSecond();
  }

  static boolean isEmptyMarker(Claim claim, ObjectSummary object) {
    return object.key().endsWith("/")
        && object.size() == 0
        && claim.getWrite().getSourceMarkerKey().isEmpty();
  }

  /** Returns the latest date of the version that {@code claim} wrote or is to delete. */
  long getLatestOwnSecond(Claim claim) {
    if (claim.getVersions().getEpochSecond() != 0) {
      return claim.getVersions().getEpochSecond();
    }
    return claim.getDeadlineEpochSecond() == 0
        ? Long.MAX_VALUE
        : config.getLatestWriteSecond(claim.getDeadlineEpochSecond());
  }

  /**
   * Returns the latest date of a write's object. The listing may show that of an earlier attempt.
   */
  long getWrittenSecond(ClaimObservation observed) {
    Claim claim = observed.settled().claim();
    return observed.state() == ObjectState.NONE || claim.getAttemptCount() > 1
        ? getLatestOwnSecond(claim)
        : observed.getEpochSecond();
  }
}
