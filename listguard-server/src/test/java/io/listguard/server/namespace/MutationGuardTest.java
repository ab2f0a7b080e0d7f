package io.listguard.server.namespace;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.listguard.protocol.NamespacePath;
import io.listguard.protocol.PageEndLimits;
import io.listguard.protocol.RequestException;
import io.listguard.protocol.wire.CreateDirectory;
import io.listguard.protocol.wire.CreateFile;
import io.listguard.protocol.wire.Delete;
import io.listguard.protocol.wire.Entry;
import io.listguard.protocol.wire.ErrorCode;
import io.listguard.protocol.wire.FileEntry;
import io.listguard.protocol.wire.KeyChange;
import io.listguard.protocol.wire.MutationBatch;
import io.listguard.protocol.wire.MutationGuard;
import io.listguard.protocol.wire.MutationRequest;
import io.listguard.protocol.wire.PageEnd;
import io.listguard.protocol.wire.PageEndUpdate;
import io.listguard.server.index.coordinator.Index;
import io.listguard.server.index.coordinator.Transaction;
import io.listguard.server.index.format.RenameRows.Role;
import io.listguard.server.index.format.SlotKey;
import io.listguard.server.index.format.Table;
import io.listguard.server.namespace.LargeBatchTest.Services;
import io.listguard.server.testing.NamespaceFixture;
import io.listguard.server.testing.SimulatedCluster;
import io.listguard.testing.KnownIssue;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Mutations with a guard whose timestamp was taken when /a/b was an empty directory. */
class MutationGuardTest extends NamespaceFixture<Services> {
  private static final String FILE = "/a/b/file";

  private final SimulatedCluster<Services> cluster = LargeBatchTest.createPassiveCluster(world);
  private final Index index = cluster.getNode(0).services().namespace().getIndex();
  private final PageEnds ends = new PageEnds(index, "token");
  private final MutationGuard.Builder guard = MutationGuard.newBuilder().setWrittenPath(FILE);

  MutationGuardTest() {
    super(1);
  }

  @Override
  protected SimulatedCluster<Services> getCluster() {
    return cluster;
  }

