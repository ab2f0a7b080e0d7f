package io.listguard.verification.scale;

import static io.listguard.verification.scale.ViolationException.checkAnswer;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Stopwatch;
import com.google.common.collect.LinkedListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.math.Quantiles;
import io.listguard.client.CreateOptions;
import io.listguard.client.DeleteMode;
import io.listguard.client.ListGuardClient;
import io.listguard.protocol.wire.Backlog;
import io.listguard.protocol.wire.Explanation.IndexState;
import io.listguard.protocol.wire.OverlayRequest;
import io.listguard.s3api.S3Operation;
import io.listguard.simulator.GeneratedObjects;
import io.listguard.simulator.GeneratedObjects.Directory;
import io.listguard.simulator.LagMode;
import io.listguard.simulator.SimulatorSettings;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code listguard verify existing-bucket}. */
@Command(
    name = "existing-bucket",
    description =
        "Read, rename, change and import parts of a bucket of 2 billion generated objects.")
public final class ExistingBucketCommand extends ScenarioCommand {
  private static final GeneratedObjects OBJECTS = new GeneratedObjects(2_000_000_000L, 1);
  private static final long TABLE_COUNT = OBJECTS.objectCount() / GeneratedObjects.FILES_PER_TABLE;
  private static final int DAY_COUNT = 227;
  private static final int DAY_OF_100_000_FILES = 0;
  private static final int DAY_OF_1000_FILES = 7;
  private static final int DAY_OF_10_FILES = DAY_COUNT - 1;
  private static final int RENAME_COUNT = 5;
  private static final int READER_COUNT = 8;

  private static final int CHANGED_TABLE = 0;
  private static final int EXCLUSIVE_TABLE = 1;
  private static final int FIRST_RENAMED_TABLE = 10;
  private static final int FIRST_READ_TABLE = 100;

  @Option(names = "--samples", description = "Random directories to read (50, full: 5000).")
  private @Nullable Integer sampleCount;

  @Override
  Map<String, String> getClusterSettings() {
    return Map.of(
        SimulatorSettings.GENERATED_OBJECTS.key(),
        String.valueOf(OBJECTS.objectCount()),
        SimulatorSettings.GENERATED_SEED.key(),
        String.valueOf(OBJECTS.seed()));
  }

  @Override
  void runScenario(ScenarioContext context) throws IOException {
    context.putFigure("generated_object_count", OBJECTS.objectCount());
    var run = new Run(context);
    run.readSamples();
    run.checkShadowedObject();
    List<Directory> renamed = run.renameDirectories();
    run.changeAndImport();
    run.checkExclusivePath();
    context.waitForEmptyBacklog("/warehouse");
    for (Directory directory : renamed) {
      run.checkMoved(directory);
    }
    run.checkShadowedObjectRemains();
  }

  private static String getPath(Directory directory) {
    return "/" + directory.prefix().substring(0, directory.prefix().length() - 1);
  }

  private static String getRenamedPath(Directory directory) {
    return getPath(directory) + "-renamed";
  }

  private static String getName(Directory directory, int fileIndex) {
    return OBJECTS
        .getKey(directory.firstIndex() + fileIndex)
        .substring(directory.prefix().length());
  }

  private static byte[] getContent(Directory directory, int fileIndex) {
    return OBJECTS.getContent(directory.firstIndex() + fileIndex);
  }

  private static ExpectedListing.Builder listFiles(Directory directory) {
    return ExpectedListing.Builder.listGenerated(OBJECTS, directory);
  }

  private final class Run {
    private static final String SHADOWED_PATH = "/conflict/x";
    private final byte[] newContent = "new content".getBytes(UTF_8);
    private final int largeDay = selectValue(null, DAY_OF_1000_FILES, DAY_OF_100_000_FILES);
    private final ScenarioContext context;
    private final ListGuardClient client;
    private final ClientPool readers;

    Run(ScenarioContext context) {
      this.context = context;
      client = context.getClient();
      readers = context.createClients(READER_COUNT);
      context.putObjects(2, List.of(SHADOWED_PATH, SHADOWED_PATH + "/y")::get, i -> newContent);
    }

