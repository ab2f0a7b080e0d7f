package io.listguard.verification.scale;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Lists;
import io.listguard.client.ListGuardClient;
import io.listguard.client.ListGuardException;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BiFunction;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** The calls of the nightly commit-and-list cycle. Each checks its answer. */
final class NightlyWorkload implements JobWorkload {
  static final String SKIPPED_DELETE_COUNT = "skipped_delete_count";
  static final String PRELOADED_FILE_COUNT = "preloaded_file_count";

  /** By size class, smallest first. */
  private static final double[] FILE_SHARES = {0.005, 0.045, 0.15, 0.3, 0.5};

  private static final double[] LISTING_SHARES = {0.4, 0.35, 0.18, 0.05, 0.02};
  static final Duration REPEAT_DELAY = Duration.ofSeconds(1);

  static final int SIZE_CLASS_COUNT = FILE_SHARES.length;

  private record SizeClass(
      int fileCount,
      String firstLatencyName,
      String repeatedLatencyName,
      JobPipeline jobs,
      List<ChangingDirectory> changing) {}

  final Latencies latencies = new Latencies(RateSchedule.STEADY);
  final LongAdder listedEntryCount = new LongAdder();
  private final LongAdder firstListingByteCount = new LongAdder();

  private final ScenarioContext context;
  private final ClientPool writers;
  private final ClientPool readers;
  private final Supplier<DirectoryReader> directoryReaders;
  private final ImportedTables importedTables;
  private final JobParents parents;
  private final List<SizeClass> sizeClasses = new ArrayList<>();

  NightlyWorkload(
      ScenarioContext context,
      ClientPool writers,
      ClientPool readers,
      Supplier<DirectoryReader> directoryReaders,
      ImportedTables importedTables,
      List<Integer> directorySizes,
      int changingDirectoryCount) {
    this.context = context;
    this.writers = writers;
    this.readers = readers;
    this.directoryReaders = directoryReaders;
    this.importedTables = importedTables;
    parents = new JobParents(context.getGenerator());
    for (int size : directorySizes) {
      String changingPath =
          JobParents.getAuthoritativeRoot(context.getGenerator())
              + "/streaming/events/class-"
              + sizeClasses.size();
      sizeClasses.add(
          new SizeClass(
              size,
              "first_listing_" + size,
              "repeated_listing_" + size,
              new JobPipeline(context, writers, parents, latencies, size),
              IntStream.range(0, changingDirectoryCount)
                  .mapToObj(index -> new ChangingDirectory(changingPath + "-" + index, size))
                  .toList()));
    }
  }

  @Override
  public Latencies getLatencies() {
    return latencies;
  }

  @Override
  public List<Arrivals> listArrivals(NightlyRates rates) {
    List<Arrivals> streams =
        Lists.newArrayList(
            new Arrivals(
                "listing_pair", rates.listings() / 2, 2, (number, nanos) -> listTwice(nanos)),
            new Arrivals("lookup", rates.lookups(), 1, (number, nanos) -> lookUpFile(number)),
            new Arrivals("create", rates.creates(), 0, (number, nanos) -> createFile()),
            new Arrivals("delete", rates.deletes(), 0, (number, nanos) -> deleteFile()),
            new Arrivals("open", rates.opens(), 1, (number, nanos) -> readFile()),
            new Arrivals(
                "merged_listing",
                rates.mergedListings(),
                1,
                (number, nanos) -> listMergedParent(number)),
            new Arrivals(
                "directory_change",
                rates.directoryChanges(),
                0,
                (number, nanos) -> changeDirectory(number)));
    streams.addAll(importedTables.listArrivals(rates, readers, latencies));
    return streams;
  }

  @Override
  public Map<String, Double> readTotals() {
    return ImmutableMap.of(
        "entries_per_second", listedEntryCount.doubleValue(),
        "first_listing_bytes_per_second", firstListingByteCount.doubleValue());
  }

  @Override
  public void waitForPreloadCopies() throws IOException {
    context.waitForEmptyBacklog(JobParents.getAuthoritativeRoot(context.getGenerator()));
  }

  /** Commits at least two jobs of each size. */
  @Override
  public void preload(int fileCount) throws ListGuardException {
    parents.createDirectories(context);
    for (int index = 0; index < SIZE_CLASS_COUNT; index++) {
      SizeClass sizeClass = sizeClasses.get(index);
      int jobCount =
          (int) Math.max(2, Math.round(fileCount * FILE_SHARES[index] / sizeClass.fileCount));
      context.logProgress("committing " + jobCount + " jobs of " + sizeClass.fileCount + " files");
      for (ChangingDirectory directory : sizeClass.changing) {
        directory.createFiles(context, writers);
      }
      double rate =
          context.runCalls(
              jobCount * sizeClass.fileCount,
              getPreloadConcurrency(writers),
              unused -> sizeClass.jobs.createNextFile());
      context.putFigure("preload_creates_per_second", rate);
      context.addCount(
          PRELOADED_FILE_COUNT,
          ((long) jobCount + sizeClass.changing.size()) * sizeClass.fileCount);
    }
  }

