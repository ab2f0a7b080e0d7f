package io.listguard.server.replication;

import io.listguard.protocol.RequestException;
import io.listguard.protocol.wire.ErrorCode;
import io.listguard.server.replication.proto.Seal;
import java.security.SecureRandom;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;

/**
 * The seals that other members of one group have left with this replica before a reboot. A seal
 * replaces the high-water mark that the reboot erases (journal/1142-shutdown-seal.md).
 *
 * <p>Invariant: a seal exists only until its node has started again and asked for it, with whatever
 * disk. Seals are kept only in memory, so an old disk of this node cannot bring one back.
 */
final class SealStore {
  private final Map<Integer, Long> reservationIdsByNode = new HashMap<>();
  private final Map<Integer, Seal> sealsByNode = new HashMap<>();

  /** Returns the id that a deposit needs, so that one which arrives after the next start fails. */
  synchronized long reserveSeal(int nodeId) {
    long reservationId = new SecureRandom().nextLong();
    reservationIdsByNode.put(nodeId, reservationId);
    return reservationId;
  }

  synchronized void depositSeal(Seal seal) {
    if (!reservationIdsByNode.remove(seal.getNodeId(), seal.getReservationId())) {
      throw new RequestException(
          ErrorCode.PRECONDITION_FAILED,
          "The reservation of node " + seal.getNodeId() + " has ended");
    }
    sealsByNode.put(seal.getNodeId(), seal.toBuilder().clearReservationId().build());
  }

  /**
   * Discards the node's seal and reservation, and returns whether the seal equals {@code claim}.
   */
  synchronized boolean consumeSeal(Seal claim) {
    reservationIdsByNode.remove(claim.getNodeId());
    return Objects.equals(claim, sealsByNode.remove(claim.getNodeId()));
  }
}
