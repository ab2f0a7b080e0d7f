package io.listguard.server.namespace;

import com.google.common.collect.ImmutableList;
import io.listguard.protocol.NamespacePath;
import io.listguard.protocol.wire.DirectoryEntry;
import io.listguard.protocol.wire.DirectoryHandle;
import io.listguard.protocol.wire.Entry;
import io.listguard.protocol.wire.FileEntry;
import io.listguard.server.transaction.DirectoryIds;
import java.util.List;

/**
 * A directory that has an entry in the index, as resolved at one timestamp.
 *
 * @param pathIds the ids of the directories on {@code path}, without the root, for the path check
 * @param pathToken changes whenever a directory on {@code path} is renamed
 * @param cutoffSecond objects that the store dates later are not in the directory, because it had
 *     left its backing prefix by then; or {@link StoreRecords#NO_CUTOFF}
 * @param renameSecond the store's date of the last rename of a directory on {@code path}, or 0
 */
public record IndexedDirectory(
    NamespacePath path,
    Entry entry,
    List<Long> pathIds,
    long pathToken,
    long cutoffSecond,
    long renameSecond) {
  public static final IndexedDirectory ROOT =
      new IndexedDirectory(
          NamespacePath.ROOT,
          Entry.newBuilder()
              .setDirectory(DirectoryEntry.newBuilder().setDirectoryId(DirectoryIds.ROOT))
              .build(),
          List.of(),
          0,
          StoreRecords.NO_CUTOFF,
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
        pathToken + directory.getRenameToken(),
        inheritCutoff(cutoffSecond, directory),
        Math.max(renameSecond, directory.getRenameEpochSecond()));
  }

  /** Returns the cutoff of {@code directory}, given that of its parent. */
  public static long inheritCutoff(long parentCutoffSecond, DirectoryEntry directory) {
    return directory.getCutoffEpochSecond() == StoreRecords.NO_CUTOFF
        ? parentCutoffSecond
        : directory.getCutoffEpochSecond();
  }

  /**
   * Returns the cutoff of the subdirectory {@code child} if it is renamed or deleted at {@code
   * second}.
   */
  public long getCutoffAfterRemoval(DirectoryEntry child, long second) {
    long inherited = inheritCutoff(cutoffSecond, child);
    return inherited == StoreRecords.NO_CUTOFF ? second : inherited;
  }

  /**
   * Returns the date of the rename that took {@code file}, a child, away from its object's key, or
   * 0.
   */
  public long getRenameSecond(FileEntry file) {
    return file.getRenameEpochSecond() == 0 ? renameSecond : file.getRenameEpochSecond();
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
