package io.listguard.server.bucket.queue;

import io.listguard.protocol.wire.Backlog;

/** Adds up a {@link Backlog}. Thread-safe. */
public final class BacklogBuilder {
  private static final int MAX_PROBLEM_SAMPLES = 20;

  private final Backlog.Builder backlog = Backlog.newBuilder();
  private boolean importsTruncated;

  public synchronized void addPending(WorkQueue queue, long count) {
    backlog.setPendingCount(backlog.getPendingCount() + count);
    switch (queue) {
      case PREFIX_LOCKS, IMPORTS -> backlog.setImportCount(backlog.getImportCount() + count);
      case MOVED_DIRECTORIES, DELETED_DIRECTORIES ->
          backlog.setDirectoryCount(backlog.getDirectoryCount() + count);
      case SLOT_TASKS -> backlog.setNameCount(backlog.getNameCount() + count);
      case CLAIMS -> backlog.setClaimCount(backlog.getClaimCount() + count);
      case RELEASED_OBJECTS ->
          backlog.setReleasedObjectCount(backlog.getReleasedObjectCount() + count);
      case UPLOAD_LEASES -> backlog.setUploadCount(backlog.getUploadCount() + count);
    }
  }

  public synchronized void addProblems(long count, String sample) {
    backlog.setProblemCount(backlog.getProblemCount() + count);
    if (count > 0 && backlog.getProblemsCount() < MAX_PROBLEM_SAMPLES) {
      backlog.addProblems(sample);
    }
  }

  public synchronized void addScannedKeys(long count) {
    backlog.setScannedKeyCount(backlog.getScannedKeyCount() + count);
  }

  public synchronized void addImportShare(double share) {
    backlog.setRemainingImportShare(backlog.getRemainingImportShare() + share);
  }

  public synchronized void markTruncated(WorkQueue queue) {
    backlog.setTruncated(true);
    importsTruncated |= queue == WorkQueue.IMPORTS;
  }

  public synchronized Backlog build() {
    if (importsTruncated) {
      backlog.clearRemainingImportShare();
    }
    return backlog.setConverged(backlog.getPendingCount() + backlog.getProblemCount() == 0).build();
  }
}
