import com.google.common.net.HostAndPort;
import com.google.protobuf.StringValue;
import io.listguard.common.Futures;
import io.listguard.protocol.rpc.EventLoops;
import io.listguard.protocol.rpc.NettyTransport;
import io.listguard.protocol.rpc.RpcChannel;
import io.listguard.protocol.rpc.RpcMessage;
import io.listguard.protocol.rpc.RpcServer;
import io.listguard.protocol.rpc.RpcService;
import io.listguard.protocol.rpc.Tls;
import io.listguard.protocol.wire.Principal;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;

/**
 * Measures the CPU time of a call, caller and server together (journal/040-rpc-layer.md).
 *
 * <p>Arguments: CONNECTIONS CALLS_PER_CONNECTION ATTACHMENT_BYTES [TLS_DIRECTORY]. The last is a
 * node's directory from {@code listguard cluster configure --index-hosts 127.0.0.1}.
 */
public final class RpcEcho {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  public static void main(String[] arguments) throws Exception {
    Path tls = arguments.length > 3 ? Path.of(arguments[3]) : null;
    var request = RpcMessage.of(StringValue.of("x".repeat(100)));
    var attachment = ByteBuffer.allocateDirect(Integer.parseInt(arguments[2]));
    var reply = new RpcMessage<>(request.message(), List.of(attachment));
    RpcServer server =
        RpcServer.builder(new EventLoops("server", 1), token -> Principal.getDefaultInstance())
            .addService(
                RpcService.CLIENT,
                StringValue.parser(),
                (principal, message) -> CompletableFuture.completedFuture(reply))
            .setTls(
                tls == null
                    ? null
                    : Tls.createServerContext(
                        tls.resolve("certificate.pem"), tls.resolve("key.pem")))
            .start(HostAndPort.fromParts("127.0.0.1", 0));
    var clientTls = tls == null ? null : Tls.createClientContext(tls.resolve("ca.pem"));
    var transport = new NettyTransport(new EventLoops("client", 1), "", clientTls, TIMEOUT);
    var callCount = new LongAdder();
    for (int i = 0; i < Integer.parseInt(arguments[0]); i++) {
      RpcChannel channel = transport.openChannel(server.getAddress());
      for (int j = 0; j < Integer.parseInt(arguments[1]); j++) {
        repeatCall(channel, request, callCount);
      }
    }
    Thread.sleep(8000);
    callCount.reset();
    long startCpuNanos = getCpuNanos();
    Thread.sleep(4000);
    System.out.printf(
        "%d calls/s, %.1f us of CPU per call%n",
        callCount.sum() / 4, (getCpuNanos() - startCpuNanos) / 1e3 / callCount.sum());
  }

  private static void repeatCall(RpcChannel channel, RpcMessage<?> request, LongAdder callCount) {
    Futures.addCallback(
        channel.call(RpcService.CLIENT, request, StringValue.parser(), TIMEOUT),
        reply -> {
          callCount.increment();
          repeatCall(channel, request, callCount);
        },
        System.err::println);
  }

  private static long getCpuNanos() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos();
  }
}
