package io.listguard.hadoop.spark;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Sets;
import io.listguard.hadoop.commit.AtomicCommitter;
import io.listguard.hadoop.commit.CommitRules;
import io.listguard.hadoop.commit.CommitRules.ConflictAction;
import io.listguard.hadoop.commit.CommitRules.MergeMode;
import java.io.IOException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.apache.hadoop.fs.FileAlreadyExistsException;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.mapreduce.JobContext;
import org.apache.hadoop.mapreduce.TaskAttemptContext;
import org.apache.spark.sql.SaveMode;
import org.apache.spark.sql.execution.command.CreateDataSourceTableAsSelectCommand;
import org.jspecify.annotations.Nullable;

/**
 * Applies the save mode of a Spark SQL write at the instant of its commit. Spark itself applies it
 * only when the job starts.
 *
 * <p>Invariant: the output equals the result of the successful jobs, run one at a time in the order
 * of their commits. A job whose mode is unknown fails rather than merge into what another created.
 */
public final class SparkSqlCommitter extends AtomicCommitter {
  private final List<Path> deletedPaths;
  private final boolean replacePartitions;
  private final Map<String, ConflictAction> actionsByPath = new HashMap<>();
  private @Nullable WriteCommand command;
  private @Nullable CreateDataSourceTableAsSelectCommand tableCreation;
  private Set<String> initialPartitions = Set.of();

  /** Creates a committer for Spark's own protocol, which deletes the old files itself. */
  public SparkSqlCommitter(Path outputPath, TaskAttemptContext context, String jobId)
      throws IOException {
    this(outputPath, context, jobId, List.of(), /* replacePartitions= */ false);
  }

  /** {@code deletedPaths} is a live view of the deletes that Spark has deferred to the commit. */
  SparkSqlCommitter(
      Path outputPath,
      TaskAttemptContext context,
      String jobId,
      List<Path> deletedPaths,
      boolean replacePartitions)
      throws IOException {
    super(outputPath, context, jobId);
    this.deletedPaths = deletedPaths;
    this.replacePartitions = replacePartitions;
  }

  /**
   * Returns whether this thread runs a command whose output may be replaced under Spark's own
   * protocol. That protocol stages the files of custom partition locations inside the output.
   */
  public static boolean supportsRunningCommand(Path outputPath) {
    List<WriteCommand> commands = WriteCommand.findRunning(outputPath);
    return !commands.isEmpty() && commands.stream().noneMatch(WriteCommand::hasCustomLocations);
  }

  @Override
  public void setupJob(JobContext context) throws IOException {
    List<WriteCommand> commands = WriteCommand.findRunning(getOutputPath());
    if (commands.size() == 1) {
      readCommand(commands.get(0));
    } else if (!replacePartitions) {
      refuseConcurrentCreation(getOutputPath());
      for (WriteCommand candidate : commands) {
        if (candidate.plan().mode() == SaveMode.Overwrite) {
          refuseConcurrentCreation(candidate.getTargetPath());
        }
      }
    }
    super.setupJob(context);
  }

  private void readCommand(WriteCommand running) throws IOException {
    command = running;
    Path target = running.getTargetPath();
    SaveMode mode = running.plan().mode();
    tableCreation = mode == SaveMode.Overwrite ? running.findTableCreation().orElse(null) : null;
    if (tableCreation != null) {
      if (requiresEmptyLocation(tableCreation, running)) {
        setAction(target, ConflictAction.REPLACE_IF_EMPTY);
      } else if (deletedPaths.isEmpty()) {
        refuseConcurrentCreation(target);
      }
    } else if (mode == SaveMode.ErrorIfExists) {
      setAction(target, ConflictAction.FAIL);
    } else if (mode == SaveMode.Ignore || running.plan().ifPartitionNotExists()) {
      setAction(target, ConflictAction.SKIP);
    } else if (mode == SaveMode.Overwrite && !replacePartitions) {
      setAction(target, ConflictAction.REPLACE);
    }
    initialPartitions = listPartitions(running);
  }

  private static boolean requiresEmptyLocation(
      CreateDataSourceTableAsSelectCommand creation, WriteCommand running) {
    return creation.table().storage().locationUri().isEmpty()
        || (creation.mode() == SaveMode.ErrorIfExists
            && !running.session().conf().allowNonEmptyLocationInCTAS());
  }

  private void refuseConcurrentCreation(Path path) throws IOException {
    if (!fileSystem.exists(path)) {
      setAction(path, ConflictAction.FAIL);
    }
  }

  private void setAction(Path path, ConflictAction action) {
    actionsByPath.put(fileSystem.toClientPath(path), action);
  }

  @Override
  protected CommitRules getRules(JobContext context) throws IOException {
    if (command != null) {
      checkCatalog(command);
    }
    Map<String, ConflictAction> actions = new HashMap<>(actionsByPath);
    for (Path path : deletedPaths) {
      // Spark deletes a location that it found empty. The user did not ask for that.
      actions.compute(
          fileSystem.toClientPath(path),
          (unused, action) ->
              action == ConflictAction.REPLACE_IF_EMPTY ? action : ConflictAction.REPLACE);
    }
    return new CommitRules(
        actions, replacePartitions ? MergeMode.REPLACE_PARTITIONS : MergeMode.ADD_FILES);
  }

  /** Refuses a commit after which Spark's update of the catalog would fail or hide rows. */
  private void checkCatalog(WriteCommand running) throws IOException {
    if (tableCreation != null
        && running.session().catalog().tableExists(tableCreation.table().identifier())) {
      throw new FileAlreadyExistsException(
          "The table %s was created while this job ran, so the job published nothing"
              .formatted(tableCreation.table().identifier()));
    }
    if (initialPartitions.isEmpty()) {
      return;
    }
    // Spark adds to the catalog only the partitions that were not there when the job started.
    Set<String> dropped = Sets.difference(initialPartitions, listPartitions(running));
    for (String partition : dropped) {
      if (client.exists(getStagedOutputPath() + partition)) {
        throw new IOException(
            "The partition %s%s was dropped while this job ran, so the job published nothing. Run it again."
                .formatted(getOutputPath(), partition));
      }
    }
  }

  /** Returns the relative paths of the directories that the command's catalog partitions have. */
  private Set<String> listPartitions(WriteCommand running) throws IOException {
    if (!running.hasCatalogPartitions()) {
      return Set.of();
    }
    String outputPath = fileSystem.toClientPath(getOutputPath());
    String pattern =
        fileSystem.toClientPath(running.getTargetPath()).replaceAll("[\\\\{}\\[\\]*?]", "\\\\$0")
            + "/*=*".repeat(running.getDynamicPartitionCount());
    FileStatus[] matches = fileSystem.globStatus(new Path(pattern));
    return Arrays.stream(Objects.requireNonNullElse(matches, new FileStatus[0]))
        .map(match -> fileSystem.toClientPath(match.getPath()).substring(outputPath.length()))
        .collect(ImmutableSet.toImmutableSet());
  }
}
