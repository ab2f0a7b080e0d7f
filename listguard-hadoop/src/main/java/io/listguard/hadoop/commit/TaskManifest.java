package io.listguard.hadoop.commit;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import io.listguard.client.Batch;
import io.listguard.client.CreateOptions;
import io.listguard.client.DeleteMode;
import io.listguard.client.ListGuardClient;
import io.listguard.client.listing.ListOptions;
import io.listguard.client.merge.Move;
import io.listguard.common.Futures;
import io.listguard.hadoop.common.HadoopErrors;
import java.io.IOException;
import java.util.List;
import java.util.stream.Collectors;

/** A file with the paths that a task attempt commits, so that a later attempt can delete them. */
record TaskManifest(ListGuardClient client, String path) {
  private static final String SEPARATOR = "\0";

  /** Records the destination of each file under the source of {@code output}. */
  void writePaths(Move output) throws IOException {
    String content =
        client.list(output.source(), ListOptions.RECURSIVE).stream()
            .filter(entry -> !entry.isDirectory())
            .map(entry -> output.resolveChild(entry.name()).destination())
            .collect(Collectors.joining(SEPARATOR));
    client.put(path, content.getBytes(UTF_8), CreateOptions.OVERWRITE);
  }

  /** Skips a missing file, because tasks may share a name that starts with an underscore. */
  void addDeletes(Batch batch) throws IOException {
    for (String file :
        HadoopErrors.awaitResult(Futures.filterAll(readPaths(), client::existsAsync))) {
      batch.delete(file, DeleteMode.FILE);
    }
  }

  List<String> readPaths() throws IOException {
    return Splitter.on(SEPARATOR)
        .omitEmptyStrings()
        .splitToList(new String(client.get(path), UTF_8));
  }
}
