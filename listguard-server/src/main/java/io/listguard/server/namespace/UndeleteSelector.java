package io.listguard.server.namespace;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.ByteString;
import io.listguard.common.Futures;
import io.listguard.protocol.NamespacePath;
import io.listguard.protocol.RequestException;
import io.listguard.protocol.wire.Entry;
import io.listguard.protocol.wire.ErrorCode;
import io.listguard.protocol.wire.RemovedItem;
import io.listguard.protocol.wire.Undelete;
import io.listguard.server.index.coordinator.Index;
import io.listguard.server.index.format.KeyBuilder;
import io.listguard.server.index.format.Rows;
import io.listguard.server.index.proto.RowQuery;
import io.listguard.server.storage.Row;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BinaryOperator;
import java.util.stream.IntStream;

/** Chooses the removed entries that one attempt of an undelete moves back. */
final class UndeleteSelector {
  private static final int PAGE_SIZE = 2048;

  /** The heap that the plan of one move takes. */
  static final long BYTES_PER_ITEM = 4096;

  static final long MAX_ITEM_COUNT =
      Math.min(MutationStep.MAX_BATCH_STEPS, Runtime.getRuntime().maxMemory() / 4 / BYTES_PER_ITEM);

  private static final Comparator<RemovedItem> REMOVAL_ORDER =
      Comparator.comparingLong(RemovedItem::getTimestamp).thenComparing(RemovedItem::getName);

  /** {@code position} is that of {@code item}, or one under it. */
  record Source(int partition, Row row, RemovedItem item, Position position) {}

  private final Index index;
  private final PathResolver paths;
  private final NamespacePath path;
  private final Undelete request;
  private final long timestamp;

  /** The removals of {@code path} and of its ancestors. */
  private final List<Source> containers = new ArrayList<>();

  private final Map<NamespacePath, Source> selected = new HashMap<>();
  private long lastDescendantTimestamp;
  private int renamedCount;

  UndeleteSelector(NamespaceService namespace, Undelete request, long timestamp) {
    this.index = namespace.getIndex();
    this.paths = namespace.getPaths();
    this.path = NamespacePath.parse(request.getPath());
    this.request = request;
    this.timestamp = timestamp;
  }

  /** Returns at least one source, by the path that it had. */
  CompletableFuture<Map<NamespacePath, Source>> selectSources() {
    List<KeyBuilder> prefixes = new ArrayList<>(List.of(HistoryRows.newItemKey(path)));
    for (int depth = 1; depth < path.getNames().size(); depth++) {
      prefixes.add(HistoryRows.newExactItemKey(path.getAncestor(depth)));
    }
    return Futures.runAll(
            IntStream.range(0, index.getPartitionCount()).boxed().toList(),
            partition -> Futures.runAll(prefixes, prefix -> scanItems(partition, prefix)))
        .thenCompose(unused -> selectContainer())
        .thenApply(unused -> checkSelection());
  }

  private CompletableFuture<Void> scanItems(int partition, KeyBuilder prefix) {
    var query =
        RowQuery.newBuilder()
            .setStartKey(prefix.build())
            .setEndKey(prefix.buildPrefixEnd())
            .setLimit(PAGE_SIZE);
    return Futures.repeatWhile(
        () ->
            index
                .readRows(partition, List.of(query.build()), timestamp)
                .thenApplyAsync(
                    results -> {
                      List<Row> rows = results.get(0);
                      rows.forEach(row -> addItem(partition, row));
                      if (rows.size() < PAGE_SIZE) {
                        return false;
                      }
                      query.setStartKey(
                          rows.get(rows.size() - 1).key().concat(ByteString.copyFromUtf8("\0")));
                      return true;
                    },
                    index.getScheduler()));
  }

