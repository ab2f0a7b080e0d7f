package io.listguard.verification.retention;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Strings;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import io.listguard.protocol.wire.ErrorCode;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A namespace and its removals as plain maps. It knows nothing of snapshots, which are copies. */
public final class HistoryModel {
  /** {@code content} is null for a directory. Times are the numbers of the mutations. */
  record Node(@Nullable String content, int placementStep) {}

  /**
   * A deleted or replaced subtree, by its former paths.
   *
   * @param retained false if only a snapshot may be keeping it
   */
  record Removed(String path, NavigableMap<String, Node> nodes, int step, boolean retained) {}

  /** The model cannot predict the call, which may or may not find a removal that has expired. */
  static final class UnpredictableException extends RuntimeException {}

  private static final List<String> INITIAL_KEYS = List.of("a/a", "a/a-", "a/b/a", "a/b/b", "b/a");

  final NavigableMap<String, Node> nodes = new TreeMap<>();
  final List<Removed> removals = new ArrayList<>();
  private final @Nullable String retainedPath;
  private int step;

  public HistoryModel(@Nullable String retainedPath) {
    this.retainedPath = retainedPath;
  }

  /** Adds a small tree, and returns its files' contents by key, which the caller must store. */
  public Map<String, String> addInitialObjects() {
    Map<String, String> contents = new TreeMap<>();
    for (String key : INITIAL_KEYS) {
      contents.put(key, "object " + key);
      put("/" + key, "object " + key);
      nodes.putIfAbsent(getParent("/" + key), new Node(null, 0));
    }
    return contents;
  }

  /** Returns a copy, in which the next mutation is applied. */
  HistoryModel beginStep() {
    var next = new HistoryModel(retainedPath);
    next.nodes.putAll(nodes);
    removals.forEach(
        old ->
            next.removals.add(
                new Removed(old.path(), new TreeMap<>(old.nodes()), old.step(), old.retained())));
    next.step = step + 1;
    return next;
  }

  int getStep() {
    return step;
  }

  static boolean isAtOrUnder(String path, String ancestor) {
    return ancestor.equals("/") || (path + "/").startsWith(ancestor + "/");
  }

  public static String getParent(String path) {
    return path.substring(0, Math.max(1, path.lastIndexOf('/')));
  }

  boolean isDirectory(String path) {
    return path.equals("/")
        || (nodes.containsKey(path) && requireNonNull(nodes.get(path)).content() == null);
  }

  boolean hasChildren(String path) {
    return nodes.keySet().stream().anyMatch(other -> getParent(other).equals(path));
  }

  /** Returns the contents under {@code root} by listing key. That of a directory is empty. */
  NavigableMap<String, String> listContents(String root) {
    NavigableMap<String, String> contents = new TreeMap<>();
    nodes.forEach(
        (path, node) -> {
          if (isAtOrUnder(path, root) && !path.equals(root)) {
            String key = path.substring(root.equals("/") ? 1 : root.length() + 1);
            contents.put(
                node.content() == null ? key + "/" : key, Strings.nullToEmpty(node.content()));
          }
        });
    return contents;
  }

  void put(String path, @Nullable String content) {
    if (nodes.containsKey(path)) {
      remove(path);
    }
    nodes.put(path, new Node(content, step));
  }

  void remove(String path) {
    boolean retained =
        retainedPath != null
            && (isAtOrUnder(path, retainedPath)
                || (isDirectory(path) && isAtOrUnder(retainedPath, path)));
    int placementStep = findPlacementStep(nodes, path);
    NavigableMap<String, Node> subtree = takeSubtree(nodes, path);
    subtree.put(path, new Node(requireNonNull(subtree.get(path)).content(), placementStep));
    removals.add(new Removed(path, subtree, step, retained));
  }

  /** Returns the step since which a node has had {@code path}. */
  private static int findPlacementStep(Map<String, Node> nodes, String path) {
    return Maps.filterKeys(nodes, ancestor -> isAtOrUnder(path, ancestor)).values().stream()
        .mapToInt(Node::placementStep)
        .max()
        .orElseThrow();
  }

  void rename(String source, String destination) {
    place(takeSubtree(nodes, source), source, nodes, destination);
  }

  private static NavigableMap<String, Node> takeSubtree(Map<String, Node> from, String root) {
    Map<String, Node> view = Maps.filterKeys(from, path -> isAtOrUnder(path, root));
    var taken = new TreeMap<>(view);
    view.clear();
    return taken;
  }

  private void place(Map<String, Node> subtree, String root, Map<String, Node> to, String newRoot) {
    subtree.forEach((path, node) -> to.put(newRoot + path.substring(root.length()), node));
    to.put(newRoot, new Node(requireNonNull(subtree.get(root)).content(), step));
  }

  /** Returns the refusal, after which this model must be discarded. */
  Optional<ErrorCode> undelete(String path, String destination, @Nullable Integer asOfStep) {
    List<Removed> candidates =
        removals.stream()
            .filter(old -> isAtOrUnder(path, old.path()) || isAtOrUnder(old.path(), path))
            .filter(
                old ->
                    asOfStep == null
                        || (old.step() > asOfStep
                            && requireNonNull(old.nodes().get(old.path())).placementStep()
                                <= asOfStep))
            .toList();
    if (!candidates.stream().allMatch(Removed::retained)) {
      throw new UnpredictableException();
    }
    NavigableMap<String, Removed> selected = new TreeMap<>();
    for (Removed old : asOfStep == null ? Lists.reverse(candidates) : candidates) {
      Node node = old.nodes().get(path);
      if (!isAtOrUnder(path, old.path())) {
        if (asOfStep != null) {
          selected.putIfAbsent(old.path(), old);
        } else if (selected.isEmpty()) {
          return Optional.of(ErrorCode.PRECONDITION_FAILED);
        }
      } else if (node != null
          && (asOfStep == null || findPlacementStep(old.nodes(), path) <= asOfStep)) {
        selected.putIfAbsent(path, old);
      }
    }
    if (selected.isEmpty()) {
      return Optional.of(ErrorCode.NOT_FOUND);
    }

    // A directory precedes what was under it.
    NavigableMap<String, Removed> returned = new TreeMap<>();
    Set<String> omitted = new HashSet<>();
    for (Map.Entry<String, Removed> source : selected.entrySet()) {
      String removedPath = source.getKey();
      Removed old = source.getValue();
      String target = destination + removedPath.substring(path.length());
      Optional<Removed> container =
          Maps.filterKeys(returned, other -> isAtOrUnder(removedPath, other)).values().stream()
              .reduce((higher, deeper) -> deeper);
      if (omitted.stream().anyMatch(other -> isAtOrUnder(removedPath, other))
          || (container.isPresent() && (old.step() > container.get().step() || isTaken(target)))) {
        omitted.add(removedPath);
        continue;
      }
      if (isTaken(target)) {
        return Optional.of(ErrorCode.ALREADY_EXISTS);
      }
      for (String parent = getParent(target); !isDirectory(parent); parent = getParent(parent)) {
        nodes.put(parent, new Node(null, step));
      }
      place(takeSubtree(old.nodes(), removedPath), removedPath, nodes, target);
      returned.put(removedPath, old);
    }
    removals.removeIf(old -> old.nodes().isEmpty());
    return Optional.empty();
  }

  private boolean isTaken(String path) {
    return nodes.containsKey(path)
        || nodes.keySet().stream()
            .anyMatch(other -> isAtOrUnder(path, other) && !isDirectory(other));
  }
}
