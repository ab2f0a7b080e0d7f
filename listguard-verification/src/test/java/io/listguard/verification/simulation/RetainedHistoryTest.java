package io.listguard.verification.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import io.listguard.client.Batch;
import io.listguard.client.CreateOptions;
import io.listguard.client.DeleteMode;
import io.listguard.client.HistoryClient;
import io.listguard.client.ListGuardClient;
import io.listguard.client.ListGuardException;
import io.listguard.client.listing.ListOptions;
import io.listguard.client.listing.Listing;
import io.listguard.common.Futures;
import io.listguard.common.Settings;
import io.listguard.common.SimulatedScheduler;
import io.listguard.protocol.JobDirectories;
import io.listguard.protocol.NamespacePath;
import io.listguard.protocol.listing.ListingEntry;
import io.listguard.protocol.wire.ErrorCode;
import io.listguard.protocol.wire.OverlayRequest;
import io.listguard.protocol.wire.RemovedItem;
import io.listguard.protocol.wire.TreeSnapshot;
import io.listguard.server.index.format.Table;
import io.listguard.server.index.proto.PartitionRequest;
import io.listguard.server.testing.SimulatedCluster;
import io.listguard.server.testing.TestBucket;
import io.listguard.simulator.SimulatorSettings;
import io.listguard.testing.KnownIssue;
import io.listguard.verification.history.History;
import io.listguard.verification.retention.HistoryAnswers;
import io.listguard.verification.retention.HistoryModel;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The cases of retention and snapshots that {@link HistorySimulation} does not draw. */
class RetainedHistoryTest {
  private static final Duration LAG = Duration.ofSeconds(4);
  private static final Duration LONGEST_REQUEST = Duration.ofSeconds(1);
  private static final Duration KEEP = Duration.ofMinutes(3);

  private final SimulatedScheduler world = new SimulatedScheduler(0);
  private final TestBucket bucket = new TestBucket(world, LAG, LONGEST_REQUEST, request -> {});
  private final Deployment deployment =
      new Deployment(world, bucket, LAG, LONGEST_REQUEST, Settings.DEFAULTS);
  private final ListGuardClient client =
      deployment.startClient(0, /* singleNode= */ false, Duration.ofSeconds(60)).api();
  private final HistoryClient history = client.getHistoryClient();
  private final Inspector inspector = new Inspector(world, client, new History(world::nanoTime));

  RetainedHistoryTest() {
    world.runFor(LAG.multipliedBy(2));
  }

  private void putFile(String path, String content) {
    world.await(client.createDirectoriesAsync(HistoryModel.getParent(path)));
    world.await(client.putAsync(path, content.getBytes(UTF_8), CreateOptions.OVERWRITE));
  }

  private void delete(String path) {
    world.await(client.deleteAsync(path, DeleteMode.RECURSIVE));
  }

  private String readFile(String path) {
    return new String(world.await(client.getAsync(path)), UTF_8);
  }

  private List<String> listKeys(String path, ListOptions options) {
    return world.await(client.listAsync(path, options)).stream().map(ListingEntry::toKey).toList();
  }

  private void createSnapshot(String path, String name) {
    world.await(history.createSnapshotAsync(path, name, Duration.ZERO));
  }

  private List<String> listRemovedPaths() {
    return Lists.transform(
        world.await(history.listRemovalsAsync("/", ByteString.EMPTY)).getRemovalsList(),
        RemovedItem::getPath);
  }

  private Collection<String> readRetainedObjects() {
    return Maps.filterKeys(
            bucket.getContents(), key -> key.startsWith(NamespacePath.HISTORY.toPrefix()))
        .values();
  }

  private void assertRefused(CompletableFuture<?> call, ErrorCode code, String messagePart) {
    ListGuardException refusal = world.await(HistoryAnswers.findFailure(call)).orElseThrow();
    assertThat(refusal.getCode()).as(refusal.getMessage()).isEqualTo(code);
    assertThat(refusal).hasMessageContaining(messagePart);
  }

