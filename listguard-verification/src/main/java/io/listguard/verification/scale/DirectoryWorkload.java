package io.listguard.verification.scale;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.ImmutableMap;
import io.listguard.client.DeleteMode;
import io.listguard.client.listing.ListOptions;
import io.listguard.common.Futures;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Tasks that each create five directories, write into them, and commit by a rename into their job's
 * directory. One more rename commits a job of 100 tasks, which is checked, and later deleted.
 */
final class DirectoryWorkload implements MeasuredWorkload {
  static final String ROOT = "/directories";
  static final int TASKS_PER_JOB = 100;

  private static final int TABLE_COUNT = 16;
  private static final List<String> SUBDIRECTORIES =
      List.of("part=0", "part=1", "part=2", "part=3");

  private final Latencies latencies = new Latencies(RateSchedule.STEADY);
  private final LongAdder directoryCount = new LongAdder();
  private final LongAdder renameCount = new LongAdder();
  private final LongAdder fileCount = new LongAdder();
  private final ScenarioContext context;
  private final ClientPool writers;
  private final int filesPerTask;
  private final int retainedJobCount;
  private final Queue<TaskJob> committedJobs = new ArrayDeque<>();
  private @Nullable TaskJob currentJob;
  private long taskCount;

  DirectoryWorkload(
      ScenarioContext context, ClientPool writers, int filesPerTask, int retainedJobCount) {
    this.context = context;
    this.writers = writers;
    this.filesPerTask = filesPerTask;
    this.retainedJobCount = retainedJobCount;
  }

  private static String getTemporaryPath(long jobNumber) {
    return ROOT + "/table-" + jobNumber % TABLE_COUNT + "/" + JobParents.TEMPORARY_NAME;
  }

  void createTables() throws IOException {
    for (int table = 0; table < TABLE_COUNT; table++) {
      context.getClient().createDirectories(getTemporaryPath(table));
    }
  }

  @Override
  public Latencies getLatencies() {
    return latencies;
  }

  @Override
  public Map<String, Double> readTotals() {
    return ImmutableMap.of(
        "mkdirs_per_second", directoryCount.doubleValue(),
        "renames_per_second", renameCount.doubleValue(),
        "creates_per_second", fileCount.doubleValue());
  }

  CompletableFuture<Void> runNextTask(long scheduledNanos) {
    TaskJob job;
    int task;
    synchronized (this) {
      task = (int) (taskCount % TASKS_PER_JOB);
      if (currentJob == null || task == 0) {
        currentJob = new TaskJob(taskCount / TASKS_PER_JOB);
      }
      taskCount++;
      job = currentJob;
    }
    return job.runTask(task, scheduledNanos);
  }

  /** Returns how many calls of {@link #runNextTask} complete the current job. */
  synchronized int countUnstartedTasks() {
    return Math.floorMod(-taskCount, TASKS_PER_JOB);
  }

  private CompletableFuture<Void> createDirectory(String path, long startNanos) {
    return writers
        .call(client -> client.createDirectoryAsync(path))
        .thenRun(
            () -> {
              latencies.recordSince("mkdir", startNanos);
              directoryCount.increment();
            });
  }

  private CompletableFuture<Void> renameDirectory(String source, String destination) {
    long startNanos = System.nanoTime();
    return writers
        .call(client -> client.renameAsync(source, destination))
        .thenRun(
            () -> {
              latencies.recordSince("rename", startNanos);
              renameCount.increment();
            });
  }

  /** {@code expected} is the digest of the recursive listing, or empty for an absent directory. */
  private CompletableFuture<Void> checkTree(String path, Optional<Long> expected) {
    return writers
        .find(client -> client.listAsync(path, ListOptions.RECURSIVE))
        .thenAccept(
            listing -> {
              ViolationException.checkAnswer(
                  "The digest of " + path, expected, listing.map(ListingDigest::hashListing));
              context.incrementCount(ScenarioContext.CHECKED_LISTING_COUNT);
            });
  }

