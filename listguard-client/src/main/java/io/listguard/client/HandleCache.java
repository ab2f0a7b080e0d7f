package io.listguard.client;

import io.listguard.protocol.NamespacePath;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Recently resolved directories. A stale entry costs a retry, because the index checks each use.
 */
final class HandleCache {
  private static final int MAX_ENTRY_COUNT = 16_384;

  private final TreeMap<String, ResolvedDirectory> entries = new TreeMap<>();

  @Nullable ResolvedDirectory get(NamespacePath path) {
    String key = path.toString();
    synchronized (this) {
      return entries.get(key);
    }
  }

  ResolvedDirectory add(ResolvedDirectory directory) {
    String key = directory.path().toString();
    synchronized (this) {
      if (entries.size() == MAX_ENTRY_COUNT) {
        entries.clear();
      }
      entries.put(key, directory);
    }
    return directory;
  }

  /** Removes {@code path}, and the paths under it unless it is the root. */
  synchronized void removeSubtree(String path) {
    entries.remove(path);
    entries.subMap(path + '/', path + (char) ('/' + 1)).clear();
  }
}