    /** Reads need no scan of the bucket and add nothing to the index. */
    void readSamples() throws IOException {
      context.putFigure(
          "store_requests_at_start", context.countStoreRequests(S3Operation.values()));
      long initialWriteCount = countIndexWrites();
      var random = ThreadLocalRandom.current();
      List<Directory> samples = new ArrayList<>();
      samples.add(OBJECTS.getDirectory(TABLE_COUNT - 1, largeDay));
      while (samples.size() < selectValue(sampleCount, 50, 5000)) {
        samples.add(
            OBJECTS.getDirectory(
                random.nextLong(FIRST_READ_TABLE, TABLE_COUNT), random.nextInt(DAY_COUNT)));
      }
      context.logProgress("reading " + samples.size() + " directories");
      context.putFigure("large_directory_file_count", samples.get(0).fileCount());
      context.putFigure(
          "first_large_listing_ms",
          ScenarioContext.measureMedianMillis(1, i -> client.listAsync(getPath(samples.get(0)))));
      context.runCalls(
          samples.size(),
          READER_COUNT,
          i -> checkDirectory(samples.get(i), getPath(samples.get(i))));
      checkAnswer("The number of tables", TABLE_COUNT, client.list("/warehouse").getEntryCount());
      checkAnswer(
          "/warehouse after reads", IndexState.UNINDEXED, context.getIndexState("/warehouse"));
      context.putFigure("index_writes_during_reads", countIndexWrites() - initialWriteCount);
    }

    /** Where the bucket has both {@code x} and {@code x/}, the directory is shown. */
    void checkShadowedObject() throws IOException {
      context.waitForLag();
      checkListing(new ExpectedListing.Builder().addDirectory("x"), "/conflict");
      context.checkContent(SHADOWED_PATH + "/y", newContent, client.get(SHADOWED_PATH + "/y"));
      startImport("/conflict");
    }

    void checkShadowedObjectRemains() throws IOException {
      waitUntilAuthoritative("/conflict");
      checkListing(new ExpectedListing.Builder().addDirectory("x"), "/conflict");
      checkAnswer(
          "Objects under /conflict", 2, context.getSimulator().listTruth("conflict/").size());
    }

    /** Alternates the two sizes, after a first round that warms up the code. */
    List<Directory> renameDirectories() throws IOException {
      List<Directory> renamed = new ArrayList<>();
      ListMultimap<String, Double> samples = LinkedListMultimap.create();
      for (int i = 0; i < 3 * RENAME_COUNT; i++) {
        boolean large = i >= RENAME_COUNT && i % 2 == 0;
        Directory directory =
            OBJECTS.getDirectory(FIRST_RENAMED_TABLE + i, large ? largeDay : DAY_OF_10_FILES);
        long initialWriteCount = countIndexWrites();
        double millis =
            ScenarioContext.measureMedianMillis(
                1, unused -> client.renameAsync(getPath(directory), getRenamedPath(directory)));
        if (i >= RENAME_COUNT) {
          String name = large ? "large_rename" : "small_rename";
          samples.put(name + "_ms", millis);
          samples.put(name + "_index_writes", (double) (countIndexWrites() - initialWriteCount));
        }
        renamed.add(directory);
      }
      samples
          .asMap()
          .forEach((name, values) -> context.putFigure(name, Quantiles.median().compute(values)));
      for (Directory directory : renamed) {
        checkRenamed(directory);
      }
      return renamed;
    }

