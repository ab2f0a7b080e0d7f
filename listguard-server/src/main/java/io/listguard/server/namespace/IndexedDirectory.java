package io.listguard.server.namespace;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Lists;
import io.listguard.protocol.NamespacePath;
import io.listguard.protocol.wire.DirectoryEntry;
import io.listguard.protocol.wire.DirectoryHandle;
import io.listguard.protocol.wire.Entry;
import io.listguard.server.transaction.DirectoryIds;
import java.util.ArrayList;
import java.util.List;

/**
 * A directory that has an entry in the index, as resolved at one timestamp.
 *
 * @param pathIds the ids of the directories on {@code path}, without the root, for the path check
 * @param pathToken changes whenever a directory on {@code path} is renamed
 * @param pathEntries the entries of the same directories
 */
public record IndexedDirectory(
    NamespacePath path,
    Entry entry,
    List<Long> pathIds,
    long pathToken,
    List<DirectoryEntry> pathEntries) {
  private static final int MAX_RENAME_COUNT = 8;

  public static final IndexedDirectory ROOT =
      new IndexedDirectory(
          NamespacePath.ROOT,
          Entry.newBuilder()
              .setDirectory(DirectoryEntry.newBuilder().setDirectoryId(DirectoryIds.ROOT))
              .build(),
          List.of(),
          0,
          List.of());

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
        ImmutableList.<DirectoryEntry>builder().addAll(pathEntries).add(directory).build());
  }

  /**
   * Returns the latest date of an object in the directory, if it has left its backing prefix, or
   * else {@link StoreRecords#NO_CUTOFF}.
   */
  public long getCutoffSecond() {
    long second = StoreRecords.NO_CUTOFF;
    for (DirectoryEntry directory : pathEntries) {
      second = inheritCutoff(second, directory);
    }
    return second;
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
    long inherited = inheritCutoff(getCutoffSecond(), child);
    return inherited == StoreRecords.NO_CUTOFF ? second : inherited;
  }

  /**
   * Returns the date of the first rename that took {@code file}, a child, away from its object's
   * key, or 0.
   */
  public long getRenameSecond(Entry file) {
    if (file.getFile().getRenameEpochSecond() != 0) {
      return file.getFile().getRenameEpochSecond();
    }
    long objectSecond = StoreView.getObjectSecond(file);
    return listRenameSeconds().stream()
        .filter(second -> second >= objectSecond)
        .findFirst()
        .orElse(0L);
  }

  /**
   * Returns the dates of the last renames that changed this directory's path, and then {@code
   * second}.
   */
  List<Long> appendRenameSecond(long second) {
    List<Long> seconds = listRenameSeconds();
    seconds.add(second);
    return seconds.subList(Math.max(0, seconds.size() - MAX_RENAME_COUNT), seconds.size());
  }

  /** An ancestor's rename counts only if it followed the last rename of each directory below it. */
  private List<Long> listRenameSeconds() {
    List<Long> seconds = new ArrayList<>();
    for (DirectoryEntry directory : Lists.reverse(pathEntries)) {
      for (long second : directory.getRenameEpochSecondsList()) {
        if (seconds.isEmpty() || second > seconds.get(seconds.size() - 1)) {
          seconds.add(second);
        }
      }
    }
    return seconds;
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
