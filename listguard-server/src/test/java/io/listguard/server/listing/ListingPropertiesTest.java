package io.listguard.server.listing;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.listguard.common.Futures;
import io.listguard.protocol.DirectoryMarkers;
import io.listguard.protocol.NamespacePath;
import io.listguard.protocol.RequestException;
import io.listguard.protocol.listing.ListingEntry;
import io.listguard.protocol.wire.DirectoryEntry;
import io.listguard.protocol.wire.Entry;
import io.listguard.protocol.wire.ErrorCode;
import io.listguard.protocol.wire.ListRequest;
import io.listguard.server.index.coordinator.Transaction;
import io.listguard.server.index.format.DirectoryIds;
import io.listguard.server.index.format.Rows;
import io.listguard.server.index.format.SlotKey;
import io.listguard.server.index.proto.NamedSlot;
import io.listguard.server.namespace.StoreView;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * One writer changes a namespace that starts in the store, and prunes tombstones at the earliest
 * legal moment, while directories split and nodes fail. Each concurrent listing, with every page
 * from a random node, must equal the model at one instant before its first page arrived.
 */
class ListingPropertiesTest {
  /** Names whose order as keys depends on their type, and whose UTF-8 and UTF-16 orders differ. */
  private static final List<String> NAMES = List.of("a", "a-", "a-.b", "a0", "b", "Ａ", "😀");

  private static final List<String> NOT_FOUND = List.of("not found");

  private static final class Observation {
    ListRequest request;
    List<String> lines = new ArrayList<>();
    int firstState;
    int lastState = -1;
  }

  /** The length at each absolute key. A directory's key ends in a slash. */
  private final NavigableMap<String, Long> model = new TreeMap<>(Rows::compareText);

  private final List<NavigableMap<String, Long>> states = new ArrayList<>();
  private final List<Observation> observations = new ArrayList<>();
  private final List<Throwable> failures = new ArrayList<>();

  /** Store keys, with a trailing slash, that renamed entries may still refer to. */
  private final List<String> heldPrefixes = new ArrayList<>();

  private ListingFixture fixture;
  private RandomGenerator random;
  private long nextLength = 1;
  private int runningCount;

  static IntStream getSeeds() {
    return IntStream.range(0, Integer.getInteger("seedCount", 60));
  }

  @ParameterizedTest
  @MethodSource("getSeeds")
  void listsOneInstant(int seed) {
    fixture =
        new ListingFixture(seed, seed % 2 == 0 ? 3 : 100, seed % 3 == 0 ? 2000 : 1 << 20, 1 << 20);
    random = fixture.world.getRandom();
    model.put("/", 0L);
    populateBucket("", 0);
    states.add(new TreeMap<>(model));
    fixture.cluster.setMessageFaultRate(seed % 4 == 0 ? 0.002 : 0);
    for (int step = 0; step < 60; step++) {
      for (int i = 0; i < 10; i++) {
        fixture.world.schedule(Duration.ofNanos(random.nextLong(30_000_000)), this::startListing);
      }
      if (random.nextInt(25) == 0) {
        fixture.cluster.injectRandomFault(Duration.ofSeconds(2));
      }
      applyRandomMutation();
    }
    fixture.world.runFor(Duration.ofMillis(30));
    assertThat(fixture.world.runUntil(() -> runningCount == 0, Duration.ofMinutes(5))).isTrue();
    states.add(model);

    assertThat(failures).isEmpty();
    assertThat(observations).hasSizeGreaterThan(400);
    for (Observation observed : observations) {
      assertThat(states.subList(observed.firstState, observed.lastState + 1))
          .as("%s", observed.request)
          .map(state -> listModel(state, observed.request))
          .contains(observed.lines);
    }
  }

  private void populateBucket(String prefix, int depth) {
    for (String name : NAMES) {
      String key = prefix + name;
      int choice = random.nextInt(depth < 2 ? 7 : 5);
      if (choice >= 3 && choice <= 5) {
        putObject(key, choice < 5);
      }
      if (choice >= 5) {
        model.put("/" + key + "/", 0L);
        int objectCount = fixture.bucket.size();
        populateBucket(key + "/", depth + 1);
        if (fixture.bucket.size() == objectCount || random.nextInt(4) == 0) {
          fixture.bucket.put(
              key + (random.nextBoolean() ? "/" : DirectoryMarkers.LEGACY_SUFFIX), 0L);
        }
      }
    }
  }

  private void putObject(String key, boolean visible) {
    fixture.bucket.put(key, ++nextLength);
    if (visible) {
      model.put("/" + key, nextLength);
    }
  }

