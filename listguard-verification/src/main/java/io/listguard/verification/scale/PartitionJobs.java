package io.listguard.verification.scale;

import static io.listguard.simulator.GeneratedObjects.BUCKETS_PER_DAY;
import static io.listguard.simulator.GeneratedObjects.getBucketFileCount;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.listguard.client.Batch;
import io.listguard.client.DeleteMode;
import io.listguard.client.ListGuardClient;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Writes and deletes partitions of existing tables, one file per call. A job has 100 tasks. Each
 * writes its own directory and renames it into the job's, which one more rename commits. Alternate
 * jobs replace a generated partition or add one, and the added ones are later deleted file by file.
 */
final class PartitionJobs {
  /** A partition, with the files that a job committed and the directory in which it wrote them. */
  record Commit(TablePartition partition, PartitionFiles files, String temporaryPath) {}

  final LongAdder replacedFileCount = new LongAdder();

  private final ScenarioContext context;
  private final ClientPool writers;
  private final PartitionedTables tables;
  private final Latencies latencies;

  /** Oldest first. The list is its own lock. */
  private final List<Commit> commits = new ArrayList<>();

  private final Queue<Commit> addedPartitions = new ArrayDeque<>();
  private @Nullable WrittenJob writtenJob;
  private @Nullable Expiry expiry;
  private int jobCount;

  PartitionJobs(
      ScenarioContext context, ClientPool writers, PartitionedTables tables, Latencies latencies) {
    this.context = context;
    this.writers = writers;
    this.tables = tables;
    this.latencies = latencies;
  }

  synchronized CompletableFuture<Void> createNextFile() {
    if (writtenJob == null || writtenJob.nextBucket == BUCKETS_PER_DAY) {
      writtenJob = new WrittenJob(jobCount++);
    }
    return writtenJob.createNextFile();
  }

  /** Returns how many calls of {@link #createNextFile} complete the current job. */
  synchronized int countUnwrittenFiles() {
    return writtenJob == null ? 0 : PartitionFiles.FILE_COUNT - writtenJob.startedFileCount;
  }

  synchronized CompletableFuture<Void> deleteNextFile() {
    if (expiry == null || expiry.startedFileCount == PartitionFiles.FILE_COUNT) {
      if (addedPartitions.isEmpty()) {
        context.incrementCount(NightlyWorkload.SKIPPED_DELETE_COUNT);
        return completedFuture(null);
      }
      expiry = new Expiry(addedPartitions.remove());
    }
    return expiry.deleteNextFile();
  }

  List<Commit> listCommits() {
    synchronized (commits) {
      return List.copyOf(commits);
    }
  }

  /** Chooses a commit by Zipf's law with exponent 1, newest first. It may have been deleted. */
  Commit choosePopularCommit() {
    synchronized (commits) {
      return commits.get(commits.size() - JobPipeline.drawZipfRank(commits.size()));
    }
  }

  private CompletableFuture<Void> timeCall(
      String latencyName, Function<ListGuardClient, CompletableFuture<Void>> call) {
    long startNanos = System.nanoTime();
    return writers.call(call).thenRun(() -> latencies.recordSince(latencyName, startNanos));
  }

  private CompletableFuture<Void> createDirectory(String path) {
    return timeCall("mkdir", client -> client.createDirectoryAsync(path));
  }

  /** Samples the last file of the last bucket, which is deleted last. */
  private CompletableFuture<Void> sampleObjectKey(TablePartition partition, PartitionFiles files) {
    int bucket = BUCKETS_PER_DAY - 1;
    return JobPipeline.sampleObjectKey(
        context,
        writers,
        partition.path() + "/" + files.getPath(bucket, getBucketFileCount(bucket) - 1),
        PartitionFiles.FILE_COUNT);
  }

  /** The job whose files are being created. Its counters are guarded by the enclosing object. */
  private final class WrittenJob {
    private final Commit commit;
    private final boolean replaces;
    private final CompletableFuture<Void> jobDirectory;
    private final AtomicInteger committedTaskCount = new AtomicInteger();
    private CompletableFuture<Void> taskDirectory = completedFuture(null);
    private AtomicInteger taskFileCount = new AtomicInteger();
    private int nextBucket;
    private int nextFileIndex;
    private int startedFileCount;