  private synchronized void addItem(int partition, Row row) {
    RemovedItem item = Rows.parse(RemovedItem.parser(), row.value());
    if (request.hasAsOfMillis() && item.getRemovalTimeMillis() <= request.getAsOfMillis()) {
      return;
    }
    NamespacePath itemPath = NamespacePath.parse(item.getPath());
    if (isAfterRequestTime(item.getPlacementTimeMillis())) {
      // The row of an earlier release has no creation time.
      if (itemPath.startsWith(path)
          && item.getCreationTimeMillis() != 0
          && !isAfterRequestTime(item.getCreationTimeMillis())) {
        renamedCount++;
      }
      return;
    }
    var source = new Source(partition, row, item, HistoryRows.getPosition(item));
    if (path.startsWith(itemPath)) {
      containers.add(source);
    } else if (request.hasAsOfMillis()) {
      selected.merge(
          itemPath,
          source,
          BinaryOperator.minBy(Comparator.comparing(Source::item, REMOVAL_ORDER)));
    } else {
      lastDescendantTimestamp = Math.max(lastDescendantTimestamp, item.getTimestamp());
    }
    if (selected.size() + containers.size() > MAX_ITEM_COUNT) {
      throw new RequestException(
          ErrorCode.LIMIT_EXCEEDED,
          "One undelete can consider %d separate removals, and %s has more. Undelete its subdirectories, or give a later time"
              .formatted(MAX_ITEM_COUNT, path));
    }
  }

  private boolean isAfterRequestTime(long timeMillis) {
    return request.hasAsOfMillis() && timeMillis > request.getAsOfMillis();
  }

  /** Returns the number of removals that existed at the request's time, but had another path. */
  synchronized int getRenamedCount() {
    return renamedCount;
  }

  /** Takes the last container that has {@code path}, or with a time the first. */
  private CompletableFuture<Void> selectContainer() {
    containers.sort(
        Comparator.comparing(
            Source::item, request.hasAsOfMillis() ? REMOVAL_ORDER : REMOVAL_ORDER.reversed()));
    Iterator<Source> remaining = containers.iterator();
    return Futures.repeatWhile(
        () ->
            remaining.hasNext()
                ? tryContainer(remaining.next()).thenApply(found -> !found)
                : completedFuture(false));
  }

  private CompletableFuture<Boolean> tryContainer(Source container) {
    NamespacePath current =
        path.replaceAncestor(
            NamespacePath.parse(container.item().getPath()), container.position().toPath());
    return paths
        .locate(current, timestamp)
        .thenCompose(
            location -> {
              if (location instanceof Location.Unindexed) {
                throw new RequestException(
                    ErrorCode.OVERLOADED,
                    "The removed directory %s is still being imported; retry later"
                        .formatted(container.item().getPath()));
              }
              Entry entry =
                  location instanceof Location.Directory directory
                      ? directory.directory().entry()
                      : location instanceof Location.File file ? file.slot().getEntry() : null;
              if (entry == null) {
                return completedFuture(false);
              }
              return paths
                  .locate(current.getParent(), timestamp)
                  .thenApply(
                      parent -> {
                        var position =
                            new Position(
                                ((Location.Directory) parent).directory(), current.getName());
                        // The item itself has the time of its removal as that of its last rename.
                        if (!position.toPath().equals(container.position().toPath())
                            && isAfterRequestTime(
                                HistoryPlanner.getPlacementTimeMillis(position.parent(), entry))) {
                          return false;
                        }
                        selected.put(
                            path,
                            new Source(
                                container.partition(),
                                container.row(),
                                container.item(),
                                position));
                        return true;
                      });
            });
  }

  private Map<NamespacePath, Source> checkSelection() {
    Source whole = selected.get(path);
    if (lastDescendantTimestamp > (whole == null ? 0 : whole.item().getTimestamp())) {
      throw new RequestException(
          ErrorCode.PRECONDITION_FAILED,
          "The last removals were under %s, and not of that path. Undelete one of them, or give a time with --as-of; `listguard undelete --list %s` shows them"
              .formatted(path, path));
    }
    if (selected.isEmpty()) {
      throw new RequestException(
          ErrorCode.NOT_FOUND,
          "No removal of %s%s is retained%s; see `listguard undelete --list` and `listguard retention list`"
              .formatted(
                  path,
                  request.hasAsOfMillis()
                      ? " as of " + Instant.ofEpochMilli(request.getAsOfMillis())
                      : "",
                  renamedCount == 0
                      ? ""
                      : ". %d came to their paths by later renames, and need a later time"
                          .formatted(renamedCount)));
    }
    return selected;
  }
}
