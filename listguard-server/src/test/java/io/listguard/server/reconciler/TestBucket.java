package io.listguard.server.reconciler;

import com.google.common.reflect.Reflection;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.listguard.common.Scheduler;
import io.listguard.common.Setting;
import io.listguard.common.Settings;
import io.listguard.common.SimulatedScheduler;
import io.listguard.common.Units;
import io.listguard.common.ValueType;
import io.listguard.objectstore.ObjectMetadata;
import io.listguard.objectstore.ObjectStore;
import io.listguard.objectstore.ObjectSummary;
import io.listguard.objectstore.RetryingObjectStore;
import io.listguard.s3api.S3Operation;
import io.listguard.simulator.InMemoryObjectStore;
import io.listguard.simulator.LagMode;
import io.listguard.simulator.SimulatorSettings;
import java.lang.reflect.Method;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** The simulated store as a test sees it: blocking writes, faults, and contents without lag. */
final class TestBucket {
  private static final int MAX_REQUEST_DELAY_MILLIS = 40_000;

  private final SimulatedScheduler world;
  private final InMemoryObjectStore store;
  private final Map<String, String> contentsByEtag = new HashMap<>();
  private boolean faulty;
  private boolean boundViolated;

  TestBucket(SimulatedScheduler world) {
    this.world = world;
    Settings settings =
        SimulatorSettings.withLag(Settings.DEFAULTS, ReconcilerFixture.LAG)
            .with(
                SimulatorSettings.LATE_REQUEST_DELAY,
                Units.formatDuration(ReconcilerFixture.LONGEST_REQUEST));
    store = new InMemoryObjectStore(world, settings, request -> {});
  }

  /** Returns the store as the process with {@code scheduler} reaches it. */
  ObjectStore connect(Scheduler scheduler) {
    return Reflection.newProxy(
        ObjectStore.class,
        (proxy, method, arguments) -> {
          boolean delayed =
              faulty
                  && method.getName().matches("(copy|put|delete).*")
                  && world.getRandom().nextInt(8) == 0;
          return world
              .sleep(
                  Duration.ofMillis(
                      delayed ? world.getRandom().nextInt(MAX_REQUEST_DELAY_MILLIS) : 0))
              .thenCompose(unused -> invokeStore(method, arguments))
              .whenCompleteAsync((value, failure) -> {}, scheduler);
        });
  }

  private CompletableFuture<?> invokeStore(Method method, Object[] arguments) {
    try {
      return (CompletableFuture<?>) method.invoke(store, arguments);
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException(e);
    }
  }

  @CanIgnoreReturnValue
  <T> T awaitRequest(Function<ObjectStore, CompletableFuture<T>> request) {
    return world.await(request.apply(new RetryingObjectStore(store, world, Duration.ofMinutes(1))));
  }

  @CanIgnoreReturnValue
  String putObject(String key, String content) {
    return putObject(key, content, ObjectMetadata.EMPTY);
  }

  @CanIgnoreReturnValue
  String putObject(String key, String content, ObjectMetadata metadata) {
    String etag =
        awaitRequest(
            bucket ->
                bucket.putObject(key, StandardCharsets.UTF_8.encode(content), metadata, null));
    contentsByEtag.put(etag, content);
    return etag;
  }

  void deleteObject(String key) {
    awaitRequest(bucket -> bucket.deleteObject(key, null));
  }

  Map<String, String> getContents() {
    Map<String, String> contents = new TreeMap<>();
    for (ObjectSummary object : store.getControl().listTruth("")) {
      contents.put(
          object.key(),
          object.size() == 0
              ? ""
              : contentsByEtag.computeIfAbsent(object.etag(), unused -> readContent(object)));
    }
    return contents;
  }

  private String readContent(ObjectSummary object) {
    byte[] bytes = new byte[(int) object.size()];
    awaitRequest(
        bucket -> bucket.readObject(object.key(), object.etag(), 0, ByteBuffer.wrap(bytes)));
    return new String(bytes, StandardCharsets.UTF_8);
  }

  long getRequestCount(S3Operation operation) {
    return store.getControl().getRequestCounts().getOrDefault(operation.name(), 0L);
  }

  void setFaulty(boolean enabled) {
    faulty = enabled;
    for (Setting<Double> rate :
        List.of(
            SimulatorSettings.THROTTLE_RATE,
            SimulatorSettings.ERROR_RATE,
            SimulatorSettings.LOST_REPLY_RATE,
            SimulatorSettings.LATE_REQUEST_RATE,
            SimulatorSettings.DELETE_FAILURE_RATE)) {
      store.getControl().configure(Map.of(rate.key(), enabled ? "0.05" : "0"));
    }
  }

  void setBoundViolated(boolean violated) {
    boundViolated = violated;
    LagMode mode = violated ? LagMode.PAST_BOUND : LagMode.RANDOM;
    store
        .getControl()
        .configure(Map.of(SimulatorSettings.LAG_MODE.key(), ValueType.formatConstant(mode)));
  }

  boolean isBoundViolated() {
    return boundViolated;
  }
}