    WrittenJob(int number) {
      replaces = number % 2 == 1;
      TablePartition partition =
          replaces
              ? tables.existingPartitions.get(number / 2 % tables.existingPartitions.size())
              : tables
                  .smallRegions
                  .get(number / 2 % tables.smallRegions.size())
                  .addPartition("day=job-" + number, Optional.empty());
      commit =
          new Commit(
              partition,
              PartitionFiles.fromSeed(ThreadLocalRandom.current().nextLong()),
              PartitionedTables.getTemporaryPath(partition) + "/job-" + number);
      jobDirectory = createDirectory(commit.temporaryPath);
    }

    CompletableFuture<Void> createNextFile() {
      int bucket = nextBucket;
      int fileIndex = nextFileIndex++;
      String taskPath = commit.temporaryPath + "-task-" + bucket;
      if (fileIndex == 0) {
        taskDirectory = createDirectory(taskPath);
        taskFileCount = new AtomicInteger();
      }
      if (nextFileIndex == getBucketFileCount(bucket)) {
        nextBucket++;
        nextFileIndex = 0;
      }
      startedFileCount++;
      AtomicInteger writtenCount = taskFileCount;
      return taskDirectory
          .thenComposeAsync(
              unused ->
                  writers.createFile(
                      taskPath + "/" + commit.files.getName(bucket, fileIndex),
                      commit.files.getContent(bucket, fileIndex)),
              context.getClientLoops().chooseLoop())
          .thenCompose(
              unused ->
                  writtenCount.incrementAndGet() == getBucketFileCount(bucket)
                      ? commitTask(taskPath, bucket)
                      : completedFuture(null));
    }

    private CompletableFuture<Void> commitTask(String taskPath, int bucket) {
      String destination = commit.temporaryPath + "/" + TablePartition.BUCKET_NAMES.get(bucket);
      return jobDirectory
          .thenCompose(
              unused ->
                  timeCall(
                      "authoritative_commit", client -> client.renameAsync(taskPath, destination)))
          .thenCompose(
              unused ->
                  committedTaskCount.incrementAndGet() == BUCKETS_PER_DAY
                      ? commitJob()
                      : completedFuture(null));
    }

    private CompletableFuture<Void> commitJob() {
      TablePartition partition = commit.partition;
      CompletableFuture<Void> sampled =
          partition
              .versions()
              .getAcknowledgedState()
              .map(files -> sampleObjectKey(partition, files))
              .orElse(completedFuture(null));
      return sampled
          .thenCompose(
              unused ->
                  partition
                      .versions()
                      .applyChange(
                          Optional.of(commit.files),
                          () -> timeCall("merged_commit", this::sendCommit)))
          .thenRun(this::publishCommit);
    }

    private CompletableFuture<Void> sendCommit(ListGuardClient client) {
      String path = commit.partition.path();
      return replaces
          ? client.applyAsync(
              new Batch()
                  .delete(path, DeleteMode.RECURSIVE)
                  .rename(commit.temporaryPath, path, /* overwrite= */ false))
          : client.renameAsync(commit.temporaryPath, path);
    }

    private void publishCommit() {
      synchronized (commits) {
        commits.add(commit);
      }
      if (replaces) {
        replacedFileCount.add(PartitionFiles.FILE_COUNT);
      } else {
        synchronized (PartitionJobs.this) {
          addedPartitions.add(commit);
        }
      }
    }
  }

  /** The partition whose files are being deleted: the first of each bucket, then the second. */
  private final class Expiry {
    private final Commit commit;
    private final CompletableFuture<Void> sampled;
    private final AtomicInteger deletedFileCount = new AtomicInteger();
    private int nextPosition;
    private int startedFileCount;

    Expiry(Commit commit) {
      this.commit = commit;
      sampled = sampleObjectKey(commit.partition, commit.files);
    }

    CompletableFuture<Void> deleteNextFile() {
      int position;
      do {
        position = nextPosition++;
      } while (position / BUCKETS_PER_DAY >= getBucketFileCount(position % BUCKETS_PER_DAY));
      startedFileCount++;
      String path = commit.partition.path();
      return commit
          .files
          .deleteFile(
              path, position % BUCKETS_PER_DAY, position / BUCKETS_PER_DAY, this::deletePath)
          .thenCompose(
              unused ->
                  deletedFileCount.incrementAndGet() == PartitionFiles.FILE_COUNT
                      ? commit
                          .partition
                          .versions()
                          .applyChange(
                              Optional.empty(), () -> deletePath(path, DeleteMode.EMPTY_DIRECTORY))
                      : completedFuture(null));
    }

    private CompletableFuture<Void> deletePath(String path, DeleteMode mode) {
      return sampled.thenCompose(
          unused -> timeCall("delete_call", client -> client.deleteAsync(path, mode)));
    }
  }
}
