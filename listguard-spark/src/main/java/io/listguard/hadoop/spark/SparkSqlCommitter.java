package io.listguard.hadoop.spark;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Sets;
import io.listguard.client.Batch;
import io.listguard.client.OutcomeUnknownException;
import io.listguard.client.merge.CommitRules;
import io.listguard.client.merge.CommitRules.ConflictAction;
import io.listguard.client.merge.CommitRules.MergeMode;
import io.listguard.hadoop.commit.AtomicCommitter;
import io.listguard.hadoop.commit.RedefinitionMarker;
import io.listguard.hadoop.merge.DirectorySnapshot;
import java.io.IOException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.hadoop.fs.FileAlreadyExistsException;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.mapreduce.JobContext;
import org.apache.hadoop.mapreduce.TaskAttemptContext;
import org.apache.spark.sql.SaveMode;
import org.apache.spark.sql.catalyst.catalog.CatalogTable;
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
  /** {@code relativePath} starts with a slash. */
  private record Partition(String relativePath, boolean isCatalogEntry) {}

  private final List<Path> deletedPaths;
  private final boolean replacePartitions;
  private final @Nullable List<Path> initialPartitionPaths;
  private final Map<String, ConflictAction> actionsByPath = new HashMap<>();
  private List<WriteCommand> commands = List.of();
  private List<WriteCommand> catalogCommands = List.of();
  private @Nullable WriteCommand command;
  private @Nullable CreateDataSourceTableAsSelectCommand tableCreation;
  private @Nullable ReplacedTable replacedTable;
  private boolean isRedefinition;
  private Set<Partition> initialPartitions = Set.of();

  /** The catalog partitions that other jobs have added in a directory that the commit replaces. */
  private List<Path> replacedPartitionPaths = List.of();

  /** Creates a committer for Spark's own protocol, which deletes the old files itself. */
  public SparkSqlCommitter(Path outputPath, TaskAttemptContext context, String jobId)
      throws IOException {
    this(
        outputPath,
        context,
        jobId,
        List.of(),
        /* replacePartitions= */ false,
        /* initialPartitionPaths= */ null);
  }

  /**
   * {@code deletedPaths} is a live view of the deletes that Spark has deferred to the commit. If
   * {@code initialPartitionPaths} is null, the job setup reads the catalog's partitions.
   */
  SparkSqlCommitter(
      Path outputPath,
      TaskAttemptContext context,
      String jobId,
      List<Path> deletedPaths,
      boolean replacePartitions,
      @Nullable List<Path> initialPartitionPaths)
      throws IOException {
    super(outputPath, context, jobId);
    this.deletedPaths = deletedPaths;
    this.replacePartitions = replacePartitions;
    this.initialPartitionPaths = initialPartitionPaths;
  }

  /**
   * Returns whether this thread runs a command whose output may be replaced under Spark's own
   * protocol. That protocol stages the files of custom partition locations inside the output.
   */
  public static boolean supportsRunningCommand(Path outputPath) {
    return !WriteCommand.findRunning(outputPath).isEmpty() && !hasCustomLocations(outputPath);
  }

  /** Returns whether this thread runs a command that may change a custom partition location. */
  public static boolean hasCustomLocations(Path outputPath) {
    // Spark's own protocol commits a dynamic overwrite to a directory inside the table.
    Path tablePath =
        outputPath.getName().startsWith(".spark-staging-") ? outputPath.getParent() : outputPath;
    return WriteCommand.findRunning(tablePath).stream().anyMatch(WriteCommand::hasCustomLocations);
  }

  @Override
  public void setupJob(JobContext context) throws IOException {
    commands = WriteCommand.findRunning(getOutputPath());
    catalogCommands = commands.stream().filter(WriteCommand::hasSessionCatalogTable).toList();
    initialPartitions =
        listPartitions(
            Objects.requireNonNullElseGet(
                initialPartitionPaths, () -> WriteCommand.listPartitionPaths(commands)));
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
      replacedTable =
          DeferredDropCatalog.findReplacedTable(running.session(), tableCreation).orElse(null);
      if (replacedTable != null && replacedTable.ownsPath(target)) {
        setAction(target, ConflictAction.REPLACE);
      } else if (requiresEmptyLocation(tableCreation, running)) {
        setAction(target, ConflictAction.REPLACE_IF_EMPTY);
      } else if (deletedPaths.isEmpty()) {
        refuseConcurrentCreation(target);
        if (replacedTable != null) {
          // A dynamic overwrite would otherwise keep the files that Spark's drop deletes.
          replacedTable
              .getOwnedDirectories(target)
              .forEach(directory -> setAction(directory, ConflictAction.REPLACE));
        }
      }
      ConflictAction action = actionsByPath.get(fileSystem.toClientPath(target));
      isRedefinition =
          replacedTable != null
              && (action == null || action == ConflictAction.REPLACE)
              && replacedTable.isRedefinedBy(WriteCommand.getNewEntry(tableCreation), target);
    } else if (mode == SaveMode.ErrorIfExists) {
      setAction(target, ConflictAction.FAIL);
    } else if (mode == SaveMode.Ignore || running.plan().ifPartitionNotExists()) {
      setAction(target, ConflictAction.SKIP);
    } else if (mode == SaveMode.Overwrite && !replacePartitions) {
      setAction(target, ConflictAction.REPLACE);
    }
  }

  private RedefinitionMarker getRedefinitionMarker() {
    return WriteCommand.getRedefinitionMarker(fileSystem, getOutputPath());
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
  public synchronized void commitJob(JobContext context) throws IOException {
    try {
      super.commitJob(context);
    } catch (IOException | RuntimeException e) {
      if (isRedefinition) {
        getRedefinitionMarker().unblockInsertsAfter(e);
      }
      throw e;
    }
    PublishedQuery.markPublished();
    try {
      dropReplacedPartitions();
    } catch (Exception e) {
      throw new OutcomeUnknownException(
          "The job is published in %s, but the catalog may still list partitions that it deleted"
              .formatted(getOutputPath()),
          e);
    }
  }

  @Override
  @SuppressWarnings("deprecation") // The inherited abortJob calls it.
  public void cleanupJob(JobContext context) throws IOException {
    if (!catalogCommands.isEmpty()) {
      getRedefinitionMarker().deleteFlag(getJobDirectory());
    }
    super.cleanupJob(context);
  }

  /** Spark drops only the overwritten partitions that it saw when the job started. */
  private void dropReplacedPartitions() throws IOException {
    Set<Path> deletedPartitions = new HashSet<>();
    for (Path path : replacedPartitionPaths) {
      if (!fileSystem.exists(path)) {
        deletedPartitions.add(path);
      }
    }
    if (!deletedPartitions.isEmpty()) {
      commands.forEach(candidate -> candidate.dropPartitionEntries(deletedPartitions));
    }
  }

  @Override
  protected CommitRules getRules(JobContext context) throws IOException {
    List<Path> partitionPaths = WriteCommand.listPartitionPaths(commands);
    Set<Partition> partitions = listPartitions(partitionPaths);
    checkCatalog(partitions);
    checkStagedPartitions();
    if (isRedefinition) {
      getRedefinitionMarker().blockInserts(getStagedOutputPath());
    }
    Map<String, ConflictAction> actions = new HashMap<>(actionsByPath);
    for (Path path : deletedPaths) {
      // Spark deletes a location that it found empty. The user did not ask for that.
      actions.compute(
          fileSystem.toClientPath(path),
          (unused, action) ->
              action == ConflictAction.REPLACE_IF_EMPTY ? action : ConflictAction.REPLACE);
    }
    for (var rule : actions.entrySet()) {
      // A job that has failed or is still running creates the ancestors of its staging directory.
      if (rule.getValue() == ConflictAction.SKIP && !hasPublishedFile(rule.getKey())) {
        rule.setValue(ConflictAction.REPLACE_IF_EMPTY);
      }
    }
    if (command != null
        && command.plan().ifPartitionNotExists()
        && Sets.difference(partitions, initialPartitions).stream()
            .anyMatch(Partition::isCatalogEntry)) {
      actions.put(fileSystem.toClientPath(command.getTargetPath()), ConflictAction.SKIP);
    }
    replacedPartitionPaths =
        partitionPaths.stream()
            .filter(
                path ->
                    !initialPartitions.contains(createPartition(path, /* isCatalogEntry= */ true)))
            .filter(path -> isReplaced(path, actions))
            .toList();
    return new CommitRules(
        actions, replacePartitions ? MergeMode.REPLACE_PARTITIONS : MergeMode.ADD_FILES);
  }

  private boolean isReplaced(@Nullable Path path, Map<String, ConflictAction> actions) {
    return path != null
        && (actions.get(fileSystem.toClientPath(path)) == ConflictAction.REPLACE
            || isReplaced(path.getParent(), actions));
  }

  /**
   * Spark's drop and rename of a table change its entry no later than its directory. If they follow
   * this check, they either make the planned batch conflict or take the published files along.
   */
  @Override
  protected void checkPlannedCommit(Batch batch) throws IOException {
    // An overwrite deletes its marker after it replaces the entry, so the marker is read first.
    if (!catalogCommands.isEmpty()) {
      getRedefinitionMarker().guardInsert(getJobDirectory(), batch);
    }
    for (WriteCommand candidate : catalogCommands) {
      if (candidate.isTableChanged()) {
        throw new IOException(
            "The table %s was dropped, renamed, moved or redefined after this query resolved it, so the job published nothing. Refresh the table and run the job again."
                .formatted(candidate.plan().catalogTable().get().identifier()));
      }
    }
  }

  private boolean hasPublishedFile(String path) throws IOException {
    return DirectorySnapshot.listFiles(client, path).findAny().isPresent();
  }

  /** Refuses a commit after which Spark's update of the catalog would fail or hide rows. */
  private void checkCatalog(Set<Partition> partitions) throws IOException {
    if (tableCreation != null
        && replacedTable == null
        && command != null
        && command.session().catalog().tableExists(tableCreation.table().identifier())) {
      throw new FileAlreadyExistsException(
          "The table %s was created while this job ran, so the job published nothing"
              .formatted(tableCreation.table().identifier()));
    }
    for (WriteCommand candidate : commands) {
      for (Path path : candidate.listRelocatedPartitionPaths()) {
        if (client.exists(
            getStagedOutputPath()
                + createPartition(path, /* isCatalogEntry= */ true).relativePath())) {
          throw new IOException(
              "The partition %s got another location while this job ran, so the job published nothing. Run it again."
                  .formatted(path));
        }
      }
    }
    // Spark adds to the catalog only the partitions that were not there when the job started.
    Set<Partition> dropped = Sets.difference(initialPartitions, partitions);
    for (Partition partition : dropped) {
      if (client.exists(getStagedOutputPath() + partition.relativePath())) {
        throw new IOException(
            "The partition %s%s was dropped while this job ran, so the job published nothing. Run it again."
                .formatted(getOutputPath(), partition.relativePath()));
      }
    }
  }

  /**
   * Returns the partitions at {@code catalogPaths}, and those that have a directory. A job drops
   * the directory first, and an empty partition may have none. Covers every command of a
   * multi-insert, because Spark does not tell which one is running.
   */
  private Set<Partition> listPartitions(List<Path> catalogPaths) throws IOException {
    Set<Partition> partitions = new HashSet<>();
    catalogPaths.forEach(path -> partitions.add(createPartition(path, /* isCatalogEntry= */ true)));
    for (WriteCommand candidate : commands) {
      partitions.addAll(listPartitionDirectories(candidate));
    }
    return partitions;
  }

  private Set<Partition> listPartitionDirectories(WriteCommand running) throws IOException {
    if (!running.hasCatalogPartitions()) {
      return Set.of();
    }
    return listPartitionDirectories(
            fileSystem.toClientPath(running.getTargetPath()), running.getDynamicPartitionCount())
        .map(path -> createPartition(path, /* isCatalogEntry= */ false))
        .collect(ImmutableSet.toImmutableSet());
  }

  private Stream<Path> listPartitionDirectories(String path, int depth) throws IOException {
    String pattern = path.replaceAll("[\\\\{}\\[\\]*?]", "\\\\$0") + "/*=*".repeat(depth);
    FileStatus[] matches = fileSystem.globStatus(new Path(pattern));
    return Arrays.stream(Objects.requireNonNullElse(matches, new FileStatus[0]))
        .map(FileStatus::getPath);
  }

  private void checkStagedPartitions() throws IOException {
    for (WriteCommand candidate : commands) {
      int depth = candidate.getPartitionColumns().size();
      CatalogTable table;
      if (candidate.hasCatalogPartitions()) {
        table = candidate.plan().catalogTable().get();
      } else if (tableCreation != null
          && depth > 0
          && candidate.session().conf().manageFilesourcePartitions()) {
        table = WriteCommand.getNewEntry(tableCreation);
      } else {
        continue;
      }
      PartitionCheck.checkNames(
          candidate.session().catalog(),
          table,
          listPartitionDirectories(getStagedOutputPath(), depth)
              .map(path -> path.toUri().getPath().substring(getStagedOutputPath().length() + 1))
              .toList(),
          fileSystem.makeQualified(
              new Path(/* scheme= */ null, /* authority= */ null, getStagingPath("check"))));
    }
  }

  private Partition createPartition(Path path, boolean isCatalogEntry) {
    int outputLength = fileSystem.toClientPath(getOutputPath()).length();
    return new Partition(fileSystem.toClientPath(path).substring(outputLength), isCatalogEntry);
  }
}
