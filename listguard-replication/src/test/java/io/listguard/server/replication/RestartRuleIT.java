package io.listguard.server.replication;

import static io.listguard.server.replication.ReplicaCluster.AWAIT;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import com.google.common.util.concurrent.Uninterruptibles;
import io.listguard.testing.KnownIssue;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Each test starts with C killed, and with a write that only A and B have acknowledged. */
final class RestartRuleIT {
  private static final int A = 0;
  private static final int B = 1;
  private static final int C = 2;
  private static final String OLD_VALUE = "old-value";
  private static final String NEW_VALUE = "new-value";

  /** Longer than SOFAJRaft's own election timer, which is the last thing that could elect. */
  private static final Duration FALLBACK_ELECTION_TIME = Duration.ofSeconds(6);

  private static final Duration ELECTION_TIME = Duration.ofSeconds(1);

  enum DiskFault {
    EMPTY,
    RESTORED,
    LOST_LOG_TAIL
  }

  private ReplicaCluster cluster;

  @BeforeEach
  void writeWithoutC(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) throws IOException {
    cluster = new ReplicaCluster(directory, 3, 1);
    cluster.awaitReply("put 0 key " + OLD_VALUE);
    cluster.assertReplicasEqual(0);
    cluster.killNodes(C);
    cluster.backUpDisk(B);
    cluster.awaitReply("put 0 key " + NEW_VALUE);
  }

  @AfterEach
  void closeCluster() throws IOException {
    cluster.close();
  }

  @ParameterizedTest
  @EnumSource
  void replicaThatForgotAWriteWaitsForTheNodeThatHasIt(DiskFault fault) throws IOException {
    cluster.killNodes(A, B);
    assertWaitAfterFault(fault);
    cluster.assertReplicasEqual(0);
    cluster.killNodes(A);
    assertValue(NEW_VALUE);
  }

  private void assertWaitAfterFault(DiskFault fault) throws IOException {
    switch (fault) {
      case EMPTY -> cluster.eraseDisk(B);
      case RESTORED -> cluster.restoreDisk(B);
      case LOST_LOG_TAIL -> corruptLogEntry(B, NEW_VALUE);
    }
    cluster.startNodes(B, C);
    assertUnavailable(ELECTION_TIME);
    assertThat(cluster.sendRequest(B, "wait-reason 0")).contains("disk may be old", "node 0");
    assertThat(cluster.sendRequest(B, "report 0")).startsWith("error");

    cluster.startNodes(A);
    assertValue(NEW_VALUE);
  }

  @Test
  void cleanRestartServesWithoutTheNodeThatIsDown() throws IOException {
    assertThat(cluster.stopNode(A)).isZero();
    assertThat(cluster.stopNode(B)).isZero();
    cluster.startNodes(B, C);
    assertValue(NEW_VALUE);
  }

  @ParameterizedTest
  @EnumSource(names = {"EMPTY", "RESTORED"})
  void diskFaultAfterACleanStopIsDetected(DiskFault fault) throws IOException {
    cluster.killNodes(A);
    assertThat(cluster.stopNode(B)).isZero();
    assertWaitAfterFault(fault);
  }

  @Test
  void withoutTheRuleTheWriteIsLost() throws IOException {
    cluster.killNodes(A, B);
    cluster.restoreDisk(B);
    cluster.launchNode(B);
    cluster.startNodes(C);
    // A false confirmation before the start leaves exactly SOFAJRaft's own behaviour.
    cluster.runRequest(B, "confirm-disk");
    cluster.runRequest(B, "start");
    assertValue(OLD_VALUE);
  }

  @Test
  void replicaThatHasNotCaughtUpElectsNobodyEvenAfterAnotherCrash() throws IOException {
    cluster.killNodes(A, B);
    cluster.restoreDisk(B);
    // A answers state queries but is never started, so it sends no entries.
    cluster.launchNode(A);
    cluster.startNodes(B, C);
    AWAIT.until(() -> cluster.sendRequest(B, "wait-reason 0").contains("log is behind"));
    cluster.killNodes(A);
    assertUnavailable(FALLBACK_ELECTION_TIME);

    cluster.killNodes(B);
    cluster.startNodes(B);
    assertUnavailable(ELECTION_TIME);
    cluster.startNodes(A);
    assertValue(NEW_VALUE);
  }

  @Test
  void rebootNeedsEveryReplicaOrAnOperator() throws IOException {
    cluster.killNodes(A, B);
    cluster.deleteMark(B);
    cluster.startNodes(B, C);
    assertUnavailable(ELECTION_TIME);
    cluster.runRequest(B, "confirm-disk");
    assertValue(NEW_VALUE);

    cluster.killNodes(B, C);
    for (int nodeId : new int[] {A, B, C}) {
      cluster.deleteMark(nodeId);
    }
    cluster.startNodes(A, B, C);
    assertValue(NEW_VALUE);
  }

