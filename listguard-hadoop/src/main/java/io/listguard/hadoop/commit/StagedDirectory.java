package io.listguard.hadoop.commit;

import io.listguard.client.ListGuardClient;
import io.listguard.hadoop.ListGuardFileSystem;
import io.listguard.hadoop.commit.CommitRules.ConflictAction;
import java.io.IOException;
import java.util.UUID;
import org.apache.hadoop.fs.Path;

/** A directory beside an output. Any writer can fill it, and it then replaces that output. */
public final class StagedDirectory {
  private final ListGuardFileSystem fileSystem;
  private final Path jobDirectory;
  private final String outputPath;
  private final DirectorySnapshot snapshot;

  public StagedDirectory(ListGuardFileSystem fileSystem, Path output) throws IOException {
    this.fileSystem = fileSystem;
    jobDirectory = AtomicCommitter.getJobDirectory(output, UUID.randomUUID().toString());
    outputPath = fileSystem.toClientPath(output);
    snapshot = new DirectorySnapshot(fileSystem.getClient(), outputPath);
  }

  public Path getPath() {
    return new Path(jobDirectory, "output");
  }

  /** Replaces the output in one batch, with the outcomes of {@link MarkedBatch#applyOnce}. */
  public void publishFiles() throws IOException {
    ListGuardClient client = fileSystem.getClient();
    String jobPath = fileSystem.toClientPath(jobDirectory);
    var output = new Move(fileSystem.toClientPath(getPath()), outputPath);
    var marker = new Move(jobPath + "/_sealed", jobPath + "/_published");
    if (!client.exists(output.source())) {
      throw new IOException("Cannot commit %s: %s was deleted".formatted(outputPath, jobDirectory));
    }
    client.createDirectory(marker.source());
    var merge = new TreeMerge(client, CommitRules.of(outputPath, ConflictAction.REPLACE));
    new MarkedBatch(client, marker)
        .applyOnce(
            () -> {
              snapshot.checkNoNewFile();
              return merge.planBatch(output);
            });
  }

  public void deleteStagedFiles() throws IOException {
    fileSystem.delete(jobDirectory, /* recursive= */ true);
  }
}