  private void awaitSweeps() {
    world.runFor(LAG.multipliedBy(4));
    inspector.awaitConvergence();
  }

  @Test
  void removalLastsForItsRetentionAndNoLonger() {
    List.of("/t/d/f", "/t/exempt/f", "/other/f").forEach(path -> putFile(path, path));
    world.await(history.setRetentionAsync("/t", KEEP));
    world.await(history.setRetentionAsync("/t/exempt", Duration.ZERO));
    inspector.awaitConvergence();

    List.of("/t/d", "/t/exempt/f", "/other/f").forEach(this::delete);
    long endNanos = world.nanoTime() + KEEP.toNanos();
    assertThat(listRemovedPaths()).containsExactly("/t/d");
    world.runFor(Duration.ofNanos(endNanos - world.nanoTime()).minusSeconds(2));
    assertThat(listRemovedPaths()).containsExactly("/t/d");
    assertThat(readRetainedObjects()).containsExactly("/t/d/f");
    assertThat(bucket.getContents()).doesNotContainKey("t/d/f");

    awaitSweeps();
    assertThat(readRetainedObjects()).isEmpty();
    assertRefused(history.undeleteAsync("/t/d", "/t/d", null), ErrorCode.NOT_FOUND, "/t/d");
  }

  @Test
  void deleteOnAnIdleNodeIsOrderedAfterAnEarlierOverwriteInItsDirectory() {
    putFile("/w/t/f", "0");
    world.await(history.setRetentionAsync("/w", KEEP));
    List<ListGuardClient> clients =
        SimulatedCluster.NODE_IDS.stream()
            .map(nodeId -> deployment.startClient(1 + nodeId, List.of(nodeId), KEEP).api())
            .toList();
    for (int version = 1; version <= 90; version++) {
      ListGuardClient writer = clients.get(version % 3);
      ListGuardClient deleter = clients.get(version / 3 % 3);
      String content = String.valueOf(version);
      world.await(deleter.createDirectoryAsync("/w/" + version));
      world.await(writer.existsAsync("/w"));
      world.await(writer.putAsync("/w/t/f", content.getBytes(UTF_8), CreateOptions.OVERWRITE));
      world.await(deleter.deleteAsync("/w/t", DeleteMode.RECURSIVE));

      world.await(history.undeleteAsync("/w/t", "/w/t", null));
      assertThat(readFile("/w/t/f")).isEqualTo(content);
    }
  }

  private Instant takeInstant() {
    world.runFor(Duration.ofMillis(10));
    Instant now = Instant.ofEpochMilli(world.currentTimeMillis());
    world.runFor(Duration.ofMillis(10));
    return now;
  }

  @Test
  void undeleteAsOfATimeOmitsAJobThatWasCommittedLater() {
    putFile("/w/t/day=1/f", "committed");
    putFile("/staging/f", "first half");
    world.await(history.setRetentionAsync("/w", KEEP));
    Instant time = takeInstant();
    putFile("/staging/g", "second half");
    world.await(client.renameAsync("/staging", "/w/t/day=2"));
    List.of("/w/t/day=1/f", "/w/t/day=2/f", "/w/t/day=2/g").forEach(this::delete);

    assertThat(world.await(history.undeleteAsync("/w/t", "/u", time)))
        .isEqualTo(new HistoryClient.UndeleteResult(1, 0, /* renamedCount= */ 1));
    assertThat(listKeys("/u", ListOptions.RECURSIVE)).containsExactly("day=1/", "day=1/f");
  }

  @Test
  void undeleteAsOfATimeOmitsSuchAJobInARemovedDirectory() {
    putFile("/w/t/f", "committed");
    putFile("/staging/f", "first half");
    world.await(history.setRetentionAsync("/w", KEEP));
    Instant time = takeInstant();
    world.await(client.renameAsync("/staging", "/w/t/d"));
    delete("/w/t");

    assertRefused(history.undeleteAsync("/w/t/d/f", "/f", time), ErrorCode.NOT_FOUND, "/w/t/d/f");
    world.await(history.undeleteAsync("/w/t/f", "/f", time));
  }

