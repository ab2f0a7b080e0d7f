package io.listguard.server.namespace;

import io.listguard.protocol.wire.Entry;
import io.listguard.protocol.wire.FileEntry;

/**
 * The store's dates between a file's rename away from its object's key and its return. A direct
 * write of that time is no version of the file. Several absences count as one that spans them.
 *
 * @param startSecond exclusive
 * @param endSecond inclusive
 */
public record KeyAbsence(long startSecond, long endSecond) {
  private static final KeyAbsence NONE = new KeyAbsence(0, 0);

  /** Returns the absence of the file {@code entry} that has ended, and is not recorded as past. */
  public static KeyAbsence find(Position position, Entry entry) {
    FileEntry file = entry.getFile();
    long ownSecond = file.getRenameEpochSecond();
    KeyAbsence stored =
        ownSecond == 0
            ? NONE
            : new KeyAbsence(file.getAbsenceStartEpochSecond(), file.getAbsenceEndEpochSecond());
    long renameSecond = position.parent().getRenameSecond(entry);
    boolean atKey = position.hasKey(file.getObjectKey());
    if (renameSecond == 0 || (!atKey && ownSecond != 0 && file.getRollbackEpochSecond() == 0)) {
      return stored;
    }
    RenameDates dates = position.parent().getRenameDates();
    long firstSecond = ownSecond == 0 ? dates.findFirstRename(entry) : ownSecond;
    long startSecond = stored.equals(NONE) ? firstSecond : stored.startSecond();
    long endSecond =
        dates.seconds().stream()
            .filter(second -> atKey || second < renameSecond)
            .reduce(ownSecond == 0 ? 0 : file.getRollbackEpochSecond(), Math::max);
    return startSecond < endSecond ? new KeyAbsence(startSecond, endSecond) : stored;
  }

  public boolean contains(long second) {
    return startSecond < second && second <= endSecond;
  }

  public void writeTo(FileEntry.Builder file) {
    file.setAbsenceStartEpochSecond(startSecond).setAbsenceEndEpochSecond(endSecond);
  }
}
