package io.listguard.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.listguard.common.Settings;
import io.listguard.common.SimulatedScheduler;
import io.listguard.simulator.proto.KeyRange;
import io.listguard.simulator.proto.KeyWrite;
import io.listguard.simulator.proto.ListedKey;
import io.listguard.simulator.proto.ShardResponse;
import io.listguard.simulator.proto.StoredObject;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ShardRouterTest {
  private static final GeneratedObjects OBJECTS = new GeneratedObjects(205_000, 1, 1);

  private final AtomicInteger requestCount = new AtomicInteger();

  /**
   * Returns a store in which half of the generated keys around the two tables' border were changed.
   */
  private ShardRouter createStore(int shardCount) {
    var scheduler = new SimulatedScheduler(1);
    var faults =
        new FaultInjector(
            scheduler,
            Settings.of(
                "test",
                Map.of(
                    SimulatorSettings.GENERATED_OBJECTS.key(),
                    Long.toString(OBJECTS.objectCount()),
                    SimulatorSettings.FIRST_PARTITIONED_TABLE.key(),
                    "1")));
    List<Shard> shards = new ArrayList<>();
    var router =
        new ShardRouter(
            shardCount,
            (shard, request) -> {
              requestCount.incrementAndGet();
              return CompletableFuture.completedFuture(shards.get(shard).handle(request));
            });
    for (int index = 0; index < shardCount; index++) {
      shards.add(new Shard(index, router, new MemoryStorage(), scheduler, faults));
    }
    var random = new Random(1);
    for (int change = 0; change < 4000; change++) {
      String key = OBJECTS.getKey(random.nextInt(198_000, 202_000));
      KeyWrite.Builder write = KeyWrite.newBuilder().setKey(ByteString.copyFromUtf8(key));
      if (change % 8 == 0) {
        write
            .setKey(ByteString.copyFromUtf8(key + "/new"))
            .setObject(StoredObject.newBuilder().setSize(change));
      }
      router.writeKey(write, /* consistent= */ true).join();
    }
    return router;
  }

  private static List<ListedKey> listAllKeys(
      ShardRouter router, String prefix, String delimiter, int limit) {
    List<ListedKey> keys = new ArrayList<>();
    var range =
        KeyRange.newBuilder()
            .setPrefix(ByteString.copyFromUtf8(prefix))
            .setDelimiter(delimiter)
            .setLimit(limit);
    do {
      ShardResponse page = router.listKeys(range.build(), /* consistent= */ true).join();
      assertThat(page.getListedCount()).isLessThanOrEqualTo(limit);
      // As in SimulatedBucket, a page may end inside a prefix that it has reported.
      page.getListedList().stream()
          .filter(
              key -> keys.isEmpty() || key.hasObject() || !key.equals(keys.get(keys.size() - 1)))
          .forEachOrdered(keys::add);
      range.setStartKey(page.getResumeKey());
    } while (!range.getStartKey().isEmpty());
    return keys;
  }

  @ParameterizedTest
  @CsvSource({
    "warehouse/, '', 1000",
    "warehouse/, /, 1000",
    "warehouse/table-00000/, /, 50",
    "warehouse/table-00000/day=000/, /, 1000",
    "warehouse/table-00000/day=120/, /, 7",
    "warehouse/table-00001/region=0/day=001/, /, 1000",
    "warehouse/table-00001/region=0/, -, 3"
  })
  void listingDoesNotDependOnShardCount(String prefix, String delimiter, int limit) {
    List<ListedKey> expected = listAllKeys(createStore(1), prefix, delimiter, limit);

    assertThat(expected).isNotEmpty();
    for (int shardCount : List.of(2, 8)) {
      assertThat(listAllKeys(createStore(shardCount), prefix, delimiter, limit))
          .isEqualTo(expected);
    }
  }

  @Test
  void pageOfCommonPrefixesAsksEachShardOnce() {
    ShardRouter router = createStore(16);
    requestCount.set(0);

    assertThat(listAllKeys(router, "warehouse/table-00000/", "/", 1000)).hasSize(227);
    assertThat(requestCount).hasValue(16);
  }
}
