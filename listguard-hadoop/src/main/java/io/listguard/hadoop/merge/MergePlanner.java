package io.listguard.hadoop.merge;

import io.listguard.client.Batch;
import io.listguard.client.ListGuardClient;
import io.listguard.client.merge.CommitRules;
import io.listguard.client.merge.Move;
import io.listguard.client.merge.TreeMerge;
import io.listguard.hadoop.common.HadoopErrors;
import java.io.IOException;
import org.apache.hadoop.fs.FileAlreadyExistsException;

/** Waits for a {@link TreeMerge}, and throws Hadoop's exceptions. */
public record MergePlanner(ListGuardClient client, CommitRules rules) {
  public Batch planBatch(Move root) throws IOException {
    try {
      return HadoopErrors.awaitResult(new TreeMerge(client, rules).planBatch(root));
    } catch (java.nio.file.FileAlreadyExistsException e) {
      throw new FileAlreadyExistsException(
          "%s was created while this job ran, so the job published nothing. Check whether the job was started twice."
              .formatted(e.getFile()));
    }
  }
}
