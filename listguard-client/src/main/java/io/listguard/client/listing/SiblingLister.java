package io.listguard.client.listing;

import io.listguard.common.Futures;
import io.listguard.protocol.listing.ListingEntry;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.IntStream;

/**
 * Lists many sibling directories, and some levels below them, with a recursive listing of their
 * parent. It continues while most of that listing is needed. One request to the index then replaces
 * thousands.
 */
public final class SiblingLister {
  /** With fewer directories, concurrent listings of each take no longer. */
  private static final int MIN_DIRECTORY_COUNT = 16;

  /** The same if their subdirectories are needed too. */
  private static final int MIN_SUBTREE_COUNT = 2;

  private static final int MAX_CONCURRENT_PARENTS = 32;
  private static final int FIRST_PAGE_SIZE = 2000;
  private static final int MAX_PAGE_SIZE = 128_000;

  /** A page with fewer directories has large ones, which the index caches one by one. */
  private static final int MAX_ENTRIES_PER_DIRECTORY = 500;

  /** Reads one page, as {@code ListGuardClient.listPageAsync} does. */
  public interface PageReader {
    CompletableFuture<Listing> readPage(String path, ListOptions options);
  }

  private record OpenDirectory(String path, List<ListingEntry> children) {}

  private final PageReader reader;
  private final String parentPath;
  private final Set<String> names;
  private final int levelCount;
  private final Map<String, List<ListingEntry>> childrenByPath;
  private ListOptions options = ListOptions.RECURSIVE.withPageSize(FIRST_PAGE_SIZE);

  /** The needed directories that contain the last entry or are that entry, outermost first. */
  private final List<OpenDirectory> openDirectories = new ArrayList<>();

  private SiblingLister(
      PageReader reader,
      String parentPath,
      Set<String> names,
      int levelCount,
      Map<String, List<ListingEntry>> childrenByPath) {
    this.reader = reader;
    this.parentPath = parentPath;
    this.names = names;
    this.levelCount = levelCount;
    this.childrenByPath = childrenByPath;
  }

  /**
   * Returns the children of some of the directories at {@code paths}, and of those up to {@code
   * levelCount - 1} levels below them, by the directory's path. A child's name is a path that ends
   * with its own name. The caller lists the other directories itself, which also reports a failure
   * that persists.
   */
  public static CompletableFuture<Map<String, List<ListingEntry>>> listSiblings(
      PageReader reader, Collection<String> paths, int levelCount) {
    Map<String, Set<String>> namesByParent = new LinkedHashMap<>();
    for (String path : paths) {
      int slashIndex = path.lastIndexOf('/');
      namesByParent
          .computeIfAbsent(path.substring(0, slashIndex + 1), unused -> new HashSet<>())
          .add(path.substring(slashIndex + 1));
    }
    Map<String, List<ListingEntry>> childrenByPath = new ConcurrentHashMap<>();
    Queue<SiblingLister> listers = new ConcurrentLinkedQueue<>();
    namesByParent.forEach(
        (parent, names) -> {
          if (names.size() >= (levelCount == 1 ? MIN_DIRECTORY_COUNT : MIN_SUBTREE_COUNT)) {
            listers.add(new SiblingLister(reader, parent, names, levelCount, childrenByPath));
          }
        });
    return Futures.runAll(
            IntStream.range(0, Math.min(listers.size(), MAX_CONCURRENT_PARENTS)).boxed().toList(),
            unused -> Futures.repeatWhile(() -> runNextLister(listers)))
        .thenApply(unused -> childrenByPath);
  }

  private static CompletableFuture<Boolean> runNextLister(Queue<SiblingLister> listers) {
    SiblingLister lister = listers.poll();
    return lister == null
        ? CompletableFuture.completedFuture(false)
        : Futures.repeatWhile(lister::readNextPage).handle((unused, failure) -> true);
  }

  private CompletableFuture<Boolean> readNextPage() {
    String path =
        parentPath.equals("/") ? parentPath : parentPath.substring(0, parentPath.length() - 1);
    return reader.readPage(path, options).thenApplyAsync(this::acceptPage);
  }

  /** Returns whether to read the next page. */
  private boolean acceptPage(Listing page) {
    int neededCount = 0;
    int directoryCount = 0;
    for (ListingEntry entry : page) {
      int depth = countSlashes(entry.name());
      closeDirectories(depth);
      if (depth == 0 ? names.contains(entry.name()) : depth == openDirectories.size()) {
        neededCount++;
        if (depth > 0) {
          openDirectories.get(depth - 1).children().add(entry);
        }
        if (entry.isDirectory() && depth < levelCount) {
          openDirectories.add(new OpenDirectory(parentPath + entry.name(), new ArrayList<>()));
          directoryCount++;
        }
      }
    }
    if (page.getContinuationToken() == null) {
      closeDirectories(0);
      return false;
    }
    options =
        options
            .withContinuationToken(page.getContinuationToken())
            .withPageSize(Math.min(MAX_PAGE_SIZE, 8 * options.pageSize()));
    return 2L * neededCount >= page.getEntryCount()
        && (long) directoryCount * MAX_ENTRIES_PER_DIRECTORY >= neededCount;
  }

  /** Only an entry outside a directory shows that its children are complete. */
  private void closeDirectories(int remainingCount) {
    while (openDirectories.size() > remainingCount) {
      OpenDirectory directory = openDirectories.remove(openDirectories.size() - 1);
      childrenByPath.put(directory.path(), directory.children());
    }
  }

  private static int countSlashes(String name) {
    int count = 0;
    for (int index = name.indexOf('/'); index >= 0; index = name.indexOf('/', index + 1)) {
      count++;
    }
    return count;
  }
}
