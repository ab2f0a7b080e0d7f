import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.util.Arrays;
import java.util.stream.LongStream;

/**
 * Measures the round trips a second that a network carries, without ListGuard. Each connection has
 * one 200-byte request in flight.
 *
 * <p>Usage: {@code serve PORT}, or {@code load HOST PORT SECONDS CONNECTION_COUNT}.
 */
public final class NetworkLimit {
  private static final int MESSAGE_BYTES = 200;
  private static final int SERVER_THREAD_COUNT = 4;

  private static final class Exchange {
    final ByteBuffer reply = ByteBuffer.allocateDirect(MESSAGE_BYTES);
    long startNanos;
  }

  public static void main(String[] arguments) throws IOException {
    if (arguments[0].equals("serve")) {
      acceptConnections(Integer.parseInt(arguments[1]));
    } else {
      measureRoundTrips(
          new InetSocketAddress(arguments[1], Integer.parseInt(arguments[2])),
          Integer.parseInt(arguments[3]),
          Integer.parseInt(arguments[4]));
    }
  }

  private static void acceptConnections(int port) throws IOException {
    Selector[] selectors = new Selector[SERVER_THREAD_COUNT];
    for (int index = 0; index < selectors.length; index++) {
      Selector selector = Selector.open();
      selectors[index] = selector;
      new Thread(() -> echoRequests(selector)).start();
    }
    ServerSocketChannel server = ServerSocketChannel.open().bind(new InetSocketAddress(port), 4096);
    for (int count = 0; ; count++) {
      Selector selector = selectors[count % selectors.length];
      registerChannel(server.accept(), selector);
      selector.wakeup();
    }
  }

  private static void echoRequests(Selector selector) {
    ByteBuffer buffer = ByteBuffer.allocateDirect(MESSAGE_BYTES);
    try {
      while (true) {
        selector.select();
        for (SelectionKey key : selector.selectedKeys()) {
          var channel = (SocketChannel) key.channel();
          try {
            if (channel.read(buffer.clear()) < 0) {
              channel.close();
            } else {
              channel.write(buffer.flip());
            }
          } catch (IOException e) {
            channel.close(); // The client has exited.
          }
        }
        selector.selectedKeys().clear();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static void measureRoundTrips(InetSocketAddress address, int seconds, int connectionCount)
      throws IOException {
    Selector selector = Selector.open();
    for (int count = 0; count < connectionCount; count++) {
      registerChannel(SocketChannel.open(address), selector).attach(new Exchange());
    }
    long endNanos = System.nanoTime() + seconds * 1_000_000_000L;
    for (SelectionKey key : selector.keys()) {
      sendRequest(key);
    }
    LongStream.Builder latencies = LongStream.builder();
    while (System.nanoTime() < endNanos) {
      selector.select(100);
      for (SelectionKey key : selector.selectedKeys()) {
        var exchange = (Exchange) key.attachment();
        ((SocketChannel) key.channel()).read(exchange.reply);
        if (!exchange.reply.hasRemaining()) {
          latencies.add(System.nanoTime() - exchange.startNanos);
          sendRequest(key);
        }
      }
      selector.selectedKeys().clear();
    }
    long[] nanos = latencies.build().toArray();
    Arrays.sort(nanos);
    System.out.printf(
        "connections %d round_trips_per_second %d p50_ms %.2f p99_ms %.2f%n",
        connectionCount,
        nanos.length / seconds,
        nanos[nanos.length / 2] / 1e6,
        nanos[(int) (nanos.length * 0.99)] / 1e6);
  }

  private static SelectionKey registerChannel(SocketChannel channel, Selector selector)
      throws IOException {
    channel.setOption(StandardSocketOptions.TCP_NODELAY, true).configureBlocking(false);
    return channel.register(selector, SelectionKey.OP_READ);
  }

  private static void sendRequest(SelectionKey key) throws IOException {
    var exchange = (Exchange) key.attachment();
    exchange.startNanos = System.nanoTime();
    ((SocketChannel) key.channel()).write(exchange.reply.clear());
    exchange.reply.clear();
  }
}