  @Test
  void replicaThatForgotItsVoteDoesNotConfirmTheDeposedLeader() throws IOException {
    AWAIT.until(() -> cluster.getRoles(A).contains("LEADER"));
    cluster.pauseNode(A);
    // C's mark proves that its disk is current, so it does not wait for A.
    cluster.startNodes(C);
    cluster.awaitReply("put 0 key newest");
    cluster.killNodes(B, C);
    cluster.restoreDisk(B);
    cluster.launchNode(C);
    cluster.startNodes(B);
    long forgottenTerm = Long.parseLong(cluster.sendRequest(C, "term 0"));

    cluster.resumeNode(A);
    AWAIT.until(() -> !cluster.sendRequest(B, "wait-reason 0").contains("disk may be old"));
    assertThat(Long.parseLong(cluster.sendRequest(B, "term 0")))
        .isGreaterThanOrEqualTo(forgottenTerm);
    assertUnavailable(ELECTION_TIME);
    cluster.runRequest(C, "start");
    assertValue("newest");
  }

  @Test
  void fullDiskStopsANodeAndACorruptLogPreventsItsStart() throws IOException {
    cluster.limitFileSize(B, 100_000);
    assertThat(cluster.broadcastRequest("fill 0 large 200000")).isEmpty();
    assertThat(cluster.sendRequest(B, "wait-reason 0")).contains("Cannot write the log");

    cluster.killNodes(A, B);
    cluster.launchNode(B, "prlimit", "--fsize=100000");
    assertThatThrownBy(() -> cluster.readReply(B)).hasMessageContaining("exited");
    cluster.killNodes(B);
    cluster.startNodes(B, C);
    assertValue(NEW_VALUE);

    corruptLogEntry(A, OLD_VALUE);
    assertThatThrownBy(() -> cluster.startNodes(A))
        .hasMessageContainingAll("is corrupt at offset", "empty this node's data directory");
  }

  @Test
  @KnownIssue(id = "reboot-with-node-down", failure = "replies after a reboot")
  void rebootServesWithoutTheNodeThatIsDown() throws IOException {
    cluster.killNodes(A, B);
    cluster.deleteMark(B);
    cluster.startNodes(B, C);
    Uninterruptibles.sleepUninterruptibly(ELECTION_TIME);

    assertThat(cluster.broadcastRequest("get 0 key")).as("replies after a reboot").isNotEmpty();
    assertValue(NEW_VALUE);
  }

  @Test
  void plannedRebootServesWithoutTheNodeThatIsDownButItsSealCountsOnce() throws IOException {
    stopForReboot(B);
    assertThat(cluster.isMarkedCurrent(B, 0)).isFalse();
    cluster.deleteMark(B);
    cluster.deleteBackup();
    cluster.backUpDisk(B);
    cluster.startNodes(B);
    assertValue(NEW_VALUE);
    cluster.awaitReply("put 0 key newest");

    cluster.killNodes(B);
    cluster.deleteMark(B);
    cluster.restoreDisk(B);
    cluster.startNodes(B);
    assertDiskUnproven(B);
  }

  @Test
  void sealDoesNotProveAnOlderDisk() throws IOException {
    stopForReboot(B);
    cluster.deleteMark(B);
    cluster.restoreDisk(B);
    cluster.startNodes(B);

    assertDiskUnproven(B);
  }

  private void stopForReboot(int nodeId) throws IOException {
    cluster.runRequest(nodeId, "prepare-reboot");
    assertThat(cluster.stopNode(nodeId)).isZero();
  }

  private void assertDiskUnproven(int nodeId) throws IOException {
    ReplicaCluster.AWAIT.until(() -> cluster.sendRequest(nodeId, "is-down " + A).equals("false"));
    Uninterruptibles.sleepUninterruptibly(ELECTION_TIME);
    assertThat(cluster.sendRequest(nodeId, "wait-reason 0")).contains("the disk may be old");
  }

  private void corruptLogEntry(int nodeId, String value) throws IOException {
    Path segment = Iterables.getLast(cluster.listLogSegments(nodeId));
    String contents = Files.readString(segment, ISO_8859_1);
    assertThat(contents).contains(value);
    Files.writeString(segment, contents.replace(value, "?".repeat(value.length())), ISO_8859_1);
  }

  private void assertValue(String expected) {
    assertThat(cluster.awaitReply("get 0 key").text()).isEqualTo(expected);
  }

  private void assertUnavailable(Duration duration) throws IOException {
    long endNanos = System.nanoTime() + duration.toNanos();
    while (System.nanoTime() < endNanos) {
      assertThat(cluster.broadcastRequest("get 0 key")).isEmpty();
      assertThat(cluster.broadcastRequest("put 0 other value")).isEmpty();
      Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(20));
    }
  }
}
