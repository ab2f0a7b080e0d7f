package io.listguard.server.reconciler;

import static io.listguard.server.reconciler.ReconcilerFixture.LAG;
import static io.listguard.server.reconciler.RestoreWorkload.DIRECT_CONTENT_PREFIX;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Maps;
import com.google.common.collect.Multiset;
import io.listguard.objectstore.ObjectMetadata;
import io.listguard.objectstore.ObjectSummary;
import io.listguard.protocol.wire.Entry;
import io.listguard.server.backup.BackupWriter;
import io.listguard.server.backup.Difference;
import io.listguard.server.backup.Restore;
import io.listguard.server.bucket.rows.ReconcilerKeys;
import io.listguard.server.bucket.rows.StagingKeys;
import io.listguard.server.inspection.Fsck;
import io.listguard.server.ownership.BucketOwnership;
import io.listguard.server.reconciler.RestoreWorkload.Node;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Checks a restore against a model. docs/operating/backup.md has the command for a range of seeds.
 */
class RestoreModelTest {
  private static final String LOST_AND_FOUND = "lost+found-2/";

  @TempDir Path directory;
  private ReconcilerFixture fixture;
  private RandomGenerator random;
  private RestoreWorkload workload;
  private List<ObjectSummary> staleObjects = List.of();
  private final FixtureBackupConnection connection = new FixtureBackupConnection(() -> fixture);
  private final List<Difference> differences = new ArrayList<>();
  private final Map<String, Node> backedUpNodes = new TreeMap<>();
  private final Map<String, Entry> backedUpEntries = new HashMap<>();

  @ParameterizedTest
  @MethodSource("io.listguard.server.reconciler.RandomWorkloadTestBase#getSeeds")
  void aRestoreKeepsWhatNoClientChanged(int seed) throws IOException {
    checkRestore(seed, /* reusesName= */ false);
  }

  @ParameterizedTest
  @MethodSource("io.listguard.server.reconciler.RandomWorkloadTestBase#getSeeds")
  void aRestoreKeepsTheFilesOfAReusedName(int seed) throws IOException {
    checkRestore(seed, /* reusesName= */ true);
  }

  private void checkRestore(int seed, boolean reusesName) throws IOException {
    random = new SplittableRandom(seed);
    fixture =
        new ReconcilerFixture(
            seed,
            seed % 2 == 0 ? 2 : 100,
            Map.of("reconciler.upload-lease-percent", "1000", "reconciler.ownership-grace", "10s"),
            bucket -> {});
    connection.maxSegmentEntryCount = List.of(2, 5, 1000).get(seed % 3);
    workload = new RestoreWorkload(fixture, random);
    try {
      Path file = directory.resolve("backup");
      staleObjects = runOldCluster(file, reusesName);
      boolean staleDuringRestore = random.nextBoolean();
      fixture.bucket.setStaleObjects(staleDuringRestore ? staleObjects : List.of());
      restoreBackup(file);
      fixture.bucket.setStaleObjects(staleObjects);
      // A restore's copy of a staging object is not counted, because it replaces its source.
      var restoredClusterKeys = new StagingKeys(2);
      Multiset<String> storedContents =
          getStoredContents(key -> restoredClusterKeys.parseLeaseId(key).isEmpty());
      Map<String, String> restored = readNamespace();
      checkUnchangedNodes(restored);
      checkRenamedFiles(restored);
      checkNothingReappears(restored);
      fixture.bucket.setStaleObjects(List.of());
      checkConvergence(storedContents);
      checkObjectAttributes();
      fixture.bucket.setStaleObjects(staleObjects);
      restored = readNamespace();
      checkUnchangedNodes(restored);
      checkNothingReappears(restored);
    } catch (AssertionError | RuntimeException e) {
      throw new AssertionError(
          "Seed %d: %s%n%s%n%s%n%s"
              .formatted(
                  seed,
                  e,
                  String.join("\n", workload.log),
                  differences,
                  fixture.bucket.getContents()),
          e);
    }
  }