  @Test
  @KnownIssue(id = "undelete-omits-renamed", failure = "the files of that time")
  void undeleteAsOfATimeReturnsAFileThatWasRenamedLater() {
    putFile("/t/f", "f");
    putFile("/t/g", "g");
    world.await(history.setRetentionAsync("/t", KEEP));
    Instant time = takeInstant();
    world.await(client.renameAsync("/t/g", "/t/h"));
    List.of("/t/f", "/t/h").forEach(this::delete);
    world.await(history.undeleteAsync("/t", "/t", time));

    assertThat(listKeys("/t", ListOptions.CHILDREN))
        .as("the files of that time")
        .containsExactly("f", "g");
  }

  @Test
  void expiredSnapshotFreesItsBytes() {
    putFile("/t/f", "old");
    world.await(history.createSnapshotAsync("/t", "s", KEEP));
    putFile("/t/f", "new");
    world.runFor(KEEP.minusSeconds(10));
    assertThat(readFile("/t/.snapshot/s/f")).isEqualTo("old");

    world.runFor(Duration.ofSeconds(20));
    awaitSweeps();
    assertThat(world.await(client.existsAsync("/t/.snapshot"))).isFalse();
    assertThat(readRetainedObjects()).isEmpty();
  }

  @Test
  void snapshotKeepsOnlyTheReplacedTableThatItHas() {
    putFile("/t/d/f", "0");
    createSnapshot("/t", "s");
    for (int version = 1; version <= 3; version++) {
      putFile("/staged/d/f", String.valueOf(version));
      world.await(
          client.applyAsync(
              new Batch().delete("/t", DeleteMode.RECURSIVE).rename("/staged", "/t", false)));
    }
    awaitSweeps();
    awaitSweeps();

    assertThat(readRetainedObjects()).containsExactly("0");
    assertThat(readFile("/t/.snapshot/s/d/f")).isEqualTo("0");
  }

  @Test
  void newDirectoryIsKeptForAnOlderFileInIt() {
    putFile("/t/f", "f");
    createSnapshot("/t", "s");
    world.await(client.createDirectoryAsync("/t/new"));
    world.await(client.renameAsync("/t/f", "/t/new/f"));
    delete("/t/new");
    awaitSweeps();
    awaitSweeps();

    assertThat(readFile("/t/.snapshot/s/f")).isEqualTo("f");
  }

  @Test
  void snapshotFollowsItsFilesToManyOtherDirectories() {
    List<String> names = IntStream.range(10, 40).mapToObj(String::valueOf).toList();
    names.forEach(name -> putFile("/w/t/" + name, name));
    createSnapshot("/w/t", "s");
    for (String name : names) {
      world.await(client.createDirectoryAsync("/w/" + name));
      world.await(client.renameAsync("/w/t/" + name, "/w/" + name + "/f"));
    }
    names.forEach(name -> delete("/w/" + name));
    awaitSweeps();
    awaitSweeps();

    assertThat(Lists.transform(names, name -> readFile("/w/t/.snapshot/s/" + name)))
        .isEqualTo(names);
  }

  @Test
  void largeDirectoryOfASnapshotIsListedInKeyOrder() {
    List<String> names =
        IntStream.range(0, 2500)
            .mapToObj(number -> "%d%s".formatted(number / 2, number % 2 == 0 ? "" : "-f"))
            .toList();
    world.await(client.createDirectoryAsync("/t"));
    world.await(
        Futures.runAll(
            names,
            name ->
                name.endsWith("f")
                    ? client
                        .putAsync("/t/" + name, new byte[0], CreateOptions.OVERWRITE)
                        .thenRun(() -> {})
                    : client.createDirectoryAsync("/t/" + name)));
    List<String> expected = listKeys("/t", ListOptions.CHILDREN);
    createSnapshot("/t", "s");
    var batch = new Batch();
    names.subList(0, 2300).forEach(name -> batch.delete("/t/" + name, DeleteMode.RECURSIVE));
    world.await(client.applyAsync(batch));

    assertThat(expected).hasSameSizeAs(names);
    assertThat(listKeys("/t/.snapshot/s", ListOptions.RECURSIVE)).isEqualTo(expected);
    assertThat(listKeys("/t/.snapshot/s", ListOptions.CHILDREN.withPageSize(97)))
        .isEqualTo(expected);
  }