  @BeforeEach
  void createDirectories() {
    createDirectory("/a");
    createDirectory("/a/b");
    renewGuard();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deleteCountsAfterItsPrune(boolean split) {
    commitFile(FILE, FileEntry.newBuilder());
    deletePath(FILE);
    pruneTombstone();
    if (split) {
      splitParent();
    }
    assertRefused(ErrorCode.CONCURRENT_CHANGE, this::putGuarded);
  }

  @Test
  void pruneSplitAndSiblingsAreNoChanges() {
    commitFile(FILE, FileEntry.newBuilder());
    deletePath(FILE);
    renewGuard();
    pruneTombstone();
    commitFile("/a/b/sibling", FileEntry.newBuilder());
    splitParent();
    putGuarded();
  }

  @Test
  void renamedAncestorIsNotCreatedAgain() {
    renamePath("/a", "/output");
    var create = CreateDirectory.newBuilder().setTarget(resolveTarget("/a"));
    assertRefused(
        ErrorCode.CONCURRENT_CHANGE,
        () ->
            applyMutation(MutationRequest.newBuilder().setCreateDirectory(create).setGuard(guard)));
  }

  @ParameterizedTest
  @ValueSource(strings = {FILE, "/a/b/sibling"})
  void emptiedParentCountsOnlyIfItHadThePath(String path) {
    commitFile(path, FileEntry.newBuilder());
    deletePath(path);
    applyMutation(
        MutationRequest.newBuilder()
            .setDelete(Delete.newBuilder().setTarget(resolveTarget("/a/b"))));
    createDirectory("/a/b");
    if (path.equals(FILE)) {
      assertRefused(ErrorCode.CONCURRENT_CHANGE, this::putGuarded);
    } else {
      putGuarded();
    }
  }

  @Test
  void ancestorThatABatchReplacedByAFileCounts() {
    commitFile("/file", FileEntry.newBuilder());
    var request = MutationRequest.newBuilder();
    request.getBatchBuilder().addDeletesBuilder().setTarget(resolveTarget("/a")).setRecursive(true);
    request
        .getBatchBuilder()
        .addRenamesBuilder()
        .setSource(resolveTarget("/file"))
        .setDestination(resolveTarget("/a"));
    applyMutation(request);
    deletePath("/a");
    createDirectory("/a");
    createDirectory("/a/b");

    assertRefused(ErrorCode.CONCURRENT_CHANGE, this::putGuarded);
  }

  @Test
  void deleteOfAnAbsentKeyCounts() {
    world.await(
        GuardChecker.recordChange(
            index, KeyChange.newBuilder().setPath(FILE).setRemoved(true).build()));
    assertRefused(ErrorCode.CONCURRENT_CHANGE, this::putGuarded);
    renewGuard();
    putGuarded();
  }

  @Test
  void unconditionalPutsAreOrderedByArrival() {
    commitFile(FILE, FileEntry.newBuilder().setArrivalTimestamp(guard.getUnchangedSince() - 1));
    assertRefused(ErrorCode.CONCURRENT_CHANGE, this::putGuarded);
    guard.setArrivalTimestamp(guard.getUnchangedSince());
    putGuarded();

    renewGuard();
    commitFile(FILE, FileEntry.newBuilder().setArrivalTimestamp(guard.getUnchangedSince() + 1));
    assertRefused(ErrorCode.SUPERSEDED, this::putGuarded);
  }

  @Test
  void renamedFileSupersedesNoPut() {
    guard.setArrivalTimestamp(guard.getUnchangedSince());
    commitFile("/other", FileEntry.newBuilder().setArrivalTimestamp(guard.getUnchangedSince() + 1));
    renamePath("/other", FILE);
    assertRefused(ErrorCode.CONCURRENT_CHANGE, this::putGuarded);
  }

  @Test
  void deleteLeavesALaterFile() {
    guard.clearWrittenPath().setRemovedPath(FILE);
    commitFile(FILE, FileEntry.newBuilder());
    var delete = Delete.newBuilder().setTarget(resolveTarget(FILE));
    assertRefused(
        ErrorCode.CONCURRENT_CHANGE,
        () -> applyMutation(MutationRequest.newBuilder().setDelete(delete).setGuard(guard)));
  }

  @Test
  void retryTokenOutlastsTheHistory() {
    guard.setRetryToken(7);
    putGuarded();
    deletePath(FILE);
    world.runFor(Duration.ofMinutes(15));
    guard.setRetryToken(8);
    assertRefused(ErrorCode.CONCURRENT_CHANGE, this::putGuarded);
    renewGuard();
    guard.setRetryToken(7);
    assertRefused(ErrorCode.SUPERSEDED, this::putGuarded);
  }

  @Test
  void resentMutationDoesNotConflictWithItself() {
    var create = CreateFile.newBuilder().setTarget(resolveTarget(FILE)).setOverwrite(true);
    var request = MutationRequest.newBuilder().setCreateFile(create).setGuard(guard);
    applyMutation(request);
    awaitCall(
        node ->
            node.namespace()
                .mutate(request.build(), PRINCIPAL, /* fromGateway= */ false, CONFLICT_TIMEOUT));
  }

  @Test
  @KnownIssue(id = "long-stream", failure = "commit of a long stream")
  void oldStreamMayCreateItsEmptiedParentAgain() {
    guard.setWrittenPath("/a/b");
    world.runFor(Duration.ofMinutes(5));
    var delete =
        Delete.newBuilder()
            .setTarget(resolveTarget("/a/b"))
            .setExpectedKind(Delete.Kind.DIRECTORY)
            .setMarkerPolicy(Delete.MarkerPolicy.NO_MARKER);
    applyMutation(MutationRequest.newBuilder().setDelete(delete));
    createDirectory("/a/b");
    assertThatCode(this::putGuarded).as("commit of a long stream").doesNotThrowAnyException();
  }

  @Test
  void renameAcrossAnOldPageEndIsDetected() {
    var end =
        PageEnd.newBuilder()
            .setLastKey("a/b/file")
            .setSnapshotTimestamp(guard.getUnchangedSince())
            .build();
    addPageEnd(end);
    renamePath("/a", "/output");
    assertRefused(ErrorCode.SNAPSHOT_EXPIRED, () -> world.await(ends.checkEnd(end)));
    world.runFor(Duration.ofMinutes(3));
    assertThat(catchThrowable(() -> world.await(ends.checkEnd(end))))
        .as("page after a long pause")
        .isNotNull();
  }

  @Test
  void pageEndIsProtectedForHoursAndThenExpires() {
    PageEnd crossed = recordPageEnd("", "a/b/file");
    PageEnd unaffected = recordPageEnd("other/", "other/file");
    renamePath("/a", "/output");
    world.runFor(Duration.ofMinutes(355));
    assertRefused(ErrorCode.SNAPSHOT_EXPIRED, () -> checkPageEnd(crossed));
    checkPageEnd(unaffected);

    world.runFor(Duration.ofMinutes(15));
    checkPageEnd(crossed);
    assertThat(cluster.countRows(Table.RENAMED_KEY)).isZero();
  }

  @Test
  void pageEndConcernsOnlyItsToken() {
    PageEnd end = recordPageEnd("", "a/b/file");
    renamePath("/a", "/output");

    assertRefused(ErrorCode.SNAPSHOT_EXPIRED, () -> checkPageEnd(end));
    assertThat(world.await(new PageEnds(index, "other").checkEnd(end))).isFalse();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3})
  void continuedPageKeepsTheEndOfAnotherListingWithTheSameSnapshot(int pauseMinutes) {
    PageEnd byToken = recordPageEnd("", "a/b/file");
    PageEnd byKey = byToken.toBuilder().setListingId(1).build();
    addPageEnd(byKey);
    continuePage(byToken);
    renamePath("/a", "/output");
    world.runFor(Duration.ofMinutes(pauseMinutes));
    assertRefused(ErrorCode.SNAPSHOT_EXPIRED, () -> checkPageEnd(byKey));

    continuePage(byKey);
    checkPageEnd(byKey);
  }

