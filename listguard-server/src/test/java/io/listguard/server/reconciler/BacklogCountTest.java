package io.listguard.server.reconciler;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import com.google.protobuf.MessageLite;
import io.listguard.protocol.wire.Backlog;
import io.listguard.server.bucket.proto.Claim;
import io.listguard.server.bucket.proto.ReleasedObject;
import io.listguard.server.bucket.rows.StagingKeys;
import io.listguard.server.index.coordinator.Transaction;
import io.listguard.server.index.format.DirectoryIds;
import io.listguard.server.index.format.KeyBuilder;
import io.listguard.server.index.format.Table;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class BacklogCountTest {
  private static final Claim CLAIM = Claim.newBuilder().setDueTimestamp(Long.MAX_VALUE).build();

  private final ReconcilerFixture fixture = new ReconcilerFixture(1, 100, Map.of(), bucket -> {});

  @Test
  void findsTheWorkOfAPathBehindUnrelatedWork() {
    releaseObjects(createKeys("table/a/"));
    releaseObjects(List.of("table/a0/file", "table/b"));

    assertThat(fixture.getBacklog("/table/a0").getReleasedObjectCount()).isEqualTo(1);
    assertThat(fixture.getBacklog("/table/b").getReleasedObjectCount()).isEqualTo(1);
    assertThat(fixture.getBacklog("/table/c").getConverged()).isTrue();
    Backlog large = fixture.getBacklog("/table/a");
    assertThat(large.getTruncated()).isTrue();
    assertThat(large.getPendingCount()).isBetween(4096L, 8999L);
  }

  @Test
  void findsTheClaimsOfAPathBehindUnrelatedClaims() {
    claimKeys(createKeys("table/a/"), CLAIM);
    claimKeys(List.of("table/a0"), CLAIM);

    assertThat(fixture.getBacklog("/table/a0").getClaimCount()).isEqualTo(1);
  }

  @Test
  void findsTheClaimOfAPathAmongStagingKeys() {
    claimKeys(createKeys(StagingKeys.PREFIX), CLAIM);
    var write = Claim.Write.newBuilder().setDirectoryId(DirectoryIds.ROOT).setName("file");
    claimKeys(List.of(StagingKeys.PREFIX + "f"), CLAIM.toBuilder().setWrite(write).build());

    assertThat(fixture.getBacklog("/file").getClaimCount()).isEqualTo(1);
  }

  /** Returns more keys than two pages of a scan hold. */
  private static List<String> createKeys(String prefix) {
    return IntStream.range(0, 9000).mapToObj(number -> prefix + number).toList();
  }

  private void releaseObjects(List<String> objectKeys) {
    putRows(
        Lists.transform(objectKeys, key -> Table.RELEASED_OBJECT.newKey().add(0).add(key)),
        ReleasedObject.newBuilder().setDueTimestamp(Long.MAX_VALUE).build());
  }

  private void claimKeys(List<String> objectKeys, Claim claim) {
    putRows(Lists.transform(objectKeys, key -> Table.CLAIM.newKey().add(key)), claim);
  }

  /** Uses partition 0 for every parent prefix, because hashing would separate the key ranges. */
  private void putRows(List<KeyBuilder> keys, MessageLite value) {
    fixture.awaitCall(
        node -> {
          Transaction transaction = node.namespace().getIndex().beginTransaction();
          keys.forEach(key -> transaction.putRow(0, key.build(), value.toByteString()));
          return transaction.commit();
        });
  }
}
