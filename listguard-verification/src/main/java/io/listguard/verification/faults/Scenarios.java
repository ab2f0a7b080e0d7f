package io.listguard.verification.faults;

import static com.google.common.util.concurrent.Uninterruptibles.sleepUninterruptibly;

import com.google.common.collect.ImmutableSet;
import io.listguard.verification.history.Call;
import io.listguard.verification.history.Content;
import io.listguard.verification.history.RandomCalls;
import io.listguard.verification.history.Result;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The concurrent calls that a subtree receives. Each scenario blocks until its calls have ended.
 */
final class Scenarios {
  /** Bounds the concurrent mutations of a history, which the checker's cost is exponential in. */
  static final int WRITER_COUNT = 5;

  private static final int STRAGGLER_COUNT = 2 * WRITER_COUNT;
  private static final int MAX_PENDING_QUERIES = 64;
  private static final Duration MAX_QUERY_INTERVAL = Duration.ofMillis(40);
  private static final int CALLS_PER_WRITER = 100;
  private static final int CALLS_PER_BATCH_WRITER = 30;
  private static final double PAGED_LISTING_SHARE = 0.25;
  private static final int MAX_PAGE_COUNT = 6;
  private static final double BATCH_COMMIT_SHARE = 0.3;
  private static final List<Integer> JOB_FILE_COUNTS =
      List.of(10, 10, 10, 10, 10, 10, 100, 100, 100, 100, 100, 1000, 1000, 3000);

  /** The slots of a deleted directory with over 256 names outlive it. */
  private static final List<Integer> REUSED_FILE_COUNTS = List.of(10, 300);

  private static final int REUSE_ROUND_COUNT = 4;

  /** More than an import commits at once, and more than the default split threshold. */
  static final List<String> IMPORTED_NAMES =
      IntStream.range(0, 4500).mapToObj(Scenarios::formatFileName).toList();

  /** A batch that renames all of these has more than 1,024 paths, so it reserves them. */
  static final List<String> BATCH_NAMES = IMPORTED_NAMES.subList(0, 520);

  private final Executor threads;
  private final Duration lagBound;
  private final BooleanSupplier stopRequested;

  Scenarios(Executor threads, Duration lagBound, BooleanSupplier stopRequested) {
    this.threads = threads;
    this.lagBound = lagBound;
    this.stopRequested = stopRequested;
  }

  /**
   * Random calls on a few names. With a long {@code maxThinkTime} they race the reconciler and the
   * pruner, and with a short one they race each other.
   */
  void runConflictingCalls(Subtree subtree, Duration maxThinkTime) {
    var calls = new RandomCalls(subtree.path());
    Runnable writer =
        () -> {
          Call call = calls.generateCall(getRandom());
          for (int i = 0; i < CALLS_PER_WRITER && !stopRequested.getAsBoolean(); i++) {
            Result result = subtree.executeCall(call);
            // A mutation with an unknown outcome stays concurrent, so it uses up this writer.
            if (result instanceof Result.Unknown) {
              return;
            }
            call = calls.generateNextCall(call, result, getRandom());
            sleepUpTo(maxThinkTime);
          }
        };
    sendQueriesUntil(
        startThreads(WRITER_COUNT, writer),
        subtree,
        () -> generateIndexQuery(calls),
        MAX_QUERY_INTERVAL);
  }

  /** The main job: write, commit by one rename or batch and delete, with readers on both names. */
  void runJob(Subtree subtree) {
    int fileCount = pickElement(JOB_FILE_COUNTS);
    // The files of a subdirectory share one reconciler task per shard.
    String temporary =
        subtree.path() + (getRandom().nextBoolean() ? "/_temporary" : "/_temporary/0");
    String output = subtree.path() + "/output";
    CompletableFuture<Void> job =
        startThreads(1, () -> writeJob(subtree, temporary, output, fileCount));
    sendQueriesUntil(
        job,
        subtree,
        () ->
            generateQuery(
                subtree.path(), getRandom().nextBoolean() ? temporary : output, fileCount),
        getMaxQueryInterval(fileCount));
  }

