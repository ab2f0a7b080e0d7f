package io.listguard.server.history;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Maps;
import com.google.common.hash.Hashing;
import io.listguard.common.Futures;
import io.listguard.protocol.NamespacePath;
import io.listguard.protocol.RequestException;
import io.listguard.protocol.rpc.RpcMessage;
import io.listguard.protocol.wire.DirectoryEntry;
import io.listguard.protocol.wire.Entry;
import io.listguard.protocol.wire.ErrorCode;
import io.listguard.protocol.wire.ListContinuation;
import io.listguard.protocol.wire.ListRequest;
import io.listguard.protocol.wire.ListResponse;
import io.listguard.protocol.wire.TreeSnapshot;
import io.listguard.server.index.format.Rows;
import io.listguard.server.listing.ListingReplies;
import io.listguard.server.namespace.HistoryTable;
import io.listguard.server.namespace.NamespaceErrors;
import io.listguard.server.namespace.NamespaceService;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.function.Supplier;

/**
 * Answers the lookups and listings at and under {@code PATH/.snapshot}, for each path that has a
 * snapshot. Any other request goes to the caller's {@code ordinaryRead}.
 */
public record SnapshotService(NamespaceService namespace, long incarnation) {
  /**
   * A path in the {@code .snapshot} directory of {@code snapshots}.
   *
   * @param names those after {@code .snapshot}
   */
  private record Target(
      NamespacePath path,
      Map<String, TreeSnapshot> snapshots,
      List<String> names,
      long timestamp) {}

  public CompletableFuture<Entry> lookUp(
      NamespacePath path, Supplier<CompletableFuture<Entry>> ordinaryRead) {
    return route(path.toString(), this::lookUp, ordinaryRead);
  }

  public CompletableFuture<RpcMessage<ListResponse>> list(
      ListRequest request, Supplier<CompletableFuture<RpcMessage<ListResponse>>> ordinaryRead) {
    return route(request.getPath(), target -> list(target, request), ordinaryRead);
  }

  /** Refuses the handle of a directory in a snapshot, and so every mutation in it. */
  public <T> CompletableFuture<T> resolve(
      String path, Supplier<CompletableFuture<T>> ordinaryRead) {
    return route(
        path,
        target -> CompletableFuture.failedFuture(HistoryTable.createReadOnlyError(target.path())),
        ordinaryRead);
  }

  private <T> CompletableFuture<T> route(
      String pathText,
      Function<Target, CompletableFuture<T>> snapshotRead,
      Supplier<CompletableFuture<T>> ordinaryRead) {
    if (!HistoryTable.mayBeInSnapshot(pathText)) {
      return ordinaryRead.get();
    }
    NamespacePath path = NamespacePath.parse(pathText);
    return namespace
        .getIndex()
        .takeTimestamp()
        .thenCompose(
            timestamp ->
                namespace
                    .getHistory()
                    .readTable(timestamp)
                    .thenApply(table -> findTarget(table, path)))
        .thenCompose(
            found ->
                found.isEmpty()
                    ? ordinaryRead.get()
                    // The table may be later than the first timestamp.
                    : namespace
                        .getIndex()
                        .takeTimestamp()
                        .thenCompose(
                            now -> readWhileUnchanged(found.get().apply(now), snapshotRead)));
  }

  private static Optional<LongFunction<Target>> findTarget(HistoryTable table, NamespacePath path) {
    return table
        .findSnapshotOwner(path)
        .map(
            owner -> {
              Map<String, TreeSnapshot> snapshots = table.getSnapshots(owner);
              List<String> rest =
                  path.getNames().subList(owner.getNames().size() + 1, path.getNames().size());
              Map<String, TreeSnapshot> selected =
                  rest.isEmpty() ? snapshots : Maps.filterKeys(snapshots, rest.get(0)::equals);
              return timestamp -> new Target(path, selected, rest, timestamp);
            });
  }

