package io.listguard.simulator;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.util.Arrays;
import java.util.Comparator;

/** Arithmetic on keys as UTF-8 bytes. */
final class Keys {
  /** ByteString's own comparator iterates over single bytes, which costs more than the copies. */
  static final Comparator<ByteString> ORDER =
      (left, right) -> Arrays.compareUnsigned(left.toByteArray(), right.toByteArray());

  /** Above every UTF-8 string. The records of multipart uploads start with it. */
  static final ByteString INTERNAL_PREFIX = ByteString.copyFrom(new byte[] {(byte) 0xff});

  private Keys() {}

  static ByteString getSuccessor(ByteString key) {
    return UnsafeByteOperations.unsafeWrap(Arrays.copyOf(key.toByteArray(), key.size() + 1));
  }

  /** Returns a key above all that start with {@code prefix}, and below all later ones. */
  static ByteString getPrefixEnd(ByteString prefix) {
    return prefix.concat(INTERNAL_PREFIX);
  }
}
