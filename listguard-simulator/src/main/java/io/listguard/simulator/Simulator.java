package io.listguard.simulator;

import io.listguard.common.Scheduler;
import io.listguard.common.Settings;
import io.listguard.common.SystemScheduler;
import io.listguard.objectstore.s3.S3Config;
import io.listguard.protocol.RequestException;
import io.listguard.protocol.rpc.EventLoops;
import io.listguard.protocol.rpc.RpcMessage;
import io.listguard.protocol.rpc.RpcServer;
import io.listguard.protocol.rpc.RpcService;
import io.listguard.protocol.wire.ErrorCode;
import io.listguard.protocol.wire.Principal;
import io.listguard.s3api.S3Server;
import io.listguard.s3api.S3Users;
import io.listguard.simulator.proto.ShardRequest;
import io.listguard.simulator.proto.ShardResponse;
import io.netty.util.ResourceLeakDetector;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.slf4j.LoggerFactory;

/** One process of the simulated store. It holds one shard and answers requests for all keys. */
public final class Simulator {
  private final Settings settings;
  private final Scheduler scheduler;

  /** Separate from the scheduler, where a listing would queue behind batch deletes. */
  private final Executor shardExecutor;

  private final EventLoops eventLoops;
  private final int shardIndex;
  private final FaultInjector faults;
  private final SimulatorControl peers;
  private final ShardRouter router;
  private final ShardStorage storage;
  private final Shard shard;

  public static void main(String[] arguments) throws IOException, InterruptedException {

    ResourceLeakDetector.setLevel(ResourceLeakDetector.Level.DISABLED);
    new Simulator(Settings.loadFromArguments(arguments, SimulatorSettings.ALL)).start();
    Thread.currentThread().join();
  }

  Simulator(Settings settings) throws IOException {
    this.settings = settings;
    int threadCount = settings.get(SimulatorSettings.THREAD_COUNT);
    scheduler = new SystemScheduler("simulator", (threadCount + 1) / 2);
    shardExecutor = new SystemScheduler("shard", threadCount);
    eventLoops =
        new EventLoops("network", threadCount, settings.get(SimulatorSettings.POLL_INTERVAL));
    shardIndex = settings.get(SimulatorSettings.SHARD_INDEX);
    faults = new FaultInjector(scheduler, eventLoops::sleep, settings);
    peers = SimulatorControl.connect(settings, eventLoops);
    router = new ShardRouter(settings.get(SimulatorSettings.PEERS).size(), this::route);
    storage = new DiskStorage(settings.get(SimulatorSettings.DATA_DIRECTORY));
    shard = new Shard(shardIndex, router, storage, scheduler, faults);
  }

  void start() throws IOException {
    RpcServer.builder(eventLoops, this::authenticatePeer)
        .addService(
            RpcService.PEER,
            ShardRequest.parser(),
            (principal, request) -> route(shardIndex, request.message()).thenApply(RpcMessage::of))
        .start(settings.get(SimulatorSettings.PEERS).get(shardIndex));
    String bucketName = settings.get(S3Config.BUCKET);
    var bucket = new SimulatedBucket(router, scheduler, faults, openRequestLog());
    S3Users users =
        S3Users.ofKeyPair(
            S3Config.readCredentials(settings).accessKey(),
            settings.get(S3Config.SECRET_KEY),
            bucket);
    var server =
        new S3Server(
            eventLoops,
            settings.get(SimulatorSettings.ADDRESS),
            null,
            bucketName,
            bucket::getTime,
            users);
    LoggerFactory.getLogger(Simulator.class)
        .info("Serving bucket {} on port {}", bucketName, server.getPort());
  }

  private CompletableFuture<ShardResponse> route(int target, ShardRequest request) {
    if (target != shardIndex) {
      CompletableFuture<ShardResponse> response = peers.send(target, request);
      // Merging and formatting a page would hold up the network thread for milliseconds.
      return request.hasList() ? response.thenApplyAsync(page -> page, shardExecutor) : response;
    }
    return request.hasReadKey() || request.hasWrite()
        ? CompletableFuture.completedFuture(shard.handle(request))
        : CompletableFuture.supplyAsync(() -> shard.handle(request), shardExecutor);
  }

  private Principal authenticatePeer(String token) {
    if (!MessageDigest.isEqual(
        token.getBytes(StandardCharsets.UTF_8),
        settings.get(S3Config.SECRET_KEY).getBytes(StandardCharsets.UTF_8))) {
      throw new RequestException(
          ErrorCode.UNAUTHENTICATED, "The token is not the store's secret key");
    }
    return Principal.newBuilder().setName("simulator").setIndexNode(true).build();
  }

  private Consumer<LoggedRequest> openRequestLog() throws IOException {
    if (!settings.get(SimulatorSettings.LOG_REQUESTS)) {
      return request -> {};
    }
    Path file = settings.get(SimulatorSettings.DATA_DIRECTORY).resolve(LoggedRequest.FILE_NAME);
    var writer =
        new PrintWriter(
            new FileOutputStream(file.toFile(), /* append= */ true),
            /* autoFlush= */ true,
            StandardCharsets.UTF_8);
    return request -> writer.println(request.formatLine());
  }
}
