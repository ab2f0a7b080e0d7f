package io.listguard.server.rpc;

import com.google.protobuf.MessageLite;
import io.listguard.common.ValueType;
import io.listguard.protocol.rpc.RpcHandler;
import io.listguard.server.index.proto.PeerRequest;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;

/** Counts the requests that arrive at the peer port, by service and kind. */
public final class PeerRequestCounter {
  private PeerRequestCounter() {}

  /** Counts the requests to the sequencer and the partitions. */
  public static <R extends MessageLite> RpcHandler<PeerRequest, R> countIndexRequests(
      MeterRegistry metrics, RpcHandler<PeerRequest, R> next) {
    var foreground = countRequests(metrics, "foreground", PeerRequestCounter::getKind, next);
    var background = countRequests(metrics, "background", PeerRequestCounter::getKind, next);
    return (principal, request) ->
        (request.message().getPartition().getBackground() ? background : foreground)
            .handle(principal, request);
  }

  private static Enum<?> getKind(PeerRequest request) {
    return request.hasSequencer()
        ? request.getSequencer().getBodyCase()
        : request.getPartition().getBodyCase();
  }

  public static <Q extends MessageLite, R extends MessageLite> RpcHandler<Q, R> countRequests(
      MeterRegistry metrics, String service, Function<Q, Enum<?>> getKind, RpcHandler<Q, R> next) {
    Map<Enum<?>, Counter> counters = new ConcurrentHashMap<>();
    Function<Enum<?>, Counter> createCounter =
        kind ->
            metrics.counter(
                "listguard.peer.requests",
                "service",
                service,
                "kind",
                ValueType.formatConstant(kind));
    return (principal, request) -> {
      counters.computeIfAbsent(getKind.apply(request.message()), createCounter).increment();
      return next.handle(principal, request);
    };
  }
}
