package io.listguard.server.listing;

import com.google.common.primitives.ImmutableLongArray;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;

/**
 * Follows a depth-first traversal, and collects the directories that determine its current page.
 *
 * <p>Invariant: they include each directory that could get a key between the previous page's last
 * key and this page's, even if the traversal had left it before this page started.
 */
final class PageSources {
  /** Stands for a directory to which the store contributes. No directory has this id. */
  static final long STORE = 0;

  private final Deque<Long> openIds = new ArrayDeque<>();

  /** The directories that the traversal has left since its last entry. */
  private final List<Long> leftIds = new ArrayList<>();

  private ImmutableLongArray.Builder pageIds = ImmutableLongArray.builder();

  void enterDirectory(long directoryId) {
    openIds.push(directoryId);
    pageIds.add(directoryId);
  }

  void leaveDirectory() {
    leftIds.add(openIds.pop());
  }

  void recordEntry() {
    leftIds.clear();
  }

  void startNextPage() {
    pageIds = ImmutableLongArray.builder().addAll(openIds);
    pageIds.addAll(leftIds);
  }

  /** Returns nothing if the store contributes to the page. */
  Optional<ImmutableLongArray> findDirectoryIds() {
    ImmutableLongArray ids = pageIds.build().trimmed();
    return ids.contains(STORE) ? Optional.empty() : Optional.of(ids);
  }
}
