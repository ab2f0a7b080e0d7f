package io.listguard.server.backup;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableSet;
import io.listguard.common.ConcurrencyLimiter;
import io.listguard.common.Futures;
import io.listguard.common.Units;
import io.listguard.objectstore.ObjectStore;
import io.listguard.objectstore.ObjectStoreException;
import io.listguard.objectstore.ObjectSummary;
import io.listguard.protocol.wire.BackupSlot;
import io.listguard.protocol.wire.Entry;
import io.listguard.protocol.wire.RestoredPage;
import io.listguard.protocol.wire.Takeover;
import io.listguard.server.bucket.proto.Claim;
import io.listguard.server.bucket.rows.CopyOrigin;
import io.listguard.server.bucket.rows.StagingKeys;
import io.listguard.server.bucket.write.CopyAttributes;
import io.listguard.server.bucket.write.ObjectWriter;
import io.listguard.server.ownership.OwnershipObjects;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/**
 * Copies the staging objects that a restore keeps to staging keys of the new cluster.
 *
 * <p>Invariant: no restored file refers to a staging key of an earlier cluster. That cluster
 * deleted such keys in batches, which a store may apply at any later time.
 */
final class StagingCopier {
  private static final int MAX_CONCURRENT_COPIES_PER_PAGE = 64;

  /** Detecting a store's defect with multipart ETags takes three attempts. */
  private static final int MAX_ATTEMPT_COUNT = 4;

  private static final Duration COPY_TIMEOUT = ObjectStore.MAX_DEADLINE_DISTANCE.minusMinutes(1);

  private final BackupConnection connection;
  private final Takeover takeover;
  private final StagingKeys stagingKeys;
  private final Random random;
  private final boolean dryRun;
  private volatile boolean hasCopied;
  private volatile boolean copyingOrphans;

  StagingCopier(BackupConnection connection, Takeover takeover, boolean dryRun) {
    this.dryRun = dryRun;
    this.connection = connection;
    this.takeover = takeover;
    stagingKeys = new StagingKeys(OwnershipObjects.parseIncarnation(takeover.getOwnershipKey()));
    random = new Random(takeover.getAttemptTimestamp());
  }

  private boolean isEarlierStagingKey(String key) {
    return StagingKeys.isStagingKey(key) && stagingKeys.parseLeaseId(key).isEmpty();
  }

  /**
   * Returns the keys of an interrupted attempt's copies whose sources are in {@code objects} too.
   */
  Set<String> findRedundantCopies(List<ObjectSummary> objects) {
    Map<Boolean, List<ObjectSummary>> byCluster =
        objects.stream()
            .collect(Collectors.partitioningBy(object -> isEarlierStagingKey(object.key())));
    List<ObjectSummary> copies = requireNonNull(byCluster.get(false));
    if (copies.isEmpty()) {
      return Set.of();
    }
    Set<CopyOrigin> origins =
        requireNonNull(byCluster.get(true)).stream()
            .map(StagingCopier::getOrigin)
            .collect(Collectors.toSet());
    return copies.stream()
        .filter(copy -> origins.contains(getOrigin(copy)))
        .map(ObjectSummary::key)
        .collect(ImmutableSet.toImmutableSet());
  }

  private static CopyOrigin getOrigin(ObjectSummary object) {
    return CopyOrigin.ofFile(FileLocator.toFile(object));
  }

  /**
   * Declares that all later files are orphans. The store never confirmed that their metadata leaves
   * room for the stamp, so a copy that it refuses is repeated without the user metadata.
   */
  void startOrphans() {
    copyingOrphans = true;
  }

  /** Switches the files of {@code page} to copies where needed, and releases their sources. */
  void copyObjects(RestoredPage.Builder page) throws IOException {
    List<BackupSlot.Builder> slots =
        page.getSlotsBuilderList().stream()
            .filter(slot -> isEarlierStagingKey(slot.getEntry().getFile().getObjectKey()))
            .toList();
    if (slots.isEmpty() || dryRun) {
      return;
    }
    hasCopied = true;
    List<Entry> sources = slots.stream().map(BackupSlot.Builder::getEntry).toList();
    List<Entry> copies = connection.callStore(store -> new PageCopy(store).copyFiles(sources));
    for (int i = 0; i < slots.size(); i++) {
      slots.get(i).setEntry(copies.get(i));
      page.addReleasedKeys(sources.get(i).getFile().getObjectKey());
    }
  }

