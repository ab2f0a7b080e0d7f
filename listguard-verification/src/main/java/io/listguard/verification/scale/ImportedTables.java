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
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.LongStream;

/** Generated tables that are imported before the load, and then listed too seldom to be cached. */
final class ImportedTables {
  static final String LATENCY_PREFIX = "cold_listing_";

  private static final GeneratedObjects OBJECTS = JobParents.EXISTING_OBJECTS;
  private static final int FIRST_TABLE = JobParents.MERGED_COUNT;
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(2);

  static final long MAX_FILE_COUNT =
      OBJECTS.objectCount() - (long) FIRST_TABLE * GeneratedObjects.FILES_PER_TABLE;

  private final ScenarioContext context;
  private final long tableCount;

  /** Rounds {@code fileCount} up to whole tables. */
  ImportedTables(ScenarioContext context, long fileCount) {
    this.context = context;
    tableCount = LongMath.divide(fileCount, GeneratedObjects.FILES_PER_TABLE, RoundingMode.UP);
  }

  long getFileCount() {
    return tableCount * GeneratedObjects.FILES_PER_TABLE;
  }

  private static NamespacePath getFirstDirectory(long tableIndex) {
    return NamespacePath.parse("/" + OBJECTS.getDirectory(FIRST_TABLE + tableIndex, 0).prefix());
  }

  void startImport() throws ListGuardException {
    for (long index = 0; index < tableCount; index++) {
      String table = getFirstDirectory(index).getParent().toString();
      context.getInspector().sendOverlay(OverlayRequest.newBuilder().setStartImport(table));
    }
  }

  void waitForImport() throws IOException {
    if (tableCount == 0) {
      return;
    }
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

  /** Lists a uniformly chosen directory. The expected digest is computed after the timing. */
  CompletableFuture<Void> checkListing(
      ListGuardClient client, Latencies latencies, long scheduledNanos) {
    var random = ThreadLocalRandom.current();
    GeneratedObjects.Directory directory =
        OBJECTS.getDirectory(
            FIRST_TABLE + random.nextLong(tableCount), random.nextInt(JobParents.DAYS_PER_TABLE));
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
