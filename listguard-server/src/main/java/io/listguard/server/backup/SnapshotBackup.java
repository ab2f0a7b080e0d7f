package io.listguard.server.backup;

import io.listguard.protocol.NamespacePath;
import io.listguard.protocol.wire.BackupPage;
import io.listguard.protocol.wire.BackupRequest;
import io.listguard.protocol.wire.DirectoryEntry;
import io.listguard.protocol.wire.RowPage;
import io.listguard.protocol.wire.SnapshotMember;
import io.listguard.protocol.wire.SnapshotPage;
import io.listguard.protocol.wire.TreeSnapshot;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;

/** Writes every entry of each snapshot, with its directories numbered from 1 over all snapshots. */
final class SnapshotBackup {
  interface PageWriter {
    void writePage(BackupPage page) throws IOException;
  }

  private final BackupConnection connection;
  private final PageWriter writer;
  private final AtomicLong lastOrdinal = new AtomicLong();

  SnapshotBackup(BackupConnection connection, PageWriter writer) {
    this.connection = connection;
    this.writer = writer;
  }

  /** A snapshot that is deleted meanwhile gets no final record, and is not restored. */
  void writeSnapshot(TreeSnapshot snapshot) throws IOException {
    var deleted = new AtomicBoolean();
    long ordinal = lastOrdinal.incrementAndGet();
    SnapshotPage first =
        SnapshotPage.newBuilder()
            .setSnapshot(snapshot)
            .setDirectoryId(snapshot.getDirectoryId())
            .setPrefix(NamespacePath.parse(snapshot.getPath()).toPrefix())
            .build();
    var tasks = new TaskRunner(connection.getExecutor());
    tasks.startTask(() -> copyPage(first, ordinal, deleted));
    tasks.awaitTasks();
    if (!deleted.get()) {
      writeRows(
          RowPage.newBuilder().setCompleteSnapshot(snapshot.toBuilder().setDirectoryId(ordinal)));
    }
  }

  private List<TaskRunner.Task> copyPage(SnapshotPage request, long ordinal, AtomicBoolean deleted)
      throws IOException {
    SnapshotPage page =
        connection
            .sendRequest(BackupRequest.newBuilder().setReadSnapshotPage(request))
            .getSnapshotPage();
    if (!page.hasSnapshot()) {
      deleted.set(true);
      return List.of();
    }
    List<TaskRunner.Task> next = new ArrayList<>();
    SnapshotPage.Builder written = page.toBuilder().setDirectoryId(ordinal);
    for (SnapshotMember.Builder member : written.getMembersBuilderList()) {
      if (member.getEntry().hasDirectory()) {
        long childOrdinal = lastOrdinal.incrementAndGet();
        SnapshotPage child =
            request.toBuilder()
                .setDirectoryId(member.getEntry().getDirectory().getDirectoryId())
                .setPrefix(request.getPrefix() + member.getName() + "/")
                .clearLastName()
                .build();
        member
            .getEntryBuilder()
            .setDirectory(DirectoryEntry.newBuilder().setDirectoryId(childOrdinal));
        next.add(() -> copyPage(child, childOrdinal, deleted));
      }
    }
    if (written.getMembersCount() > 0) {
      writeRows(RowPage.newBuilder().setSnapshotPage(written));
    }
    if (!page.getLastName().isEmpty()) {
      next.add(
          () ->
              copyPage(
                  request.toBuilder().setLastName(page.getLastName()).build(), ordinal, deleted));
    }
    return next;
  }

  private void writeRows(RowPage.Builder rows) throws IOException {
    writer.writePage(BackupPage.newBuilder().setRows(rows).build());
  }
}
