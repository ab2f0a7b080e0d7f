package io.listguard.server.namespace;

import com.google.common.collect.ImmutableList;
import io.listguard.protocol.NamespacePath;
import io.listguard.protocol.wire.DirectoryEntry;
import io.listguard.protocol.wire.DirectoryHandle;
import io.listguard.protocol.wire.Entry;
import io.listguard.protocol.wire.FileEntry;
import io.listguard.server.index.format.DirectoryIds;
import java.util.ArrayList;
import java.util.List;

/**
 * A directory that has an entry in the index, as resolved at one timestamp.
 *
 * @param pathIds the ids of the directories on {@code path}, without the root, for the path check
 * @param pathToken changes whenever a directory on {@code path} is renamed
 * @param pathEntries the entries of the same directories
 * @param renameTimeMillis the last rename of one of them, or 0. A retained directory's own move
 *     into {@link #HISTORY} does not count.
 */
public record IndexedDirectory(
    NamespacePath path,
    Entry entry,
    List<Long> pathIds,
    long pathToken,
    List<DirectoryEntry> pathEntries,
    long renameTimeMillis) {

  public static final IndexedDirectory ROOT =
      new IndexedDirectory(
          NamespacePath.ROOT,
          Entry.newBuilder()
              .setDirectory(DirectoryEntry.newBuilder().setDirectoryId(DirectoryIds.ROOT))
              .build(),
          List.of(),
          0,
          List.of(),
          /* renameTimeMillis= */ 0);

  public static final IndexedDirectory HISTORY =
      ROOT.resolveReserved(DirectoryIds.HISTORY_PARENT).resolveReserved(DirectoryIds.HISTORY);

  /** Returns the next directory on the way to {@link NamespacePath#HISTORY}. */
  private IndexedDirectory resolveReserved(long directoryId) {
    return resolveChild(
        NamespacePath.HISTORY.getAncestor(pathIds.size() + 1),
        Entry.newBuilder()
            .setDirectory(DirectoryEntry.newBuilder().setDirectoryId(directoryId))
            .build());
  }

  public long getId() {
    return entry.getDirectory().getDirectoryId();
  }

  /** Returns the subdirectory whose entry at {@code name} is {@code child}. */
  public IndexedDirectory resolveChild(String name, Entry child) {
    return resolveChild(path.resolve(name), child);
  }

  IndexedDirectory resolveChild(NamespacePath childPath, Entry child) {
    DirectoryEntry directory = child.getDirectory();
    return new IndexedDirectory(
        childPath,
        child,
        appendElement(pathIds, directory.getDirectoryId()),
        pathToken + directory.getRenameToken(),
        appendElement(pathEntries, directory),
        addRenameTime(renameTimeMillis, getId(), child));
  }

  /** Returns the {@link #renameTimeMillis} of {@code child}, from that of its parent. */
  static long addRenameTime(long parentMillis, long parentId, Entry child) {
    return parentId == DirectoryIds.HISTORY
        ? 0
        : Math.max(parentMillis, child.getRenameTimeMillis());
  }

  private static <T> List<T> appendElement(List<T> list, T element) {
    return ImmutableList.<T>builderWithExpectedSize(list.size() + 1)
        .addAll(list)
        .add(element)
        .build();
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
   * As {@link RenameDates#findFirstRename}, but a rename does not count if the directory has left
   * the key of {@code file} again since.
   */
  public long getRenameSecond(Entry file) {
    long firstSecond = getRenameDates().findFirstRename(file);
    FileEntry object = file.getFile();

    boolean hasBackingKey =
        firstSecond != 0
            && (object.getRenameEpochSecond() == 0 || object.getRollbackEpochSecond() != 0)
            && isBackingKey(object.getObjectKey());
    return hasBackingKey ? Math.max(firstSecond, getDepartureSecond()) : firstSecond;
  }

  boolean isBackingKey(String key) {
    return key.startsWith(getBackingPrefix()) && key.indexOf('/', getBackingPrefix().length()) < 0;
  }

  /** Returns the date of the last rename that took the directory from its backing prefix, or 0. */
  public long getDepartureSecond() {
    List<Long> departures = listDepartures();
    return departures.isEmpty() ? 0 : departures.get(departures.size() - 1);
  }

  /** Returns the known dates of such renames before {@code second}, ascending. */
  List<Long> findDeparturesBefore(long second) {
    RenameDates dates = getRenameDates();
    return listDepartures().stream()
        .filter(departure -> departure < second && dates.hasPredecessor(departure))
        .toList();
  }

  private List<Long> listDepartures() {
    List<Long> departures = new ArrayList<>();
    long lastRenameSecond = 0;
    String relativePrefix = "";
    for (int i = pathEntries.size() - 1; i >= 0; i--) {
      DirectoryEntry directory = pathEntries.get(i);
      // An ancestor's departure counts only if the path below it has not changed since.
      if (directory.getDepartureEpochSecond() > lastRenameSecond
          && getBackingPrefix().equals(directory.getBackingPrefix() + relativePrefix)) {
        for (long second : directory.getEarlierDepartureEpochSecondsList()) {
          if (second > lastRenameSecond) {
            departures.add(second);
          }
        }
        departures.add(directory.getDepartureEpochSecond());
      }
      lastRenameSecond =
          directory.getRenameEpochSecondsList().stream().reduce(lastRenameSecond, Math::max);
      relativePrefix = path.getNames().get(i) + "/" + relativePrefix;
    }
    return departures;
  }

  public RenameDates getRenameDates() {
    RenameDates dates = RenameDates.NONE;
    for (DirectoryEntry directory : pathEntries) {
      dates = dates.descendTo(directory);
    }
    return dates;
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
