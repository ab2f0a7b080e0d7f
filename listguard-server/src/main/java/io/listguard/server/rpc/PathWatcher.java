package io.listguard.server.rpc;

import io.listguard.common.Futures;
import io.listguard.common.Scheduler;
import io.listguard.protocol.NamespacePath;
import io.listguard.protocol.RequestException;
import io.listguard.protocol.rpc.RpcException;
import io.listguard.protocol.rpc.RpcLimits;
import io.listguard.protocol.rpc.RpcMessage;
import io.listguard.protocol.wire.Entry;
import io.listguard.protocol.wire.ErrorCode;
import io.listguard.protocol.wire.Request;
import io.listguard.protocol.wire.Response;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Holds a client's request until its path may exist. All of a node's clients that wait for one path
 * share a round, in which every node watches the mutations that it answers itself.
 *
 * <p>Invariant: a node registers a watch before it looks the path up, so either the lookup or the
 * watch sees each mutation that the node acknowledges. A reply is only a hint, which the client
 * confirms with its own lookup. Whatever a round misses, such as a direct write, the next one
 * finds.
 */
public final class PathWatcher {
  /** Calls the peer handler of another node. */
  public interface PeerSender {
    CompletableFuture<Response> sendRequest(int nodeId, Request request, Duration timeout);
  }

  private record WatchKey(String prefix, long watchId) {}

  private final Scheduler scheduler;
  private final Function<NamespacePath, CompletableFuture<Entry>> lookup;
  private final PeerSender peers;
  private final Supplier<Collection<Integer>> otherNodeIds;
  private final Map<NamespacePath, CompletableFuture<Boolean>> rounds = new ConcurrentHashMap<>();
  private final AtomicLong lastWatchId = new AtomicLong();
  private final NavigableMap<WatchKey, CompletableFuture<Boolean>> watches =
      new ConcurrentSkipListMap<>(
          Comparator.comparing(WatchKey::prefix).thenComparingLong(WatchKey::watchId));

  public PathWatcher(
      Scheduler scheduler,
      Function<NamespacePath, CompletableFuture<Entry>> lookup,
      PeerSender peers,
      Supplier<Collection<Integer>> otherNodeIds) {
    this.scheduler = scheduler;
    this.lookup = lookup;
    this.peers = peers;
    this.otherNodeIds = otherNodeIds;
  }

  /** Answers the watch requests of clients, and observes the mutations of {@code next}. */
  public RequestHandler createClientHandler(RequestHandler next) {
    return createHandler(
        this::joinRound,
        (principal, request) ->
            request.message().hasMutation()
                ? next.handle(principal, request)
                    .thenApply(
                        reply -> {
                          signalWatches(request.message());
                          return reply;
                        })
                : next.handle(principal, request));
  }

  /** Answers the watch requests of other nodes' rounds. */
  public RequestHandler createPeerHandler(RequestHandler next) {
    return createHandler(this::watchLocally, next);
  }

  private static RequestHandler createHandler(
      Function<NamespacePath, CompletableFuture<Boolean>> watch, RequestHandler next) {
    return (principal, request) ->
        request.message().hasWatchPath()
            ? watch
                .apply(NamespacePath.parse(request.message().getWatchPath()))
                .thenApply(
                    hint -> RpcMessage.of(Response.newBuilder().setPathMayExist(hint).build()))
            : next.handle(principal, request);
  }

  private CompletableFuture<Boolean> joinRound(NamespacePath path) {
    var outcome = new CompletableFuture<Boolean>();
    CompletableFuture<Boolean> round = outcome.whenComplete((hint, failure) -> rounds.remove(path));
    CompletableFuture<Boolean> running = rounds.putIfAbsent(path, round);
    if (running != null) {
      return running;
    }
    Futures.forward(watchLocally(path), outcome);
    Request request = Request.newBuilder().setWatchPath(path.toString()).build();
    for (int nodeId : otherNodeIds.get()) {
      Futures.addCallback(
          peers.sendRequest(nodeId, request, RpcLimits.MAX_WATCH_DURATION.multipliedBy(2)),
          response -> {
            if (response.getPathMayExist()) {
              outcome.complete(true);
            }
          },
          failure -> {
            // The node may have failed between a commit and its signal.
            if (failure instanceof RpcException lost && lost.wasSent()) {
              outcome.complete(true);
            }
          });
    }
    return round;
  }

  private CompletableFuture<Boolean> watchLocally(NamespacePath path) {
    var key = new WatchKey(path + "/", lastWatchId.incrementAndGet());
    var watch = new CompletableFuture<Boolean>();
    watches.put(key, watch);
    Scheduler.Timer expiry =
        scheduler.schedule(RpcLimits.MAX_WATCH_DURATION, () -> watch.complete(false));
    Futures.addCallback(
        Futures.call(() -> lookup.apply(path)),
        entry -> watch.complete(true),
        failure -> {
          if (!(failure instanceof RequestException e && e.getCode() == ErrorCode.NOT_FOUND)) {
            watch.completeExceptionally(failure);
          }
        });
    return watch.whenComplete(
        (hint, failure) -> {
          watches.remove(key);
          expiry.cancel();
        });
  }

  /** Signals the watches at or under any path of {@code mutation}. */
  private void signalWatches(Request mutation) {
    if (!watches.isEmpty()) {
      Rights.getPaths(mutation).forEach(path -> signalPrefix(path + "/"));
    }
  }

  private void signalPrefix(String prefix) {
    for (var watch = watches.higherEntry(new WatchKey(prefix, 0));
        watch != null && watch.getKey().prefix().startsWith(prefix);
        watch = watches.higherEntry(watch.getKey())) {
      watch.getValue().complete(true);
    }
  }
}
