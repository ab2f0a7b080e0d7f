package io.listguard.server.reconciler;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.listguard.objectstore.ListRequest;
import io.listguard.server.index.format.Rows;
import io.listguard.server.index.format.Table;
import io.listguard.server.storage.RowBatch;
import io.listguard.server.testing.SimulatedGroup;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

/** Jobs whose tasks each write a small directory and commit it by a rename. */
class SmallDirectoriesTest {
  private static final int TASK_COUNT = 12;
  private static final Duration TEMPORARY_DELAY = ReconcilerFixture.LAG.multipliedBy(100);

  private final ReconcilerFixture fixture =
      new ReconcilerFixture(
          1, 2048, Map.of("reconciler.temporary-copy-delay-percent", "10000"), store -> {});

  SmallDirectoriesTest() {
    fixture.createDirectory("/table");
    fixture.createDirectory("/table/_temporary");
    assertThat(fixture.awaitIdle("/")).isEmpty();
  }

  /** Returns the objects that the job has once it is at {@code prefix}. */
  private Map<String, String> writeJob(String prefix) {
    Map<String, String> objects = new TreeMap<>();
    fixture.createDirectory("/table/_temporary/job");
    for (int task = 0; task < TASK_COUNT; task++) {
      String path = "/table/_temporary/task-" + task;
      List.of(path, path + "/full", path + "/empty").forEach(fixture::createDirectory);
      fixture.putFile(path + "/full/file", "content " + task);
      fixture.renamePath(path, "/table/_temporary/job/" + task);
      objects.put(prefix + task + "/full/file", "content " + task);
      objects.put(prefix + task + "/empty/", "");
    }
    return objects;
  }

  private Map<String, String> commitJob() {
    Map<String, String> objects = writeJob("table/job/");
    fixture.renamePath("/table/_temporary/job", "/table/job");
    objects.put("table/_temporary/", "");
    return objects;
  }

  /** Returns the keys of {@code table} that are put from now on. */
  private Set<ByteString> recordPuts(Table table) {
    Set<ByteString> keys = new HashSet<>();
    for (SimulatedGroup group : fixture.cluster.getGroups()) {
      group.addCommitListener(
          batch -> {
            for (RowBatch.Write write : batch.getWrites()) {
              if (write instanceof RowBatch.Put put && table.contains(put.key())) {
                keys.add(put.key());
              }
            }
          });
    }
    return keys;
  }

  @Test
  void aCommittedJobNeedsOneWalkAndLeavesNoDelayedWork() {
    Set<ByteString> walks = recordPuts(Table.MOVED_DIRECTORY);
    Map<String, String> expected = commitJob();

    fixture.world.runFor(TEMPORARY_DELAY.dividedBy(4));

    assertThat(fixture.getBacklog("/table").getConverged()).isTrue();
    assertThat(walks).hasSize(1);
    fixture.assertConvergesTo(expected);
  }

  private void runUntilStored(String key) {
    while (!fixture.bucket.getContents().containsKey(key)) {
      fixture.world.runFor(Duration.ofMillis(100));
    }
  }

  @Test
  void theDirectoriesOfAJobShareTheirClaimsAndListings() {
    Set<ByteString> claims = recordPuts(Table.CLAIM);
    List<String> listedPrefixes = new ArrayList<>();
    fixture.isRejected =
        (methodName, argument) -> {
          if (argument instanceof ListRequest request && request.prefix().startsWith("table/job")) {
            listedPrefixes.add(request.prefix());
          }
          return false;
        };

    fixture.assertConvergesTo(commitJob());
    fixture.deletePath("/table/job");
    fixture.assertConvergesTo(Map.of("table/_temporary/", ""));

    assertThat(claims).filteredOn(key -> Rows.getText(key, 0).startsWith("table/job/")).hasSize(1);
    assertThat(listedPrefixes).hasSizeLessThan(TASK_COUNT);
  }

  @Test
  void aFileThatIsOverwrittenDuringASharedClaimKeepsItsNewContent() {
    Map<String, String> expected = commitJob();
    runUntilStored("table/job/3/full/file");
    assertThat(fixture.explainPath("/table/job/3/full/file").getNotesList())
        .singleElement()
        .asString()
        .contains("to write 'table/job/3/full/file'");

    fixture.putFile("/table/job/3/full/file", "overwritten");

    expected.put("table/job/3/full/file", "overwritten");
    fixture.assertConvergesTo(expected);
  }

