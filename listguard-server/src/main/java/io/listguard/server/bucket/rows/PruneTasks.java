package io.listguard.server.bucket.rows;

import io.listguard.server.bucket.proto.SlotTask;
import io.listguard.server.index.format.Compression;
import java.util.Collection;
import java.util.List;

/** The encoding of a task for the tombstones of several names. */
public final class PruneTasks {
  /** The frame of fewer names would be about as large as they are. */
  private static final int MIN_COMPRESSED_NAME_COUNT = 3;

  private PruneTasks() {}

  public static SlotTask createTask(SlotTask.Builder task, Collection<String> names) {
    if (names.size() < MIN_COMPRESSED_NAME_COUNT) {
      return task.addAllDeletedNames(names).build();
    }
    return task.setCompressedNameCount(names.size())
        .setCompressedNames(
            Compression.compressMessage(SlotTask.newBuilder().addAllDeletedNames(names).build()))
        .build();
  }

  /** Returns 0 for any other kind of task. */
  public static int countNames(SlotTask task) {
    return task.getDeletedNamesCount() + task.getCompressedNameCount();
  }

  public static List<String> parseNames(SlotTask task) {
    return task.getCompressedNames().isEmpty()
        ? task.getDeletedNamesList()
        : Compression.parseFrame(SlotTask.parser(), task.getCompressedNames())
            .getDeletedNamesList();
  }
}
