package io.listguard.verification.retention;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Maps;
import io.listguard.client.ListGuardClient;
import io.listguard.client.ListGuardException;
import io.listguard.client.listing.ListOptions;
import io.listguard.common.Futures;
import io.listguard.common.Scheduler;
import io.listguard.protocol.listing.ListingEntry;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * Creates, reads and deletes snapshots beside a {@link HistoryWriter}. All reads of one snapshot
 * must agree with a single version of the model that existed during its creation.
 */
public final class SnapshotChecker {
  private static final int MAX_LIVE_COUNT = 3;

  /** {@code expectation} computes what a snapshot with the given contents would have answered. */
  private record Observation(
      String description,
      Object answer,
      Function<NavigableMap<String, String>, Object> expectation) {}

  private static final class Snapshot {
    final String path;
    final String name;
    final long startNanos;
    final List<Observation> observations = new CopyOnWriteArrayList<>();
    long endNanos;
    volatile boolean deleting;

    Snapshot(String path, String name, long startNanos) {
      this.path = path;
      this.name = name;
      this.startNanos = startNanos;
    }

    String getRoot() {
      return (path.equals("/") ? "" : path) + "/.snapshot/" + name;
    }
  }

  private final HistoryRun run;
  private final Scheduler scheduler;

  private final HistoryWriter writer;
  private final ListGuardClient client;
  private final List<Snapshot> created = new CopyOnWriteArrayList<>();
  private int nameCount;

  public SnapshotChecker(HistoryRun run, HistoryWriter writer, ListGuardClient client) {
    this.run = run;
    this.scheduler = run.getScheduler();

    this.writer = writer;
    this.client = client;
  }

  private <T> T drawOne(List<T> choices) {
    return choices.get(scheduler.getRandom().nextInt(choices.size()));
  }

  private List<Snapshot> listLive() {
    return created.stream().filter(snapshot -> !snapshot.deleting).toList();
  }

  public CompletableFuture<Void> changeSnapshots() {
    List<Snapshot> live = listLive();
    if (live.size() == MAX_LIVE_COUNT) {
      Snapshot snapshot = drawOne(live);
      snapshot.deleting = true;
      run.addTrace("delete " + snapshot.getRoot());
      return HistoryAnswers.findFailure(
              client
                  .getHistoryClient()
                  .deleteSnapshotAsync(run.resolvePath(snapshot.path), snapshot.name))
          .thenRun(() -> {});
    }
    HistoryModel model = writer.getModel();
    List<String> paths = new ArrayList<>(List.of("/"));
    model.nodes.keySet().stream().filter(model::isDirectory).forEach(paths::add);
    var snapshot = new Snapshot(drawOne(paths), "s" + ++nameCount, scheduler.nanoTime());
    return HistoryAnswers.findFailure(
            client
                .getHistoryClient()
                .createSnapshotAsync(run.resolvePath(snapshot.path), snapshot.name, Duration.ZERO))
        .thenCompose(
            failure -> {
              run.addTrace("create " + snapshot.getRoot() + " -> " + failure);
              if (failure.isPresent()) {
                return completedFuture(null);
              }
              snapshot.endNanos = scheduler.nanoTime();
              created.add(snapshot);
              run.incrementCount("snapshot");
              return readWhole(snapshot);
            });
  }

  public CompletableFuture<Void> readRandomSnapshot() {
    List<Snapshot> live = listLive();
    if (live.isEmpty()) {
      return completedFuture(null);
    }
    Snapshot snapshot = drawOne(live);
    return scheduler.getRandom().nextBoolean()
        ? readWhole(snapshot)
        : listRange(
                snapshot,
                scheduler.getRandom().nextBoolean(),
                drawOne(List.of("", "", "a", "a-", "b")),
                drawOne(List.of("", "a", "a-", "a-/a", "a/", "a/a-", "a/b/a", "b")))
            .thenRun(() -> {});
  }

  public CompletableFuture<Void> readAllSnapshots() {
    return Futures.runAll(listLive(), this::readWhole);
  }

  private CompletableFuture<Void> readWhole(Snapshot snapshot) {
    return listRange(snapshot, /* recursive= */ true, "", "")
        .thenCompose(
            entries ->
                Futures.runAll(
                    entries.stream().filter(entry -> !entry.isDirectory()).toList(),
                    entry -> readFile(snapshot, entry.name())));
  }

  private CompletableFuture<Void> readFile(Snapshot snapshot, String key) {
    return HistoryAnswers.readText(run, client, run.resolvePath(snapshot.getRoot() + "/" + key))
        .thenAccept(
            text ->
                text.ifPresent(
                    answer ->
                        addObservation(
                            snapshot,
                            "read " + key,
                            answer,
                            contents -> contents.getOrDefault(key, "(absent)"))));
  }

  private CompletableFuture<List<ListingEntry>> listRange(
      Snapshot snapshot, boolean recursive, String namePrefix, String startAfter) {
    ListOptions options =
        (recursive ? ListOptions.RECURSIVE : ListOptions.CHILDREN)
            .withEtags()
            .withNamePrefix(namePrefix)
            .withStartAfter(startAfter)
            .withPageSize(drawOne(List.of(1, 2, 1000)));
    Predicate<String> isSelected =
        key ->
            key.startsWith(namePrefix)
                && key.compareTo(startAfter) > 0
                && (recursive || !key.substring(0, key.length() - 1).contains("/"));
    Consumer<Object> observe =
        answer ->
            addObservation(
                snapshot,
                "list " + options,
                answer,
                contents ->
                    HistoryAnswers.describeContents(Maps.filterKeys(contents, isSelected::test)));
    return Futures.recover(
        client
            .listAsync(run.resolvePath(snapshot.getRoot()), options)
            .thenApply(
                listing -> {
                  observe.accept(HistoryAnswers.describeEntries(listing));
                  return listing.stream().toList();
                }),
        ListGuardException.class,
        failure -> {
          HistoryAnswers.describeRefusal(run, failure).ifPresent(observe);
          return completedFuture(List.of());
        });
  }

  private void addObservation(
      Snapshot snapshot,
      String description,
      Object answer,
      Function<NavigableMap<String, String>, Object> expectation) {
    if (!(snapshot.deleting && answer.toString().startsWith(HistoryAnswers.REFUSAL_PREFIX))) {
      snapshot.observations.add(new Observation(description, answer, expectation));
      run.incrementCount("snapshot_read");
    }
  }

  /** Requires that the writer has ended. */
  public void checkObservations() {
    List<HistoryWriter.Version> versions = writer.versions;
    for (Snapshot snapshot : created) {
      List<NavigableMap<String, String>> candidates = new ArrayList<>();
      for (int i = 0; i < versions.size(); i++) {
        if (versions.get(i).startNanos() <= snapshot.endNanos
            && (i + 1 == versions.size() || versions.get(i + 1).endNanos() >= snapshot.startNanos)
            && versions.get(i).model().isDirectory(snapshot.path)) {
          candidates.add(versions.get(i).model().listContents(snapshot.path));
        }
      }
      for (Observation observed : snapshot.observations) {
        String before = candidates.toString();
        candidates.removeIf(
            contents -> !observed.answer().equals(observed.expectation().apply(contents)));
        if (candidates.isEmpty()) {
          run.addViolation(
              "In %s, %s got %s; the snapshot must be one of %s"
                  .formatted(
                      snapshot.getRoot(), observed.description(), observed.answer(), before));
          break;
        }
      }
    }
  }
}
