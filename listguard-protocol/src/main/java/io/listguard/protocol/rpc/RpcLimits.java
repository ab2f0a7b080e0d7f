package io.listguard.protocol.rpc;

import java.time.Duration;

/**
 * Bounds on what clients can make a server hold. Past one, the request or handshake is refused at
 * once. Requests of index nodes are exempt.
 *
 * @param maxRequestBytes the length of one request
 * @param maxInFlightBytes the total length of all requests that are arriving or unanswered
 * @param maxCallsPerConnection the number of unanswered requests on one connection
 */
public record RpcLimits(
    int maxConnections, long maxRequestBytes, long maxInFlightBytes, int maxCallsPerConnection) {
  public static final RpcLimits DEFAULTS = new RpcLimits(50_000, 64 << 20, 256 << 20, 16_384);

  public RpcLimits withMaxConnections(int count) {
    return new RpcLimits(count, maxRequestBytes, maxInFlightBytes, maxCallsPerConnection);
  }

  /** How long a node holds a request that watches a path. */
  public static final Duration MAX_WATCH_DURATION = Duration.ofSeconds(5);
}
