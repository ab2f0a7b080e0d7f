package io.listguard.server.reconciler.claim;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.Multimaps;
import io.listguard.common.ConcurrencyLimiter;
import io.listguard.common.Futures;
import io.listguard.common.Scheduler;
import io.listguard.server.bucket.ReconcilerConfig;
import io.listguard.server.bucket.proto.Claim;
import io.listguard.server.bucket.queue.WorkRecorder;
import io.listguard.server.bucket.read.StoreClock;
import io.listguard.server.bucket.read.StoreProbe;
import io.listguard.server.bucket.read.SubtreeProbe;
import io.listguard.server.bucket.rows.ClaimRows;
import io.listguard.server.bucket.rows.StoredRow;
import io.listguard.server.bucket.rows.SubtreeRows;
import io.listguard.server.index.coordinator.Index;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Lists the keys of the claims that have settled, and passes the result to the {@link
 * ClaimDecider}.
 *
 * <p>Invariant: a claim outlives its effects. It is resolved only from a listing that started after
 * the store's clock passed the deadline plus the visibility delay, so the store's answer is current
 * for every key without a claim. A final copy may end earlier, but only by a switch.
 */
public record ClaimResolver(
    Scheduler scheduler,
    ReconcilerConfig config,
    WorkRecorder recorder,
    StoreProbe probe,
    StoreClock clock,
    ConcurrencyLimiter directoryLimiter,
    UploadFence fence,
    ObjectClassifier classifier,
    ClaimDecider decider,
    SubtreeClaimFinisher subtreeFinisher) {

  /** Resolves those of the claim {@code rows} that have settled. */
  public CompletableFuture<Void> resolveClaims(List<StoredRow> rows) {
    return clock
        .readTime()
        .thenCompose(
            now -> {
              Instant settledUpTo = now.minus(config.getVisibilityDelay());
              List<SettledClaim> settled = new ArrayList<>();
              List<StoredRow> unfencedRows = new ArrayList<>();
              for (StoredRow row : rows) {
                Map<String, Claim> claims = ClaimRows.parseClaims(row);
                if (claims.values().stream()
                    .allMatch(
                        claim ->
                            Instant.ofEpochSecond(claim.getDeadlineEpochSecond())
                                .isBefore(settledUpTo))) {
                  if (claims.values().stream().anyMatch(UploadFence::isRequired)) {
                    unfencedRows.add(row);
                  } else {
                    claims.forEach((key, claim) -> settled.add(new SettledClaim(key, claim, row)));
                  }
                } else if (ClaimRows.allowsSwitch(row, now)) {
                  claims.forEach(
                      (key, claim) ->
                          settled.add(
                              new SettledClaim(key, claim, row, /* allowsOnlySwitch= */ true)));
                }
              }
              return CompletableFuture.allOf(
                  fence.fenceClaims(unfencedRows), resolveSettled(settled));
            });
  }

  /** Hands the released natural keys of {@code rows} over to delete claims. */
  public CompletableFuture<Void> claimReleased(List<StoredRow> rows) {
    List<SettledClaim> settled = new ArrayList<>();
    long firstId = recorder.createToken();
    for (StoredRow row : rows) {
      WorkRecorder.createDeleteClaims(row, firstId + settled.size())
          .forEach((key, claim) -> settled.add(new SettledClaim(key, claim, row)));
    }
    return findImportedDirectories(settled)
        .thenCompose(
            importedIds ->
                directoryLimiter.runGroups(
                    settled.stream().map(claim -> removeHeadCheck(claim, importedIds)).toList(),
                    ClaimResolver::getScope,
                    (scope, group) ->
                        decider
                            .sender()
                            .runWhenAdmitted(group.size(), () -> resolveGroup(scope, group))));
  }

  private CompletableFuture<Set<Long>> findImportedDirectories(List<SettledClaim> claims) {
    Index index = recorder.index();
    return Futures.filterAll(
            claims.stream()
                .map(settled -> settled.claim().getVersions().getBackedDirectoryId())
                .filter(id -> id != 0)
                .distinct()
                .toList(),
            id ->
                index
                    .takeTimestamp()
                    .thenCompose(timestamp -> index.getDirectories().isMerged(id, timestamp))
                    .thenApply(merged -> !merged))
        .thenApplyAsync(Set::copyOf, scheduler);
  }

  private static SettledClaim removeHeadCheck(SettledClaim settled, Set<Long> importedIds) {
    Claim.Builder claim = settled.claim().toBuilder();
    if (importedIds.contains(claim.getVersions().getBackedDirectoryId())) {
      claim.getVersionsBuilder().clearNeedsHeadCheck();
    }
    return settled.withClaim(claim);
  }

  private CompletableFuture<Void> resolveSettled(List<SettledClaim> claims) {
    return directoryLimiter.runGroups(claims, ClaimResolver::getScope, this::resolveGroup);
  }

  private static String getScope(SettledClaim settled) {
    return SubtreeRows.getScope(settled.row());
  }

  private CompletableFuture<Void> resolveGroup(String scope, List<SettledClaim> claims) {
    long observedNanos = scheduler.nanoTime();
    return new SubtreeProbe(probe)
        .findObjects(Lists.transform(claims, SettledClaim::key))
        .thenCompose(
            objects ->
                Futures.mapAll(
                    claims,
                    settled -> classifier.classifyObject(settled, objects.get(settled.key()))))
        .thenCompose(
            observations ->
                SubtreeRows.isSubtreeScope(scope)
                    ? resolveSubtreeRows(observations, observedNanos)
                    : resolveByDirectory(observations, observedNanos));
  }

  /** A delete belongs to no directory. */
  private CompletableFuture<Void> resolveSubtreeRows(
      List<ClaimObservation> observations, long observedNanos) {
    ListMultimap<Boolean, ClaimObservation> byIsWrite =
        Multimaps.index(observations, observed -> observed.settled().claim().hasWrite());
    return CompletableFuture.allOf(
        subtreeFinisher.finishClaims(byIsWrite.get(true), observedNanos),
        resolveByDirectory(byIsWrite.get(false), observedNanos));
  }

  private CompletableFuture<Void> resolveByDirectory(
      List<ClaimObservation> observations, long observedNanos) {
    return Futures.runAll(
        Multimaps.index(
                observations, observed -> observed.settled().claim().getWrite().getDirectoryId())
            .asMap()
            .values(),
        group -> decider.resolveObservations(group, observedNanos));
  }
}
