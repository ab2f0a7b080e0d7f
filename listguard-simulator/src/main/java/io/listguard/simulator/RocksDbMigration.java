package io.listguard.simulator;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.rocksdb.NativeLibraryLoader;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;

/** Opens the data directory of version 0.1, which kept the histories in RocksDB. */
final class RocksDbMigration {
  private RocksDbMigration() {}

  /** Copies and then deletes the database, if there is one. After a crash it starts again. */
  static void moveHistories(Path directory, SortedRecords destination) throws IOException {
    Path source = directory.resolve("keys");
    Path copied = directory.resolve("copied-keys");
    if (Files.exists(source)) {
      // In the default temporary directory, each killed process would leave a copy of the library.
      NativeLibraryLoader.getInstance().loadLibrary(directory.toAbsolutePath().toString());
      try (RocksDB database = RocksDB.openReadOnly(source.toString());
          RocksIterator rows = database.newIterator()) {
        for (rows.seekToFirst(); rows.isValid(); rows.next()) {
          destination.putValue(rows.key(), rows.value());
        }
        rows.status();
      } catch (RocksDBException e) {
        throw new IOException("Cannot read the database " + source + ": " + e.getMessage(), e);
      }
      Files.move(source, copied);
    }
    if (Files.exists(copied)) {
      MoreFiles.deleteRecursively(copied, RecursiveDeleteOption.ALLOW_INSECURE);
    }
  }
}
