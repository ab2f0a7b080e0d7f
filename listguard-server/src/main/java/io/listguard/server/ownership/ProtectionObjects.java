package io.listguard.server.ownership;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.InvalidProtocolBufferException;
import io.listguard.common.Futures;
import io.listguard.objectstore.ObjectMetadata;
import io.listguard.objectstore.ObjectStoreException;
import io.listguard.objectstore.ObjectSummary;
import io.listguard.protocol.NamespacePath;
import io.listguard.protocol.RequestException;
import io.listguard.protocol.wire.ErrorCode;
import io.listguard.protocol.wire.ProtectedPath;
import io.listguard.protocol.wire.ProtectedPathList;
import io.listguard.server.bucket.read.StoreProbe;
import io.listguard.server.bucket.rows.ReconcilerKeys;
import io.listguard.server.index.coordinator.Index;
import io.listguard.server.index.format.Rows;
import io.listguard.server.index.format.Table;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;

/**
 * One snapshot of the protected paths for each change, until {@link AccessRules} has recorded them.
 *
 * <p>A key has the cluster's incarnation and the snapshot's timestamp, so a cluster's last key has
 * all of its earlier changes.
 */
public record ProtectionObjects(Index index, OwnershipObjects objects, BucketOwnership ownership) {
  private static final String PREFIX = NamespacePath.RESERVED_NAME + "/protections/";
  private static final Pattern KEY_PATTERN =
      Pattern.compile(Pattern.quote(PREFIX) + "[0-9a-f]{16}/[0-9a-f]{16}");

  /** Writes the current protections. After a success, every restore has them. */
  public CompletableFuture<Void> putSnapshot() {
    return index
        .takeTimestamp()
        .thenCompose(this::putSnapshot)
        // A restore waits for the end of this node's verification before it lists the objects.
        .thenCompose(unused -> ownership.requireNoConflict());
  }

  private CompletableFuture<String> putSnapshot(long timestamp) {
    String key = PREFIX + "%016x/%016x".formatted(objects.config().incarnation(), timestamp);
    return index
        .getRow(ReconcilerKeys.GLOBAL_PARTITION, Table.PROTECTED_PATHS.newKey().build(), timestamp)
        .thenApply(row -> Rows.parse(ProtectedPathList.parser(), row.orElse(null)).toBuilder())
        .thenApply(paths -> ByteBuffer.wrap(paths.clearChangeTokens().build().toByteArray()))
        .thenCompose(
            content -> objects.store().putObject(key, content, ObjectMetadata.EMPTY, null));
  }

  /** Returns the protections in the last snapshot of each cluster. */
  public CompletableFuture<List<ProtectedPath>> readProtections() {
    return listSnapshots(objects.probe())
        .thenCompose(
            snapshots -> {
              Map<String, ObjectSummary> lastByCluster = new TreeMap<>();
              snapshots.forEach(
                  object ->
                      lastByCluster.put(ReconcilerKeys.getParentPrefix(object.key()), object));
              return Futures.mapAll(List.copyOf(lastByCluster.values()), this::readSnapshot);
            })
        .thenApply(lists -> lists.stream().flatMap(List::stream).toList());
  }

  /** A listing can show a deleted snapshot, whose protections the ownership object has. */
  private CompletableFuture<List<ProtectedPath>> readSnapshot(ObjectSummary object) {
    if (object.size() == 0) {
      return completedFuture(List.of());
    }
    ByteBuffer content = ByteBuffer.allocate(Math.toIntExact(object.size()));
    return Futures.recover(
        objects
            .store()
            .readObject(object.key(), object.etag(), 0, content)
            .thenApply(unused -> parseSnapshot(object.key(), content.flip())),
        ObjectStoreException.class,
        failure ->
            failure.getKind() == ObjectStoreException.Kind.NOT_FOUND
                ? completedFuture(List.of())
                : CompletableFuture.failedFuture(failure));
  }

  private static List<ProtectedPath> parseSnapshot(String key, ByteBuffer content) {
    try {
      return ProtectedPathList.parseFrom(content).getPathsList();
    } catch (InvalidProtocolBufferException e) {
      throw new RequestException(
          ErrorCode.PRECONDITION_FAILED,
          "The object '%s' is not a list of protected paths. Delete it, and run the command again: %s"
              .formatted(key, e.getMessage()));
    }
  }

  /** Returns the snapshots in key order. */
  static CompletableFuture<List<ObjectSummary>> listSnapshots(StoreProbe probe) {
    List<ObjectSummary> snapshots = new ArrayList<>();
    return probe
        .listObjects(
            PREFIX,
            page -> {
              page.stream()
                  .filter(object -> KEY_PATTERN.matcher(object.key()).matches())
                  .forEach(snapshots::add);
              return completedFuture(true);
            })
        .thenApply(unused -> snapshots);
  }
}
