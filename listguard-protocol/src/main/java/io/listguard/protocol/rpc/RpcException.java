package io.listguard.protocol.rpc;

import io.listguard.protocol.RequestException;
import io.listguard.protocol.wire.ErrorCode;

/** A call got no reply. */
public final class RpcException extends RequestException {
  private RpcException(ErrorCode code, String message) {
    super(code, message);
  }

  /** The server will never see the request. The code is {@code UNAVAILABLE}. */
  public static RpcException neverSent(String message) {
    return new RpcException(ErrorCode.UNAVAILABLE, message);
  }

  /** The server may have run the request, or may still. The code is {@code OUTCOME_UNKNOWN}. */
  public static RpcException unanswered(String message) {
    return new RpcException(ErrorCode.OUTCOME_UNKNOWN, message);
  }

  public boolean wasSent() {
    return getCode() == ErrorCode.OUTCOME_UNKNOWN;
  }
}