  /**
   * Fills one path again and again, from clients whose handles refer to the directory that was
   * there before. That is deleted, renamed away, or renamed away and back.
   */
  void runReusedNames(Subtree subtree) {
    String output = subtree.path() + "/output";
    String archive = subtree.path() + "/archive";
    int fileCount = pickElement(REUSED_FILE_COUNTS);
    Runnable writer =
        () -> {
          for (int round = 0; round < REUSE_ROUND_COUNT && !stopRequested.getAsBoolean(); round++) {
            subtree.executeUntilAnswered(new Call.CreateDirectory(output));
            executeCalls(subtree, fileCount, index -> generateOverwrite(output, index));
            sleepUpTo(lagBound.multipliedBy(10));
            var deleteArchive = new Call.Delete(archive, true);
            var renameAway = new Call.Rename(output, archive, false);
            var deleteOutput = new Call.Delete(output, true);
            pickElement(
                    List.<List<Call>>of(
                        List.of(deleteOutput),
                        List.of(deleteArchive, renameAway),
                        List.of(deleteArchive, renameAway, new Call.Rename(archive, output, false)),
                        List.of(
                            deleteOutput,
                            new Call.Put(output, new Content(getRandom().nextLong(), 1), false),
                            deleteOutput)))
                .forEach(subtree::executeUntilAnswered);
          }
        };
    sendQueriesUntil(
        startThreads(1, writer),
        subtree,
        () ->
            generateQuery(subtree.path(), getRandom().nextBoolean() ? output : archive, fileCount),
        getMaxQueryInterval(fileCount));
  }

  /** Large batches move {@link #BATCH_NAMES} back and forth, among overwrites of those files. */
  void runConflictingBatches(Subtree subtree) {
    int fileCount = BATCH_NAMES.size();
    List<String> directories = List.of(subtree.path(), subtree.path() + "/moved");
    subtree.executeUntilAnswered(new Call.CreateDirectory(directories.get(1)));
    var lookup = new Call.Lookup(formatFilePath(subtree.path(), 0));
    if (subtree.executeUntilAnswered(lookup) instanceof Result.Rejected) {
      executeCalls(subtree, fileCount, index -> generateOverwrite(subtree.path(), index));
    }
    Runnable writer =
        () -> {
          for (int i = 0; i < CALLS_PER_BATCH_WRITER && !stopRequested.getAsBoolean(); i++) {
            int sourceIndex = getRandom().nextInt(2);
            String source = directories.get(sourceIndex);
            Call call =
                getRandom().nextInt(3) == 0
                    ? generateOverwrite(source, getRandom().nextInt(fileCount))
                    : buildRenameBatch(
                        source, directories.get(1 - sourceIndex), fileCount, /* overwrite= */ true);
            if (subtree.executeCall(call) instanceof Result.Unknown) {
              return;
            }
            sleepUpTo(lagBound);
          }
        };
    sendQueriesUntil(
        startThreads(WRITER_COUNT, writer),
        subtree,
        () -> generateQuery(subtree.path(), directories.get(getRandom().nextInt(2)), fileCount),
        getMaxQueryInterval(fileCount));
  }

  private static Call generateOverwrite(String directory, int fileIndex) {
    var content = new Content(getRandom().nextLong(), getRandom().nextInt(1, 4096));
    return new Call.Put(formatFilePath(directory, fileIndex), content, true);
  }

  private static Call buildRenameBatch(
      String source, String destination, int fileCount, boolean overwrite) {
    IntFunction<Call.Mutation> renameFile =
        index ->
            new Call.Rename(
                formatFilePath(source, index), formatFilePath(destination, index), overwrite);
    return new Call.AtomicBatch(IntStream.range(0, fileCount).mapToObj(renameFile).toList());
  }

  /** Deletes and renames some of {@link #IMPORTED_NAMES} over about ten lag bounds. */
  void runChangesDuringImport(Subtree subtree) {
    int fileCount = IMPORTED_NAMES.size();
    IntFunction<Call> changeFile =
        unused -> {
          sleepUpTo(lagBound.dividedBy(5));
          String path = formatFilePath(subtree.path(), getRandom().nextInt(fileCount));
          return getRandom().nextBoolean()
              ? new Call.Delete(path, false)
              : new Call.Rename(path, path + ".renamed", false);
        };
    sendQueriesUntil(
        startThreads(1, () -> executeCalls(subtree, WRITER_COUNT * CALLS_PER_WRITER, changeFile)),
        subtree,
        () -> generateQuery(subtree.path(), subtree.path(), fileCount),
        getMaxQueryInterval(fileCount));
  }

  private static Duration getMaxQueryInterval(int fileCount) {
    return Duration.ofMillis(13 + fileCount / 30);
  }

  /** Queries do not wait for each other, so one that waits for a failed node delays no other. */
  private static void sendQueriesUntil(
      CompletableFuture<Void> writers,
      Subtree subtree,
      Supplier<Call> queries,
      Duration maxInterval) {
    Queue<CompletableFuture<Result>> pending = new ArrayDeque<>();
    while (!writers.isDone()) {
      pending.add(subtree.startCall(queries.get()));
      if (pending.size() == MAX_PENDING_QUERIES) {
        pending.remove().join();
      }
      sleepUpTo(maxInterval);
    }
    pending.forEach(CompletableFuture::join);
    writers.join();
  }

