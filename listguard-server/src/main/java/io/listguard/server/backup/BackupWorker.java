package io.listguard.server.backup;

import io.listguard.protocol.wire.BackupRequest;
import io.listguard.protocol.wire.BackupTask;
import io.listguard.protocol.wire.BackupTaskResult;
import io.listguard.protocol.wire.RestoreOutcome;
import io.listguard.server.index.format.Compression;
import java.io.IOException;

/** Runs one {@link BackupTask} on the calling thread, in memory that its segment bounds. */
public record BackupWorker(BackupConnection connection) {
  /** The most entries in one segment. A larger directory is left to the command. */
  public static final int MAX_SEGMENT_ENTRY_COUNT = 128_000;

  /** The restore of a full segment takes about a third of it. */
  private static final long HEAP_BYTES_PER_WORKER = 512 << 20;

  /** Returns how many tasks this process runs at a time. */
  static int getLocalWorkerCount() {
    Runtime runtime = Runtime.getRuntime();
    return (int)
        Math.max(
            1,
            Math.min(runtime.availableProcessors(), runtime.maxMemory() / HEAP_BYTES_PER_WORKER));
  }

  /** {@code request} has the task. The worker's own requests are of its attempt and phase. */
  public BackupTaskResult runTask(BackupRequest request) throws IOException {
    BackupTask task = request.getRunTask();
    var attempt = new RestoreAttempt(connection, request);
    BackupTaskResult.Builder result =
        switch (task.getWorkCase()) {
          case WRITE_SUBTREES ->
              new SubtreeSegmentWriter(connection, task.getWriteSubtrees()).writeSegment();
          case WRITE_OWNED_KEYS ->
              BackupTaskResult.newBuilder()
                  .setSegment(
                      new OwnedKeySegments(connection).writeSegment(task.getWriteOwnedKeys()));
          case VERIFY_SEGMENT -> {
            new SegmentStore(connection).readContent(task.getVerifySegment());
            yield BackupTaskResult.newBuilder();
          }
          case RESTORE_SUBTREES ->
              toResult(new SubtreeSegmentRestore(attempt, task.getRestoreSubtrees()).restore());
          case RESTORE_OWNED_KEYS ->
              toResult(new OwnedKeySegments(attempt).restoreSegment(task.getRestoreOwnedKeys()));
          case WORK_NOT_SET -> throw new IOException("The task has no work");
        };
    return result.setState(BackupTaskResult.State.FINISHED).build();
  }

  private static BackupTaskResult.Builder toResult(RestoreOutcome outcome) {
    return BackupTaskResult.newBuilder().setCompressedOutcome(Compression.compressMessage(outcome));
  }

  static RestoreOutcome parseOutcome(BackupTaskResult result) {
    return Compression.parseFrame(RestoreOutcome.parser(), result.getCompressedOutcome());
  }
}
