package io.listguard.server.admin;

import io.listguard.common.ValueType;
import io.listguard.protocol.rpc.RpcMessage;
import io.listguard.protocol.wire.ErrorCode;
import io.listguard.protocol.wire.Principal;
import io.listguard.protocol.wire.Request;
import io.listguard.protocol.wire.Response;
import io.listguard.server.rpc.RequestHandler;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import java.time.Duration;
import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;

/** Feeds each answered request to the metrics and the audit log. */
public final class RequestRecorder implements RequestHandler {
  private final Map<Request.BodyCase, Timer> timers = new EnumMap<>(Request.BodyCase.class);
  private final Map<ErrorCode, Counter> failureCounters = new EnumMap<>(ErrorCode.class);
  private final Counter listingBytes;
  private final AuditLog auditLog;

  private final RequestHandler next;

  public RequestRecorder(MeterRegistry metrics, AuditLog auditLog, RequestHandler next) {

    this.auditLog = auditLog;

    this.next = next;
    listingBytes = metrics.counter("listguard.listing.sent.bytes");
    Duration[] buckets =
        LongStream.of(1, 2, 5, 10, 25, 50, 100, 250, 500, 1000, 2500, 10_000)
            .mapToObj(Duration::ofMillis)
            .toArray(Duration[]::new);
    for (Request.BodyCase type : Request.BodyCase.values()) {
      timers.put(
          type,
          Timer.builder("listguard.request.duration")
              .tag("type", ValueType.formatConstant(type))
              .serviceLevelObjectives(buckets)
              .register(metrics));
    }
    for (ErrorCode code : ErrorCode.values()) {
      failureCounters.put(code, metrics.counter("listguard.request.failures", "code", code.name()));
    }
  }

  @Override
  public CompletableFuture<RpcMessage<Response>> handle(
      Principal principal, RpcMessage<Request> request) {
    long startNanos = System.nanoTime();
    return next.handle(principal, request)
        .thenCompose(
            reply -> {
              recordExchange(request.message(), reply.message(), startNanos);
              if (reply.message().hasList()) {
                listingBytes.increment((double) reply.countAttachmentBytes());
              }
              return auditLog
                  .recordRequest(principal, request.message(), reply.message())
                  .thenApply(unused -> reply);
            });
  }

  private void recordExchange(Request request, Response response, long startNanos) {
    Objects.requireNonNull(timers.get(request.getBodyCase()))
        .record(System.nanoTime() - startNanos, TimeUnit.NANOSECONDS);
    if (response.hasFailure()) {
      ErrorCode code = response.getFailure().getCode();
      Objects.requireNonNull(failureCounters.get(code)).increment();
    }
  }
}