  static int getPreloadConcurrency(ClientPool writers) {
    return Math.min(2000, writers.getClientCount());
  }

  private SizeClass chooseSizeClass(double[] shares) {
    double remaining = ThreadLocalRandom.current().nextDouble();
    int index = 0;
    while (index < shares.length - 1 && (remaining -= shares[index]) >= 0) {
      index++;
    }
    return sizeClasses.get(index);
  }

  CompletableFuture<Void> createFile() {
    return chooseSizeClass(FILE_SHARES).jobs.createNextFile();
  }

  CompletableFuture<Void> deleteFile() {
    return chooseSizeClass(FILE_SHARES).jobs.deleteNextFile();
  }

  CompletableFuture<Void> changeDirectory(int number) {
    List<ChangingDirectory> directories = sizeClasses.get(number % SIZE_CLASS_COUNT).changing;
    return directories.get(number / SIZE_CLASS_COUNT % directories.size()).applyNextChange(writers);
  }

  CompletableFuture<Void> listMergedParent(int number) {
    return parents.checkMergedListing(readers, number);
  }

  /** Lists a directory from a client with no state for it, and again a second later. */
  CompletableFuture<Void> listTwice(long scheduledNanos) {
    SizeClass sizeClass = chooseSizeClass(LISTING_SHARES);
    ListingTarget target =
        ThreadLocalRandom.current().nextInt(10) == 0
            ? sizeClass.changing.get(ThreadLocalRandom.current().nextInt(sizeClass.changing.size()))
            : sizeClass.jobs.retainPopularJob();
    DirectoryReader reader = directoryReaders.get();
    reader.clearCache(target.getPath());
    return listOnce(reader, target, sizeClass.firstLatencyName, scheduledNanos)
        .thenCompose(
            first -> {
              firstListingByteCount.add(first.byteCount());
              long repeatNanos = System.nanoTime() + REPEAT_DELAY.toNanos();
              return context
                  .getClientLoops()
                  .sleep(REPEAT_DELAY)
                  .thenCompose(
                      elapsed ->
                          listOnce(reader, target, sizeClass.repeatedLatencyName, repeatNanos));
            })
        .thenRun(
            () -> {
              reader.clearCache(target.getPath());
              target.release();
            });
  }

  private CompletableFuture<DirectoryReader.Summary> listOnce(
      DirectoryReader reader, ListingTarget target, String latencyName, long scheduledNanos) {
    LongPredicate isExpectedDigest = target.startListing();
    return reader
        .listDirectory(target.getPath())
        .thenApply(
            listing -> {
              target.checkListing(isExpectedDigest, listing);
              latencies.recordSince(latencyName, scheduledNanos);
              listedEntryCount.add(listing.entryCount());
              return listing;
            });
  }

  /** One lookup in twenty is of a file that was renamed away or deleted. */
  CompletableFuture<Void> lookUpFile(int number) {
    if (number % 20 == 0) {
      String path = chooseSizeClass(LISTING_SHARES).jobs.chooseRemovedPath();
      return readers
          .takeNextClient()
          .existsAsync(path)
          .thenAccept(
              exists -> ViolationException.checkAnswer("The existence of " + path, false, exists));
    }
    return checkPopularFile(
        (client, path) ->
            client
                .lookupAsync(path)
                .thenApply(info -> info.isDirectory() ? -1 : (int) info.length()),
        JobFiles::getLength);
  }

  CompletableFuture<Void> readFile() {
    return checkPopularFile(ListGuardClient::getAsync, JobFiles::getContent);
  }

  private <T> CompletableFuture<Void> checkPopularFile(
      BiFunction<ListGuardClient, String, CompletableFuture<T>> read,
      BiFunction<JobFiles, Integer, T> expected) {
    Job job = chooseSizeClass(LISTING_SHARES).jobs.retainPopularJob();
    int fileIndex = ThreadLocalRandom.current().nextInt(job.fileCount);
    String path = job.getPath() + "/" + job.files.getName(fileIndex);
    return read.apply(readers.takeNextClient(), path)
        .thenAccept(
            actual -> {
              ViolationException.checkAnswer(path, expected.apply(job.files, fileIndex), actual);
              job.release();
            });
  }

  @Override
  public void checkConvergence() throws IOException {
    sizeClasses.forEach(sizeClass -> sizeClass.jobs.abortUnfinishedJob().join());
    writers.close();
    long startNanos = System.nanoTime();
    context.waitForEmptyBacklog("/");
    context.putFigure("convergence_seconds", (System.nanoTime() - startNanos) / 1e9);
    context.logProgress("comparing the bucket with the namespace");
    parents.checkBucket(context);
    context.runCalls(
        1000,
        500,
        number ->
            listTwice(System.nanoTime())
                .thenCompose(unused -> lookUpFile(number * 10))
                .thenCompose(unused -> readFile()));
    context.runCalls(10, 10, this::listMergedParent);
  }
}
