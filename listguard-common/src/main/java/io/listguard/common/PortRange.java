package io.listguard.common;

import java.io.Closeable;
import java.io.IOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/** Consecutive free loopback ports. Holding the last one keeps other launchers off the range. */
public final class PortRange implements Closeable {
  public static final int SIZE = 200;

  // Below the ephemeral ports, which outgoing connections could take while a process is down.
  private static final int FIRST_PORT = 3000;
  private static final int RANGE_COUNT = 40;

  private final ServerSocket reservation;

  private PortRange(ServerSocket reservation) {
    this.reservation = reservation;
  }

  public static PortRange reserveFreeRange() throws IOException {
    int offset = ThreadLocalRandom.current().nextInt(RANGE_COUNT);
    for (int i = 0; i < RANGE_COUNT; i++) {
      int basePort = FIRST_PORT + (offset + i) % RANGE_COUNT * SIZE;
      int lastPort = basePort + SIZE - 1;
      ServerSocket reservation;
      try {
        reservation = bindPort(lastPort);
      } catch (BindException e) {
        continue;
      }
      if (IntStream.range(basePort, lastPort).allMatch(PortRange::isFree)) {
        return new PortRange(reservation);
      }
      reservation.close();
    }
    throw new BindException("No " + SIZE + " consecutive loopback ports are free");
  }

  public static boolean isFree(int port) {
    try {
      bindPort(port).close();
      return true;
    } catch (IOException e) {
      return false;
    }
  }

  private static ServerSocket bindPort(int port) throws IOException {
    return new ServerSocket(port, 1, InetAddress.getLoopbackAddress());
  }

  public int getBasePort() {
    return reservation.getLocalPort() - SIZE + 1;
  }

  @Override
  public void close() throws IOException {
    reservation.close();
  }
}
