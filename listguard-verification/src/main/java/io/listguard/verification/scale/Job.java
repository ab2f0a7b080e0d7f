package io.listguard.verification.scale;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongPredicate;

/** One job's output directory, from its first file to its deletion. */
final class Job implements ListingTarget {
  /** The states in their order. During a transition, a listing of the parent may show either. */
  enum State {
    WRITING,
    COMMITTING,
    COMMITTED,
    DELETING,
    DELETED
  }

  final String parent;
  final String name;
  final int fileCount;
  final JobFiles files;
  volatile State state = State.WRITING;

  private final AtomicLong digest = new AtomicLong();
  private final AtomicInteger existingFileCount = new AtomicInteger();
  private final AtomicInteger referenceCount = new AtomicInteger(1);
  private final CompletableFuture<Void> released = new CompletableFuture<>();

  Job(String parent, String name, int fileCount, JobFiles files) {
    this.files = files;
    this.parent = parent;
    this.name = name;
    this.fileCount = fileCount;
  }

  @Override
  public String getPath() {
    return parent + "/" + name;
  }

  String getTemporaryPath() {
    return parent + "/" + JobParents.TEMPORARY_NAME + "/" + name;
  }

  /** Returns whether the job is now complete. */
  boolean acknowledgeCreate(int fileIndex) {
    digest.addAndGet(files.hashFile(fileIndex));
    return existingFileCount.incrementAndGet() == fileCount;
  }

  /** Returns whether the directory is now empty. */
  boolean acknowledgeDelete() {
    return existingFileCount.decrementAndGet() == 0;
  }

  @Override
  public LongPredicate startListing() {
    return actual -> actual == digest.get();
  }

  /** Returns false if the job is already being deleted. */
  boolean tryRetain() {
    return referenceCount.updateAndGet(count -> count == 0 ? 0 : count + 1) > 0;
  }

  @Override
  public void release() {
    if (referenceCount.decrementAndGet() == 0) {
      released.complete(null);
    }
  }

  /** Completes when the catalog and every reader have released the job. */
  CompletableFuture<Void> awaitRelease() {
    return released;
  }
}