  /** Leaves out reads of file bytes, which cost the store more than they cost the index. */
  private static Call generateIndexQuery(RandomCalls calls) {
    Call query = calls.generateQuery(getRandom());
    if (query instanceof Call.ListDirectory list) {
      return generateListing(list.path(), list.recursive(), MAX_PAGE_COUNT);
    }
    return query instanceof Call.Read ? new Call.Lookup(query.path()) : query;
  }

  private void writeJob(Subtree subtree, String temporary, String output, int fileCount) {
    for (String path : ImmutableSet.of(subtree.path() + "/_temporary", temporary)) {
      subtree.executeUntilAnswered(new Call.CreateDirectory(path));
    }
    var nextFileIndex = new AtomicInteger();
    IntFunction<Call> createFile =
        unused -> {
          int fileIndex = nextFileIndex.getAndIncrement();
          var content = new Content(getRandom().nextLong(), 1 + fileIndex);
          return new Call.Put(formatFilePath(temporary, fileIndex), content, false);
        };
    if (getRandom().nextDouble() < BATCH_COMMIT_SHARE) {
      subtree.executeUntilAnswered(new Call.CreateDirectory(output));
      executeCalls(subtree, fileCount, createFile);
      Call batch = buildRenameBatch(temporary, output, fileCount, /* overwrite= */ false);
      // A larger batch takes longer, so it needs more stragglers to overlap all of it.
      commitAmongCreates(
          subtree, createFile, WRITER_COUNT, batch, STRAGGLER_COUNT + fileCount / 10);
      var renameStragglers = new Call.Rename(temporary, output + "/_late", false);
      commitAmongCreates(subtree, createFile, WRITER_COUNT, renameStragglers, STRAGGLER_COUNT);
    } else {
      var rename = new Call.Rename(temporary, output, false);
      commitAmongCreates(subtree, createFile, fileCount, rename, STRAGGLER_COUNT);
    }
    // Some jobs are deleted before the reconciler copies them, some during it and some after.
    sleepUpTo(lagBound.multipliedBy(10));
    executeCalls(
        subtree, fileCount / 2, index -> new Call.Delete(formatFilePath(output, index), false));
  }

  /**
   * The other writers keep creating files while one sends {@code commit}, as straggling tasks do.
   */
  private void commitAmongCreates(
      Subtree subtree, IntFunction<Call> createFile, int countBefore, Call commit, int countAfter) {
    executeCalls(
        subtree,
        countBefore + 1 + countAfter,
        index -> index == countBefore ? commit : createFile.apply(index));
  }

  private void executeCalls(Subtree subtree, int callCount, IntFunction<Call> calls) {
    var nextIndex = new AtomicInteger();
    Runnable writer =
        () -> {
          int index;
          while ((index = nextIndex.getAndIncrement()) < callCount
              && !stopRequested.getAsBoolean()) {
            subtree.executeUntilAnswered(calls.apply(index));
          }
        };
    startThreads(WRITER_COUNT, writer).join();
  }

  private static Call generateQuery(String parent, String directory, int fileCount) {
    String file = formatFilePath(directory, getRandom().nextInt(fileCount));
    return switch (getRandom().nextInt(5)) {
      case 0 -> generateListing(directory, /* recursive= */ false, fileCount);
      case 1 -> generateListing(parent, getRandom().nextBoolean(), fileCount);
      case 2 -> new Call.Read(file);
      default -> new Call.Lookup(file);
    };
  }

  /**
   * Some listings get a page size at which {@code entryCount} entries take several pages. Half of
   * those start at a key, and so read a window of a merged directory.
   */
  private static Call generateListing(String path, boolean recursive, int entryCount) {
    int pageSize =
        getRandom().nextDouble() < PAGED_LISTING_SHARE
            ? entryCount / getRandom().nextInt(2, MAX_PAGE_COUNT + 1)
            : 0;
    List<String> startKeys =
        List.of("", "", "", "a", "a/a", formatFileName(getRandom().nextInt(entryCount)));
    String startAfter = pageSize == 0 ? "" : pickElement(startKeys);
    return new Call.ListDirectory(path, recursive, pageSize, startAfter);
  }

  private static String formatFilePath(String directory, int index) {
    return directory + "/" + formatFileName(index);
  }

  private static String formatFileName(int index) {
    return "part-" + index;
  }

  CompletableFuture<Void> startThreads(int threadCount, Runnable task) {
    return CompletableFuture.allOf(
        Stream.generate(() -> CompletableFuture.runAsync(task, threads))
            .limit(threadCount)
            .toArray(CompletableFuture<?>[]::new));
  }

  static void sleepUpTo(Duration limit) {
    sleepUninterruptibly(Duration.ofMillis(getRandom().nextLong(limit.toMillis() + 1)));
  }

  static <T> T pickElement(List<T> elements) {
    return elements.get(getRandom().nextInt(elements.size()));
  }

  static RandomGenerator getRandom() {
    return ThreadLocalRandom.current();
  }
}
