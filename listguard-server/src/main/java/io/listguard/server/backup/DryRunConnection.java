package io.listguard.server.backup;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.reflect.Reflection;
import io.listguard.objectstore.ListRequest;
import io.listguard.objectstore.ObjectStore;
import io.listguard.objectstore.ObjectSummary;
import io.listguard.protocol.wire.BackupHeader;
import io.listguard.protocol.wire.BackupRequest;
import io.listguard.protocol.wire.BackupResponse;
import io.listguard.protocol.wire.OwnershipTerms;
import io.listguard.protocol.wire.Takeover;
import io.listguard.server.ownership.BucketTakeover;
import io.listguard.server.ownership.OwnershipObjects;
import io.listguard.server.reconciler.BackupSupport;
import java.io.IOException;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;

/** A connection that sends nothing to the cluster, and refuses every change of the bucket. */
final class DryRunConnection implements BackupConnection {
  /** No cluster has the incarnation 0. */
  static final Takeover TAKEOVER =
      Takeover.newBuilder().setOwnershipKey(OwnershipObjects.formatKey(0)).build();

  private static final Set<String> READ_METHOD_NAMES =
      Set.of("listObjects", "headObject", "readObject", "readClock");

  private final BackupConnection connection;
  private final AtomicLong lastDirectoryId = new AtomicLong();

  private DryRunConnection(BackupConnection connection) {
    this.connection = connection;
  }

  /** Throws as a takeover would, if the backup is of another bucket's cluster. */
  static DryRunConnection open(BackupConnection connection, BackupHeader header)
      throws IOException {
    var dryRun = new DryRunConnection(connection);
    checkBackupIncarnation(dryRun, header.getIncarnation());
    return dryRun;
  }

  static void checkBackupIncarnation(BackupConnection connection, long backupIncarnation)
      throws IOException {
    var terms = OwnershipTerms.newBuilder();
    var request = ListRequest.ofPrefix(BackupSupport.OWNERSHIP_PREFIX);
    for (ObjectSummary owner :
        connection.callStore(store -> store.listObjects(request)).objects()) {
      if (OwnershipObjects.isOwnershipKey(owner.key())) {
        terms.addPredecessors(OwnershipObjects.parseIncarnation(owner.key()));
        connection
            .callStore(store -> OwnershipObjects.readTerms(store, owner))
            .ifPresent(found -> terms.addAllPredecessors(found.getPredecessorsList()));
      }
    }
    BucketTakeover.requirePredecessor(terms.build(), backupIncarnation);
  }

  /** Runs the tasks in this process. Any owned key may be unreferenced, as no index can tell. */
  @Override
  public BackupResponse sendRequest(BackupRequest.Builder request) throws IOException {
    var response = BackupResponse.newBuilder();
    switch (request.getOperationCase()) {
      case COUNT_WORKERS -> response.setWorkerCount(BackupWorker.getLocalWorkerCount());
      case RUN_TASK -> response.setTaskResult(new BackupWorker(this).runTask(request.build()));
      case WRITE_SNAPSHOT_PAGE ->
          response.setSnapshotPage(request.getWriteSnapshotPage().toBuilder().clearMembers());
      case RESTORE_ROWS ->
          response.addAllUnreferencedKeys(request.getRestoreRows().getPage().getOwnedKeysList());
      case WRITE_PAGES ->
          request.getWritePages().getPagesList().stream()
              .flatMap(page -> page.getSlotsList().stream())
              .filter(slot -> slot.getEntry().hasDirectory())
              .forEach(slot -> response.addDirectoryIds(lastDirectoryId.incrementAndGet()));
      default -> response.setDirectoryId(lastDirectoryId.incrementAndGet());
    }
    return response.build();
  }

  @Override
  public <T> T callStore(Function<ObjectStore, CompletableFuture<T>> request) throws IOException {
    return connection.callStore(store -> request.apply(restrictToReads(store)));
  }

  private static ObjectStore restrictToReads(ObjectStore store) {
    return Reflection.newProxy(
        ObjectStore.class,
        (proxy, method, arguments) -> {
          checkState(READ_METHOD_NAMES.contains(method.getName()), "A dry run called %s", method);
          return method.invoke(store, arguments);
        });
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
