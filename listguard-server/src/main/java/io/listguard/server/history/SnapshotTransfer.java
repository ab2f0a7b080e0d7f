package io.listguard.server.history;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.base.Strings;
import com.google.common.hash.Hashing;
import io.listguard.common.Futures;
import io.listguard.protocol.NamespacePath;
import io.listguard.protocol.RequestException;
import io.listguard.protocol.wire.DepartedEntry;
import io.listguard.protocol.wire.DirectoryEntry;
import io.listguard.protocol.wire.Entry;
import io.listguard.protocol.wire.ErrorCode;
import io.listguard.protocol.wire.FileEntry;
import io.listguard.protocol.wire.Lineage;
import io.listguard.protocol.wire.SnapshotMember;
import io.listguard.protocol.wire.SnapshotPage;
import io.listguard.protocol.wire.TreeSnapshot;
import io.listguard.server.index.coordinator.Index;
import io.listguard.server.index.coordinator.Transaction;
import io.listguard.server.index.format.DirectoryIds;
import io.listguard.server.index.format.SlotKey;
import io.listguard.server.namespace.HistoryRows;
import io.listguard.server.namespace.Lineages;
import io.listguard.server.namespace.Location;
import io.listguard.server.namespace.NamespaceService;
import io.listguard.server.namespace.StoreView;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * Reads snapshots for a backup, and writes them in a restore, which changes every directory id. A
 * restored snapshot has directories of its own, without slots, and all its entries are departed.
 *
 * <p>Invariant: a restored file is bound to an entry with its length and ETag, under a tracked path
 * or in a removal that the caller then marks with the snapshot. Each write can be repeated.
 */
public record SnapshotTransfer(NamespaceService namespace) {
  private static final int PAGE_SIZE = 1024;

  /** Above that of {@link DirectoryIds#HISTORY}, and so of every allocated number. */
  private static final long FIRST_DIRECTORY_NUMBER = 1L << 51;

  /** Returns a page without a snapshot if that has been deleted. */
  public CompletableFuture<SnapshotPage> readPage(SnapshotPage request) {
    Index index = namespace.getIndex();
    return index
        .takeTimestamp()
        .thenCompose(
            now -> readMembers(new SnapshotView(index, request.getSnapshot(), now), request))
        .thenCompose(
            page ->
                namespace
                    .getHistory()
                    .readCurrentTable()
                    .thenApply(
                        table ->
                            table
                                    .selectLiveGenerations(
                                        List.of(request.getSnapshot().getGeneration()))
                                    .isEmpty()
                                ? SnapshotPage.getDefaultInstance()
                                : page));
  }

  private static CompletableFuture<SnapshotPage> readMembers(
      SnapshotView view, SnapshotPage request) {
    return view.readRange(request.getDirectoryId(), request.getLastName(), PAGE_SIZE)
        .thenCompose(
            range ->
                Futures.mapAll(range.members(), member -> describeMember(view, member))
                    .thenApply(
                        members ->
                            request.toBuilder()
                                .addAllMembers(members)
                                .setLastName(Strings.nullToEmpty(range.lastName()))
                                .build()));
  }

  /** A file whose object is lost must not fail the backup. Its restore reports the snapshot. */
  private static CompletableFuture<SnapshotMember> describeMember(
      SnapshotView view, SnapshotView.Member member) {
    CompletableFuture<Entry> located = view.locateObject(member);
    return Futures.recover(
            located,
            RequestException.class,
            failure ->
                failure.getCode() == ErrorCode.NOT_FOUND
                    ? completedFuture(member.entry())
                    : located)
        .thenApply(
            entry -> SnapshotMember.newBuilder().setName(member.name()).setEntry(entry).build());
  }

  /** Returns the id of the directory that a backup has numbered {@code ordinal}. */
  static long toDirectoryId(long ordinal, int partitionCount) {
    return DirectoryIds.create(
        FIRST_DIRECTORY_NUMBER + ordinal,
        /* backed= */ false,
        Math.floorMod(ordinal, partitionCount));
  }

