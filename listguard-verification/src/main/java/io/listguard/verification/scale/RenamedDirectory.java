package io.listguard.verification.scale;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.listguard.client.ListGuardClient;
import io.listguard.client.listing.ListOptions;
import io.listguard.protocol.listing.ListingCursor;
import io.listguard.verification.history.Content;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;

/**
 * Checks the reads of a directory that is the only child of its parent and is renamed once.
 *
 * <p>Every read must show all files under exactly one of the two names, and never the old name once
 * an earlier read has shown the new one or the rename was acknowledged.
 */
final class RenamedDirectory {
  private static final int FILE_LENGTH = 32;
  private static final int READ_CYCLE_LENGTH = 100;

  private final ScenarioContext context;
  private final ClientPool readers;
  private final String parent;
  private final int generation;
  private final int fileCount;
  private final ExpectedListing files;
  private final ExpectedListing treeBeforeRename;
  private final ExpectedListing treeAfterRename;
  private volatile boolean renamed;

  RenamedDirectory(
      ScenarioContext context, ClientPool readers, String parent, int generation, int fileCount) {
    this.context = context;
    this.readers = readers;
    this.parent = parent;
    this.generation = generation;
    this.fileCount = fileCount;
    files = listFiles("", fileCount).build();
    treeBeforeRename = listTree(formatName(generation), fileCount);
    treeAfterRename = listTree(formatName(generation + 1), fileCount);
  }

  private static String formatName(int generation) {
    return "name-" + generation;
  }

  static String getInitialFilePath(String parent, int fileIndex) {
    return getFilePath(parent + "/" + formatName(0), fileIndex);
  }

  static String getFilePath(String directory, int fileIndex) {
    return directory + "/" + DirectoryModel.formatName(fileIndex);
  }

  static byte[] getContent(int fileIndex) {
    return new Content(fileIndex, FILE_LENGTH).toBytes();
  }

  private static ExpectedListing.Builder listFiles(String prefix, int fileCount) {
    var listing = new ExpectedListing.Builder();
    for (int fileIndex = 0; fileIndex < fileCount; fileIndex++) {
      listing.addFile(prefix + DirectoryModel.formatName(fileIndex), FILE_LENGTH);
    }
    return listing;
  }

  private static ExpectedListing listTree(String name, int fileCount) {
    return listFiles(name + "/", fileCount).addDirectory(name).build();
  }

  String getParent() {
    return parent;
  }

  String getSource() {
    return parent + "/" + formatName(generation);
  }

  String getDestination() {
    return parent + "/" + formatName(generation + 1);
  }

  boolean isRenamed() {
    return renamed;
  }

  /** Returns the next rename of the same directory. */
  RenamedDirectory createSuccessor() {
    return new RenamedDirectory(context, readers, parent, generation + 1, fileCount);
  }

  CompletableFuture<Void> startRename(ListGuardClient client) {
    return client.renameAsync(getSource(), getDestination()).thenRun(() -> renamed = true);
  }

  /** Runs each kind of read once, one after the other. */
  void checkEachRead() {
    context.runCalls(5, 1, this::checkRead);
  }

  /** Runs one read of the mix, of which 1% are recursive listings. */
  CompletableFuture<Void> checkRead(int number) {
    if (number % READ_CYCLE_LENGTH == 0) {
      return checkOrder(this::readTree);
    }
    return switch (number % 4) {
      case 0 -> checkOrder(() -> readDirectory(getSource()).thenApply(found -> !found));
      case 1 -> checkOrder(() -> readDirectory(getDestination()));
      case 2 -> checkOrder(this::readParent);
      default -> checkFile(ThreadLocalRandom.current().nextInt(fileCount));
    };
  }

  CompletableFuture<Void> checkFile(int fileIndex) {
    return checkOrder(
        () ->
            readFile(getSource(), fileIndex)
                .thenCompose(found -> found ? completedFuture(false) : readMovedFile(fileIndex)));
  }

  /** {@code read} returns whether it showed the state after the rename. */
  private CompletableFuture<Void> checkOrder(Supplier<CompletableFuture<Boolean>> read) {
    boolean renamedAtStart = renamed;
    return read.get()
        .thenAccept(
            showsRename -> {
              if (showsRename) {
                renamed = true;
              } else if (renamedAtStart) {
                throw ViolationException.forWrongAnswer(
                    "A read shows the state before the rename of "
                        + getSource()
                        + " after it took effect");
              }
            });
  }

  private CompletableFuture<Boolean> readDirectory(String path) {
    return readers
        .find(client -> client.listAsync(path))
        .thenApply(
            found -> {
              found.ifPresent(listing -> context.checkListing(files, path, listing));
              return found.isPresent();
            });
  }

  private CompletableFuture<Boolean> readParent() {
    return listParent(
        ListOptions.CHILDREN,
        new ExpectedListing.Builder().addDirectory(formatName(generation)).build(),
        new ExpectedListing.Builder().addDirectory(formatName(generation + 1)).build());
  }

  private CompletableFuture<Boolean> readTree() {
    return listParent(ListOptions.RECURSIVE, treeBeforeRename, treeAfterRename);
  }

  private CompletableFuture<Boolean> listParent(
      ListOptions options, ExpectedListing beforeRename, ExpectedListing afterRename) {
    return readers
        .call(client -> client.listAsync(parent, options))
        .thenApply(
            listing -> {
              ListingCursor cursor = listing.openCursor();
              boolean showsRename =
                  cursor.advance() && cursor.getName().equals(formatName(generation + 1));
              context.checkListing(showsRename ? afterRename : beforeRename, parent, listing);
              return showsRename;
            });
  }

  private CompletableFuture<Boolean> readFile(String directory, int fileIndex) {
    String path = getFilePath(directory, fileIndex);
    return readers
        .find(client -> client.getAsync(path))
        .thenApply(
            found -> {
              found.ifPresent(bytes -> context.checkContent(path, getContent(fileIndex), bytes));
              return found.isPresent();
            });
  }

  private CompletableFuture<Boolean> readMovedFile(int fileIndex) {
    return readFile(getDestination(), fileIndex)
        .thenApply(
            found -> {
              if (!found) {
                throw ViolationException.forWrongAnswer(
                    getFilePath(getSource(), fileIndex) + " is under neither name");
              }
              return true;
            });
  }
}