  private <T> T chooseFrom(List<T> values) {
    return values.get(random.nextInt(values.size()));
  }

  private String chooseDirectory() {
    return chooseFrom(model.keySet().stream().filter(key -> key.endsWith("/")).toList());
  }

  private boolean existsInModel(String path) {
    return model.containsKey(path) || model.containsKey(path + "/");
  }

  private void applyRandomMutation() {
    String path = chooseDirectory() + chooseFrom(NAMES);
    String destination = chooseDirectory() + chooseFrom(NAMES);
    Runnable reconcile = () -> {};
    if (!existsInModel(path) && random.nextInt(3) == 0) {
      fixture.createDirectory(path);
      model.put(path + "/", 0L);
    } else if (!existsInModel(path) || (model.containsKey(path) && random.nextInt(4) == 0)) {
      fixture.createFile(path, ++nextLength);
      model.put(path, nextLength);
      reconcile = () -> copyToNaturalKey(NamespacePath.parse(path));
    } else if (existsInModel(destination) || destination.startsWith(path + "/")) {
      DirectoryEntry directory =
          model.containsKey(path) ? DirectoryEntry.getDefaultInstance() : adoptDirectory(path);
      fixture.deletePath(path);
      removeSubtree(model, path);
      reconcile =
          () -> {
            importTree(directory);
            pruneTombstone(NamespacePath.parse(path));
          };
    } else {
      Entry entry = fixture.lookUp(NamespacePath.parse(path));
      heldPrefixes.add(entry.getDirectory().getBackingPrefix());
      heldPrefixes.add(entry.getFile().getObjectKey() + "/");
      fixture.renamePath(path, destination);
      removeSubtree(model, path)
          .forEach((key, length) -> model.put(destination + key.substring(path.length()), length));
    }
    states.add(new TreeMap<>(model));
    reconcile.run();
  }

  private static NavigableMap<String, Long> removeSubtree(
      NavigableMap<String, Long> keys, String root) {
    var removed = new TreeMap<>(keys);
    removed.keySet().removeIf(key -> !key.equals(root) && !key.startsWith(root + "/"));
    keys.keySet().removeAll(removed.keySet());
    return removed;
  }

  private void copyToNaturalKey(NamespacePath path) {
    DirectoryEntry parent = fixture.lookUp(path.getParent()).getDirectory();
    if (DirectoryIds.isBacked(parent.getDirectoryId())) {
      fixture.bucket.put(parent.getBackingPrefix() + path.getName(), nextLength);
    }
  }

  private DirectoryEntry adoptDirectory(String path) {
    fixture.awaitCall(node -> node.namespace().resolve(NamespacePath.parse(path)));
    return fixture.lookUp(NamespacePath.parse(path)).getDirectory();
  }

  /** As a prefix lock does before any object of a deleted directory is deleted. */
  private void importTree(DirectoryEntry directory) {
    long id = directory.getDirectoryId();
    if (!DirectoryIds.isBacked(id)) {
      return;
    }
    String prefix = directory.getBackingPrefix();
    Map<String, Entry> children =
        StoreView.getChildren(
            prefix,
            ListingFixture.listBucket(
                fixture.bucket, io.listguard.objectstore.ListRequest.ofDirectory(prefix), 1000));
    fixture.awaitCall(
        node ->
            node.index()
                .takeTimestamp()
                .thenCompose(
                    timestamp ->
                        node.index()
                            .getDirectories()
                            .getSlots(id, children.keySet(), timestamp, timestamp)
                            .thenCompose(
                                read -> {
                                  if (!read.merged()) {
                                    return CompletableFuture.completedFuture(timestamp);
                                  }
                                  read.slots().stream()
                                      .filter(named -> named.getSlot().getVersion() != 0)
                                      .forEach(named -> children.remove(named.getName()));
                                  Transaction transaction = node.index().beginTransaction();
                                  transaction.markImported(id);
                                  return node.namespace()
                                      .getOverlay()
                                      .adopt(transaction, id, children, timestamp)
                                      .thenCompose(unused -> transaction.commit());
                                })));
    List<NamedSlot> entries = new ArrayList<>();
    fixture.awaitCall(
        node ->
            node.index()
                .takeTimestamp()
                .thenCompose(
                    timestamp ->
                        node.index()
                            .getDirectories()
                            .scan(
                                id,
                                /* tombstones= */ false,
                                1000,
                                timestamp,
                                page -> {
                                  entries.addAll(page.slots());
                                  return true;
                                })));
    entries.forEach(named -> importTree(named.getSlot().getEntry().getDirectory()));
  }