  /**
   * Returns the page with the path of each file's entry. If a file has none, it writes nothing, and
   * returns only such files, without a snapshot.
   */
  public CompletableFuture<SnapshotPage> writePage(
      SnapshotPage page, Consumer<Transaction> precondition) {
    Index index = namespace.getIndex();
    return index
        .takeTimestamp()
        .thenCompose(
            now ->
                Futures.mapAll(
                    page.getMembersList(), member -> findFile(page.getSnapshot(), member, now)))
        .thenComposeAsync(
            files -> {
              var missing = SnapshotPage.newBuilder();
              for (int i = 0; i < files.size(); i++) {
                if (files.get(i).isEmpty()
                    && page.getMembers(i).getEntry().getFile().getLength() > 0) {
                  missing.addMembers(page.getMembers(i));
                }
              }
              if (missing.getMembersCount() > 0) {
                return completedFuture(missing.build());
              }
              Transaction transaction = index.beginTransaction();
              precondition.accept(transaction);
              var result = SnapshotPage.newBuilder();
              for (int i = 0; i < files.size(); i++) {
                SnapshotMember member = page.getMembers(i);
                Optional<Location.File> file = files.get(i);

                writeMember(transaction, page, member, file);
                file.ifPresent(
                    found ->
                        result
                            .addMembersBuilder()
                            .addCandidatePaths(found.position().toPath().toString()));
              }
              return transaction
                  .commit()
                  .thenApply(unused -> result.setSnapshot(page.getSnapshot()).build());
            },
            index.getScheduler());
  }

  /**
   * Of several files with the same bytes, it prefers the unchanged one and then a retained one. Any
   * other may be an overwrite with other attributes.
   */
  private CompletableFuture<Optional<Location.File>> findFile(
      TreeSnapshot snapshot, SnapshotMember member, long timestamp) {
    List<NamespacePath> paths =
        member.getCandidatePathsList().stream()
            .map(NamespacePath::parseInternal)
            .filter(
                path ->
                    path.startsWith(NamespacePath.HISTORY)
                        || snapshot.getTrackedPathsList().stream()
                            .map(NamespacePath::parse)
                            .anyMatch(path::startsWith))
            .toList();
    Entry expected = member.getEntry();
    Comparator<Location.File> preference =
        Comparator.comparing(
                (Location.File file) ->
                    file.slot().getEntry().getModificationTimeMillis()
                        != expected.getModificationTimeMillis())
            .thenComparing(file -> !file.position().toPath().startsWith(NamespacePath.HISTORY));
    return Futures.mapAll(paths, path -> namespace.getPaths().locate(path, timestamp))
        .thenApply(
            locations ->
                locations.stream()
                    .flatMap(location -> selectMatch(location, expected.getFile()).stream())
                    .min(preference));
  }

  private static Optional<Location.File> selectMatch(Location location, FileEntry expected) {
    if (location instanceof Location.File found) {
      FileEntry file = found.slot().getEntry().getFile();
      if (file.getLength() == expected.getLength()
          && List.of(expected.getEtag(), StoreView.getObjectEtag(expected))
              .contains(file.getEtag())) {
        return Optional.of(found);
      }
    }
    return Optional.empty();
  }

  private void writeMember(
      Transaction transaction,
      SnapshotPage page,
      SnapshotMember member,
      Optional<Location.File> file) {
    int partitionCount = namespace.getIndex().getPartitionCount();
    long generation = page.getSnapshot().getGeneration();
    Entry.Builder entry = member.getEntry().toBuilder();
    if (entry.hasDirectory()) {
      entry.setDirectory(
          DirectoryEntry.newBuilder()
              .setDirectoryId(
                  toDirectoryId(entry.getDirectory().getDirectoryId(), partitionCount)));
    } else {
      entry.getFileBuilder().clearObjectKey().clearObjectEtag().clearLineage();
      file.ifPresent(
          found -> entry.getFileBuilder().setLineage(bindFile(transaction, found, page)));
    }
    HistoryRows.putDeparture(
        transaction,
        DepartedEntry.newBuilder()
            .setDirectoryId(toDirectoryId(page.getDirectoryId(), partitionCount))
            .setName(member.getName())
            .setGeneration(generation)
            .setEntry(entry)
            .addSnapshotGenerations(generation)
            .build());
  }

  /** The id follows from the slot, so every snapshot and every attempt gives a file the same. */
  private static Lineage.Builder bindFile(
      Transaction transaction, Location.File file, SnapshotPage page) {
    SlotKey slot = file.position().toSlotKey();
    long hash = Hashing.sha256().hashString(slot.directoryId() + "/" + slot.name(), UTF_8).asLong();
    var lineage =
        Lineage.newBuilder()
            .setFileId(HistoryRows.createFileId(hash, DirectoryIds.getLinkPartition(hash)));
    transaction.requireVersion(slot, file.slot().getVersion());
    transaction.putEntry(slot, Lineages.withLineage(file.slot().getEntry(), lineage));
    HistoryRows.putLocation(
        transaction,
        lineage.getFileId(),
        slot,
        page.getRestoredGenerationsList(),
        /* timestamp= */ 0);
    return lineage;
  }
}
