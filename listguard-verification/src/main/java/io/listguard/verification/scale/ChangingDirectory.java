package io.listguard.verification.scale;

import io.listguard.client.ListGuardException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.LongPredicate;

/**
 * A directory with two writers, each of which alternately creates a file and deletes its oldest. A
 * single writer could not make 20 changes a second once a change takes 50 ms.
 */
final class ChangingDirectory implements ListingTarget {
  private final String path;
  private final int fileCount;
  private final JobFiles files = new JobFiles(ThreadLocalRandom.current().nextLong());
  private final DigestHistory history;
  private final List<CompletableFuture<Void>> lastChanges =
      new ArrayList<>(Collections.nCopies(2, CompletableFuture.completedFuture(null)));
  private int changeCount;

  ChangingDirectory(String path, int fileCount) {
    this.path = path;
    // Each writer owns the files with its parity, so the count must be even.
    this.fileCount = fileCount + fileCount % 2;
    history = new DigestHistory(files.hashFiles(this.fileCount));
  }

  void createFiles(ScenarioContext context, ClientPool writers) throws ListGuardException {
    context.getClient().createDirectories(path);
    context.runCalls(
        fileCount,
        NightlyWorkload.getPreloadConcurrency(writers),
        index -> files.createFile(writers, path, index));
  }

  synchronized CompletableFuture<Void> applyNextChange(ClientPool writers) {
    boolean creates = changeCount % 2 == 0;
    int fileIndex = changeCount++ / 2 + (creates ? fileCount : 0);
    int writerIndex = fileIndex % 2;
    CompletableFuture<Void> change =
        lastChanges
            .get(writerIndex)
            .thenCompose(
                unused -> {
                  history.recordRequest(
                      writerIndex, (creates ? 1 : -1) * files.hashFile(fileIndex));
                  return (creates
                          ? files.createFile(writers, path, fileIndex)
                          : files.deleteFile(writers, path, fileIndex))
                      .thenRun(() -> history.recordReply(writerIndex));
                });
    lastChanges.set(writerIndex, change);
    return change;
  }

  @Override
  public String getPath() {
    return path;
  }

  @Override
  public LongPredicate startListing() {
    return history.startListing();
  }
}
