package io.listguard.server.backup;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.listguard.protocol.wire.BackupHeader;
import io.listguard.protocol.wire.BackupPage;
import io.listguard.protocol.wire.BackupPageRequest;
import io.listguard.protocol.wire.BackupRequest;
import io.listguard.protocol.wire.BackupSlot;
import io.listguard.server.transaction.DirectoryIds;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.GZIPOutputStream;

/**
 * Writes the namespace at one timestamp as a gzip stream of length-delimited records: a header, and
 * then the pages of every directory.
 */
public final class BackupWriter {
  private static final int ENTRIES_PER_PROGRESS_REPORT = 1_000_000;

  private final BackupConnection connection;
  private final OutputStream output;
  private long entryCount;

  private BackupWriter(BackupConnection connection, OutputStream output) {
    this.connection = connection;
    this.output = output;
  }

  /** Returns the number of entries. */
  @CanIgnoreReturnValue
  public static long writeBackup(BackupConnection connection, Path file) throws IOException {
    try (var output =
        new GZIPOutputStream(Files.newOutputStream(file), BackupReader.BUFFER_BYTES)) {
      BackupHeader header =
          connection.sendRequest(BackupRequest.newBuilder().setBeginBackup(true)).getHeader();
      header.writeDelimitedTo(output);
      var writer = new BackupWriter(connection, output);
      var root =
          BackupPageRequest.newBuilder()
              .setTimestamp(header.getTimestamp())
              .setDirectoryId(DirectoryIds.ROOT)
              .build();
      var tasks = new TaskRunner(connection.getExecutor());
      tasks.startTask(() -> writer.copyPage(root));
      tasks.awaitTasks();
      return writer.entryCount;
    }
  }

  private List<TaskRunner.Task> copyPage(BackupPageRequest request) throws IOException {
    BackupPage page =
        connection.sendRequest(BackupRequest.newBuilder().setReadPage(request)).getPage();
    writePage(page);
    List<TaskRunner.Task> next = new ArrayList<>();
    for (BackupSlot slot : page.getSlotsList()) {
      if (slot.getEntry().hasDirectory()) {
        var first =
            BackupPageRequest.newBuilder()
                .setTimestamp(request.getTimestamp())
                .setDirectoryId(slot.getEntry().getDirectory().getDirectoryId())
                .build();
        next.add(() -> copyPage(first));
      }
    }
    // The last task runs first, so a reader has few incomplete directories in memory.
    if (page.hasNextRequest()) {
      next.add(() -> copyPage(page.getNextRequest()));
    }
    return next;
  }

  private synchronized void writePage(BackupPage page) throws IOException {
    page.writeDelimitedTo(output);
    long reportCount = entryCount / ENTRIES_PER_PROGRESS_REPORT;
    entryCount += page.getSlotsList().stream().filter(BackupSlot::hasEntry).count();
    if (entryCount / ENTRIES_PER_PROGRESS_REPORT > reportCount) {
      connection.reportProgress("Read " + entryCount + " entries");
    }
  }
}
