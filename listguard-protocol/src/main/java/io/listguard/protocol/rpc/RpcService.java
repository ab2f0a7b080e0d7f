package io.listguard.protocol.rpc;

/** Selects the handler of a request. */
public enum RpcService {
  /** The requests of request.proto. */
  CLIENT(1),
  /** Transaction traffic between index nodes. */
  PEER(2),
  /** Replication traffic between index nodes. */
  RAFT(3);

  /** The {@link FrameHeader#type} of this service's requests. */
  final int frameType;

  RpcService(int frameType) {
    this.frameType = frameType;
  }
}
