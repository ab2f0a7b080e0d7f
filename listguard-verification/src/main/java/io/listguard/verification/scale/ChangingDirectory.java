package io.listguard.verification.scale;

import io.listguard.client.ListGuardException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;

/** A directory whose one writer alternately creates a new file and deletes the oldest. */
final class ChangingDirectory implements ListingTarget {
  private final String path;
  private final int fileCount;
  private final JobFiles files = new JobFiles(ThreadLocalRandom.current().nextLong());
  private final List<Long> requestedDigests = new ArrayList<>();
  private final AtomicInteger acknowledgedVersion = new AtomicInteger();
  private CompletableFuture<Void> lastChange = CompletableFuture.completedFuture(null);

  ChangingDirectory(String path, int fileCount) {
    this.path = path;
    this.fileCount = fileCount;
    requestedDigests.add(files.hashFiles(fileCount));
  }

  void createFiles(ScenarioContext context, ClientPool writers) throws ListGuardException {
    context.getClient().createDirectories(path);
    context.runCalls(
        fileCount,
        NightlyWorkload.getPreloadConcurrency(writers),
        index -> files.createFile(writers, path, index));
  }

  synchronized CompletableFuture<Void> applyNextChange(ClientPool writers) {
    lastChange = lastChange.thenCompose(unused -> sendChange(writers));
    return lastChange;
  }

  private synchronized CompletableFuture<Void> sendChange(ClientPool writers) {
    int version = requestedDigests.size() - 1;
    boolean creates = version % 2 == 0;
    int fileIndex = version / 2 + (creates ? fileCount : 0);
    requestedDigests.add(
        requestedDigests.get(version) + (creates ? 1 : -1) * files.hashFile(fileIndex));
    return (creates
            ? files.createFile(writers, path, fileIndex)
            : files.deleteFile(writers, path, fileIndex))
        .thenRun(acknowledgedVersion::incrementAndGet);
  }

  @Override
  public String getPath() {
    return path;
  }

  @Override
  public int getAcknowledgedVersion() {
    return acknowledgedVersion.get();
  }

  @Override
  public synchronized boolean isExpectedDigest(int minVersion, long digest) {
    return requestedDigests.subList(minVersion, requestedDigests.size()).contains(digest);
  }
}
