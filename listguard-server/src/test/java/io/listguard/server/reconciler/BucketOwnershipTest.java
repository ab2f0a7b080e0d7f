package io.listguard.server.reconciler;

import static io.listguard.server.reconciler.ReconcilerFixture.INCARNATION;
import static io.listguard.server.reconciler.ReconcilerFixture.LAG;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.TextFormat;
import io.listguard.common.Settings;
import io.listguard.objectstore.ObjectMetadata;
import io.listguard.objectstore.ObjectStore;
import io.listguard.protocol.wire.BackupRequest;
import io.listguard.protocol.wire.NodeStatus;
import io.listguard.protocol.wire.OwnershipTerms;
import io.listguard.protocol.wire.Takeover;
import io.listguard.server.backup.Restore;
import io.listguard.server.ownership.BucketOwnership;
import io.listguard.server.ownership.OwnershipObjects;
import io.listguard.server.testing.SimulatedCluster;
import io.listguard.testing.KnownIssue;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.LongRange;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BucketOwnershipTest {
  private static final String OWNERSHIP_KEY = BucketOwnership.PREFIX + INCARNATION;
  private static final String GRACE = "reconciler.ownership-grace";
  private static final Settings SHORT_GRACE = Settings.of("test", Map.of(GRACE, "3s"));

  private ReconcilerFixture fixture;
  private final FixtureBackupConnection connection = new FixtureBackupConnection(() -> fixture);

  private SimulatedCluster<ReconcilerFixture.Services> startOwner(Map<String, String> settings) {
    fixture = new ReconcilerFixture(1, 100, settings, bucket -> {});
    fixture.putFile("/file", "content");
    fixture.assertConvergesTo(Map.of("file", "content"));
    return fixture.cluster;
  }

  private void checkOwnership(SimulatedCluster<ReconcilerFixture.Services> cluster) {
    for (int nodeId : SimulatedCluster.NODE_IDS) {
      fixture.world.await(cluster.getNode(nodeId).services().reconciler().checkBucketOwnership());
    }
  }

  private Takeover beginRestore() throws IOException {
    return connection.sendRequest(BackupRequest.newBuilder().setBeginRestore("0-0")).getTakeover();
  }

  /** After an interruption, the old object is gone when the next attempt starts. */
  @ParameterizedTest
  @ValueSource(strings = {"uninterrupted", "resumed", "in another cluster"})
  void aRestoreWaitsOutTheLongerGraceOfTheOldCluster(String attempt) throws IOException {
    var oldCluster = startOwner(Map.of(GRACE, "5m"));
    fixture.disconnectedIncarnation = INCARNATION;
    fixture.startEmptyCluster(2, SHORT_GRACE);
    if (!attempt.equals("uninterrupted")) {
      beginRestore();
      fixture.world.runFor(LAG.multipliedBy(2));
    }
    if (attempt.equals("in another cluster")) {
      fixture.killCluster();
      fixture.startEmptyCluster(3, SHORT_GRACE);
    }

    Restore.recoverFromBucket(connection, difference -> {});

    assertThatThrownBy(() -> checkOwnership(oldCluster)).hasMessageContaining(GRACE);
  }

  @Test
  void anEmptyOwnershipObjectIsTakenOverAfterTheLongestWaitOfItsDefaults() throws IOException {
    fixture =
        new ReconcilerFixture(
            1,
            100,
            Map.of(GRACE, "3s"),
            bucket -> bucket.putObject(BucketOwnership.PREFIX + 2, ""));

    Takeover takeover = beginRestore();

    // The default grace, and eight times the first window of a copy of 128 MiB.
    assertThat(Duration.ofMillis(takeover.getDelayMillis()))
        .isGreaterThan(Duration.ofMinutes(2).plusSeconds(8 * (3 + 8)));
    assertThat(takeover.getUnboundedCompletions()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "lifetime_millis: 12000 margin_millis: 1"})
  void anOwnerRecordsItsTermsInPlaceOfShorterOnes(String earlierTerms) {
    startOwner(Map.of(GRACE, "5m"));
    String terms = fixture.bucket.getContents().get(OWNERSHIP_KEY);
    fixture.bucket.putObject(OWNERSHIP_KEY, earlierTerms);

    fixture.world.runFor(LAG.multipliedBy(6));

    assertThat(fixture.bucket.getContents()).containsEntry(OWNERSHIP_KEY, terms);
    assertThat(OwnershipObjects.parseTerms(terms).orElseThrow().getLifetimeMillis())
        .isGreaterThan(Duration.ofMinutes(5).toMillis());
  }

  @Test
  void aCopyThatOutlastsAVerificationFinishesWithNoRequestSignedBeyondOne() {
    startOwner(Map.of(GRACE, "3s", "reconciler.max-single-copy-size", "5MiB"));
    Duration lifetime = LAG.multipliedBy(2).plusSeconds(3);
    fixture.replyDelays.put("copyPart", lifetime.plusSeconds(4));
    List<Duration> windows = new ArrayList<>();
    String content = "x".repeat(6 << 20);
    fixture.putFile("/large", content);
    fixture.bucket.setCallListener(
        (method, arguments) -> {
          if (method.getName().matches("(put|copy|delete)Objects?|(create|complete)Upload")) {
            Object deadline =
                Arrays.stream(arguments)
                    .filter(Instant.class::isInstance)
                    .findAny()
                    .orElse(Instant.MAX);
            windows.add(
                Duration.between(
                    Instant.ofEpochMilli(fixture.world.currentTimeMillis()), (Instant) deadline));
          }
        });

    fixture.world.runFor(Duration.ofMinutes(4));

    assertThat(fixture.awaitIdle("/")).isEmpty();
    assertThat(content.equals(fixture.bucket.getContents().get("large"))).isTrue();
    assertThat(windows).isNotEmpty().allMatch(window -> window.compareTo(lifetime) <= 0);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aDeletedOwnershipObjectIsReportedAndWrittenAgain(boolean latecomerIsWaiting) {
    var owner = startOwner(Map.of());
    if (latecomerIsWaiting) {
      fixture.startEmptyCluster(2);
      fixture.world.runFor(LAG);
    }
    fixture.bucket.deleteObject(OWNERSHIP_KEY);
    fixture.world.runFor(LAG.multipliedBy(6));
    if (!latecomerIsWaiting) {
      fixture.startEmptyCluster(2);
    }
    fixture.world.runFor(LAG.multipliedBy(6));

    checkOwnership(owner);
    assertThatThrownBy(() -> checkOwnership(fixture.cluster)).hasMessageContaining("Another");
    assertThat(fixture.bucket.getContents()).containsOnlyKeys("file", OWNERSHIP_KEY);
    var status = NodeStatus.newBuilder();
    SimulatedCluster.NODE_IDS.forEach(
        nodeId -> owner.getNode(nodeId).services().reconciler().fillStatus(status));
    assertThat(status.getWarningsList()).anyMatch(warning -> warning.contains(OWNERSHIP_KEY));
  }

  @Test
  void aReplacedOwnerStaysStoppedWhenTheNewOwnersObjectIsDeleted() throws IOException {
    var oldCluster = startOwner(Map.of(GRACE, "3s"));
    fixture.startEmptyCluster(2);
    Restore.recoverFromBucket(connection, difference -> {});
    fixture.killCluster();
    fixture.bucket.deleteObject(BucketOwnership.PREFIX + 2);
    SimulatedCluster.NODE_IDS.forEach(oldCluster::restartNode);

    fixture.world.runFor(LAG.multipliedBy(10));

    assertThatThrownBy(() -> checkOwnership(oldCluster)).hasMessageContaining("took this bucket");
    assertThat(fixture.bucket.getContents()).containsOnlyKeys("file");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aReplacedOwnerStaysStoppedWhenAnObjectIsWrittenAtItsKey(boolean missedTakeover)
      throws IOException {
    var oldCluster = startOwner(Map.of(GRACE, "3s"));
    fixture.disconnectedIncarnation = missedTakeover ? INCARNATION : 0;
    fixture.startEmptyCluster(2);
    Restore.recoverFromBucket(connection, difference -> {});
    fixture.world.runFor(LAG.multipliedBy(3));
    if (!missedTakeover) {
      fixture.killCluster();
      fixture.bucket.deleteObject(BucketOwnership.PREFIX + 2);
    }
    fixture.bucket.putObject(OWNERSHIP_KEY, "");
    fixture.world.runFor(LAG.multipliedBy(2));
    fixture.disconnectedIncarnation = 0;
    fixture.world.runFor(LAG.multipliedBy(5));

    for (int nodeId : SimulatedCluster.NODE_IDS) {
      Reconciler node = oldCluster.getNode(nodeId).services().reconciler();
      assertThatThrownBy(() -> fixture.world.await(node.checkBucketOwnership()))
          .hasMessageContaining("Another ListGuard cluster");
    }
  }

  @Test
  void aNodeWithAnotherLocationServesOnlyIfTheOwnershipObjectIsThere() {
    startOwner(Map.of());
    fixture.killCluster();
    fixture.bucket.deleteObject(OWNERSHIP_KEY);
    fixture.world.runFor(LAG.multipliedBy(2));

    fixture.restartCluster(Settings.of("test", Map.of("store.bucket", "other")));
    fixture.world.runFor(LAG.multipliedBy(10));
    assertThatThrownBy(() -> checkOwnership(fixture.cluster))
        .hasMessageContaining("store.bucket=other");
    assertThat(fixture.bucket.getContents()).containsOnlyKeys("file");

    fixture.bucket.putObject(OWNERSHIP_KEY, "");
    fixture.world.runFor(LAG.multipliedBy(3));
    checkOwnership(fixture.cluster);
  }

  @Test
  void aDirectoryMarkerIsNoOwner() {
    var owner = startOwner(Map.of());
    fixture.bucket.deleteObject(OWNERSHIP_KEY);
    fixture.bucket.putObject(BucketOwnership.PREFIX, "");
    fixture.world.runFor(LAG.multipliedBy(8));

    checkOwnership(owner);
    assertThat(fixture.bucket.getContents()).containsKey(OWNERSHIP_KEY);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aNewClusterYieldsOnlyToOneThatMayHaveStartedFirst(boolean otherStartedLater) {
    fixture = new ReconcilerFixture(1, 100, Map.of(), bucket -> {});
    while (!fixture.bucket.getContents().containsKey(OWNERSHIP_KEY)) {
      fixture.world.runFor(Duration.ofMillis(100));
    }
    fixture.disconnectedIncarnation = INCARNATION;
    fixture.world.runFor(otherStartedLater ? LAG : Duration.ZERO);
    long startSecond = fixture.bucket.awaitRequest(ObjectStore::readClock).getEpochSecond();
    fixture.bucket.putObject(
        BucketOwnership.PREFIX + 2,
        "",
        new ObjectMetadata("text/plain", Map.of("listguard-start", String.valueOf(startSecond))));
    fixture.world.runFor(LAG);
    fixture.disconnectedIncarnation = 0;
    fixture.world.runFor(LAG.multipliedBy(5));

    if (otherStartedLater) {
      checkOwnership(fixture.cluster);
      fixture.putFile("/file", "content");
      assertThat(fixture.awaitIdle("/")).isEmpty();
    } else {
      assertThatThrownBy(() -> checkOwnership(fixture.cluster)).hasMessageContaining("Another");
    }
  }

  @Test
  void aLatecomerThatFindsStagingObjectsDoesNotReplaceTheOwner() {
    startOwner(Map.of("reconciler.temporary-copy-delay-percent", "100000"));
    fixture.putFile("/_tmp.staged", "content");
    fixture.world.runFor(LAG);

    assertOwnerSurvivesLatecomer();
  }

  @Test
  @KnownIssue(id = "second-cluster", failure = "the owner's check")
  void aLatecomerDoesNotReplaceAnIdleOwner() {
    startOwner(Map.of());

    assertOwnerSurvivesLatecomer();
  }

  private void assertOwnerSurvivesLatecomer() {
    var owner = fixture.cluster;
    fixture.disconnectedIncarnation = INCARNATION;
    fixture.bucket.deleteObject(OWNERSHIP_KEY);
    fixture.world.runFor(LAG);
    fixture.startEmptyCluster(2);
    fixture.world.runFor(LAG.multipliedBy(2));
    fixture.disconnectedIncarnation = 0;
    fixture.world.runFor(LAG.multipliedBy(8));

    assertThatCode(() -> checkOwnership(owner)).as("the owner's check").doesNotThrowAnyException();
    assertThatThrownBy(() -> checkOwnership(fixture.cluster)).hasMessageContaining("Another");
  }

  @Test
  @KnownIssue(id = "store-outage", failure = "the check after a long store outage")
  void aLongStoreOutageDoesNotStopService() {
    var owner = startOwner(Map.of());
    fixture.disconnectedIncarnation = INCARNATION;
    fixture.world.runFor(Duration.ofMinutes(6));

    assertThatCode(() -> checkOwnership(owner))
        .as("the check after a long store outage")
        .doesNotThrowAnyException();
  }

  @Property(seed = "1", tries = 100)
  void termsSurviveTheirTextForm(
      @ForAll @LongRange(min = 1, max = 1L << 40) long lifetimeMillis,
      @ForAll boolean unbounded,
      @ForAll String otherText) {
    var terms =
        OwnershipTerms.newBuilder()
            .setLifetimeMillis(lifetimeMillis)
            .setMarginMillis(1)
            .setUnboundedCompletions(unbounded)
            .build();
    assertThat(OwnershipObjects.parseTerms(TextFormat.printer().printToString(terms)))
        .hasValue(terms);
    assertThat(OwnershipObjects.parseTerms(otherText)).isEmpty();
  }
}
