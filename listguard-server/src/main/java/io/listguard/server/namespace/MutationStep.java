package io.listguard.server.namespace;

import io.listguard.protocol.NamespacePath;
import io.listguard.protocol.RequestException;
import io.listguard.protocol.wire.CreateDirectory;
import io.listguard.protocol.wire.CreateFile;
import io.listguard.protocol.wire.Delete;
import io.listguard.protocol.wire.ErrorCode;
import io.listguard.protocol.wire.FileEntry;
import io.listguard.protocol.wire.MutationBatch;
import io.listguard.protocol.wire.MutationRequest;
import io.listguard.protocol.wire.Rename;
import io.listguard.protocol.wire.Target;
import io.listguard.protocol.wire.Undelete;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** One validated step of a mutation. Only a batch has more than one. */
sealed interface MutationStep {
  int MAX_BATCH_STEPS = 250_000;
  int MAX_FILE_ENTRY_BYTES = 8192;

  List<MutationInputs.Operand> getOperands();

  record FileCreation(MutationInputs.Operand target, CreateFile request) implements MutationStep {
    @Override
    public List<MutationInputs.Operand> getOperands() {
      return List.of(target);
    }
  }

  record DirectoryCreation(MutationInputs.Operand target, CreateDirectory request)
      implements MutationStep {
    @Override
    public List<MutationInputs.Operand> getOperands() {
      return List.of(target);
    }
  }

  record Deletion(MutationInputs.Operand target, Delete request) implements MutationStep {
    @Override
    public List<MutationInputs.Operand> getOperands() {
      return List.of(target);
    }
  }

  record Move(MutationInputs.Operand source, MutationInputs.Operand destination, boolean overwrite)
      implements MutationStep {
    @Override
    public List<MutationInputs.Operand> getOperands() {
      return List.of(source, destination);
    }
  }

  record Undeletion(MutationInputs.Operand topLevel, Undelete request) implements MutationStep {
    @Override
    public List<MutationInputs.Operand> getOperands() {
      return List.of(topLevel);
    }
  }

  /** Returns at least one step, or throws a {@link RequestException} for an invalid request. */
  static List<MutationStep> parse(MutationRequest request) {
    List<MutationStep> steps = parseOperation(request);
    if (request.hasBatch() || !request.hasGuard()) {
      steps.forEach(step -> step.getOperands().forEach(MutationStep::checkParentsExist));
    }
    return steps;
  }

  private static void checkParentsExist(MutationInputs.Operand operand) {
    if (operand.missingParentCount() != 0) {
      throw createParentCountError(operand.path());
    }
  }

  private static RequestException createParentCountError(NamespacePath path) {
    return new RequestException(
        ErrorCode.INVALID_ARGUMENT,
        "missing_parent_count of "
            + path
            + " must be less than its depth, and requires the new name of a single mutation with a guard");
  }

  private static List<MutationStep> parseOperation(MutationRequest request) {
    return switch (request.getOperationCase()) {
      case CREATE_FILE -> List.of(parse(request.getCreateFile()));
      case CREATE_DIRECTORY -> List.of(parse(request.getCreateDirectory()));
      case RENAME -> List.of(parse(request.getRename()));
      case DELETE -> List.of(parse(request.getDelete(), /* inBatch= */ false));
      case BATCH -> parse(request.getBatch());
      case UNDELETE -> List.of(parse(request.getUndelete()));
      case OPERATION_NOT_SET ->
          throw new RequestException(ErrorCode.INVALID_ARGUMENT, "The mutation has no operation");
    };
  }

  private static List<MutationStep> parse(MutationBatch batch) {
    int stepCount = batch.getDeletesCount() + batch.getRenamesCount();
    if (stepCount == 0 || stepCount > MAX_BATCH_STEPS) {
      throw new RequestException(
          stepCount == 0 ? ErrorCode.INVALID_ARGUMENT : ErrorCode.LIMIT_EXCEEDED,
          "A batch must have 1 to " + MAX_BATCH_STEPS + " operations, not " + stepCount);
    }
    List<MutationStep> steps = new ArrayList<>(stepCount);
    batch.getDeletesList().forEach(delete -> steps.add(parse(delete, /* inBatch= */ true)));
    batch.getRenamesList().forEach(rename -> steps.add(parse(rename)));
    propagateEmptinessChecks(steps);
    return steps;
  }