  /**
   * The entries of a deleted snapshot are swept, so a read that outlasts it may have missed some.
   */
  private <T> CompletableFuture<T> readWhileUnchanged(
      Target target, Function<Target, CompletableFuture<T>> read) {
    CompletableFuture<T> result = Futures.call(() -> read.apply(target));
    List<Long> generations =
        target.snapshots().values().stream().map(TreeSnapshot::getGeneration).toList();
    return result
        .handle((value, failure) -> null)
        .thenCompose(unused -> namespace.getHistory().readCurrentTable())
        .thenCompose(
            table -> {
              if (table.selectLiveGenerations(generations).size() < generations.size()) {
                throw new RequestException(
                    ErrorCode.OVERLOADED, "A snapshot was deleted during the read; retry");
              }
              return result;
            });
  }

  private CompletableFuture<Entry> lookUp(Target target) {
    return target.names().isEmpty()
        ? completedFuture(
            Entry.newBuilder().setDirectory(DirectoryEntry.getDefaultInstance()).build())
        : findChild(target).thenCompose(child -> child.view().locateObject(child.member()));
  }

  private CompletableFuture<SnapshotWalk.Child> findChild(Target target) {
    TreeSnapshot snapshot = target.snapshots().get(target.names().get(0));
    if (snapshot == null) {
      throw NamespaceErrors.create(ErrorCode.NOT_FOUND, target.path());
    }
    return findChild(target, snapshot, target.names().subList(1, target.names().size()));
  }

  private CompletableFuture<SnapshotWalk.Child> findChild(
      Target target, TreeSnapshot snapshot, List<String> names) {
    var view = new SnapshotView(namespace.getIndex(), snapshot, target.timestamp());
    return view.findMember(names)
        .thenApply(
            member ->
                new SnapshotWalk.Child(
                    view,
                    member.orElseThrow(
                        () -> NamespaceErrors.create(ErrorCode.NOT_FOUND, target.path()))));
  }

  private CompletableFuture<RpcMessage<ListResponse>> list(Target target, ListRequest request) {
    ListingReplies.checkRequest(request);
    // It differs for any other set of snapshots, including one whose name was used again.
    long fingerprint =
        Hashing.farmHashFingerprint64()
            .hashString(
                target.snapshots().values().stream().map(TreeSnapshot::getGeneration).toList()
                    + target.path().toString(),
                UTF_8)
            .asLong();
    var walk =
        new SnapshotWalk(
            request,
            Collections.max(
                List.of(request.getStartAfter(), parseLastKey(request, fingerprint)),
                Rows::compareText));
    var response = ListResponse.newBuilder();
    if (request.getMarkers()) {
      response.setTimestamp(target.timestamp());
    }
    return collectEntries(target, walk, response)
        .thenApplyAsync(
            unused -> {
              walk.findContinuationKey()
                  .map(
                      key ->
                          ListContinuation.newBuilder()
                              .setIncarnation(incarnation)
                              .setTimestamp(target.timestamp())
                              .setSnapshotFingerprint(fingerprint)
                              .setLastKey(key)
                              .build()
                              .toByteString())
                  .ifPresent(response::setContinuationToken);
              return ListingReplies.encodeReply(request, response, walk.getEntries());
            },
            namespace.getIndex().getScheduler());
  }

  private CompletableFuture<Void> collectEntries(
      Target target, SnapshotWalk walk, ListResponse.Builder response) {
    if (target.names().isEmpty()) {
      return Futures.mapAll(
              target.snapshots().values(), snapshot -> findChild(target, snapshot, List.of()))
          .thenCompose(walk::listSnapshots);
    }
    return findChild(target)
        .thenCompose(
            child -> {
              if (child.member().entry().hasDirectory()) {
                return walk.listDirectory(child);
              }
              response.setFile(true);
              walk.addEntry(child.member().name(), child.member().entry());
              return completedFuture(null);
            });
  }

  private String parseLastKey(ListRequest request, long fingerprint) {
    if (request.getContinuationToken().isEmpty()) {
      return "";
    }
    ListContinuation token = ListingReplies.parseToken(request);
    if (token.getIncarnation() != incarnation || token.getSnapshotFingerprint() != fingerprint) {
      throw new RequestException(
          ErrorCode.SNAPSHOT_EXPIRED, "continuation_token is from another snapshot or path");
    }
    return token.getLastKey();
  }
}