  @Test
  void aDirectoryThatIsReplacedDuringASharedClaimOwnsNoneOfItsObjects() {
    Map<String, String> expected = commitJob();
    runUntilStored("table/job/3/empty/");

    fixture.renamePath("/table/job/3/empty", "/table/job/3/renamed");
    fixture.renamePath("/table/job/4/full", "/table/job/3/empty");
    fixture.deletePath("/table/job/5");

    expected
        .keySet()
        .removeAll(
            List.of(
                "table/job/3/empty/",
                "table/job/4/full/file",
                "table/job/5/full/file",
                "table/job/5/empty/"));
    expected.putAll(Map.of("table/job/3/renamed/", "", "table/job/3/empty/file", "content 4"));
    fixture.assertConvergesTo(expected);
  }

  @Test
  void theClaimsOfAJobThatIsDeletedMeanwhileStayInOneRow() {
    Set<ByteString> claims = recordPuts(Table.CLAIM);
    commitJob();
    runUntilStored("table/job/3/full/file");

    fixture.deletePath("/table/job");

    fixture.assertConvergesTo(Map.of("table/_temporary/", ""));
    assertThat(claims).filteredOn(key -> Rows.getText(key, 0).startsWith("table/job/")).hasSize(1);
  }

  @Test
  void aJobThatIsRenamedDuringItsClaimsLeavesNoObjectBehind() {
    Map<String, String> expected = writeJob("table/renamed/");
    expected.put("table/_temporary/", "");
    fixture.renamePath("/table/_temporary/job", "/table/job");
    runUntilStored("table/job/3/full/file");

    fixture.renamePath("/table/job", "/table/renamed");

    fixture.assertConvergesTo(expected);
  }

  @Test
  void aRejectedCopyDoesNotEndWithTheOtherClaimsOfItsRow() {
    fixture.isRejected = (methodName, argument) -> methodName.equals("copyObject");
    Map<String, String> expected = commitJob();

    assertThat(fixture.awaitIdle("/table")).isNotEmpty();
    assertThat(fixture.cluster.countRows(Table.MARKER)).isGreaterThanOrEqualTo(TASK_COUNT);
    assertThat(fixture.readFile("/table/job/3/full/file")).isEqualTo("content 3");
    fixture.isRejected = (methodName, argument) -> false;
    fixture.world.runFor(TEMPORARY_DELAY.dividedBy(2));

    fixture.assertConvergesTo(expected);
  }

  @Test
  void aDeletedJobNeedsOnePurge() {
    fixture.assertConvergesTo(commitJob());
    fixture.deletePath("/table/job/0/full/file");
    Set<ByteString> purges = recordPuts(Table.DELETED_DIRECTORY);

    fixture.deletePath("/table/job");

    fixture.assertConvergesTo(Map.of("table/_temporary/", ""));
    assertThat(purges).hasSize(1);
    assertThat(fixture.cluster.countRows(Table.PARENT_LINK)).isEqualTo(2);
  }

  @Test
  void aSubdirectoryFromTheStoreIsPurgedOnlyAfterItsImport() {
    fixture.bucket.putObject("existing/old/file", "rows");
    fixture.bucket.putObject("existing/kept", "rows");
    fixture.world.runFor(ReconcilerFixture.LAG);
    fixture.adoptPath("/existing");
    fixture.createDirectory("/table/job");
    fixture.renamePath("/existing/old", "/table/job/old");

    fixture.deletePath("/table/job");

    fixture.assertConvergesTo(Map.of("table/_temporary/", "", "existing/kept", "rows"));
  }

  @Test
  void anAbortedJobLeavesNoDelayedWork() {
    writeJob("");

    fixture.deletePath("/table/_temporary/job");
    fixture.world.runFor(TEMPORARY_DELAY.dividedBy(4));

    assertThat(fixture.getBacklog("/table").getConverged()).isTrue();
    fixture.assertConvergesTo(Map.of("table/_temporary/", ""));
  }

  @Test
  void anUncommittedJobIsCopiedAfterTheTemporaryDelay() {
    Map<String, String> expected = writeJob("table/_temporary/job/");
    fixture.createDirectory("/table/_temporary/unused");
    expected.put("table/_temporary/unused/", "");

    fixture.world.runFor(TEMPORARY_DELAY.dividedBy(2));
    assertThat(fixture.bucket.getContents().keySet())
        .doesNotContainAnyElementsOf(expected.keySet());
    assertThat(fixture.getBacklog("/table/_temporary/job/0/empty").getConverged()).isFalse();
    fixture.world.runFor(TEMPORARY_DELAY);

    fixture.assertConvergesTo(expected);
  }

