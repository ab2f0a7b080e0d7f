package io.listguard.verification.history;

import static io.listguard.protocol.wire.ErrorCode.ALREADY_EXISTS;
import static io.listguard.protocol.wire.ErrorCode.DIRECTORY_NOT_EMPTY;
import static io.listguard.protocol.wire.ErrorCode.INVALID_ARGUMENT;
import static io.listguard.protocol.wire.ErrorCode.IS_A_DIRECTORY;
import static io.listguard.protocol.wire.ErrorCode.NOT_A_DIRECTORY;
import static io.listguard.protocol.wire.ErrorCode.NOT_FOUND;
import static io.listguard.protocol.wire.ErrorCode.PRECONDITION_FAILED;

import io.listguard.protocol.wire.ErrorCode;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The sequential specification: a file system that runs one call at a time. It shares no logic with
 * the index. Where several errors describe a state, any of them is correct.
 */
final class NamespaceModel {
  private final ModelTree tree;

  NamespaceModel(ModelTree tree) {
    this.tree = tree;
  }

  static String toDirectoryKey(String path) {
    return path.endsWith("/") ? path : path + "/";
  }

  static boolean isAtOrUnder(String path, String ancestor) {
    return toDirectoryKey(path).startsWith(toDirectoryKey(ancestor));
  }

  /** Returns the errors that {@code call} may get now. It must succeed if there are none. */
  Set<ErrorCode> findErrors(Call call) {
    if (call instanceof Call.AtomicBatch batch) {
      return findBatchErrors(batch);
    }
    Set<ErrorCode> errors = EnumSet.noneOf(ErrorCode.class);
    if (call instanceof Call.DeleteObject) {
      return errors;
    }
    String path = call.path();
    addParentErrors(path, errors);
    if (call instanceof Call.Put put) {
      addDestinationErrors(path, /* directory= */ false, put.overwrite(), errors);
    } else if (call instanceof Call.CreateDirectory) {
      addDestinationErrors(path, /* directory= */ true, /* overwrite= */ false, errors);
    } else if (!isFile(path) && !isDirectory(path)) {
      errors.add(NOT_FOUND);
    } else if ((call instanceof Call.Read || call instanceof Call.ConditionalPut)
        && isDirectory(path)) {
      errors.add(IS_A_DIRECTORY);
    } else if (call instanceof Call.ConditionalPut put && !hasEtag(path, put.expectedEtag())) {
      errors.add(PRECONDITION_FAILED);
    } else if (call instanceof Call.ListDirectory && isFile(path)) {
      errors.add(NOT_A_DIRECTORY);
    } else if (call instanceof Call.Delete delete && !delete.recursive() && hasChildren(path)) {
      errors.add(DIRECTORY_NOT_EMPTY);
    }
    if (call instanceof Call.Rename rename) {
      addParentErrors(rename.destination(), errors);
      addDestinationErrors(rename.destination(), isDirectory(path), rename.overwrite(), errors);
      if (isAtOrUnder(rename.destination(), path)) {
        errors.add(INVALID_ARGUMENT);
      }
    }
    return errors;
  }

  private Set<ErrorCode> findBatchErrors(Call.AtomicBatch batch) {
    Set<ErrorCode> errors = EnumSet.noneOf(ErrorCode.class);
    int savepoint = tree.getSavepoint();
    for (Call.Mutation step : batch.steps()) {
      errors.addAll(findErrors(step));
      if (errors.isEmpty()) {
        applyMutation(step);
      }
    }
    tree.rollBackTo(savepoint);
    return errors;
  }

  /** Runs {@code call} and returns one of its correct results. */
  Result executeCall(Call call) {
    Set<ErrorCode> errors = findErrors(call);
    if (!errors.isEmpty()) {
      return new Result.Rejected(errors.iterator().next());
    }
    if (call instanceof Call.Mutation mutation) {
      applyMutation(mutation);
      return new Result.Applied();
    }
    if (call instanceof Call.ListDirectory list) {
      List<ListedEntry> entries = tree.listEntries(toDirectoryKey(list.path()), list.recursive());
      entries.removeIf(entry -> entry.name().compareTo(list.startAfter()) <= 0);
      return new Result.Listed(entries);
    }
    Content content = tree.getEntry(call.path());
    return content == null || isDirectory(call.path())
        ? new Result.FoundDirectory()
        : new Result.FoundFile(content.length(), content.computeEtag());
  }

  private void applyMutation(Call.Mutation mutation) {
    if (mutation instanceof Call.Put put) {
      tree.setEntry(put.path(), put.content());
    } else if (mutation instanceof Call.ConditionalPut put) {
      tree.setEntry(put.path(), put.content());
    } else if (mutation instanceof Call.AtomicBatch batch) {
      batch.steps().forEach(this::applyMutation);
    } else if (mutation instanceof Call.CreateDirectory) {
      tree.setEntry(toDirectoryKey(mutation.path()), ModelTree.DIRECTORY);
    } else if (mutation instanceof Call.DeleteObject) {
      tree.setEntry(mutation.path(), null);
    } else if (mutation instanceof Call.Rename rename) {
      removeSubtree(rename.destination());
      removeSubtree(rename.path())
          .forEach(
              (key, content) ->
                  tree.setEntry(
                      rename.destination() + key.substring(rename.path().length()), content));
    } else {
      removeSubtree(mutation.path());
    }
  }

  private Map<String, Content> removeSubtree(String path) {
    String directoryKey = toDirectoryKey(path);
    Map<String, Content> removed = new LinkedHashMap<>(tree.getDescendants(directoryKey));
    for (String key : List.of(path, directoryKey)) {
      Content content = tree.getEntry(key);
      if (content != null) {
        removed.put(key, content);
      }
    }
    removed.keySet().forEach(key -> tree.setEntry(key, null));
    return removed;
  }

  private void addParentErrors(String path, Set<ErrorCode> errors) {
    for (int end = path.lastIndexOf('/'); end > 0; end = path.lastIndexOf('/', end - 1)) {
      String ancestor = path.substring(0, end);
      if (isDirectory(ancestor)) {
        return;
      }
      errors.add(NOT_FOUND);
      if (isFile(ancestor)) {
        errors.add(NOT_A_DIRECTORY);
      }
    }
  }

  private void addDestinationErrors(
      String path, boolean directory, boolean overwrite, Set<ErrorCode> errors) {
    if (!isFile(path) && !isDirectory(path)) {
      return;
    }
    if (!overwrite) {
      errors.add(ALREADY_EXISTS);
    }
    if (directory != isDirectory(path)) {
      errors.add(directory ? NOT_A_DIRECTORY : IS_A_DIRECTORY);
    } else if (overwrite && hasChildren(path)) {
      errors.add(DIRECTORY_NOT_EMPTY);
    }
  }

  private boolean isFile(String path) {
    return !path.equals("/") && tree.getEntry(path) != null;
  }

  private boolean hasEtag(String path, String etag) {
    Content content = tree.getEntry(path);
    return content != null && content.computeEtag().equals(etag);
  }

  private boolean isDirectory(String path) {
    return tree.getEntry(toDirectoryKey(path)) != null;
  }

  private boolean hasChildren(String path) {
    return !tree.getDescendants(toDirectoryKey(path)).isEmpty();
  }
}
