package io.listguard.verification.history;

import io.listguard.protocol.wire.ErrorCode;
import java.util.List;

/** What a client was told. */
public sealed interface Result {
  /** Returns whether this result states a fact about the namespace, which needs a quorum. */
  default boolean isAnswer() {
    return !(this instanceof Refused || this instanceof Unknown);
  }

  /** The mutation was acknowledged. */
  record Applied() implements Result {}

  /** The result of a lookup, or of a read, where {@code etag} is the MD5 of the received bytes. */
  record FoundFile(long length, String etag) implements Result {}

  record FoundDirectory() implements Result {}

  /** A complete listing, in the order received. */
  record Listed(List<ListedEntry> entries) implements Result {}

  /** The call had no effect because of the namespace's state, which {@code code} describes. */
  record Rejected(ErrorCode code) implements Result {}

  /** The call had no effect, and {@code code} says nothing about the namespace's state. */
  record Refused(ErrorCode code) implements Result {}

  /** The mutation takes effect at most once, at any time after its start. */
  record Unknown() implements Result {}
}
