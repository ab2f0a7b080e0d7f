package io.listguard.server.rpc;

import com.google.common.net.HostAndPort;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import io.listguard.common.Futures;
import io.listguard.common.Scheduler;
import io.listguard.protocol.RequestException;
import io.listguard.protocol.rpc.LoopBalancer;
import io.listguard.protocol.rpc.NettyTransport;
import io.listguard.protocol.rpc.RpcChannel;
import io.listguard.protocol.rpc.RpcException;
import io.listguard.protocol.rpc.RpcMessage;
import io.listguard.protocol.rpc.RpcService;
import io.listguard.protocol.wire.AdminRequest;
import io.listguard.protocol.wire.AdminResponse;
import io.listguard.protocol.wire.Request;
import io.listguard.protocol.wire.Response;
import io.listguard.server.index.common.Pacer;
import io.listguard.server.index.common.PartitionRequests;
import io.listguard.server.index.common.PeerTransport;
import io.listguard.server.index.proto.PartitionRequest;
import io.listguard.server.index.proto.PeerRequest;
import io.listguard.server.index.proto.PeerResponse;
import io.listguard.server.replication.proto.TermReport;
import io.listguard.server.storage.ReplicaRows;
import io.netty.channel.EventLoop;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.function.IntToLongFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Calls other index nodes by node id. */
public final class PeerChannels implements PeerTransport {
  private static final Duration ADMIN_TIMEOUT = Duration.ofSeconds(3);

  private static final Duration FAILURE_CHECK_INTERVAL = Duration.ofMillis(50);
  private static final int MAX_SMALL_REQUEST_BYTES = 16 << 10;

  /** A longer round trip indicates queued packets (journal/018-separate-machines.md). */
  private static final long CONGESTED_ROUND_TRIP_NANOS = Duration.ofMillis(2).toNanos();

  private static final int READ_BATCHES_PER_ROUND_TRIP = 4;

  /** A quarter of the longest delay of a partition's batch (journal/942-forwarding-per-tick.md). */
  private static final Duration MAX_OPERATION_DELAY = Duration.ofMillis(8);

  private static final int FULL_OPERATION_COUNT = 128;

  /** A busy node sends about this many packets of small requests a second to all its peers. */
  private static final int MAX_BATCHES_PER_SECOND = 3000;

  /** The client loops' own polls already batch as much as a shorter tick would. */
  private static final long MIN_TICK_NANOS = Duration.ofMillis(1).toNanos();

  /**
   * A connection belongs to the calling event loop, or to the transport's if {@code loop} is null.
   * Only one that carries batches lets its replies wait.
   */
  private record Route(int nodeId, @Nullable EventLoop loop, long maxReplyDelayNanos) {}

  private final Map<Route, RpcChannel> channels = new ConcurrentHashMap<>();
  private final Map<Integer, SendBatcher> batchers = new ConcurrentHashMap<>();
  private final Scheduler scheduler;
  private final LoopBalancer sendLoops;
  private final Pacer operationPacer;
  private final NettyTransport transport;
  private final Supplier<Map<Integer, HostAndPort>> addresses;
  private final Supplier<Optional<TermReport>> sequencerTerm;
  private final Supplier<OptionalInt> sequencerRelay;
  private final IntFunction<Optional<ReplicaRows>> rowsByGroupId;
  private final IntPredicate failureDetector;
  private final IntToLongFunction roundTripNanos;

  public PeerChannels(
      Scheduler scheduler,
      LoopBalancer sendLoops,
      NettyTransport transport,
      Supplier<Map<Integer, HostAndPort>> addresses,
      Supplier<Optional<TermReport>> sequencerTerm,
      Supplier<OptionalInt> sequencerRelay,
      IntFunction<Optional<ReplicaRows>> rowsByGroupId,
      IntPredicate failureDetector,
      IntToLongFunction roundTripNanos) {
    this.scheduler = scheduler;
    this.sendLoops = sendLoops;
    this.operationPacer = new Pacer(scheduler, MAX_OPERATION_DELAY, FULL_OPERATION_COUNT);
    this.roundTripNanos = roundTripNanos;
    this.transport = transport;
    this.addresses = addresses;
    this.sequencerTerm = sequencerTerm;
    this.sequencerRelay = sequencerRelay;
    this.rowsByGroupId = rowsByGroupId;
    this.failureDetector = failureDetector;
  }

  /** From now on, fails the calls in flight to each node that the failure detector reports. */
  public void monitorFailures() {
    channels.forEach(
        (route, channel) -> {
          if (isNodeDown(route.nodeId) && channels.remove(route, channel)) {
            channel.close();
          }
        });
    scheduler.scheduleSignal(FAILURE_CHECK_INTERVAL, this::monitorFailures);
  }

  @Override
  public boolean isNodeDown(int nodeId) {
    return failureDetector.test(nodeId);
  }

  @Override
  public Optional<TermReport> reportSequencerTerm() {
    return sequencerTerm.get();
  }

  @Override
  public OptionalInt findSequencerRelay() {
    return sequencerRelay.get();
  }

  @Override
  public Optional<ReplicaRows> findLocalRows(int partition) {
    return rowsByGroupId.apply(partition + 1);
  }

  /**
   * On a congested network, and on a busy node with many peers, the small reads and writes to one
   * peer share a connection and few packets (journal/1104-twelve-nodes.md).
   */
  @Override
  public CompletableFuture<PeerResponse> call(int nodeId, PeerRequest request, Duration timeout) {
    long intervalNanos = getBatchIntervalNanos(nodeId, request);
    if (intervalNanos != 0) {
      return callInBatch(
          nodeId, request, timeout, send -> getBatcher(nodeId).addSend(intervalNanos, send));
    }
    return request.getPartition().hasOperation()
        ? sendOperation(nodeId, request, timeout)
        : callNow(nodeId, request, timeout, /* maxReplyDelayNanos= */ 0);
  }

