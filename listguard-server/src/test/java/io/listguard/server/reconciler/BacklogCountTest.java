package io.listguard.server.reconciler;

import static org.assertj.core.api.Assertions.assertThat;

import io.listguard.protocol.wire.Backlog;
import io.listguard.server.reconciler.proto.ReleasedObject;
import io.listguard.server.transaction.Transaction;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class BacklogCountTest {
  private final ReconcilerFixture fixture = new ReconcilerFixture(1, 100, Map.of(), bucket -> {});

  @Test
  void findsTheWorkOfAPathBehindUnrelatedWork() {
    releaseObjects(IntStream.range(0, 9000).mapToObj(number -> "table/a/" + number).toList());
    releaseObjects(List.of("table/a0/file", "table/b"));

    assertThat(fixture.getBacklog("/table/a0").getReleasedObjectCount()).isEqualTo(1);
    assertThat(fixture.getBacklog("/table/b").getReleasedObjectCount()).isEqualTo(1);
    assertThat(fixture.getBacklog("/table/c").getConverged()).isTrue();
    Backlog large = fixture.getBacklog("/table/a");
    assertThat(large.getTruncated()).isTrue();
    assertThat(large.getPendingCount()).isBetween(4096L, 8999L);
  }

  private void releaseObjects(List<String> objectKeys) {
    var released = ReleasedObject.newBuilder().setDueTimestamp(Long.MAX_VALUE).build();
    fixture.awaitCall(
        node -> {
          var index = node.namespace().getIndex();
          var schema = new Schema(index.getPartitionCount());
          Transaction transaction = index.beginTransaction();
          objectKeys.forEach(key -> schema.locateRelease(0, key).put(transaction, released));
          return transaction.commit();
        });
  }
}
