package io.listguard.server.reconciler;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Maps;
import io.listguard.objectstore.ObjectMetadata;
import io.listguard.protocol.NamespacePath;
import io.listguard.protocol.RequestException;
import io.listguard.protocol.wire.Delete;
import io.listguard.protocol.wire.Entry;
import io.listguard.protocol.wire.ErrorCode;
import io.listguard.protocol.wire.FileEntry;
import io.listguard.protocol.wire.MutationRequest;
import io.listguard.protocol.wire.OverlayRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletionException;
import java.util.random.RandomGenerator;

/** Random calls and direct writes on a tiny namespace, and a model of their results. */
final class RestoreWorkload {
  static final String DIRECT_CONTENT_PREFIX = "direct-";

  private static final List<String> NAMES = List.of("a", "b", "_SUCCESS");
  private static final int MAX_DEPTH = 3;
  private static final Set<ErrorCode> CONFLICTS_WITH_DIRECT_WRITES =
      Set.of(
          ErrorCode.ALREADY_EXISTS,
          ErrorCode.NOT_FOUND,
          ErrorCode.IS_A_DIRECTORY,
          ErrorCode.NOT_A_DIRECTORY,
          ErrorCode.DIRECTORY_NOT_EMPTY,
          ErrorCode.DIRECTORY_MOVED);

  /** A file or directory, which keeps its {@code id} through renames. */
  record Node(int id, String content) {
    ObjectMetadata getMetadata() {
      return new ObjectMetadata("type/" + id, Map.of("node", "" + id));
    }
  }

  /** By key. That of a directory ends in a slash. */
  final NavigableMap<String, Node> model = new TreeMap<>();

  /** The nodes that a call has removed or moved, or whose children it has. The caller clears it. */
  final Set<Node> changedNodes = new HashSet<>();

  /** The nodes whose object or path a direct writer has touched, so that the model may be wrong. */
  final Set<Node> uncertainNodes = new HashSet<>();

  /** Every key and content that the model has had. The caller clears it. */
  final Set<Map.Entry<String, String>> history = new HashSet<>();

  final List<String> log = new ArrayList<>();

  final boolean hasDirectWriter;

  private final ReconcilerFixture fixture;
  private final RandomGenerator random;
  private int nodeCount;

  RestoreWorkload(ReconcilerFixture fixture, RandomGenerator random) {
    this.fixture = fixture;
    this.random = random;
    hasDirectWriter = random.nextInt(3) == 0;
    for (int i = random.nextInt(12); i > 0; i--) {
      addExistingObject();
    }
    fixture.world.runFor(ReconcilerFixture.LAG.multipliedBy(2));
  }

  private void addExistingObject() {
    String key = drawName();
    List<String> parents = new ArrayList<>();
    for (int depth = Math.min(random.nextInt(4), 2);
        depth > 0 && !model.containsKey(key);
        depth--) {
      parents.add(key + "/");
      key += "/" + drawName();
    }
    if (isFree(key)) {
      parents.forEach(parent -> model.putIfAbsent(parent, new Node(nodeCount++, "")));
      boolean isMarker = random.nextInt(8) == 0;
      Node node = isMarker ? new Node(nodeCount++, "") : drawFile();
      key += isMarker ? "/" : "";
      model.put(key, node);
      writeObject(key, node);
      addLogLine("existing " + key + " " + node);
    }
  }

  /** The ETag of an object in parts differs from that of its copy. */
  private String writeObject(String key, Node node) {
    return node.content().isEmpty() || random.nextBoolean()
        ? fixture.bucket.putObject(key, node.content(), node.getMetadata())
        : fixture.bucket.putObjectInParts(key, node.content(), node.getMetadata());
  }