  /** Returns {@code file} with a copy of its object, which stays where it is. */
  Entry duplicateFile(Entry file) throws IOException {
    hasCopied = true;
    return connection.callStore(store -> new PageCopy(store).copyFiles(List.of(file))).get(0);
  }

  /** Returns once the store shows every copy. */
  void awaitCopies() {
    if (hasCopied) {
      Duration delay = Duration.ofMillis(takeover.getSettleMillis());
      connection.reportProgress(
          "Waiting "
              + Units.formatDuration(delay)
              + " until the store shows the copies of the staging objects");
      connection.sleep(delay);
    }
  }

  private final class PageCopy {
    private final ObjectStore store;
    private final ObjectWriter writer;
    private final ConcurrencyLimiter limiter =
        new ConcurrencyLimiter(connection.getExecutor(), MAX_CONCURRENT_COPIES_PER_PAGE);

    PageCopy(ObjectStore store) {
      this.store = store;
      writer =
          new ObjectWriter(
              connection.getExecutor(),
              store,
              Objects::requireNonNull,
              takeover.getMaxSingleCopyBytes(),
              /* assumesNoKmsContext= */ false,
              /* needsTagRead= */ () -> true);
    }

    CompletableFuture<List<Entry>> copyFiles(List<Entry> files) {
      return store
          .readClock()
          .thenCompose(
              now ->
                  Futures.mapAll(
                      files,
                      file -> {
                        Claim.Builder claim =
                            Claim.newBuilder().setId(CopyOrigin.ofFile(file).createClaimId(random));
                        return limiter.run(() -> copyFile(file, claim, now));
                      }));
    }

    /**
     * Each attempt has its own key. The sweep of abandoned uploads deletes what a failed one left.
     */
    private CompletableFuture<Entry> copyFile(Entry file, Claim.Builder claim, Instant storeTime) {
      String key = stagingKeys.createUnleasedKey(CopyOrigin.ofFile(file), random);
      claim
          .setAttemptCount(claim.getAttemptCount() + 1)
          .setDeadlineEpochSecond(storeTime.plus(COPY_TIMEOUT).getEpochSecond());
      return Futures.recover(
          writer
              .copyToStagingKey(file.getFile(), key, claim.build())
              .thenApply(etag -> switchToCopy(file, key, etag)),
          RuntimeException.class,
          failure -> {
            if (claim.getAttemptCount() == MAX_ATTEMPT_COUNT
                && copyingOrphans
                && file.getFile().getUserMetadataCount() > 0) {
              connection.reportProgress(
                  "Copying the orphan '%s' without its user metadata: %s"
                      .formatted(file.getFile().getObjectKey(), failure.getMessage()));
              return store
                  .readClock()
                  .thenCompose(
                      now -> copyFile(removeUserMetadata(file), claim.clearAttemptCount(), now));
            }
            if (claim.getAttemptCount() == MAX_ATTEMPT_COUNT) {
              throw new ObjectStoreException(
                  ObjectStoreException.Kind.REJECTED,
                  "Cannot copy the staging object '%s': %s. Correct that, or move the object out of the bucket, and run the command again"
                      .formatted(file.getFile().getObjectKey(), failure.getMessage()),
                  failure);
            }
            return store.readClock().thenCompose(now -> copyFile(file, claim, now));
          });
    }
  }

  /** Without an ETag of its own, a staged file has the attributes of its entry. */
  private static Entry removeUserMetadata(Entry orphan) {
    Entry.Builder stripped = orphan.toBuilder();
    stripped.getFileBuilder().clearUserMetadata().clearObjectEtag();
    return stripped.build();
  }

  /** Without an ETag of its own, the copy of a client's upload keeps the entry's attributes. */
  private static Entry switchToCopy(Entry file, String key, String etag) {
    boolean isSameUpload =
        CopyAttributes.isClientUpload(file.getFile()) && etag.equals(file.getFile().getEtag());
    Entry.Builder switched = file.toBuilder();
    switched.getFileBuilder().setObjectKey(key).setObjectEtag(isSameUpload ? "" : etag);
    return switched.build();
  }
}
