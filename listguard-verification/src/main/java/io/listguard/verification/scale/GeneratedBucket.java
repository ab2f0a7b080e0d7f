package io.listguard.verification.scale;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Iterables;
import com.google.common.math.LongMath;
import io.listguard.client.CreateOptions;
import io.listguard.client.DeleteMode;
import io.listguard.client.ListGuardClient;
import io.listguard.client.listing.ListOptions;
import io.listguard.client.listing.Listing;
import io.listguard.objectstore.ListRequest;
import io.listguard.protocol.NamespacePath;
import io.listguard.protocol.wire.Explanation;
import io.listguard.simulator.GeneratedObjects;
import io.listguard.simulator.SimulatorSettings;
import java.io.IOException;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.LongStream;

/**
 * Generated tables, of which the last tenth has directories of 8 files on average. Between two
 * backups, one file of every hundredth table is replaced by one with another name.
 */
record GeneratedBucket(GeneratedObjects objects) {
  static final String ROOT = "/warehouse";

  private static final int TABLES_PER_SMALL_DIRECTORY_TABLE = 10;
  private static final int TABLES_PER_CHANGED_TABLE = 100;
  private static final int CALL_CONCURRENCY = 16;
  private static final int FILES_PER_SAMPLED_TABLE = 20;
  private static final String ADDED_SUFFIX = ".added";

  static GeneratedBucket ofSize(long fileCount) {
    long tableCount = countTables(fileCount);
    return new GeneratedBucket(
        new GeneratedObjects(
            fileCount, 1, tableCount - tableCount / TABLES_PER_SMALL_DIRECTORY_TABLE));
  }

  private static long countTables(long fileCount) {
    return LongMath.divide(fileCount, GeneratedObjects.FILES_PER_TABLE, RoundingMode.UP);
  }

  private long countTables() {
    return countTables(objects.objectCount());
  }

  Map<String, String> getSimulatorSettings() {
    return ImmutableMap.of(
        SimulatorSettings.GENERATED_OBJECTS.key(), String.valueOf(objects.objectCount()),
        SimulatorSettings.GENERATED_SEED.key(), String.valueOf(objects.seed()),
        SimulatorSettings.FIRST_PARTITIONED_TABLE.key(),
            String.valueOf(objects.firstPartitionedTable()));
  }

  /** Returns the number of files and directories below the root. */
  long countEntries() {
    long lastTable = countTables() - 1;
    long regularCount = Math.min(lastTable, objects.firstPartitionedTable());
    return 1
        + countTables()
        + regularCount * describeTable(0).entryCount()
        + (lastTable - regularCount) * describeTable(regularCount).entryCount()
        + describeTable(lastTable).entryCount();
  }

  private GeneratedTree describeTable(long table) {
    String key = getFirstKey(table);
    return GeneratedTree.describeTree(
        objects, "/" + key.substring(0, key.indexOf('/', ROOT.length())));
  }

  private String getFirstKey(long table) {
    return objects.getKey(table * GeneratedObjects.FILES_PER_TABLE);
  }

  /** Fails if an existing cluster's store generates other objects. */
  void checkStore(ScenarioContext context) throws IOException {
    long lastRegularFile = objects.firstPartitionedTable() * GeneratedObjects.FILES_PER_TABLE - 1;
    long lastFile = objects.objectCount() - 1;
    List<String> listedKeys = new ArrayList<>();
    List<String> expectedKeys =
        List.of(objects.getKey(Math.min(lastRegularFile, lastFile)), objects.getKey(lastFile));
    for (String key : expectedKeys) {
      var request =
          ListRequest.ofPrefix(ROOT.substring(1) + "/")
              .withStartAfter(key.substring(0, key.length() - 1))
              .withMaxKeys(listedKeys.size() + 1);
      context
          .getInspector()
          .getStore()
          .listObjects(request)
          .join()
          .streamKeys()
          .forEach(listedKeys::add);
    }
    if (!listedKeys.equals(expectedKeys)) {
      throw new IOException("The store needs the settings " + getSimulatorSettings());
    }
  }

  static boolean isChanged(long table) {
    return table % TABLES_PER_CHANGED_TABLE == 0;
  }

  void changeTables(ScenarioContext context) throws IOException {
    ListGuardClient client = context.getClient();
    int changedCount =
        (int) LongMath.divide(countTables(), TABLES_PER_CHANGED_TABLE, RoundingMode.UP);
    context.runCalls(
        changedCount,
        CALL_CONCURRENCY,
        number -> {
          String path = "/" + getFirstKey((long) number * TABLES_PER_CHANGED_TABLE);
          return client
              .putAsync(path + ADDED_SUFFIX, new byte[1], CreateOptions.OVERWRITE)
              .thenCompose(unused -> client.deleteAsync(path, DeleteMode.FILE));
        });
    context.putFigure("changed_table_count", changedCount);
    context.waitForEmptyBacklog("/");
  }

  /** Compares the listings, and some ETags and bytes, of tables from the first to the last. */
  void checkSample(ScenarioContext context, int sampleCount, boolean changed) throws IOException {
    context.logProgress("checking sampled tables");
    long[] tables =
        LongStream.range(0, sampleCount)
            .map(sample -> sample * (countTables() - 1) / Math.max(1, sampleCount - 1))
            .distinct()
            .toArray();
    for (long table : tables) {
      GeneratedTree tree = describeTable(table);
      long firstFile = table * GeneratedObjects.FILES_PER_TABLE;
      long digestChange = 0;
      if (changed && isChanged(table)) {
        String name = getFirstKey(table).substring(tree.path().length());
        digestChange =
            ListingDigest.hashEntry(name + ADDED_SUFFIX, 1)
                - ListingDigest.hashEntry(name, objects.getContent(firstFile).length);
      }
      Listing listing = context.getClient().list(tree.path(), ListOptions.RECURSIVE);
      tree.checkListing(Iterables.size(listing), ListingDigest.hashListing(listing) - digestChange);
      context.getClient().clearListingCache(tree.path());
      long endFile = Math.min(objects.objectCount(), firstFile + GeneratedObjects.FILES_PER_TABLE);
      for (int i = 0; i < FILES_PER_SAMPLED_TABLE && firstFile + 1 < endFile; i++) {
        checkFile(context, ThreadLocalRandom.current().nextLong(firstFile + 1, endFile));
      }
    }
  }

  /** A merged directory would show the right files without any entry. */
  private void checkFile(ScenarioContext context, long file) throws IOException {
    NamespacePath path = NamespacePath.parse("/" + objects.getKey(file));
    String parent = path.getParent().toString();
    ViolationException.checkAnswer(
        parent, Explanation.IndexState.AUTHORITATIVE_DIRECTORY, context.getIndexState(parent));
    ViolationException.checkAnswer(
        "The ETag of " + path,
        context.getInspector().getStore().headObject(objects.getKey(file)).join().summary().etag(),
        context.getClient().lookup(path.toString()).etag());
    context.checkContent(
        path.toString(), objects.getContent(file), context.getClient().get(path.toString()));
  }
}
