package io.listguard.server.backup;

import io.listguard.common.Units;
import io.listguard.objectstore.ObjectStore;
import io.listguard.objectstore.ObjectSummary;
import io.listguard.protocol.wire.BackupHeader;
import io.listguard.protocol.wire.BackupRequest;
import io.listguard.protocol.wire.BackupResponse;
import io.listguard.protocol.wire.Takeover;
import io.listguard.server.ownership.OwnershipObjects;
import io.listguard.server.reconciler.BackupSupport;
import java.io.IOException;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;

/** A connection whose requests name their phase, and the attempt of the received takeover. */
final class RestoreAttempt implements BackupConnection {
  private final BackupConnection connection;
  private final long attemptId = new SecureRandom().nextLong();
  private volatile long attemptTimestamp;
  private final AtomicInteger phase = new AtomicInteger();

  RestoreAttempt(BackupConnection connection) {
    this.connection = connection;
  }

  /** Continues the attempt and the phase of {@code request}, for a worker. */
  RestoreAttempt(BackupConnection connection, BackupRequest request) {
    this(connection);
    attemptTimestamp = request.getAttemptTimestamp();
    phase.set(request.getPhase());
  }

  Takeover takeOverBucket(BackupHeader header) throws IOException {
    return takeOverBucket(
        header.getIncarnation() + "-" + header.getTimestamp(), header.getIncarnation());
  }

  /** Returns once the old cluster has stopped, and the store shows all that it did. */
  Takeover takeOverBucket(String backupId, long backupIncarnation) throws IOException {
    Takeover takeover =
        sendRequest(
                BackupRequest.newBuilder()
                    .setBeginRestore(backupId)
                    .setBackupIncarnation(backupIncarnation))
            .getTakeover();
    Duration delay = Duration.ofMillis(takeover.getDelayMillis());
    reportProgress(
        "Took the bucket over. Waiting "
            + Units.formatDuration(delay)
            + " for the last requests of the old cluster");
    sleep(delay);
    List<String> ownerKeys =
        new BucketBackups(this)
            .listObjects(BackupSupport.OWNERSHIP_PREFIX).stream()
                .map(ObjectSummary::key)
                .filter(OwnershipObjects::isOwnershipKey)
                .toList();
    if (!ownerKeys.equals(List.of(takeover.getOwnershipKey()))) {
      throw new IOException(
          "Expected the ownership object '%s', but found %s. Check that LISTGUARD_BUCKET is the cluster's bucket and that no other restore runs, then try again"
              .formatted(takeover.getOwnershipKey(), ownerKeys));
    }
    return takeover;
  }

  /** Ends the old cluster's uploads and erases what earlier attempts wrote, except in a dry run. */
  void endEarlierWork(Takeover takeover, UnfinishedUploads.KeySelector selector)
      throws IOException {
    if (takeover.equals(DryRunConnection.TAKEOVER)) {
      return;
    }
    new UnfinishedUploads(this, takeover).endUploads(selector);
    boolean erased;
    do {
      erased = sendRequest(BackupRequest.newBuilder().setErasePage(true)).getErased();
    } while (erased);
    advancePhase();
  }

  /** From the next request on, the cluster refuses late copies of the earlier ones. */
  void advancePhase() {
    phase.incrementAndGet();
  }

  @Override
  public BackupResponse sendRequest(BackupRequest.Builder request) throws IOException {
    BackupResponse response =
        connection.sendRequest(
            request
                .setAttemptId(attemptId)
                .setAttemptTimestamp(attemptTimestamp)
                .setPhase(phase.get()));
    if (response.hasTakeover()) {
      attemptTimestamp = response.getTakeover().getAttemptTimestamp();
    }
    return response;
  }

  @Override
  public <T> T callStore(Function<ObjectStore, CompletableFuture<T>> request) throws IOException {
    return connection.callStore(request);
  }

  @Override
  public void sleep(Duration duration) {
    connection.sleep(duration);
  }

  @Override
  public Executor getExecutor() {
    return connection.getExecutor();
  }

  @Override
  public void reportProgress(String message) {
    connection.reportProgress(message);
  }
}
