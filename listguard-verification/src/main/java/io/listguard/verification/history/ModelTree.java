package io.listguard.verification.history;

import com.google.common.hash.Hashing;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The state of {@link NamespaceModel}: a sorted map with an undo log and incremental digests. A key
 * is an absolute path, with {@code /} appended for a directory, so key order is listing order.
 */
final class ModelTree {
  /** The value of every directory key. */
  static final Content DIRECTORY = new Content(0, 0);

  private record Change(String key, @Nullable Content previous) {}

  /** Sums of {@link #hashEntry} over a directory's children and over its descendants. */
  private static final class Digests {
    long children;
    long descendants;
  }

  private final NavigableMap<String, Content> entries = new TreeMap<>(ModelTree::compareCodePoints);
  private final Map<String, Digests> digestsByDirectory = new HashMap<>();
  private final List<Change> undoLog = new ArrayList<>();
  private long stateHash;

  ModelTree() {
    entries.put("/", DIRECTORY);
  }

  static long hashEntry(String key, long value) {
    return Hashing.murmur3_128().newHasher().putUnencodedChars(key).putLong(value).hash().asLong();
  }

  /** Code point order, which equals the order of the UTF-8 encodings. */
  private static int compareCodePoints(String left, String right) {
    int commonLength = Math.min(left.length(), right.length());
    for (int i = 0; i < commonLength; i++) {
      if (left.charAt(i) != right.charAt(i)) {
        return Integer.compare(left.codePointAt(i), right.codePointAt(i));
      }
    }
    return Integer.compare(left.length(), right.length());
  }

  @Nullable Content getEntry(String key) {
    return entries.get(key);
  }

  /** Returns a view of everything under {@code directoryKey}. */
  NavigableMap<String, Content> getDescendants(String directoryKey) {
    return entries.subMap(directoryKey, false, getUpperBound(directoryKey), false);
  }

  List<ListedEntry> listEntries(String directoryKey, boolean recursive) {
    NavigableMap<String, Content> descendants = getDescendants(directoryKey);
    List<ListedEntry> listing = new ArrayList<>();
    Map.Entry<String, Content> next = descendants.firstEntry();
    while (next != null) {
      String key = next.getKey();
      var entry = new ListedEntry(key.substring(directoryKey.length()), next.getValue().length());
      listing.add(entry);
      next =
          entry.isDirectory() && !recursive
              ? descendants.ceilingEntry(getUpperBound(key))
              : descendants.higherEntry(key);
    }
    return listing;
  }

  /** Returns the sum of {@code hashEntry(key, length)} over the result of {@link #listEntries}. */
  long getListingDigest(String directoryKey, boolean recursive) {
    Digests digests = getDigests(directoryKey);
    return recursive ? digests.descendants : digests.children;
  }

  long getStateHash() {
    return stateHash;
  }

  /** Sets the entry at {@code key}, or removes it if {@code content} is null. */
  void setEntry(String key, @Nullable Content content) {
    undoLog.add(new Change(key, replaceEntry(key, content)));
  }

  int getSavepoint() {
    return undoLog.size();
  }

  /** Returns the contents that were deleted or overwritten, not moved, since {@code savepoint}. */
  List<Content> findRemovedFiles(int savepoint) {
    List<Change> fileChanges =
        undoLog.subList(savepoint, undoLog.size()).stream()
            .filter(change -> !change.key().endsWith("/"))
            .toList();
    Set<@Nullable Content> retained = new HashSet<>();
    fileChanges.forEach(change -> retained.add(entries.get(change.key())));
    return fileChanges.stream()
        .map(Change::previous)
        .filter(Objects::nonNull)
        .filter(content -> !retained.contains(content))
        .toList();
  }

  void rollBackTo(int savepoint) {
    while (undoLog.size() > savepoint) {
      Change change = undoLog.remove(undoLog.size() - 1);
      replaceEntry(change.key(), change.previous());
    }
  }

  private @Nullable Content replaceEntry(String key, @Nullable Content content) {
    Content previous = content == null ? entries.remove(key) : entries.put(key, content);
    if (previous != null) {
      updateDigests(key, previous, -1);
    }
    if (content != null) {
      updateDigests(key, content, 1);
    }
    return previous;
  }

  private void updateDigests(String key, Content content, int sign) {
    long delta = sign * hashEntry(key, content.length());
    stateHash += delta + sign * hashEntry(key, ~content.seed());
    int parentEnd = key.lastIndexOf('/', key.length() - 2);
    for (int end = parentEnd; end >= 0; end = key.lastIndexOf('/', end - 1)) {
      Digests digests = getDigests(key.substring(0, end + 1));
      digests.descendants += delta;
      if (end == parentEnd) {
        digests.children += delta;
      }
    }
  }

  private Digests getDigests(String directoryKey) {
    return digestsByDirectory.computeIfAbsent(directoryKey, key -> new Digests());
  }

  private static String getUpperBound(String directoryKey) {
    return directoryKey.substring(0, directoryKey.length() - 1) + (char) ('/' + 1);
  }
}
