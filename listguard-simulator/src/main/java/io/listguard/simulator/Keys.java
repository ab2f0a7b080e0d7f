package io.listguard.simulator;

import com.google.protobuf.ByteString;
import java.util.Comparator;

/** Arithmetic on keys as UTF-8 bytes. */
final class Keys {
  static final Comparator<ByteString> ORDER = ByteString.unsignedLexicographicalComparator();

  /** Above every UTF-8 string. The records of multipart uploads start with it. */
  static final ByteString INTERNAL_PREFIX = ByteString.copyFrom(new byte[] {(byte) 0xff});

  private Keys() {}

  static ByteString getSuccessor(ByteString key) {
    return key.concat(ByteString.copyFrom(new byte[1]));
  }

  /** Returns a key above all that start with {@code prefix}, and below all later ones. */
  static ByteString getPrefixEnd(ByteString prefix) {
    return prefix.concat(INTERNAL_PREFIX);
  }
}
