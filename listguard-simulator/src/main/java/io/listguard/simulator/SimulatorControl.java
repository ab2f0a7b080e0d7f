package io.listguard.simulator;

import com.google.protobuf.ByteString;
import io.listguard.common.Settings;
import io.listguard.objectstore.ObjectSummary;
import io.listguard.objectstore.s3.S3Config;
import io.listguard.protocol.rpc.EventLoops;
import io.listguard.protocol.rpc.NettyTransport;
import io.listguard.protocol.rpc.RpcChannel;
import io.listguard.protocol.rpc.RpcMessage;
import io.listguard.protocol.rpc.RpcService;
import io.listguard.s3api.S3Operation;
import io.listguard.simulator.proto.KeyRange;
import io.listguard.simulator.proto.SettingChanges;
import io.listguard.simulator.proto.ShardRequest;
import io.listguard.simulator.proto.ShardResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** Observes and reconfigures all processes of a simulated store. Its methods block. */
public final class SimulatorControl implements AutoCloseable {
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(30);

  private final ShardRouter router;
  private final List<RpcChannel> channels;

  SimulatorControl(ShardRouter router, List<RpcChannel> channels) {
    this.router = router;
    this.channels = channels;
  }

  /** Connects with the settings of any simulator process. */
  public static SimulatorControl connect(Settings settings) {
    return connect(settings, EventLoops.getShared());
  }

  static SimulatorControl connect(Settings settings, EventLoops eventLoops) {
    var transport =
        new NettyTransport(eventLoops, settings.get(S3Config.SECRET_KEY), null, CALL_TIMEOUT);
    List<RpcChannel> channels =
        settings.get(SimulatorSettings.PEERS).stream().map(transport::openChannel).toList();
    var router =
        new ShardRouter(
            channels.size(),
            (shard, request) ->
                channels
                    .get(shard)
                    .call(
                        RpcService.PEER,
                        RpcMessage.of(request),
                        ShardResponse.parser(),
                        CALL_TIMEOUT)
                    .thenApply(RpcMessage::message));
    return new SimulatorControl(router, channels);
  }

  CompletableFuture<ShardResponse> send(int shard, ShardRequest request) {
    return router.transport().apply(shard, request);
  }

  private List<ShardResponse> broadcast(ShardRequest.Builder request) {
    return IntStream.range(0, router.shardCount())
        .mapToObj(shard -> send(shard, request.build()).join())
        .toList();
  }

  /** Changes settings of {@link SimulatorSettings#BEHAVIOR} until the processes restart. */
  public void configure(Map<String, String> changes) {
    broadcast(
        ShardRequest.newBuilder().setConfigure(SettingChanges.newBuilder().putAllValues(changes)));
  }

  /** Returns the requests since the processes started, by the name of their {@link S3Operation}. */
  public Map<String, Long> getRequestCounts() {
    return sumRequestCounts(ShardRequest.newBuilder().setGetRequestCounts(true));
  }

  /**
   * Like {@link #getRequestCounts()}, for the requests whose key starts with {@code
   * topLevelPrefix}, such as {@code a/}. DeleteObjects has no key.
   */
  public Map<String, Long> getRequestCounts(String topLevelPrefix) {
    return sumRequestCounts(ShardRequest.newBuilder().setGetPrefixRequestCounts(topLevelPrefix));
  }

  private Map<String, Long> sumRequestCounts(ShardRequest.Builder request) {
    Map<String, Long> counts = new TreeMap<>();
    for (ShardResponse response : broadcast(request)) {
      response
          .getRequestCountsMap()
          .forEach((operation, count) -> counts.merge(operation, count, Long::sum));
    }
    return counts;
  }

  /** Returns the objects under {@code prefix} without lag, in key order. */
  public List<ObjectSummary> listTruth(String prefix) {
    List<ObjectSummary> objects = new ArrayList<>();
    var range = KeyRange.newBuilder().setPrefix(ByteString.copyFromUtf8(prefix)).setLimit(10_000);
    do {
      ShardResponse page = router.listKeys(range.build(), true).join();
      page.getListedList()
          .forEach(
              listed ->
                  objects.add(
                      ContentReader.summarize(listed.getKey().toStringUtf8(), listed.getObject())));
      range.setStartKey(page.getResumeKey());
    } while (!range.getStartKey().isEmpty());
    return objects;
  }

  @Override
  public void close() {
    channels.forEach(RpcChannel::close);
  }
}