  @Test
  void completePageIsProtectedForHoursAfterItsLastReuse() {
    commitFile(FILE, FileEntry.newBuilder());
    PageEnd end = recordCompletePage("a/b/file");
    world.runFor(PageEndLimits.REUSE_INTERVAL.plusMinutes(1));
    renamePath(FILE, "/output");
    world.runFor(Duration.ofMinutes(355));
    assertRefused(ErrorCode.SNAPSHOT_EXPIRED, () -> checkPageEnd(end));
    checkPageEnd(end.toBuilder().setNextPageEmpty(true).build());

    world.runFor(Duration.ofMinutes(15));
    checkPageEnd(end);
  }

  @Test
  void renameOfAFileThatFollowedACompletePageCrossesNoPageEnd() {
    PageEnd end = recordCompletePage("a/b/file");
    commitFile("/later", FileEntry.newBuilder());
    renamePath("/later", "/0");

    assertThat(world.await(ends.checkEnd(end))).isFalse();
  }

  @Test
  void listingThatStartsAgainPassesAnOldCompletePage() {
    commitFile(FILE, FileEntry.newBuilder());
    PageEnd end = recordCompletePage("a/b/file");
    renamePath(FILE, "/output");
    recordPageEnd("", "a/b/file");
    assertRefused(ErrorCode.SNAPSHOT_EXPIRED, () -> checkPageEnd(end));
    world.runFor(Duration.ofMinutes(3));

    checkPageEnd(recordPageEnd("", "a/b/file"));
  }

  @Test
  void pageEndThatNeedsAnUnboundedCheckIsRefused() {
    PageEnd deep = recordPageEnd("", "a/".repeat(1000));
    assertRefused(ErrorCode.SNAPSHOT_EXPIRED, () -> checkPageEnd(deep));
    PageEnd unissued = deep.toBuilder().setSnapshotTimestamp(Long.MIN_VALUE).build();
    assertRefused(ErrorCode.INVALID_ARGUMENT, () -> addPageEnd(unissued));
  }

  @Test
  void staleObservationAddsNoEntryToAnExpiredDirectory() {
    long directoryId = getParentId();
    commitFile(FILE, FileEntry.newBuilder());
    Transaction drop = index.beginTransaction();
    drop.dropDirectory(directoryId);
    world.await(drop.commit());
    world.runFor(Duration.ofMinutes(5));

    var slot = new SlotKey(directoryId, "file");
    Transaction adoption = index.beginTransaction();
    adoption.requireEmptySince(slot, guard.getUnchangedSince());
    adoption.putEntry(slot, Entry.newBuilder().setFile(FileEntry.getDefaultInstance()).build());
    assertThatThrownBy(() -> world.await(adoption.commit()))
        .hasMessageContaining("The observation is older");
  }

