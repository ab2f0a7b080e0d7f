package io.listguard.verification.guarantees;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.listguard.client.CreateOptions;
import io.listguard.client.DeleteMode;
import io.listguard.client.ListGuardClient;
import io.listguard.client.NotAppliedException;
import io.listguard.client.listing.ListOptions;
import io.listguard.common.Setting;
import io.listguard.launcher.LocalCluster;
import io.listguard.protocol.listing.ListingEntry;
import io.listguard.protocol.wire.Backlog;
import io.listguard.protocol.wire.ErrorCode;
import io.listguard.protocol.wire.Explanation;
import io.listguard.protocol.wire.OverlayRequest;
import io.listguard.simulator.SimulatorControl;
import io.listguard.verification.faults.ClusterInspector;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.awaitility.Awaitility;
import org.awaitility.core.ConditionFactory;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.TestInfo;
import org.junit.jupiter.api.extension.ExtendWith;

/**
 * Gives each test its own directory on the shared cluster. A {@code name} is relative to that
 * directory, and a file's default content is the name that it was created with.
 */
@ExtendWith(SharedCluster.Resolver.class)
abstract class ClusterTestBase {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final AtomicInteger TEST_COUNT = new AtomicInteger();

  interface Action {
    void run() throws Exception;
  }

  LocalCluster cluster;
  ClusterInspector inspector;
  SimulatorControl simulator;
  ListGuardClient client;
  private String directory;

  @BeforeEach
  void connectToCluster(SharedCluster shared, TestInfo test) throws IOException {
    cluster = shared.processes;
    inspector = shared.inspector;
    simulator = shared.simulator;
    client = inspector.getClient();
    directory =
        "/" + test.getTestMethod().orElseThrow().getName() + "-" + TEST_COUNT.incrementAndGet();
    cluster.start();
  }

  static ConditionFactory await() {
    return Awaitility.await().atMost(TIMEOUT).pollInSameThread().dontCatchUncaughtExceptions();
  }

  static List<String> generateNames(String prefix, int count) {
    return IntStream.range(0, count).mapToObj(i -> "%s%05d".formatted(prefix, i)).toList();
  }

  static void assertNotApplied(ErrorCode expectedCode, ThrowingCallable call) {
    assertThatThrownBy(call)
        .isInstanceOfSatisfying(
            NotAppliedException.class, e -> assertThat(e.getCode()).isEqualTo(expectedCode));
  }

  String toPath(String name) {
    return directory + "/" + name;
  }

  void putFile(String name, String content) throws IOException {
    client.put(toPath(name), content.getBytes(UTF_8), CreateOptions.OVERWRITE.withParents());
  }

  void putFiles(String... names) {
    putFiles(List.of(names));
  }

  void putFiles(List<String> names) {
    CreateOptions options = CreateOptions.EXCLUSIVE.withParents();
    names.stream()
        .map(name -> client.putAsync(toPath(name), name.getBytes(UTF_8), options))
        .toList()
        .forEach(CompletableFuture::join);
  }

  /** Writes directly to the store and waits until it lists the objects. */
  void putExistingObjects(String... names) {
    for (String name : names) {
      inspector.putObject(toPath(name), name.endsWith("/") ? new byte[0] : name.getBytes(UTF_8));
    }
    await().until(() -> listStoreKeys().containsAll(List.of(names)));
  }

  /** Creates files in a merged directory, or in an authoritative one. */
  void createFiles(boolean storeOnly, String... names) {
    if (storeOnly) {
      putExistingObjects(names);
    } else {
      putFiles(names);
    }
  }

  void renamePath(String source, String destination) throws IOException {
    client.rename(toPath(source), toPath(destination));
  }

  void deletePath(String name) throws IOException {
    client.delete(toPath(name), DeleteMode.RECURSIVE);
  }

  String readFile(String name) throws IOException {
    return new String(client.get(toPath(name)), UTF_8);
  }

  List<String> listChildren(String name) throws IOException {
    return client.list(toPath(name)).stream().map(ListingEntry::toKey).toList();
  }

  List<String> listTree() throws IOException {
    return client.list(directory, ListOptions.RECURSIVE).stream().map(ListingEntry::toKey).toList();
  }

  /** Returns what a direct reader of the store sees. */
  List<String> listStoreKeys() {
    String prefix = toPath("").substring(1);
    return inspector.listObjects(prefix).stream()
        .map(object -> object.key().substring(prefix.length()))
        .toList();
  }

  /**
   * Waits until the store has applied a write at or under {@code name}, which it may not show yet.
   */
  void awaitObject(String name) {
    await().until(() -> !simulator.listTruth(toPath(name).substring(1)).isEmpty());
  }

  Explanation.IndexState getIndexState(String name) throws IOException {
    return inspector.explainPath(toPath(name)).getIndexState();
  }

  void importDirectory() throws IOException {
    inspector.sendOverlay(OverlayRequest.newBuilder().setStartImport(directory));
    await().until(() -> getBacklog().getImportCount() == 0);
  }

  void runWithStoreSetting(Setting<?> setting, String value, Action action) throws Exception {
    simulator.configure(Map.of(setting.key(), value));
    try {
      action.run();
    } finally {
      simulator.configure(Map.of(setting.key(), "0"));
    }
  }

  /** Asserts the recursive listing again and again, until the bucket has converged to it. */
  void assertTreeUntilConverged(String... expectedNames) throws IOException {
    assertUntilConverged(() -> assertThat(listTree()).containsExactly(expectedNames));
  }

  void assertUntilConverged(Action assertion) throws IOException {
    await()
        .until(
            () -> {
              Backlog backlog = getBacklog();
              assertion.run();
              return backlog;
            },
            Backlog::getConverged);
    assertThat(inspector.checkConvergence(directory, TIMEOUT)).isEmpty();
  }

  private Backlog getBacklog() throws IOException {
    return inspector.sendOverlay(OverlayRequest.newBuilder().setGetBacklog(directory)).getBacklog();
  }
}
