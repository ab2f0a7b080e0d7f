package io.listguard.server.index.common;

import io.listguard.protocol.wire.MutationResponse;
import io.listguard.server.index.proto.DirectWrite;
import io.listguard.server.index.proto.Slot;
import io.listguard.server.index.proto.SlotOperation;

/** Turns an operation into a write, at the leader of its partition and without I/O. */
public interface OperationPlanner {
  /** {@code response} holds if {@code write} is applied. */
  record Plan(DirectWrite write, MutationResponse response) {}

  /**
   * Returns the plan for {@code slot}, which is the current content of the operation's slot. Throws
   * a {@link ConflictException} if the sender must plan the operation.
   */
  Plan planOperation(SlotOperation operation, Slot slot);
}