  @Test
  void aLaterTaskCommitQueuesNoWorkForTheCopiedFilesOfEarlierOnes() {
    writeJob("");
    fixture.world.runFor(TEMPORARY_DELAY.multipliedBy(2));
    Set<ByteString> walks = recordPuts(Table.MOVED_DIRECTORY);
    Set<ByteString> tasks = recordPuts(Table.SLOT_TASK);

    fixture.createDirectory("/table/_temporary/late");
    fixture.renamePath("/table/_temporary/late", "/table/_temporary/job/late");
    fixture.world.runFor(TEMPORARY_DELAY.multipliedBy(2));

    assertThat(fixture.bucket.getContents()).containsKey("table/_temporary/job/late/");
    assertThat(walks).hasSizeLessThan(3);
    assertThat(tasks)
        .extracting(key -> Rows.getText(key, 2))
        .contains("late")
        .doesNotContain("file");
  }

  /** Its files are at their keys, so no task of theirs hides a missed walk. */
  @Test
  void aCopiedDirectoryFollowsARenameBetweenTemporaryPaths() {
    writeJob("");
    fixture.world.runFor(TEMPORARY_DELAY.multipliedBy(2));
    for (int task = 1; task < TASK_COUNT; task++) {
      fixture.deletePath("/table/_temporary/job/" + task);
    }

    fixture.renamePath("/table/_temporary/job/0", "/table/_temporary/job/renamed");
    fixture.world.runFor(TEMPORARY_DELAY.multipliedBy(2));

    fixture.assertConvergesTo(
        Map.of(
            "table/_temporary/job/renamed/full/file", "content 0",
            "table/_temporary/job/renamed/empty/", ""));
  }

  /** The create finds the shard task, which the walk of the ancestor is about to delete. */
  @Test
  void aCreateDuringTheWalkOfAnAncestorIsCopied() {
    fixture.createDirectory("/table/job");
    fixture.createDirectory("/table/job/task");
    fixture.renamePath("/table/job", "/table/_temporary/job");
    fixture.world.runFor(TEMPORARY_DELAY.dividedBy(2));
    fixture.putFile("/table/_temporary/job/task/early", "1");
    var listing = new AtomicBoolean();
    fixture.replyDelays.put("listObjects", Duration.ofSeconds(2));
    fixture.isRejected =
        (methodName, argument) -> {
          listing.compareAndSet(false, argument.toString().contains("job/task/"));
          return false;
        };
    while (!listing.get()) {
      fixture.world.runFor(Duration.ofMillis(100));
    }

    fixture.putFile("/table/_temporary/job/task/late", "");
    fixture.replyDelays.clear();
    fixture.world.runFor(TEMPORARY_DELAY.multipliedBy(2));

    fixture.assertConvergesTo(
        Map.of("table/_temporary/job/task/early", "1", "table/_temporary/job/task/late", ""));
  }

  @Test
  void aSubtreeWithAForeignObjectIsCheckedKeyByKey() {
    fixture.bucket.putObject("table/job/3/full/file", "foreign");
    fixture.world.runFor(ReconcilerFixture.LAG.multipliedBy(2));
    Map<String, String> expected = commitJob();
    expected.put("table/job/3/full/file", "foreign");

    assertThat(fixture.awaitIdle("/table")).singleElement().asString().contains("job/3/full/file");
    assertThat(fixture.bucket.getContents()).containsAllEntriesOf(expected);
    assertThat(fixture.cluster.countRows(Table.CLAIM)).isZero();
  }

  @Test
  void aJobReplacesAnotherWithTheSameNames() {
    fixture.assertConvergesTo(commitJob());
    Map<String, String> expected = writeJob("table/job/");
    fixture.putFile("/table/_temporary/job/3/full/file", "replacement");
    expected.putAll(Map.of("table/job/3/full/file", "replacement", "table/_temporary/", ""));

    fixture.deletePath("/table/job");
    fixture.renamePath("/table/_temporary/job", "/table/job");

    fixture.assertConvergesTo(expected);
  }

  /** The child's task runs before the marker has a row, so only the switch can release it. */
  @Test
  void aDirectoryThatGetsAChildDuringItsMarkersClaimLosesTheMarker() {
    Map<String, String> expected = commitJob();
    runUntilStored("table/job/3/empty/");

    fixture.putFile("/table/job/3/empty/file", "child");

    expected.remove("table/job/3/empty/");
    expected.put("table/job/3/empty/file", "child");
    fixture.assertConvergesTo(expected);
  }

  @Test
  void theJobsOfOneParentAreWalkedInAllPartitions() {
    // The partitions are hashes, and a dozen would miss one of three in 2% of all runs.
    for (int job = 0; job < 4 * TASK_COUNT; job++) {
      fixture.createDirectory("/table/_temporary/" + job);
      fixture.renamePath("/table/_temporary/" + job, "/table/" + job);
    }
    fixture.world.runFor(Duration.ofSeconds(1));

    assertThat(fixture.cluster.getGroups().stream().skip(1))
        .allMatch(group -> group.getCommittedRows().countRows(Table.MOVED_DIRECTORY) > 0);
  }
}