  @Test
  void snapshotsAreReadOnlyAndHideNoEntry() {
    putFile("/t/f", "f");
    putFile("/u/.snapshot/f", "ordinary");
    createSnapshot("/t", "s");

    assertThat(listKeys("/t/.snapshot", ListOptions.RECURSIVE)).containsExactly("s/", "s/f");
    assertThat(readFile("/u/.snapshot/f")).isEqualTo("ordinary");
    assertRefused(
        history.createSnapshotAsync("/t", "s", Duration.ZERO), ErrorCode.ALREADY_EXISTS, "'s'");
    assertRefused(
        history.createSnapshotAsync("/u", "s", Duration.ZERO),
        ErrorCode.PRECONDITION_FAILED,
        "listguard mv");
    assertRefused(
        client.createDirectoriesAsync("/t/.snapshot/s/d"),
        ErrorCode.PERMISSION_DENIED,
        "read-only");
    assertRefused(
        client.deleteAsync("/t/.snapshot/s/f", DeleteMode.FILE),
        ErrorCode.PERMISSION_DENIED,
        "read-only");
    assertRefused(
        client.deleteAsync("/t/.snapshot", DeleteMode.RECURSIVE),
        ErrorCode.PERMISSION_DENIED,
        "read-only");
    assertRefused(
        client.renameAsync("/u/.snapshot", "/t/.snapshot"),
        ErrorCode.PERMISSION_DENIED,
        "read-only");
    assertRefused(
        client.applyAsync(new Batch().delete("/t", DeleteMode.RECURSIVE).rename("/u", "/t", false)),
        ErrorCode.PERMISSION_DENIED,
        "would hide");
    assertRefused(
        client.listAsync(NamespacePath.HISTORY.toString()), ErrorCode.INVALID_ARGUMENT, "reserved");
  }

  @Test
  void createThatReachesItsLeaderAfterASnapshotIsNotInIt() {
    List<String> directories = IntStream.range(0, 8).mapToObj(number -> "/t/" + number).toList();
    directories.forEach(path -> putFile(path + "/first", "first"));
    MessageGates.Gate gate =
        deployment.gates.delayAll(
            MessageGates.Message.ofKind(PartitionRequest.BodyCase.OPERATION)::equals);
    CompletableFuture<Void> puts =
        Futures.runAll(
            directories,
            path -> client.putAsync(path + "/late", new byte[0], CreateOptions.OVERWRITE));
    world.runUntil(gate::hasMessages, LAG);
    createSnapshot("/t", "s");
    List<String> keys = listKeys("/t/.snapshot/s", ListOptions.RECURSIVE);
    assertThat(puts).isNotDone();

    gate.releaseMessages();
    world.await(puts);
    assertThat(listKeys("/t/.snapshot/s", ListOptions.RECURSIVE)).isEqualTo(keys);
  }