    /** Imports a changed directory across a node's crash, and again after a direct delete. */
    void changeAndImport() throws IOException {
      Directory directory = OBJECTS.getDirectory(CHANGED_TABLE, largeDay);
      String path = getPath(directory);
      ExpectedListing.Builder expected = listFiles(directory);
      client.delete(path + "/" + getName(directory, 0), DeleteMode.FILE);
      client.put(path + "/" + getName(directory, 1), newContent, CreateOptions.OVERWRITE);
      expected.removeFile(getName(directory, 0)).addFile(getName(directory, 1), newContent.length);
      checkListing(expected, path);

      // The import must include a write that the store hides for the whole lag bound.
      context.configureLag(LagMode.WORST_CASE, context.getMaxLag());
      context.getInspector().putObject(path + "/direct", newContent);
      context.configureLag(LagMode.RANDOM, context.getMaxLag());
      var stopwatch = Stopwatch.createStarted();
      startImport(path);
      context.waitUntil(
          "the import has scanned a page",
          () -> {
            Backlog backlog = context.getInspector().getBacklog(path);
            return backlog.getScannedKeyCount() > 0 || backlog.getImportCount() == 0;
          });
      context.restartNode(context.killBusiestReconciler());
      waitUntilAuthoritative(path);
      context.putFigure("import_seconds", stopwatch.elapsed().toSeconds());
      checkListing(expected.addFile("direct", newContent.length), path);

      String removedKey = directory.prefix() + getName(directory, 2);
      context.getInspector().getStore().deleteObject(removedKey, null).join();
      context.waitUntil(
          "the import has ended",
          () -> context.getInspector().getBacklog(path).getImportCount() == 0);
      startImport(path);
      context.waitForEmptyBacklog(path);
      checkListing(expected.removeFile(getName(directory, 2)), path);
      context.checkBucket(path);
    }

    /** Listings import a directory only under an exclusive path. */
    void checkExclusivePath() throws IOException {
      Directory exclusive = OBJECTS.getDirectory(EXCLUSIVE_TABLE, DAY_OF_10_FILES);
      Directory shared = OBJECTS.getDirectory(EXCLUSIVE_TABLE, DAY_OF_10_FILES - 1);
      client.adopt(getPath(exclusive));
      for (Directory directory : List.of(shared, exclusive)) {
        context.runCalls(32, 1, unused -> checkDirectory(directory, getPath(directory)));
      }
      waitUntilAuthoritative(getPath(exclusive));
      checkDirectory(exclusive, getPath(exclusive)).join();
      checkAnswer(getPath(shared), IndexState.UNINDEXED, context.getIndexState(getPath(shared)));
    }

    void checkMoved(Directory directory) throws IOException {
      String path = getPath(directory);

      checkRenamed(directory);
      context.checkBucket(getRenamedPath(directory));
      checkAnswer("Objects remain under " + path, false, context.hasObjects(directory.prefix()));
    }

    private void checkRenamed(Directory directory) throws IOException {
      checkAnswer(getPath(directory) + " exists", false, client.exists(getPath(directory)));
      checkDirectory(directory, getRenamedPath(directory)).join();
    }

    /** Checks the listing at {@code path} and the bytes of one random file. */
    private CompletableFuture<Void> checkDirectory(Directory directory, String path) {
      int fileIndex = ThreadLocalRandom.current().nextInt(directory.fileCount());
      String filePath = path + "/" + getName(directory, fileIndex);
      return readers
          .call(reader -> reader.listAsync(path))
          .thenAccept(listing -> context.checkListing(listFiles(directory).build(), path, listing))
          .thenCompose(unused -> readers.call(reader -> reader.getAsync(filePath)))
          .thenAccept(
              bytes -> context.checkContent(filePath, getContent(directory, fileIndex), bytes));
    }

    private void checkListing(ExpectedListing.Builder expected, String path) throws IOException {
      context.checkListing(expected.build(), path, client.list(path));
    }

    private void startImport(String path) throws IOException {
      context.getInspector().sendOverlay(OverlayRequest.newBuilder().setStartImport(path));
    }

    private void waitUntilAuthoritative(String path) throws IOException {
      context.waitUntil(
          path + " is authoritative",
          () -> context.getIndexState(path) == IndexState.AUTHORITATIVE_DIRECTORY);
    }

    private long countIndexWrites() throws IOException {
      return Arrays.stream(context.getPartitionWriteCounts()).sum();
    }
  }
}
