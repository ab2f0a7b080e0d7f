package io.listguard.server.reconciler;

import io.listguard.objectstore.ObjectStore;
import io.listguard.objectstore.RetryingObjectStore;
import io.listguard.protocol.rpc.WireVersions;
import io.listguard.protocol.wire.BackupRequest;
import io.listguard.protocol.wire.BackupResponse;
import io.listguard.protocol.wire.BackupTask;
import io.listguard.protocol.wire.BackupTaskResult;
import io.listguard.server.admin.TokenRegistry;
import io.listguard.server.backup.BackupConnection;
import io.listguard.server.backup.BackupService;
import io.listguard.server.backup.BackupWorker;
import io.listguard.server.index.coordinator.Index;
import io.listguard.server.rpc.TokenSigner;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/** Connects a backup or a restore to the newest cluster of a fixture. */
final class FixtureBackupConnection implements BackupConnection {
  Runnable beforePage = () -> {};
  Runnable beforeFinish = () -> {};
  Consumer<BackupRequest> beforeRequest = request -> {};
  BiConsumer<BackupTask, BackupTaskResult> afterTask = (task, result) -> {};

  /** Runs once, before the first page of a directory. */
  Runnable afterSnapshot = () -> {};

  int maxSegmentEntryCount = BackupWorker.MAX_SEGMENT_ENTRY_COUNT;

  boolean repeatsTasks;
  long incarnation = ReconcilerFixture.INCARNATION;
  int wireVersion = WireVersions.CURRENT.max();

  /** Later requests fail. */
  int remainingRequestCount = Integer.MAX_VALUE;

  private final Supplier<ReconcilerFixture> fixture;
  private boolean snapshotTaken;

  FixtureBackupConnection(Supplier<ReconcilerFixture> fixture) {
    this.fixture = fixture;
  }

  @Override
  public BackupResponse sendRequest(BackupRequest.Builder request) throws IOException {
    beforeRequest.accept(request.build());
    if (request.hasFinishRestore()) {
      beforeFinish.run();
    }
    if (remainingRequestCount-- <= 0) {
      throw new IOException("interrupted");
    }
    if (request.hasCountWorkers()) {
      return BackupResponse.newBuilder().setWorkerCount(1).build();
    }
    if (request.hasRunTask()) {
      if (repeatsTasks) {
        var unused = new BackupWorker(this).runTask(request.build());
      }
      BackupTaskResult result = new BackupWorker(this).runTask(request.build());
      afterTask.accept(request.getRunTask(), result);
      return BackupResponse.newBuilder().setTaskResult(result).build();
    }
    if (request.hasBeginBackup()) {
      snapshotTaken = false;
    } else if (request.hasReadPage()
        && request.getReadPage().getTimestamp() != 0
        && !request.getReadPage().hasCursor()
        && !request.getReadPage().getListImports()
        && !snapshotTaken) {
      snapshotTaken = true;
      afterSnapshot.run();
    }
    if ((request.hasReadPage() || request.hasReadPages()) && snapshotTaken) {
      beforePage.run();
    }
    return fixture
        .get()
        .awaitCall(
            node -> {
              Index index = node.namespace().getIndex();
              var tokens =
                  new TokenRegistry(
                      index,
                      new TokenSigner("secret"),
                      node.reconciler().getBackupSupport().getRevocations());
              return new BackupService(
                      index,
                      incarnation,
                      node.reconciler().getBackupSupport(),
                      tokens,
                      node.namespace().getProtectedPaths())
                  .handleRequest(request.build(), wireVersion);
            });
  }

  @Override
  public <T> T callStore(Function<ObjectStore, CompletableFuture<T>> request) {
    var world = fixture.get().world;
    ObjectStore store = fixture.get().bucket.connect(world);
    return world.await(request.apply(new RetryingObjectStore(store, world, Duration.ofMinutes(1))));
  }

  @Override
  public int getMaxSegmentEntryCount() {
    return maxSegmentEntryCount;
  }

  @Override
  public void sleep(Duration duration) {
    fixture.get().world.runFor(duration);
  }

  @Override
  public Executor getExecutor() {
    return Runnable::run;
  }

  @Override
  public void reportProgress(String message) {}
}
