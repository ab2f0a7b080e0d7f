package io.listguard.verification.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.listguard.client.Batch;
import io.listguard.client.CreateOptions;
import io.listguard.client.DeleteMode;
import io.listguard.client.ListGuardClient;
import io.listguard.client.OpenFile;
import io.listguard.client.listing.ListOptions;
import io.listguard.common.Settings;
import io.listguard.common.SimulatedScheduler;
import io.listguard.objectstore.ListRequest;
import io.listguard.objectstore.ObjectMetadata;
import io.listguard.objectstore.ObjectStoreException;
import io.listguard.protocol.listing.ListingEntry;
import io.listguard.protocol.wire.OverlayRequest;
import io.listguard.server.index.proto.SequencerRequest;
import io.listguard.server.inspection.Fsck;
import io.listguard.server.testing.TestBucket;
import io.listguard.testing.KnownIssue;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A renamed or deleted file whose object leaves its key before the reconciler is done with it. */
class FallbackCopyTest {
  private static final Duration LAG = Duration.ofSeconds(8);
  private static final Duration LONGEST_REQUEST = Duration.ofSeconds(1);
  private static final String CONTENTS = "the converged bucket";

  private final SimulatedScheduler world = new SimulatedScheduler(0);
  private final TestBucket bucket = new TestBucket(world, LAG, LONGEST_REQUEST, request -> {});
  private final Deployment deployment =
      new Deployment(world, bucket, LAG, LONGEST_REQUEST, Settings.DEFAULTS);
  private final ListGuardClient client =
      deployment.startClient(0, /* singleNode= */ true, Duration.ofMinutes(1)).api();

  @BeforeEach
  void writeFirstJob() {
    bucket.putObject("staging/day/part", "first");
    world.runFor(LAG.multipliedBy(3));
    // Without lag, no copy or read finds the replaced version by chance.
    setLag(Duration.ZERO);
  }

  private void setLag(Duration lag) {
    String text = lag.toSeconds() + "s";
    bucket
        .getControl()
        .configure(
            Map.of(
                "simulator.lag-mode", "worst-case",
                "simulator.list-lag", text,
                "simulator.delete-lag", text,
                "simulator.overwrite-lag", text));
  }

  private void importRoot() {
    var request = OverlayRequest.newBuilder().setStartImport("/").build();
    world.await(client.sendOverlayAsync(request, Duration.ofMinutes(1)));
    world.runFor(LAG.multipliedBy(4));
  }

  private void renamePath(String source, String destination) {
    world.await(client.renameAsync(source, destination));
  }

  private String readFile(OpenFile file) {
    ByteBuffer buffer = ByteBuffer.allocate(100);
    return new String(buffer.array(), 0, world.await(file.read(0, buffer)), UTF_8);
  }

  private List<String> listFiles(String path) {
    return world.await(client.listAsync(path, ListOptions.RECURSIVE)).stream()
        .filter(entry -> !entry.isDirectory())
        .map(ListingEntry::toKey)
        .toList();
  }

