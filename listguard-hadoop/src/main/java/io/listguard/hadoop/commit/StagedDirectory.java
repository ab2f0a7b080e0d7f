package io.listguard.hadoop.commit;

import static com.google.common.collect.ImmutableMap.toImmutableMap;

import io.listguard.client.ListGuardClient;
import io.listguard.client.OutcomeUnknownException;
import io.listguard.client.merge.CommitRules;
import io.listguard.client.merge.CommitRules.ConflictAction;
import io.listguard.client.merge.CommitRules.MergeMode;
import io.listguard.client.merge.Move;
import io.listguard.hadoop.ListGuardFileSystem;
import io.listguard.hadoop.merge.DirectorySnapshot;
import io.listguard.hadoop.merge.MarkedBatch;
import io.listguard.hadoop.merge.MergePlanner;
import io.listguard.protocol.JobDirectories;
import io.listguard.protocol.NamespacePath;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.UUID;
import org.apache.hadoop.fs.Path;

/**
 * A directory beside an output. Any writer can fill it. One batch then deletes the replaced paths
 * and moves its contents to the output.
 */
public final class StagedDirectory {
  private final ListGuardFileSystem fileSystem;
  private final Path jobDirectory;
  private final String outputPath;

  /** The keys are the replaced paths, of which none contains another. */
  private final Map<NamespacePath, DirectorySnapshot> snapshots = new LinkedHashMap<>();

  /** Changes nothing yet. */
  public StagedDirectory(ListGuardFileSystem fileSystem, Path output) {
    this.fileSystem = fileSystem;
    jobDirectory = AtomicCommitter.getJobDirectory(output, UUID.randomUUID().toString());
    outputPath = fileSystem.toClientPath(output);
  }

  /** Makes the batch delete {@code path}, and fail if a file is written there from now on. */
  public void addReplacedPath(Path path) throws IOException {
    var replaced = NamespacePath.parse(fileSystem.toClientPath(path));
    if (snapshots.keySet().stream().noneMatch(replaced::startsWith)) {
      snapshots.keySet().removeIf(other -> other.startsWith(replaced));
      snapshots.put(replaced, new DirectorySnapshot(fileSystem.getClient(), replaced.toString()));
    }
  }

  public boolean replacesWholeOutput() {
    return snapshots.containsKey(NamespacePath.parse(outputPath));
  }

  public Path getJobDirectory() {
    return jobDirectory;
  }

  public Path getPath() {
    return new Path(jobDirectory, JobDirectories.formatAttemptName(0) + "/output");
  }

  /** Applies the batch, with the outcomes of {@link MarkedBatch#applyOnce}. */
  public void publishFiles() throws IOException {
    ListGuardClient client = fileSystem.getClient();
    String jobPath = fileSystem.toClientPath(jobDirectory);
    var output = new Move(fileSystem.toClientPath(getPath()), outputPath);
    var marker = new Move(jobPath + "/_sealed", jobPath + "/_published");
    if (!client.exists(output.source())) {
      throw new IOException("Cannot commit %s: %s was deleted".formatted(outputPath, jobDirectory));
    }
    client.createDirectory(marker.source());
    var rules =
        new CommitRules(
            snapshots.keySet().stream()
                .collect(toImmutableMap(NamespacePath::toString, unused -> ConflictAction.REPLACE)),
            MergeMode.ADD_FILES);
    new MarkedBatch(client, marker)
        .applyOnce(
            () -> {
              for (DirectorySnapshot snapshot : snapshots.values()) {
                snapshot.checkNoNewFile();
              }
              return new MergePlanner(client, rules).planBatch(output);
            });
  }

  /**
   * As {@link #publishFiles}, but {@code child}, if it exists, is at its staged path afterwards.
   */
  public void publishFilesExcept(Path child) throws IOException {
    ListGuardClient client = fileSystem.getClient();
    String childPath = fileSystem.toClientPath(child);
    if (!client.exists(childPath)) {
      publishFiles();
      return;
    }
    String stagedPath = fileSystem.toClientPath(getPath());
    String retainedPath = stagedPath + "-retained";
    client.rename(childPath, retainedPath);
    publishFiles();
    try {
      client.createDirectories(stagedPath);
      client.rename(retainedPath, childPath);
    } catch (IOException e) {
      throw new OutcomeUnknownException(
          "The job is published in %s, except for the files in %s"
              .formatted(outputPath, retainedPath),
          e);
    }
  }

  public void deleteStagedFiles() throws IOException {
    fileSystem.delete(jobDirectory, /* recursive= */ true);
  }
}