  private void pruneTombstone(NamespacePath path) {
    DirectoryEntry parent = fixture.lookUp(path.getParent()).getDirectory();
    var slot = new SlotKey(parent.getDirectoryId(), path.getName());
    if (DirectoryIds.isBacked(slot.directoryId())) {
      String key = parent.getBackingPrefix() + slot.name();
      if (heldPrefixes.stream().anyMatch(held -> held.startsWith(key + "/"))) {
        return;
      }
      removeSubtree(fixture.bucket, key);
      fixture.bucket.remove(key + DirectoryMarkers.LEGACY_SUFFIX);
    }
    long timestamp = fixture.awaitCall(node -> node.index().takeTimestamp());
    // The condition stops a delayed attempt from clearing a later entry. A tombstone may stay.
    fixture.awaitCall(
        node ->
            ListingFixture.commitWrites(
                    node,
                    transaction -> {
                      transaction.requireUnchanged(slot.directoryId(), timestamp);
                      transaction.clearSlot(slot);
                    })
                .exceptionally(failure -> 0L));
  }

  private void startListing() {
    var request = ListRequest.newBuilder().setIncludeEtags(random.nextInt(4) == 0);
    request.setPath(chooseDirectory() + (random.nextInt(5) == 0 ? chooseFrom(NAMES) : ""));
    if (random.nextBoolean()) {
      request.setRecursive(random.nextBoolean()).setLimit(random.nextInt(6));
      request.setNamePrefix(random.nextInt(4) == 0 ? chooseFrom(NAMES) : "");
      for (int i = random.nextInt(8); i < 3; i++) {
        request.setStartAfter(
            request.getStartAfter() + chooseFrom(NAMES) + (random.nextInt(4) == 0 ? "" : "/"));
      }
    }
    var observed = new Observation();
    observed.request = request.build();
    observed.firstState = states.size() - 1;
    runningCount++;
    Futures.addCallback(
        readPages(observed, ByteString.EMPTY).whenComplete((unused, failure) -> runningCount--),
        unused -> observations.add(observed),
        failure -> {
          ErrorCode code = failure instanceof RequestException refusal ? refusal.getCode() : null;
          if (code == ErrorCode.NOT_FOUND && observed.lines.isEmpty()) {
            observed.lines = NOT_FOUND;
            observations.add(observed);
          } else {
            failures.add(failure);
          }
        });
  }

  private CompletableFuture<Void> readPages(Observation observed, ByteString token) {
    return fixture
        .sendList(observed.request.toBuilder().setContinuationToken(token).build())
        .whenComplete(
            (reply, failure) -> {
              if (observed.lastState < 0) {
                observed.lastState = states.size();
              }
            })
        .thenCompose(
            reply -> {
              List<ListingEntry> entries = ListingFixture.decodeEntries(reply);
              if (observed.request.getLimit() > 0) {
                assertThat(entries).hasSizeLessThanOrEqualTo(observed.request.getLimit());
              }
              String marker = reply.message().getFile() ? "file " : "";
              for (ListingEntry entry : entries) {
                observed.lines.add(
                    marker + entry.toKey() + " " + entry.length() + " " + entry.etag());
              }
              ByteString next = reply.message().getContinuationToken();
              return next.isEmpty()
                  ? CompletableFuture.completedFuture(null)
                  : fixture.sleepRandomly().thenCompose(unused -> readPages(observed, next));
            });
  }

  private static List<String> listModel(NavigableMap<String, Long> state, ListRequest request) {
    NamespacePath path = NamespacePath.parse(request.getPath());
    String prefix = "/" + path.toPrefix();
    if (!state.containsKey(prefix)) {
      Long length = state.get(path.toString());
      return length == null
          ? NOT_FOUND
          : List.of("file " + formatLine(path.getName(), length, request));
    }
    List<String> lines = new ArrayList<>();
    state.forEach(
        (absoluteKey, length) -> {
          String key = absoluteKey.startsWith(prefix) ? absoluteKey.substring(prefix.length()) : "";
          if (Rows.compareText(key, request.getStartAfter()) > 0
              && key.startsWith(request.getNamePrefix())
              && (request.getRecursive() || key.matches("[^/]+/?"))) {
            lines.add(formatLine(key, length, request));
          }
        });
    return lines;
  }

  private static String formatLine(String key, long length, ListRequest request) {
    return key + " " + length + " " + (request.getIncludeEtags() && length > 0 ? length : "");
  }
}
