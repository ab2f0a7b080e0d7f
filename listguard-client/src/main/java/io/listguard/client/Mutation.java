package io.listguard.client;

import io.listguard.protocol.NamespacePath;
import io.listguard.protocol.RequestException;
import io.listguard.protocol.wire.CreateFile;
import io.listguard.protocol.wire.Delete;
import io.listguard.protocol.wire.ErrorCode;
import io.listguard.protocol.wire.FileEntry;
import io.listguard.protocol.wire.MutationBatch;
import io.listguard.protocol.wire.MutationRequest;
import io.listguard.protocol.wire.Rename;
import io.listguard.protocol.wire.RequestId;
import io.listguard.protocol.wire.Target;
import io.listguard.protocol.wire.Undelete;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A mutation with valid paths that is not yet bound to parent directories or a request id. */
final class Mutation {
  /** Added to the timeout for each path, so that a large batch is not abandoned. */
  private static final long PROCESSING_NANOS_PER_PATH = 500_000;

  private static final int MAX_ANNOUNCED_PATH_COUNT = 4;

  private final MutationRequest.Builder request = MutationRequest.newBuilder();
  private final Map<NamespacePath, List<Target.Builder>> targetsByParent = new LinkedHashMap<>();
  private final List<String> removedPaths = new ArrayList<>();
  private int pathCount;

  private Mutation() {}

  static Mutation createFile(NamespacePath path, FileEntry file, CreateOptions options) {
    var mutation = new Mutation();
    CreateFile.Builder create = mutation.request.getCreateFileBuilder();
    create.setFile(file).setOverwrite(options.overwrite());
    if (options.expectedEtag() != null) {
      create.setExpectedEtag(options.expectedEtag());
    }
    mutation.addTarget(create.getTargetBuilder(), path);
    return mutation;
  }

  static Mutation createDirectory(NamespacePath path) {
    var mutation = new Mutation();
    mutation.addTarget(mutation.request.getCreateDirectoryBuilder().getTargetBuilder(), path);
    return mutation;
  }

  static Mutation createMarker(NamespacePath path, boolean acceptExisting) {
    Mutation mutation = createDirectory(path);
    mutation.request.getCreateDirectoryBuilder().setMarked(true).setAcceptExisting(acceptExisting);
    return mutation;
  }

  static Mutation deleteEmptiedDirectory(String path, Collection<String> childNames) {
    Mutation mutation = of(new Batch().delete(path, DeleteMode.EMPTY_DIRECTORY));
    mutation
        .request
        .getDeleteBuilder()
        .addAllRemovedChildNames(childNames)
        .setMarkerPolicy(Delete.MarkerPolicy.NO_MARKER);
    return mutation;
  }

  static Mutation deleteMarker(String path) {
    Mutation mutation = of(new Batch().delete(path, DeleteMode.EMPTY_DIRECTORY));
    mutation.request.getDeleteBuilder().setMarkerPolicy(Delete.MarkerPolicy.ANY_MARKER);
    return mutation;
  }

  static Mutation undelete(String path, String destination, @Nullable Instant asOf) {
    NamespacePath target = NamespacePath.parse(destination);
    if (target.isRoot()) {
      throw new RequestException(
          ErrorCode.INVALID_ARGUMENT, "An undelete needs a path below the root");
    }
    var mutation = new Mutation();
    Undelete.Builder undelete =
        mutation.request.getUndeleteBuilder().setPath(path).setDestination(destination);
    if (asOf != null) {
      undelete.setAsOfMillis(asOf.toEpochMilli());
    }
    mutation.addTarget(undelete.getTopLevelBuilder(), target.getAncestor(1));
    return mutation;
  }

  static Mutation of(Batch batch) {
    var mutation = new Mutation();
    MutationRequest.Builder request = mutation.request;
    MutationBatch.Builder operations =
        batch.getOperationCount() == 1 ? null : request.getBatchBuilder();
    for (Batch.Deletion deletion : batch.getDeletions()) {
      mutation.addDelete(
          operations == null ? request.getDeleteBuilder() : operations.addDeletesBuilder(),
          deletion);
    }
    for (Batch.Move move : batch.getMoves()) {
      mutation.addRename(
          operations == null ? request.getRenameBuilder() : operations.addRenamesBuilder(), move);
    }
    return mutation;
  }

  private void addDelete(Delete.Builder delete, Batch.Deletion deletion) {
    delete
        .setRecursive(
            deletion.mode() == DeleteMode.RECURSIVE
                || deletion.mode() == DeleteMode.RECURSIVE_DIRECTORY)
        .setExpectedKind(
            switch (deletion.mode()) {
              case FILE -> Delete.Kind.FILE;
              case EMPTY_DIRECTORY, RECURSIVE_DIRECTORY -> Delete.Kind.DIRECTORY;
              case FILE_OR_EMPTY_DIRECTORY, RECURSIVE -> Delete.Kind.ANY;
            });
    if (deletion.expectedEtag() != null) {
      delete.setExpectedEtag(deletion.expectedEtag());
    }
    addRemovedTarget(delete.getTargetBuilder(), deletion.path());
  }

  private void addRename(Rename.Builder rename, Batch.Move move) {
    rename.setOverwrite(move.overwrite());
    addRemovedTarget(rename.getSourceBuilder(), move.source());
    addTarget(rename.getDestinationBuilder(), NamespacePath.parse(move.destination()));
  }

  private void addRemovedTarget(Target.Builder target, String path) {
    addTarget(target, NamespacePath.parse(path));
    removedPaths.add(target.getPath());
  }

  private void addTarget(Target.Builder target, NamespacePath path) {
    targetsByParent
        .computeIfAbsent(path.getParent(), unused -> new ArrayList<>())
        .add(target.setPath(path.toString()));
    pathCount++;
  }

  List<NamespacePath> getParents() {
    return List.copyOf(targetsByParent.keySet());
  }

  /** Returns the names in {@code parent} that a small mutation reads, and none for a larger one. */
  List<String> getUpcomingNames(NamespacePath parent) {
    return pathCount > MAX_ANNOUNCED_PATH_COUNT
        ? List.of()
        : targetsByParent.getOrDefault(parent, List.of()).stream()
            .map(target -> NamespacePath.parse(target.getPath()).getName())
            .distinct()
            .toList();
  }

  /**
   * Returns whether the mutation removes a name from {@code parent}, which must therefore exist.
   */
  boolean removesFrom(NamespacePath parent) {
    return removedPaths.stream()
        .anyMatch(path -> NamespacePath.parse(path).getParent().equals(parent));
  }

  List<String> getRemovedPaths() {
    return removedPaths;
  }

  /** An undelete may move as many entries as a batch. */
  boolean isBatch() {
    return request.hasBatch() || request.hasUndelete();
  }

  Duration getProcessingTime() {
    return Duration.ofNanos(PROCESSING_NANOS_PER_PATH * pathCount);
  }

  /** Returns the request, given one resolved directory for each of {@link #getParents}. */
  MutationRequest bind(RequestId requestId, List<ResolvedDirectory> parents) {
    for (ResolvedDirectory parent : parents) {
      for (Target.Builder target : Objects.requireNonNull(targetsByParent.get(parent.path()))) {
        target.setParent(parent.handle()).setMissingParentCount(parent.missingCount());
      }
    }
    return request.setRequestId(requestId).build();
  }
}
