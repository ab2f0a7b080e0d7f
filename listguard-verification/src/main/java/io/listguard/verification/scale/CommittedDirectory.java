package io.listguard.verification.scale;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.listguard.client.ListGuardClient;
import io.listguard.client.ListGuardException;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * A directory of fixed files that one caller renames again and again, alternately out of and into
 * {@code _temporary}. Each rename starts a generation, which has a name of its own.
 */
final class CommittedDirectory {
  private final ScenarioContext context;
  private final String parent;
  private final long digest;
  private final AtomicInteger requestedGeneration = new AtomicInteger();
  private final AtomicInteger acknowledgedGeneration = new AtomicInteger();
  private CompletableFuture<Void> lastRename = completedFuture(null);

  /** Writes the files of generation 0. */
  CommittedDirectory(
      ScenarioContext context, ClientPool writers, String parent, JobFiles files, int fileCount)
      throws ListGuardException {
    this.context = context;
    this.parent = parent;
    digest = files.hashFiles(fileCount);
    context.logProgress("writing " + fileCount + " files under " + parent);
    context.getClient().createDirectories(getPath(0));
    context.runCalls(
        fileCount,
        NightlyWorkload.getPreloadConcurrency(writers),
        fileIndex -> files.createFile(writers, getPath(0), fileIndex));
  }

  private String getPath(int generation) {
    return parent + (generation % 2 == 0 ? "/_temporary" : "") + "/job-" + generation;
  }

  /** Starts a rename once the earlier ones have ended. */
  synchronized CompletableFuture<Void> renameAgain(ClientPool writers) {
    lastRename = lastRename.thenCompose(unused -> sendRename(writers.takeNextClient()));
    return lastRename;
  }

  private CompletableFuture<Void> sendRename(ListGuardClient client) {
    int generation = requestedGeneration.incrementAndGet();
    return client
        .renameAsync(getPath(generation - 1), getPath(generation))
        .thenRun(() -> acknowledgedGeneration.set(generation));
  }

  /** Lists the current name, which may be absent only if a later rename has been requested. */
  CompletableFuture<Void> checkListing(ListGuardClient client) {
    int generation = acknowledgedGeneration.get();
    String path = getPath(generation);
    return ClientPool.toOptional(client.listAsync(path))
        .thenComposeAsync(
            found -> {
              if (found.isEmpty() && requestedGeneration.get() > generation) {
                return checkListing(client);
              }
              ViolationException.checkAnswer(
                  "The digest of " + path,
                  Optional.of(digest),
                  found.map(ListingDigest::hashListing));
              context.incrementCount(ScenarioContext.CHECKED_LISTING_COUNT);
              return completedFuture(null);
            },
            context.getScheduler());
  }

  /** Lists the name that the last acknowledged rename removed. */
  CompletableFuture<Void> checkOldName(ListGuardClient client) {
    String path = getPath(acknowledgedGeneration.get() - 1);
    return ClientPool.toOptional(client.listAsync(path))
        .thenAccept(
            found ->
                ViolationException.checkAnswer(
                    "The existence of " + path, false, found.isPresent()));
  }
}