  @Test
  void readThatOutlastsItsSnapshotFails() {
    putFile("/t/f", "f");
    createSnapshot("/t", "s");
    delete("/t/f");
    awaitSweeps();
    MessageGates.Gate gate =
        deployment.gates.delayAll(
            MessageGates.Message.ofKind(PartitionRequest.BodyCase.READ_ROWS)::equals);
    List<CompletableFuture<Listing>> listings =
        SimulatedCluster.NODE_IDS.stream()
            .map(
                nodeId ->
                    deployment
                        .startClient(1, List.of(nodeId), KEEP)
                        .api()
                        .listAsync("/t/.snapshot/s"))
            .toList();
    world.runFor(Duration.ofMillis(50));
    gate.stopMatching();
    List<CompletableFuture<Listing>> delayed =
        listings.stream().filter(listing -> !listing.isDone()).toList();

    world.await(history.deleteSnapshotAsync("/t", "s"));
    world.runUntil(() -> deployment.cluster.countRows(Table.DEPARTED_ENTRY) == 0, KEEP);
    gate.releaseMessages();
    assertThat(delayed)
        .isNotEmpty()
        .allSatisfy(listing -> assertRefused(listing, ErrorCode.NOT_FOUND, "/t/.snapshot/s"));
  }

  @Test
  void snapshotListsNoStagedFile() {
    String job = JobDirectories.formatName("t", "job");
    putFile("/w/" + job + "/_0/f", "staged");
    createSnapshot("/w", "s");

    assertThat(listKeys("/w/.snapshot/s", ListOptions.RECURSIVE))
        .containsExactly(job + "/", job + "/_0/");
  }

  @Test
  void snapshotNeedsAnImportAndOmitsLaterOnes() {
    bucket.putObject("shared/f", "f");
    world.runFor(LAG.multipliedBy(2));
    world.await(client.createDirectoryAsync("/t"));
    assertRefused(
        history.createSnapshotAsync("/shared", "s", Duration.ZERO),
        ErrorCode.PRECONDITION_FAILED,
        "listguard import /shared");

    inspector.startImport();
    inspector.awaitConvergence();
    createSnapshot("/shared", "s");
    bucket.putObject("shared/late", "late");
    bucket.putObject("shared/d/late", "late");
    world.runFor(LAG.multipliedBy(2));
    inspector.startImport();
    inspector.awaitConvergence();

    assertThat(listKeys("/shared", ListOptions.RECURSIVE)).contains("late", "d/late");
    assertThat(listKeys("/shared/.snapshot/s", ListOptions.RECURSIVE)).containsExactly("f");
  }

  /**
   * Returns the fewest simulated tasks that three snapshots take, since some are the reconciler's.
   */
  private long countCreationTasks(String path) {
    long minTaskCount = Long.MAX_VALUE;
    for (String name : List.of("a", "b", "c")) {
      long earlierCount = world.getScheduledTaskCount();
      createSnapshot(path, name);
      minTaskCount = Math.min(minTaskCount, world.getScheduledTaskCount() - earlierCount);
    }
    return minTaskCount;
  }

  @Test
  void snapshotOfAnIndexedTreeReadsNoSubdirectory() {
    // A scan would take a task for each level.
    String levels = "/d".repeat(200);
    bucket.putObject("imported" + levels + "/f", "f");
    world.runFor(LAG.multipliedBy(2));
    world.await(
        client.sendOverlayAsync(
            OverlayRequest.newBuilder().setStartImport("/imported").build(), KEEP));
    world.await(client.createDirectoryAsync("/empty"));
    world.await(client.createDirectoriesAsync("/created" + levels));
    inspector.awaitConvergence();

    long emptyTaskCount = countCreationTasks("/empty");
    assertThat(countCreationTasks("/created")).isLessThan(2 * emptyTaskCount);
    assertThat(countCreationTasks("/imported")).isLessThan(2 * emptyTaskCount);
    assertThat(listKeys("/imported/.snapshot/a", ListOptions.RECURSIVE)).hasSize(201);

    delete("/imported");
    assertThat(deployment.cluster.countRows(Table.IMPORTED_TREE)).isOne();
    for (TreeSnapshot snapshot : world.await(history.listSnapshotsAsync("/"))) {
      world.await(history.deleteSnapshotAsync(snapshot.getPath(), snapshot.getName()));
    }
    awaitSweeps();
    awaitSweeps();
    assertThat(deployment.cluster.countRows(Table.IMPORTED_TREE)).isZero();
  }