  void runSteps(int stepCount) {
    int maxGapMillis = List.of(100, 2000, 8000, 30_000).get(random.nextInt(4));
    for (int step = 0; step < stepCount; step++) {
      if (random.nextInt(5) == 0) {
        fixture.world.schedule(
            Duration.ofMillis(random.nextInt(maxGapMillis)),
            () -> fixture.cluster.injectRandomFault(Duration.ofSeconds(10)));
      }
      fixture.world.runFor(Duration.ofMillis(random.nextInt(maxGapMillis)));
      runStep();
    }
  }

  void runStep() {
    List<String> directories = new ArrayList<>(List.of(""));
    model.keySet().stream()
        .filter(key -> key.endsWith("/") && toPath(key).getNames().size() < MAX_DEPTH)
        .forEach(directories::add);
    String directory = draw(directories);
    String target = directory + drawName();
    String source = model.isEmpty() ? "" : draw(List.copyOf(model.keySet()));
    String other =
        random.nextBoolean() || model.isEmpty()
            ? draw(directories)
            : draw(List.copyOf(model.keySet()));
    int choice = random.nextInt(hasDirectWriter ? 24 : 20);
    try {
      if (choice < 4 && !source.isEmpty() && isFree(target) && !contains(source, directory)) {
        renameNode(source, target);
      } else if (choice < 9) {
        swapNodes(random.nextBoolean() ? directory : source, other);
      } else if (choice < 13 && !model.containsKey(target + "/")) {
        putFile(target);
      } else if (choice < 16 && isFree(target)) {
        addLogLine("mkdir " + target);
        fixture.createDirectory("/" + target);
        addNode(target + "/", new Node(nodeCount++, ""));
      } else if (choice == 16) {
        addLogLine("import " + directory);
        fixture.sendOverlay(OverlayRequest.newBuilder().setStartImport("/" + directory));
      } else if (choice > 16 && choice < 20 && !source.isEmpty()) {
        deleteNode(source);
      } else if (choice >= 20) {
        writeDirectly(random.nextInt(4) == 0 ? drawName() + "/" + drawName() : target);
      }
    } catch (CompletionException e) {
      if (!hasDirectWriter
          || !(e.getCause() instanceof RequestException refusal)
          || !CONFLICTS_WITH_DIRECT_WRITES.contains(refusal.getCode())) {
        throw e;
      }
      addLogLine("refused: " + refusal.getMessage());
    }
  }

  /** Lets a direct writer write a directory at a name whose earlier removal has been pruned. */
  String reuseName() {
    String name = "reused" + nodeCount++;
    for (int generation = 0; generation < 2; generation++) {
      if (generation > 0) {
        deleteNode(name + "/");
        fixture.world.runFor(ReconcilerFixture.LAG.multipliedBy(40));
      }
      Node file = drawFile();
      String key = name + "/part-" + generation;
      addLogLine("produce " + key + " " + file);
      writeObject(key, file);
      addNode(name + "/", new Node(nodeCount++, ""));
      addNode(key, file);
      fixture.world.runFor(ReconcilerFixture.LAG.multipliedBy(2));
    }
    return name;
  }

  /** Renames the directory {@code name}, if it exists, and back again with {@code rollsBack}. */
  void renameAway(String name, boolean rollsBack) {
    if (model.containsKey(name + "/")) {
      String temporary = "away" + nodeCount++;
      renameNode(name + "/", temporary);
      if (rollsBack) {
        renameNode(temporary + "/", name);
      }
    }
  }

  private void swapNodes(String first, String second) {
    if (!first.isEmpty()
        && !second.isEmpty()
        && !contains(first, second)
        && !contains(second, first)) {
      String temporary = "swap" + nodeCount++;
      renameNode(first, temporary);
      renameNode(second, stripSlash(first));
      renameNode(first.endsWith("/") ? temporary + "/" : temporary, stripSlash(second));
    }
  }

  private void renameNode(String source, String target) {
    addLogLine("rename " + source + " " + target);
    fixture.renamePath(toPath(source).toString(), "/" + target);
    String destination = source.endsWith("/") ? target + "/" : target;
    removeSubtree(source)
        .forEach((key, node) -> addNode(destination + key.substring(source.length()), node));
  }

