package io.listguard.server.reconciler;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.listguard.protocol.NamespacePath;
import io.listguard.protocol.wire.Explanation;
import io.listguard.protocol.wire.OverlayRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Random mutations of a tiny namespace with pre-existing objects, under crashes, pauses, and lost
 * and late requests. Set {@code -DseedCount} for a longer run.
 */
abstract class RandomWorkloadTestBase {
  private static final int MAX_DEPTH = 3;

  /** The content of each file by its key. A directory has an empty value and ends in a slash. */
  final NavigableMap<String, String> model = new TreeMap<>();

  List<String> names = List.of("a", "a.b", "_SUCCESS");
  ReconcilerFixture fixture;
  RandomGenerator random;
  private int nameCount;
  private int contentCount;

  static IntStream getSeeds() {
    int firstSeed = Integer.getInteger("firstSeed", 0);
    return IntStream.range(firstSeed, firstSeed + Integer.getInteger("seedCount", 20));
  }

  void startCluster(int seed) {
    fixture =
        new ReconcilerFixture(
            seed,
            seed % 2 == 0 ? 2 : 100,
            Map.of("reconciler.upload-lease-percent", "1500"),
            bucket -> {});
    random = new SplittableRandom(seed);
    nameCount = random.nextInt(2, names.size() + 1);
    for (int i = random.nextInt(7); i > 0; i--) {
      addExistingObject();
    }
    fixture.world.runFor(ReconcilerFixture.LAG.multipliedBy(2));
  }

  private void addExistingObject() {
    String key = drawName();
    List<String> parents = new ArrayList<>();
    for (int depth = random.nextInt(MAX_DEPTH); depth > 0 && !model.containsKey(key); depth--) {
      parents.add(key + "/");
      key += "/" + drawName();
    }
    if (isFree(key)) {
      parents.forEach(parent -> model.put(parent, ""));
      model.put(key, drawContent());
      fixture.bucket.putObject(key, model.get(key));
    }
  }

  void runWorkload(Consumer<Duration> waitAndCheck) {
    fixture.bucket.setFaulty(true);
    fixture.cluster.setMessageFaultRate(0.002);
    int maxGapMillis = List.of(1000, 8000, 30_000).get(random.nextInt(3));
    for (int step = random.nextInt(5, 30); step > 0; step--) {
      applyRandomMutation();
      if (random.nextInt(3) == 0) {
        fixture.world.schedule(
            Duration.ofMillis(random.nextInt(maxGapMillis)),
            () -> fixture.cluster.injectRandomFault(Duration.ofSeconds(25)));
      }
      waitAndCheck.accept(Duration.ofMillis(random.nextInt(maxGapMillis)));
      checkFileContents();
    }
    fixture.bucket.setFaulty(false);
    fixture.cluster.setMessageFaultRate(0);
  }

  private void applyRandomMutation() {
    List<String> directories = new ArrayList<>(List.of(""));
    model.keySet().stream()
        .filter(
            key ->
                key.endsWith("/") && NamespacePath.parse("/" + key).getNames().size() < MAX_DEPTH)
        .forEach(directories::add);
    String directory = directories.get(random.nextInt(directories.size()));
    String target = directory + drawName();
    String source =
        model.isEmpty() ? "" : List.copyOf(model.keySet()).get(random.nextInt(model.size()));
    int choice = random.nextInt(20);
    if (choice < 9
        && !source.isEmpty()
        && isFree(target)
        && !getSubtree(source).containsKey(directory)) {
      fixture.renamePath(toPath(source), toPath(target));
      String destination = source.endsWith("/") ? target + "/" : target;
      removeSubtree(source)
          .forEach(
              (key, content) -> model.put(destination + key.substring(source.length()), content));
    } else if (choice < 13 && !model.containsKey(target + "/")) {
      model.put(target, drawContent());
      fixture.putFile(toPath(target), model.get(target));
    } else if (choice < 17 && isFree(target)) {
      fixture.createDirectory(toPath(target));
      model.put(target + "/", "");
    } else if (choice == 17 && !fixture.bucket.isBoundViolated()) {
      fixture.sendOverlay(OverlayRequest.newBuilder().setStartImport(toPath(directory)));
    } else if (choice > 17 && !source.isEmpty()) {
      fixture.deletePath(toPath(source));
      removeSubtree(source);
    }
  }

  /** G2: the listing equals the model. G3: a pruned tombstone hides nothing. */
  void checkListingAndPruning(Duration duration) {
    List<String> tombstones =
        Stream.concat(Stream.of(""), model.keySet().stream().filter(key -> key.endsWith("/")))
            .flatMap(directory -> names.stream().map(name -> toPath(directory + name)))
            .filter(
                path ->
                    fixture.explainPath(path).getIndexState() == Explanation.IndexState.TOMBSTONE)
            .toList();
    for (int i = 0; i < 4; i++) {
      fixture.world.runFor(duration.dividedBy(4));
      assertThat(fixture.listKeys()).containsExactlyElementsOf(model.keySet());
      for (String path : tombstones) {
        Explanation explanation = fixture.explainPath(path);
        if (explanation.getIndexState() == Explanation.IndexState.UNINDEXED) {
          String key = explanation.getStoreKey();
          assertThat(fixture.bucket.getContents().keySet())
              .noneMatch(stored -> (stored + "/").startsWith(key + "/"));
        }
      }
    }
  }

  /** G7. A slow lookup may return an object that has since been replaced by its copy. */
  void checkFileContents() {
    Maps.filterKeys(model, key -> !key.endsWith("/"))
        .forEach(
            (key, content) ->
                assertThat(
                        IntStream.range(0, 3)
                            .anyMatch(attempt -> content.equals(fixture.readFile(toPath(key)))))
                    .as("the content of %s", key)
                    .isTrue());
  }

  Map<String, String> getSubtree(String root) {
    return Maps.filterKeys(
        model, key -> root.endsWith("/") ? key.startsWith(root) : key.equals(root));
  }

  @CanIgnoreReturnValue
  private Map<String, String> removeSubtree(String root) {
    Map<String, String> removed = new TreeMap<>(getSubtree(root));
    model.keySet().removeAll(removed.keySet());
    return removed;
  }

  private boolean isFree(String key) {
    return !model.containsKey(key) && !model.containsKey(key + "/");
  }

  private static String toPath(String key) {
    return NamespacePath.parse("/" + key).toString();
  }

  private String drawName() {
    return names.get(random.nextInt(nameCount));
  }

  /** Repeated contents give different objects the same ETag. */
  private String drawContent() {
    return switch (random.nextInt(6)) {
      case 0 -> "";
      case 1 -> "repeated";
      default -> "content-" + contentCount++;
    };
  }
}
