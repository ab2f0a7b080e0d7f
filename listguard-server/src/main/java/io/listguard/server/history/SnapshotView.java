package io.listguard.server.history;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Lists;
import io.listguard.protocol.RequestException;
import io.listguard.protocol.wire.DepartedEntry;
import io.listguard.protocol.wire.DirectoryEntry;
import io.listguard.protocol.wire.Entry;
import io.listguard.protocol.wire.ErrorCode;
import io.listguard.protocol.wire.FileEntry;
import io.listguard.protocol.wire.FileLocation;
import io.listguard.protocol.wire.TreeSnapshot;
import io.listguard.server.bucket.rows.ReconcilerKeys;
import io.listguard.server.bucket.rows.RowAddress;
import io.listguard.server.bucket.rows.RowFinder;
import io.listguard.server.index.coordinator.DirectoryRead;
import io.listguard.server.index.coordinator.Index;
import io.listguard.server.index.format.Rows;
import io.listguard.server.index.format.Table;
import io.listguard.server.index.proto.NamedSlot;
import io.listguard.server.index.proto.RowQuery;
import io.listguard.server.namespace.HistoryRows;
import io.listguard.server.namespace.Lineages;
import io.listguard.server.namespace.StoreView;
import io.listguard.server.storage.Row;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads the directories of one snapshot: their present entries that precede it, and those that have
 * departed since. Any {@code timestamp} after the snapshot's creation gives the same result, as
 * long as the snapshot exists after the read.
 */
record SnapshotView(Index index, TreeSnapshot snapshot, long timestamp) {
  private static final int MAX_LOCATION_ATTEMPTS = 20;

  /** An entry of the snapshot. A departed file has the object that it had when it left. */
  record Member(String name, Entry entry, boolean departed) {
    /** Returns the text by which listings are sorted. */
    String toKey() {
      return entry.hasDirectory() ? name + "/" : name;
    }
  }

  /** The members with names up to {@code lastName}, or all that remain if that is null. */
  record Range(Collection<Member> members, @Nullable String lastName) {}

  Entry getRootEntry() {
    return Entry.newBuilder()
        .setModificationTimeMillis(snapshot.getCreationTimeMillis())
        .setDirectory(DirectoryEntry.newBuilder().setDirectoryId(snapshot.getDirectoryId()))
        .build();
  }

  /** Returns the member that {@code names} lead to from the snapshot's root. */
  CompletableFuture<Optional<Member>> findMember(List<String> names) {
    CompletableFuture<Optional<Member>> result =
        completedFuture(Optional.of(new Member(snapshot.getName(), getRootEntry(), false)));
    for (String name : names) {
      result =
          result.thenCompose(
              parent ->
                  parent.isEmpty() || !parent.get().entry().hasDirectory()
                      ? completedFuture(Optional.empty())
                      : readNames(
                              parent.get().entry().getDirectory().getDirectoryId(), List.of(name))
                          .thenApply(members -> members.stream().findFirst()));
    }
    return result;
  }

  CompletableFuture<Collection<Member>> readNames(long directoryId, List<String> names) {
    if (names.isEmpty()) {
      return completedFuture(List.of());
    }
    List<RowQuery> queries =
        Lists.transform(
            names,
            name ->
                RowFinder.createRangeQuery(
                    HistoryRows.newDepartureKey(directoryId, name)
                        .add(snapshot.getGeneration())
                        .build(),
                    HistoryRows.getDepartureEnd(directoryId, name),
                    /* limit= */ 1));
    return index
        .getDirectories()
        .getSlots(directoryId, names, timestamp, timestamp)
        .thenCompose(read -> selectPresent(directoryId, read))
        .thenCombine(
            index.readRows(HistoryRows.getDeparturePartition(directoryId), queries, timestamp),
            (members, results) -> {
              results.forEach(rows -> addDepartures(members, rows));
              return members.values();
            });
  }

  /** Reads about {@code limit} slots and departures whose names follow {@code startAfter}. */
  CompletableFuture<Range> readRange(long directoryId, String startAfter, int limit) {
    CompletableFuture<DirectoryRead> slots =
        index
            .getDirectories()
            .scanPage(directoryId, /* tombstones= */ false, startAfter, limit, timestamp);
    // One name has at most one row for each snapshot, so a full page covers several names.
    int rowLimit = Math.max(limit, 2 * HistoryEditor.MAX_SNAPSHOT_COUNT);
    RowQuery query =
        RowFinder.createRangeQuery(
            HistoryRows.getDepartureEnd(directoryId, startAfter),
            Table.DEPARTED_ENTRY.newKey().add(directoryId).buildPrefixEnd(),
            rowLimit);
    CompletableFuture<List<Row>> departures =
        index
            .readRows(HistoryRows.getDeparturePartition(directoryId), List.of(query), timestamp)
            .thenApply(results -> results.get(0));
    return slots.thenCompose(
        read ->
            selectPresent(directoryId, read)
                .thenCombineAsync(
                    departures,
                    (members, rows) -> {
                      addDepartures(members, rows);
                      String lastName =
                          Stream.of(
                                  read.resumeAfter(),
                                  rows.size() < rowLimit ? null : findLastCompleteName(rows))
                              .filter(Objects::nonNull)
                              .min(Rows::compareText)
                              .orElse(null);
                      return new Range(
                          (lastName == null ? members : members.headMap(lastName, true)).values(),
                          lastName);
                    },
                    index.getScheduler()));
  }

