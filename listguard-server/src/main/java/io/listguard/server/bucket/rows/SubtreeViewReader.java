package io.listguard.server.bucket.rows;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Multimap;
import com.google.common.collect.MultimapBuilder;
import io.listguard.protocol.NamespacePath;
import io.listguard.protocol.wire.Entry;
import io.listguard.server.index.coordinator.DirectoryRead;
import io.listguard.server.index.proto.NamedSlot;
import io.listguard.server.namespace.IndexedDirectory;
import io.listguard.server.namespace.Location;
import io.listguard.server.namespace.NamespaceService;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Reads the directories and slots that some natural keys name, one level at a time. */
public record SubtreeViewReader(NamespaceService namespace) {
  /**
   * Returns the indexed parent directories of {@code objectKeys} by prefix, each with the slots of
   * its keys, at one new timestamp. The future completes on the scheduler.
   */
  public CompletableFuture<Map<String, DirectoryView>> readParents(Collection<String> objectKeys) {
    String rootPrefix = SubtreeRows.getRootPrefix(objectKeys);
    Multimap<String, String> namesByPrefix =
        MultimapBuilder.hashKeys().linkedHashSetValues().build();
    for (String key : objectKeys) {
      // The key of a marker ends in a slash, and names no slot of its own directory.
      for (int start = rootPrefix.length(); start < key.length(); ) {
        int slashIndex = key.indexOf('/', start);
        int end = slashIndex < 0 ? key.length() : slashIndex;
        namesByPrefix.put(key.substring(0, start), key.substring(start, end));
        start = end + 1;
      }
    }
    Map<String, DirectoryView> views = new HashMap<>();
    return namespace
        .getIndex()
        .takeTimestamp()
        .thenCompose(
            timestamp ->
                namespace
                    .getPaths()
                    .locate(NamespacePath.parseInternal("/" + rootPrefix), timestamp)
                    .thenCompose(
                        root ->
                            root instanceof Location.Directory found
                                ? readLevel(
                                    Map.of(rootPrefix, found.directory()),
                                    namesByPrefix,
                                    timestamp,
                                    views)
                                : completedFuture(null)))
        .thenApplyAsync(unused -> views, namespace.getIndex().getScheduler());
  }

  private CompletableFuture<Void> readLevel(
      Map<String, IndexedDirectory> directories,
      Multimap<String, String> namesByPrefix,
      long timestamp,
      Map<String, DirectoryView> views) {
    if (directories.isEmpty()) {
      return completedFuture(null);
    }
    Map<Long, Collection<String>> namesById = new LinkedHashMap<>();
    directories.forEach(
        (prefix, directory) -> namesById.put(directory.getId(), namesByPrefix.get(prefix)));
    return namespace
        .getIndex()
        .getDirectories()
        .getShardBatches()
        .getSlots(namesById, timestamp)
        .thenCompose(
            reads -> {
              Map<String, IndexedDirectory> children = new LinkedHashMap<>();
              directories.forEach(
                  (prefix, directory) -> {
                    DirectoryRead read = requireNonNull(reads.get(directory.getId()));
                    views.put(prefix, DirectoryView.of(directory, read, timestamp));
                    for (NamedSlot named : read.slots()) {
                      Entry entry = named.getSlot().getEntry();
                      if (entry.hasDirectory()) {
                        children.put(
                            prefix + named.getName() + "/",
                            directory.resolveChild(named.getName(), entry));
                      }
                    }
                  });
              return readLevel(children, namesByPrefix, timestamp, views);
            });
  }
}
