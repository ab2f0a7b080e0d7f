package io.listguard.server.reconciler;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import io.listguard.server.testing.SimulatedCluster;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Random changes and restarts while the directories of jobs share their claims and releases. */
class SubtreeClaimsPropertiesTest {
  private static final int SEED_COUNT = 8;
  private static final int STEP_COUNT = 30;
  private static final List<String> NAMES = List.of("a", "a-", "b");

  /** The content of each file, and an empty one for each directory, whose key ends in a slash. */
  private final NavigableMap<String, String> model = new TreeMap<>(Map.of("t/", ""));

  private ReconcilerFixture fixture;
  private Random random;
  private int versionCount;

  static IntStream listSeeds() {
    return IntStream.range(0, SEED_COUNT);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void eachFileKeepsItsContentAndTheBucketConverges(int seed) {
    fixture = new ReconcilerFixture(seed, 2048, Map.of(), store -> {});
    random = new Random(seed);
    fixture.createDirectory("/t");
    for (int step = 0; step < STEP_COUNT; step++) {
      runStep();
      fixture.world.runFor(Duration.ofMillis(random.nextInt(3) * random.nextLong(2500)));
      listFiles()
          .forEach(
              key -> assertThat(fixture.readFile("/" + key)).as(key).isEqualTo(model.get(key)));
    }

    fixture.assertConvergesTo(
        Maps.filterKeys(model, key -> !key.endsWith("/") || getSubtree(key).size() == 1));
    assertThat(fixture.getLagViolationCount()).isZero();
  }

  private void runStep() {
    List<String> directories =
        model.keySet().stream().filter(key -> key.endsWith("/") && !key.equals("t/")).toList();
    if (directories.isEmpty() || random.nextInt(5) == 0) {
      commitJob();
      return;
    }
    String directory = chooseOne(directories);
    String jobPrefix = directory.substring(0, directory.indexOf('/', "t/".length()) + 1);
    String target = random.nextBoolean() ? directory : jobPrefix;
    switch (random.nextInt(6)) {
      case 0 -> putFile(directory + "file");
      case 1 -> deleteKey(target);
      case 2 -> renameDirectory(target, "t/" + chooseOne(NAMES) + "/");
      case 3 -> renameDirectory(directory, chooseOne(directories) + chooseOne(NAMES) + "/");
      case 4 -> deleteKey(listFiles().isEmpty() ? directory : chooseOne(listFiles()));
      default -> fixture.cluster.restartNode(chooseOne(SimulatedCluster.NODE_IDS));
    }
  }

  private void commitJob() {
    createDirectory("t/_temporary/");
    for (String task : NAMES) {
      createDirectory("t/_temporary/" + task + "/");
      for (String name : NAMES.subList(0, random.nextInt(NAMES.size()))) {
        String prefix = "t/_temporary/" + task + "/" + name + "/";
        createDirectory(prefix);
        if (random.nextBoolean()) {
          putFile(prefix + "file");
        }
      }
    }
    renameDirectory("t/_temporary/", "t/" + chooseOne(NAMES) + "/");
  }

  private <T> T chooseOne(List<T> items) {
    return items.get(random.nextInt(items.size()));
  }

  private List<String> listFiles() {
    return model.keySet().stream().filter(key -> !key.endsWith("/")).toList();
  }

  private Map<String, String> getSubtree(String key) {
    return model.subMap(key, key + Character.MAX_VALUE);
  }

  private void createDirectory(String prefix) {
    fixture.createDirectory("/" + prefix);
    model.put(prefix, "");
  }

  private void putFile(String key) {
    model.put(key, "version " + versionCount++);
    fixture.putFile("/" + key, model.get(key));
  }

  private void deleteKey(String key) {
    fixture.deletePath("/" + key);
    getSubtree(key).clear();
  }

  private void renameDirectory(String source, String destination) {
    if (source.startsWith(destination) || destination.startsWith(source)) {
      return;
    }
    if (model.containsKey(destination)) {
      deleteKey(destination);
    }
    fixture.renamePath("/" + source, "/" + destination);
    Map<String, String> moved = Map.copyOf(getSubtree(source));
    getSubtree(source).clear();
    moved.forEach(
        (key, content) -> model.put(destination + key.substring(source.length()), content));
  }
}
