package io.listguard.verification.scale;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.listguard.client.DeleteMode;
import io.listguard.client.FileInfo;
import io.listguard.client.ListGuardException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/** Mutates and reads a directory, and checks each answer against its {@link DirectoryModel}. */
record CheckedDirectory(ScenarioContext context, DirectoryModel model) {
  /** Creates an authoritative directory with no files yet. */
  static CheckedDirectory createAuthoritative(ScenarioContext context, DirectoryModel model)
      throws ListGuardException {
    context.getClient().createDirectories(model.getPath());
    return new CheckedDirectory(context, model);
  }

  /** Writes every file directly to the store, and waits until the store must show them. */
  static CheckedDirectory createInStore(ScenarioContext context, DirectoryModel model) {
    context.putObjects(
        model.getFileCount(),
        model::getFilePath,
        fileIndex -> model.getContent(fileIndex, (int) model.startMutation(fileIndex)));
    context.waitForLag();
    IntStream.range(0, model.getFileCount()).forEach(model::acknowledgeMutation);
    return new CheckedDirectory(context, model);
  }

  /** Creates the file if it is absent, and otherwise deletes it. */
  CompletableFuture<Void> toggleFile(ClientPool writers, int fileIndex) {
    String path = model.getFilePath(fileIndex);
    long length = model.startMutation(fileIndex);
    CompletableFuture<?> mutation =
        length == DirectoryModel.ABSENT
            ? writers.call(client -> client.deleteAsync(path, DeleteMode.FILE))
            : writers.createFile(path, model.getContent(fileIndex, (int) length));
    return mutation.thenRun(() -> model.acknowledgeMutation(fileIndex));
  }

  /**
   * Toggles the first {@code fileCount} files with all writers, and returns the rate per second.
   */
  @CanIgnoreReturnValue
  double toggleFiles(ClientPool writers, int fileCount) {
    return context.runCalls(
        fileCount, writers.getClientCount(), fileIndex -> toggleFile(writers, fileIndex));
  }

  CompletableFuture<Void> checkListing(ClientPool readers) {
    byte[] minVersions = model.copyAcknowledgedVersions();
    return readers
        .call(client -> client.listAsync(model.getPath()))
        .thenAccept(
            listing -> {
              model.checkListing(minVersions, listing);
              context.incrementCount(ScenarioContext.CHECKED_LISTING_COUNT);
            });
  }

  CompletableFuture<Void> checkLookup(ClientPool readers, int fileIndex) {
    int minVersion = model.getAcknowledgedVersion(fileIndex);
    return readers
        .find(client -> client.lookupAsync(model.getFilePath(fileIndex)))
        .thenAccept(
            file -> {
              long length = file.map(FileInfo::length).orElse(DirectoryModel.ABSENT);
              model.checkFile(fileIndex, minVersion, length);
              context.incrementCount("checked_lookup_count");
            });
  }

  /** Reads a file that has no concurrent mutation. */
  CompletableFuture<Void> checkContent(ClientPool readers, int fileIndex) {
    String path = model.getFilePath(fileIndex);
    int version = model.getAcknowledgedVersion(fileIndex);
    return readers
        .find(client -> client.getAsync(path))
        .thenAccept(
            content -> {
              long length = content.map(bytes -> (long) bytes.length).orElse(DirectoryModel.ABSENT);
              model.checkFile(fileIndex, version, length);
              content.ifPresent(
                  bytes ->
                      context.checkContent(path, model.getContent(fileIndex, bytes.length), bytes));
            });
  }

  int chooseFileIndex() {
    return ThreadLocalRandom.current().nextInt(model.getFileCount());
  }
}
