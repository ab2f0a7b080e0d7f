package io.listguard.verification.scale;

import io.listguard.client.listing.Listing;
import io.listguard.protocol.listing.ListingCursor;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;

/**
 * The sum of a 64-bit hash of each entry's name, type and length. It allocates nothing per entry.
 */
final class ListingDigest {
  static final long DIRECTORY_LENGTH = -1;

  /** The compiler unrolls a loop of constant length. Spark's and Trino's names are longer. */
  private static final int UNROLLED_BYTES = 56;

  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private ListingDigest() {}

  static long hashListing(Listing listing) {
    long digest = 0;
    for (ListingCursor cursor = listing.openCursor(); cursor.advance(); ) {
      digest +=
          hashEntry(
              cursor.getNameBytes(),
              cursor.getNameLength(),
              cursor.isDirectory() ? DIRECTORY_LENGTH : cursor.getLength());
    }
    return digest;
  }

  static long hashEntry(String name, long length) {
    byte[] bytes = name.getBytes(StandardCharsets.UTF_8);
    return hashEntry(bytes, bytes.length, length);
  }

  /** No multiplication waits for another, because this runs 100 million times a second. */
  private static long hashEntry(byte[] name, int nameLength, long length) {
    long hash = mix(length << 11 | nameLength);
    if (nameLength < Long.BYTES) {
      for (int offset = 0; offset < nameLength; offset++) {
        hash = addWord(hash, name[offset]);
      }
    } else {
      int lastOffset = nameLength - Long.BYTES;
      int offset = 0;
      if (lastOffset >= UNROLLED_BYTES) {
        for (; offset < UNROLLED_BYTES; offset += Long.BYTES) {
          hash = addWord(hash, (long) WORDS.get(name, offset));
        }
      }
      for (; offset < lastOffset; offset += Long.BYTES) {
        hash = addWord(hash, (long) WORDS.get(name, offset));
      }
      hash = addWord(hash, (long) WORDS.get(name, lastOffset));
    }
    return mix(mix(hash));
  }

  private static long addWord(long hash, long word) {
    return Long.rotateLeft(hash, 23) + mix(word);
  }

  private static long mix(long value) {
    long product = value * 0x9e3779b97f4a7c15L;
    return product ^ product >>> 32;
  }
}
