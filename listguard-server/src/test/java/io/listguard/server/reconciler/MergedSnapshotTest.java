package io.listguard.server.reconciler;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import io.listguard.protocol.wire.ListRequest;
import io.listguard.server.testing.NamespaceFixture;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Later pages of a listing whose merged directory changes after the first page. */
class MergedSnapshotTest {
  private final ListRequest.Builder request =
      ListRequest.newBuilder().setPath("/").setRecursive(true);
  private final List<String> expectedKeys = new ArrayList<>(List.of("b", "table/"));

  @ParameterizedTest
  @ValueSource(ints = {0, 25})
  void snapshotOutlastsTheDeleteOfADirectory(int pauseSeconds) {
    ReconcilerFixture fixture = readFirstPage(3);
    fixture.deletePath("/table");
    fixture.world.runFor(Duration.ofSeconds(pauseSeconds));

    assertThat(readRemainingKeys(fixture)).isEqualTo(expectedKeys);
  }

  @Test
  void snapshotOutlastsASplit() {
    ReconcilerFixture fixture = readFirstPage(20);
    expectedKeys.subList(2, 18).forEach(key -> fixture.deletePath("/" + key));
    fixture.putFile("/table/later", "");

    assertThat(readRemainingKeys(fixture)).isEqualTo(expectedKeys);
  }

  private ReconcilerFixture readFirstPage(int fileCount) {
    List<String> files =
        IntStream.range(0, fileCount).mapToObj("table/part-%05d"::formatted).toList();
    expectedKeys.addAll(files);
    var fixture =
        new ReconcilerFixture(
            1,
            8,
            Map.of(),
            bucket ->
                Iterables.concat(List.of("a", "b"), files)
                    .forEach(key -> bucket.putObject(key, "content")));
    var first =
        fixture.awaitCall(node -> node.listings().list(request.clone().setLimit(1).build()));
    request.setContinuationToken(first.message().getContinuationToken());
    return fixture;
  }

  private List<String> readRemainingKeys(ReconcilerFixture fixture) {
    List<String> keys = new ArrayList<>();
    while (!request.getContinuationToken().isEmpty()) {
      var page = fixture.awaitCall(node -> node.listings().list(request.build()));
      NamespaceFixture.decodeEntries(page).forEach(entry -> keys.add(entry.toKey()));
      request.setContinuationToken(page.message().getContinuationToken());
    }
    return keys;
  }
}