  /** Returns objects that were deleted before the backup, for a stale replica to list. */
  private List<ObjectSummary> runOldCluster(Path file, boolean reusesName) throws IOException {
    List<ObjectSummary> deletedObjects = new ArrayList<>(fixture.bucket.getControl().listTruth(""));
    String name = reusesName ? workload.reuseName() : "";
    fixture.bucket.setFaulty(random.nextInt(3) == 0);
    workload.runSteps(random.nextInt(1, 16));
    waitRandomly();
    if (reusesName) {

      if (random.nextBoolean()) {
        workload.renameAway(name, /* rollsBack= */ true);
      }
      if (random.nextBoolean()) {
        connection.afterSnapshot = () -> workload.renameAway(name, random.nextInt(3) == 0);
      }
    }
    backedUpNodes.putAll(workload.model);
    for (String key : backedUpNodes.keySet()) {
      workload.findEntry(key).ifPresent(entry -> backedUpEntries.put(key, entry));
    }
    workload.changedNodes.clear();
    workload.history.clear();
    workload.addLogLine("backup");
    deletedObjects.removeAll(fixture.bucket.getControl().listTruth(""));
    boolean busy = random.nextInt(3) == 0;
    connection.beforePage =
        () -> {
          if (busy && random.nextInt(8) == 0) {
            workload.runSteps(1);
          }
        };
    BackupWriter.writeBackup(connection, file);
    workload.addLogLine("backup written");
    workload.runSteps(random.nextInt(1 << random.nextInt(4)));
    waitRandomly();
    fixture.bucket.setFaulty(false);
    deletedObjects.removeIf(
        object -> workload.hasDirectWriter || object.key().startsWith(BucketOwnership.PREFIX));
    return deletedObjects;
  }

  private void waitRandomly() {
    fixture.world.runFor(
        Duration.ofMillis(random.nextInt(List.of(500, 20_000, 90_000).get(random.nextInt(3)))));
  }

  /** The old cluster is dead, or cut off from the store until the end, or still running. */
  private void restoreBackup(Path file) throws IOException {
    int fate = random.nextInt(4);
    workload.addLogLine("takeover, fate " + fate);
    if (fate < 2) {
      fixture.killCluster();
    } else if (fate == 2) {
      fixture.disconnectedIncarnation = ReconcilerFixture.INCARNATION;
    }
    fixture.startEmptyCluster(2);
    if (random.nextInt(4) == 0) {
      connection.remainingRequestCount = random.nextInt(1, 4);
      try {
        Restore.restoreBackup(connection, file, differences::add);
        return;
      } catch (IOException e) {
        assertThat(e).hasMessage("interrupted");
        differences.clear();
      } finally {
        connection.remainingRequestCount = Integer.MAX_VALUE;
      }
    }
    Restore.restoreBackup(connection, file, differences::add);
    fixture.disconnectedIncarnation = 0;
  }

  private Multiset<String> getStoredContents(Predicate<String> keyFilter) {
    return HashMultiset.create(
        Maps.filterEntries(
                fixture.bucket.getContents(),
                object ->
                    !object.getValue().isEmpty()
                        && !object.getKey().startsWith(BucketOwnership.PREFIX)
                        && keyFilter.test(object.getKey()))
            .values());
  }

  private Map<String, String> readNamespace() {
    Map<String, String> contents = new TreeMap<>();
    for (String key : fixture.listKeys()) {
      contents.put(key, key.endsWith("/") ? "" : fixture.readFile("/" + key));
    }
    assertThat(contents).doesNotContainValue(null);
    return contents;
  }

  private Map<String, Node> getUnchangedNodes() {
    return Maps.filterEntries(
        backedUpNodes,
        node ->
            !workload.changedNodes.contains(node.getValue())
                && !workload.uncertainNodes.contains(node.getValue())
                && !(workload.hasDirectWriter && node.getKey().endsWith("/"))
                && !isDroppedSuccessFile(node.getKey()));
  }

  /** An empty {@code _SUCCESS} goes with the last other file of its directory. */
  private boolean isDroppedSuccessFile(String key) {
    String prefix = ReconcilerKeys.getParentPrefix(key);
    Map<String, Node> output =
        Maps.filterEntries(
            backedUpNodes,
            node -> node.getKey().startsWith(prefix) && !node.getValue().content().isEmpty());
    return key.endsWith("/_SUCCESS")
        && differences.contains(new Difference(Difference.Kind.REMOVED, "/" + key, ""))
        && (workload.hasDirectWriter || workload.changedNodes.contains(backedUpNodes.get(prefix)))
        && output.values().stream()
            .allMatch(
                node ->
                    workload.changedNodes.contains(node) || workload.uncertainNodes.contains(node));
  }

  private void checkUnchangedNodes(Map<String, String> restored) {
    getUnchangedNodes()
        .forEach(
            (key, node) -> {
              assertThat(restored).containsEntry(key, node.content());
              if (!key.endsWith("/")) {
                Entry expected = backedUpEntries.get(key);
                Entry actual = workload.findEntry(key).orElseThrow();
                assertThat(actual.getFile().getEtag())
                    .as("ETag of %s", key)
                    .isEqualTo(expected.getFile().getEtag());
                assertThat(actual.getModificationTimeMillis())
                    .as("date of %s", key)
                    .isEqualTo(expected.getModificationTimeMillis());
                assertThat(actual.getFile().getContentType())
                    .as("type of %s", key)
                    .isIn("", node.getMetadata().contentType());
              }
            });
  }