  /**
   * On a busy node, the operations of one tick share a packet to each peer. Each has its own reply,
   * so a slow partition delays no other.
   */
  private CompletableFuture<PeerResponse> sendOperation(
      int nodeId, PeerRequest request, Duration timeout) {
    operationPacer.recordArrival();
    CompletableFuture<PeerResponse> response =
        operationPacer.isBusy() && isSmall(request)
            ? callInBatch(
                nodeId,
                request,
                timeout,
                send -> getBatcher(nodeId).addPacedSend(operationPacer, send))
            : Futures.call(() -> callNow(nodeId, request, timeout, /* maxReplyDelayNanos= */ 0));
    return response.whenComplete((value, failure) -> operationPacer.recordCompletions(1));
  }

  private SendBatcher getBatcher(int nodeId) {
    return batchers.computeIfAbsent(
        nodeId, id -> new SendBatcher(scheduler, send -> sendLoops.selectLoop(id).execute(send)));
  }

  private CompletableFuture<PeerResponse> callInBatch(
      int nodeId, PeerRequest request, Duration timeout, Executor batch) {
    return CompletableFuture.completedFuture(request)
        .thenComposeAsync(unused -> callNow(nodeId, request, timeout, getTickNanos()), batch)
        .whenCompleteAsync((value, failure) -> {}, scheduler.getCallerExecutor());
  }

  /** Returns 0 for a request that is not batched. */
  private long getBatchIntervalNanos(int nodeId, PeerRequest request) {
    PartitionRequest body = request.getPartition();
    long congestedNanos = getCongestedRoundTripNanos(nodeId);
    long intervalNanos;
    if (body.hasReadShard()) {
      intervalNanos = Math.max(getTickNanos(), congestedNanos / READ_BATCHES_PER_ROUND_TRIP);
    } else if (body.hasWrite() || (body.hasOperation() && congestedNanos != 0)) {
      intervalNanos = Math.max(getTickNanos(), congestedNanos);
    } else {
      return 0;
    }
    return intervalNanos != 0 && isSmall(request) ? intervalNanos : 0;
  }

  /** Returns 0 unless the network to the node is congested. */
  private long getCongestedRoundTripNanos(int nodeId) {
    long nanos = roundTripNanos.applyAsLong(nodeId);
    return nanos < CONGESTED_ROUND_TRIP_NANOS ? 0 : nanos;
  }

  /** Returns the shortest time between two batches to one peer, which is 0 for a quiet node. */
  private long getTickNanos() {
    long nanos =
        (addresses.get().size() - 1) * TimeUnit.SECONDS.toNanos(1) / MAX_BATCHES_PER_SECOND;
    return nanos > MIN_TICK_NANOS && sendLoops.isPaced() ? nanos : 0;
  }

  /** A small request from an event loop stays on it. Any other continues in the worker pool. */
  private CompletableFuture<PeerResponse> callNow(
      int nodeId, PeerRequest request, Duration timeout, long maxReplyDelayNanos) {
    // Each of the connections to a silent node would otherwise wait for its own heartbeat timeout.
    if (isNodeDown(nodeId)) {
      return CompletableFuture.failedFuture(RpcException.neverSent("Node " + nodeId + " is down"));
    }
    EventLoop loop =
        scheduler.getCallerExecutor() instanceof EventLoop caller && isSmall(request)
            ? caller
            : null;
    var response =
        send(
            new Route(nodeId, loop, maxReplyDelayNanos),
            RpcService.PEER,
            request,
            PeerResponse.parser(),
            timeout);
    return loop != null ? response : response.whenCompleteAsync((value, failure) -> {}, scheduler);
  }

  private static boolean isSmall(PeerRequest request) {
    return !PartitionRequests.readsManyRows(request.getPartition())
        && request.getSerializedSize() <= MAX_SMALL_REQUEST_BYTES;
  }

  public CompletableFuture<AdminResponse> sendAdmin(int nodeId, AdminRequest body) {
    return sendRequest(nodeId, Request.newBuilder().setAdmin(body).build(), ADMIN_TIMEOUT)
        .thenApply(Response::getAdmin);
  }

  public CompletableFuture<Response> sendRequest(int nodeId, Request request, Duration timeout) {
    return send(
            new Route(nodeId, null, /* maxReplyDelayNanos= */ 0),
            RpcService.CLIENT,
            request,
            Response.parser(),
            timeout)
        .thenApply(
            response -> {
              if (response.hasFailure()) {
                throw new RequestException(response.getFailure());
              }
              return response;
            });
  }

  private @Nullable RpcChannel openChannel(Route route) {
    HostAndPort address = addresses.get().get(route.nodeId);
    if (address == null) {
      return null;
    }
    return route.loop == null
        ? transport.openChannel(address)
        : transport.openBatchChannel(
            address, route.loop, Duration.ofNanos(route.maxReplyDelayNanos));
  }

  private <T extends MessageLite> CompletableFuture<T> send(
      Route route, RpcService service, MessageLite request, Parser<T> parser, Duration timeout) {
    RpcChannel channel = channels.computeIfAbsent(route, this::openChannel);
    return channel == null
        ? CompletableFuture.failedFuture(RpcException.neverSent("Unknown node " + route.nodeId))
        : channel
            .call(service, RpcMessage.of(request), parser, timeout)
            .thenApply(RpcMessage::message);
  }
}
