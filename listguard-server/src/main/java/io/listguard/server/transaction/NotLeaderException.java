package io.listguard.server.transaction;

import io.listguard.protocol.RequestException;
import io.listguard.protocol.wire.ErrorCode;

/** The node does not lead the group, and did nothing. */
final class NotLeaderException extends RequestException {
  NotLeaderException() {
    super(ErrorCode.UNAVAILABLE, "The node does not lead the group");
  }
}
