import com.google.common.net.HostAndPort;
import com.google.protobuf.BoolValue;
import io.listguard.common.Futures;
import io.listguard.protocol.rpc.EventLoops;
import io.listguard.protocol.rpc.NettyTransport;
import io.listguard.protocol.rpc.RpcChannel;
import io.listguard.protocol.rpc.RpcMessage;
import io.listguard.protocol.rpc.RpcServer;
import io.listguard.protocol.rpc.RpcService;
import io.listguard.protocol.wire.Principal;
import java.lang.management.ManagementFactory;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.Semaphore;
import java.util.stream.Stream;

/**
 * Releases 200 replies of 1.2 MB at once on one event loop, while another client makes small calls.
 * Compares the loop's CPU time with plain socket writes. See journal/066-listing-roofline.md.
 *
 * <pre>java -cp 'DISTRIBUTION/lib/*' ReplyBurst.java</pre>
 */
public final class ReplyBurst {
  private static final int READER_COUNT = 200;
  private static final int BLOCK_COUNT = 200;
  private static final int BLOCK_BYTES = 6000;
  private static final Duration TIMEOUT = Duration.ofMinutes(1);
  private static volatile CompletableFuture<Void> release;

  public static void main(String[] arguments) throws Exception {
    var blocks = Stream.generate(() -> ByteBuffer.allocateDirect(BLOCK_BYTES)).limit(BLOCK_COUNT).toList();
    var loops = new EventLoops("server", 1);
    var arrivals = new Semaphore(0);
    RpcServer server =
        RpcServer.builder(loops, token -> Principal.getDefaultInstance())
            .<BoolValue, BoolValue>addService(
                RpcService.CLIENT,
                BoolValue.parser(),
                (principal, request) -> {
                  if (!request.message().getValue()) {
                    return CompletableFuture.completedFuture(request);
                  }
                  arrivals.release();
                  return release.thenApply(unused -> new RpcMessage<>(request.message(), blocks));
                })
            .start(HostAndPort.fromParts("127.0.0.1", 0));
    var transport = new NettyTransport(new EventLoops("reader", 2), "", null, TIMEOUT);
    List<RpcChannel> readers =
        Stream.generate(() -> transport.openChannel(server.getAddress())).limit(READER_COUNT).toList();
    var probe = new NettyTransport(new EventLoops("probe", 1), "", null, TIMEOUT).openChannel(server.getAddress());
    var loop = loops.listLoops().get(0);
    System.out.print("CPU us per reply / burst ms / slowest small call ms:");
    for (int round = 0; round < 16; round++) {
      release = new CompletableFuture<>();
      var replies = Futures.runAll(readers, reader -> sendCall(reader, true));
      arrivals.acquire(READER_COUNT);
      long cpuNanos = CompletableFuture.supplyAsync(ReplyBurst::readCpuNanos, loop).join();
      long startNanos = System.nanoTime();
      release.complete(null);
      long maxNanos = 0;
      while (!replies.isDone()) {
        long callNanos = System.nanoTime();
        sendCall(probe, false).join();
        maxNanos = Math.max(maxNanos, System.nanoTime() - callNanos);
        Thread.sleep(2);
      }
      cpuNanos = CompletableFuture.supplyAsync(ReplyBurst::readCpuNanos, loop).join() - cpuNanos;
      if (round >= 11) {
        System.out.printf(
            " %d/%d/%d",
            cpuNanos / 1000 / READER_COUNT, (System.nanoTime() - startNanos) / 1_000_000, maxNanos / 1_000_000);
      }
    }
    System.out.printf("; plain socket %d us%n", measurePlainWrites() / 1000 / READER_COUNT);
  }

  private static long measurePlainWrites() throws Exception {
    var listener = ServerSocketChannel.open().bind(new InetSocketAddress("127.0.0.1", 0));
    var sender = SocketChannel.open(listener.getLocalAddress());
    var receiver = listener.accept();
    ForkJoinPool.commonPool()
        .submit(
            () -> {
              for (var input = ByteBuffer.allocateDirect(256 << 10); ; ) {
                receiver.read(input.clear());
              }
            });
    var reply = ByteBuffer.allocateDirect(BLOCK_COUNT * BLOCK_BYTES);
    long startNanos = readCpuNanos();
    for (int i = 0; i < READER_COUNT; i++) {
      sender.write(reply.clear());
    }
    return readCpuNanos() - startNanos;
  }

  private static CompletableFuture<Void> sendCall(RpcChannel channel, boolean large) {
    return channel
        .call(RpcService.CLIENT, RpcMessage.of(BoolValue.of(large)), BoolValue.parser(), TIMEOUT)
        .thenRun(() -> {});
  }

  private static long readCpuNanos() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
  }
}
