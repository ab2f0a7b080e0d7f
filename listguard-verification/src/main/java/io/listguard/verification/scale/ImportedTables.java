package io.listguard.verification.scale;

import com.google.common.math.LongMath;
import io.listguard.client.ListGuardClient;
import io.listguard.client.ListGuardException;
import io.listguard.protocol.NamespacePath;
import io.listguard.protocol.wire.Backlog;
import io.listguard.protocol.wire.Explanation;
import io.listguard.protocol.wire.OverlayRequest;
import io.listguard.simulator.GeneratedObjects;
import java.io.IOException;
import java.math.RoundingMode;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.LongStream;

/** Generated tables that are imported before the load, and then listed too seldom to be cached. */
final class ImportedTables {
  static final String LATENCY_PREFIX = "cold_listing_";

  private static final GeneratedObjects OBJECTS = JobParents.EXISTING_OBJECTS;

  /** On an existing cluster, the tables before it are the merged parents of the first ten runs. */
  private static final int FIRST_SHARED_TABLE = 5000;

  static final int MAX_RUN_NUMBER = 10;
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(2);

  static final long MAX_FILE_COUNT =
      OBJECTS.objectCount() - (long) JobParents.MERGED_COUNT * GeneratedObjects.FILES_PER_TABLE;

  /** Leaves one table for each generator to round up. */
  static final long MAX_SHARED_FILE_COUNT = 990_000_000;

  private final ScenarioContext context;
  private final long tableCount;
  private final long firstTable;
  private final boolean skipImport;

  /** Rounds this generator's share of {@code fileCount} up to whole tables. */
  ImportedTables(ScenarioContext context, long fileCount, boolean skipImport) {
    this.context = context;
    this.skipImport = skipImport;
    LoadGenerator generator = context.getGenerator();
    tableCount =
        LongMath.divide(
            fileCount, (long) generator.count * GeneratedObjects.FILES_PER_TABLE, RoundingMode.UP);
    firstTable =
        generator.existingCluster
            ? FIRST_SHARED_TABLE + (generator.number - 1) * tableCount
            : JobParents.MERGED_COUNT;
  }

  long getFileCount() {
    return tableCount * GeneratedObjects.FILES_PER_TABLE;
  }

  private NamespacePath getFirstDirectory(long tableIndex) {
    return NamespacePath.parse("/" + OBJECTS.getDirectory(firstTable + tableIndex, 0).prefix());
  }

  void startImport() throws ListGuardException {
    if (skipImport) {
      return;
    }
    for (long index = 0; index < tableCount; index++) {
      String table = getFirstDirectory(index).getParent().toString();
      context.getInspector().sendOverlay(OverlayRequest.newBuilder().setStartImport(table));
    }
  }

  void waitForImport() throws IOException {
    if (tableCount == 0) {
      return;
    }
    context.getBarrier().waitForAll();
    String root = getFirstDirectory(0).getParent().getParent().toString();
    context.waitUntil(
        getFileCount() + " files are imported",
        POLL_INTERVAL,
        () -> {
          Backlog backlog = context.getInspector().getBacklog(root);
          return backlog.getImportCount() == 0 && !backlog.getTruncated();
        });
    for (long index = 0; index < tableCount; index++) {
      String path = getFirstDirectory(index).toString();
      ViolationException.checkAnswer(
          path, Explanation.IndexState.AUTHORITATIVE_DIRECTORY, context.getIndexState(path));
    }
    context.putFigure("imported_file_count", getFileCount());
  }

  /** Returns the stream of cold listings, or none without imported files. */
  List<MeasuredWorkload.Arrivals> listArrivals(
      NightlyRates rates, ClientPool readers, Latencies latencies) {
    return tableCount == 0
        ? List.of()
        : List.of(
            new MeasuredWorkload.Arrivals(
                "cold_listing",
                rates.coldListings(),
                1,
                (number, scheduledNanos) ->
                    checkListing(readers.takeNextClient(), latencies, scheduledNanos)));
  }

  /** Lists a uniformly chosen directory. The expected digest is computed after the timing. */
  private CompletableFuture<Void> checkListing(
      ListGuardClient client, Latencies latencies, long scheduledNanos) {
    var random = ThreadLocalRandom.current();
    long table = firstTable + random.nextLong(tableCount);
    // The whole-bucket benchmark replaces a file in the first directory of some tables.
    int firstDay = skipImport && GeneratedBucket.isChanged(table) ? 1 : 0;
    GeneratedObjects.Directory directory =
        OBJECTS.getDirectory(table, random.nextInt(firstDay, JobParents.DAYS_PER_TABLE));
    String path = "/" + directory.prefix();
    return client
        .listAsync(path)
        .thenAcceptAsync(
            listing -> {
              long digest = ListingDigest.hashListing(listing);
              latencies.recordSince(LATENCY_PREFIX + directory.fileCount(), scheduledNanos);
              client.clearListingCache(path);
              ViolationException.checkAnswer("The digest of " + path, hashFiles(directory), digest);
            },
            context.getScheduler());
  }

  private static long hashFiles(GeneratedObjects.Directory directory) {
    return LongStream.range(directory.firstIndex(), directory.firstIndex() + directory.fileCount())
        .map(
            index ->
                ListingDigest.hashEntry(
                    OBJECTS.getKey(index).substring(directory.prefix().length()),
                    OBJECTS.getContent(index).length))
        .sum();
  }
}
