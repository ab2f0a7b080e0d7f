package io.listguard.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.listguard.common.Futures;
import io.listguard.common.Setting;
import io.listguard.common.Settings;
import io.listguard.common.SimulatedScheduler;
import io.listguard.objectstore.CopySource;
import io.listguard.objectstore.ListPage;
import io.listguard.objectstore.ListRequest;
import io.listguard.objectstore.MultipartUpload;
import io.listguard.objectstore.ObjectMetadata;
import io.listguard.objectstore.ObjectStoreException;
import io.listguard.objectstore.ObjectStoreException.Kind;
import io.listguard.objectstore.UploadedPart;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ConsistencyModelTest {
  private static final Duration LAG = Duration.ofSeconds(90);
  private static final String ABSENT = "NOT_FOUND";

  private final SimulatedScheduler world = new SimulatedScheduler(1);
  private final List<LoggedRequest> log = new ArrayList<>();
  private final InMemoryObjectStore store =
      new InMemoryObjectStore(
          world,
          Settings.DEFAULTS
              .with(SimulatorSettings.LAG_MODE, "worst-case")
              .with(SimulatorSettings.GENERATED_OBJECTS, "2000000000"),
          log::add);

  private void configure(Setting<?> setting, String value) {
    store.getControl().configure(Map.of(setting.key(), value));
  }

  private CompletableFuture<String> startPut(String key, String text, Instant deadline) {
    return store.putObject(
        key, StandardCharsets.UTF_8.encode(text), ObjectMetadata.EMPTY, deadline);
  }

  @Test
  void onlyARequestWithABodyTakesEffectLongAfterItsDeadline() {
    List.of("single", "batch").forEach(key -> putText(key, "text"));
    configure(SimulatorSettings.SLOW_BODY_RATE, "1");
    configure(SimulatorSettings.SLOW_BODY_DELAY, "1000h");
    Instant deadline = world.await(store.readClock()).plusSeconds(2);

    world.await(store.deleteObject("single", deadline));
    assertThat(awaitFailure(store.deleteObjects(List.of("batch"), deadline)))
        .isEqualTo(Kind.OUTCOME_UNKNOWN);

    world.runFor(Duration.ofMinutes(10));
    assertThat(store.getControl().listTruth("batch")).hasSize(1);
    world.runFor(Duration.ofHours(1000));
    assertThat(store.getControl().listTruth("batch")).isEmpty();
  }

  private String putText(String key, String text) {
    return world.await(startPut(key, text, null));
  }

  private Kind awaitFailure(CompletableFuture<?> request) {
    return world.await(
        request.handle(
            (value, failure) ->
                failure == null
                    ? null
                    : ((ObjectStoreException) Futures.unwrap(failure)).getKind()));
  }

  private String readText(String key) {
    ByteBuffer buffer = ByteBuffer.allocate(256);
    Kind failure = awaitFailure(store.readObject(key, null, 0, buffer));
    return failure != null
        ? failure.name()
        : StandardCharsets.UTF_8.decode(buffer.flip()).toString();
  }

  private List<String> listKeys(String prefix) {
    List<String> keys = new ArrayList<>();
    String token = null;
    do {
      ListPage page =
          world.await(
              store.listObjects(ListRequest.ofDirectory(prefix).withContinuationToken(token)));
      page.objects().forEach(object -> keys.add(object.key()));
      keys.addAll(page.commonPrefixes());
      token = page.nextContinuationToken();
    } while (token != null);
    return keys;
  }

  @Test
  void quirksChangeKeysPrefixesAndUploadListings() {
    configure(SimulatorSettings.QUIRKS, "backslash-as-slash,empty-prefixes,exact-upload-prefix");
    putText("a/b\\c", "1");
    assertThat(readText("a/b/c")).isEqualTo("1");
    world.await(store.deleteObject("a/b/c", null));
    world.await(store.createUpload("a/upload", ObjectMetadata.EMPTY, null));
    world.runFor(LAG.multipliedBy(2));

    assertThat(listKeys("a/")).containsExactly("a/b/");
    assertThat(listKeys("a/b/")).isEmpty();
    assertThat(world.await(store.listUploads("a/", null)).uploads()).isEmpty();
    assertThat(world.await(store.listUploads("a/upload", null)).uploads()).hasSize(1);
  }

  @Test
  void newKeyIsReadableBeforeItIsListed() {
    putText("a/f", "1");
    assertThat(readText("a/f")).isEqualTo("1");
    assertThat(listKeys("a/")).isEmpty();
    world.runFor(LAG);
    assertThat(listKeys("a/")).containsExactly("a/f");
  }

  @Test
  void deletedKeyLingersWithItsCommonPrefix() {
    putText("a/b/f", "1");
    world.runFor(LAG);
    world.await(store.deleteObject("a/b/f", null));
    assertThat(readText("a/b/f")).isEqualTo("1");
    assertThat(listKeys("a/")).containsExactly("a/b/");
    world.runFor(LAG);
    assertThat(readText("a/b/f")).isEqualTo(ABSENT);
    assertThat(listKeys("a/")).isEmpty();
  }

  @Test
  void overwriteIsStaleForReadsAndCopies() {
    putText("f", "old");
    String newEtag = putText("f", "new");
    assertThat(readText("f")).isEqualTo("old");
    assertThat(
            awaitFailure(
                store.copyObject(new CopySource("f", newEtag), "g", ObjectMetadata.EMPTY, null)))
        .isEqualTo(Kind.PRECONDITION_FAILED);
    world.await(store.copyObject(new CopySource("f", null), "g", ObjectMetadata.EMPTY, null));
    world.runFor(LAG);
    assertThat(List.of(readText("f"), readText("g"))).containsExactly("new", "old");
  }

  @Test
  void cachedAbsenceIsRenewedUpToTheBound() {
    assertThat(readText("f")).isEqualTo(ABSENT);
    putText("f", "1");
    for (int probe = 0; probe < 9; probe++) {
      assertThat(readText("f")).isEqualTo(ABSENT);
      world.runFor(Duration.ofSeconds(10));
    }
    assertThat(readText("f")).isEqualTo("1");
  }

  @Test
  void recreatedKeyShowsEveryStateInAnyOrder() {
    configure(SimulatorSettings.LAG_MODE, "random");
    putText("f", "1");
    world.await(store.deleteObject("f", null));
    putText("f", "2");
    assertThat(Stream.generate(() -> readText("f")).limit(60))
        .contains("1", ABSENT, "2")
        .containsSequence("2", "1");
  }

  @Test
  void uploadLosesToAWriteAfterItsStart() {
    MultipartUpload upload = world.await(store.createUpload("f", ObjectMetadata.EMPTY, null));
    UploadedPart part =
        world.await(store.uploadPart(upload, 1, StandardCharsets.UTF_8.encode("upload"), null));
    putText("f", "put");
    world.await(store.completeUpload(upload, List.of(part), null));
    world.runFor(LAG);
    assertThat(readText("f")).isEqualTo("put");
  }

  @Test
  void deadlineIsCheckedOnArrivalByTheStoresClock() {
    Instant deadline = world.await(store.readClock()).plusSeconds(2);
    configure(SimulatorSettings.LATE_REQUEST_RATE, "1");
    assertThat(awaitFailure(startPut("late", "1", deadline))).isEqualTo(Kind.OUTCOME_UNKNOWN);
    configure(SimulatorSettings.CLOCK_SKEW, "5s");
    assertThat(awaitFailure(startPut("later", "1", deadline))).isEqualTo(Kind.EXPIRED);
    assertThat(store.getControl().listTruth("late")).isEmpty();
    world.runFor(LAG);
    assertThat(store.getControl().listTruth("late")).hasSize(1);
  }

  @Test
  void modesBreakTheBoundOrRarelyLag() {
    configure(SimulatorSettings.LAG_MODE, "rare");
    IntStream.range(0, 20).forEach(i -> putText("rare/" + i, "1"));
    assertThat(listKeys("rare/")).hasSize(20);
    configure(SimulatorSettings.LAG_MODE, "past-bound");
    IntStream.range(0, 20).forEach(i -> putText("slow/" + i, "1"));
    world.runFor(LAG);
    assertThat(listKeys("slow/")).hasSizeLessThan(20);
  }

  @Test
  void throttlesCountsAndLogsRequests() {
    configure(SimulatorSettings.PREFIX_RATE_LIMIT, "1");
    putText("a/\t+%", "1");
    assertThat(awaitFailure(startPut("a/g", "1", null))).isEqualTo(Kind.THROTTLED);
    putText("b/f", "1");
    assertThat(store.getControl().getRequestCounts()).isEqualTo(Map.of("PUT", 3L));
    assertThat(log)
        .hasSize(2)
        .allMatch(request -> LoggedRequest.parse(request.formatLine()).equals(request));
  }

  @Test
  void generatedObjectsBehaveLikeOthers() {
    assertThat(listKeys("warehouse/")).hasSize(10_000);
    assertThat(listKeys("warehouse/table-09999/")).hasSize(227);
    String prefix = "warehouse/table-09999/day=226/";
    List<String> keys = listKeys(prefix);
    assertThat(keys)
        .hasSize(10)
        .endsWith(new GeneratedObjects(2_000_000_000L, 1).getKey(1_999_999_999));
    String original = readText(keys.get(0));
    world.await(
        store.copyObject(
            new CopySource(keys.get(0), null), keys.get(1), ObjectMetadata.EMPTY, null));
    world.await(store.deleteObject(keys.get(0), null));
    assertThat(listKeys(prefix)).isEqualTo(keys);
    assertThat(readText(keys.get(1))).isNotEqualTo(original);
    world.runFor(LAG.multipliedBy(2));
    assertThat(listKeys(prefix)).isEqualTo(keys.subList(1, 10));
    assertThat(readText(keys.get(1))).isEqualTo(original);
  }
}
