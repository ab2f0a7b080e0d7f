package io.listguard.server.namespace;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.ByteString;
import io.listguard.common.Futures;
import io.listguard.protocol.NamespacePath;
import io.listguard.protocol.RequestException;
import io.listguard.protocol.wire.DirectoryEntry.MarkerState;
import io.listguard.protocol.wire.Entry;
import io.listguard.protocol.wire.ErrorCode;
import io.listguard.protocol.wire.MutationResponse;
import io.listguard.protocol.wire.RemovedItem;
import io.listguard.protocol.wire.Undelete;
import io.listguard.server.index.common.Caller;
import io.listguard.server.index.common.ConflictException;
import io.listguard.server.index.coordinator.Transaction;
import io.listguard.server.index.format.DirectoryIds;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Plans an undelete as renames out of {@link NamespacePath#HISTORY}, and the creation of their
 * missing parents. An entry that was removed before its directory first returns into that
 * directory.
 */
final class UndeletePlanner {
  /** A name on the way to a destination. */
  private static final class Node {
    final Map<String, Node> children = new TreeMap<>();
    UndeleteSelector.@Nullable Source source;
  }

  /**
   * A directory that receives entries.
   *
   * @param finalPath its path after the undelete
   * @param isNew whether this plan creates it
   * @param container the removal that it returns with, if any
   */
  private record Receiver(
      IndexedDirectory directory,
      NamespacePath finalPath,
      boolean isNew,
      @Nullable RemovedItem container) {}

  private final NamespaceService namespace;
  private final MutationPlanner planner;
  private final MutationInputs inputs;
  private final HistoryPlanner history;
  private final Transaction transaction;
  private final Undelete request;
  private final NamespacePath destination;
  private final long timestamp;
  private final MutationResponse.Builder response = MutationResponse.newBuilder();

  UndeletePlanner(
      NamespaceService namespace,
      MutationPlanner planner,
      MutationInputs inputs,
      HistoryPlanner history,
      Transaction transaction,
      Undelete request,
      long timestamp) {
    this.namespace = namespace;
    this.planner = planner;
    this.inputs = inputs;
    this.history = history;
    this.transaction = transaction;
    this.request = request;
    this.destination = NamespacePath.parse(request.getDestination());
    this.timestamp = timestamp;
  }

  CompletableFuture<MutationResponse> plan() {
    var selector = new UndeleteSelector(namespace, request, timestamp);
    return selector
        .selectSources()
        .thenCompose(
            sources ->
                loadSlots(sources.values().stream().map(UndeleteSelector.Source::position).toList())
                    .thenComposeAsync(
                        unused ->
                            restoreChildren(
                                new Receiver(
                                    IndexedDirectory.ROOT,
                                    NamespacePath.ROOT,
                                    /* isNew= */ false,
                                    /* container= */ null),
                                buildTree(sources)),
                        namespace.getIndex().getScheduler()))
        .thenApply(unused -> response.setRenamedCount(selector.getRenamedCount()).build());
  }

  private Node buildTree(Map<NamespacePath, UndeleteSelector.Source> sources) {
    NamespacePath path = NamespacePath.parse(request.getPath());
    var root = new Node();
    sources.forEach(
        (removedPath, source) -> {
          if (inputs.getEntry(source.position()) == null) {
            throw new ConflictException(removedPath + " was removed after the plan's timestamp");
          }
          Node node = root;
          for (String name : removedPath.replaceAncestor(path, destination).getNames()) {
            node = node.children.computeIfAbsent(name, unused -> new Node());
          }
          node.source = source;
        });
    return root;
  }

  private CompletableFuture<Void> loadSlots(List<Position> positions) {
    return inputs.load(
        positions.stream()
            .map(
                position ->
                    new MutationInputs.Operand(
                        position.toPath(),
                        position.parent().toHandle(timestamp).build(),
                        /* usuallyAbsent= */ false,
                        /* needsEmptiness= */ false))
            .toList(),
        /* firstAttempt= */ false,
        Caller.NONE);
  }

  /** Plans one child at a time, because a transaction is not thread-safe. */
  private CompletableFuture<Void> restoreChildren(Receiver receiver, Node node) {
    if (node.children.isEmpty()) {
      return completedFuture(null);
    }
    List<Position> positions =
        node.children.keySet().stream()
            .map(name -> new Position(receiver.directory(), name))
            .toList();
    Iterator<Map.Entry<String, Node>> remaining = node.children.entrySet().iterator();
    return (receiver.isNew() ? CompletableFuture.<Void>completedFuture(null) : loadSlots(positions))
        .thenComposeAsync(
            unused ->
                Futures.repeatWhile(
                    () -> {
                      Map.Entry<String, Node> child = remaining.next();
                      return restoreChild(receiver, child.getKey(), child.getValue())
                          .thenApply(restored -> remaining.hasNext());
                    }),
            namespace.getIndex().getScheduler());
  }

  private CompletableFuture<Void> restoreChild(Receiver receiver, String name, Node node) {
    var position = new Position(receiver.directory(), name);
    NamespacePath finalPath = receiver.finalPath().resolve(name);
    RemovedItem container = receiver.container();
    if (container != null && !hasRemovalBefore(node, container)) {
      return completedFuture(null);
    }
    Entry existing = inputs.getEntry(position);
    UndeleteSelector.Source source = node.source;
    if (existing != null && existing.hasDirectory() && source == null) {
      return restoreChildren(
          new Receiver(
              position.parent().resolveChild(name, existing),
              finalPath,
              /* isNew= */ false,
              container),
          node);
    }
    if (existing != null) {
      if (container == null) {
        throw new RequestException(
            ErrorCode.ALREADY_EXISTS,
            finalPath
                + " exists, and an undelete replaces nothing. Give another destination with --to");
      }
      // The returning directory has a later version.
      response.setSkippedCount(response.getSkippedCount() + 1);
      return completedFuture(null);
    }

    finalPath.checkCreatable();
    return source == null
        ? namespace
            .getIndex()
            .allocateNumbers(1)
            .thenCompose(
                number ->
                    restoreChildren(
                        new Receiver(
                            planner.addDirectory(position, number, MarkerState.UNMARKED),
                            finalPath,
                            /* isNew= */ true,
                            container),
                        node))
        : restoreSource(source, position, finalPath, node);
  }

  /** What was removed after {@code container} was in a later directory of the same path. */
  private static boolean hasRemovalBefore(Node node, RemovedItem container) {
    return node.source != null
        ? node.source.item().getRemovalTimeMillis() <= container.getRemovalTimeMillis()
        : node.children.values().stream().anyMatch(child -> hasRemovalBefore(child, container));
  }

  private CompletableFuture<Void> restoreSource(
      UndeleteSelector.Source source, Position position, NamespacePath finalPath, Node node) {
    Position from = source.position();
    RemovedItem item = source.item();
    Entry entry = requireNonNull(inputs.getEntry(from));
    CompletableFuture<Void> filled =
        entry.hasDirectory()
            ? restoreChildren(
                new Receiver(
                    from.parent().resolveChild(from.name(), entry),
                    finalPath,
                    /* isNew= */ false,
                    item),
                node)
            : completedFuture(null);
    return filled.thenRun(
        () -> {
          NavigableSet<Long> holders =
              HistoryPlanner.selectHolders(
                  history.getTable().selectLiveGenerations(item.getSnapshotGenerationsList()),
                  from,
                  entry);
          history.trackPath(holders, destination);
          planner.moveEntry(from, position, entry, holders);
          updateItem(source);
          response.setUndeletedCount(response.getUndeletedCount() + 1);
        });
  }

  private void updateItem(UndeleteSelector.Source source) {
    ByteString key = source.row().key();
    transaction.requireRow(source.partition(), key, source.row().value());
    if (source.position().parent().getId() == DirectoryIds.HISTORY) {
      transaction.deleteRow(source.partition(), key);
    } else {
      transaction.putRow(
          source.partition(),
          key,
          source.item().toBuilder().clearByteCount().clearFileCount().build().toByteString());
    }
  }
}