  private void putFile(String key) {
    Node node = drawFile();
    addLogLine("put " + key + " " + node);
    var file =
        FileEntry.newBuilder()
            .setLength(UTF_8.encode(node.content()).remaining())
            .setContentType(node.getMetadata().contentType())
            .putAllUserMetadata(node.getMetadata().userMetadata());
    if (!node.content().isEmpty()) {
      String stagingKey = fixture.createStagingKey(fixture.requestLease(0), toPath(key));
      file.setObjectKey(stagingKey).setEtag(writeObject(stagingKey, node));
    }
    fixture.commitFile("/" + key, file);
    removeSubtree(key);
    addNode(key, node);
  }

  private void deleteNode(String key) {
    boolean recursive = getSubtree(key).size() > 1 || random.nextBoolean();
    addLogLine((recursive ? "delete recursively " : "delete ") + key);
    var delete = Delete.newBuilder().setTarget(fixture.resolveTarget(toPath(key).toString()));
    fixture.applyMutation(MutationRequest.newBuilder().setDelete(delete.setRecursive(recursive)));
    removeSubtree(key);
  }

  private void writeDirectly(String key) {
    model.forEach(
        (modelKey, node) -> {
          String objectKey =
              findEntry(modelKey).orElse(Entry.getDefaultInstance()).getFile().getObjectKey();
          if (!modelKey.endsWith("/")
              && (contains(modelKey + "/", key + "/") || contains(objectKey + "/", key + "/"))) {
            uncertainNodes.add(node);
          }
        });
    var node = new Node(nodeCount, DIRECT_CONTENT_PREFIX + nodeCount++);
    addLogLine("write directly " + key + " " + node);
    writeObject(key, node);
  }

  Optional<Entry> findEntry(String key) {
    try {
      return Optional.of(fixture.lookUp(toPath(key)));
    } catch (CompletionException e) {
      if (e.getCause() instanceof RequestException refusal
          && CONFLICTS_WITH_DIRECT_WRITES.contains(refusal.getCode())) {
        return Optional.empty();
      }
      throw e;
    }
  }

  private void addNode(String key, Node node) {
    model.put(key, node);
    history.add(Map.entry(key, node.content()));
    markAncestorsChanged(key);
  }

  private Map<String, Node> removeSubtree(String root) {
    Map<String, Node> removed = new TreeMap<>(getSubtree(root));
    model.keySet().removeAll(removed.keySet());
    changedNodes.addAll(removed.values());
    markAncestorsChanged(root);
    return removed;
  }

  private void markAncestorsChanged(String key) {
    changedNodes.addAll(
        Maps.filterKeys(model, ancestor -> !ancestor.equals(key) && contains(ancestor, key))
            .values());
  }

  private Map<String, Node> getSubtree(String root) {
    return Maps.filterKeys(model, key -> contains(root, key));
  }

  private static boolean contains(String root, String key) {
    return root.endsWith("/") ? key.startsWith(root) : key.equals(root);
  }

  private boolean isFree(String key) {
    return !model.containsKey(key) && !model.containsKey(key + "/");
  }

  private static String stripSlash(String key) {
    return toPath(key).toString().substring(1);
  }

  private static NamespacePath toPath(String key) {
    return NamespacePath.parse("/" + key);
  }

  void addLogLine(String line) {
    log.add("%.1f %s".formatted(fixture.world.currentTimeMillis() % 1_000_000 / 1000.0, line));
  }

  private <T> T draw(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  private String drawName() {
    return NAMES.get(random.nextInt(5) / 2);
  }

  /** Repeated contents give different files the same ETag, and all others have the same length. */
  private Node drawFile() {
    int id = nodeCount++;
    return new Node(
        id,
        switch (random.nextInt(6)) {
          case 0 -> "";
          case 1 -> "repeated";
          default -> "file-%03d".formatted(id);
        });
  }
}
