package io.listguard.launcher;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.S3Object;

/** Keys that end in a slash, compared with what S3 does with such objects. */
class GatewayMarkersIT {
  private static final List<String> TREE =
      List.of("", "a/", "a/b/", "a/b/file", "a/empty/", "implicit/empty/", "implicit/file");

  private enum Origin {
    GATEWAY,
    STORE,
    IMPORT
  }

  private static GatewayFixture fixture;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws IOException {
    fixture = GatewayFixture.start(directory);
  }

  @AfterAll
  static void stopCluster() throws IOException {
    fixture.close();
  }

  private static void putObject(S3Client s3, String key) {
    s3.putObject(put -> put.bucket(fixture.bucket()).key(key), RequestBody.empty());
  }

  private static void deleteObject(String key) {
    fixture.gateway().deleteObject(delete -> delete.bucket(fixture.bucket()).key(key));
  }

  private static List<String> listKeys(S3Client s3, String prefix, String delimiter) {
    return s3
        .listObjectsV2(list -> list.bucket(fixture.bucket()).prefix(prefix).delimiter(delimiter))
        .contents()
        .stream()
        .map(S3Object::key)
        .toList();
  }

  private static List<String> listKeys(String prefix) {
    return listKeys(fixture.gateway(), prefix, "");
  }

  private static List<String> createTree(String root, Origin origin) throws IOException {
    List<String> keys = TREE.stream().map(key -> root + key).toList();
    keys.forEach(
        key -> putObject(origin == Origin.GATEWAY ? fixture.gateway() : fixture.store(), key));
    if (origin == Origin.IMPORT) {
      fixture.importDirectory("/" + root);
    }
    return keys;
  }

  @ParameterizedTest
  @EnumSource
  void eachDeleteRemovesExactlyItsKey(Origin origin) throws IOException {
    for (int seed = 0; seed < 3; seed++) {
      String parent = "single-" + origin + seed;
      String root = parent + "/tree/";
      List<String> keys = new ArrayList<>(createTree(root, origin));
      Collections.shuffle(keys, new Random(seed));
      while (!keys.isEmpty()) {
        assertThat(listKeys(root)).containsExactlyInAnyOrderElementsOf(keys);
        assertThat(listKeys(fixture.gateway(), root, "/").contains(root))
            .isEqualTo(keys.contains(root));
        deleteObject(keys.remove(0));
      }
      assertThat(fixture.client().exists("/" + parent)).isFalse();
    }
  }

  @ParameterizedTest
  @EnumSource
  void concurrentDeletesOfTheListedKeysRemoveTheTree(Origin origin) throws IOException {
    String root = "concurrent-" + origin + "/";
    createTree(root, origin);
    listKeys(root).stream()
        .map(
            key ->
                CompletableFuture.runAsync(
                    () -> deleteObject(key), task -> new Thread(task).start()))
        .toList()
        .forEach(CompletableFuture::join);
    assertThat(fixture.client().exists("/" + root)).isFalse();
    fixture.awaitConverged("/" + root);
    assertThat(listKeys(fixture.store(), root, "")).isEmpty();
  }

  @Test
  void markerOfAnExistingDirectoryMovesWithItAndOutlivesItsLastFile() {
    putObject(fixture.gateway(), "late/a/file");
    assertThat(listKeys("late/a/")).containsExactly("late/a/file");
    Stream.of("late/a/", "late/a/").forEach(key -> putObject(fixture.gateway(), key));
    assertThat(listKeys("late/a/")).containsExactly("late/a/", "late/a/file");
    fixture
        .gateway()
        .renameObject(
            rename -> rename.bucket(fixture.bucket()).renameSource("late/a/").key("late/b/"));
    deleteObject("late/b/file");
    assertThat(listKeys("late")).containsExactly("late/b/");
  }

  @Test
  void emptyDirectoryOfAnotherInterfaceIsListedAsAMarker() throws IOException {
    fixture.client().createDirectories("/java/a/b");
    assertThat(listKeys("java/")).containsExactly("java/a/b/");
    assertThat(listKeys(fixture.gateway(), "java/a/b/", "/")).containsExactly("java/a/b/");
    deleteObject("java/a/b/");
    assertThat(fixture.client().exists("/java")).isFalse();
  }
}
