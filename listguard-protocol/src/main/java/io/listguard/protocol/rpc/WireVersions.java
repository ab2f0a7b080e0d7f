package io.listguard.protocol.rpc;

import io.listguard.protocol.RequestException;
import io.listguard.protocol.wire.ErrorCode;
import io.listguard.protocol.wire.Handshake;

/**
 * The inclusive range of wire versions that one end of a connection supports. A version covers the
 * meaning of messages and of replicated rows, not only their encoding. docs/operating/upgrading.md
 * lists them.
 */
public record WireVersions(int min, int max) {
  /** What this build offers as a caller, and accepts from other index nodes. */
  public static final WireVersions CURRENT = new WireVersions(5, 5);

  /** Version 4 has a subset of the client requests, but its nodes announce no writes. */
  public static final WireVersions ACCEPTED_FROM_CLIENTS = new WireVersions(4, CURRENT.max);

  static WireVersions of(Handshake handshake) {
    int max = handshake.getMaxWireVersion();
    return new WireVersions(
        handshake.hasMinWireVersion() ? handshake.getMinWireVersion() : max, max);
  }

  /** Returns the highest version that this server shares with {@code caller}, or throws. */
  int selectVersion(WireVersions caller) {
    int version = Math.min(max, caller.max);
    if (version < Math.max(min, caller.min)) {
      throw new RequestException(
          ErrorCode.INVALID_ARGUMENT,
          "The caller has wire version %s, but the server has %s. Upgrade the %s as CHANGELOG.md describes"
              .formatted(caller, this, caller.max < min ? "caller" : "index nodes"));
    }
    return version;
  }

  boolean contains(int version) {
    return min <= version && version <= max;
  }

  @Override
  public String toString() {
    return min == max ? String.valueOf(max) : min + " to " + max;
  }
}