  /** A file that still existed at the takeover has a name, which may be in lost+found. */
  private void checkRenamedFiles(Map<String, String> restored) {
    for (Node node : backedUpNodes.values()) {
      if (node.content().startsWith("file-")
          && workload.model.containsValue(node)
          && !workload.uncertainNodes.contains(node)
          && !restored.containsValue(node.content())) {
        assertThat(Maps.filterValues(fixture.bucket.getContents(), node.content()::equals).keySet())
            .as("reported objects of the unlisted %s", node)
            .anyMatch(key -> differences.stream().anyMatch(line -> line.objectKey().equals(key)));
      }
    }
  }

  private void checkNothingReappears(Map<String, String> restored) {
    restored.forEach(
        (key, content) -> {
          Node backedUp = backedUpNodes.get(key);
          assertThat(
                  key.startsWith(LOST_AND_FOUND)
                      || (backedUp != null && backedUp.content().equals(content))
                      || workload.history.contains(Map.entry(key, content))
                      || content.startsWith(DIRECT_CONTENT_PREFIX)
                      || (key.endsWith("/") && workload.hasDirectWriter))
              .as("'%s' with '%s' existed at or after the backup", key, content)
              .isTrue();
        });
  }

  private boolean isSource(String objectKey, Map<String, String> namespace) {
    return namespace.keySet().stream()
        .flatMap(key -> workload.findEntry(key).stream())
        .anyMatch(entry -> entry.getFile().getObjectKey().equals(objectKey));
  }

  /**
   * The operator has to remove the hidden objects: those of direct writers, and a file's whose name
   * was given to a directory, or taken from one, after the backup.
   */
  private void checkConvergence(Multiset<String> storedContents) {
    assertThat(storedContents.elementSet())
        .containsAll(
            workload.model.values().stream()
                .filter(
                    node -> !node.content().isEmpty() && !workload.uncertainNodes.contains(node))
                .map(Node::content)
                .toList());
    Map<String, String> restored = readNamespace();
    fixture
        .bucket
        .getContents()
        .forEach(
            (key, content) -> {
              boolean hidden =
                  differences.contains(new Difference(Difference.Kind.HIDDEN, "/" + key, key));
              boolean shadowed =
                  restored.containsKey(key + "/")
                      && workload.history.stream()
                          .anyMatch(later -> (later.getKey() + "/").startsWith(key + "/"))
                      && differences.stream()
                          .noneMatch(
                              difference ->
                                  difference.kind() == Difference.Kind.ORPHANED
                                      && difference.objectKey().equals(key));
              assertThat(
                      !hidden
                          || shadowed
                          || content.startsWith(DIRECT_CONTENT_PREFIX)
                          || workload.uncertainNodes.stream()
                              .anyMatch(node -> node.content().equals(content)))
                  .as("hidden object %s", key)
                  .isTrue();
              if (hidden || (shadowed && !isSource(key, restored))) {
                fixture.bucket.deleteObject(key);
                storedContents.remove(content);
              }
            });
    for (int i = 0; i < 30 && !fixture.awaitIdle("/").isEmpty(); i++) {
      fixture.world.runFor(LAG);
    }
    assertThat(fixture.awaitIdle("/")).isEmpty();
    assertThat(getStoredContents(key -> true)).isEqualTo(storedContents);
    Map<String, String> namespace = readNamespace();
    Map<String, String> objects = fixture.bucket.getContents();
    assertThat(objects).containsAllEntriesOf(Maps.filterKeys(namespace, key -> !key.endsWith("/")));
    assertThat(
            Maps.filterValues(objects, content -> !content.startsWith(DIRECT_CONTENT_PREFIX))
                .keySet())
        .filteredOn(key -> !namespace.containsKey(key))
        .containsExactly(BucketOwnership.PREFIX + 2);
    if (!workload.hasDirectWriter) {
      Fsck.Report report = fixture.runFsck(/* repair= */ false);
      assertThat(report.countRemainingFaults()).as("%s", report).isZero();
    }
  }

  private void checkObjectAttributes() {
    Maps.filterKeys(getUnchangedNodes(), key -> !key.endsWith("/"))
        .forEach(
            (key, node) -> {
              ObjectMetadata actual =
                  fixture.bucket.awaitRequest(store -> store.headObject(key)).metadata();
              assertThat(actual.contentType())
                  .as("type of object %s", key)
                  .isEqualTo(node.getMetadata().contentType());
              assertThat(actual.userMetadata())
                  .containsAllEntriesOf(node.getMetadata().userMetadata());
            });
  }
}
