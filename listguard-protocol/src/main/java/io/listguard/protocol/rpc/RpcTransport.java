package io.listguard.protocol.rpc;

import com.google.common.net.HostAndPort;

/** The calling side of the network: {@link NettyTransport}, or a simulation. */
public interface RpcTransport {
  /** Returns a new channel with a connection of its own, which the first call establishes. */
  RpcChannel openChannel(HostAndPort address);

  /** As {@link #openChannel}, for short calls that must not queue behind other connections. */
  default RpcChannel openControlChannel(HostAndPort address) {
    return openChannel(address);
  }
}
