package io.listguard.server.backup;

import io.listguard.objectstore.ListPage;
import io.listguard.objectstore.ListRequest;
import io.listguard.objectstore.ObjectSummary;
import io.listguard.protocol.DirectoryMarkers;
import io.listguard.server.bucket.read.StoreProbe;
import io.listguard.server.namespace.StoreRecords;
import io.listguard.server.namespace.StoreView;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Finds the objects that a directory of the same name hides, under the prefixes that a restore
 * leaves to the store. Such an object can be the only copy of a file whose rename was pending.
 */
record ShadowedObjectScanner(BucketContents bucket) {
  /**
   * Records the shadowed objects of one level as unreferenced, and returns the prefixes of its
   * subdirectories. The level's other objects are not kept in memory.
   */
  List<String> scanLevel(String prefix) throws IOException {
    Set<String> subdirectoryKeys = new LinkedHashSet<>();
    Map<String, ObjectSummary> candidates = new HashMap<>();
    List<ObjectSummary> conflicting = new ArrayList<>();
    bucket.visitPages(
        ListRequest.ofDirectory(prefix),
        page -> {
          page.objects().forEach(object -> candidates.put(object.key(), object));
          for (String key : getDirectoryKeys(prefix, page)) {
            subdirectoryKeys.add(key);
            Optional.ofNullable(candidates.remove(key)).ifPresent(conflicting::add);
          }
          // Every key between a file's and its directory's starts with the file's.
          String lastKey = StoreProbe.getLastKey(page);
          candidates.keySet().removeIf(key -> !lastKey.isEmpty() && !lastKey.startsWith(key));
          return true;
        });

    for (ObjectSummary object : conflicting) {
      addIfShadowed(object);
    }
    return subdirectoryKeys.stream().map(key -> key + "/").toList();
  }

  /** Records {@code object} as unreferenced if a listing would show a directory in its place. */
  void addIfShadowed(ObjectSummary object) throws IOException {
    if (isShown(object) && hasShownDirectory(object.key())) {
      bucket.addUnreferenced(object);
    }
  }

  private static List<String> getDirectoryKeys(String prefix, ListPage page) {
    return StoreView.getChildren(prefix, page).entrySet().stream()
        .filter(child -> child.getValue().hasDirectory())
        .map(child -> prefix + child.getKey())
        .toList();
  }

  private boolean isShown(ObjectSummary object) {
    return !bucket.isRetained(object, StoreRecords.NO_CUTOFF);
  }

  /** A store can list a common prefix whose objects were all deleted. */
  private boolean hasShownDirectory(String key) throws IOException {
    return hasShownObject(key + "/") || hasShownObject(key + DirectoryMarkers.LEGACY_SUFFIX);
  }

  private boolean hasShownObject(String prefix) throws IOException {
    var found = new AtomicBoolean();
    bucket.visitPages(
        ListRequest.ofPrefix(prefix),
        page -> {
          found.set(page.objects().stream().anyMatch(this::isShown));
          return !found.get();
        });
    return found.get();
  }
}
