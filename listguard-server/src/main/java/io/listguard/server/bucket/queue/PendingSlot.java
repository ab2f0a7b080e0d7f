package io.listguard.server.bucket.queue;

import io.listguard.server.bucket.proto.SlotTask;
import io.listguard.server.bucket.rows.ChangeBatch;
import io.listguard.server.bucket.rows.ReconcilerKeys;
import io.listguard.server.bucket.rows.StoredRow;

/** A due task, and the name of the slot that it is about. */
public record PendingSlot(StoredRow row, String name, SlotTask task) {
  public static PendingSlot parse(StoredRow row) {
    return new PendingSlot(
        row, ReconcilerKeys.getSlotKey(row).name(), row.parse(SlotTask.parser()));
  }

  /** Records {@code problem} and postpones the next attempt. */
  public void reportProblem(WorkRecorder recorder, ChangeBatch changes, String problem) {
    changes.replaceRow(
        row,
        recorder
            .createSlotTask(recorder.config().getVisibilityDelay())
            .setSuspectVersion(task.getSuspectVersion())
            .setProblem(problem)
            .build());
  }
}
