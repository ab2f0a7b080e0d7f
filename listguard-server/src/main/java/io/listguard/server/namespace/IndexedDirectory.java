package io.listguard.server.namespace;

import com.google.common.collect.ImmutableList;
import io.listguard.protocol.NamespacePath;
import io.listguard.protocol.wire.DirectoryEntry;
import io.listguard.protocol.wire.DirectoryHandle;
import io.listguard.protocol.wire.Entry;
import io.listguard.server.transaction.DirectoryIds;
import java.util.List;

/**
 * A directory that has an entry in the index, as resolved at one timestamp.
 *
 * @param pathIds the ids of the directories on {@code path}, without the root, for the path check
 * @param pathToken changes whenever a directory on {@code path} is renamed
 */
public record IndexedDirectory(
    NamespacePath path, Entry entry, List<Long> pathIds, long pathToken) {
  public static final IndexedDirectory ROOT =
      new IndexedDirectory(
          NamespacePath.ROOT,
          Entry.newBuilder()
              .setDirectory(DirectoryEntry.newBuilder().setDirectoryId(DirectoryIds.ROOT))
              .build(),
          List.of(),
          0);

  public long getId() {
    return entry.getDirectory().getDirectoryId();
  }

  /** Returns the subdirectory whose entry at {@code name} is {@code child}. */
  public IndexedDirectory resolveChild(String name, Entry child) {
    DirectoryEntry directory = child.getDirectory();
    return new IndexedDirectory(
        path.resolve(name),
        child,
        ImmutableList.<Long>builder().addAll(pathIds).add(directory.getDirectoryId()).build(),
        pathToken + directory.getRenameToken());
  }

  DirectoryHandle.Builder toHandle(long timestamp) {
    return DirectoryHandle.newBuilder()
        .setDirectoryId(getId())
        .setResolvedTimestamp(timestamp)
        .setPathToken(pathToken);
  }

  /** Meaningful only if {@link DirectoryIds#isBacked}. */
  public String getBackingPrefix() {
    return entry.getDirectory().getBackingPrefix();
  }
}