  @Test
  void listingThatStartsAgainPassesAnOldPageEnd() {
    recordPageEnd("", "a/b/file");
    renamePath("/a", "/output");
    renamePath("/output", "/a");
    world.runFor(Duration.ofMinutes(3));

    checkPageEnd(recordPageEnd("", "a/b/file"));
  }

  @Test
  @KnownIssue(id = "paging-by-last-key", failure = "page of the paused listing")
  void oldPageEndIsProtectedAfterAnotherListingEndedThere() {
    PageEnd paused = recordPageEnd("", "a/b/file");
    renamePath("/a", "/output");
    world.runFor(Duration.ofMinutes(3));
    recordPageEnd("", "a/b/file");

    assertThat(catchThrowable(() -> checkPageEnd(paused)))
        .as("page of the paused listing")
        .isNotNull();
  }

  @Test
  @KnownIssue(id = "paging-by-last-key", failure = "page of the paused listing")
  void oldPageEndIsProtectedAfterAnotherListingContinuedFromItByToken() {
    PageEnd paused = recordPageEnd("", "a/b/file");
    world.runFor(Duration.ofMinutes(3));
    continuePage(recordPageEnd("", "a/b/file"));
    renamePath("/a", "/output");

    assertThat(catchThrowable(() -> checkPageEnd(paused)))
        .as("page of the paused listing")
        .isNotNull();
  }

  @Test
  @KnownIssue(id = "paging-by-last-key", failure = "page after a lost reply")
  void pageEndIsProtectedAfterTheReplyToItsTokenWasLost() {
    PageEnd end = recordPageEnd("", "a/b/file");
    continuePage(end);
    renamePath("/a", "/output");

    assertThat(catchThrowable(() -> checkPageEnd(end))).as("page after a lost reply").isNotNull();
  }

  @Test
  void renameOfTheLastListedFileOutOfThePrefixCrossesNoPageEnd() {
    commitFile(FILE, FileEntry.newBuilder());
    PageEnd end = recordPageEnd("a/", "a/b/file");
    renamePath(FILE, "/processed");

    checkPageEnd(end);
  }

  @Test
  void manyRenamesElsewhereCrossNoPageEnd() {
    PageEnd end = recordPageEnd("a/b/", "a/b/file");
    Transaction transaction = index.beginTransaction();
    for (int i = 0; i < 20_000; i++) {
      transaction.logRename(/* partition= */ 0, Role.SOURCE, "a/a/" + i);
      transaction.logRename(/* partition= */ 0, Role.DESTINATION, "a/c/" + i);
    }
    world.await(transaction.commit());

    checkPageEnd(end);
  }

  @Test
  void batchInSiblingDirectoriesCrossesNoPageEnd() {
    List.of("/a/c", "/a/c/staging").forEach(this::createDirectory);
    var batch = MutationBatch.newBuilder();
    for (int i = 0; i <= 40; i++) {
      String source = "/a/c/staging/" + i;
      commitFile(source, FileEntry.newBuilder());
      batch
          .addRenamesBuilder()
          .setSource(resolveTarget(source))
          .setDestination(resolveTarget(i == 0 ? "/a/marker" : "/a/c/" + i));
    }
    renewGuard();
    var end = PageEnd.newBuilder().setSnapshotTimestamp(guard.getUnchangedSince());
    PageEnd unaffected = end.setPrefix("a/b/").setLastKey("a/b/file").build();
    PageEnd crossed = end.setPrefix("a/c/").setLastKey("a/c/last").build();
    List.of(unaffected, crossed).forEach(this::addPageEnd);
    applyMutation(MutationRequest.newBuilder().setBatch(batch));

    world.await(ends.checkEnd(unaffected));
    assertRefused(ErrorCode.SNAPSHOT_EXPIRED, () -> world.await(ends.checkEnd(crossed)));
  }