  /** Adds {@code job} to the committed jobs, and returns the one that has to be deleted for it. */
  private synchronized Optional<TaskJob> retainJob(TaskJob job) {
    committedJobs.add(job);
    return committedJobs.size() > retainedJobCount
        ? Optional.of(committedJobs.remove())
        : Optional.empty();
  }

  /** One job, from its first task to its deletion. */
  private final class TaskJob {
    private final String temporaryPath;
    private final String path;
    private final JobFiles files = new JobFiles(ThreadLocalRandom.current().nextLong());
    private final CompletableFuture<Void> created;
    private final AtomicLong digest = new AtomicLong();
    private final AtomicInteger committedTaskCount = new AtomicInteger();

    TaskJob(long number) {
      temporaryPath = getTemporaryPath(number) + "/job-" + number;
      path = temporaryPath.replace("/" + JobParents.TEMPORARY_NAME, "");
      created = createDirectory(temporaryPath, System.nanoTime());
    }

    private String getFilePath(int fileIndex) {
      return SUBDIRECTORIES.get(fileIndex % SUBDIRECTORIES.size()) + "/" + files.getName(fileIndex);
    }

    CompletableFuture<Void> runTask(int task, long scheduledNanos) {
      String name = "task-" + task;
      String taskPath = temporaryPath + "-" + name;
      List<Integer> fileIndexes =
          IntStream.range(task * filesPerTask, (task + 1) * filesPerTask).boxed().toList();
      digest.addAndGet(ListingDigest.hashEntry(name, ListingDigest.DIRECTORY_LENGTH));
      SUBDIRECTORIES.forEach(
          child ->
              digest.addAndGet(
                  ListingDigest.hashEntry(name + "/" + child, ListingDigest.DIRECTORY_LENGTH)));
      fileIndexes.forEach(
          index ->
              digest.addAndGet(
                  ListingDigest.hashEntry(
                      name + "/" + getFilePath(index), files.getLength(index))));
      return createDirectory(taskPath, scheduledNanos)
          .thenCompose(
              unused ->
                  Futures.runAll(
                      SUBDIRECTORIES,
                      child -> createDirectory(taskPath + "/" + child, System.nanoTime())))
          .thenCompose(
              unused ->
                  Futures.runAll(
                      fileIndexes,
                      index ->
                          writers
                              .createFile(
                                  taskPath + "/" + getFilePath(index), files.getContent(index))
                              .thenRun(fileCount::increment)))
          .thenCompose(unused -> created)
          .thenCompose(unused -> renameDirectory(taskPath, temporaryPath + "/" + name))
          .thenCompose(unused -> checkTree(taskPath, Optional.empty()))
          .thenCompose(
              unused ->
                  committedTaskCount.incrementAndGet() == TASKS_PER_JOB
                      ? commitJob()
                      : completedFuture(null));
    }

    private CompletableFuture<Void> commitJob() {
      return renameDirectory(temporaryPath, path)
          .thenCompose(unused -> checkTree(path, Optional.of(digest.get())))
          .thenCompose(unused -> checkTree(temporaryPath, Optional.empty()))
          .thenCompose(
              unused -> retainJob(this).map(TaskJob::deleteJob).orElse(completedFuture(null)));
    }

    private CompletableFuture<Void> deleteJob() {
      int index = TASKS_PER_JOB * filesPerTask - 1;
      return JobPipeline.sampleObjectKey(
              context,
              writers,
              path + "/task-" + index / filesPerTask + "/" + getFilePath(index),
              index + 1)
          .thenCompose(unused -> checkTree(path, Optional.of(digest.get())))
          .thenCompose(
              unused -> writers.call(client -> client.deleteAsync(path, DeleteMode.RECURSIVE)))
          .thenCompose(unused -> checkTree(path, Optional.empty()));
    }
  }
}
