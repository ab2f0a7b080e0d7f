package io.listguard.verification.scale;

import com.google.common.collect.ImmutableList;
import io.listguard.client.DeleteMode;
import io.listguard.protocol.wire.OverlayRequest;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/** Writes, commits, offers to readers and deletes the jobs of one size, one file per call. */
final class JobPipeline {
  static final String RETIRED_AT_NATURAL_KEY_COUNT = "retired_file_at_natural_key_count";
  static final String RETIRED_AT_OTHER_KEY_COUNT = "retired_file_at_other_key_count";

  private final ScenarioContext context;
  private final ClientPool writers;
  private final JobParents parents;
  private final Latencies latencies;
  private final int fileCount;

  /** Oldest first. Readers take no lock, which would delay the arrivals. */
  private volatile ImmutableList<Job> catalog = ImmutableList.of();

  private final List<String> removedFilePaths = new CopyOnWriteArrayList<>();
  private CompletableFuture<Job> writtenJob = new CompletableFuture<>();
  private CompletableFuture<Job> deletedJob = new CompletableFuture<>();
  private long createCount;
  private long deleteCount;

  JobPipeline(
      ScenarioContext context,
      ClientPool writers,
      JobParents parents,
      Latencies latencies,
      int fileCount) {
    this.context = context;
    this.writers = writers;
    this.parents = parents;
    this.latencies = latencies;
    this.fileCount = fileCount;
  }

  CompletableFuture<Void> createNextFile() {
    int fileIndex;
    CompletableFuture<Job> started;
    synchronized (this) {
      fileIndex = (int) (createCount++ % fileCount);
      if (fileIndex == 0) {
        Job job = parents.createJob(fileCount);
        writtenJob =
            writers
                .call(client -> client.createDirectoryAsync(job.getTemporaryPath()))
                .thenApply(unused -> job);
      }
      started = writtenJob;
    }
    return started.thenComposeAsync(
        job ->
            job.files
                .createFile(writers, job.getTemporaryPath(), fileIndex)
                .thenCompose(
                    unused ->
                        job.acknowledgeCreate(fileIndex)
                            ? commit(job)
                            : CompletableFuture.completedFuture(null)),
        context.getClientLoops());
  }

  /** Deletes the temporary directory of a job that has not been committed. */
  synchronized CompletableFuture<Void> abortUnfinishedJob() {
    return writtenJob.thenCompose(
        job ->
            job.state == Job.State.WRITING
                ? writers.call(
                    client -> client.deleteAsync(job.getTemporaryPath(), DeleteMode.RECURSIVE))
                : CompletableFuture.completedFuture(null));
  }

  private CompletableFuture<Void> commit(Job job) {
    job.state = Job.State.COMMITTING;
    long startNanos = System.nanoTime();
    return writers
        .call(client -> client.renameAsync(job.getTemporaryPath(), job.getPath()))
        .thenCompose(
            unused -> {
              latencies.recordSince("commit_" + fileCount, startNanos);
              // Only a commit into a merged parent waits for the store.
              latencies.recordSince(
                  parents.isInMergedParent(job) ? "merged_commit" : "authoritative_commit",
                  startNanos);
              job.state = Job.State.COMMITTED;
              synchronized (this) {
                catalog = ImmutableList.<Job>builder().addAll(catalog).add(job).build();
              }
              return checkRemoved(job, job.getTemporaryPath());
            });
  }

