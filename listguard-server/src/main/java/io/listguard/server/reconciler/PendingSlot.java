package io.listguard.server.reconciler;

import io.listguard.server.reconciler.proto.SlotTask;

/** A due task, and the name of the slot that it is about. */
record PendingSlot(StoredRow row, String name, SlotTask task) {
  static PendingSlot parse(StoredRow row) {
    return new PendingSlot(
        row, ReconcilerKeys.getSlotKey(row).name(), row.parse(SlotTask.parser()));
  }

  /** Records {@code problem} and postpones the next attempt. */
  void reportProblem(WorkRecorder recorder, ChangeBatch changes, String problem) {
    changes.replaceRow(
        row,
        recorder
            .createSlotTask(recorder.config().getVisibilityDelay())
            .setSuspectVersion(task.getSuspectVersion())
            .setProblem(problem)
            .build());
  }
}