  /** A directory that one step moves and a later step replaces is checked at its first path. */
  private static void propagateEmptinessChecks(List<MutationStep> steps) {
    Set<NamespacePath> replacedPaths = new HashSet<>();
    for (int i = steps.size() - 1; i >= 0 && steps.get(i) instanceof Move move; i--) {
      if (replacedPaths.contains(move.destination().path())) {
        var source =
            new MutationInputs.Operand(
                move.source().path(),
                move.source().handle(),
                /* usuallyAbsent= */ false,
                /* needsEmptiness= */ true);
        steps.set(i, new Move(source, move.destination(), move.overwrite()));
        replacedPaths.add(source.path());
      }
      if (move.overwrite()) {
        replacedPaths.add(move.destination().path());
      }
    }
  }

  private static MutationStep parse(CreateFile create) {
    FileEntry file = create.getFile();
    if (file.getSerializedSize() > MAX_FILE_ENTRY_BYTES) {
      throw new RequestException(
          ErrorCode.LIMIT_EXCEEDED,
          "A file's attributes take "
              + file.getSerializedSize()
              + " bytes; the limit is "
              + MAX_FILE_ENTRY_BYTES);
    }
    if (file.getLength() < 0 || (file.getLength() > 0 && file.getObjectKey().isEmpty())) {
      throw new RequestException(
          ErrorCode.INVALID_ARGUMENT,
          "length " + file.getLength() + " does not fit object_key '" + file.getObjectKey() + "'");
    }
    if (file.hasLineage()) {
      throw new RequestException(ErrorCode.INVALID_ARGUMENT, "lineage must not be set");
    }
    return new FileCreation(parseNew(create.getTarget(), false), create);
  }

  private static MutationStep parse(Undelete undelete) {
    NamespacePath destination = NamespacePath.parse(undelete.getDestination());
    MutationInputs.Operand topLevel = parseExisting(undelete.getTopLevel(), false);
    if (NamespacePath.parse(undelete.getPath()).isRoot()
        || !destination.startsWith(topLevel.path())) {
      throw new RequestException(
          ErrorCode.INVALID_ARGUMENT,
          "An undelete needs a path below the root, and a destination under top_level");
    }
    return new Undeletion(topLevel, undelete);
  }

  private static MutationStep parse(CreateDirectory create) {
    return new DirectoryCreation(parseNew(create.getTarget(), false), create);
  }

  private static MutationStep parse(Rename rename) {
    return new Move(
        parseExisting(rename.getSource(), false),
        parseNew(rename.getDestination(), rename.getOverwrite()),
        rename.getOverwrite());
  }

  private static MutationStep parse(Delete delete, boolean inBatch) {
    if ((delete.getRemovedChildNamesCount() > 0
            || delete.getMarkerPolicy() != Delete.MarkerPolicy.EMPTY_MARKER)
        && (inBatch
            || delete.getRecursive()
            || delete.getExpectedKind() != Delete.Kind.DIRECTORY)) {
      throw new RequestException(
          ErrorCode.INVALID_ARGUMENT,
          "removed_child_names and marker_policy require a single, non-recursive delete of a directory");
    }
    return new Deletion(parseExisting(delete.getTarget(), !delete.getRecursive()), delete);
  }

  private static MutationInputs.Operand parseExisting(Target target, boolean needsEmptiness) {
    NamespacePath path = parsePath(target);
    if (target.getMissingParentCount() != 0) {
      throw createParentCountError(path);
    }
    return new MutationInputs.Operand(
        path, target.getParent(), /* usuallyAbsent= */ false, needsEmptiness);
  }

  private static MutationInputs.Operand parseNew(Target target, boolean needsEmptiness) {
    NamespacePath path = parsePath(target);
    path.checkCreatable();
    int missingCount = target.getMissingParentCount();
    if (missingCount < 0 || missingCount >= path.getNames().size()) {
      throw createParentCountError(path);
    }
    for (int height = 1; height <= missingCount; height++) {
      path.getAncestor(path.getNames().size() - height).checkCreatable();
    }
    return new MutationInputs.Operand(
        path, target.getParent(), /* usuallyAbsent= */ true, needsEmptiness, missingCount);
  }

  private static NamespacePath parsePath(Target target) {
    NamespacePath path = NamespacePath.parse(target.getPath());
    if (path.isRoot()) {
      throw new RequestException(
          ErrorCode.INVALID_ARGUMENT, "The root cannot be created, renamed or deleted");
    }
    return path;
  }
}
