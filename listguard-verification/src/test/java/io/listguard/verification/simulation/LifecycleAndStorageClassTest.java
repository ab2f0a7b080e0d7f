package io.listguard.verification.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.listguard.client.CreateOptions;
import io.listguard.client.ListGuardClient;
import io.listguard.client.OpenFile;
import io.listguard.common.Settings;
import io.listguard.common.SimulatedScheduler;
import io.listguard.objectstore.ObjectMetadata;
import io.listguard.objectstore.ObjectStoreException;
import io.listguard.protocol.wire.OverlayRequest;
import io.listguard.server.testing.TestBucket;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

/** Renamed files under a lifecycle rule, and the storage class of staging objects. */
class LifecycleAndStorageClassTest {
  private static final Duration LAG = Duration.ofSeconds(8);
  private static final Duration LONGEST_REQUEST = Duration.ofSeconds(1);
  private static final ObjectMetadata COLD =
      ObjectMetadata.EMPTY.withHeaders(Map.of(ObjectMetadata.STORAGE_CLASS, "GLACIER_IR"));
  private static final String COLD_KEYS = "the staging keys with a cold storage class";

  private final SimulatedScheduler world = new SimulatedScheduler(0);
  private final TestBucket bucket = new TestBucket(world, LAG, LONGEST_REQUEST, request -> {});
  private final Deployment deployment =
      new Deployment(world, bucket, LAG, LONGEST_REQUEST, Settings.DEFAULTS);
  private final ListGuardClient client =
      deployment.startClient(0, /* singleNode= */ true, Duration.ofMinutes(1)).api();

  private void importFile(String key) {
    bucket.putObject(key, "rows");
    world.runFor(LAG.multipliedBy(2));
    var request = OverlayRequest.newBuilder().setStartImport("/").build();
    world.await(client.sendOverlayAsync(request, Duration.ofMinutes(1)));
    world.runFor(LAG.multipliedBy(4));
  }

  private void expireObject(String key) {
    bucket.deleteObject(key);
    world.runFor(LAG.multipliedBy(2));
  }

  private void renamePath(String source, String destination) {
    world.await(client.renameAsync(source, destination));
    world.runFor(LAG.multipliedBy(20));
  }

  private void assertReadRemovesFile(String path) {
    OpenFile file = world.await(client.openAsync(path));
    assertThatThrownBy(() -> world.await(file.read(0, ByteBuffer.allocate(100))))
        .hasMessageContaining("lifecycle rule");
    world.runFor(LAG.multipliedBy(260));
    assertThat(world.await(client.existsAsync(path))).isFalse();
  }

  @Test
  void fileThatExpiresAfterItsRenameIsRemoved() {
    importFile("table/a/part");
    renamePath("/table/a", "/table/b");
    expireObject("table/b/part");

    assertReadRemovesFile("/table/b/part");
  }

  @Test
  void fileThatExpiresAfterARenameBackIsRemoved() {
    importFile("table/a/part");
    world.await(client.renameAsync("/table/a", "/table/b"));
    renamePath("/table/b", "/table/a");
    expireObject("table/a/part");

    assertReadRemovesFile("/table/a/part");
  }

  private void putColdFile(String path) {
    CreateOptions options = CreateOptions.EXCLUSIVE.withParents().withMetadata(COLD);
    world.await(client.putAsync(path, path.getBytes(UTF_8), options));
  }

  /** Runs for {@code duration}, and returns the cold staging keys that existed meanwhile. */
  private Set<String> findColdStagingKeys(Duration duration) {
    Set<String> keys = new TreeSet<>();
    for (long endNanos = world.nanoTime() + duration.toNanos(); world.nanoTime() < endNanos; ) {
      bucket.getContents().keySet().stream()
          .filter(key -> key.startsWith(".listguard/staging/") && isCold(key))
          .forEach(keys::add);
      world.runFor(LAG.dividedBy(2));
    }
    return keys;
  }

  private boolean isCold(String key) {
    return bucket.awaitRequest(
        store ->
            store
                .headObject(key)
                .handle(
                    (head, failure) ->
                        failure == null
                            && head.metadata()
                                .headers()
                                .containsKey(ObjectMetadata.STORAGE_CLASS)));
  }

  @Test
  void uploadIsNotStagedInAColdClass() {
    putColdFile("/table/part");

    assertThat(findColdStagingKeys(LAG.multipliedBy(20))).as(COLD_KEYS).isEmpty();
    assertThat(isCold("table/part")).isTrue();
  }

  @Test
  void uploadFailsIfTheStoreRefusesItsClass() {
    bucket.setCallListener(
        (method, arguments) -> {
          if (arguments != null && Arrays.asList(arguments).contains(COLD)) {
            throw new ObjectStoreException(
                ObjectStoreException.Kind.REJECTED, "InvalidStorageClass");
          }
        });

    assertThatThrownBy(() -> putColdFile("/table/part"))
        .hasMessageContaining("InvalidStorageClass");
    assertThat(world.await(client.existsAsync("/table/part"))).isFalse();
  }

  @Test
  void swappedFilesAreNotStagedInAColdClass() {
    putColdFile("/table/a/part");
    putColdFile("/table/b/part");
    world.runFor(LAG.multipliedBy(20));
    world.await(client.renameAsync("/table/a", "/table/t"));
    world.await(client.renameAsync("/table/b", "/table/a"));
    world.await(client.renameAsync("/table/t", "/table/b"));

    assertThat(findColdStagingKeys(LAG.multipliedBy(40))).as(COLD_KEYS).isEmpty();
    assertThat(List.of("table/a/part", "table/b/part")).allMatch(this::isCold);
  }
}
