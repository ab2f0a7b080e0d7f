package io.listguard.hadoop;

import static org.apache.hadoop.fs.contract.ContractTestUtils.touch;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Stopwatch;
import io.listguard.client.listing.ListOptions;
import io.listguard.client.merge.CommitRules;
import io.listguard.hadoop.commit.AtomicCommitter;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Stream;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.mapreduce.JobContext;
import org.apache.hadoop.mapreduce.TaskAttemptID;
import org.apache.hadoop.mapreduce.TaskType;
import org.apache.hadoop.mapreduce.task.TaskAttemptContextImpl;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Job commits into a table that was already in the bucket, whose parent is merged too. */
class ExistingTableCommitIT {
  private final ListGuardFileSystem fileSystem = SharedCluster.getFileSystem();
  private final String parent = "/existing-" + UUID.randomUUID();

  @BeforeEach
  void writeTable() throws IOException {
    SharedCluster.CLUSTER.writeListedObjects(
        Stream.of("_SUCCESS", "day=1/old", "day=2/old")
            .map(name -> parent.substring(1) + "/table/" + name)
            .toList());
  }

  @ParameterizedTest
  @EnumSource(names = {"ADD_FILES", "REPLACE_PARTITIONS"})
  void commitPublishesTheJobAndReturnsAfterTheStoresClock(CommitRules.MergeMode mode)
      throws IOException {
    var context =
        new TaskAttemptContextImpl(
            SharedCluster.createConfiguration(), new TaskAttemptID("test", 1, TaskType.MAP, 0, 0));
    var committer =
        new AtomicCommitter(new Path(SharedCluster.getUri() + parent + "/table"), context, "job") {
          @Override
          protected CommitRules getRules(JobContext job) {
            return new CommitRules(Map.of(), mode);
          }
        };
    committer.setupJob(context);
    committer.setupTask(context);
    touch(fileSystem, new Path(committer.getWorkPath(), "day=2/new"));
    touch(fileSystem, new Path(committer.getWorkPath(), "day=3/new"));
    committer.commitTask(context);
    var stopwatch = Stopwatch.createStarted();

    committer.commitJob(context);

    assertThat(stopwatch.elapsed())
        .as("twice the clock margin")
        .isGreaterThan(Duration.ofSeconds(2));
    assertThat(fileSystem.getClient().list(parent, ListOptions.RECURSIVE))
        .filteredOn(entry -> !entry.isDirectory() || entry.name().startsWith("_"))
        .extracting(entry -> entry.name().replaceFirst("^table/", ""))
        .containsExactlyElementsOf(
            mode == CommitRules.MergeMode.ADD_FILES
                ? List.of("_SUCCESS", "day=1/old", "day=2/new", "day=2/old", "day=3/new")
                : List.of("_SUCCESS", "day=1/old", "day=2/new", "day=3/new"));
  }
}
