package io.listguard.server.namespace;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.listguard.common.Futures;
import io.listguard.protocol.NamespacePath;
import io.listguard.protocol.RequestException;
import io.listguard.protocol.wire.ErrorCode;
import io.listguard.server.index.proto.NamedSlot;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;

/**
 * Refuses a rename that would give a descendant a path which no request can name. A rename must not
 * take time in proportion to its subtree, so only the first pages are read, and only if the path
 * grows by much.
 */
final class PathLengthCheck {
  private static final int MIN_GROWTH_CHARS = 128;
  private static final int PAGE_SIZE = 256;
  private static final int MAX_PAGE_COUNT = 256;

  private record PendingPage(long directoryId, int pathLength, String startAfter) {}

  private final NamespaceService namespace;
  private final long timestamp;
  private final Queue<PendingPage> pages =
      new PriorityQueue<>(Comparator.comparingInt(PendingPage::pathLength).reversed());
  private int pageCount;

  PathLengthCheck(NamespaceService namespace, long timestamp) {
    this.namespace = namespace;
    this.timestamp = timestamp;
  }

  CompletableFuture<Void> checkSteps(List<MutationStep> steps) {
    CompletableFuture<Void> checked = completedFuture(null);
    for (MutationStep step : steps) {
      if (step instanceof MutationStep.Move move
          && move.destination().path().toString().length()
                  - move.source().path().toString().length()
              >= MIN_GROWTH_CHARS) {
        checked =
            checked.thenCompose(
                unused -> checkMove(move.source().path(), move.destination().path()));
      }
    }
    return checked;
  }

  private CompletableFuture<Void> checkMove(NamespacePath source, NamespacePath destination) {
    if (++pageCount > MAX_PAGE_COUNT) {
      return completedFuture(null);
    }
    return namespace
        .getPaths()
        .locate(source, timestamp)
        .thenCompose(
            location -> {
              if (location instanceof Location.Directory found) {
                pages.add(
                    new PendingPage(
                        found.directory().getId(), destination.toString().length(), ""));
              }
              return Futures.repeatWhile(
                  () ->
                      pages.isEmpty() || ++pageCount > MAX_PAGE_COUNT
                          ? completedFuture(false)
                          : checkPage(source, pages.remove()).thenApply(unused -> true));
            });
  }

  private CompletableFuture<Void> checkPage(NamespacePath source, PendingPage page) {
    return namespace
        .getIndex()
        .getDirectories()
        .scanPage(
            page.directoryId(), /* tombstones= */ false, page.startAfter(), PAGE_SIZE, timestamp)
        .thenAccept(
            read -> {
              for (NamedSlot named : read.slots()) {
                int pathLength = page.pathLength() + 1 + named.getName().length();
                if (pathLength > NamespacePath.MAX_PATH_CHARS) {
                  throw new RequestException(
                      ErrorCode.INVALID_ARGUMENT,
                      "The rename would make a path under "
                          + source
                          + " longer than "
                          + NamespacePath.MAX_PATH_CHARS
                          + " characters");
                }
                if (named.getSlot().getEntry().hasDirectory()) {
                  pages.add(
                      new PendingPage(
                          named.getSlot().getEntry().getDirectory().getDirectoryId(),
                          pathLength,
                          ""));
                }
              }
              if (read.resumeAfter() != null) {
                pages.add(
                    new PendingPage(page.directoryId(), page.pathLength(), read.resumeAfter()));
              }
            });
  }
}
