package io.listguard.server.history;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.listguard.common.Futures;
import io.listguard.protocol.NamespacePath;
import io.listguard.protocol.wire.Entry;
import io.listguard.server.index.coordinator.DirectoryRead;
import io.listguard.server.index.coordinator.Index;
import io.listguard.server.index.proto.NamedSlot;
import io.listguard.server.namespace.IndexedDirectory;
import io.listguard.server.namespace.Lineages;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Visits every entry under one directory at one timestamp. It stops at a merged directory. */
final class SubtreeMeter {
  private static final int CONCURRENT_SCAN_COUNT = 32;
  private static final int PAGE_SIZE = 4096;

  /**
   * The totals of a subtree, which are incomplete if {@code mergedPath} is set.
   *
   * @param firstGeneration the lowest of its entries' lineages
   * @param mergedPath a directory that is merged with the store
   */
  record Totals(
      long byteCount, long fileCount, long firstGeneration, @Nullable NamespacePath mergedPath) {}

  private record PendingPage(long directoryId, NamespacePath path, String startAfter) {}

  private final Index index;
  private final boolean readsFiles;
  private final Deque<PendingPage> pages = new ArrayDeque<>();
  private long byteCount;
  private long fileCount;
  private long firstGeneration;
  private @Nullable NamespacePath mergedPath;

  private SubtreeMeter(Index index, IndexedDirectory root, boolean readsFiles) {
    this.index = index;
    this.readsFiles = readsFiles;
    firstGeneration = Lineages.getLineage(root.entry()).getFirstGeneration();
    pages.add(new PendingPage(root.getId(), root.path(), ""));
  }

  /** Reads each page at a new timestamp, so that a subtree of any size can be measured. */
  static CompletableFuture<Totals> measureSubtree(Index index, IndexedDirectory root) {
    return new SubtreeMeter(index, root, /* readsFiles= */ true).run(index::takeTimestamp);
  }

  static CompletableFuture<Optional<NamespacePath>> findMergedDirectory(
      Index index, IndexedDirectory root, long timestamp) {
    return new SubtreeMeter(index, root, /* readsFiles= */ false)
        .run(() -> completedFuture(timestamp))
        .thenApply(totals -> Optional.ofNullable(totals.mergedPath()));
  }

  private CompletableFuture<Totals> run(Supplier<CompletableFuture<Long>> timestamps) {
    return Futures.repeatWhile(() -> timestamps.get().thenCompose(this::visitNextPages))
        .thenApply(unused -> new Totals(byteCount, fileCount, firstGeneration, mergedPath));
  }

  /** Returns whether pages remain. */
  private CompletableFuture<Boolean> visitNextPages(long timestamp) {
    List<PendingPage> taken = new ArrayList<>();
    while (!pages.isEmpty() && taken.size() < CONCURRENT_SCAN_COUNT) {
      taken.add(pages.removeLast());
    }
    return Futures.mapAll(taken, page -> readPage(page, timestamp))
        .thenApplyAsync(
            reads -> {
              for (int i = 0; i < reads.size(); i++) {
                addPage(taken.get(i), reads.get(i));
              }
              return mergedPath == null && !pages.isEmpty();
            },
            index.getScheduler());
  }

  private CompletableFuture<DirectoryRead> readPage(PendingPage page, long timestamp) {
    return readsFiles
        ? index
            .getDirectories()
            .scanPage(
                page.directoryId(),
                /* tombstones= */ false,
                page.startAfter(),
                PAGE_SIZE,
                timestamp)
        : index
            .getDirectories()
            .scanListingPage(
                page.directoryId(),
                /* includeEtags= */ false,
                /* namePrefix= */ "",
                page.startAfter(),
                PAGE_SIZE,
                timestamp);
  }

  private void addPage(PendingPage page, DirectoryRead read) {
    if (read.merged()) {
      mergedPath = page.path();
    }
    for (NamedSlot named : read.slots()) {
      Entry entry = named.getSlot().getEntry();
      if (Lineages.hasLineage(entry)) {
        firstGeneration =
            Math.min(firstGeneration, Lineages.getLineage(entry).getFirstGeneration());
      }
      if (entry.hasDirectory()) {
        pages.add(
            new PendingPage(
                entry.getDirectory().getDirectoryId(), page.path().resolve(named.getName()), ""));
      } else {
        byteCount += entry.getFile().getLength();
        fileCount++;
      }
    }
    String resumeAfter = read.resumeAfter();
    if (resumeAfter != null) {
      pages.add(new PendingPage(page.directoryId(), page.path(), resumeAfter));
    }
  }
}