  /** No staging object may remain. */
  private void assertConvergesTo(Map<String, String> expected) {
    world.runFor(LAG.multipliedBy(40));
    Map<String, String> contents = new TreeMap<>(bucket.getContents());
    contents.keySet().removeIf(key -> key.startsWith(".listguard/owners/") || key.endsWith("/"));
    assertThat(contents).as(CONTENTS).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({
    "false, /staging, output/day/part",
    "true, /staging, output/day/part",
    "true, /staging/day/part, output"
  })
  void renamedFileSurvivesAnOverwriteOfItsOldKey(boolean imported, String source, String newKey) {
    if (imported) {
      importRoot();
    }
    renamePath(source, "/output");
    bucket.putObject("staging/day/part", "second job");

    assertThat(listFiles("/")).contains(newKey);
    long startNanos = world.nanoTime();
    assertThat(readFile(world.await(client.openAsync("/" + newKey)))).isEqualTo("first");
    assertThat(Duration.ofNanos(world.nanoTime() - startNanos)).isLessThan(LAG);
    assertConvergesTo(Map.of(newKey, "first", "staging/day/part", "second job"));
  }

  @ParameterizedTest
  @CsvSource({"/staging, output/day/part", "/staging/day/part, output"})
  void fileThatIsRenamedTwiceSurvivesAnOverwriteInBetween(String source, String newKey) {
    renamePath(source, "/_temporary");
    bucket.putObject("staging/day/part", "second job");
    world.runFor(LAG.dividedBy(2));
    renamePath("/_temporary", "/_temporary2");
    world.runFor(LAG.multipliedBy(8));
    renamePath("/_temporary2", "/output");

    assertConvergesTo(Map.of(newKey, "first", "staging/day/part", "second job"));
  }

  @Test
  void overwrittenFileThatReturnsToItsKeyWithAnotherDirectoryStaysListed() {
    bucket.putObject("other/day/sibling", "first");
    world.runFor(LAG.multipliedBy(2));
    setLag(LAG);
    bucket.putObject("staging/day/part", "second job");
    renamePath("/staging/day/part", "/other/day/part");
    world.await(client.deleteAsync("/staging/day", DeleteMode.EMPTY_DIRECTORY));
    renamePath("/other/day", "/staging/day");
    world.runFor(LAG.multipliedBy(40));

    assertThat(bucket.getContents()).containsEntry("staging/day/part", "second job");
    assertThat(listFiles("/")).as("the files after the return").contains("staging/day/part");
  }

  @Test
  void fileOfAnImportedDirectorySurvivesADeleteOfItsOldKey() {
    importRoot();
    renamePath("/staging", "/output");
    bucket.deleteObject("staging/day/part");

    assertConvergesTo(Map.of("output/day/part", "first"));
  }

  @Test
  void fileOfAMergedDirectorySurvivesADeleteAfterTheScan() {
    renamePath("/staging", "/_temporary");
    world.runFor(LAG.multipliedBy(2));
    bucket.deleteObject("staging/day/part");

    assertConvergesTo(Map.of("_temporary/day/part", "first"));
  }

  @Test
  void clientsFileInAMergedDirectorySurvivesAnOverwriteOfItsOldKey() {
    world.await(client.putAsync("/staging/own", "own".getBytes(UTF_8), CreateOptions.EXCLUSIVE));
    world.runFor(LAG.multipliedBy(6));
    renamePath("/staging/own", "/output");
    bucket.putObject("staging/own", "second job");

    assertConvergesTo(
        Map.of("output", "own", "staging/own", "second job", "staging/day/part", "first"));
  }

  /** The store answers as in {@link #fileOfAMergedDirectorySurvivesAnEarlyDeleteOfItsOldKey}. */
  @Test
  void objectThatWasDeletedBeforeTheRenameDoesNotFollowIt() {
    setLag(LAG);
    bucket.deleteObject("staging/day/part");
    renamePath("/staging", "/output");

    assertConvergesTo(Map.of());
  }

  /** The store answers as in {@link #renamedFileSurvivesAnOverwriteOfItsOldKey}. */
  @Test
  @KnownIssue(id = "deleted-object-follows-rename", failure = CONTENTS)
  void objectThatWasDeletedBeforeTheRenameStaysDeletedAfterARewrite() {
    setLag(LAG);
    bucket.deleteObject("staging/day/part");
    renamePath("/staging", "/output");
    setLag(Duration.ZERO);
    bucket.putObject("staging/day/part", "second job");

    assertConvergesTo(Map.of("staging/day/part", "second job"));
  }

  @Test
  @KnownIssue(id = "old-key-reuse", failure = CONTENTS)
  void fileOfAMergedDirectorySurvivesAnEarlyDeleteOfItsOldKey() {
    renamePath("/staging", "/output");
    bucket.deleteObject("staging/day/part");

    assertConvergesTo(Map.of("output/day/part", "first"));
  }

  @Test
  @KnownIssue(id = "old-key-reuse", failure = CONTENTS)
  void versionThatNoRequestShowsSurvivesAnOverwriteOfItsOldKey() {
    setLag(LAG);
    bucket.putObject("staging/day/part", "second job");
    renamePath("/staging", "/output");
    bucket.putObject("staging/day/part", "third job");

    assertConvergesTo(Map.of("output/day/part", "second job", "staging/day/part", "third job"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"/staging", "/staging/day/part"})
  void fallbackCopyIsDeletedAfterARenameBack(String path) {
    renamePath(path, "/output");
    renamePath("/output", path);
    world.runFor(LAG.multipliedBy(2));
    bucket.putObject("staging/day/part", "second job");

    assertConvergesTo(Map.of("staging/day/part", "second job"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"/staging", "/staging/day/part"})
  void openFileOutlastsTheEarlyDeleteOfItsObject(String path) {
    OpenFile file = world.await(client.openAsync("/staging/day/part"));
    long startNanos = world.nanoTime();
    world.await(client.deleteAsync(path, DeleteMode.RECURSIVE));
    assertThat(bucket.getContents()).doesNotContainKey("staging/day/part");
    world.runFor(LAG.minusNanos(world.nanoTime() - startNanos));

    assertThat(readFile(file)).isEqualTo("first");
    assertConvergesTo(Map.of());
  }

  @ParameterizedTest
  @ValueSource(strings = {"copyObject", "deleteObject"})
  void hedgedAttemptAlsoWaitsForTheStore(String methodName) {
    ListGuardClient hedging =
        deployment.startClient(1, /* singleNode= */ false, Duration.ofMinutes(1)).api();
    MessageGates.Gate gate =
        deployment.gates.delayAll(message -> message.kind().startsWith(methodName));

    CompletableFuture<Void> call =
        methodName.equals("copyObject")
            ? hedging.renameAsync("/staging", "/output")
            : hedging.deleteAsync("/staging", DeleteMode.RECURSIVE);
    world.runFor(LAG);

    assertThat(gate.hasMessages()).isTrue();
    assertThat(call).isNotDone();
    gate.stopMatching();
    gate.releaseMessages();
    world.await(call);
  }

  private void assertSurvivesOverwrite() {
    bucket.putObject("staging/day/part", "second job");
    assertConvergesTo(Map.of("output/day/part", "first", "staging/day/part", "second job"));
  }

  private void setOutage(boolean failing) {
    bucket.getControl().configure(Map.of("simulator.error-rate", failing ? "1" : "0"));
  }

  @Test
  void expiredCopyIsRepeatedBeforeTheReply() {
    MessageGates.Gate gate =
        deployment.gates.delayAll(message -> message.kind().equals("copyObject"));
    world.schedule(Duration.ofSeconds(5), gate::releaseMessages);
    renamePath("/staging", "/output");

    assertSurvivesOverwrite();
  }

  @Test
  void copyThatMeetsACachedAbsenceIsRepeated() {
    bucket.deleteObject("staging/day/part");
    assertThatThrownBy(() -> bucket.awaitRequest(store -> store.headObject("staging/day/part")))
        .hasCauseInstanceOf(ObjectStoreException.class);
    bucket.getControl().configure(Map.of("simulator.overwrite-lag", "4s"));
    bucket.putObject("staging/day/part", "first");
    setLag(Duration.ZERO);
    renamePath("/staging", "/output");

    assertSurvivesOverwrite();
  }

  @Test
  void failedListingOfARenamedDirectoryIsRepeated() {
    var failed = new AtomicBoolean();
    bucket.setCallListener(
        (method, arguments) -> {
          if (method.getName().equals("listObjects")
              && arguments[0].equals(ListRequest.ofPrefix("staging/"))
              && !failed.getAndSet(true)) {
            setOutage(true);
            world.schedule(Duration.ofSeconds(6), () -> setOutage(false));
          }
        });
    renamePath("/staging", "/output");

    assertThat(failed).isTrue();
    assertSurvivesOverwrite();
  }

  @Test
  void renameInAStoreOutageReturnsAtItsCutoffAndIsCopiedAfterTheOutage() {
    importRoot();
    setOutage(true);
    world.runFor(LAG.multipliedBy(2));
    CompletableFuture<Void> call = client.renameAsync("/staging", "/_temporary");
    world.runFor(Duration.ofSeconds(4));
    assertThat(call).isCompleted();
    world.runFor(LAG);
    setOutage(false);
    world.runFor(LAG);
    bucket.putObject("staging/day/part", "second job");

    assertConvergesTo(Map.of("_temporary/day/part", "first", "staging/day/part", "second job"));
  }

  @Test
  void hedgedAttemptsShareOneCopy() {
    var copyCount = new AtomicInteger();
    bucket.setCallListener(
        (method, arguments) -> copyCount.addAndGet(method.getName().equals("copyObject") ? 1 : 0));
    MessageGates.Gate gate =
        deployment.gates.delayAll(
            message -> message.kind().equals("copyObject") && message.reply());
    world.schedule(Duration.ofSeconds(5), gate::releaseMessages);
    world.await(
        deployment
            .startClient(1, /* singleNode= */ false, Duration.ofMinutes(1))
            .api()
            .renameAsync("/staging", "/output"));

    assertThat(copyCount).hasValue(1);
  }

  @Test
  void hedgedAttemptReplacesACopyThatStalls() {
    deployment.gates.addGate(message -> message.kind().equals("copyObject"), 1);
    world.await(
        deployment
            .startClient(1, /* singleNode= */ false, Duration.ofSeconds(9))
            .api()
            .renameAsync("/staging", "/output"));
    bucket.putObject("staging/day/part", "second job");
    world.runFor(LAG.multipliedBy(10));

    assertThat(bucket.getContents()).containsEntry("output/day/part", "first");
  }

  @Test
  void copyOfAReplacedVersionIsDeletedWhileAnotherFileOwnsItsKey() {
    renamePath("/staging/day/part", "/output");
    bucket.putObject("staging/day/part", "second job");
    while (!listFiles("/").contains("staging/day/part")) {
      world.runFor(Duration.ofMillis(200));
    }
    renamePath("/staging/day/part", "/_temporary");
    world.await(client.deleteAsync("/output", DeleteMode.RECURSIVE));
    world.runFor(LAG.multipliedBy(8));

    assertThat(bucket.getContents()).containsValue("second job").doesNotContainValue("first");
  }

  @ParameterizedTest
  @CsvSource({"/staging, output/day/part", "/staging/day/part, output"})
  void overwriteThatTheEntryMissesSurvivesAnotherOverwrite(String source, String newKey) {
    importRoot();
    bucket.putObject("staging/day/part", "second job");
    world.runFor(LAG.multipliedBy(2));
    renamePath(source, "/output");
    bucket.putObject("staging/day/part", "third job");

    assertConvergesTo(Map.of(newKey, "second job", "staging/day/part", "third job"));
  }

  private void changeOldKey(boolean overwritten) {
    if (overwritten) {
      bucket.putObject("staging/day/part", "second job");
    } else {
      bucket.deleteObject("staging/day/part");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void repairKeepsAFileThatHasAFallbackCopy(boolean overwritten) throws IOException {
    renamePath("/staging/day/part", "/_temporary");
    changeOldKey(overwritten);
    new Fsck(
            request -> world.await(client.sendOverlayAsync(request, Duration.ofMinutes(1))),
            world::runFor,
            progress -> {})
        .checkSubtree("/", /* repair= */ true);

    assertThat(listFiles("/")).contains("_temporary");
  }

  @ParameterizedTest
  @CsvSource({
    "false, /staging/day/part, false, false",
    "false, /staging/day/part, true, false",
    "false, /staging, true, false",
    "true, /staging, false, false",
    "true, /staging, true, false",
    "true, /staging, true, true",
    "true, /staging/day/part, true, true"
  })
  void fileThatIsRenamedBackSurvivesAChangeOfItsKeyInBetween(
      boolean imported, String path, boolean overwritten, boolean renamedAgain) {
    if (imported) {
      importRoot();
    }
    renamePath(path, "/output");
    changeOldKey(overwritten);
    renamePath("/output", path);
    world.runFor(Duration.ofSeconds(2));
    String finalPath = "/staging/day/part";
    if (renamedAgain) {
      renamePath(path, "/third");
      finalPath = finalPath.replace(path, "/third");
    }
    world.runFor(LAG.multipliedBy(16));

    assertThat(readFile(world.await(client.openAsync(finalPath)))).isEqualTo("first");
    assertThat(bucket.getContents())
        .containsEntry("staging/day/part", overwritten ? "second job" : "first");
  }

  /** The direct writer's write has the file's key, and G9 forbids its removal. */
  @Test
  @KnownIssue(id = "blocked-copy", failure = "the staging objects")
  void returnedFileLeavesItsStagingKeyAfterAWriteInBetween() {
    renameAwayAndBack("/staging/day/part", () -> changeOldKey(/* overwritten= */ true));
    world.runFor(LAG.multipliedBy(40));

    assertThat(bucket.getContents()).containsValues("first", "second job");
    assertThat(bucket.getContents().keySet())
        .as("the staging objects")
        .noneMatch(key -> key.startsWith(".listguard/staging/"));
  }

  @Test
  void tenthRenameTakesNoWriteThatFollowedTheFirst() {
    importRoot();
    renamePath("/staging", "/stage0");
    bucket.putObject("staging/day/part", "second job");
    for (int i = 0; i < 9; i++) {
      world.runFor(Duration.ofMillis(1500));
      renamePath("/stage" + i, "/stage" + (i + 1));
    }

    assertConvergesTo(Map.of("stage9/day/part", "first", "staging/day/part", "second job"));
  }

  @Test
  void batchThatRenamesAFileTwiceCopiesIt() {
    world.await(client.createDirectoriesAsync("/work"));
    world.await(
        client.applyAsync(
            new Batch()
                .rename("/staging/day/part", "/work/first", /* overwrite= */ false)
                .rename("/work/first", "/work/second", /* overwrite= */ false)));
    bucket.putObject("staging/day/part", "second job");

    assertConvergesTo(Map.of("work/second", "first", "staging/day/part", "second job"));
  }

  @ParameterizedTest
  @CsvSource({"/staging, work/second/day/part", "/staging/day/part, work/second"})
  void renameCopiesAFileThatAnotherCallMovesBeforeItsReply(String source, String newKey) {
    world.await(client.createDirectoriesAsync("/work"));
    importRoot();
    MessageGates.Gate gate =
        deployment.gates.delayNext(
            MessageGates.Message.ofKind(SequencerRequest.BodyCase.COMMIT).toReply());
    CompletableFuture<Void> firstRename = client.renameAsync(source, "/work/first");
    world.runFor(Duration.ofMillis(200));
    renamePath("/work/first", "/work/second");
    assertThat(gate.hasMessages()).isTrue();
    gate.releaseMessages();
    world.await(firstRename);
    bucket.putObject("staging/day/part", "second job");

    assertConvergesTo(Map.of(newKey, "first", "staging/day/part", "second job"));
  }

  private void rewriteWithMetadata() {
    bucket.putObject("staging/day/part", "first", new ObjectMetadata("", Map.of("job", "second")));
  }

  @Test
  void renamedFileShowsNoAttributeOfALaterWriteOfItsBytes() {
    renamePath("/staging", "/output");
    rewriteWithMetadata();
    OpenFile file = world.await(client.openAsync("/output/day/part"));

    assertThat(world.await(file.readMetadata()).userMetadata()).isEmpty();
  }

  @Test
  void renamedFileShowsTheAttributesOfAnEarlierWriteThatItsFallbackCopyMissed() {
    setLag(LAG);
    rewriteWithMetadata();
    renamePath("/staging", "/_temporary");
    world.runFor(LAG.multipliedBy(2));
    OpenFile file = world.await(client.openAsync("/_temporary/day/part"));

    assertThat(world.await(file.readMetadata()).userMetadata()).containsEntry("job", "second");
  }

  @Test
  void copyTakesNoAttributeOfALaterWriteThatOnlyHeadShows() {
    renamePath("/staging/day/part", "/output");
    bucket.getControl().configure(Map.of("simulator.list-lag", LAG.toSeconds() + "s"));
    world.runFor(LAG.minusSeconds(2));
    rewriteWithMetadata();

    assertConvergesTo(Map.of("output", "first", "staging/day/part", "first"));
    assertThat(bucket.awaitRequest(store -> store.headObject("output")).metadata().userMetadata())
        .doesNotContainKey("job");
  }

  private String readAfterRollbacksOfTheDirectory(int laterCount, boolean writesWhileAway) {
    importRoot();
    renameAwayAndBack("/staging", () -> {});
    if (!writesWhileAway) {
      changeOldKey(/* overwritten= */ true);
    }
    for (int i = 0; i < laterCount; i++) {
      boolean writes = writesWhileAway && i == 0;
      renameAwayAndBack(
          "/staging",
          () -> {
            if (writes) {
              changeOldKey(/* overwritten= */ true);
            }
          });
    }
    world.runFor(LAG.multipliedBy(16));
    return readFile(world.await(client.openAsync("/staging/day/part")));
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void overwriteBeforeMoreRollbacksOfItsDirectoryIsFollowed(int laterCount) {
    assertThat(readAfterRollbacksOfTheDirectory(laterCount, /* writesWhileAway= */ false))
        .isEqualTo("second job");
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3, 4, 5})
  void writeDuringOneOfManyAbsencesOfItsDirectoryIsNotFollowed(int laterCount) {
    assertThat(readAfterRollbacksOfTheDirectory(laterCount, /* writesWhileAway= */ true))
        .isEqualTo("first");
  }

  @Test
  @KnownIssue(id = "five-rename-round-trips", failure = "bytes after five rollbacks")
  void overwriteBeforeFourMoreRollbacksOfItsDirectoryIsFollowed() {
    assertThat(readAfterRollbacksOfTheDirectory(4, /* writesWhileAway= */ false))
        .as("bytes after five rollbacks")
        .isEqualTo("second job");
  }

  private void renameAwayAndBack(String path, Runnable meanwhile) {
    renamePath(path, "/output");
    meanwhile.run();
    renamePath("/output", path);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void checkOfAnEarlierReturnTrustsNoStaleListing(boolean overwritten) {
    importRoot();
    setLag(LAG);
    renameAwayAndBack("/staging/day/part", () -> {});
    world.runFor(LAG.dividedBy(2));
    renameAwayAndBack("/staging", () -> changeOldKey(overwritten));
    world.runFor(LAG.multipliedBy(16));

    assertThat(readFile(world.await(client.openAsync("/staging/day/part")))).isEqualTo("first");
  }

  @ParameterizedTest
  @CsvSource({"/staging, /done/day/part", "/staging/day/part, /done"})
  void overwriteThatTheEntryMissesSurvivesARollbackAndARename(String path, String finalPath) {
    importRoot();
    bucket.putObject("staging/day/part", "second job");
    world.runFor(LAG.multipliedBy(2));
    renameAwayAndBack(path, () -> bucket.deleteObject("staging/day/part"));
    world.runFor(Duration.ofSeconds(2));
    renamePath(path, "/done");

    assertConvergesTo(Map.of(finalPath.substring(1), "second job"));
  }

  @Test
  void returnedFileIsReadBeforeItsRestore() {
    renameAwayAndBack("/staging/day/part", () -> changeOldKey(/* overwritten= */ true));
    OpenFile file = world.await(client.openAsync("/staging/day/part"));
    CompletableFuture<Integer> read = file.read(0, ByteBuffer.allocate(100));
    world.runFor(LAG.dividedBy(2));

    assertThat(read).isCompletedWithValue("first".length());
  }

  @ParameterizedTest
  @CsvSource({"/staging, /done/day/part", "/staging/day/part, /done"})
  void returnedFileIsReadAfterAThirdRenameCopiedItAgain(String path, String finalPath) {
    importRoot();
    Duration lag = LAG.multipliedBy(7).dividedBy(8);
    // The staging key of another node's copy sorts after that of the third rename's.
    world.await(
        deployment
            .startClient(1, /* singleNode= */ true, Duration.ofMinutes(1))
            .api()
            .renameAsync(path, "/output"));
    setLag(lag);
    changeOldKey(/* overwritten= */ true);
    renamePath("/output", path);
    renamePath(path, "/done");

    for (int i = 0; i < 8; i++) {
      OpenFile file = world.await(client.openAsync(finalPath));
      CompletableFuture<Integer> read = file.read(0, ByteBuffer.allocate(100));
      world.runFor(LAG.dividedBy(2));
      assertThat(read).isCompletedWithValue("first".length());
    }
  }

  @Test
  void returnedFileTakesNoAttributeOfAWriteOfItsBytesInBetween() {
    renameAwayAndBack("/staging/day/part", this::rewriteWithMetadata);
    world.runFor(LAG.multipliedBy(16));
    OpenFile file = world.await(client.openAsync("/staging/day/part"));

    assertThat(world.await(file.readMetadata()).userMetadata()).isEmpty();
  }

  private Map<String, String> readUserMetadata(String path) {
    return world.await(world.await(client.openAsync(path)).readMetadata()).userMetadata();
  }

  private Map<String, String> readStoredMetadata(String key) {
    assertThat(bucket.getContents()).containsKey(key);
    return bucket.awaitRequest(store -> store.headObject(key)).metadata().userMetadata();
  }

  @ParameterizedTest
  @CsvSource({"/staging, 0", "/staging/day/part, 0", "/staging/day/part, 8"})
  void returnedFileShowsItsOwnAttributesAtOnce(String path, int listLagSeconds) {
    bucket.getControl().configure(Map.of("simulator.list-lag", listLagSeconds + "s"));
    renameAwayAndBack(path, this::rewriteWithMetadata);

    for (int i = 0; i < 10; i++) {
      assertThat(readUserMetadata("/staging/day/part")).isEmpty();
      world.runFor(LAG.dividedBy(2));
    }
  }

  @Test
  @KnownIssue(id = "attributes-of-identical-rewrite", failure = "metadata after the rewrite")
  void clientsFileShowsTheAttributesOfADirectRewriteOfItsBytes() {
    world.await(
        client.putAsync("/staging/day/part", "first".getBytes(UTF_8), CreateOptions.OVERWRITE));
    assertConvergesTo(Map.of("staging/day/part", "first"));
    rewriteWithMetadata();
    world.runFor(LAG.multipliedBy(16));

    assertThat(readUserMetadata("/staging/day/part"))
        .as("metadata after the rewrite")
        .containsEntry("job", "second");
  }

  @ParameterizedTest
  @ValueSource(strings = {"/staging/day/part", "/staging"})
  void overwriteThatFollowsARollbackInAnImportedDirectoryAtOnceIsFollowed(String path) {
    importRoot();
    renameAwayAndBack(path, () -> {});
    changeOldKey(/* overwritten= */ true);
    world.runFor(LAG.multipliedBy(16));

    assertThat(readFile(world.await(client.openAsync("/staging/day/part"))))
        .as("bytes after a rollback")
        .isEqualTo("second job");
  }

  @ParameterizedTest
  @CsvSource({
    "false, /staging/day/part, /staging/day/part, 1",
    "true, /staging/day/part, /staging/day/part, 2",
    "true, /staging, /staging, 1",
    "true, /staging, /staging/day/part, 1",
    "true, /staging/day/part, /staging, 1"
  })
  void overwriteBetweenTwoRollbacksIsFollowed(
      boolean imported, String firstPath, String laterPath, int laterCount) {
    if (imported) {
      importRoot();
    }
    renameAwayAndBack(firstPath, () -> {});
    changeOldKey(/* overwritten= */ true);
    for (int i = 0; i < laterCount; i++) {
      renameAwayAndBack(laterPath, () -> {});
    }
    world.runFor(LAG.multipliedBy(16));

    assertThat(readFile(world.await(client.openAsync("/staging/day/part"))))
        .as("bytes after two rollbacks")
        .isEqualTo("second job");
  }

  @ParameterizedTest
  @CsvSource({
    "false, /staging/day/part, 9, false",
    "true, /staging/day/part, 0, false",
    "true, /staging, 0, false",
    "true, /staging, 9, false",
    "true, /staging/day/part, 0, true",
    "true, /staging, 0, true"
  })
  void returnedFileServesNoBytesThatAnOverwriteHasReplaced(
      boolean imported, String path, int delaySeconds, boolean isRenamedAgain) {
    if (imported) {
      importRoot();
    }
    renameAwayAndBack(path, () -> {});
    changeOldKey(/* overwritten= */ true);
    if (isRenamedAgain) {
      renamePath("/staging/day/part", "/third");
    }
    world.runFor(Duration.ofSeconds(delaySeconds));
    OpenFile file = world.await(client.openAsync(isRenamedAgain ? "/third" : "/staging/day/part"));
    ByteBuffer buffer = ByteBuffer.allocate(100);
    int length = world.await(file.read(0, buffer).exceptionally(failure -> 0));

    assertThat(new String(buffer.array(), 0, length, UTF_8))
        .as("bytes of the overwritten file")
        .isNotEqualTo("first");
  }

  @Test
  void returnedFileShowsTheAttributesOfAWriteAfterItsReturn() {
    renameAwayAndBack("/staging/day/part", () -> {});
    rewriteWithMetadata();

    assertThat(readUserMetadata("/staging/day/part")).containsEntry("job", "second");
  }

  @Test
  void newFileAtAnOldKeyShowsNoAttributeOfTheRenamedFile() {
    renamePath("/staging/day/part", "/_temporary");
    rewriteWithMetadata();
    world.runFor(LAG.multipliedBy(16));
    renamePath("/_temporary", "/output");
    world.runFor(LAG.multipliedBy(16));

    assertThat(readUserMetadata("/staging/day/part")).containsEntry("job", "second");
  }

  @ParameterizedTest
  @CsvSource({
    "false, /staging, third/day/part",
    "false, /staging/day/part, third",
    "true, /staging, third/day/part",
    "true, /staging/day/part, third"
  })
  void rewriteOfTheSameBytesSurvivesARollbackAndARename(
      boolean imported, String path, String newKey) {
    if (imported) {
      importRoot();
    }
    renameAwayAndBack(path, this::rewriteWithMetadata);
    world.runFor(Duration.ofSeconds(2));
    renamePath(path, "/third");
    Map<String, String> earlyMetadata = readUserMetadata("/" + newKey);
    world.runFor(LAG.multipliedBy(16));

    assertThat(readStoredMetadata("staging/day/part")).containsEntry("job", "second");
    assertThat(readStoredMetadata(newKey)).doesNotContainKey("job");
    assertThat(earlyMetadata).isEmpty();
  }

  @Test
  void rewriteOfTheSameBytesAfterTheRestoreStartedSurvivesARename() {
    renameAwayAndBack("/staging/day/part", () -> changeOldKey(/* overwritten= */ false));
    var restoreStarted = new CompletableFuture<Void>();
    bucket.setCallListener(
        (method, arguments) -> {
          if (method.getName().equals("copyObject")) {
            restoreStarted.complete(null);
          }
        });
    world.await(restoreStarted);
    world.runFor(Duration.ofSeconds(2));
    rewriteWithMetadata();
    renamePath("/staging", "/third");
    world.runFor(LAG.multipliedBy(16));

    assertThat(readStoredMetadata("staging/day/part")).containsEntry("job", "second");
    assertThat(listFiles("/")).containsExactly("third/day/part");
  }

  @Test
  void fallbackCopyIsNotColdButItsFileStaysCold() {
    ObjectMetadata cold =
        ObjectMetadata.EMPTY.withHeaders(Map.of(ObjectMetadata.STORAGE_CLASS, "GLACIER_IR"));
    bucket.putObject("staging/day/part", "first", cold);
    world.runFor(LAG.multipliedBy(3));
    renamePath("/staging/day/part", "/output");
    changeOldKey(/* overwritten= */ true);

    assertThat(bucket.getContents().keySet())
        .filteredOn(key -> key.startsWith(".listguard/staging/"))
        .isNotEmpty()
        .allSatisfy(
            key ->
                assertThat(readStoredAttributes(key).headers())
                    .doesNotContainKey(ObjectMetadata.STORAGE_CLASS));
    ObjectMetadata shown = world.await(world.await(client.openAsync("/output")).readMetadata());
    assertThat(shown.headers()).containsAllEntriesOf(cold.headers());
    assertThat(shown.userMetadata()).isEmpty();

    assertConvergesTo(Map.of("output", "first", "staging/day/part", "second job"));
    assertThat(readStoredAttributes("output").headers()).containsAllEntriesOf(cold.headers());
    assertThat(readStoredAttributes("output").userMetadata()).containsOnlyKeys("listguard-claim");
  }

  private ObjectMetadata readStoredAttributes(String key) {
    return bucket.awaitRequest(store -> store.headObject(key)).metadata();
  }
}
