package io.listguard.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import io.listguard.client.CreateOptions;
import io.listguard.client.FileInfo;
import io.listguard.client.ListGuardClient;
import io.listguard.common.Scheduler;
import io.listguard.common.SimulatedScheduler;
import io.listguard.protocol.NamespacePath;
import io.listguard.protocol.RequestException;
import io.listguard.protocol.wire.ErrorCode;
import io.listguard.protocol.wire.MutationGuard;
import io.listguard.s3api.S3Backend.MutationContext;
import io.listguard.s3api.S3Operation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The guard that a delayed PutObject sends. The index's timestamp is 1 when it arrives. */
class RequestGuardTest {
  private static final NamespacePath PATH = NamespacePath.parse("/file");

  private final SimulatedScheduler scheduler = new SimulatedScheduler(1);
  private final FakeNamespace namespace = new FakeNamespace();
  private final ListGuardClient client =
      ListGuardClient.builder()
          .endpoints("node:0")
          .scheduler(scheduler)
          .transport(address -> namespace)
          .build();
  private final CompletableFuture<Void> end = new CompletableFuture<>();
  private final List<MutationGuard> sentGuards = new ArrayList<>();
  private long pausedNanos;

  /** Its clock also advances during a pause, in which no timer runs. */
  private final Scheduler process =
      Reflection.newProxy(
          Scheduler.class,
          (proxy, method, arguments) ->
              method.getName().equals("nanoTime")
                  ? (Object) (scheduler.nanoTime() + pausedNanos)
                  : method.invoke(scheduler, arguments));

  private final StallMonitor stalls = new StallMonitor(process, client.getGatewayClient());

  @BeforeEach
  void startGateway() {
    namespace.interceptor = mutation -> sentGuards.add(mutation.getGuard());
    stalls.startTimers();
    scheduler.runFor(Duration.ofSeconds(5));
  }

  @Test
  void disconnectedRequestSendsNoMutation() {
    RequestGuard guard = startRequest();
    end.complete(null);
    assertThatThrownBy(() -> commitFile(guard)).hasMessageContaining("disconnected");
    assertThat(sentGuards).isEmpty();
  }

  @Test
  void requestThatIsReadAfterAPauseIsDatedBeforeIt() {
    pauseProcess();
    commitFile(startRequest());
    scheduler.runFor(Duration.ofSeconds(2));
    commitFile(startRequest());
    assertThat(sentGuards).extracting(MutationGuard::getUnchangedSince).containsExactly(1L, 2L);
    assertThat(sentGuards).extracting(MutationGuard::getArrivalTimestamp).containsExactly(0L, 2L);
  }

  @Test
  void lateTimestampIsNotUsed() {
    namespace.requestInterceptor = request -> pauseProcess();
    RequestGuard guard = startRequest();
    namespace.requestInterceptor = request -> {};
    commitFile(guard);
    assertThat(sentGuards).extracting(MutationGuard::getUnchangedSince).containsExactly(1L);
  }

  @Test
  void longRequestRenewsItsGuardAndKeepsItsArrival() {
    RequestGuard guard = startRequest();
    guard.scheduleRenewal(PATH);
    namespace.timestamp++;
    scheduler.runFor(Duration.ofMinutes(1));
    commitFile(guard);
    assertThat(sentGuards).extracting(MutationGuard::getUnchangedSince).containsExactly(2L);
    assertThat(sentGuards).extracting(MutationGuard::getArrivalTimestamp).containsExactly(1L);
  }

  @Test
  void requestThatWaitedForItsAuthenticationIsRefused() {
    var context =
        new MutationContext(S3Operation.PUT, "file", false, "", Duration.ofSeconds(4), end);
    assertThatThrownBy(() -> commitFile(new RequestGuard(client, process, stalls, context, "")))
        .hasMessageContaining("waited too long");
  }

  @Test
  void copyFromAnotherKeyIsOrderedByArrival() {
    var context = new MutationContext(S3Operation.COPY, "file", false, "", Duration.ZERO, end);
    commitFile(new RequestGuard(client, process, stalls, context, ""));
    assertThat(sentGuards).extracting(MutationGuard::getArrivalTimestamp).containsExactly(1L);
  }

  @Test
  void supersededPutSucceeds() {
    namespace.interceptor =
        mutation -> {
          throw new RequestException(ErrorCode.SUPERSEDED, "/file");
        };
    commitFile(startRequest());
    assertThat(namespace.paths).isEmpty();
  }

  private void pauseProcess() {
    pausedNanos += Duration.ofSeconds(2).toNanos();
    namespace.timestamp++;
  }

  private RequestGuard startRequest() {
    var context = new MutationContext(S3Operation.PUT, "file", false, "", Duration.ZERO, end);
    return new RequestGuard(client, process, stalls, context, "");
  }

  private void commitFile(RequestGuard guard) {
    scheduler.await(
        guard.applyWrite(
            PATH,
            "etag",
            guarded ->
                guarded
                    .putAsync("/file", new byte[0], CreateOptions.OVERWRITE)
                    .thenApply(FileInfo::etag)));
  }
}