  @Test
  void snapshotIsRefusedUntilAMergedDirectoryThatWasRenamedIntoItsTreeIsImported() {
    bucket.putObject("shared/d/f", "f");
    world.runFor(LAG.multipliedBy(2));
    putFile("/staged/d/f", "f");
    world.await(client.createDirectoryAsync("/t"));
    world.await(client.renameAsync("/shared", "/staged/shared"));
    world.await(client.renameAsync("/staged", "/t/staged"));

    assertRefused(
        history.createSnapshotAsync("/t", "s", Duration.ZERO),
        ErrorCode.PRECONDITION_FAILED,
        "/t/staged/shared");
    assertRefused(
        history.createSnapshotAsync("/t/staged/shared", "s", Duration.ZERO),
        ErrorCode.PRECONDITION_FAILED,
        "listguard import");
    inspector.awaitConvergence();
    createSnapshot("/t", "s");
    assertThat(readFile("/t/.snapshot/s/staged/shared/d/f")).isEqualTo("f");
  }

  @Test
  @KnownIssue(id = "snapshot-beside-merged-rename", failure = "an acknowledged snapshot")
  void snapshotIsReadableOrRefusedIfAMergedDirectoryArrivesDuringItsCreation() {
    bucket.putObject("shared/f", "f");
    world.runFor(LAG.multipliedBy(2));
    putFile("/t/f", "f");
    inspector.awaitConvergence();
    MessageGates.Gate gate =
        deployment.gates.delayAll(
            List.of(
                    MessageGates.Message.ofKind(PartitionRequest.BodyCase.WRITE),
                    MessageGates.Message.ofKind(PartitionRequest.BodyCase.PREPARE))
                ::contains);
    CompletableFuture<Void> creation = history.createSnapshotAsync("/t", "s", Duration.ZERO);
    world.runUntil(gate::hasMessages, LAG);
    gate.stopMatching();
    CompletableFuture<?> rename = client.renameAsync("/shared", "/t/shared");
    world.runFor(Duration.ofMillis(200));
    gate.releaseMessages();
    world.await(rename);

    if (world.await(HistoryAnswers.findFailure(creation)).isEmpty()) {
      assertThat(
              world.await(
                  HistoryAnswers.findFailure(
                      client.listAsync("/t/.snapshot/s", ListOptions.RECURSIVE))))
          .as("the failure of a listing of an acknowledged snapshot")
          .isEmpty();
    }
  }

  @Test
  void snapshotIsRefusedWhileTheImportOfAnAncestorIsPending() {
    bucket.putObject("shared/d/f", "f");
    world.runFor(LAG.multipliedBy(2));
    putFile("/shared/d/g", "g");
    inspector.startImport();

    assertRefused(
        history.createSnapshotAsync("/shared/d", "s", Duration.ZERO),
        ErrorCode.PRECONDITION_FAILED,
        "listguard import");
  }

  @Test
  void snapshotIsRefusedIfAFirstUseImportedOnlyTheTopLevel() {
    bucket.putObject("adopted/d/f", "f");
    world.runFor(LAG.multipliedBy(2));
    world.await(client.adoptAsync("/adopted"));
    world.runFor(LAG.multipliedBy(3));
    listKeys("/adopted", ListOptions.CHILDREN);
    inspector.awaitConvergence();

    assertRefused(
        history.createSnapshotAsync("/adopted", "s", Duration.ZERO),
        ErrorCode.PRECONDITION_FAILED,
        "/adopted/d is read from the bucket");
  }

  @Test
  void snapshotOmitsTheEarlierWritesThatItsDirectoryGetsLater() {
    bucket.getControl().configure(Map.of(SimulatorSettings.LAG_MODE.key(), "worst-case"));
    bucket.putObject("t/d/early", "early");
    world.await(client.createDirectoryAsync("/t"));
    createSnapshot("/t", "s");
    inspector.awaitConvergence();

    assertThat(listKeys("/t", ListOptions.RECURSIVE)).containsExactly("d/", "d/early");
    assertThat(listKeys("/t/.snapshot/s", ListOptions.RECURSIVE)).isEmpty();
  }

