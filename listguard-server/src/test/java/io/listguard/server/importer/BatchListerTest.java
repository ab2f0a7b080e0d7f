package io.listguard.server.importer;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.listguard.common.SimulatedScheduler;
import io.listguard.objectstore.ListPage;
import io.listguard.objectstore.ListRequest;
import io.listguard.objectstore.ObjectSummary;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Random;
import java.util.TreeSet;
import java.util.UUID;
import java.util.function.IntFunction;
import java.util.function.IntSupplier;
import java.util.stream.IntStream;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

final class BatchListerTest {
  private static final Duration LATENCY = Duration.ofSeconds(1);

  @Property(tries = 200, seed = "1")
  void listsEveryKeyOnceDespiteGapsAndShortPages(@ForAll Random random) {
    NavigableSet<String> keys = new TreeSet<>();
    int number = 0;
    for (int i = random.nextInt(3000); i > 0; i--) {
      number += random.nextInt(200) == 0 ? random.nextInt(500) : random.nextInt(4);
      keys.add("d/part-" + (100_000 + number) + "-" + i + (random.nextInt(1500) == 0 ? "/" : ""));
    }
    countRoundTrips(keys, () -> random.nextInt(20) == 0 ? random.nextInt(50) : 50);
  }

  @Example
  void countersAndHashesNeedUnderHalfTheRoundTrips() {
    var random = new Random(1);
    List<IntFunction<String>> namings =
        List.of(
            "d/part-%05d-a1.parquet"::formatted,
            unused -> "d/" + new UUID(random.nextLong(), random.nextLong()));
    for (IntFunction<String> naming : namings) {
      var keys = new TreeSet<>(IntStream.range(0, 60_000).mapToObj(naming).toList());
      assertThat(countRoundTrips(keys, () -> 1000)).isLessThan(25);
    }
  }

  /** Also checks the keys. One that ends in a slash is listed as a common prefix. */
  @CanIgnoreReturnValue
  private static long countRoundTrips(NavigableSet<String> keys, IntSupplier pageSize) {
    var scheduler = new SimulatedScheduler(1);
    var lister =
        new BatchLister(
            request ->
                scheduler
                    .sleep(LATENCY)
                    .thenApply(unused -> listPage(keys, request, pageSize.getAsInt())),
            ListRequest.ofDirectory("d/"),
            4);
    long startNanos = scheduler.nanoTime();
    List<String> listed = new ArrayList<>();
    ListPage batch;
    do {
      batch = scheduler.await(lister.readBatch());
      batch.streamKeys().sorted().forEach(listed::add);
    } while (batch.nextContinuationToken() != null);
    assertThat(listed).isEqualTo(List.copyOf(keys));
    return (scheduler.nanoTime() - startNanos) / LATENCY.toNanos();
  }

  private static ListPage listPage(NavigableSet<String> keys, ListRequest request, int size) {
    String start = Objects.requireNonNullElse(request.continuationToken(), request.startAfter());
    List<String> page = keys.tailSet(start, false).stream().limit(size).toList();
    String end = page.isEmpty() ? start : page.get(page.size() - 1);
    return new ListPage(
        page.stream()
            .filter(key -> !key.endsWith("/"))
            .map(key -> new ObjectSummary(key, 0, "etag", Instant.EPOCH))
            .toList(),
        page.stream().filter(key -> key.endsWith("/")).toList(),
        keys.higher(end) == null ? null : end);
  }
}
