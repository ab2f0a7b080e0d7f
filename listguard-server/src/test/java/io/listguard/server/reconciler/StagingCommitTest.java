package io.listguard.server.reconciler;

import static io.listguard.server.reconciler.ReconcilerFixture.LAG;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.listguard.protocol.NamespacePath;
import io.listguard.protocol.StagingKeySuffix;
import io.listguard.protocol.wire.FileEntry;
import io.listguard.protocol.wire.UploadLease;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class StagingCommitTest {
  private static final int SPLIT_THRESHOLD = 4;

  /** Commits keys of every form again after overwrites, deletes, splits, renames and restarts. */
  @ParameterizedTest
  @MethodSource("io.listguard.server.reconciler.RandomWorkloadTestBase#getSeeds")
  void aKeyIsCommittedOnce(int seed) {
    var random = new Random(seed);
    var fixture =
        new ReconcilerFixture(
            seed, SPLIT_THRESHOLD, Map.of("reconciler.upload-lease-percent", "2000"), bucket -> {});
    UploadLease lease = fixture.requestLease(0);
    fixture.createDirectory("/d");
    Map<FileEntry, String> pathsByCommittedFile = new LinkedHashMap<>();
    Map<String, String> contentsByKey = new TreeMap<>();
    for (int step = 0; step < 16; step++) {
      String path = "/d/f" + random.nextInt(8);
      FileEntry.Builder file = stageInRandomForm(fixture, lease, path, "v" + step, random);
      if (random.nextInt(5) == 0) {
        fixture.deletePath("/d");
        fixture.createDirectory("/d");
        contentsByKey.clear();
      }
      String firstPath = random.nextInt(4) == 0 ? "/d/other" + step : path;
      fixture.commitFile(firstPath, file);
      contentsByKey.put(firstPath.substring(1), "v" + step);
      pathsByCommittedFile.put(file.build(), path);
      if (random.nextInt(4) == 0) {
        fixture.cluster.restartNode(random.nextInt(3));
      }
      fixture.world.runFor(LAG.multipliedBy(random.nextInt(3)));
      fixture.requestLease(lease.getLeaseId());
      pathsByCommittedFile.forEach(
          (committed, ownPath) ->
              assertThatThrownBy(() -> fixture.commitFile(ownPath, committed.toBuilder()))
                  .hasMessageContaining("has already been committed"));
    }
    fixture.assertConvergesTo(contentsByKey);
  }

  private static FileEntry.Builder stageInRandomForm(
      ReconcilerFixture fixture, UploadLease lease, String path, String content, Random random) {
    int form = random.nextInt(4);
    if (form > 0) {
      return fixture.stageObject(lease, content, form == 1 ? null : NamespacePath.parse(path));
    }
    String key =
        lease.getKeyPrefix() + StagingKeySuffix.createSuffix(random, NamespacePath.parse(path));
    return FileEntry.newBuilder()
        .setObjectKey(key)
        .setLength(content.length())
        .setEtag(fixture.bucket.putObject(key, content));
  }

  @Test
  void aBoundKeyIsCommittedWithoutAnotherPartition() {
    var fixture =
        new ReconcilerFixture(
            1, SPLIT_THRESHOLD, Map.of("reconciler.copy-delay-percent", "100000"), bucket -> {});
    fixture.createDirectory("/d");
    for (int i = 0; i <= 2 * SPLIT_THRESHOLD; i++) {
      fixture.putFile("/d/early" + i, "content");
    }
    fixture.world.runFor(LAG.multipliedBy(3));
    // A node that has not heard of the split plans its first commit twice, which costs a read.
    for (int i = 0; i < 20; i++) {
      fixture.putFile("/d/late" + i, "content");
    }
    UploadLease lease = fixture.requestLease(0);
    var requestCount = new AtomicInteger();
    fixture.cluster.setRequestFilter(
        request -> {
          String text = request.toString();
          requestCount.addAndGet(
              text.contains("prepare") || (text.contains("start_key") && text.contains("staging"))
                  ? 1
                  : 0);
          return request;
        });

    for (int i = 0; i < 20; i++) {
      String path = "/d/f" + i;
      fixture.commitFile(path, fixture.stageObject(lease, "content", NamespacePath.parse(path)));
    }
    assertThat(requestCount).hasValue(0);
    for (int i = 0; i < 20; i++) {
      fixture.commitFile("/d/g" + i, fixture.stageObject(lease, "content"));
    }
    assertThat(requestCount).hasPositiveValue();
  }
}