  /** The rows of the last name may continue on the next page. */
  private static String findLastCompleteName(List<Row> rows) {
    List<String> names =
        rows.stream().map(row -> parseDeparture(row).getName()).distinct().toList();
    return names.get(Math.max(0, names.size() - 2));
  }

  private static DepartedEntry parseDeparture(Row row) {
    return Rows.parse(DepartedEntry.parser(), row.value());
  }

  private CompletableFuture<NavigableMap<String, Member>> selectPresent(
      long directoryId, DirectoryRead read) {
    NavigableMap<String, Member> members = new TreeMap<>(Rows::compareText);

    for (NamedSlot named : read.slots()) {
      Entry entry = named.getSlot().getEntry();
      if (named.getSlot().hasEntry() && precedesSnapshot(entry)) {
        members.put(named.getName(), new Member(named.getName(), entry, /* departed= */ false));
      }
    }
    return wasImported(read)
        ? completedFuture(members)
        : requireImportedOrDeleted(directoryId).thenApply(unused -> members);
  }

  private boolean wasImported(DirectoryRead read) {
    return !read.merged() && read.importTimestamp() <= snapshot.getTimestamp();
  }

  /** Only the first shard has the date of the import. The others have that of their split. */
  private CompletableFuture<Void> requireImportedOrDeleted(long directoryId) {
    return index
        .getDirectories()
        .getSlots(directoryId, List.of(), timestamp, timestamp)
        .thenCompose(
            read -> wasImported(read) ? completedFuture(null) : requireDeleted(directoryId));
  }

  /** A directory that was deleted as empty loses its header, and with it the date of its import. */
  private CompletableFuture<Void> requireDeleted(long directoryId) {
    RowAddress link = ReconcilerKeys.locateById(Table.PARENT_LINK, directoryId);
    return index
        .getRow(link.partition(), link.key(), timestamp)
        .thenAccept(
            row -> {
              if (row.isPresent()) {
                throw new RequestException(
                    ErrorCode.INVALID_ARGUMENT,
                    "A directory that was not imported was renamed into %s while its snapshot '%s' was created, so that snapshot is incomplete. Delete it"
                        .formatted(snapshot.getPath(), snapshot.getName()));
              }
            });
  }

  private boolean precedesSnapshot(Entry entry) {
    return Lineages.getLineage(entry).getPlacedGeneration() < snapshot.getGeneration();
  }

  private void addDepartures(Map<String, Member> members, List<Row> rows) {
    for (Row row : rows) {
      DepartedEntry departure = parseDeparture(row);
      if (departure.getGeneration() >= snapshot.getGeneration()
          && precedesSnapshot(departure.getEntry())) {
        members.putIfAbsent(
            departure.getName(),
            new Member(departure.getName(), departure.getEntry(), /* departed= */ true));
      }
    }
  }

  /** Returns the entry of {@code member}, with the object that has its bytes now. */
  CompletableFuture<Entry> locateObject(Member member) {
    // An empty file of a restored snapshot may have neither an id nor an object.
    return member.departed() && member.entry().getFile().getLineage().getFileId() != 0
        ? followFile(member, 0)
        : completedFuture(member.entry());
  }

  private CompletableFuture<Entry> followFile(Member member, int attempt) {
    long fileId = member.entry().getFile().getLineage().getFileId();
    if (attempt == MAX_LOCATION_ATTEMPTS) {
      throw new RequestException(
          ErrorCode.OVERLOADED, "'" + member.name() + "' keeps being renamed; retry later");
    }
    return readLocation(fileId)
        .thenCompose(
            location ->
                readFile(location)
                    .thenCompose(
                        file ->
                            file.getLineage().getFileId() == fileId
                                ? completedFuture(switchToObject(member.entry(), file))
                                : followIfMoved(member, location, attempt)));
  }

  /** After a restore, {@code current} may be another file with the same bytes. */
  private static Entry switchToObject(Entry entry, FileEntry current) {
    Entry.Builder switched = entry.toBuilder();
    switched
        .getFileBuilder()
        .setObjectKey(current.getObjectKey())
        .setObjectEtag(StoreView.getObjectEtag(current));
    return switched.build();
  }

  private CompletableFuture<Entry> followIfMoved(Member member, FileLocation tried, int attempt) {
    return readLocation(member.entry().getFile().getLineage().getFileId())
        .thenCompose(
            location -> {
              if (location.equals(tried)) {
                throw new RequestException(
                    ErrorCode.NOT_FOUND,
                    "The object of '%s' in the snapshot '%s' of %s was deleted or replaced directly in the bucket"
                        .formatted(member.name(), snapshot.getName(), snapshot.getPath()));
              }
              return followFile(member, attempt + 1);
            });
  }

  private CompletableFuture<FileLocation> readLocation(long fileId) {
    int partition = HistoryRows.getLocationPartition(fileId, index.getPartitionCount());
    return index
        .takeTimestamp()
        .thenCompose(now -> index.getRow(partition, HistoryRows.getLocationKey(fileId), now))
        .thenApply(row -> Rows.parse(FileLocation.parser(), row.orElse(null)));
  }

  /** Returns the default instance if there is no file at {@code location}. */
  private CompletableFuture<FileEntry> readFile(FileLocation location) {
    return location.getName().isEmpty()
        ? completedFuture(FileEntry.getDefaultInstance())
        : index
            .takeTimestamp()
            .thenCompose(
                now ->
                    index
                        .getDirectories()
                        .getSlots(location.getDirectoryId(), List.of(location.getName()), now, now))
            .thenApply(read -> read.slots().get(0).getSlot().getEntry().getFile());
  }
}
