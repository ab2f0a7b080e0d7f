package io.listguard.verification.scale;

import com.google.common.collect.Sets;
import io.listguard.client.CreateOptions;
import io.listguard.client.DeleteMode;
import io.listguard.client.listing.Listing;
import io.listguard.common.Futures;
import io.listguard.objectstore.CopySource;
import io.listguard.objectstore.ObjectMetadata;
import io.listguard.objectstore.ObjectSummary;
import io.listguard.protocol.listing.ListingEntry;
import io.listguard.verification.faults.ClusterInspector;
import io.listguard.verification.history.Violation;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Runs a few small jobs either directly on the store or through ListGuard, and counts what a reader
 * gets wrong right after each commit, overwrite and delete.
 */
final class CommitProbe {
  private static final int JOB_COUNT = 4;
  private static final int FILE_COUNT = 50;

  /** {@code wrongListingCount} is judged by the digest that checks the benchmark's listings. */
  static final class Anomalies {
    int listingCount;
    int wrongListingCount;
    int missingFileCount;
    int removedFileListedCount;
    int staleReadCount;
  }

  /** Paths have no leading slash. */
  private interface Storage {
    CompletableFuture<?> writeFile(String path, byte[] content);

    byte[] readFile(String path);

    Map<String, Long> listLengths(String directory);

    void renameDirectory(String source, String destination, Set<String> names);

    void deleteDirectory(String directory, Set<String> names);
  }

  private record DirectStorage(ClusterInspector inspector) implements Storage {
    @Override
    public CompletableFuture<?> writeFile(String path, byte[] content) {
      return inspector.putObjectAsync("/" + path, content);
    }

    @Override
    public byte[] readFile(String path) {
      ByteBuffer buffer = ByteBuffer.allocate(1024);
      return Arrays.copyOf(
          buffer.array(), inspector.getStore().readObject(path, null, 0, buffer).join());
    }

    @Override
    public Map<String, Long> listLengths(String directory) {
      return inspector.listObjects(directory + "/").stream()
          .collect(
              Collectors.toMap(
                  object -> object.key().substring(directory.length() + 1), ObjectSummary::size));
    }

    @Override
    public void renameDirectory(String source, String destination, Set<String> names) {
      Futures.mapAll(
              names,
              name ->
                  inspector
                      .getStore()
                      .copyObject(
                          new CopySource(source + "/" + name, null),
                          destination + "/" + name,
                          ObjectMetadata.EMPTY,
                          null))
          .join();
      deleteDirectory(source, names);
    }

    @Override
    public void deleteDirectory(String directory, Set<String> names) {
      inspector
          .getStore()
          .deleteObjects(names.stream().map(name -> directory + "/" + name).toList(), null)
          .join();
    }
  }

  private record GuardedStorage(ClientPool clients) implements Storage {
    @Override
    public CompletableFuture<?> writeFile(String path, byte[] content) {
      return clients.call(
          client -> client.putAsync("/" + path, content, CreateOptions.OVERWRITE.withParents()));
    }

    @Override
    public byte[] readFile(String path) {
      return clients.call(client -> client.getAsync("/" + path)).join();
    }

    @Override
    public Map<String, Long> listLengths(String directory) {
      return clients.find(client -> client.listAsync("/" + directory)).join().stream()
          .flatMap(Listing::stream)
          .collect(Collectors.toMap(ListingEntry::name, ListingEntry::length));
    }

    @Override
    public void renameDirectory(String source, String destination, Set<String> names) {
      clients.call(client -> client.renameAsync("/" + source, "/" + destination)).join();
    }

    @Override
    public void deleteDirectory(String directory, Set<String> names) {
      clients.call(client -> client.deleteAsync("/" + directory, DeleteMode.RECURSIVE)).join();
    }
  }

  private final Storage storage;
  private final Anomalies anomalies = new Anomalies();

  private CommitProbe(Storage storage) {
    this.storage = storage;
  }

  static Anomalies runOnStore(ScenarioContext context) {
    return new CommitProbe(new DirectStorage(context.getInspector()))
        .runJobs(context.getGenerator().getOwnPath("direct"));
  }

  static Anomalies runOnListGuard(ClientPool clients, String root) {
    return new CommitProbe(new GuardedStorage(clients)).runJobs(root.substring(1) + "/probe");
  }

  /**
   * Fails if the {@code guarded} reader was wrong, or the {@code direct} one was right on a store
   * that lags.
   */
  static void checkAnomalies(
      ScenarioContext context, Anomalies direct, Anomalies guarded, boolean storeLags) {
    context.putFigure("direct_reader_wrong_listing_count", direct.wrongListingCount);
    ViolationException.checkAnswer(
        "Wrong listings and stale reads right after a change",
        0,
        guarded.wrongListingCount + guarded.staleReadCount);
    if (direct.wrongListingCount == 0 && storeLags) {
      throw new ViolationException(
          Violation.Kind.INCONCLUSIVE, "A direct reader saw no anomaly, so the store did not lag");
    }
  }

  private Anomalies runJobs(String parent) {
    for (int job = 0; job < JOB_COUNT; job++) {
      var files = new JobFiles(job);
      String temporary = parent + "/_temporary/job-" + job;
      String output = parent + "/job-" + job;
      List<Integer> indexes = IntStream.range(0, FILE_COUNT).boxed().toList();
      Map<String, Long> lengths =
          indexes.stream()
              .collect(Collectors.toMap(files::getName, index -> (long) files.getLength(index)));
      Futures.mapAll(
              indexes,
              index ->
                  storage
                      .writeFile(temporary + "/" + files.getName(index), files.getContent(index))
                      .thenRun(() -> {}))
          .join();
      storage.renameDirectory(temporary, output, lengths.keySet());
      checkListing(output, lengths);
      checkListing(temporary, Map.of());
      byte[] pointer = output.getBytes(StandardCharsets.UTF_8);
      storage.writeFile(parent + "/latest", pointer).join();
      anomalies.staleReadCount +=
          Arrays.equals(storage.readFile(parent + "/latest"), pointer) ? 0 : 1;
      storage.deleteDirectory(output, lengths.keySet());
      checkListing(output, Map.of());
    }
    return anomalies;
  }

  private void checkListing(String directory, Map<String, Long> expected) {
    Map<String, Long> actual = storage.listLengths(directory);
    anomalies.listingCount++;
    anomalies.wrongListingCount += hashLengths(actual) == hashLengths(expected) ? 0 : 1;
    anomalies.missingFileCount += Sets.difference(expected.keySet(), actual.keySet()).size();
    anomalies.removedFileListedCount += Sets.difference(actual.keySet(), expected.keySet()).size();
  }

  private static long hashLengths(Map<String, Long> lengths) {
    return lengths.entrySet().stream()
        .mapToLong(entry -> ListingDigest.hashEntry(entry.getKey(), entry.getValue()))
        .sum();
  }
}
