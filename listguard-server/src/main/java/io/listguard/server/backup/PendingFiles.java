package io.listguard.server.backup;

import io.listguard.protocol.NamespacePath;
import io.listguard.protocol.wire.BackupSlot;
import io.listguard.protocol.wire.Entry;
import io.listguard.protocol.wire.FileEntry;
import io.listguard.server.index.format.DirectoryIds;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BiConsumer;

/** The files of a backup whose objects were not at their natural keys. */
final class PendingFiles {
  private PendingFiles() {}

  /** Passes the natural key and the entry of each to {@code visitor}. */
  static void visitFiles(Path file, BiConsumer<String, FileEntry> visitor) throws IOException {
    Map<Long, String> prefixes =
        new HashMap<>(
            Map.of(DirectoryIds.ROOT, "", DirectoryIds.HISTORY, NamespacePath.HISTORY.toPrefix()));
    BackupReader.readFile(
        file,
        page -> {
          for (BackupSlot slot : page.getSlotsList()) {
            String key = prefixes.get(page.getDirectoryId()) + slot.getName();
            Entry entry = slot.getEntry();
            if (entry.hasDirectory()) {
              prefixes.put(entry.getDirectory().getDirectoryId(), key + "/");
            } else if (entry.hasFile() && !entry.getFile().getObjectKey().equals(key)) {
              visitor.accept(key, entry.getFile());
            }
          }
        });
  }
}
