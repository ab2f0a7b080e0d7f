package io.listguard.hadoop.commit;

import static org.apache.hadoop.mapreduce.lib.output.FileOutputCommitter.PENDING_DIR_NAME;

import io.listguard.client.CreateOptions;
import io.listguard.client.ListGuardClient;
import io.listguard.hadoop.ListGuardFileSystem;
import io.listguard.protocol.listing.ListingEntry;
import java.io.IOException;
import java.util.UUID;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.fs.PathFilter;

/**
 * Makes the job commit of version 1 of the stock committer one batch, for jobs that offer no choice
 * of committer, such as {@code saveAsTextFile}.
 *
 * <p>That committer lists its committed tasks with a filter of its own, and renames their files to
 * the output. The listing returns one directory with a marker instead. The rename of that marker
 * names the output, and publishes the files of all tasks there.
 */
public record StockJobCommit(ListGuardFileSystem fileSystem) {
  private static final String TASK_FILTER_CLASS =
      "org.apache.hadoop.mapreduce.lib.output.FileOutputCommitter$CommittedTaskFilter";
  private static final String MARKER_SUFFIX = "/_listguard-job-commit";

  /** The index's limit on the operations of one batch. */
  private static final int MAX_BATCH_SIZE = 250_000;

  /** Returns whether this listing starts a job commit that fits one batch. */
  public boolean isCommitListing(Path jobPath, PathFilter filter) throws IOException {
    return filter.getClass().getName().equals(TASK_FILTER_CLASS)
        && fileSystem.getContentSummary(jobPath).getFileAndDirectoryCount() < MAX_BATCH_SIZE;
  }

  /** Returns the status of a new directory that contains only the marker. */
  public FileStatus createMarkerDirectory(Path jobPath) throws IOException {
    var directory = new Path(jobPath, PENDING_DIR_NAME + "/" + UUID.randomUUID());
    String marker = fileSystem.toClientPath(directory) + MARKER_SUFFIX;
    fileSystem.getClient().put(marker, new byte[0], CreateOptions.EXCLUSIVE.withParents());
    return fileSystem.getFileStatus(directory);
  }

  public static boolean isMarker(String clientPath) {
    return clientPath.endsWith(MARKER_SUFFIX);
  }

  /** The marker never reaches {@code markerDestination}. */
  public void publishTasks(Path marker, Path markerDestination) throws IOException {
    ListGuardClient client = fileSystem.getClient();
    String jobPath = fileSystem.toClientPath(marker.getParent().getParent().getParent());
    String markerPath = fileSystem.toClientPath(marker);
    String mergedPath = markerPath + "-output";
    var merge = new TreeMerge(client, CommitRules.UPSERT);
    client.createDirectory(mergedPath);
    for (ListingEntry task : client.list(jobPath)) {
      if (!task.name().equals(PENDING_DIR_NAME)) {
        client.apply(merge.planBatch(new Move(jobPath + "/" + task.name(), mergedPath)));
      }
    }
    var output = new Move(mergedPath, fileSystem.toClientPath(markerDestination.getParent()));
    new MarkedBatch(client, new Move(markerPath, markerPath + "-published"))
        .applyOnce(() -> merge.planBatch(output));
  }
}