  @Test
  void batchOfTopLevelFilesCrossesNoPageEndInADirectory() {
    var batch = MutationBatch.newBuilder();
    for (int i = 0; i < 17; i++) {
      commitFile("/source-" + i, FileEntry.newBuilder());
      batch
          .addRenamesBuilder()
          .setSource(resolveTarget("/source-" + i))
          .setDestination(resolveTarget("/destination-" + i));
    }
    PageEnd unaffected = recordPageEnd("a/b/", "a/b/file");
    PageEnd crossed = recordPageEnd("", "middle");
    applyMutation(MutationRequest.newBuilder().setBatch(batch));

    checkPageEnd(unaffected);
    assertRefused(ErrorCode.SNAPSHOT_EXPIRED, () -> checkPageEnd(crossed));
  }

  @Test
  void largeBatchIsLoggedAsItsDeepestDirectories() {
    PageEnd unaffected = recordPageEnd("a/b/", "a/b/file");
    PageEnd crossed = recordPageEnd("a/c/", "a/c/5");
    logLargeBatch("a/c/");

    checkPageEnd(unaffected);
    assertRefused(ErrorCode.SNAPSHOT_EXPIRED, () -> checkPageEnd(crossed));
  }

  @Test
  @KnownIssue(
      id = "paging-after-large-batch",
      failure = "page in a directory that the batch did not change")
  void largeBatchCrossesNoPageEndInASiblingDirectory() {
    PageEnd end = recordPageEnd("a/b/", "a/b/file");
    logLargeBatch("a/");

    assertThatCode(() -> checkPageEnd(end))
        .as("page in a directory that the batch did not change")
        .doesNotThrowAnyException();
  }

  /** Logs the destinations /a/marker and 1,024 files under {@code prefix}. */
  private void logLargeBatch(String prefix) {
    List<String> keys = new ArrayList<>(List.of("a/marker"));
    for (int i = 0; i < 1024; i++) {
      keys.add(prefix + i);
    }
    Transaction transaction = index.beginTransaction();
    RenameLog.recordKeys(transaction, /* partition= */ 0, Role.DESTINATION, keys);
    world.await(transaction.commit());
  }

  private PageEnd recordPageEnd(String prefix, String lastKey) {
    PageEnd end =
        PageEnd.newBuilder()
            .setPrefix(prefix)
            .setLastKey(lastKey)
            .setSnapshotTimestamp(world.await(index.takeTimestamp()))
            .build();
    addPageEnd(end);
    return end;
  }

  private PageEnd recordCompletePage(String lastKey) {
    PageEnd end =
        PageEnd.newBuilder()
            .setLastKey(lastKey)
            .setComplete(true)
            .setSnapshotTimestamp(world.await(index.takeTimestamp()))
            .build();
    addPageEnd(end);
    return end;
  }

  private void addPageEnd(PageEnd end) {
    world.await(ends.updateEnds(PageEndUpdate.newBuilder().addAdded(end).build()));
  }

  private void continuePage(PageEnd end) {
    world.await(ends.updateEnds(PageEndUpdate.newBuilder().addContinued(end).build()));
  }

  private void checkPageEnd(PageEnd end) {
    world.await(ends.checkEnd(end));
  }

  private void renewGuard() {
    guard.setUnchangedSince(world.await(index.takeTimestamp()));
  }

  private void putGuarded() {
    var create = CreateFile.newBuilder().setTarget(resolveTarget(FILE)).setOverwrite(true);
    applyMutation(MutationRequest.newBuilder().setCreateFile(create).setGuard(guard));
  }

  private long getParentId() {
    return lookUp(NamespacePath.parse("/a/b")).getDirectory().getDirectoryId();
  }

  private void splitParent() {
    assertThat(world.await(index.splitIfLarge(getParentId(), Integer.MAX_VALUE))).isTrue();
  }

  private void pruneTombstone() {
    Transaction transaction = index.beginTransaction();
    transaction.clearSlot(new SlotKey(getParentId(), "file"));
    world.await(transaction.commit());
  }

  private static void assertRefused(ErrorCode expectedCode, Runnable mutation) {
    assertThatThrownBy(mutation::run)
        .cause()
        .isInstanceOfSatisfying(
            RequestException.class,
            failure -> assertThat(failure.getCode()).isEqualTo(expectedCode));
  }
}