  /**
   * Alternate jobs are deleted file by file, or by one recursive delete in the call for their last
   * file.
   */
  CompletableFuture<Void> deleteNextFile() {
    int fileIndex;
    boolean recursive;
    CompletableFuture<Job> retired;
    synchronized (this) {
      fileIndex = (int) (deleteCount % fileCount);
      recursive = deleteCount / fileCount % 2 == 0;
      if (fileIndex == 0) {
        if (catalog.size() < 2) {
          context.incrementCount(NightlyWorkload.SKIPPED_DELETE_COUNT);
          return CompletableFuture.completedFuture(null);
        }
        Job oldest = catalog.get(0);
        catalog = catalog.subList(1, catalog.size());
        oldest.release();
        deletedJob = oldest.awaitRelease().thenCompose(unused -> sampleObjectKey(oldest));
      }
      deleteCount++;
      retired = deletedJob;
    }
    return retired.thenCompose(
        job ->
            (recursive
                    ? CompletableFuture.<Void>completedFuture(null)
                    : timeDelete(() -> job.files.deleteFile(writers, job.getPath(), fileIndex)))
                .thenCompose(
                    unused ->
                        job.acknowledgeDelete()
                            ? deleteDirectory(job, recursive)
                            : CompletableFuture.completedFuture(null)));
  }

  /**
   * Unlike the latency of {@link #deleteNextFile}, this excludes the wait for the job's readers.
   */
  private CompletableFuture<Void> timeDelete(Supplier<CompletableFuture<Void>> delete) {
    long startNanos = System.nanoTime();
    return delete.get().thenRun(() -> latencies.recordSince("delete_call", startNanos));
  }

  private CompletableFuture<Job> sampleObjectKey(Job job) {
    String path =
        job.getPath() + "/" + job.files.getName(ThreadLocalRandom.current().nextInt(fileCount));
    return sampleObjectKey(context, writers, path, fileCount).thenApply(unused -> job);
  }

  /**
   * Estimates from the file at {@code path} whether a job's files had reached their natural keys.
   */
  static CompletableFuture<Void> sampleObjectKey(
      ScenarioContext context, ClientPool writers, String path, int fileCount) {
    return writers
        .call(
            client ->
                client.sendOverlayAsync(
                    OverlayRequest.newBuilder().setExplain(path).build(), ClientPool.CALL_TIMEOUT))
        .thenAccept(
            response -> {
              boolean natural = path.equals("/" + response.getExplanation().getObjectKey());
              context.addCount(
                  natural ? RETIRED_AT_NATURAL_KEY_COUNT : RETIRED_AT_OTHER_KEY_COUNT, fileCount);
            });
  }

  private CompletableFuture<Void> deleteDirectory(Job job, boolean recursive) {
    job.state = Job.State.DELETING;
    DeleteMode mode = recursive ? DeleteMode.RECURSIVE : DeleteMode.EMPTY_DIRECTORY;
    return timeDelete(() -> writers.call(client -> client.deleteAsync(job.getPath(), mode)))
        .thenCompose(
            unused -> {
              job.state = Job.State.DELETED;
              context.incrementCount("deleted_directory_" + fileCount + "_count");
              return checkRemoved(job, job.getPath());
            });
  }

  private CompletableFuture<Void> checkRemoved(Job job, String directory) {
    removedFilePaths.add(directory + "/" + job.files.getName(0));
    return writers
        .find(client -> client.listAsync(directory))
        .thenAccept(
            listing ->
                ViolationException.checkAnswer(
                    "The existence of " + directory, false, listing.isPresent()));
  }

  /** Returns the path of a file that was renamed away or deleted. */
  String chooseRemovedPath() {
    return removedFilePaths.get(ThreadLocalRandom.current().nextInt(removedFilePaths.size()));
  }

  /** Returns a rank from 1 to {@code maxRank}, with a probability in proportion to 1 / rank. */
  static int drawZipfRank(int maxRank) {
    RandomGenerator random = ThreadLocalRandom.current();
    int rank;
    // Rejection sampling turns the log-uniform draw, whose weight is ln(1 + 1/rank), into 1/rank.
    do {
      rank = Math.min(maxRank, (int) Math.pow(maxRank + 1, random.nextDouble()));
    } while (random.nextDouble() * rank * Math.log1p(1.0 / rank) > Math.log(2));
    return rank;
  }

  /** Chooses a job by Zipf's law with exponent 1, newest first. The caller releases it. */
  Job retainPopularJob() {
    List<Job> jobs = catalog;
    Job job = jobs.get(jobs.size() - drawZipfRank(jobs.size()));
    return job.tryRetain() ? job : retainPopularJob();
  }
}
