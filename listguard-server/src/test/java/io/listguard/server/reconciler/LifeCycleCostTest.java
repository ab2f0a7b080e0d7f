package io.listguard.server.reconciler;

import static org.assertj.core.api.Assertions.assertThat;

import io.listguard.protocol.NamespacePath;
import io.listguard.protocol.wire.UploadLease;
import io.listguard.s3api.S3Operation;
import io.listguard.server.testing.SimulatedGroup;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Counts the work of the index over the life of committed and then deleted files. */
class LifeCycleCostTest {
  private static final int FILE_COUNT = 1000;

  private final ReconcilerFixture fixture = new ReconcilerFixture(1, 2048, Map.of(), store -> {});

  @ParameterizedTest
  @CsvSource({"true, 11", "false, 20"})
  void rowWritesPerFileAreBounded(boolean recursiveDelete, int maxWritesPerFile) {
    var writeCount = new AtomicInteger();
    for (SimulatedGroup group : fixture.cluster.getGroups()) {
      group.addCommitListener(batch -> writeCount.addAndGet(batch.getWrites().size()));
    }
    fixture.createDirectory("/_temporary");
    fixture.createDirectory("/_temporary/job");
    UploadLease lease = fixture.requestLease(0);
    for (int i = 0; i < FILE_COUNT; i++) {
      String path = "/_temporary/job/part-" + i;
      fixture.commitFile(path, fixture.stageObject(lease, "rows", NamespacePath.parse(path)));
    }
    fixture.renamePath("/_temporary/job", "/job");
    fixture.world.runFor(ReconcilerFixture.LAG.multipliedBy(6));
    assertThat(fixture.bucket.getRequestCount(S3Operation.COPY)).isEqualTo(FILE_COUNT);
    if (recursiveDelete) {
      fixture.deletePath("/job");
    } else {
      IntStream.range(0, FILE_COUNT).forEach(i -> fixture.deletePath("/job/part-" + i));
    }
    fixture.world.runFor(ReconcilerFixture.LAG.multipliedBy(8));

    assertThat(writeCount.doubleValue() / FILE_COUNT).isLessThan(maxWritesPerFile);
    assertThat(fixture.getBacklog("/").getConverged()).isTrue();
    assertThat(
            fixture.bucket.getRequestCount(S3Operation.DELETE)
                + fixture.bucket.getRequestCount(S3Operation.DELETE_OBJECTS))
        .as("one request for each natural key, and batches for the staging keys")
        .isLessThan(FILE_COUNT + FILE_COUNT / 20);
  }
}
