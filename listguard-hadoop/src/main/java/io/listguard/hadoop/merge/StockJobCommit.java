package io.listguard.hadoop.merge;

import static org.apache.hadoop.mapreduce.lib.output.FileOutputCommitter.PENDING_DIR_NAME;

import io.listguard.client.CreateOptions;
import io.listguard.client.ListGuardClient;
import io.listguard.client.NotAppliedException;
import io.listguard.client.merge.CommitRules;
import io.listguard.client.merge.Move;
import io.listguard.protocol.listing.ListingEntry;
import io.listguard.protocol.wire.ErrorCode;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Set;
import java.util.UUID;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.fs.PathFilter;

/**
 * Makes the job commit of version 1 of the stock committer one batch, for jobs that offer no choice
 * of committer, such as {@code saveAsTextFile}.
 *
 * <p>That committer lists its committed tasks with a filter of its own, and renames their files to
 * the output. The listing returns one directory with a marker instead. The rename of that marker,
 * or of its directory if the output is absent, names the output, and publishes the files of all
 * tasks there.
 *
 * <p>Every rename loads this class, so it must link without MapReduce on the class path.
 */
public record StockJobCommit(FileSystem fileSystem, ListGuardClient client) {
  private static final String TASK_FILTER_CLASS =
      "org.apache.hadoop.mapreduce.lib.output.FileOutputCommitter$CommittedTaskFilter";
  private static final String MARKER_SUFFIX = "/_listguard-job-commit";
  private static final String MARKER_DIRECTORY_SUFFIX = "-listguard-job-commit";

  /**
   * Collects the tasks' files. It is a sibling of the tasks, so that no later commit omits it, and
   * has a fixed name, so that a delayed batch of a failed commit moves files to the same directory.
   */
  private static final String MERGED_NAME = "_listguard-merged-tasks";

  /** The index's limit on the operations of one batch. */
  private static final int MAX_BATCH_SIZE = 250_000;

  /** A batch has too many bytes, or a file and a directory have the same name. */
  private static final Set<ErrorCode> UNSUPPORTED_BATCH_CODES =
      Set.of(
          ErrorCode.LIMIT_EXCEEDED,
          ErrorCode.NOT_A_DIRECTORY,
          ErrorCode.IS_A_DIRECTORY,
          ErrorCode.ALREADY_EXISTS);

  /** Returns whether this listing starts a job commit that fits one batch. */
  public boolean isCommitListing(Path jobPath, PathFilter filter) throws IOException {
    return filter.getClass().getName().equals(TASK_FILTER_CLASS)
        && fileSystem.getContentSummary(jobPath).getFileAndDirectoryCount() < MAX_BATCH_SIZE;
  }

  /** Returns the status of a new directory that contains only the marker. */
  public FileStatus createMarkerDirectory(Path jobPath) throws IOException {
    var directory =
        new Path(jobPath, PENDING_DIR_NAME + "/" + UUID.randomUUID() + MARKER_DIRECTORY_SUFFIX);
    String marker = toClientPath(directory) + MARKER_SUFFIX;
    client.put(marker, new byte[0], CreateOptions.EXCLUSIVE.withParents());
    return fileSystem.getFileStatus(directory);
  }

  public static boolean isMarker(String clientPath) {
    return clientPath.endsWith(MARKER_SUFFIX) || clientPath.endsWith(MARKER_DIRECTORY_SUFFIX);
  }

  /** {@code source} is the marker or its directory, and never reaches {@code destination}. */
  public void publishTasks(Path source, Path destination) throws IOException {
    if (source.getName().endsWith(MARKER_DIRECTORY_SUFFIX)) {
      mergeTasks(source, destination);
    } else {
      mergeTasks(source.getParent(), destination.getParent());
    }
  }

  private String toClientPath(Path path) {
    return fileSystem.makeQualified(path).toUri().getPath();
  }

  private void mergeTasks(Path markerDirectory, Path outputPath) throws IOException {
    String jobPath = toClientPath(markerDirectory.getParent().getParent());
    String markerPath = toClientPath(markerDirectory) + MARKER_SUFFIX;
    String mergedPath = jobPath + "/" + MERGED_NAME;
    var merge = new MergePlanner(client, CommitRules.UPSERT);
    client.createDirectories(mergedPath);
    Deque<String> remainingPaths = new ArrayDeque<>();
    for (ListingEntry task : client.list(jobPath)) {
      if (!task.name().equals(PENDING_DIR_NAME) && !task.name().equals(MERGED_NAME)) {
        remainingPaths.add(jobPath + "/" + task.name());
      }
    }
    var output = new Move(mergedPath, toClientPath(outputPath));
    try {
      while (!remainingPaths.isEmpty()) {
        client.apply(merge.planBatch(new Move(remainingPaths.element(), mergedPath)));
        remainingPaths.remove();
      }
      new MarkedBatch(client, new Move(markerPath, markerPath + "-published"))
          .applyOnce(() -> merge.planBatch(output));
    } catch (NotAppliedException e) {
      if (!UNSUPPORTED_BATCH_CODES.contains(e.getCode())) {
        throw e;
      }
      remainingPaths.addFirst(mergedPath);
      FileByFileMerge.mergeDirectories(fileSystem, remainingPaths, outputPath);
    }
  }
}