  @Test
  void retainedOverwriteTakesNoLaterDirectWrite() {
    bucket.putObject("shared/f", "first");
    world.runFor(LAG.multipliedBy(2));
    world.await(history.setRetentionAsync("/shared", Duration.ofSeconds(30)));
    putFile("/shared/f", "second");
    bucket.putObject("shared/f", "third");
    world.runFor(KEEP);

    assertThat(listRemovedPaths()).isEmpty();
    assertThat(bucket.getContents()).containsEntry("shared/f", "third");
  }

  @Test
  void directOverwriteDoesNotAddALaterFileToASnapshot() {
    putFile("/t/f", "f");
    createSnapshot("/t", "s");
    putFile("/t/later", "later");
    inspector.awaitConvergence();
    bucket.putObject("t/later", "overwritten");
    world.runFor(LAG.multipliedBy(2));
    inspector.startImport();
    inspector.awaitConvergence();

    assertThat(readFile("/t/later")).isEqualTo("overwritten");
    assertThat(listKeys("/t/.snapshot/s", ListOptions.RECURSIVE)).containsExactly("f");
  }

  /** A retention of 1 s ends before the reconciler has looked at the retained file. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 30})
  void overwriteTakesNoLaterDirectWriteOfTheSameSecond(int keepSeconds) {
    bucket.putObject("shared/other", "other");
    world.runFor(LAG.multipliedBy(2));
    world.await(history.setRetentionAsync("/shared", Duration.ofSeconds(keepSeconds)));
    putFile("/shared/first", "starts the upload lease");
    bucket.getControl().configure(Map.of(SimulatorSettings.LAG_MODE.key(), "worst-case"));
    world.runFor(Duration.ofSeconds(1).minusNanos(world.nanoTime() % 1_000_000_000));
    bucket.putObject("shared/f", "first");
    putFile("/shared/f", "second");
    bucket.putObject("shared/f", "third");
    world.runFor(KEEP);

    assertThat(bucket.getContents())
        .as("the write that followed the overwrite")
        .containsEntry("shared/f", "third");
  }

  @Test
  void retainedObjectOutlastsAProducersNextWriteOfItsKey() {
    bucket.putObject("shared/f", "first");
    world.runFor(LAG.multipliedBy(2));
    world.await(history.setRetentionAsync("/shared", KEEP));
    delete("/shared/f");
    bucket.putObject("shared/f", "second");
    inspector.awaitConvergence();

    world.await(history.undeleteAsync("/shared/f", "/shared/g", null));
    assertThat(readFile("/shared/g")).isEqualTo("first");
    assertThat(readFile("/shared/f")).isEqualTo("second");
  }

  @Test
  @KnownIssue(id = "undelete-order", failure = "the refusals of the undeletes")
  void undeleteReturnsADirectoryWhoseDeleteFollowedAConcurrentOverwrite() {
    putFile("/t/f", "");
    world.await(history.setRetentionAsync("/t", KEEP));
    List<String> refusals = new ArrayList<>();
    int racedCount = 0;
    for (int delayMillis = 0; delayMillis < 100; delayMillis++) {
      String table = "/t/" + delayMillis;
      putFile(table + "/f", "old");
      var overwrite = client.putAsync(table + "/f", "new".getBytes(UTF_8), CreateOptions.OVERWRITE);
      world.runFor(Duration.ofMillis(delayMillis));
      boolean raced = !overwrite.isDone();
      delete(table);
      if (world.await(HistoryAnswers.findFailure(overwrite)).isEmpty()) {
        racedCount += raced ? 1 : 0;
        world
            .await(HistoryAnswers.findFailure(history.undeleteAsync(table, table, null)))
            .ifPresent(refusal -> refusals.add(refusal.getMessage()));
      }
    }

    assertThat(racedCount).isPositive();
    assertThat(refusals).as("the refusals of the undeletes").isEmpty();
  }
}
